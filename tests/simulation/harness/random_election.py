"""One election whose size, voters and faults all follow from a seed."""

from tests.simulation.harness import misbehaviors
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.faults import FaultInjector
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts_or_deposits
from tests.simulation.harness.violations import ViolationError

SERVER_COUNTS = (3, 4, 5, 9, 25)
MALICIOUS_BEHAVIORS = ("invalid_ballot", "bad_shares", "bad_partial_sum")
RECOVERY_TIMEOUT_S = 30
# Long enough for a stalled last cluster and its replacement.
GRACE_S = 150
LATE_BURST_SIZE = 22


def create_election(seed: int) -> SimulatedElection:
    """Return the election of `seed`. Consecutive seeds cycle through SERVER_COUNTS."""
    option_count = 3 if seed % 7 == 0 else 2
    return SimulatedElection(seed, SERVER_COUNTS[seed % len(SERVER_COUNTS)], option_count, GRACE_S)


def run_election(election: SimulatedElection) -> None:
    """Vote under faults, heal and require answers; close under faults, heal and check all."""
    rng, world = election.rng, election.world
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    world.conditions.max_fsync_s = rng.choice([0.002, 0.02, 0.1])
    injector = FaultInjector(election)
    election.fills_reserve = False
    if rng.random() < 0.5:
        election.start_trustees()
    if rng.random() < 0.6:  # Otherwise the faults start during key generation.
        election.wait_until_open()
    if rng.random() < 0.2:
        misbehaviors.propose_second_set(election)
    if rng.random() < 0.2:
        misbehaviors.abort_released_cluster(election)

    injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3]))
    for _ in range(rng.choice([1, 1, 2, 2, 3, 6])):
        add_mixed_devices(election, rng.randint(12, 42), spread_s=rng.choice([0.2, 2, 6]))
        world.run_for(rng.uniform(3, 12))
    injector.heal_faults()
    election.wait_until_open(RECOVERY_TIMEOUT_S)
    _serve_remaining_voters(election)
    if rng.random() < 0.2 and election.ledger.subtotals:  # All voters may have deposited.
        misbehaviors.resubmit_counted_ballots(election)

    _close_under_faults(election, injector)


def _close_under_faults(election: SimulatedElection, injector: FaultInjector) -> None:
    """Require that timely voters are counted, and that voters after the grace are not."""
    rng, world = election.rng, election.world
    close_delay_s = rng.choice([3, 10, 30])
    election.schedule_close(close_delay_s)
    if rng.random() < 0.8:
        add_mixed_devices(election, rng.randint(5, 60), close_delay_s + 1, may_vote_again=True)
    fault_start_s = rng.choice([0, 0, 0, GRACE_S]) + close_delay_s + rng.uniform(-10, 25)
    world.run_for(max(0, fault_start_s))
    injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3]))
    fault_duration_s = rng.uniform(4, rng.choice([14, 14, 60]))
    world.run_for(fault_duration_s)
    injector.heal_faults()
    deadline_s = election.close_s + GRACE_S + fault_duration_s + RECOVERY_TIMEOUT_S
    # Their slow clocks make these clients claim to be in time.
    late_devices = election.add_devices(12, arrival_s=deadline_s, clock_offset_s=-3600)
    finish_election(election)
    if any(device.has_receipt for device in late_devices):
        raise ViolationError("grace", f"a ballot that was cast at {deadline_s:.1f} s is counted")


def add_mixed_devices(
    election: SimulatedElection, count: int, spread_s: float, may_vote_again: bool = False
) -> None:
    rng = election.rng
    dropout_probability = rng.choice([0, 0.03, 0.1, 0.3])
    malicious_probability = rng.choice([0, 0, 0.05])
    second_device_probability = rng.choice([0, 0.05, 0.2])
    early_open_probability = rng.choice([0, 0.5, 1])
    for _ in range(count):
        columns: dict[str, object] = {}
        if rng.random() < early_open_probability:
            columns["reading_s"] = rng.choice([0, rng.uniform(0, 3)])
        if may_vote_again:
            columns["vote_again_after_s"] = rng.uniform(1, 20)
        if rng.random() < dropout_probability:
            columns["vanish_at"] = rng.random()
            columns["return_after_s"] = rng.choice([None, rng.uniform(0, 2), rng.uniform(0, 15)])
        if rng.random() < malicious_probability:
            columns["behavior"] = rng.choice(MALICIOUS_BEHAVIORS)
        if election.devices and rng.random() < second_device_probability:
            columns["voter_index"] = rng.choice(election.devices[-30:]).row.voter_index
        election.add_devices(1, spread_s, **columns)


def _serve_remaining_voters(election: SimulatedElection) -> None:
    """Require a receipt or a deposit for each honest voter so far, and for a burst of new ones."""
    election.add_devices(LATE_BURST_SIZE, spread_s=0.5)
    devices = [device for device in election.devices if device.row.behavior == "honest"]
    wait_for_receipts_or_deposits(election, devices)
