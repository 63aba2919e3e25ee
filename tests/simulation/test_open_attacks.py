"""What malicious servers can still achieve. Each scenario passes without its attack."""

import pytest

from ruvera.consensus.messages import IgnoredEntry, Submit
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.election.entries import (
    AbortRequested,
    ClusterOpened,
    ExposureProved,
    KeyShareConfirmed,
    encode_entry,
)
from ruvera.protocol.roster import build_roster, derive_cluster
from ruvera.serialization import encode
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_malicious_servers import FIRST_LEADER, FOLLOWER, create_election
from tests.support.ledgers import add_signature

VOTER = 0


def parametrize_attack(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("is_attacked", [False, pytest.param(True, marks=mark)])


def reserve_voters(election, voters):
    """Let FOLLOWER open a cluster of `voters` that has no roster."""
    opening = ClusterOpened(election.rng.randbytes(32), FOLLOWER, tuple(voters), ())
    payload = encode_entry(add_signature(election.configuration, opening, FOLLOWER))
    election.world.hosts[FOLLOWER].program.context.replica.submit(payload)
    election.world.run_for(1)


def reserve_joins(election, headers, requests_abort=True):
    """Let FOLLOWER open and prove a cluster of the joins `headers`, but send them no roster."""
    context = election.world.hosts[FOLLOWER].program.context
    voters = tuple(header.voter_index for header in headers)
    cluster_id = derive_cluster(election.manifest, bytes(32), headers).cluster_id
    roster = encode(build_roster(context.electorate, bytes(32), headers))
    opening = ClusterOpened(cluster_id, FOLLOWER, voters, ())
    context.replica.submit(encode_entry(add_signature(election.configuration, opening, FOLLOWER)))
    context.replica.submit(encode_entry(ExposureProved(cluster_id, voters, roster, b"")))
    election.world.message_filters.append(
        lambda sender, _, item: sender != FOLLOWER or getattr(item, "cluster_id", b"") != cluster_id
    )
    if requests_abort:
        request = add_signature(
            election.configuration, AbortRequested(cluster_id, FOLLOWER), FOLLOWER
        )
        context.replica.submit(encode_entry(request))


@parametrize_attack("K18: the servers decrypt a tally of one cluster")
def test_result_does_not_reveal_the_ballots_of_one_unanimous_cluster(is_attacked):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(10, choice=1, rtt_ms=70))
        election.schedule_close(5)
        election.add_devices(20, choice=0, rtt_ms=70)
        election.world.run_for(1)
        if is_attacked:
            reserve_joins(
                election, [item for item in election.privacy.joins if item.voter_index >= 10]
            )
        election.wait_until(lambda: election.get_state().counts, 300, "result")
        assert election.get_state().counts != (0, 10)


@pytest.mark.parametrize("is_attacked", [False, True])
def test_chosen_voter_is_counted_within_a_minute_in_steady_traffic(is_attacked):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        if is_attacked:
            reserve_voters(election, [VOTER])
        [device] = election.add_devices(1, rtt_ms=70)
        for _ in range(3):
            election.add_devices(12, rtt_ms=70)
            election.world.run_for(20)
        assert device.has_receipt


def get_ledger_bytes(election):
    replica = election.list_honest_nodes()[-1].context.replica
    return sum(len(payload) for payload, _ in replica.read_entries(0, replica.committed_size))


@pytest.mark.parametrize("message_type", [Submit, IgnoredEntry])
def test_ledger_does_not_grow_with_one_servers_malformed_entries(message_type):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        term = election.get_state().term
        for index in range(16):
            data = election.rng.randbytes(MAX_PAYLOAD_BYTES - 100)
            payload = b"\x02" + encode_entry(KeyShareConfirmed(0, data))[1:] if index % 2 else data
            election.world.hosts[FOLLOWER].runtime.broadcast(range(5), message_type(payload))
            election.world.run_for(2)
        assert get_ledger_bytes(election) < MAX_PAYLOAD_BYTES // 2
        assert election.get_state().term == term


@parametrize_attack("K21: a valid entry of one server cannot be refused")
def test_ledger_does_not_grow_with_one_servers_valid_entries(is_attacked):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        initial_size, runtime = election.get_state().size, election.world.hosts[FOLLOWER].runtime
        for index in range(1000 if is_attacked else 0):
            entry = ClusterOpened(index.to_bytes(32), FOLLOWER, (), ())
            payload = encode_entry(add_signature(election.configuration, entry, FOLLOWER))
            runtime.send(FIRST_LEADER, Submit(payload))
        election.world.run_for(3)
        assert len(election.ledger.entries) - initial_size < 500
