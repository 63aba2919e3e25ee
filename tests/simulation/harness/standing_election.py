"""A simulated election whose trustees run from the start, and whose members leave."""

from ruvera.election.entries import VotingTicked
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.uncounted_voters import compute_promised_stay_s

GRACE_S = 60


class StandingElection(SimulatedElection):
    """The reserve is empty at the opening, so the first devices deposit."""

    fills_reserve = False

    def __init__(
        self, seed: int, server_count: int, trustee_count: int = 4, grace_s: float = GRACE_S
    ) -> None:
        self.trustee_count = trustee_count
        super().__init__(seed, server_count, grace_s=grace_s)
        self.start_trustees()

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
