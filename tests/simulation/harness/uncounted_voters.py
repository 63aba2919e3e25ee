"""Which voters are promised to be counted, and which known limit explains a loss."""

from ruvera.election.amendments import VotingResumed
from ruvera.election.deposit_entries import DepositVoided, SetOpened, SetRestored
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.election import SimulatedDevice, SimulatedElection

# A member who stays this long under healthy servers is promised to be counted.
PROMISED_STAY_S = 3
PROMISED_STAY_ROUND_TRIP_COUNT = 6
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
    has_too_few_voters = len(voters) < PROMISED_MIN_SET_SIZE
    voters -= {item.row.voter_index for item in devices if item.row.behavior != "honest"}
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
    """Return the limit that ended the last reserve, unless ten of `voters` first cast after that.

    If they did, but under ten of them avoided the malicious gateways, that is the open bug K294.
    """
    if not (losses := _list_reserve_losses(election)):
        return None
    loss_s, cause = max(losses)
    rows = [item.row for item in (*election.reserve_devices, *election.devices)]
    later_voters = voters - {row.voter_index for row in rows if row.arrival_s <= loss_s}
    if len(later_voters) < PROMISED_MIN_SET_SIZE:
        return cause
    later_voters -= {
        socket.hello.join.header.voter_index
        for socket in election.sockets
        if socket.hello and socket.host.index in election.malicious_servers
    }
    return "stale_reserve_proof" if len(later_voters) < PROMISED_MIN_SET_SIZE else None


def _list_reserve_losses(election: SimulatedElection) -> list[tuple[float, str]]:
    """Return the time and the name of each event that has ended a reserve."""
    entries = [item[:2] for item in election.ledger.entries if item[2].is_accepted]
    losses = [
        (time_s, "reserve_spent")
        for time_s, entry in entries
        if isinstance(entry, SetOpened) and entry.statements
    ]
    void_times_s = [time_s for time_s, entry in entries if isinstance(entry, DepositVoided)]
    if len(void_times_s) > PROMISED_RESERVE_MARGIN:
        losses.append((void_times_s[-1], "reserve_voided"))
    if _is_reserve_dropped(election):
        losses.append((election.ledger.recoveries[-1].end_s, "reserve_dropped"))
    if election.deposits.has_dropped_last_set():
        # Until the restoration, the ledger takes the set's deposits for its reserve.
        times_s = [time_s for time_s, entry in entries if isinstance(entry, SetRestored)]
        times_s += [recovery.end_s for recovery in election.ledger.recoveries]
        losses.append((max(times_s, default=0), "reserve_in_dropped_set"))
    return losses


def _is_reserve_dropped(election: SimulatedElection) -> bool:
    """Return whether a last set lacked only the exclusive deposits that a recovery has dropped."""
    state = election.get_state()
    voters = {
        item.voter_index for item in election.deposits.list_dropped_deposits() if item.is_exclusive
    }
    dropped_count = sum(
        _may_be_dropped(election, devices)
        for voter in voters
        if state.get_receipt_index(voter) is None
        and (devices := [item for item in election.devices if item.row.voter_index == voter])
    )
    pending_count = state.deposits.pending.exclusive_count
    return pending_count < PROMISED_MIN_SET_SIZE <= pending_count + dropped_count


def _may_be_dropped(election: SimulatedElection, devices: list[SimulatedDevice]) -> bool:
    """Return whether a recovery has dropped the ballot and no device stayed to send it again."""
    if election.get_state().has_deposit(devices[0].row.voter_index):
        return False
    answered_devices = [item for item in devices if item.has_receipt or item.deposit_s is not None]
    if not answered_devices or not election.ledger.recoveries:
        return False
    entries = (item for item in election.ledger.entries if item[2].is_accepted)
    resumptions_s = [time_s for time_s, entry, _ in entries if isinstance(entry, VotingResumed)]
    recovery_end_s = election.ledger.recoveries[-1].end_s
    resumption_s = max([recovery_end_s, *resumptions_s])
    # A recovery drops no later answer, and a deposit can be repeated only once voting resumes.
    return all(
        (item.finish_s if item.has_receipt else item.deposit_s) <= recovery_end_s
        and item.finish_s <= resumption_s + compute_promised_stay_s(item.row.rtt_ms)
        for item in answered_devices
    )
