"""Injection of the faults of faults.csv into a local cluster."""

import asyncio
import shutil
import sqlite3
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from random import Random

from ruvera.server.database import DATABASE_FILE_NAME, LOG_FILE_NAME
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.report import InjectedFault
from ruvera.simulator.workload import REGION_COUNT, Action, Fault

_STOPPING_ACTIONS: tuple[Action, ...] = ("kill", "wipe", "rollback")
_LEADER_SEARCH_TIMEOUT_S = 10
_LEADER_CANDIDATE_COUNT = 5


class FaultInjector:
    """Applies faults at their times. Faults may overlap; each lasts for its whole duration.

    A target's index is that in `cluster.processes`, where the trustees follow the servers.
    """

    def __init__(
        self, cluster: LocalCluster, monitor: Monitor, rng: Random, report: Callable[[str], None]
    ) -> None:
        self.injected_faults: list[InjectedFault] = []
        self._cluster = cluster
        self._monitor = monitor
        self._rng = rng
        self._report = report
        self._indexes = range(len(cluster.servers))
        self._active_actions = [Counter[Action]() for _ in cluster.processes]
        self._locks = [asyncio.Lock() for _ in cluster.processes]
        self._restart_probes: dict[int, asyncio.Task[None]] = {}

    async def inject_all(self, faults: Sequence[Fault]) -> None:
        """Return when every fault has ended."""
        async with asyncio.TaskGroup() as group:
            for fault_index, fault in enumerate(faults):
                group.create_task(self._inject_fault(fault_index, fault))

    def close(self) -> None:
        """Stop probing restarted servers."""
        for task in self._restart_probes.values():
            task.cancel()

    async def _inject_fault(self, fault_index: int, fault: Fault) -> None:
        targets = self._select_candidates(fault)
        snapshots = self._cluster.directory / "snapshots" / str(fault_index)
        if fault.action == "rollback":
            await self._sleep_until(fault.at_s / 2)
            await asyncio.gather(*(self._take_snapshot(index, snapshots) for index in targets))
        await self._sleep_until(fault.at_s)
        if fault.target == "leader":
            targets = [await self._find_leader()]
        start_s = self._monitor.get_elapsed_s()
        kind, number = fault.parse_target()
        servers, trustees = ([], (number,)) if kind == "trustee" else (targets, ())
        description = f"trustee {number}" if trustees else f"servers {servers}"
        self._report(f"{fault.action} of {description} for {fault.duration_s:g} s")
        await asyncio.gather(
            *(self._begin_action(index, fault.action, snapshots) for index in targets)
        )
        await self._sleep_until(start_s + fault.duration_s)
        await asyncio.gather(*(self._end_action(index, fault.action) for index in targets))
        self._report(f"end of the {fault.action} of {description}")
        self.injected_faults.append(
            InjectedFault(fault.action, servers, start_s, self._monitor.get_elapsed_s(), trustees)
        )

    def _select_candidates(self, fault: Fault) -> list[int]:
        match fault.parse_target():
            case ("server", index):
                return [index]
            case ("trustee", index):
                return [len(self._cluster.servers) + index]
            case ("region", region):
                return list(self._indexes[region::REGION_COUNT])
            case ("random", count):
                return sorted(self._rng.sample(self._indexes, count))
            case _:
                return list(self._indexes)

    async def _find_leader(self) -> int:
        deadline_s = self._monitor.get_elapsed_s() + _LEADER_SEARCH_TIMEOUT_S
        while True:
            candidates = sorted(self._indexes, key=lambda i: self._active_actions[i].total())
            leader_index = await self._monitor.find_leader(candidates[:_LEADER_CANDIDATE_COUNT])
            if leader_index is not None and not self._active_actions[leader_index].total():
                return leader_index
            if self._monitor.get_elapsed_s() > deadline_s:
                self._report(f"there is no leader; the fault targets server {candidates[0]}")
                return candidates[0]
            await asyncio.sleep(0.1)

    async def _take_snapshot(self, index: int, snapshots: Path) -> None:
        data_directory = self._cluster.processes[index].data_directory
        async with self._locks[index]:
            await asyncio.to_thread(_copy_database, data_directory, snapshots / str(index))

    async def _begin_action(self, index: int, action: Action, snapshots: Path) -> None:
        process = self._cluster.processes[index]
        async with self._locks[index]:
            self._update_actions(index, action, +1)
            if action in _STOPPING_ACTIONS:
                await process.kill()
            if action in ("wipe", "rollback"):
                shutil.rmtree(process.data_directory)
                process.data_directory.mkdir()
            if action == "rollback":
                (snapshots / str(index)).replace(process.data_directory)

    async def _end_action(self, index: int, action: Action) -> None:
        async with self._locks[index]:
            self._update_actions(index, action, -1)
            active = self._active_actions[index]
            if action not in _STOPPING_ACTIONS or any(active[item] for item in _STOPPING_ACTIONS):
                return
            if previous_probe := self._restart_probes.get(index):
                previous_probe.cancel()
            if index in self._indexes:
                probe = asyncio.create_task(self._monitor.probe_restart(index))
                self._restart_probes[index] = probe
            await self._cluster.processes[index].start()

    def _update_actions(self, index: int, action: Action, increment: int) -> None:
        active, process = self._active_actions[index], self._cluster.processes[index]
        active[action] += increment
        process.set_partitioned(active["partition"] > 0)
        process.set_paused(active["pause"] > 0)

    async def _sleep_until(self, elapsed_s: float) -> None:
        await asyncio.sleep(elapsed_s - self._monitor.get_elapsed_s())


def _copy_database(data_directory: Path, snapshot_directory: Path) -> None:
    """Copy with SQLite's online backup, which is consistent and does not pause the server.

    The log file comes first: a database that is older than it counts as corrupt.
    """
    snapshot_directory.mkdir(parents=True)
    source_path = (data_directory / DATABASE_FILE_NAME).resolve()
    if (log_path := data_directory / LOG_FILE_NAME).exists():
        shutil.copyfile(log_path, snapshot_directory / LOG_FILE_NAME)
        with (
            closing(sqlite3.connect(f"{source_path.as_uri()}?mode=ro", uri=True)) as source,
            closing(sqlite3.connect(snapshot_directory / DATABASE_FILE_NAME)) as target,
        ):
            source.backup(target)
