"""A device's stored state, all traffic and the election's secret key do not yield its ballot."""

from contextlib import suppress
from itertools import pairwise

import msgspec

from ruvera.crypto.ballot import decode_remainder_commitment
from ruvera.crypto.channel import decrypt_once
from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.constraints import ConstraintSystem
from ruvera.errors import VerificationError
from ruvera.protocol.device_state import StateCipher, decode_device_state
from ruvera.protocol.pair_keys import derive_share_key
from ruvera.protocol.shares import get_share
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters


def decode_attempt(state):
    """The page keeps one state for each code, so only the Python device stores `code_digest`."""
    fields = {"code_digest": b""} | msgspec.msgpack.decode(state)
    return decode_device_state(msgspec.msgpack.encode(fields)).attempt


def list_blocks(value):
    """Return every aligned 32-byte block of the binary fields in the decoded state `value`."""
    if isinstance(value, bytes):
        return [value[start : start + 32] for start in range(0, len(value) - 31, 32)]
    items = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return [block for item in items for block in list_blocks(item)]


def has_remainder(blocks, election_key, ballot):
    """Return whether `blocks` open the part of `ballot` that the election key does not decrypt."""
    remainder = decode_remainder_commitment(ConstraintSystem(1), ballot)
    key = get_commitment_key(election_key, 1)
    return any(
        key.commit_vector(pair) == remainder for pair in pairwise(map(int.from_bytes, blocks))
    )


def list_decryptable_shares(state, seat):
    """Return the receivers whose share a value in `state` decrypts, as a key or a pair secret."""
    receivers, share_size = set(), len(seat.deal.shares) // seat.cluster.size
    for block in list_blocks(msgspec.msgpack.decode(state)):
        for receiver in seat.cluster.positions:
            derived_key = derive_share_key(block, seat.cluster.cluster_id, seat.position, receiver)
            for key in (block, derived_key):
                with suppress(VerificationError):
                    decrypt_once(key, get_share(seat.deal.shares, receiver - 1, share_size))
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
    seat = decode_attempt(voter.state).seat
    for state in [*states, voter.state]:
        fields = msgspec.msgpack.decode(state)
        assert not has_remainder(list_blocks(fields), key, ballot)
        assert list_decryptable_shares(state, seat) in ([], [seat.position])
    cipher = StateCipher(ledger.election.credentials[0], ledger.rng)
    secrets = cipher.decrypt(decode_attempt(states[0]).encrypted_secrets)
    assert has_remainder(list_blocks(secrets), key, ballot)
    assert not any(block in state for block in list_blocks(secrets) for state in states)
    assert decode_attempt(states[1]).encrypted_secrets == b""


def test_state_before_the_deal_and_the_code_yield_the_ballot():
    """The limit K20: what resumes a cast also yields its ballot."""
    ledger = create_open_ledger()
    [voter] = start_voters(ledger, [0])
    cipher = StateCipher(ledger.election.credentials[0], ledger.rng)
    secrets = cipher.decrypt(decode_attempt(voter.state).encrypted_secrets)
    assert has_remainder(list_blocks(secrets), ledger.state.election_key, voter.join.ballot)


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
