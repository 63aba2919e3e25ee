"""Copies of evidence while holders are down or empty. Times are virtual."""

import pytest

from ruvera.node.evidence import fetcher
from ruvera.node.evidence.fetcher import REQUEST_TIMEOUT_S
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.node.evidence.messages import EvidenceRequest, EvidenceResponse
from ruvera.node.evidence.repair import HOLDER_LOSS_TIMEOUT_S, RESCAN_DELAY_S
from ruvera.node.evidence.segment_messages import CheckSegment
from ruvera.node.lobby import placement
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol.evidence import verify_evidence
from ruvera.runtime import Put, Table
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.support.evidence_store import (
    DELETE_ALL_EVIDENCE,
    REPAIR_TIME_S,
    commit_subtotal,
    fetch_evidence,
    has_valid_copy,
    restart_without_evidence,
)

MAX_CODING_DELAY_S = 10


@pytest.fixture
def election():
    with SimulatedElection(seed=0, server_count=9) as election:
        election.wait_until_open()
        yield election


def list_copy_hosts(election, entry):
    return [host for host in election.world.hosts if has_valid_copy(host, entry)]


def test_only_copy_is_found_on_the_substitute_of_a_holder_that_has_returned(election):
    entry = commit_subtotal(election)
    holders = list_copy_hosts(election, entry)
    holders[0].crash()
    election.world.run_for(REPAIR_TIME_S)
    assert len(list_copy_hosts(election, entry)) > len(holders)
    holders[0].start()
    election.world.run_for(10)
    for host in holders:
        host.disk.write([DELETE_ALL_EVIDENCE])
    assert fetch_evidence(election, holders[1].index, entry) is not None
    election.wait_until(
        lambda: all(has_valid_copy(host, entry) for host in holders), 60, "restored copies"
    )


@pytest.mark.parametrize("down_s", [0, 10])
def test_readiness_waits_for_the_only_source_that_has_just_stopped(election, down_s):
    entry = commit_subtotal(election)
    source, *other_holders = list_copy_hosts(election, entry)
    source.crash()
    election.world.run_for(down_s)
    for host in election.world.hosts:
        if host is not source:
            host.disk.write([DELETE_ALL_EVIDENCE])
    repair = restart_without_evidence(election, other_holders[0].index)
    assert not repair.is_restored
    source.start()
    election.wait_until(lambda: repair.is_restored, 60, "restored evidence")
    assert has_valid_copy(other_holders[0], entry)


def test_copies_span_the_three_live_regions_while_the_fourth_is_down(monkeypatch):
    monkeypatch.setattr(placement, "MIN_SURGE_REGION_SIZE", 4)
    with SimulatedElection(seed=0, server_count=24) as election:
        election.wait_until_open()
        leader_region = election.world.hosts[election.find_leader()].region
        device_region, lost_region = (leader_region + 1) % 4, (leader_region + 2) % 4
        for host in election.world.hosts:
            if host.region == lost_region:
                host.crash()
        # The first subtotals commit before the region counts as lost, and the others after.
        for delay_s in (REPAIR_TIME_S, 5):
            devices = election.add_devices(120, rtt_ms=70, region=device_region)
            wait_for_receipts(election, devices, timeout_s=60)
            election.world.run_for(delay_s)
        for entry in election.ledger.subtotals:
            assert len({host.region for host in list_copy_hosts(election, entry)}) == 3


def test_server_is_not_ready_until_it_has_the_evidence_of_a_lost_source_that_returns(election):
    entry = commit_subtotal(election)
    source, holder, *other_holders = list_copy_hosts(election, entry)
    source.crash()
    for host in other_holders:
        host.disk.write([DELETE_ALL_EVIDENCE])
    repair = restart_without_evidence(election, holder.index)
    election.wait_until(lambda: repair.is_restored, 2 * REPAIR_TIME_S, "end of the wait")
    source.start()
    election.wait_until(lambda: source.program.evidence_repair.is_restored, 20, "ready source")
    election.world.run_for(0.5)
    assert has_valid_copy(holder, entry) or not repair.is_restored
    election.wait_until(lambda: repair.is_restored, 60, "restored evidence")


def test_holders_that_are_down_share_one_timeout():
    with SimulatedElection(seed=0, server_count=17) as election:
        election.wait_until_open()
        entry = commit_subtotal(election)
        holders = HolderDirectory(election.manifest).list_holders(entry)
        for host in list_copy_hosts(election, entry):
            host.disk.write([DELETE_ALL_EVIDENCE])
            if host.index in holders:
                host.crash()
        election.world.run_for(10)
        start_s = election.world.now_s
        assert fetch_evidence(election, election.find_leader(), entry) is None
        assert election.world.now_s - start_s < 2 * REQUEST_TIMEOUT_S


