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
from tests.node.lifecycle_deployment import LifecycleDeployment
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
def deployment(server_count):
    opened = LifecycleDeployment(
        server_count, close_s=CLOSE_S, grace_s=GRACE_END_S - CLOSE_S, voter_count=100
    )
    opened.wait_for_phase(Phase.OPEN)
    return opened


def open_cluster(deployment):
    """Return the subtotal entry of a new cluster."""
    opened, committed = deployment.create_cluster_entries(deployment.create_subtotal(range(10), 10))
    deployment.commit_entries(opened)
    return committed


def replace_leader(deployment):
    host = deployment.list_hosts_from_leader()[0]
    host.crash()
    deployment.wait_for_leader()
    host.start()


def test_result_follows_the_grace_within_three_seconds(deployment):
    deployment.run_until_time(GRACE_END_S)
    assert not deployment.list_entries(entries.GraceEnded)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=3)
    root = deployment.wait_for_leader().state.compute_closing_root()
    for share in deployment.list_entries(DecryptionShared):
        assert deployment.key_stores[share.server].record.decrypted_root == root


def test_invalid_statement_is_not_counted(deployment):
    leader_host, *others = deployment.list_hosts_from_leader()
    manifest = deployment.election.manifest
    entry = entries.GraceStarted(entries.convert_to_ms(manifest.closes_at_s))
    statement = Statement(entries.compute_statement_digest(manifest.digest, entry), bytes(64))
    deployment.run_until_time(CLOSE_S - 2)
    for host in others:
        host.runtime.send(leader_host.index, StatementBatch((statement,)))
    deployment.run_until_time(CLOSE_S)
    assert not deployment.list_entries(entries.GraceStarted)


def test_followers_close_if_the_leader_collects_no_statements(deployment):
    deployment.wait_for_leader().lifecycle.exchange._sources.clear()
    deployment.count_ballots(range(10), yes_count=3)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=GRACE_END_S + 30)
    assert deployment.get_distinct_counts() == {(7, 3)}


def test_close_waits_for_the_subtotal_of_an_open_cluster(deployment):
    deployment.run_until_time(GRACE_END_S - 1)
    committed = open_cluster(deployment)
    deployment.world.run_for(MIN_ABORT_AGE_S - 2)
    assert all(store.record.root is None for store in deployment.key_stores)
    deployment.commit_entries(committed)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=3)
    assert deployment.get_distinct_counts() == {(0, 10)}


def test_stalled_cluster_delays_the_close_by_twenty_seconds(deployment):
    deployment.run_until_time(GRACE_END_S - 1)
    open_cluster(deployment)
    deployment.world.run_for(MIN_ABORT_AGE_S - 1)
    assert deployment.wait_for_leader().lifecycle.describe_blocker().endswith("1 open cluster")
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=4)
    assert deployment.get_distinct_counts() == {(0, 0)}


def test_ledger_outage_does_not_age_an_open_cluster(deployment):
    deployment.run_until_time(GRACE_END_S - 1)
    committed = open_cluster(deployment)
    deployment.world.run_for(3)
    for host in deployment.hosts:
        deployment.world.isolate_servers([host.index])
    deployment.world.run_for(300)
    deployment.world.heal_partitions()
    deployment.world.run_for(10)
    deployment.commit_entries(committed)
    deployment.wait_for_phase(Phase.DECRYPTED)
    assert deployment.get_distinct_counts() == {(0, 10)}


def test_cluster_is_aborted_at_the_minimum_age(deployment):
    committed = open_cluster(deployment)
    deployment.world.run_for(MIN_ABORT_AGE_S - 1)
    assert not deployment.list_entries(ClusterAborted)
    deployment.world.run_for(3)
    [abort] = deployment.list_entries(ClusterAborted)
    assert abort.cluster_id == committed.subtotal.cluster_id


def test_next_leader_has_the_time_to_commit_a_withheld_subtotal(deployment):
    committed = open_cluster(deployment)
    deployment.world.run_for(MIN_ABORT_AGE_S - 4)
    replace_leader(deployment)
    deployment.world.run_for(MIN_ABORT_AGE_S - 4)
    deployment.commit_entries(committed)
    assert deployment.wait_for_leader().state.ballot_count == 10


