import pytest
from msgspec.structs import replace

from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts, encode_ciphertexts
from ruvera.crypto.group import BASE, IDENTITY, VALUE_GENERATOR
from ruvera.node.evidence.forgery import Finding, classify_evidence
from ruvera.protocol.evidence import compute_draft_digest, encode_evidence
from ruvera.serialization import encode
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters


@pytest.fixture(scope="module")
def cluster():
    scripted_cluster = ScriptedCluster(start_voters(create_open_ledger(), range(10)))
    scripted_cluster.assemble_subtotal()
    return scripted_cluster


def classify_cluster(cluster, evidence, **subtotal_changes):
    ledger, subtotal = cluster.ledger, replace(cluster.subtotal, **subtotal_changes)
    key, roll = ledger.state.election_key, ledger.election.roll
    return classify_evidence(ledger.manifest, key, subtotal, evidence, roll)


def add_to_ciphertext(cluster, ephemeral, commitment):
    [total] = decode_ciphertexts(cluster.subtotal.ciphertexts, 1)
    changed = Ciphertext(total.ephemeral + ephemeral, total.commitment + commitment)
    return encode_ciphertexts([changed])


def test_evidence_of_real_devices_is_valid(cluster):
    assert classify_cluster(cluster, cluster.evidence) is Finding.VALID


def test_added_vote_is_a_forgery_even_without_a_completion(cluster):
    ciphertexts = add_to_ciphertext(cluster, IDENTITY, VALUE_GENERATOR)
    for evidence in (cluster.evidence, encode_evidence(encode(cluster.draft), b"")):
        assert classify_cluster(cluster, evidence, ciphertexts=ciphertexts) is Finding.FORGED


def test_any_other_change_of_the_subtotal_is_a_forgery(cluster):
    for changes in [
        {"ciphertexts": add_to_ciphertext(cluster, BASE, IDENTITY)},
        {"voter_indexes": tuple(range(1, 11))},
        {"commitment_digests": bytes(320)},
        {"cluster_id": bytes(32)},
    ]:
        assert classify_cluster(cluster, cluster.evidence, **changes) is Finding.FORGED


def test_invalid_draft_is_a_forgery_only_if_the_ledger_binds_it(cluster):
    first, *others = cluster.draft.dealers
    draft = encode(replace(cluster.draft, dealers=(replace(first, signature=bytes(64)), *others)))
    evidence = encode_evidence(draft, encode(cluster.completion))
    assert classify_cluster(cluster, evidence) is Finding.INCONCLUSIVE
    digest = compute_draft_digest(draft)
    assert classify_cluster(cluster, evidence, draft_digest=digest) is Finding.FORGED


def test_corrupt_copy_of_valid_evidence_is_never_a_forgery(cluster):
    for offset in range(0, len(cluster.evidence), 97):
        corrupt = bytearray(cluster.evidence)
        corrupt[offset] ^= 1
        assert classify_cluster(cluster, bytes(corrupt)) is Finding.INCONCLUSIVE
