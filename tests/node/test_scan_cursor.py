"""What a restarted server reads before it is ready. Times are virtual."""

import pytest

from ruvera.election.segment_entries import SegmentEncoded
from ruvera.ledger.state import ElectionState
from ruvera.node.evidence import fragment_store, repair
from ruvera.node.evidence.messages import EvidenceResponse
from ruvera.node.evidence.repair import RESCAN_DELAY_S
from ruvera.node.evidence.scan_cursor import (
    SEGMENT_CURSOR_KEY,
    SUBTOTAL_CURSOR_KEY,
    WRITE_INTERVALS,
    ScanCursor,
)
from ruvera.node.evidence.segment_messages import FragmentResponse
from ruvera.protocol.fragment_table import build_fragment_write, read_fragment
from ruvera.protocol.fragments import ErasureCode
from ruvera.runtime import DeleteRange, Table
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.observers import list_entries, record_messages
from tests.support.evidence_store import DELETE_ALL_EVIDENCE, commit_subtotal, has_valid_copy


def commit_encoded_subtotal(election):
    commit_subtotal(election)
    election.world.run_for(10)


@pytest.fixture
def election(monkeypatch):
    """Each of five servers holds three subtotals and three segments, which its cursors cover."""
    for key in WRITE_INTERVALS:
        monkeypatch.setitem(WRITE_INTERVALS, key, 1)
    monkeypatch.setattr(fragment_store, "SEGMENTS_PER_TICK", 1)
    monkeypatch.setattr(repair.EvidenceRepair, "_is_holder", lambda *_: True)
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        election.world.run_for(RESCAN_DELAY_S)
        for _ in range(3):
            commit_encoded_subtotal(election)
        yield election


def read_cursors(election, host):
    cursors = (ScanCursor(host.disk, key) for key in (SUBTOTAL_CURSOR_KEY, SEGMENT_CURSOR_KEY))
    return tuple(cursor.read_count(election.get_state(), 100) for cursor in cursors)


def is_restored(host):
    return host.program.evidence_repair.is_restored and host.program.erasure_coding.is_restored


def has_everything(election, host):
    code, segments = ErasureCode(election.manifest), list_entries(election, SegmentEncoded)
    return all(has_valid_copy(host, entry) for entry in election.ledger.subtotals) and all(
        read_fragment(host.disk, code, segment.root) for segment in segments
    )


def test_rows_below_the_cursors_are_repaired_after_the_readiness(election):
    host, entry = election.world.hosts[1], election.ledger.subtotals[0]
    assert read_cursors(election, host) == (3, 3)
    host.crash()
    key = build_fragment_write(list_entries(election, SegmentEncoded)[0].root, None).key
    cluster_id = entry.subtotal.cluster_id
    host.disk.write([DeleteRange(Table.EVIDENCE, key, key)])
    host.disk.write([DeleteRange(Table.EVIDENCE, cluster_id, cluster_id + b"\xff")])
    host.start()
    election.wait_until(lambda: is_restored(host), 10, "readiness")
    assert not has_valid_copy(host, entry) and host.disk.get(Table.EVIDENCE, key) is None
    election.wait_until(lambda: has_everything(election, host), RESCAN_DELAY_S + 5, "repair")


@pytest.mark.parametrize("disk", ["old", "without evidence", "wiped"])
def test_readiness_waits_for_all_that_a_disk_has_lost(election, disk):
    host = election.world.hosts[1]
    old_disk = host.disk.create_snapshot()
    commit_encoded_subtotal(election)
    election.crash_server(host.index)
    if disk == "old":
        host.restore_disk(old_disk)
    elif disk == "wiped":
        host.wipe_disk()
    else:
        host.disk.write([DELETE_ALL_EVIDENCE])
    host.start()
    election.wait_until(lambda: is_restored(host), 20, "readiness")
    assert has_everything(election, host)


def test_cursors_do_not_pass_what_the_server_could_not_fetch(election):
    host = election.world.hosts[1]
    election.crash_server(host.index)
    commit_subtotal(election)
    for message_type in (EvidenceResponse, FragmentResponse):
        record_messages(election, message_type, should_drop=lambda _: True)
    host.start()
    election.world.run_for(4 * RESCAN_DELAY_S)
    assert not has_valid_copy(host, election.ledger.subtotals[-1])
    assert len(list_entries(election, SegmentEncoded)) == 4
    assert read_cursors(election, host) == (3, 3)


def test_cursor_of_another_branch_or_a_longer_ledger_is_ignored(election):
    cursor = ScanCursor(election.world.hosts[0].disk, SUBTOTAL_CURSOR_KEY)
    state = ElectionState(election.manifest)
    assert (cursor.read_count(state, 3), cursor.read_count(state, 2)) == (3, 0)
    state.recovery_digest = bytes(32)
    assert cursor.read_count(state, 3) == 0
