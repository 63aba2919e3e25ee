"""The monitors pass each documented limit, and report the case next to it."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import ForkError
from ruvera.consensus.replica import CHECKPOINT_SAVE_INTERVAL_S
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.consensus.startup.trustee_offers import TrusteeOffers
from ruvera.consensus.store import LedgerStore
from ruvera.election.deposit_entries import (
    DepositsRecorded,
    DepositVoided,
    SetConfirmed,
    SetOpened,
    SetReleased,
    SetRestored,
)
from ruvera.election.entries import (
    SubtotalCommitted,
    Verdict,
    VotingTicked,
    decode_entry,
    encode_entry,
)
from ruvera.ledger.deposits import DepositState
from ruvera.ledger.pending_deposits import Check
from ruvera.trustee.decisions import Decisions
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.random_standing import start_trustee
from tests.simulation.harness.recovery_steps import add_depositors, create_snapshots, resume_voting
from tests.simulation.harness.reserves import replace_reserve
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.uncounted_voters import (
    PROMISED_MAX_BACKOFF_S,
    UNEXPLAINED,
    classify_voters,
    compute_promised_stay_s,
)
from tests.simulation.harness.violations import ViolationError
from tests.support.decisions import create_marks


class RecoverableElection(MaliciousElection):
    fills_reserve = False
    add_leaving_devices = StandingElection.add_leaving_devices


@pytest.fixture
def election():
    with RecoverableElection(0, 5, [], (), grace_s=30) as election:
        election.start_trustees()
        election.wait_until_open()
        election.world.run_for(1)
        yield election


def stop_trustees(trustees):
    for trustee in trustees:
        trustee.crash()


def start_trustees(trustees):
    for trustee in trustees:
        start_trustee(trustee)


def recover_ledger(election, snapshots, are_trustees_waived=True):
    for host, snapshot in zip(election.world.hosts, snapshots, strict=True):
        election.crash_server(host.index)
        host.restore_disk(snapshot)
        record_recovery_consent(host.disk, election.manifest, True, are_trustees_waived)
    election.ledger.start_recovery()
    for host in election.world.hosts:
        host.start()
    election.wait_until_open(timeout_s=90)
    election.ledger.finish_recovery(election.list_honest_nodes()[0])
    resume_voting(election)


def count_outcomes(election):
    return Counter(classify_voters(election).values())


def withhold_entries(trustees, entry_type):
    for trustee in trustees:
        trustee.network.rewrite_entry = lambda payload: (
            None if isinstance(decode_entry(payload), entry_type) else payload
        )


@pytest.mark.parametrize("has_outage", [False, True])
def test_dropped_depositor_must_be_counted_after_one_stay_with_a_live_quorum(election, has_outage):
    """K530: the stay starts at the resumption, or after an outage that interrupts it."""
    stop_trustees(election.trustees)
    snapshots = create_snapshots(election)
    device, *_ = add_depositors(election, 10)
    recover_ledger(election, snapshots)
    if has_outage:
        for host in election.world.hosts:
            election.crash_server(host.index)
            election.world.schedule(15, host.start)
        election.world.run_for(16)
        election.wait_until_open()
    stay_s = PROMISED_MAX_BACKOFF_S + compute_promised_stay_s(device.row.rtt_ms)
    end_s = election.world.now_s + stay_s
    election.world.run_for(15)
    for device.finish_s, expected_outcome in ((end_s - 1, "dropped"), (end_s + 1, UNEXPLAINED)):
        assert classify_voters(election)[device.row.voter_index] == expected_outcome


def lose_kept_deposits(election, monkeypatch, do_servers_keep_shares, fetching_trustee_count):
    """Let the trustees delete ten deposits that a recovery kept, wherever their shares are."""
    stop_trustees(election.trustees[fetching_trustee_count:])
    election.schedule_close(600)
    add_depositors(election, 10)
    stop_trustees(election.trustees)
    for node in () if do_servers_keep_shares else election.list_honest_nodes():
        node.deposits.table.erase_all()
    election.world.run_for(1)
    recover_ledger(election, create_snapshots(election))
    monkeypatch.setattr(Decisions, "_check_deposit", lambda *_: Check.UNUSABLE)
    start_trustees(election.trustees)
    election.wait_until(lambda: not election.get_state().deposits.waiting_count, 30, "deletions")


@pytest.mark.parametrize(
    ("do_servers_keep_shares", "fetching_trustee_count", "expected_outcome"),
    [(False, 0, "dropped"), (True, 0, UNEXPLAINED), (False, 1, UNEXPLAINED)],
)
def test_deposit_that_a_recovery_keeps_may_be_lost_only_with_its_shares(
    election, monkeypatch, do_servers_keep_shares, fetching_trustee_count, expected_outcome
):
    lose_kept_deposits(election, monkeypatch, do_servers_keep_shares, fetching_trustee_count)
    assert count_outcomes(election) == {expected_outcome: 10}


def test_recovery_without_a_waiver_must_keep_the_entries_of_the_trustees(election, monkeypatch):
    snapshots = create_snapshots(election)
    add_depositors(election, 10)
    stop_trustees(election.trustees)
    monkeypatch.setattr(TrusteeOffers, "_are_copies_required", lambda _: False)
    with pytest.raises(ViolationError, match=r"P1: a recovery dropped entry \d+ of the trustees"):
        recover_ledger(election, snapshots, are_trustees_waived=False)


def drop_receipted_set(election):
    """Return the devices of a set that a waiver dropped after their receipts."""
    snapshots = create_snapshots(election)
    devices = election.add_devices(12, rtt_ms=70.0)
    election.wait_until(lambda: all(item.deposit_s for item in devices), 10, "deposits")
    replace_reserve(election)
    wait_for_receipts(election, devices)
    stop_trustees(election.trustees)
    recover_ledger(election, snapshots)
    return devices


@pytest.mark.parametrize("has_other_deposit", [True, False])
def test_receipt_of_a_dropped_set_may_be_lost_only_if_it_cannot_be_restored(
    election, monkeypatch, has_other_deposit
):
    devices = drop_receipted_set(election)
    if has_other_deposit:
        election.add_leaving_devices(1, voter_index=devices[0].row.voter_index)
    else:
        monkeypatch.setattr(Decisions, "list_restorations", lambda _: [])
    election.world.run_for(10)
    start_trustees(election.trustees)
    [set_id] = election.deposits.sets
    assert election.losses.is_receipt_lost(set_id, devices[0].finish_s) == has_other_deposit
    assert not election.losses.is_receipt_lost(set_id, election.world.now_s)
    if has_other_deposit:
        finish_election(election, 200)
        assert not list_entries(election, SetRestored)
        assert election.get_state().get_receipt_index(devices[1].row.voter_index) is None
    else:
        with pytest.raises(ViolationError, match="P1"):
            finish_election(election, 200)


@pytest.mark.parametrize("exposed_count", [2, 3])
def test_exposure_excuses_an_unrestored_set_only_below_ten_unexposed_members(
    election, monkeypatch, exposed_count
):
    drop_receipted_set(election)
    [open_set] = election.deposits.sets.values()
    monkeypatch.setattr(DepositState, "is_exposed", lambda _, voter: voter < exposed_count)
    assert election.losses.has_restoration_obstacle(open_set) == (exposed_count == 3)


def test_waiver_of_a_later_recovery_excuses_no_set_that_an_earlier_one_dropped(
    election, monkeypatch
):
    snapshots = create_snapshots(election)
    add_depositors(election, 12)
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    stop_trustees(election.trustees)
    for trustee in election.trustees:
        trustee.host.wipe_disk()
    monkeypatch.setattr(TrusteeOffers, "_are_copies_required", lambda _: False)
    recover_ledger(election, snapshots, are_trustees_waived=False)
    recover_ledger(election, create_snapshots(election))
    [set_id] = election.losses.set_drops
    assert not election.losses.is_dropped_by_waiver(set_id)


@pytest.mark.parametrize("confirmation_count", [2, 3])
def test_later_peer_sum_may_overlap_a_dropped_set_only_below_the_threshold(
    election, confirmation_count
):
    """K521: with under `t` confirmations, no honest trustee releases its sum."""
    snapshots = create_snapshots(election)
    withhold_entries(election.trustees, SetReleased)
    withhold_entries(election.trustees[confirmation_count:], SetConfirmed)
    devices = add_depositors(election, 12)
    replace_reserve(election)
    election.wait_until(
        lambda: len(list_entries(election, SetConfirmed)) == confirmation_count, 30, "set"
    )
    stop_trustees(election.trustees)
    recover_ledger(election, snapshots)
    add_depositors(election, 12)
    voters = [device.row.voter_index for device in devices]
    devices = [election.add_devices(1, rtt_ms=70.0, voter_index=voter)[0] for voter in voters]
    wait_for_receipts(election, devices + election.add_devices(8, rtt_ms=70.0), 30)
    if confirmation_count < election.manifest.trustee_threshold:
        election.deposits.check_sums()
        for trustee in election.trustees:
            trustee.network.rewrite_entry = lambda payload: payload
        start_trustees(election.trustees)
        finish_election(election, 200)
        assert not list_entries(election, SetRestored)
        # The same peer sum is a violation if it precedes the recovery.
        [(set_id, drop)] = election.losses.set_drops.items()
        election.losses.set_drops[set_id] = drop._replace(time_s=election.world.now_s)
    with pytest.raises(ViolationError, match=r"P2: a set has only \d ballots that no peer"):
        election.deposits.check_sums()


@pytest.mark.parametrize(
    ("is_checked_again", "expected_outcome"),
    [(False, "reserve_in_dropped_set"), (True, UNEXPLAINED)],
)
def test_unreleased_set_may_take_the_reserve_only_until_the_trustees_have_checked_it(
    election, monkeypatch, is_checked_again, expected_outcome
):
    *present_trustees, absent_trustee = election.trustees
    add_depositors(election, 12)
    election.world.run_for(3)
    snapshots = create_snapshots(election)
    replace_reserve(election)
    stop_trustees(present_trustees)
    election.wait_until(lambda: list_entries(election, SetConfirmed), 30, "confirmation")
    absent_trustee.crash()
    recover_ledger(election, snapshots)
    election.schedule_close(600)
    start_trustees(present_trustees if is_checked_again else ())
    election.world.run_for(5)
    for _ in range(3):
        election.wait_for_devices(election.add_leaving_devices(1, rtt_ms=70.0))
    monkeypatch.setattr(DepositState, "would_take_reserve", lambda *_: False)
    absent_trustee.start()
    election.wait_until(lambda: list_entries(election, SetRestored), 30, "restoration")
    start_trustees(present_trustees)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    assert count_outcomes(election) == {"counted": 12, "dropped": 12, expected_outcome: 3}


@pytest.mark.parametrize(
    ("later_count", "expected_outcome"), [(9, "reserve_in_dropped_set"), (10, UNEXPLAINED)]
)
def test_reserve_of_an_unrestorable_set_ends_when_the_trustees_refute_it(
    election, later_count, expected_outcome
):
    stop_trustees(election.trustees)
    add_depositors(election, 12)
    snapshots = create_snapshots(election)
    [device] = add_depositors(election, 1)
    start_trustees(election.trustees)
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    stop_trustees(election.trustees)
    recover_ledger(election, snapshots)
    election.wait_for_devices(election.add_leaving_devices(1, voter_index=device.row.voter_index))
    for _ in range(12):
        add_depositors(election, 1)
    start_trustees(election.trustees)
    election.wait_until(
        lambda: not election.get_state().deposits.pending.exclusive_count, 30, "refutation"
    )
    stop_trustees(election.trustees)
    add_depositors(election, later_count)
    assert count_outcomes(election) == {"dropped": 12, expected_outcome: 25 + later_count}


@pytest.mark.parametrize(
    ("do_servers_keep_shares", "expected_outcomes"),
    [(False, {"dropped": 10, "reserve_dropped": 1}), (True, {UNEXPLAINED: 11})],
)
def test_reserve_that_a_recovery_keeps_may_end_only_with_its_shares(
    election, monkeypatch, do_servers_keep_shares, expected_outcomes
):
    lose_kept_deposits(election, monkeypatch, do_servers_keep_shares, 0)
    stop_trustees(election.trustees)
    add_depositors(election, 1)
    assert count_outcomes(election) == expected_outcomes


@pytest.mark.parametrize(
    ("ballot_count", "expected_outcome"), [(9, "too_few_voters"), (10, UNEXPLAINED)]
)
def test_ballots_of_members_without_a_promise_count_toward_a_set(
    election, ballot_count, expected_outcome
):
    stop_trustees(election.trustees)
    for device in add_depositors(election, ballot_count)[5:]:
        device.deposit_s, device.row = None, replace(device.row, vanish_at=0.5)
    assert count_outcomes(election) == {expected_outcome: 5}


@pytest.mark.parametrize(
    ("set_s", "expected_outcome"), [(100, "reserve_voided"), (101.5, UNEXPLAINED)]
)
def test_three_voids_end_a_reserve_only_after_the_last_set(election, set_s, expected_outcome):
    stop_trustees(election.trustees)
    add_depositors(election, 10)
    election.ledger.entries += [
        (set_s, SetOpened((0, 1, 2), ()), Verdict()),
        *((101 + index, DepositVoided(100 + index, 0, b""), Verdict()) for index in range(3)),
    ]
    assert count_outcomes(election) == {expected_outcome: 10}


@pytest.mark.parametrize("is_committed", [True, False])
def test_server_may_halt_only_for_a_dropped_entry_that_its_disk_has_as_committed(
    election, is_committed
):
    stop_trustees(election.trustees)
    host, snapshots = election.world.hosts[0], create_snapshots(election)
    size = election.get_state().size
    store = LedgerStore(host.disk)
    election.add_leaving_devices(1)
    election.world.run_until(lambda: store.read_records(size, 1), 10, poll_interval_s=0.001)
    dropped_disk = host.disk.create_snapshot()
    election.world.run_for(5)
    if is_committed:
        assert store.read_latest_checkpoint().size > size
        dropped_disk = host.disk.create_snapshot()
    recover_ledger(election, snapshots)
    election.world.expected_exits += (ForkError,)
    election.crash_server(host.index)
    host.restore_disk(dropped_disk)
    host.start()
    election.world.run_for(10)
    assert election.ledger.servers_with_dropped_commits == ({0} if is_committed else set())
    assert any(isinstance(error, ForkError) for error in host.exit_errors) == is_committed


@pytest.mark.parametrize("has_mark", [True, False], ids=["K536", "K601"])
def test_snapshot_of_a_dropped_branch_does_not_extend_the_monitored_ledger(
    election, monkeypatch, has_mark
):
    """A snapshot publishes no deposit, so the monitor sees a later dropped entry, or none."""
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 1)
    election.schedule_close(600)
    snapshots, host = create_snapshots(election), election.world.hosts[0]
    for _ in range(6):
        add_depositors(election, 1)
    if has_mark:
        host.program.context.replica.submit(encode_entry(create_marks(election.get_state(), [99])))
    election.world.run_for(2 * CHECKPOINT_SAVE_INTERVAL_S + 1)
    dropped_disk = host.disk.create_snapshot()
    stop_trustees(election.trustees)
    recover_ledger(election, snapshots)
    election.world.expected_exits += (ForkError,)
    election.crash_server(host.index)
    host.restore_disk(dropped_disk)
    host.start()
    election.world.run_for(10)
    assert not list_entries(election, DepositsRecorded)
    assert election.ledger.servers_with_dropped_commits == {0}
    assert any(isinstance(error, ForkError) for error in host.exit_errors)


def test_tick_of_a_live_period_between_two_samples_is_no_violation(election, monkeypatch):
    """K537: the servers resumed voting, committed a tick and crashed within 0.22 s."""
    with monkeypatch.context() as patch:
        patch.setattr(election.time, "take_sample", lambda: None)
        election.world.run_for(75)
    assert len(list_entries(election, VotingTicked)) >= 3
    monkeypatch.setattr(election.time, "_check_certified_ranges", lambda *_: None)
    election.time.check_ticks()
    election.time._live_commit_times_s.clear()
    with pytest.raises(ViolationError, match="no server was live at the tick"):
        election.time.check_ticks()
