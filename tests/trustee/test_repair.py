"""Servers restore from a mirror what all of them have lost. Times are virtual."""

import asyncio

import pytest

from ruvera.consensus.startup.mirror_offers import MIRROR_WAIT_S
from ruvera.protocol.evidence import verify_evidence
from ruvera.trustee.http_network import TRANSFER_TIMEOUT_S
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts_or_deposits
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.violations import ViolationError
from tests.support.evidence_store import fetch_evidence
from tests.trustee.support import (
    BALLOT_COUNT,
    Snapshot,
    cast_ballots,
    crash_servers,
    measure_start_s,
    recover_servers,
    roll_back_silently,
    start_servers,
)


def verify_subtotals(election, expected_ballot_count):
    """Require those ballots in the ledger, and valid evidence on the servers."""
    assert election.get_state().ballot_count == expected_ballot_count
    election.world.run_for(10)
    key, electorate = election.fetch_election_key(), election.configuration.electorate
    for entry in election.ledger.subtotals:
        evidence = fetch_evidence(election, 0, entry)
        verify_evidence(election.manifest, key, entry.subtotal, evidence, electorate)
    assert not any(node.evidence_repair.missing_clusters for node in election.list_honest_nodes())


def replace_lost_reserve(election):
    """Refill the reserve, whose shares no mirror stores, so that later casts form peer clusters."""
    context = election.list_honest_nodes()[0].context
    assert context.count_usable_reserve() == 0
    wait_for_receipts_or_deposits(election, election.add_devices(RESERVE_SIZE, rtt_ms=70), 30)
    election.world.run_for(2)
    assert context.count_usable_reserve() == RESERVE_SIZE


@pytest.mark.parametrize("slice_bytes", [1, 2**18])
def test_snapshots_of_all_machines_lose_nothing(election, mirror, monkeypatch, slice_bytes):
    monkeypatch.setattr("ruvera.trustee.server_repair.UPLOAD_SLICE_BYTES", slice_bytes)
    snapshot = Snapshot(election)
    cast_ballots(election)
    snapshot.restore_servers(with_keys=True)
    assert measure_start_s(election) < 20
    assert not election.get_state().recoveries
    cast_ballots(election)
    verify_subtotals(election, 2 * BALLOT_COUNT)
    mirror.wait_until_current()


def test_recovery_keeps_commits_that_no_server_holds(election, mirror):
    snapshot = Snapshot(election)
    cast_ballots(election)
    snapshot.restore_servers(with_keys=False)
    recover_servers(election)
    verify_subtotals(election, BALLOT_COUNT)
    mirror.wait_until_current()
    assert not mirror.mirror.get_status().dropped_entry_count


@pytest.mark.usefixtures("short_slices")
@pytest.mark.parametrize("indexes", [range(5), range(4)])
def test_key_directories_and_a_mirror_restore_the_election(election, mirror, indexes):
    cast_ballots(election)
    crash_servers(election)
    for host in election.world.hosts:
        host.wipe_disk()
    recover_servers(election, indexes)
    replace_lost_reserve(election)
    cast_ballots(election)
    election.world.run_for(60)
    verify_subtotals(election, 2 * BALLOT_COUNT)


@pytest.mark.usefixtures("short_slices")
@pytest.mark.parametrize("indexes", [range(5), range(4)])
def test_first_voters_after_a_restoration_from_a_mirror_are_counted(election, mirror, indexes):
    """K538: they replace the lost reserve, so a set counts them, not a peer cluster."""
    cast_ballots(election)
    crash_servers(election)
    for host in election.world.hosts:
        host.wipe_disk()
    recover_servers(election, indexes)
    devices = election.add_devices(BALLOT_COUNT, rtt_ms=70)
    wait_for_receipts_or_deposits(election, devices, timeout_s=120)
    start_servers(election, set(range(5)) - set(indexes))
    # The trustees request the lost reserve's shares for five minutes before they delete it.
    assert finish_election(election, timeout_s=400) == {"dropped": RESERVE_SIZE}
    assert election.get_state().ballot_count == 2 * BALLOT_COUNT


def test_outdated_mirror_does_not_replace_the_decision_to_discard_commits(election, mirror):
    cast_ballots(election)
    mirror.crash()
    cast_ballots(election)
    crash_servers(election)
    for host in election.world.hosts:
        host.wipe_disk()
    mirror.start()
    with pytest.raises(ViolationError, match="discard-unavailable-commits"):
        recover_servers(election)
    root = mirror.mirror.ledger.log.checkpoint.root
    with pytest.raises(ViolationError, match=f"root {root.hex()}"):
        recover_servers(election, may_discard_commits=True)
    recover_servers(election, may_discard_commits=True, kept_root=root)
    # Only what is newer than every mirror is lost.
    assert election.get_state().ballot_count == BALLOT_COUNT