def verify_evidence_after_disk_losses(election):
    """For each subtotal, wipe `n - Q` running servers, its holders first, and verify it."""
    manifest, hosts = election.manifest, [h for h in election.world.hosts if h.is_running]
    key, electorate = election.fetch_election_key(), election.configuration.electorate
    for reader, entry in zip(hosts, election.ledger.subtotals, strict=False):
        hosts_by_copy = sorted(hosts, key=lambda host: not has_valid_copy(host, entry))
        wiped_hosts = hosts_by_copy[: manifest.server_count - manifest.quorum]
        rows = [host.disk.scan(Table.EVIDENCE, b"", 1000) for host in wiped_hosts]
        for host in wiped_hosts:
            host.disk.write([DELETE_ALL_EVIDENCE])
        assert not list_copy_hosts(election, entry)
        evidence = fetch_evidence(election, reader.index, entry)
        verify_evidence(manifest, key, entry.subtotal, evidence, electorate)
        for host, host_rows in zip(wiped_hosts, rows, strict=True):
            host.disk.write([Put(Table.EVIDENCE, *row) for row in host_rows])


def test_evidence_survives_every_loss_of_disks_that_the_ledger_survives():
    with SimulatedElection(seed=0, server_count=17) as election:
        election.wait_until_open()
        commit_subtotal(election)
        election.world.run_for(MAX_CODING_DELAY_S)
        verify_evidence_after_disk_losses(election)


def test_every_quorum_has_the_evidence_that_is_committed_while_a_region_is_down():
    with SimulatedElection(seed=0, server_count=25) as election:
        election.wait_until_open()
        manifest = election.manifest
        for index, server in enumerate(manifest.servers):
            if server.region == 3:
                election.crash_server(index)
        election.world.run_for(5)
        for _ in range(6):
            commit_subtotal(election)
        election.world.run_for(MAX_CODING_DELAY_S)
        verify_evidence_after_disk_losses(election)


@pytest.mark.parametrize("other_rows", [[], [Put(Table.EVIDENCE, b"other", b"copy")]])
def test_wiped_substitute_is_ready_only_with_its_copy(election, other_rows):
    entry = commit_subtotal(election)
    holders = list_copy_hosts(election, entry)
    holders[0].crash()
    election.world.run_for(REPAIR_TIME_S)
    [substitute] = set(list_copy_hosts(election, entry)) - set(holders)
    substitute.crash()
    substitute.disk.write([DELETE_ALL_EVIDENCE, *other_rows])
    substitute.start()
    election.wait_until(lambda: substitute.program.evidence_repair.is_restored, 25, "readiness")
    assert has_valid_copy(substitute, entry)


def test_repair_over_slow_links_fetches_each_copy_once():
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        for _ in range(30):
            commit_subtotal(election)
        world, copy_ids = election.world, []
        entry = election.ledger.subtotals[0]
        index = next(item for item in entry.holders if item != election.find_leader())

        def record_copy(_sender, receiver, message):
            if receiver == index and isinstance(message, EvidenceResponse) and message.is_complete:
                copy_ids.append(message.cluster_id)
            return True

        world.message_filters.append(record_copy)
        for host in world.hosts:
            host.uplink_bytes_per_s = 50_000
        repair = restart_without_evidence(election, index)
        election.wait_until(lambda: repair.is_restored, 120, "restored evidence")
        assert len(copy_ids) == len(set(copy_ids)) > 10


def verify_liveness_during_repair(election, uplink_bytes_per_s):
    for _ in range(30):
        commit_subtotal(election)
    world, quorum = election.world, election.manifest.quorum
    world.run_for(RESCAN_DELAY_S + 10)
    for host in world.hosts[quorum:]:
        host.crash()
    world.run_for(20)
    source, *empty_hosts = world.hosts[:quorum]
    for host in empty_hosts:
        host.disk.write([DELETE_ALL_EVIDENCE])
    source.uplink_bytes_per_s, outage_s = uplink_bytes_per_s, 0
    for _ in range(round(REPAIR_TIME_S)):
        world.run_for(1)
        outage_s += not any(host.program.context.replica.is_live for host in empty_hosts)
    assert all(host.disk.list_values(Table.EVIDENCE) for host in empty_hosts)
    if outage_s > 5:
        pytest.fail(f"the repair stopped the ledger for {outage_s} s")


XFAIL_K271 = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K271: a source does not limit the evidence that it sends",
)


@pytest.mark.parametrize("uplink_bytes_per_s", [125_000, pytest.param(50_000, marks=XFAIL_K271)])
def test_repair_from_one_source_leaves_a_bare_quorum_live(election, uplink_bytes_per_s):
    verify_liveness_during_repair(election, uplink_bytes_per_s)


@pytest.mark.parametrize("seed", [6, pytest.param(3, marks=XFAIL_K271)])
def test_repair_backs_off_from_a_congested_source_of_a_bare_quorum(seed):
    with SimulatedElection(seed=seed, server_count=9) as election:
        election.wait_until_open()
        verify_liveness_during_repair(election, 125_000)


