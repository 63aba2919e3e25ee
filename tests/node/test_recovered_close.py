"""A recovery after the close yields the same total or none, on simulated servers."""

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.consensus.startup.segments import load_segment
from ruvera.election.closing_record import KeyDirectoryRecord, SegmentKind
from ruvera.election.entries import GraceStarted
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.clock import EXTENSION_WINDOW_S
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.simulation.harness.mirrors import SimulatedMirror

SERVER_COUNT, QUORUM = 8, 5
FIRST_COUNTS, FINAL_COUNTS = (7, 3), (7, 13)


@pytest.fixture
def deployment():
    """An election with a result, and `snapshots` of the disks from before its last cluster."""
    deployment = LifecycleDeployment(SERVER_COUNT, close_s=40)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=3)
    deployment.world.run_for(5)
    deployment.snapshots = [host.disk.create_snapshot() for host in deployment.hosts]
    deployment.count_ballots(range(10, 20), yes_count=10)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=120)
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}
    deployment.world.run_for(5)
    for host in deployment.hosts:
        host.crash()
    return deployment


def recover_servers(deployment, hosts, stale_count, may_discard_commits=False):
    for host in hosts[:stale_count]:
        host.restore_disk(deployment.snapshots[host.index])
    for host in hosts:
        record_recovery_consent(
            host.disk, deployment.election.manifest, may_discard_commits, are_trustees_waived=True
        )
        host.start()
    deployment.world.run_for(60)
    if (leader := deployment.find_leader()) and leader.state.unconfirmed_recovery:
        deployment.resume_voting()
    deployment.world.run_for(60 + EXTENSION_WINDOW_S)


def list_signers_first(deployment):
    return sorted(
        deployment.hosts, key=lambda host: not deployment.key_stores[host.index].record.root
    )


def test_one_log_with_the_close_restores_the_same_total(deployment):
    recover_servers(deployment, deployment.hosts[:QUORUM], stale_count=QUORUM - 1)
    assert deployment.wait_for_leader().state.recoveries
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}


@pytest.mark.parametrize(
    ("restored_count", "expected_counts"), [(0, None), (QUORUM - 1, None), (QUORUM, FIRST_COUNTS)]
)
def test_older_logs_yield_a_second_total_only_if_no_key_directory_has_the_close(
    deployment, restored_count, expected_counts
):
    hosts = list_signers_first(deployment)[:QUORUM]
    for store in deployment.key_stores:
        store.segments.clear()
    for host in hosts[:restored_count]:
        deployment.key_stores[host.index].record = KeyDirectoryRecord()
    recover_servers(deployment, hosts, stale_count=QUORUM, may_discard_commits=True)
    assert deployment.get_distinct_counts() == {expected_counts}
    has_recovered = any(server.state.recoveries for server in deployment.world.list_programs())
    assert has_recovered == (expected_counts is not None)


@pytest.mark.parametrize("restored_count", [0, QUORUM - 1])
def test_one_key_directory_restores_the_close_to_older_logs(deployment, restored_count):
    hosts = list_signers_first(deployment)[:QUORUM]
    for host in hosts[:restored_count]:
        deployment.key_stores[host.index].record = KeyDirectoryRecord()
    recover_servers(deployment, hosts, stale_count=QUORUM)
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}


@pytest.mark.parametrize("has_certificate", [True, False], ids=["0.4.0", "0.3.0"])
def test_upgrade_after_the_result_stores_the_close(deployment, has_certificate):
    for host, store in zip(deployment.hosts, deployment.key_stores, strict=True):
        certificate = store.record.certificate if has_certificate else None
        store.record = KeyDirectoryRecord(root=store.record.root, certificate=certificate)
        store.segments.clear()
        host.start()
    deployment.world.run_for(20)
    for host in deployment.hosts:
        host.crash()
    recover_servers(deployment, deployment.hosts, stale_count=SERVER_COUNT)
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}


def test_server_with_only_a_signed_root_admits_no_voter_to_a_reopened_ledger():
    deployment = LifecycleDeployment(3, close_s=400)
    deployment.wait_for_phase(Phase.OPEN)
    host, store = deployment.hosts[0], deployment.key_stores[0]
    assert not host.program.clock.has_grace_expired()
    host.crash()
    store.record = KeyDirectoryRecord(root=bytes(32))
    host.start()
    deployment.wait_until_ready()
    assert host.program.clock.has_grace_expired()