@pytest.mark.parametrize("server_count", [6])
def test_repeated_leader_changes_do_not_prevent_an_abort(deployment):
    open_cluster(deployment)
    for _ in range(2):
        deployment.world.run_for(1)
        deployment.list_hosts_from_leader()[0].crash()
        deployment.world.run_for(MIN_ABORT_AGE_S - 5)
    assert not deployment.wait_for_leader().state.open_clusters


def test_close_by_a_minority_releases_no_decryption_share(deployment):
    deployment.count_ballots(range(10), yes_count=3)
    root = deployment.wait_for_leader().state.compute_closing_root()
    deployment.commit_entries(
        add_statements(deployment.election, ElectionClosed(root=root), [0, 1, 1, 1])
    )
    deployment.run_until_time(GRACE_END_S)
    assert not deployment.list_entries(DecryptionShared)


def test_bare_majority_does_not_close(deployment):
    *_, first, second = deployment.list_hosts_from_leader()
    first.crash()
    second.crash()
    deployment.run_until_time(GRACE_END_S + 45)
    assert {server.state.phase for server in deployment.world.list_programs()} == {Phase.OPEN}
    first.start()
    # The missed grace resumes after the cold start.
    deployment.wait_for_phase(
        Phase.DECRYPTED, timeout_s=COLD_START_DELAY_S + EXTENSION_WINDOW_S + 15
    )


def test_server_stores_the_root_with_a_certificate_of_the_final_total(deployment):
    deployment.wait_for_phase(Phase.DECRYPTED)
    state = deployment.wait_for_leader().state
    for statement in state.closing_entry.statements:
        record = deployment.key_stores[statement.server_index].record
        assert record.root == state.compute_closing_root()
        verify_checkpoint(state.manifest, record.certificate)
        assert state.grace_ended_index < record.certificate.size <= state.closed_index


def test_servers_that_signed_another_root_prevent_a_second_close_in_every_term(deployment):
    hosts = deployment.list_hosts_from_leader()
    for host in hosts[:2]:
        deployment.key_stores[host.index].record = KeyDirectoryRecord(root=OTHER_ROOT)
    deployment.run_until_time(GRACE_END_S + 5)
    replace_leader(deployment)
    deployment.world.run_for(120)
    assert not deployment.list_entries(ElectionClosed)
    assert "another closing root" in hosts[1].program.lifecycle.describe_blocker()
    assert "signatures of 4 servers" in hosts[2].program.lifecycle.describe_blocker()


def test_one_server_with_another_root_does_not_block_the_result(deployment):
    deployment.key_stores[0].record = KeyDirectoryRecord(root=OTHER_ROOT)
    deployment.wait_for_phase(Phase.DECRYPTED)
    assert deployment.key_stores[0].record.root == OTHER_ROOT


@pytest.mark.parametrize("fault", ["other_total", "no_quorum"])
def test_no_share_is_released_of_a_total_that_no_quorum_signed(deployment, monkeypatch, fault):
    """The servers' states differ from the closed one, as if they had trusted a wrong verdict."""
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    deployment.wait_for_phase(Phase.CLOSED)
    extra_subtotal = deployment.create_subtotal(range(10), 10)
    for server in deployment.world.list_programs():
        state = server.state
        state.encrypted_total.add_subtotal(extra_subtotal.ciphertexts)
        if fault == "no_quorum":
            entry = ElectionClosed(root=state.compute_closing_root())
            state.closing_entry = add_statements(deployment.election, entry, range(3))
    monkeypatch.undo()
    deployment.world.run_for(10)
    assert not deployment.list_entries(DecryptionShared)
    assert all(store.record.decrypted_root is None for store in deployment.key_stores)
    assert "withholds its share" in deployment.wait_for_leader().lifecycle.describe_blocker()


@pytest.mark.parametrize("phase", [Phase.OPEN, Phase.CLOSED])
def test_leader_that_hides_live_servers_does_not_block_the_result(deployment, monkeypatch, phase):
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    deployment.wait_for_phase(phase)
    leader_host, *followers = deployment.list_hosts_from_leader()
    leader_host.program.lifecycle.exchange._sources.clear()
    leader_host.program.key_generation.get_key_share = lambda: None
    live_servers = tuple(sorted(host.index for host in (leader_host, *followers[:2])))
    detector = leader_host.program.replica._leader._detector
    detector.list_live_servers = lambda *_: live_servers
    deployment.world.run_for(1)
    monkeypatch.undo()
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=GRACE_END_S + 60)


