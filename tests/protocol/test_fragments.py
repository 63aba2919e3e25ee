"""The erasure code of evidence, from one server to the manifest's limit."""

import tracemalloc
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ruvera.errors import VerificationError
from ruvera.protocol.evidence import Evidence
from ruvera.protocol.fragments import MAX_STRIPE_BYTES, ErasureCode

EVIDENCE = [Evidence(Random(seed).randbytes(3000 + seed), b"completion") for seed in range(3)]


def create_manifest(server_count):
    fault_limit = min(4, (server_count - 1) // 4)
    quorum = (server_count + fault_limit) // 2 + 1
    return SimpleNamespace(server_count=server_count, fault_limit=fault_limit, quorum=quorum)


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5, 8, 17, 200, 256, 257, 513, 999, 1000])
@pytest.mark.parametrize("absent_share", [0, 0.5, 1])
def test_honest_servers_of_any_quorum_restore_the_segment(server_count, absent_share):
    manifest, rng = create_manifest(server_count), Random(server_count)
    code = ErasureCode(manifest)
    absent_count = int(absent_share * (server_count - manifest.quorum))
    root, fragments = code.encode_segment(EVIDENCE, absent_count)
    holder_count = manifest.quorum - manifest.fault_limit - absent_count
    # In these orders, the leading servers have the fewest distinct fragments.
    orders = [sorted(range(server_count), key=code.get_fragment_index, reverse=r) for r in (0, 1)]
    for servers in (*orders, rng.sample(range(server_count), server_count)):
        available = [fragments[code.get_fragment_index(item)] for item in servers[:holder_count]]
        for fragment in available:
            code.verify_fragment(fragment, root)
        assert code.decode_segment(available) == EVIDENCE


def test_fragments_of_200_servers_take_twice_the_segment():
    code, evidence = ErasureCode(create_manifest(200)), [Evidence(bytes(2**20), b"")]
    fragments = list(code.encode_segment(evidence, 0).fragments)
    assert fragments[0].threshold == 99
    assert sum(len(item.data) + len(item.proof) for item in fragments) < 2.1 * 2**20
    with pytest.raises(VerificationError, match="98 fragments are fewer than 99"):
        code.decode_segment(fragments[:98] + fragments[:1])


@pytest.mark.parametrize(("server_count", "absent_count"), [(1, 0), (8, 0), (200, 50), (200, 97)])
def test_stripes_change_no_fragment(server_count, absent_count, monkeypatch):
    code = ErasureCode(create_manifest(server_count))
    expected_root, expected_fragments = code.encode_segment(EVIDENCE, absent_count)
    monkeypatch.setattr("ruvera.protocol.fragments.MAX_STRIPE_BYTES", 50 * server_count)
    root, fragments = code.encode_segment(EVIDENCE, absent_count)
    assert (root, list(fragments)) == (expected_root, list(expected_fragments))
    assert code.decode_segment(list(fragments)[-fragments[0].threshold :]) == EVIDENCE


def test_memory_for_the_largest_set_is_bounded_at_a_bare_quorum():
    code, evidence = ErasureCode(create_manifest(200)), [Evidence(Random(0).randbytes(2**22), b"")]
    tracemalloc.start()
    try:
        root, fragments = code.encode_segment(evidence, 97)
        code.verify_fragment(fragments[150], root)
        assert code.decode_segment([fragments[150], fragments[199]]) == evidence
        assert tracemalloc.get_traced_memory()[1] < 5 * MAX_STRIPE_BYTES
    finally:
        tracemalloc.stop()
    assert fragments.byte_count < 2**22 + 100


@pytest.mark.parametrize(
    "fields",
    [
        {"index": 2},
        {"index": 8},
        {"threshold": 3},
        {"threshold": 2**20},
        {"data": b"x"},
        {"proof": b""},
    ],
)
def test_changed_fragment_fails_its_proof(fields):
    code = ErasureCode(create_manifest(8))
    root, fragments = code.encode_segment(EVIDENCE, 0)
    with pytest.raises(VerificationError):
        code.verify_fragment(replace(fragments[1], **fields), root)


def multiply_elements(left, right):
    product = 0
    for bit in range(8):
        product ^= left * (right >> bit & 1)
        left = left << 1 ^ 0x11D * (left >> 7)
    return product


def test_library_computes_the_documented_code():
    """Servers with different versions of the library must compute one root."""
    fragments = ErasureCode(create_manifest(8)).encode_segment([Evidence(b"a", b"b")], 0).fragments
    blocks = [item.data for item in fragments]
    assert b"".join(blocks[:4]) == b"\0\0\0\x08\x91\x92\xc4\x01a\xc4\x01b"
    inverses = {a: b for a in range(1, 8) for b in range(256) if multiply_elements(a, b) == 1}
    for row in range(4, 8):
        for offset, value in enumerate(blocks[row]):
            for column in range(4):
                value ^= multiply_elements(inverses[row ^ column], blocks[column][offset])
            assert value == 0
