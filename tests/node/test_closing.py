from itertools import combinations

import pytest
from msgspec.structs import replace

from ruvera.crypto.threshold import combine_decryption_shares, create_decryption_share
from ruvera.election.entries import DecryptionShared, ElectionClosed, compute_close_digest
from ruvera.errors import VerificationError
from ruvera.ledger.replica import Replica
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.closing import CloseStatement, MajorityDrainTime
from ruvera.runtime import Table
from tests.node.ceremony import Ceremony
from tests.support.ledgers import sign_as_servers

CLOSE_S = 40
# The times in docs/key-and-close.md. They are not imported, so that a longer drain fails here.
MIN_DRAIN_S = 6
MIN_IDLE_S = 4
MAX_DRAIN_S = 150


@pytest.fixture
def ceremony():
    opened = Ceremony(5, close_s=CLOSE_S, voter_count=100)
    opened.wait_for_phase(Phase.OPEN)
    return opened


def list_hosts_from_leader(ceremony):
    index = ceremony.wait_for_leader().context.runtime.server_index
    return ceremony.hosts[index:] + ceremony.hosts[:index]


@pytest.mark.parametrize("clock_offset_s", [-86_400, 86_400])
def test_wrong_clocks_of_a_minority_with_the_leader_do_not_move_the_close(ceremony, clock_offset_s):
    for host in list_hosts_from_leader(ceremony)[:2]:
        host.clock_offset_s = clock_offset_s
    ceremony.run_until_time(CLOSE_S + MIN_DRAIN_S)
    assert not ceremony.list_entries(ElectionClosed)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=2)
    assert ceremony.get_distinct_counts() == {(0, 0)}


def test_clocks_that_are_wrong_at_different_times_do_not_close(ceremony):
    for host in ceremony.hosts[:3]:
        host.clock_offset_s = 86_400
        ceremony.world.run_for(10)
        host.clock_offset_s = 0
    assert not ceremony.list_entries(ElectionClosed)


def test_invalid_statement_is_not_counted(ceremony):
    leader_host, *others = list_hosts_from_leader(ceremony)
    leader_host.clock_offset_s = 86_400
    for host in others:
        host.runtime.send(leader_host.index, CloseStatement(bytes(64)))
    ceremony.world.run_for(1)
    assert "1 of the 3 required servers" in leader_host.program.closing.describe_blocker()


def test_close_waits_while_clusters_keep_committing(ceremony):
    for index in range(10):
        ceremony.run_until_time(CLOSE_S + index)
        ceremony.count_ballots(range(10 * index, 10 * index + 10), yes_count=1)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=MIN_IDLE_S + 2)
    assert ceremony.get_distinct_counts() == {(90, 10)}


def test_stalled_cluster_delays_the_close_by_at_most_the_drain_limit(ceremony):
    opened, _ = ceremony.create_cluster_entries(ceremony.create_subtotal(range(10), 10))
    ceremony.commit_entries(opened)
    ceremony.run_until_time(CLOSE_S + MAX_DRAIN_S)
    assert "1 open clusters" in ceremony.wait_for_leader().closing.describe_blocker()
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=2)
    assert ceremony.get_distinct_counts() == {(0, 0)}


def test_follower_cannot_end_the_drain(ceremony):
    opened, _ = ceremony.create_cluster_entries(ceremony.create_subtotal(range(10), 10))
    ceremony.commit_entries(opened)
    ceremony.run_until_time(CLOSE_S + 10)
    follower = list_hosts_from_leader(ceremony)[1]
    follower.runtime.broadcast(range(5), MajorityDrainTime(MAX_DRAIN_S + 1))
    ceremony.world.run_for(5)
    assert not ceremony.list_entries(ElectionClosed)


def test_ledger_outage_does_not_consume_the_drain_time(ceremony):
    opened, committed = ceremony.create_cluster_entries(ceremony.create_subtotal(range(10), 10))
    ceremony.commit_entries(opened)
    ceremony.run_until_time(CLOSE_S + 2)
    for host in ceremony.hosts:
        ceremony.world.isolate_servers([host.index])
    ceremony.world.run_for(2 * MAX_DRAIN_S)
    ceremony.world.heal_partitions()
    ceremony.world.run_for(10)
    ceremony.commit_entries(committed)
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.get_distinct_counts() == {(0, 10)}


def test_close_by_a_minority_releases_no_decryption_share(ceremony):
    ceremony.count_ballots(range(10), yes_count=3)
    digest = compute_close_digest(ceremony.election.manifest.digest)
    ceremony.commit_entries(ElectionClosed(sign_as_servers(ceremony.election, digest, [0, 1, 1])))
    ceremony.run_until_time(CLOSE_S)
    assert not ceremony.list_entries(DecryptionShared)
    assert ceremony.get_distinct_counts() == {None}


def test_no_share_is_released_under_a_checkpoint_of_a_minority(ceremony, monkeypatch):
    get_checkpoint = Replica.checkpoint.fget

    def get_minority_checkpoint(replica):
        checkpoint = get_checkpoint(replica)
        return replace(checkpoint, signatures=checkpoint.signatures[: 2 * 66])

    monkeypatch.setattr(Replica, "checkpoint", property(get_minority_checkpoint))
    ceremony.wait_for_phase(Phase.CLOSED)
    ceremony.world.run_for(3)
    assert not ceremony.list_entries(DecryptionShared)
    monkeypatch.undo()
    ceremony.wait_for_phase(Phase.DECRYPTED)


def test_ledgers_and_keys_of_a_minority_yield_no_count_before_close(ceremony):
    ceremony.count_ballots(range(10), yes_count=3)
    ceremony.world.run_for(1)

    def decrypt_total(hosts):
        total = hosts[0].program.state.encrypted_total.get_ciphertexts()
        shares = {
            host.index: create_decryption_share(
                b"", total, host.program.key_generation.get_key_share(), ceremony.rng
            )
            for host in hosts
        }
        return combine_decryption_shares(total, shares, 10)

    for minority in combinations(ceremony.hosts, 2):
        with pytest.raises(VerificationError):
            decrypt_total(minority)
    assert decrypt_total(ceremony.hosts[2:]) == [3]


def test_no_data_directory_holds_a_key_share(ceremony):
    ceremony.wait_for_phase(Phase.DECRYPTED)
    stored = b"".join(
        value
        for host in ceremony.hosts
        for table in Table
        for value in host.disk.list_values(table)
    )
    assert ceremony.wait_for_leader().state.election_key.encode() in stored
    for server in ceremony.world.list_programs():
        assert server.key_generation.get_key_share().to_bytes(32) not in stored
        assert server.context.identity.exchange_key.to_bytes(32) not in stored
