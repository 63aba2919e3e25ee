"""Records and reports of simulated runs."""

from ruvera.simulator.checker import StoredBallot
from ruvera.simulator.fleet_report import (
    FleetReport,
    compute_ballot_checksum,
)
from ruvera.simulator.history import ServerResult
from ruvera.simulator.report import (
    DeviceRecord,
    ResourceSample,
    ServerReport,
    WorkerUsage,
)
from tests.simulator.histories import create_history

USAGE = WorkerUsage(cpu_s=1, peak_cpu_share=0.5)
SERVERS = ServerReport(
    # The CPU counter restarts between the second and the third sample.
    samples=[[ResourceSample(time_s, cpu_s, 50, True) for time_s, cpu_s in enumerate([5, 6, 1])]],
    results=[ServerResult(0, [100, 100])],
    ballot_count=200,
    subtotal_count=2,
    probe_count=1,
    key_generation_s=1,
    close_to_result_s=1,
)


def create_record(voter_index: int, **fields) -> DeviceRecord:
    history = create_history(voter_index, **fields)
    return DeviceRecord(
        history=history,
        ballot=StoredBallot(history.cluster_id, history.commitments[0]),
        is_cold=False,
        is_slow=voter_index < 10,
        is_cast_in_time=history.cast_s < 100,
        lateness_s=voter_index / 1000,
        step_durations_s={"join": voter_index / 100},
        connection_count=1,
        frame_count=8,
        byte_count=100,
    )


def create_fleet_report(records, content) -> FleetReport:
    checksum = compute_ballot_checksum({item.history.voter_index: item.ballot for item in records})
    return FleetReport(manifest_digest="", ballot_checksum=checksum, violations=[], content=content)
