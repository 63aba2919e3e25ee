"""A simulated election with trustees, and its final checks."""

from collections import Counter
from contextlib import ExitStack
from functools import cached_property

from ruvera.election.deposit_entries import DepositVoided, SetOpened
from ruvera.election.entries import VotingTicked
from ruvera.node.node import TallyNode
from ruvera.runtime import Runtime, Storage
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.deposit_monitor import DepositMonitor
from tests.simulation.election import SimulatedDevice, SimulatedElection
from tests.simulation.final_checks import finish_election
from tests.simulation.observers import list_entries
from tests.simulation.trustees import SimulatedTrustee
from tests.simulation.violations import ViolationError

GRACE_S = 60
# A member who stays this long under healthy servers is promised to be counted.
PROMISED_STAY_S = 3
PROMISED_STAY_ROUND_TRIP_COUNT = 6
# After a fault, the servers and the devices' connections recover within this time.
FAULT_AFTERMATH_S = 25
# A reserve survives this many voided or undelivered deposits.
PROMISED_RESERVE_MARGIN = 2
ERASURE_TIMEOUT_S = 60


def compute_promised_stay_s(rtt_ms: float) -> float:
    """Return how long a member with a round trip of `rtt_ms` must stay."""
    return PROMISED_STAY_S + PROMISED_STAY_ROUND_TRIP_COUNT * rtt_ms / 1000


class StandingElection(SimulatedElection):
    """Also starts the production trustees, each on its own disk."""

    def __init__(
        self, seed: int, server_count: int, trustee_count: int = 4, grace_s: float = GRACE_S
    ) -> None:
        self.trustee_count = trustee_count
        super().__init__(seed, server_count, grace_s=grace_s)
        self.frame_observers.append(self.deposits.check_frame)
        self._exit_stack, roll = ExitStack(), self.configuration.roll
        self.trustees = [
            self._exit_stack.enter_context(SimulatedTrustee(self.world, self.manifest, roll, keys))
            for keys in self.configuration.trustee_identities
        ]

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()
        super().__exit__(*exception_info)

    @cached_property
    def deposits(self) -> DepositMonitor:
        return DepositMonitor(self)

    def wait_until_open(self, timeout_s: float = 30) -> None:
        """Also wait for the first tick, whose absence a step of the clocks would make an outage."""
        super().wait_until_open(timeout_s)
        self.wait_until(lambda: list_entries(self, VotingTicked), timeout_s, "tick")

    def add_leaving_devices(self, count: int, spread_s: float = 0, **columns):
        """Add devices whose members leave as early as the promise allows."""
        devices = []
        for _ in range(count):
            rtt_ms = min(600.0, 70 * self.rng.lognormvariate(0, 0.8))
            row = {"rtt_ms": rtt_ms, "leave_after_s": compute_promised_stay_s(rtt_ms)} | columns
            devices += self.add_devices(1, spread_s, **row)
        return devices

    def list_set_voters(self) -> list[int]:
        """Return the voters whom a set has counted."""
        subtotals = (entry.subtotal for entry in self.ledger.subtotals)
        sets = (item for item in subtotals if item.cluster_id in self.deposits.sets)
        return sorted(voter for item in sets for voter in item.voter_indexes)

    def _create_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        node = super()._create_node(runtime, storage)
        self.deposits.attach_node(node)
        return node


def finish_standing_election(election: StandingElection, timeout_s: float = 60) -> Counter[str]:
    """Close and check the election. Return the uncounted voters that a known limit explains."""
    finish_election(election, timeout_s, _classify_voters)
    election.deposits.check_sums()
    election.wait_until(
        lambda: not election.deposits.has_stored_shares(), ERASURE_TIMEOUT_S, "erasure of shares"
    )
    causes = _classify_voters(election)
    if voters := [voter for voter, cause in causes.items() if cause == "unexplained"]:
        raise ViolationError("liveness", f"voters {voters} stayed, but are not counted")
    return Counter(cause for cause in causes.values() if cause != "counted")


def _classify_voters(election: StandingElection) -> dict[int, str]:
    """Return "counted" or the cause of the loss, for each voter who is promised to be counted."""
    state, cause = election.get_state(), _explain_short_reserve(election)
    malicious_voters = {
        item.row.voter_index for item in election.devices if item.row.behavior != "honest"
    }
    voters = {item.row.voter_index for item in election.devices if _has_stayed(election, item)}
    return {
        voter: "counted"
        if state.get_receipt_index(voter) is not None
        else (state.has_deposit(voter) and cause) or "unexplained"
        for voter in sorted(voters - malicious_voters)
    }


def _has_stayed(election: StandingElection, device: SimulatedDevice) -> bool:
    row = device.row
    if device.deposit_s is not None or device.has_receipt:
        return True
    if row.vanish_at is not None or row.arrival_s >= election.close_s:
        return False
    if row.leave_after_s is None:
        return True
    return row.leave_after_s >= compute_promised_stay_s(row.rtt_ms) and not any(
        start_s - row.leave_after_s <= row.arrival_s <= end_s + FAULT_AFTERMATH_S
        for start_s, end_s in election.fault_intervals_s
    )


def _explain_short_reserve(election: StandingElection) -> str | None:
    """Return the known limit that left too few exclusive deposits for a last set, if any."""
    if any(entry.statements for entry in list_entries(election, SetOpened)):
        return "reserve_spent"
    if len(list_entries(election, DepositVoided)) > PROMISED_RESERVE_MARGIN:
        return "reserve_voided"
    voters = {item.row.voter_index for item in election.devices if _has_stayed(election, item)}
    return "too_few_voters" if len(voters) < PROMISED_MIN_SET_SIZE else None
