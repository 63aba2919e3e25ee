"""Which voters are promised to be counted, and which known limit explains a loss."""

from ruvera.election.amendments import VotingResumed
from ruvera.election.deposit_entries import DepositVoided, SetOpened, SetRestored
from ruvera.ledger.deposits import OpenSet
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.election import SimulatedDevice, SimulatedElection

# A member who stays this long under healthy servers is promised to be counted.
PROMISED_STAY_S = 3
PROMISED_STAY_ROUND_TRIP_COUNT = 6
# After an outage, a device learns that voting has resumed only at its next connection.
PROMISED_MAX_BACKOFF_S = 5
# After a fault, the servers and the devices' connections recover within this time.
FAULT_AFTERMATH_S = 25
# A reserve survives this many voided or undelivered deposits.
PROMISED_RESERVE_MARGIN = 2
UNEXPLAINED = "unexplained"


def compute_promised_stay_s(rtt_ms: float) -> float:
    """Return how long a member with a round trip of `rtt_ms` must stay."""
    return PROMISED_STAY_S + PROMISED_STAY_ROUND_TRIP_COUNT * rtt_ms / 1000


def classify_voters(election: SimulatedElection) -> dict[int, str]:
    """Return "counted" or the cause of the loss, for each voter who is promised to be counted."""
    state, devices = election.get_state(), [*election.reserve_devices, *election.devices]
    voters = {item.row.voter_index for item in devices if _has_stayed(election, item)}
    voters -= election.marked_voters.intersection(state.amendments.postal_voters)
    malicious_voters = {item.row.voter_index for item in devices if item.row.behavior != "honest"}
    honest_voters = {item.row.voter_index for item in devices} - malicious_voters
    ballot_count = state.ballot_count + sum(map(state.has_deposit, honest_voters))
    has_too_few_voters = max(len(voters), ballot_count) < PROMISED_MIN_SET_SIZE
    voters -= malicious_voters
    reserve_cause = (
        "too_few_voters" if has_too_few_voters else _explain_short_reserve(election, voters)
    )

    def classify_voter(voter: int) -> str:
        if state.get_receipt_index(voter) is not None:
            return "counted"
        if reserve_cause and state.has_deposit(voter):
            return reserve_cause
        own_devices = [item for item in devices if item.row.voter_index == voter]
        return "dropped" if _may_be_dropped(election, own_devices) else UNEXPLAINED

    return {voter: classify_voter(voter) for voter in sorted(voters)}


def _has_stayed(election: SimulatedElection, device: SimulatedDevice) -> bool:
    row = device.row
    if device.deposit_s is not None or device.has_receipt:
        return True
    if device.result is not None and device.result.reason in ("wrong_code", "not_open", "postal"):
        return False
    if row.vanish_at is not None or row.arrival_s >= election.close_s:
        return False
    if row.leave_after_s is None:
        return not device.has_vanished
    return row.leave_after_s >= compute_promised_stay_s(row.rtt_ms) and not any(
        start_s - row.leave_after_s <= row.arrival_s <= end_s + FAULT_AFTERMATH_S
        for start_s, end_s in election.fault_intervals_s
    )


def _explain_short_reserve(election: SimulatedElection, voters: set[int]) -> str | None:
    """Return the limit that ended the last reserve, unless ten of `voters` first cast later."""
    if not (losses := _list_reserve_losses(election)):
        return None
    loss_s, cause = max(losses)
    rows = [item.row for item in (*election.reserve_devices, *election.devices)]
    later_voters = voters - {row.voter_index for row in rows if row.arrival_s <= loss_s}
    return cause if len(later_voters) < PROMISED_MIN_SET_SIZE else None


def _list_reserve_losses(election: SimulatedElection) -> list[tuple[float, str]]:
    """Return the time and the name of each event that has ended a reserve."""
    entries = [item[:2] for item in election.ledger.entries if item[2].is_accepted]
    losses = []
    # Each set leaves a whole reserve, so only later voids can end it.
    set_s = max((time_s for time_s, entry in entries if isinstance(entry, SetOpened)), default=0)
    void_times_s = [x for x, entry in entries if isinstance(entry, DepositVoided) and x >= set_s]
    if len(void_times_s) > PROMISED_RESERVE_MARGIN:
        losses.append((void_times_s[-1], "reserve_voided"))
    if _is_reserve_dropped(election):
        losses.append((election.ledger.recoveries[-1].end_s, "reserve_dropped"))
    open_set = next(reversed(election.deposits.sets.values()), None)
    if open_set and _is_reserve_in_dropped_set(election, open_set):
        # The ledger takes the set's deposits for its reserve until they are restored or refuted.
        times_s = [time_s for time_s, entry in entries if isinstance(entry, SetRestored)]
        times_s += [recovery.end_s for recovery in election.ledger.recoveries]
        times_s += election.losses.list_refutation_times_s(open_set)
        losses.append((max(times_s, default=0), "reserve_in_dropped_set"))
    return losses


def _is_reserve_in_dropped_set(election: SimulatedElection, open_set: OpenSet) -> bool:
    """Return whether a last set lacked only the deposits of `open_set`, which a waiver dropped.

    A trustee must remember that set.
    """
    if not election.losses.is_dropped_by_waiver(open_set.set_id):
        return False
    pending_count = election.get_state().deposits.pending.exclusive_count
    spent_count = election.losses.count_spent_deposits(open_set)
    is_remembered = election.deposits.count_confirmations(open_set.set_id) > 0
    return is_remembered and pending_count < PROMISED_MIN_SET_SIZE <= pending_count + spent_count


def _is_reserve_dropped(election: SimulatedElection) -> bool:
    """Return whether a last set lacked only the exclusive deposits that were lost in a recovery."""
    state = election.get_state()
    dropped_count = sum(
        _may_be_dropped(election, devices)
        for voter in election.deposits.list_exclusive_voters()
        if state.get_receipt_index(voter) is None
        and (devices := [item for item in election.devices if item.row.voter_index == voter])
    )
    pending_count = state.deposits.pending.exclusive_count
    return pending_count < PROMISED_MIN_SET_SIZE <= pending_count + dropped_count


def _may_be_dropped(election: SimulatedElection, devices: list[SimulatedDevice]) -> bool:
    """Return whether the ballot was lost in a recovery, and no device stayed to send it again."""
    voter = devices[0].row.voter_index
    if election.get_state().has_deposit(voter) or not election.losses.are_deposits_lost(voter):
        return False
    answered_devices = [item for item in devices if item.has_receipt or item.deposit_s is not None]
    if not answered_devices or not election.ledger.recoveries:
        return False
    entries = (item for item in election.ledger.entries if item[2].is_accepted)
    resumptions_s = [time_s for time_s, entry, _ in entries if isinstance(entry, VotingResumed)]
    recovery_end_s = election.ledger.recoveries[-1].end_s
    resumption_s = max([recovery_end_s, *resumptions_s])

    def has_left_early(device: SimulatedDevice) -> bool:
        """A deposit can be repeated only once voting resumes, and while a quorum is live."""
        stay_s = PROMISED_MAX_BACKOFF_S + compute_promised_stay_s(device.row.rtt_ms)
        return device.finish_s <= election.time.find_live_period_s(resumption_s, stay_s) + stay_s

    # A recovery drops no later answer.
    return all(
        (item.finish_s if item.has_receipt else item.deposit_s) <= recovery_end_s
        and has_left_early(item)
        for item in answered_devices
    )
