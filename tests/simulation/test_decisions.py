"""Postal votes and a cancellation on running servers, trustees and devices. Times are virtual."""

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import encode_entry
from ruvera.ledger.decisions import compute_cancellation_root
from ruvera.ledger.state import Phase
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.trust_monitor import TrustMonitor
from tests.support.decisions import (
    REASON,
    create_approvals,
    create_marks,
    create_paper_entry,
    create_request,
)
from tests.support.ledgers import create_resumption

POSTAL_VOTERS = range(1000, 1012)


class RecoverableElection(StandingElection):
    def _create_ledger_monitor(self):
        return TrustMonitor(self.world, self.manifest, frozenset())


@pytest.fixture
def election():
    with RecoverableElection(0, 5) as election:
        election.wait_until_open()
        yield election


def submit_entries(election, *entries):
    for entry in entries:
        election.list_honest_nodes()[0].context.replica.submit(encode_entry(entry))
    election.world.run_for(1)


def approve_decision(election, server_count=None):
    servers = range(server_count or election.manifest.quorum)
    submit_entries(
        election, *create_approvals(election.configuration, election.get_state(), servers)
    )


def wait_for_phase(election, phase, timeout_s=60):
    def has_phase():
        return all(node.context.state.phase is phase for node in election.list_honest_nodes())

    election.wait_until(has_phase, timeout_s, phase.value)


def end_online_voting(election, online_count):
    """Mark POSTAL_VOTERS, let `online_count` members vote for option 0, and end the grace."""
    submit_entries(election, create_marks(election.get_state(), POSTAL_VOTERS))
    election.schedule_close(20)
    election.add_devices(online_count, 5, choice=0, leave_after_s=8)
    election.wait_until(lambda: election.get_state().is_online_total_final, 200, "online total")


def recover_from_disks(election, disks):
    """Lose every later commit, also at the trustees, whose mirrors would return them."""
    for trustee in election.trustees:
        trustee.crash()
    for host, disk in zip(election.world.hosts, disks, strict=True):
        election.crash_server(host.index)
        host.restore_disk(disk)
        record_recovery_consent(host.disk, election.manifest, True, are_trustees_waived=True)
    election.ledger.start_recovery()
    for host in election.world.hosts:
        host.start()
    election.wait_until(lambda: election.get_state().recoveries, 300, "recovery")


@pytest.mark.parametrize(
    ("online_count", "paper_counts", "expected_counts"),
    [
        (12, (2, 4), (14, 4)),
        (12, (2, 9), (14, 9)),
        (0, (2, 9), (2, 9)),
        # Whoever knows the paper ballots would learn the sum of under ten online ones.
        (9, (2, 9), (2, 9)),
        (9, (2, 4), (0, 0)),
    ],
)
def test_close_waits_for_the_paper_ballots(election, online_count, paper_counts, expected_counts):
    end_online_voting(election, online_count)
    term = election.get_state().term
    election.world.run_for(120)
    state = election.get_state()
    assert (state.phase, state.term) == (Phase.OPEN, term)
    assert not any(store.record.root for store in election.key_stores)
    assert "ruvera postal count" in election.list_honest_nodes()[0].lifecycle.describe_blocker()
    submit_entries(election, create_paper_entry(state, sum(paper_counts), (paper_counts,)))
    wait_for_phase(election, Phase.DECRYPTED)
    assert state.tally == (sum(expected_counts), (expected_counts,))
    assert state.deposits.uncounted_count == (online_count if online_count < 10 else 0)


def test_quorum_of_operators_closes_without_the_paper_ballots(election):
    end_online_voting(election, 12)
    approve_decision(election, election.manifest.quorum - 1)
    election.world.run_for(30)
    assert election.get_state().phase is Phase.OPEN
    approve_decision(election)
    wait_for_phase(election, Phase.DECRYPTED)
    assert election.get_state().tally == (12, ((12, 0),))


def test_mark_that_races_with_a_cast_leaves_exactly_one_way_to_be_counted(election):
    election.add_devices(30, leave_after_s=8)
    election.world.run_for(10)
    outcomes = set()
    for delay_s in (0, 0.03, 0.06, 0.1, 0.2, 0.5, 3):
        devices = election.add_devices(1, rtt_ms=19) + election.add_devices(23, rtt_ms=20)
        election.world.run_for(delay_s)
        state, voter = election.get_state(), devices[0].row.voter_index
        submit_entries(election, create_marks(state, [voter]))
        election.world.run_for(10)
        is_marked = voter in state.amendments.postal_voters
        assert is_marked != (state.has_deposit(voter) or state.get_receipt_index(voter) is not None)
        assert is_marked == (devices[0].result is not None and devices[0].result.reason == "postal")
        outcomes.add(is_marked)
    assert outcomes == {True, False}


