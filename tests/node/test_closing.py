"""Statements, aborts, the close and decryption on simulated servers."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.consensus.replica import Replica
from ruvera.crypto.threshold import combine_decryption_shares, create_decryption_share
from ruvera.election import entries
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.election.entries import ClusterAborted, DecryptionShared, ElectionClosed
from ruvera.errors import VerificationError
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.clock import EXTENSION_WINDOW_S
from ruvera.node.lifecycle.key_generation import KeyGeneration
from ruvera.node.lifecycle.statements import Statement, StatementBatch
from ruvera.runtime import Table
from tests.node.ceremony import Ceremony
from tests.support.ledgers import add_statements

CLOSE_S = 40
GRACE_END_S = 46
# The times in docs/key-and-close.md. They are not imported, so that a change fails here.
MIN_ABORT_AGE_S = 20
OTHER_ROOT = b"o" * 32


@pytest.fixture
def server_count():
    return 5


@pytest.fixture
def ceremony(server_count):
    opened = Ceremony(server_count, close_s=CLOSE_S, grace_s=GRACE_END_S - CLOSE_S, voter_count=100)
    opened.wait_for_phase(Phase.OPEN)
    return opened


def open_cluster(ceremony):
    """Return the subtotal entry of a new cluster."""
    opened, committed = ceremony.create_cluster_entries(ceremony.create_subtotal(range(10), 10))
    ceremony.commit_entries(opened)
    return committed


def replace_leader(ceremony):
    host = ceremony.list_hosts_from_leader()[0]
    host.crash()
    ceremony.wait_for_leader()
    host.start()


def test_result_follows_the_grace_within_three_seconds(ceremony):
    ceremony.run_until_time(GRACE_END_S)
    assert not ceremony.list_entries(entries.GraceEnded)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=3)
    root = ceremony.wait_for_leader().state.compute_closing_root()
    for share in ceremony.list_entries(DecryptionShared):
        assert ceremony.closing_stores[share.server].record.decrypted_root == root


def test_invalid_statement_is_not_counted(ceremony):
    leader_host, *others = ceremony.list_hosts_from_leader()
    manifest = ceremony.election.manifest
    entry = entries.GraceStarted(entries.convert_to_ms(manifest.closes_at_s))
    statement = Statement(entries.compute_statement_digest(manifest.digest, entry), bytes(64))
    ceremony.run_until_time(CLOSE_S - 2)
    for host in others:
        host.runtime.send(leader_host.index, StatementBatch((statement,)))
    ceremony.run_until_time(CLOSE_S)
    assert not ceremony.list_entries(entries.GraceStarted)


def test_followers_close_if_the_leader_collects_no_statements(ceremony):
    ceremony.wait_for_leader().lifecycle.exchange._sources.clear()
    ceremony.count_ballots(range(10), yes_count=3)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=GRACE_END_S + 30)
    assert ceremony.get_distinct_counts() == {(7, 3)}


def test_close_waits_for_the_subtotal_of_an_open_cluster(ceremony):
    ceremony.run_until_time(GRACE_END_S - 1)
    committed = open_cluster(ceremony)
    ceremony.world.run_for(MIN_ABORT_AGE_S - 2)
    assert all(store.record.root is None for store in ceremony.closing_stores)
    ceremony.commit_entries(committed)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=3)
    assert ceremony.get_distinct_counts() == {(0, 10)}


def test_stalled_cluster_delays_the_close_by_twenty_seconds(ceremony):
    ceremony.run_until_time(GRACE_END_S - 1)
    open_cluster(ceremony)
    ceremony.world.run_for(MIN_ABORT_AGE_S - 1)
    assert ceremony.wait_for_leader().lifecycle.describe_blocker().endswith("1 open cluster")
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=4)
    assert ceremony.get_distinct_counts() == {(0, 0)}


def test_ledger_outage_does_not_age_an_open_cluster(ceremony):
    ceremony.run_until_time(GRACE_END_S - 1)
    committed = open_cluster(ceremony)
    ceremony.world.run_for(3)
    for host in ceremony.hosts:
        ceremony.world.isolate_servers([host.index])
    ceremony.world.run_for(300)
    ceremony.world.heal_partitions()
    ceremony.world.run_for(10)
    ceremony.commit_entries(committed)
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.get_distinct_counts() == {(0, 10)}


def test_cluster_is_aborted_at_the_minimum_age(ceremony):
    committed = open_cluster(ceremony)
    ceremony.world.run_for(MIN_ABORT_AGE_S - 1)
    assert not ceremony.list_entries(ClusterAborted)
    ceremony.world.run_for(3)
    [abort] = ceremony.list_entries(ClusterAborted)
    assert abort.cluster_id == committed.subtotal.cluster_id


def test_next_leader_has_the_time_to_commit_a_withheld_subtotal(ceremony):
    committed = open_cluster(ceremony)
    ceremony.world.run_for(MIN_ABORT_AGE_S - 4)
    replace_leader(ceremony)
    ceremony.world.run_for(MIN_ABORT_AGE_S - 4)
    ceremony.commit_entries(committed)
    assert ceremony.wait_for_leader().state.ballot_count == 10


@pytest.mark.parametrize("server_count", [6])
def test_repeated_leader_changes_do_not_prevent_an_abort(ceremony):
    open_cluster(ceremony)
    for _ in range(2):
        ceremony.world.run_for(1)
        ceremony.list_hosts_from_leader()[0].crash()
        ceremony.world.run_for(MIN_ABORT_AGE_S - 5)
    assert not ceremony.wait_for_leader().state.open_clusters


def test_close_by_a_minority_releases_no_decryption_share(ceremony):
    ceremony.count_ballots(range(10), yes_count=3)
    root = ceremony.wait_for_leader().state.compute_closing_root()
    ceremony.commit_entries(
        add_statements(ceremony.election, ElectionClosed(root=root), [0, 1, 1, 1])
    )
    ceremony.run_until_time(GRACE_END_S)
    assert not ceremony.list_entries(DecryptionShared)


def test_bare_majority_does_not_close(ceremony):
    *_, first, second = ceremony.list_hosts_from_leader()
    first.crash()
    second.crash()
    ceremony.run_until_time(GRACE_END_S + 45)
    assert {server.state.phase for server in ceremony.world.list_programs()} == {Phase.OPEN}
    first.start()
    # The missed grace resumes after the cold start.
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=COLD_START_DELAY_S + EXTENSION_WINDOW_S + 15)


def test_server_stores_the_root_with_a_certificate_of_the_final_total(ceremony):
    ceremony.wait_for_phase(Phase.DECRYPTED)
    state = ceremony.wait_for_leader().state
    for statement in state.closing_entry.statements:
        record = ceremony.closing_stores[statement.server_index].record
        assert record.root == state.compute_closing_root()
        verify_checkpoint(state.manifest, record.certificate)
        assert state.grace_ended_index < record.certificate.size <= state.closed_index


def test_servers_that_signed_another_root_prevent_a_second_close_in_every_term(ceremony):
    hosts = ceremony.list_hosts_from_leader()
    for host in hosts[:2]:
        ceremony.closing_stores[host.index].record = KeyDirectoryRecord(root=OTHER_ROOT)
    ceremony.run_until_time(GRACE_END_S + 5)
    replace_leader(ceremony)
    ceremony.world.run_for(120)
    assert not ceremony.list_entries(ElectionClosed)
    assert "another closing root" in hosts[1].program.lifecycle.describe_blocker()
    assert "signatures of 4 servers" in hosts[2].program.lifecycle.describe_blocker()


def test_one_server_with_another_root_does_not_block_the_result(ceremony):
    ceremony.closing_stores[0].record = KeyDirectoryRecord(root=OTHER_ROOT)
    ceremony.wait_for_phase(Phase.DECRYPTED)
    assert ceremony.closing_stores[0].record.root == OTHER_ROOT


@pytest.mark.parametrize("fault", ["other_total", "no_quorum"])
def test_no_share_is_released_of_a_total_that_no_quorum_signed(ceremony, monkeypatch, fault):
    """The servers' states differ from the closed one, as if they had trusted a wrong verdict."""
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    ceremony.wait_for_phase(Phase.CLOSED)
    extra_subtotal = ceremony.create_subtotal(range(10), 10)
    for server in ceremony.world.list_programs():
        state = server.state
        state.encrypted_total.add_subtotal(extra_subtotal.ciphertexts)
        if fault == "no_quorum":
            entry = ElectionClosed(root=state.compute_closing_root())
            state.closing_entry = add_statements(ceremony.election, entry, range(3))
    monkeypatch.undo()
    ceremony.world.run_for(10)
    assert not ceremony.list_entries(DecryptionShared)
    assert all(store.record.decrypted_root is None for store in ceremony.closing_stores)
    assert "withholds its share" in ceremony.wait_for_leader().lifecycle.describe_blocker()


