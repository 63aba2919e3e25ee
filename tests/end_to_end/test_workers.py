"""Workers of real servers crash and hang under load, and every count stays exact."""

import asyncio
import os
import signal
from collections import Counter
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from ruvera.simulator.faults import FaultInjector
from ruvera.simulator.simulation import Simulation
from ruvera.simulator.workload import Fault
from tests.end_to_end.harness import Scenario, run_scenario
from tests.end_to_end.traces import create_burst, create_load

DURATION_S = 12
INVALID_ROWS = [
    replace(row, arrival_s=index, voter_index=300 + index, behavior="invalid_ballot")
    for index, row in enumerate(create_burst(DURATION_S))
]


def list_workers(server):
    if server._process is None:
        return []
    process_id = server._process.pid
    return list(
        map(int, Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split())
    )


def read_state(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def test_crashes_and_hangs_of_workers_cost_no_ballot_and_admit_no_invalid_one(
    tmp_path, monkeypatch
):
    workers, paused_states = set(), []

    class WorkerFaultInjector(FaultInjector):
        async def inject_all(self, faults):
            await asyncio.gather(super().inject_all(faults), self._signal_workers())

        async def _signal_workers(self):
            for index in range(2 * DURATION_S):
                await self._sleep_until(index / 2)
                candidates = list_workers(self._rng.choice(self._cluster.servers[:-1]))
                workers.update(candidates)
                with suppress(IndexError, ProcessLookupError):
                    signal_number = signal.SIGKILL if index % 3 else signal.SIGSTOP
                    os.kill(self._rng.choice(candidates), signal_number)

        async def _end_action(self, index, action):
            if action == "pause":
                paused_states.extend(map(read_state, list_workers(self._cluster.servers[index])))
            await super()._end_action(index, action)

    monkeypatch.setattr(Simulation, "injector_class", WorkerFaultInjector)
    scenario = Scenario(
        rows=create_load(300, DURATION_S, dropout_share=0) + INVALID_ROWS,
        faults=[Fault(4, 2, "pause", "server:3")],
        server_count=4,
        server_worker_count=2,
        close_s=DURATION_S + 8,
    )
    result = run_scenario(scenario, tmp_path / "run")
    assert result.list_failures() == []
    counted = {item.voter_index: item.behavior for item in result.histories if item.cluster_id}
    assert Counter(counted.values()) == {"honest": 300}
    logs = "".join(path.read_text() for path in (tmp_path / "run" / "logs").glob("server-*"))
    assert logs.count("a worker exited or timed out") >= 5
    assert paused_states == ["T", "T", "T"]
    assert set(map(read_state, workers)) == {"Z"}