def test_upgrade_of_a_long_ledger_stores_the_opening():
    deployment = LifecycleDeployment(3, close_s=400)
    deployment.wait_for_phase(Phase.OPEN)
    for batch_index in range(10):
        deployment.commit_entries(*(GraceStarted(500 * batch_index + i) for i in range(500)))
    deployment.world.run_for(2)
    host, store = deployment.hosts[0], deployment.key_stores[0]
    host.crash()
    store.segments.clear()
    host.start()
    deployment.world.run_for(20)
    segment = load_segment(store, deployment.election.manifest, SegmentKind.OPENING)
    assert segment is not None and segment.first_index == 0
    assert segment.checkpoint.size > host.program.state.opened_index


def test_damaged_copies_of_the_close_are_ignored(deployment):
    hosts = list_signers_first(deployment)[:QUORUM]
    for host in hosts[1:]:
        segments = deployment.key_stores[host.index].segments
        data = bytearray(segments[SegmentKind.CLOSE])
        data[len(data) * (host.index + 1) // 10] ^= 1
        segments[SegmentKind.CLOSE] = bytes(data)
    recover_servers(deployment, hosts, stale_count=QUORUM)
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}


@pytest.fixture
def short_segments(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.startup.segments.MAX_SEGMENT_ENTRIES", 1)


@pytest.mark.parametrize("has_mirror", [True, False])
def test_logs_that_end_before_the_stored_close_yield_a_result_only_with_a_mirror(
    short_segments, deployment, has_mirror
):
    with SimulatedMirror(deployment.world, deployment.election.manifest) as mirror:
        for host in deployment.hosts:
            host.start()
        deployment.wait_for_leader()
        mirror.wait_until_current(requires_evidence=False)
        for host in deployment.hosts:
            host.crash()
        if not has_mirror:
            mirror.crash()
        recover_servers(deployment, list_signers_first(deployment)[:QUORUM], stale_count=QUORUM)
    assert deployment.get_distinct_counts() == {FINAL_COUNTS if has_mirror else None}


def test_recovery_from_logs_before_the_opening_keeps_the_election_key():
    deployment = LifecycleDeployment(SERVER_COUNT, close_s=400)
    deployment.snapshots = [host.disk.create_snapshot() for host in deployment.hosts]
    deployment.wait_for_phase(Phase.OPEN)
    deployment.world.run_for(5)
    election_key = deployment.wait_for_leader().state.election_key
    for host in deployment.hosts:
        host.crash()
    recover_servers(
        deployment, deployment.hosts[:QUORUM], stale_count=QUORUM, may_discard_commits=True
    )
    assert deployment.wait_for_leader().state.election_key == election_key


def test_intact_servers_rejoin_a_ledger_that_was_recovered_after_the_result(deployment):
    hosts = list_signers_first(deployment)
    recover_servers(deployment, hosts[:QUORUM], stale_count=QUORUM)
    for host in hosts[QUORUM:]:
        host.start()
    deployment.world.run_for(20)
    assert all(host.program.state.recoveries for host in hosts)


def test_key_directories_alone_restore_the_result(deployment):
    for host in deployment.hosts:
        host.wipe_disk()
    recover_servers(deployment, deployment.hosts, stale_count=0)
    assert deployment.wait_for_leader().state.recoveries
    assert deployment.get_distinct_counts() == {FINAL_COUNTS}


def test_open_election_resumes_from_empty_disks_only_if_a_quorum_discards_its_commits():
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.world.run_for(5)
    election_key, manifest = (
        deployment.wait_for_leader().state.election_key,
        deployment.election.manifest,
    )
    deployment.count_ballots(range(10), yes_count=3)
    for host in deployment.hosts:
        host.wipe_disk()
    for discard_count in (manifest.quorum - 1, manifest.quorum):
        for host in deployment.hosts:
            host.crash()
            record_recovery_consent(
                host.disk, manifest, host.index < discard_count, are_trustees_waived=True
            )
            host.start()
        deployment.world.run_for(30)
        if discard_count < manifest.quorum:
            blocker = deployment.hosts[0].program.replica.describe_blocker()
            assert "--discard-unavailable-commits" in blocker
    deployment.resume_voting()
    assert deployment.wait_for_leader().state.election_key == election_key
    deployment.count_ballots(range(10), yes_count=3)


def test_result_needs_a_quorum_of_key_directories():
    """A server cannot start without its keys, and no recovery lowers the quorum."""
    deployment = LifecycleDeployment(SERVER_COUNT, close_s=40)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=3)
    for host in deployment.hosts:
        host.crash()
    hosts = deployment.hosts[: QUORUM - 1]
    recover_servers(deployment, hosts, stale_count=0, may_discard_commits=True)
    assert all(host.program.state.phase is Phase.OPEN for host in hosts)
    assert not any(host.program.state.recoveries for host in hosts)