@pytest.mark.parametrize("phase", [Phase.OPEN, Phase.CLOSED])
def test_leader_that_hides_live_servers_does_not_block_the_result(ceremony, monkeypatch, phase):
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    ceremony.wait_for_phase(phase)
    leader_host, *followers = ceremony.list_hosts_from_leader()
    leader_host.program.lifecycle.exchange._sources.clear()
    leader_host.program.key_generation.get_key_share = lambda: None
    live_servers = tuple(sorted(host.index for host in (leader_host, *followers[:2])))
    detector = leader_host.program.replica._leader._detector
    detector.list_live_servers = lambda *_: live_servers
    ceremony.world.run_for(1)
    monkeypatch.undo()
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=GRACE_END_S + 60)


def test_no_second_decryption_share_is_released(ceremony, monkeypatch):
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    ceremony.wait_for_phase(Phase.CLOSED)
    for store in ceremony.closing_stores[:3]:
        store.record = KeyDirectoryRecord().decrypt_root(OTHER_ROOT)
    monkeypatch.undo()
    ceremony.world.run_for(10)
    assert {share.server for share in ceremony.list_entries(DecryptionShared)} == {3, 4}
    assert "share of another total" in ceremony.hosts[0].program.lifecycle.describe_blocker()


@pytest.mark.parametrize("phase", [Phase.OPEN, Phase.CLOSED])
def test_minority_checkpoint_releases_no_root_and_no_share(ceremony, monkeypatch, phase):
    get_checkpoint = Replica.checkpoint.fget

    def get_minority_checkpoint(replica):
        checkpoint = get_checkpoint(replica)
        return replace(checkpoint, signatures=checkpoint.signatures[: 2 * 66])

    with monkeypatch.context() as patch:
        patch.setattr(KeyGeneration, "get_key_share", lambda _: None)
        ceremony.wait_for_phase(phase)
    monkeypatch.setattr(Replica, "checkpoint", property(get_minority_checkpoint))
    ceremony.run_until_time(GRACE_END_S + 3)
    assert {store.record.root is None for store in ceremony.closing_stores} == {phase is Phase.OPEN}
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


def test_close_succeeds_in_a_ring_of_one_way_cuts():
    ceremony = Ceremony(6)
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.count_ballots(range(10), 4)
    for index in range(6):
        ceremony.world.block_links([index], [(index + 1) % 6])
    ceremony.world.run_until(lambda: (6, 4) in ceremony.get_distinct_counts(), timeout_s=90)


def test_server_with_a_hung_key_directory_neither_signs_nor_decrypts(ceremony):
    """A write on the event loop would bypass `schedule_write`, and block a real server."""
    leader = ceremony.list_hosts_from_leader()[0].index
    store, pending_writes = ceremony.closing_stores[leader], []
    store.schedule_write = pending_writes.append
    ceremony.count_ballots(range(10), 4)
    ceremony.world.run_until(lambda: None not in ceremony.get_distinct_counts(), 120)
    assert store.record.root is None and store.record.decrypted_root is None
    [closing_entry] = ceremony.list_entries(ElectionClosed)
    assert leader not in {statement.server_index for statement in closing_entry.statements}
    assert leader not in {entry.server for entry in ceremony.list_entries(DecryptionShared)}
    assert len(pending_writes) == 3  # One commit, the root, and the decrypted root.