def test_no_second_decryption_share_is_released(deployment, monkeypatch):
    monkeypatch.setattr(KeyGeneration, "get_key_share", lambda _: None)
    deployment.wait_for_phase(Phase.CLOSED)
    for store in deployment.key_stores[:3]:
        store.record = KeyDirectoryRecord().decrypt_root(OTHER_ROOT)
    monkeypatch.undo()
    deployment.world.run_for(10)
    assert {share.server for share in deployment.list_entries(DecryptionShared)} == {3, 4}
    assert "share of another total" in deployment.hosts[0].program.lifecycle.describe_blocker()


@pytest.mark.parametrize("phase", [Phase.OPEN, Phase.CLOSED])
def test_minority_checkpoint_releases_no_root_and_no_share(deployment, monkeypatch, phase):
    get_checkpoint = Replica.checkpoint.fget

    def get_minority_checkpoint(replica):
        checkpoint = get_checkpoint(replica)
        return replace(checkpoint, signatures=checkpoint.signatures[: 2 * 66])

    with monkeypatch.context() as patch:
        patch.setattr(KeyGeneration, "get_key_share", lambda _: None)
        deployment.wait_for_phase(phase)
    monkeypatch.setattr(Replica, "checkpoint", property(get_minority_checkpoint))
    deployment.run_until_time(GRACE_END_S + 3)
    assert {store.record.root is None for store in deployment.key_stores} == {phase is Phase.OPEN}
    deployment.world.run_for(3)
    assert not deployment.list_entries(DecryptionShared)
    monkeypatch.undo()
    deployment.wait_for_phase(Phase.DECRYPTED)


def test_ledgers_and_keys_of_a_minority_yield_no_count_before_close(deployment):
    deployment.count_ballots(range(10), yes_count=3)
    deployment.world.run_for(1)

    def decrypt_total(hosts):
        total = hosts[0].program.state.encrypted_total.get_ciphertexts()
        shares = {
            host.index: create_decryption_share(
                b"", total, host.program.key_generation.get_key_share(), deployment.rng
            )
            for host in hosts
        }
        return combine_decryption_shares(total, shares, 10)

    for minority in combinations(deployment.hosts, 2):
        with pytest.raises(VerificationError):
            decrypt_total(minority)
    assert decrypt_total(deployment.hosts[2:]) == [3]


def test_no_data_directory_holds_a_key_share(deployment):
    deployment.wait_for_phase(Phase.DECRYPTED)
    stored = b"".join(
        value
        for host in deployment.hosts
        for table in Table
        for value in host.disk.list_values(table)
    )
    assert deployment.wait_for_leader().state.election_key.encode() in stored
    for server in deployment.world.list_programs():
        assert server.key_generation.get_key_share().to_bytes(32) not in stored
        assert server.context.identity.exchange_key.to_bytes(32) not in stored


def test_close_succeeds_in_a_ring_of_one_way_cuts():
    deployment = LifecycleDeployment(6)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), 4)
    for index in range(6):
        deployment.world.block_links([index], [(index + 1) % 6])
    deployment.world.run_until(lambda: (6, 4) in deployment.get_distinct_counts(), timeout_s=90)


def test_server_with_a_hung_key_directory_neither_signs_nor_decrypts(deployment):
    """A write on the event loop would bypass `schedule_write`, and block a real server."""
    leader = deployment.list_hosts_from_leader()[0].index
    store, pending_writes = deployment.key_stores[leader], []
    store.schedule_write = pending_writes.append
    deployment.count_ballots(range(10), 4)
    deployment.world.run_until(lambda: None not in deployment.get_distinct_counts(), 120)
    assert store.record.root is None and store.record.decrypted_root is None
    [closing_entry] = deployment.list_entries(ElectionClosed)
    assert leader not in {statement.server_index for statement in closing_entry.statements}
    assert leader not in {entry.server for entry in deployment.list_entries(DecryptionShared)}
    assert len(pending_writes) == 3  # One commit, the root, and the decrypted root.