def test_start_waits_for_the_mirror_that_is_ahead(election, mirror):
    with SimulatedMirror(election.world, election.manifest) as old_mirror:
        old_mirror.wait_until_current()
        election.world.run_for(1)
        snapshot = Snapshot(election)
        old_mirror.crash()
        cast_ballots(election)
        mirror.crash()
        snapshot.restore_servers(with_keys=True)
        old_mirror.start()
        start_servers(election)
        election.world.run_for(MIRROR_WAIT_S - 2)
        assert "mirrors' checkpoints" in election.list_honest_nodes()[0].describe_blockers()[0]
        mirror.start()
        election.wait_until_open()
    verify_subtotals(election, BALLOT_COUNT)


def disconnect_servers(election, mirror, duration_s):
    world = election.world
    mirror.network.unreachable_servers.update(range(5))
    world.message_filters.append(drop_message := lambda *_: False)
    world.schedule(duration_s, mirror.network.unreachable_servers.clear)
    world.schedule(duration_s, lambda: world.message_filters.remove(drop_message))


@pytest.mark.parametrize("duration_s", [17, 19])
def test_start_waits_for_the_mirror_if_the_network_returns_late(election, mirror, duration_s):
    snapshot = Snapshot(election)
    cast_ballots(election)
    snapshot.restore_servers(with_keys=True)
    disconnect_servers(election, mirror, duration_s)
    measure_start_s(election)
    assert election.get_state().ballot_count == BALLOT_COUNT


def test_offer_outlasts_a_disconnection_of_all_servers(election, mirror):
    snapshot = Snapshot(election)
    cast_ballots(election)
    snapshot.restore_servers(with_keys=True)
    start_servers(election)
    election.world.run_for(7)
    assert "a mirror has shown" in election.list_honest_nodes()[0].describe_blockers()[0]
    disconnect_servers(election, mirror, 70)
    election.wait_until_open(120)
    assert election.get_state().ballot_count == BALLOT_COUNT


def test_empty_servers_wait_for_a_mirror_before_they_discard_commits(election, mirror):
    cast_ballots(election)
    crash_servers(election)
    for host in election.world.hosts:
        host.wipe_disk()
    disconnect_servers(election, mirror, 17)
    recover_servers(election, may_discard_commits=True)
    assert election.get_state().ballot_count == BALLOT_COUNT


def test_server_that_hangs_in_an_upload_keeps_no_other_from_the_entries(monkeypatch):
    """With four servers, the mirror uploads to one at a time, and three suffice for a start."""
    with (
        MaliciousElection(0, 4, [], []) as election,
        SimulatedMirror(election.world, election.manifest) as mirror,
    ):
        election.wait_until_open()
        mirror.wait_until_current()
        election.world.run_for(1)
        snapshot, send_upload, hung_servers = Snapshot(election), mirror.network.send_upload, []

        async def hang_in_first_transfer(server, upload):
            if not hung_servers and len(upload.ledger_slice.records) > 1:
                hung_servers.append(server)
                election.crash_server(election.manifest.servers.index(server))
                await asyncio.sleep(TRANSFER_TIMEOUT_S)
            return await send_upload(server, upload)

        monkeypatch.setattr(mirror.network, "send_upload", hang_in_first_transfer)
        cast_ballots(election)
        snapshot.restore_servers(with_keys=True)
        measure_start_s(election)
        assert hung_servers and election.get_state().ballot_count == BALLOT_COUNT


def test_start_is_delayed_only_by_a_mirror_that_does_not_answer(election):
    crash_servers(election)
    assert measure_start_s(election) < 4
    with SimulatedMirror(election.world, election.manifest) as mirror:
        mirror.wait_until_current()
        election.world.run_for(1)
        crash_servers(election)
        assert measure_start_s(election) < 8
    crash_servers(election)
    assert MIRROR_WAIT_S < measure_start_s(election) < MIRROR_WAIT_S + 4
    election.crash_server(0)
    assert measure_start_s(election) < 4


def test_snapshot_from_before_any_mirror_waits_for_none_and_is_reported(election):
    snapshot = Snapshot(election)
    with SimulatedMirror(election.world, election.manifest) as mirror:
        cast_ballots(election)
        mirror.network.unreachable_servers = set(range(5))
        start_s = election.world.now_s
        roll_back_silently(election, snapshot)
        assert election.world.now_s - start_s < 4
        mirror.network.unreachable_servers = set()
        election.wait_until(lambda: election.get_state().reported_digests, 30, "report")


def test_recovery_on_empty_directories_returns_to_a_stopped_mirrors_ledger(election, mirror):
    snapshot = Snapshot(election)
    cast_ballots(election)
    mirror.crash()
    roll_back_silently(election, snapshot)
    mirror.start()
    election.wait_until(lambda: election.get_state().reported_digests, 30, "report")
    election.world.run_for(2)
    crash_servers(election)
    for host in election.world.hosts:
        host.wipe_disk()
    root = mirror.mirror.ledger.log.checkpoint.root
    recover_servers(election, may_discard_commits=True, kept_root=root)
    assert election.get_state().ballot_count == BALLOT_COUNT
    replace_lost_reserve(election)
    cast_ballots(election)
    mirror.wait_until_current()
    assert not mirror.mirror.get_status().dropped_entry_count
