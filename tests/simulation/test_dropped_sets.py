"""A recovery drops a confirmed set while the trustees are stopped. They restore it later."""

from collections import Counter

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import SetConfirmed, SetRestored, sign_trustee_entry
from ruvera.election.entries import SubtotalCommitted, encode_entry
from ruvera.ledger.deposits import UncountedReason
from ruvera.node.deposits.messages import StoreSetEvidence
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.recovery_steps import (
    NO,
    add_depositors,
    create_snapshots,
    recover_from_snapshots,
    resume_voting,
)
from tests.simulation.harness.reserves import replace_reserve
from tests.simulation.harness.uncounted_voters import UNEXPLAINED, classify_voters
from tests.support.amendments import sign_next_amendment
from tests.support.decisions import create_marks


@pytest.fixture
def election(standing_election):
    return standing_election


def discard_unconfirmed_set(monitor, set_id):
    """Remove a dropped set from `monitor`. Without a confirmation, its sum was never released."""
    assert all(confirmed_id != set_id for confirmed_id, _ in monitor._confirmations)
    for voter in monitor.sets.pop(set_id).voter_indexes:
        del monitor._sets_by_voter[voter]


def wait_for_counts(election, trustees):
    for trustee in trustees:
        trustee.start()
    election.world.run_for(30)
    if election.get_state().grace_ended_index is None:
        election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 150, "result")
    return election.get_state().counts


@pytest.mark.parametrize("confirmer_count", [1, 2])
def test_set_that_some_trustees_confirmed_after_the_grace_is_counted(election, confirmer_count):
    election.schedule_close(30)
    add_depositors(election, 12)
    election.world.run_for(3)
    for trustee in election.trustees:
        trustee.crash()
    election.wait_until(lambda: election.get_state().grace_started_index, 60, "grace")
    for node in election.list_honest_nodes():
        node.deposits.set_opener._submit_if_due = lambda *_: None
    election.wait_until(lambda: election.get_state().grace_ended_index, 90, "end of the grace")
    election.world.run_for(1)
    snapshots = create_snapshots(election)
    for node in election.list_honest_nodes():
        del node.deposits.set_opener._submit_if_due
    for trustee in election.trustees[:confirmer_count]:
        trustee.start()
    election.wait_until(
        lambda: len(list_entries(election, SetConfirmed)) >= confirmer_count, 30, "confirmations"
    )
    recover_from_snapshots(election, snapshots)
    # The last trustee is lost, so the set needs those who remember it.
    assert wait_for_counts(election, election.trustees[:3]) == (12, 0)


def drop_counted_set(election, should_resume=True):
    """Count 12 deposits without trustee 3, drop the last 8, and return their devices."""
    election.trustees[3].crash()
    add_depositors(election, 4)
    snapshots = create_snapshots(election)
    devices = add_depositors(election, 8)
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    recover_from_snapshots(election, snapshots, should_resume)
    assert election.get_state().deposits.waiting_count == 4
    return devices


def test_counted_set_returns_although_its_deposits_were_dropped(election):
    drop_counted_set(election)
    # Trustee 3 has seen none of it, and gets the dropped deposits through the servers.
    assert wait_for_counts(election, election.trustees[1:]) == (12, 0)
    assert not election.get_state().deposits.list_uncounted()


def test_limit_set_cannot_return_once_a_member_has_a_newer_deposit(election):
    voter_indexes = [device.row.voter_index for device in drop_counted_set(election)]
    devices = [election.add_leaving_devices(1, voter_index=x, choice=NO)[0] for x in voter_indexes]
    election.wait_for_devices(devices)
    assert election.get_state().deposits.waiting_count == 12
    assert wait_for_counts(election, election.trustees[1:]) == (0, 0)
    assert not list_entries(election, SetRestored)
    reasons = [item.reason for item in election.get_state().deposits.list_uncounted()]
    assert reasons == [UncountedReason.WAITING] * 12


@pytest.mark.parametrize("pause_s", [20, 22])
def test_trustee_that_runs_at_the_resumption_precedes_waiting_members(election, pause_s):
    voter_indexes = [item.row.voter_index for item in drop_counted_set(election, False)]
    election.trustees[1].start()
    election.world.run_for(pause_s)
    assert not list_entries(election, SetRestored)
    for voter_index in voter_indexes:
        election.add_devices(1, voter_index=voter_index, choice=NO)
    resume_voting(election)
    assert wait_for_counts(election, election.trustees[2:]) == (12, 0)


