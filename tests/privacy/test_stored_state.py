"""A device's stored state, all traffic and the election's secret key do not yield its ballot."""

from contextlib import suppress
from itertools import pairwise
from random import Random

import msgspec
import pytest

from ruvera.crypto.channel import decrypt_once
from ruvera.crypto.elgamal import commit, decode_ciphertexts
from ruvera.crypto.group import Point
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import load_manifest
from ruvera.errors import VerificationError
from ruvera.protocol.device import Device
from ruvera.protocol.device_state import StateCipher, decode_device_state
from ruvera.protocol.pair_keys import derive_share_key
from ruvera.protocol.shares import decode_openings, get_share
from tests.compatibility.test_releases import RELEASE_DIRECTORIES, extract_election
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters


def list_blocks(value):
    """Return every aligned 32-byte block of the binary fields in the decoded state `value`."""
    if isinstance(value, bytes):
        return [value[start : start + 32] for start in range(0, len(value) - 31, 32)]
    items = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return [block for item in items for block in list_blocks(item)]


def has_remainder(blocks, election_key, ballot):
    """Return whether `blocks` open the part of `ballot` that the election key does not decrypt."""
    [sealed_share] = decode_ciphertexts(ballot.sealed_share, 1)
    remainder = Point.decode(ballot.commitments) - sealed_share.commitment
    return any(
        commit(election_key, *decode_openings(value + blinding, 1)[0]) == remainder
        for value, blinding in pairwise(blocks)
    )


def list_decryptable_shares(state, seat, slot_count=1):
    """Return the receivers whose share a value in `state` decrypts, as a key or a pair secret."""
    receivers = set()
    for block in list_blocks(msgspec.msgpack.decode(state)):
        for receiver in seat.cluster.positions:
            derived_key = derive_share_key(block, seat.cluster.cluster_id, seat.position, receiver)
            for key in (block, derived_key):
                with suppress(VerificationError):
                    decrypt_once(key, get_share(seat.deal.shares, receiver - 1, slot_count))
                    receivers.add(receiver)
    return sorted(receivers)


def test_state_of_no_stage_yields_the_ballot(create_voter):
    ledger = create_open_ledger()
    [voter] = start_voters(ledger, [0], create_voter)
    cluster = ScriptedCluster([voter, *start_voters(ledger, range(1, 10))])
    states = [voter.state]
    cluster.collect_deals()
    states.append(voter.state)
    cluster.certify_set(cluster.members)
    states.append(voter.state)
    cluster.collect_releases()
    key, ballot = ledger.state.election_key, voter.join.ballot
    seat = decode_device_state(voter.state).attempt.seat
    for state in [*states, voter.state]:
        fields = msgspec.msgpack.decode(state)
        assert not has_remainder(list_blocks(fields), key, ballot)
        assert list_decryptable_shares(state, seat) in ([], [seat.position])
    cipher = StateCipher(ledger.election.credentials[0], ledger.rng)
    secrets = cipher.decrypt(decode_device_state(states[0]).attempt.encrypted_secrets)
    assert has_remainder(list_blocks(secrets), key, ballot)
    assert not any(block in state for block in list_blocks(secrets) for state in states)
    assert decode_device_state(states[1]).attempt.encrypted_secrets == b""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K20: what resumes a cast also yields its ballot"
)
def test_state_before_the_deal_and_the_code_do_not_yield_the_ballot():
    ledger = create_open_ledger()
    [voter] = start_voters(ledger, [0])
    cipher = StateCipher(ledger.election.credentials[0], ledger.rng)
    secrets = cipher.decrypt(decode_device_state(voter.state).attempt.encrypted_secrets)
    assert not has_remainder(list_blocks(secrets), ledger.state.election_key, voter.join.ballot)


def test_states_for_two_choices_differ_only_in_random_bytes(create_voter):
    def describe_value(value):
        if isinstance(value, dict | list):
            return list(map(describe_value, value.values() if isinstance(value, dict) else value))
        return len(value) if isinstance(value, bytes) and len(value) >= 16 else value

    ledger, descriptions = create_open_ledger(), []
    for choice in (0, 1):
        voter = create_voter(ledger, 0)
        voter.cast_ballot(choice)
        fields = msgspec.msgpack.decode(voter.state) | {"began_at_s": 0, "cast_at_s": 0}
        descriptions.append(describe_value(fields))
    assert descriptions[0] == descriptions[1]


# Since 0.5.0, state.bin wraps the state in checksummed copies, and this test reads it directly.
OLD_LAYOUT_RELEASES = [path for path in RELEASE_DIRECTORIES if path.name != "release-0.5.0"]


@pytest.mark.parametrize("release", OLD_LAYOUT_RELEASES, ids=lambda path: path.name)
def test_opening_an_old_state_removes_its_pair_secrets(release, tmp_path):
    voters = extract_election(release, "open", tmp_path)
    manifest = load_manifest(tmp_path / "election")
    voter = next(voter for voter in voters if voter["stage"] == "dealt")
    [path] = tmp_path.glob(f"devices/*-voter-{voter['voter_index']}/state.bin")
    old_state = path.read_bytes()
    state = Device(manifest, None, parse_code(voter["code"]), old_state, Random(0)).open().state
    seat = decode_device_state(state).attempt.seat
    had_pair_secrets = msgspec.msgpack.decode(old_state)["version"] == 1
    old_receivers = list_decryptable_shares(old_state, seat, manifest.slot_count)
    assert len(old_receivers) == (seat.cluster.size if had_pair_secrets else 1)
    assert list_decryptable_shares(state, seat, manifest.slot_count) == [seat.position]
