"""One election whose size, voters and faults all follow from a seed."""

from ruvera.election.entries import ClusterAborted, SubtotalCommitted
from ruvera.node.timing import QUIET_PERIOD_S
from ruvera.protocol.device import CAST_TIMEOUT_S
from tests.simulation import misbehaviors
from tests.simulation.election import SimulatedDevice, SimulatedElection
from tests.simulation.excuses import Excuses, list_reported_dealers
from tests.simulation.faults import FaultInjector
from tests.simulation.final_checks import count_lost_voters, finish_election, wait_for_receipts
from tests.simulation.violations import ViolationError

SERVER_COUNTS = (3, 4, 5, 9, 25)
MALICIOUS_BEHAVIORS = ("invalid_ballot", "bad_shares", "bad_partial_sum")
RECOVERY_TIMEOUT_S = 30
# Long enough for a stalled last cluster and its replacement.
GRACE_S = 150
# A remainder of fewer than 10 unexposed voters can only finish together with later arrivals.
LATE_BURST_SIZE = 22
LATE_BURST_INTERVAL_S = 40
# Each exposed voter needs 4 unexposed companions.
EXPOSED_VOTERS_PER_BURST = LATE_BURST_SIZE // 4


def create_election(seed: int) -> SimulatedElection:
    """Return the election of `seed`. Consecutive seeds cycle through SERVER_COUNTS."""
    option_count = 3 if seed % 7 == 0 else 2
    return SimulatedElection(seed, SERVER_COUNTS[seed % len(SERVER_COUNTS)], option_count, GRACE_S)


def run_election(election: SimulatedElection) -> None:
    """Vote under faults, heal and require receipts; close under faults, heal and check all."""
    rng, world = election.rng, election.world
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    world.conditions.max_fsync_s = rng.choice([0.002, 0.02, 0.1])
    injector = FaultInjector(election)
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
    if rng.random() < 0.2:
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
    count_lost_voters(election)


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
    """Require a receipt for each honest voter so far, and for one burst of new voters."""
    start_s = election.world.now_s
    election.add_devices(LATE_BURST_SIZE, spread_s=0.5)
    devices = [device for device in election.devices if device.row.behavior == "honest"]
    _add_bursts_until_answered(election, devices)
    dealers = list_reported_dealers(election)
    devices = [device for device in devices if device.row.voter_index not in dealers]
    election.cast_again([item for item in devices if _is_refusal_required(election, item, start_s)])
    _add_bursts_until_answered(election, devices)
    wait_for_receipts(election, devices)


def _is_refusal_required(
    election: SimulatedElection, device: SimulatedDevice, first_burst_s: float
) -> bool:
    """Return whether the exposure rules explain why `device` was told to vote again."""
    voter, reason = device.row.voter_index, device.result and device.result.reason
    if reason == "exposed":
        clusters = [
            election.privacy.clusters.get(entry.cluster_id)
            for _, entry, verdict in election.ledger.entries
            if isinstance(entry, ClusterAborted) and verdict.is_accepted
            if not verdict.is_dissolved
        ]
        return sum(voter in cluster.deals for cluster in clusters if cluster) >= 2
    if reason != "too_few_voters" and not _has_timed_out_after_outage(election, device):
        return False
    exposed_voters = list(filter(Excuses(election).count_exposures, election.list_exposed_voters()))
    # This omits one burst, which the lobby may keep as its reserve.
    burst_count = (device.finish_s - first_burst_s) // LATE_BURST_INTERVAL_S
    return voter in exposed_voters and len(exposed_voters) > EXPOSED_VOTERS_PER_BURST * burst_count


def _has_timed_out_after_outage(election: SimulatedElection, device: SimulatedDevice) -> bool:
    """Return whether `device` got the `no_receipt` that an outage makes of `too_few_voters`."""
    if device.result is None or device.result.reason != "no_receipt":
        return False
    voter = device.row.voter_index
    cast_at_s = election.world.wall_time_origin_s + device.finish_s - CAST_TIMEOUT_S
    if not any(
        started_at_s - CAST_TIMEOUT_S < cast_at_s < ended_at_s + QUIET_PERIOD_S
        for started_at_s, ended_at_s in election.list_honest_nodes()[0].clock.list_outages()
    ):
        return False
    ended_clusters = {
        (entry.subtotal if isinstance(entry, SubtotalCommitted) else entry).cluster_id
        for time_s, entry, verdict in election.ledger.entries
        if verdict.is_accepted and time_s < device.finish_s
        if isinstance(entry, ClusterAborted)
        or (isinstance(entry, SubtotalCommitted) and voter not in entry.subtotal.voter_indexes)
    }
    # A deal in a cluster that was still open, or that counted the voter, is no wait for a seat.
    return all(
        deal.cluster_id in ended_clusters
        for deal in election.outcomes.deals
        if deal.voter_index == voter and deal.time_s < device.finish_s
    )


def _add_bursts_until_answered(election: SimulatedElection, devices: list[SimulatedDevice]) -> None:
    world = election.world
    next_burst_s = world.now_s + LATE_BURST_INTERVAL_S
    while any(device.finish_s is None for device in devices):  # The client has its own timeout.
        world.run_for(0.5)
        if world.now_s >= next_burst_s:
            next_burst_s += LATE_BURST_INTERVAL_S
            election.add_devices(LATE_BURST_SIZE, spread_s=0.5)