def delete_other_copies(election, entry):
    """Leave the copy of one holder that is not the leader. Return it and another holder."""
    source, holder = [item for item in entry.holders if item != election.find_leader()][:2]
    for host in election.world.hosts:
        if host.index != source:
            host.disk.write([DELETE_ALL_EVIDENCE])
    return election.world.hosts[source], election.world.hosts[holder]


def test_server_is_ready_without_a_copy_only_once_its_silent_source_is_down(election):
    entry = commit_subtotal(election)
    source, holder = delete_other_copies(election, entry)
    requests = []

    def drop_response(sender, _receiver, message):
        if isinstance(message, EvidenceRequest):
            requests.append(message)
        # As a segment's encoder, the source would also send its copy in CheckSegment.
        return sender != source.index or not isinstance(message, EvidenceResponse | CheckSegment)

    election.world.message_filters.append(drop_response)
    repair = restart_without_evidence(election, holder.index)
    election.world.run_for(REPAIR_TIME_S)
    assert repair.missing_clusters and not repair.is_restored
    # Holders that ask each other must not start a search with each request.
    assert len(requests) < 5 * election.manifest.server_count**2
    source.crash()
    election.wait_until(lambda: repair.is_restored, REPAIR_TIME_S, "readiness")


def test_server_is_not_ready_while_its_source_answers_too_late_to_be_live(election):
    entry = commit_subtotal(election)
    source, holder = delete_other_copies(election, entry)
    world, end_s = election.world, election.world.now_s + 2 * REPAIR_TIME_S
    source.uplink_bytes_per_s, source.uplink_free_s = 10**9, world.now_s + 10
    # Only its pongs arrive. A late copy could reach a later search, which rightly accepts it.
    world.message_filters.append(
        lambda sender, _, item: sender != source.index or not isinstance(item, EvidenceResponse)
    )
    holder.crash()
    holder.start()
    repair = holder.program.evidence_repair
    while world.now_s < end_s:
        source.uplink_free_s = world.now_s + 10
        world.run_for(0.5)
        assert not repair.is_restored
    assert source.index not in holder.program.context.replica.live_servers
    assert not has_valid_copy(holder, entry)


def test_lost_evidence_is_reported_although_one_server_ignores_requests(election):
    entry = commit_subtotal(election)
    source, holder = delete_other_copies(election, entry)
    source.disk.write([DELETE_ALL_EVIDENCE])
    election.world.message_filters.append(
        lambda sender, _, item: sender != source.index or not isinstance(item, EvidenceResponse)
    )
    repair = restart_without_evidence(election, holder.index)
    election.world.run_for(2 * REPAIR_TIME_S)
    assert repair.missing_clusters


def test_server_is_not_ready_if_the_search_limit_prevents_its_search(election, monkeypatch):
    entry = commit_subtotal(election)
    monkeypatch.setattr(fetcher, "MAX_SEARCH_COUNT", 0)
    repair = restart_without_evidence(election, entry.holders[0])
    assert not repair.is_restored


def test_holder_in_a_crash_loop_gets_a_substitute(election):
    entry = commit_subtotal(election)
    holders = list_copy_hosts(election, entry)
    for _ in range(4):
        holders[0].crash()
        election.world.run_for(HOLDER_LOSS_TIMEOUT_S / 3)
        holders[0].start()
        election.world.run_for(5)
    assert len(list_copy_hosts(election, entry)) > len(holders)


def test_scan_of_a_slow_disk_returns_to_the_event_loop(election, monkeypatch):
    for _ in range(3):
        commit_subtotal(election)
    host, read_times_s = election.world.hosts[0], []

    def read_slowly(_index):
        read_times_s.append(election.world.now_s)
        host.runtime._monotonic_origin_s += TICK_INTERVAL_S
        return True

    host.crash()
    host.start()
    monkeypatch.setattr(host.program.evidence_repair, "_repair_subtotal", read_slowly)
    election.wait_until(lambda: host.program.evidence_repair.is_restored, 20, "first scan")
    assert len(set(read_times_s)) == len(election.ledger.subtotals)


def test_denial_does_not_count_after_its_sender_restarts_with_a_copy(election):
    entry = commit_subtotal(election)
    source, holder = delete_other_copies(election, entry)
    evidence, results = holder.program.evidence, []
    election.world.message_filters.append(
        lambda sender, _, item: sender != source.index or not isinstance(item, EvidenceResponse)
    )
    evidence.fetch(entry, results.append)
    # The response of the source's previous process, which had no valid copy.
    evidence._handle_response(source.index, EvidenceResponse(entry.subtotal.cluster_id, None, None))
    source.crash()
    source.start()
    election.world.run_for(5)
    search = evidence.fetch(entry, results.append)
    election.wait_until(lambda: len(results) == 2, 20, "end of both searches")
    assert results == [None, None] and has_valid_copy(source, entry)
    assert search.list_silent_servers() == [source.index]