@pytest.mark.parametrize("reading_s", [None, 1])
def test_postal_voter_is_told_why_the_code_is_disabled(election, reading_s):
    submit_entries(election, create_marks(election.get_state(), POSTAL_VOTERS))
    devices = election.add_devices(1, reading_s=reading_s, voter_index=POSTAL_VOTERS[0])
    election.wait_for_devices(devices, 10)
    assert devices[0].result.reason == "postal"


def test_voting_stays_paused_until_dropped_marks_are_restored(election):
    disks = [host.disk.create_snapshot() for host in election.world.hosts]
    marks = create_marks(election.get_state(), POSTAL_VOTERS)
    submit_entries(election, marks)
    recover_from_disks(election, disks)
    devices = election.add_devices(1, voter_index=POSTAL_VOTERS[0])
    election.world.run_for(20)
    state = election.get_state()
    assert not state.amendments.postal_voters and not state.has_deposit(POSTAL_VOTERS[0])
    submit_entries(election, marks)
    submit_entries(election, create_resumption(state))
    election.wait_for_devices(devices, 60)
    assert devices[0].result.reason == "postal"


@pytest.mark.parametrize("seed", range(3))
def test_cancellation_under_load_tells_every_voter_and_decrypts_nothing(seed):
    with StandingElection(seed, 5) as election:
        election.wait_until_open()
        submit_entries(election, create_request(election.get_state()))
        devices = election.add_devices(150, 6) + election.add_devices(20, 6, reading_s=3)
        election.world.run_for(3 + seed / 3)
        approve_decision(election)
        wait_for_phase(election, Phase.CANCELLED, 5)
        election.wait_for_devices(devices, 20)
        assert {device.result.reason for device in devices} == {"saved", "cancelled"}
        counted_devices = [device for device in devices if device.has_receipt][:3]
        returning_devices = [
            *election.add_devices(1, voter_index=counted_devices[0].row.voter_index),
            *election.add_devices(1, reading_s=1, voter_index=counted_devices[1].row.voter_index),
        ]
        election.cast_again(counted_devices[2:])
        returning_devices += counted_devices[2:]
        election.wait_for_devices(returning_devices, 20)
        assert {device.result.reason for device in returning_devices} == {"cancelled"}
        election.schedule_close()
        election.world.run_for(200)
        state, size = election.get_state(), election.get_state().size
        election.world.run_for(60)
        assert state.size == size and not state.open_clusters and not state.decryption_shares
        assert not election.deposits.has_stored_shares()
        assert not any(node.describe_blockers() for node in election.list_honest_nodes())
        roots = {(store.record.root, store.record.decrypted_root) for store in election.key_stores}
        assert roots == {(compute_cancellation_root(REASON), None)}


def test_recovery_from_older_disks_cannot_undo_a_cancellation(election):
    election.add_devices(40, 2, leave_after_s=8)
    election.world.run_for(15)
    assert election.get_state().ballot_count
    disks = [host.disk.create_snapshot() for host in election.world.hosts]
    submit_entries(election, create_request(election.get_state()))
    approve_decision(election)
    wait_for_phase(election, Phase.CANCELLED, 5)
    recover_from_disks(election, disks)
    election.schedule_close()
    election.world.run_for(200)
    wait_for_phase(election, Phase.CANCELLED)
    assert election.get_state().cancellation_reason == REASON
    assert not any(store.record.decrypted_root for store in election.key_stores)


def test_request_without_a_quorum_changes_nothing(election):
    submit_entries(election, create_request(election.get_state()))
    approve_decision(election, election.manifest.quorum - 1)
    election.schedule_close(20)
    election.add_devices(12, 5, choice=0, leave_after_s=8)
    wait_for_phase(election, Phase.DECRYPTED, 200)
    assert election.get_state().tally == (12, ((12, 0),))
    assert not any(isinstance(entry, ElectionCancelled) for _, entry, _ in election.ledger.entries)
