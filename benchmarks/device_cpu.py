"""Print a device's CPU time for each step, without the network: python -m benchmarks.device_cpu"""

import time
from collections import Counter

from ruvera.protocol import frames
from ruvera.protocol.device import Device, Step
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    start_voters,
)

CLUSTER_SIZE = 25
CLUSTER_COUNT = 4
ROLL_SIZE = 4096


def measure_steps(server_count: int) -> None:
    """Print one line for each cluster. The first also builds the window tables."""
    durations_ns: Counter[str] = Counter()

    class TimedDevice(Device):
        def cast(self, choice: int | None) -> Step:
            start_ns = time.process_time_ns()
            step = super().cast(choice)
            durations_ns["Join"] += time.process_time_ns() - start_ns
            return step

        def handle_frame(self, data: bytes) -> Step:
            name = type(frames.decode_server_frame(data)).__name__
            start_ns = time.process_time_ns()
            step = super().handle_frame(data)
            durations_ns[name] += time.process_time_ns() - start_ns
            return step

    ledger = create_open_ledger(server_count, ROLL_SIZE)
    for first_index in range(0, CLUSTER_COUNT * CLUSTER_SIZE, CLUSTER_SIZE):
        durations_ns.clear()
        indexes = range(first_index, first_index + CLUSTER_SIZE)
        voters = start_voters(ledger, indexes, lambda *voter: LocalVoter(*voter, TimedDevice))
        cluster = ScriptedCluster(voters)
        cluster.assemble_subtotal()
        cluster.commit_subtotal()
        for voter in voters:
            voter.deliver_frame(frames.Counted(create_receipt(ledger, voter.voter_index)))
        durations_ns["total"] = durations_ns.total()
        steps = (
            f"{name} {total_ns / CLUSTER_SIZE / 1e6:.2f}" for name, total_ns in durations_ns.items()
        )
        print(f"{server_count} servers, ms for each ballot: {', '.join(steps)}")


if __name__ == "__main__":
    measure_steps(server_count=8)
    measure_steps(server_count=200)