@pytest.mark.parametrize("is_trustee_running", [True, False])
def test_connected_fallback_depositor_does_not_block_a_restoration(election, is_trustee_running):
    snapshots = create_snapshots(election)
    is_recovered = False
    record_messages(election, StoreSetEvidence, should_drop=lambda _: not is_recovered)
    add_depositors(election, 12)
    (device,) = election.add_devices(1, rtt_ms=70.0, choice=NO)
    election.wait_until(lambda: device.deposit_s, 10, "fallback")
    replace_reserve(election)
    election.wait_until(lambda: len(list_entries(election, SetConfirmed)) == 4, 40, "set")
    recover_from_snapshots(election, snapshots, should_resume=False)
    is_recovered = True
    for trustee in election.trustees[:is_trustee_running]:
        trustee.start()
    election.world.run_for(20)
    resume_voting(election)
    election.world.run_for(20)
    assert wait_for_counts(election, election.trustees[is_trustee_running:]) == (12, 1)


def test_connected_depositors_are_counted_after_a_recovery_dropped_the_reserve(election):
    election.schedule_close(1500)
    snapshots = create_snapshots(election)
    add_depositors(election, 12)
    devices = election.add_devices(11, spread_s=1, rtt_ms=70.0, choice=NO)
    election.wait_until(lambda: all(item.deposit_s for item in devices), 10, "deposits")
    recover_from_snapshots(election, snapshots)
    election.wait_until(lambda: election.get_state().deposits.waiting_count == 11, 30, "deposits")
    assert wait_for_counts(election, election.trustees) == (0, 11)


def test_limit_set_cannot_return_once_a_member_has_another_code(election):
    snapshots = create_snapshots(election)
    devices = add_depositors(election, 12)
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    recover_from_snapshots(election, snapshots)
    amendment = sign_next_amendment(
        election.get_state().amendments, AmendmentKind.REVOKE, voter_index=0
    )
    election.list_honest_nodes()[0].context.replica.submit(encode_entry(amendment))
    election.wait_for_devices(
        [
            election.add_leaving_devices(1, voter_index=device.row.voter_index)[0]
            for device in devices[1:]
        ]
    )
    assert wait_for_counts(election, election.trustees) == (0, 0)
    assert not list_entries(election, SetRestored)
    reasons = {item.reason for item in election.get_state().deposits.list_uncounted()}
    assert reasons == {UncountedReason.WAITING}


@pytest.mark.parametrize("is_trustee_running", [True, False])
def test_limit_postal_mark_of_a_dropped_member_excludes_the_restoration(
    election, is_trustee_running
):
    """K532: whichever entry commits first, the member does not get two ballots."""
    voter = drop_counted_set(election, should_resume=False)[0].row.voter_index
    for trustee in election.trustees[:is_trustee_running]:
        trustee.start()
    election.world.run_for(20)
    resume_voting(election)
    election.world.run_for(1)
    marks = create_marks(election.get_state(), [voter])
    election.list_honest_nodes()[0].context.replica.submit(encode_entry(marks))
    election.world.run_for(1)
    for trustee in election.trustees[is_trustee_running:]:
        trustee.start()
    election.world.run_for(60)
    state = election.get_state()
    assert state.ballot_count == (12 if is_trustee_running else 0)
    assert (voter in state.amendments.postal_voters) is not is_trustee_running


@pytest.mark.parametrize("is_checked", [True, False])
def test_trustee_cannot_replace_later_deposits_by_an_unconfirmed_set(election, is_checked):
    snapshots = create_snapshots(election)
    devices = add_depositors(election, 12)
    replace_reserve(election)
    for trustee in election.trustees:
        trustee.crash()
    election.wait_until(lambda: election.get_state().deposits.open_sets, 30, "set")
    election.world.run_for(1)
    (open_set,) = election.get_state().deposits.open_sets.values()
    opening = election.list_honest_nodes()[0].context.replica.prove_entry(open_set.opened_index)
    summaries = tuple(deposit.summary for deposit in open_set.members)
    restoration = sign_trustee_entry(
        election.manifest,
        election.configuration.trustee_identities[3].signing_key,
        SetRestored(3, encode(opening), open_set.recovery_digest, summaries),
    )
    recover_from_snapshots(election, snapshots)
    discard_unconfirmed_set(election.deposits, open_set.set_id)
    election.schedule_close(600)
    for trustee in election.trustees[: 3 * is_checked]:
        trustee.start()
    later_devices = election.add_leaving_devices(3, choice=NO)
    for device in devices[:9]:
        voter_index = device.row.voter_index
        later_devices += election.add_leaving_devices(1, voter_index=voter_index, choice=NO)
    election.wait_for_devices(later_devices)
    election.world.run_for(5)
    assert len(election.get_state().deposits.pending) == 12
    election.list_honest_nodes()[0].context.replica.submit(encode_entry(restoration))
    election.world.run_for(1)
    assert wait_for_counts(election, election.trustees[3 * is_checked :]) == (0, 12)


