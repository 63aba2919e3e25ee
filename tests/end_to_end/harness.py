"""Runs a scenario on real processes, and checks the liveness that the promises leave open."""

import asyncio
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import msgspec

from ruvera.simulator.faults import FaultInjector
from ruvera.simulator.history import DeviceHistory
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.schedule import compute_default_grace_s
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.summary import Summary
from ruvera.simulator.workload import Fault, TraceRow
from tests.end_to_end.breakpoint_server import BREAKPOINT_FILE, HIT_PREFIX

REPOSITORY_ROOT = Path(__file__).parents[2]
BREAKPOINT_TIMEOUT_S = 120
# One exclusive deposit fewer than a set needs beside the reserve, and one fewer than a roster.
MAX_RESERVED_VOTERS = 21 + 11


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """A trace with faults.

    With `coordinator_step`, each fault ignores its target and hits the first coordinator that
    reaches that step after `at_s`. With `has_outage`, the faults leave no majority. Honest devices
    that stay connected need a receipt unless they cast within `exempt_interval_s`.
    """

    rows: Sequence[TraceRow]
    faults: Sequence[Fault] = ()
    server_count: int = 5
    server_worker_count: int = 0
    cluster_class: type[LocalCluster] = LocalCluster
    close_s: float | None = None
    coordinator_step: str | None = None
    has_outage: bool = False
    resume_limit_s: float = 10
    exempt_interval_s: tuple[float, float] = (0, 0)


@dataclass(frozen=True)
class ScenarioResult:
    scenario: Scenario
    summary: Summary
    histories: list[DeviceHistory]

    def list_failures(self) -> list[str]:
        """Return the broken promises and the honest devices that lack a required receipt."""
        failures = [f"{item.promise}: {item.description}" for item in self.summary["violations"]]
        exempt_start_s, exempt_end_s = self.scenario.exempt_interval_s
        failures += [
            f"row {history.row_index}, cast at {history.cast_s} s, ended with {history.reason}"
            for history in self.histories
            if history.behavior == "honest"
            and not history.vanished
            and history.cluster_id is None
            and not exempt_start_s <= history.cast_s < exempt_end_s
        ]
        return failures

    def compute_resume_s(self) -> float:
        """Return the longest time without a receipt after a fault, while a majority is up.

        The reserve waits for close by design, so a gap after a receipt ends at the last arrival if
        at most MAX_RESERVED_VOTERS receipts follow it.
        """
        faults = self.summary["faults"]
        if not faults:
            return 0.0
        if self.scenario.has_outage:
            start_s = max(fault.end_s for fault in faults)
        else:
            start_s = min(fault.start_s for fault in faults)
        end_s = max(start_s, *(row.arrival_s for row in self.scenario.rows))
        times_s = [item.finish_s for item in self.histories if item.outcome == "receipt"]

        def is_reserve_wait(first_s: float) -> bool:
            later_count = sum(time_s > first_s for time_s in times_s)
            return first_s > start_s and later_count <= MAX_RESERVED_VOTERS

        durations_s = [
            (min(last_s, end_s) if is_reserve_wait(first_s) else last_s) - first_s
            for first_s, last_s in pairwise(sorted([start_s, *times_s]))
            if start_s <= first_s <= end_s
        ]
        return max(durations_s, default=0.0)


class BreakpointCluster(LocalCluster):
    server_module = "tests.end_to_end.breakpoint_server"


def create_breakpoint_injector(step: str) -> type[FaultInjector]:
    class BreakpointInjector(FaultInjector):
        async def _inject_fault(self, fault_index: int, fault: Fault) -> None:
            directory = self._cluster.directory
            await self._sleep_until(fault.at_s)
            (directory / "step").write_text(step)
            (directory / "step").rename(directory / BREAKPOINT_FILE)
            async with asyncio.timeout(BREAKPOINT_TIMEOUT_S):
                while not (hit_path := next(directory.glob(f"{HIT_PREFIX}*"), None)):
                    await asyncio.sleep(0.02)
            target = f"server:{hit_path.name.removeprefix(HIT_PREFIX)}"
            await super()._inject_fault(fault_index, msgspec.structs.replace(fault, target=target))
            hit_path.unlink()

    return BreakpointInjector


def extend_python_path():
    """Return a context manager within which child processes can import the `tests` package."""
    search_paths = filter(None, [os.environ.get("PYTHONPATH"), str(REPOSITORY_ROOT)])
    return patch.dict(os.environ, PYTHONPATH=os.pathsep.join(search_paths))


def run_scenario(
    scenario: Scenario, output_directory: Path, print_line: Callable[[str], None] = print
) -> ScenarioResult:
    options = SimulationOptions(
        server_count=scenario.server_count,
        server_worker_count=scenario.server_worker_count,
        rows=dict(enumerate(scenario.rows)),
        output_directory=output_directory,
        faults=scenario.faults,
        close_s=scenario.close_s,
        grace_s=compute_default_grace_s(scenario.rows),
    )
    simulation = Simulation(options, print_line)
    simulation.cluster_class = scenario.cluster_class
    if scenario.coordinator_step is not None:
        simulation.cluster_class = BreakpointCluster
        simulation.injector_class = create_breakpoint_injector(scenario.coordinator_step)
    with extend_python_path():
        summary = asyncio.run(simulation.run()).summary
    history = (output_directory / "history.jsonl").read_bytes()
    histories = msgspec.json.Decoder(DeviceHistory).decode_lines(history)
    return ScenarioResult(scenario, summary, histories)
