"""What malicious servers can still achieve. Each scenario passes without its attack."""

import pytest

from ruvera.consensus.messages import IgnoredEntry, Submit
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.election.entries import ClusterOpened, KeyShareConfirmed, encode_entry
from ruvera.node.lobby.messages import StartCluster
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    FOLLOWER,
    create_election,
    reserve_joins,
)
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.scenarios import assert_counted, reserve_voters
from tests.support.ledgers import add_signature

VOTER = 0


def parametrize_attack(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("is_attacked", [False, pytest.param(True, marks=mark)])


@pytest.mark.parametrize("is_attacked", [False, True])
def test_result_does_not_reveal_the_ballots_of_one_unanimous_cluster(is_attacked):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(12, choice=1, rtt_ms=70))
        election.schedule_close(5)
        record_messages(election, StartCluster, lambda _: is_attacked)
        election.add_devices(20, choice=0, rtt_ms=70)
        election.world.run_for(1)
        if is_attacked:
            reserve_joins(
                election, [item for item in election.privacy.joins if 12 <= item.voter_index < 32]
            )
        finish_election(election, timeout_s=300)
        assert election.get_state().ballot_count == RESERVE_SIZE + 32


@pytest.mark.parametrize("is_attacked", [False, True])
def test_chosen_voter_is_counted_in_steady_traffic(is_attacked):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        if is_attacked:
            reserve_voters(election, [VOTER])
        [device] = election.add_devices(1, rtt_ms=70)
        for _ in range(3):
            election.add_devices(12, rtt_ms=70)
            election.world.run_for(20)
        assert_counted(election, [device], timeout_s=0)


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