def add_later_depositors(election, count):
    """Add members who never overlap, so that no peer cluster counts them."""
    for _ in range(count):
        election.wait_for_devices(election.add_leaving_devices(1, rtt_ms=70.0, choice=NO))


def deposit_beside_an_unreleased_set(election):
    """Drop a set of 12 that only the last trustee confirmed, and add 3 fallbacks without it."""
    add_depositors(election, 12)
    election.world.run_for(3)
    snapshots = create_snapshots(election)
    replace_reserve(election)
    present_trustees = election.trustees[:-1]
    for trustee in present_trustees:
        trustee.crash()
    election.wait_until(lambda: list_entries(election, SetConfirmed), 30, "confirmation")
    recover_from_snapshots(election, snapshots)
    election.schedule_close(600)
    for trustee in present_trustees:
        trustee.start()
    election.world.run_for(5)
    add_later_depositors(election, 3)
    assert election.get_state().deposits.pending.fallback_count == 3


def test_set_that_only_an_absent_trustee_confirmed_leaves_the_reserve(election):
    deposit_beside_an_unreleased_set(election)
    assert wait_for_counts(election, election.trustees[-1:]) == (12, 3)
    assert not list_entries(election, SetRestored)


def test_limit_trustee_whose_restoration_was_refused_cannot_replace_a_stopped_one(election):
    deposit_beside_an_unreleased_set(election)
    election.trustees[-1].start()
    election.world.run_for(10)
    election.trustees[0].crash()
    election.schedule_close()
    election.wait_until(lambda: election.get_state().deposits.open_sets, 90, "set")
    election.world.run_for(60)
    assert not election.get_state().ballot_count
    assert election.trustees[-1].trustee.get_status().refused_set_count == 1
    assert wait_for_counts(election, election.trustees[:1]) == (12, 3)


def drop_released_set(election):
    """Drop a counted set, keep its 12 deposits, and leave all trustees stopped."""
    for trustee in election.trustees:
        trustee.crash()
    add_depositors(election, 12)
    snapshots = create_snapshots(election)
    for trustee in election.trustees:
        trustee.start()
    replace_reserve(election)
    election.wait_until(lambda: list_entries(election, SubtotalCommitted), 30, "set")
    recover_from_snapshots(election, snapshots)


@pytest.mark.parametrize("fallback_count", [3, 15])
def test_limit_set_that_returns_after_a_waiver_takes_the_reserve_from_later_fallbacks(
    election, fallback_count
):
    drop_released_set(election)
    add_later_depositors(election, fallback_count)
    assert wait_for_counts(election, election.trustees) == (12, 0)
    reasons = [item.reason for item in election.get_state().deposits.list_uncounted()]
    assert reasons == [UncountedReason.WAITING] * fallback_count
    causes = classify_voters(election)
    # The snapshots lack these deposits, and `start_recovery` resets the monitor that excuses that.
    dropped_causes = [causes.pop(device.row.voter_index) for device in election.reserve_devices]
    assert dropped_causes == [UNEXPLAINED] * 12
    assert Counter(causes.values()) == {"counted": 12, "reserve_in_dropped_set": fallback_count}


@pytest.mark.parametrize(("exclusive_count", "expected_counts"), [(9, (12, 0)), (10, (12, 13))])
def test_ten_members_after_the_restoration_let_the_fallbacks_count(
    election, exclusive_count, expected_counts
):
    drop_released_set(election)
    add_later_depositors(election, 3)
    for trustee in election.trustees:
        trustee.start()
    election.wait_until(lambda: list_entries(election, SetRestored), 30, "restoration")
    add_later_depositors(election, exclusive_count)
    assert wait_for_counts(election, ()) == expected_counts


def test_members_who_stay_after_a_waiver_are_counted_without_any_trustee(election):
    """The reason for the limit above: exclusive deposits would leave these members uncounted."""
    drop_released_set(election)
    wait_for_receipts(election, election.add_devices(12, spread_s=30, rtt_ms=70.0))
    assert sum(device.deposit_s is not None for device in election.devices[12:]) >= 10
