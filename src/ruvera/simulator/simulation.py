"""A whole election on this machine: servers, devices, faults, close and the check of promises."""

import asyncio
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass
from pathlib import Path
from random import Random

from ruvera.audit.export import export_record
from ruvera.audit.record_reader import open_record
from ruvera.audit.verify import verify_record
from ruvera.election.manifest import DEFAULT_GRACE_S, Manifest
from ruvera.election.parallel import get_core_count
from ruvera.election.question import MIN_OPTION_COUNT, Question
from ruvera.election.record import LEDGER_FILE
from ruvera.election.record_lines import LedgerLine
from ruvera.errors import InputError, RuveraError
from ruvera.simulator.checker import Violation, check_history, index_ballots
from ruvera.simulator.election_setup import DEFAULT_TRUSTEE_COUNT
from ruvera.simulator.faults import FaultInjector
from ruvera.simulator.history import DeviceHistory, ServerResult, StoredSubtotal
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.observation import Observation, observe_election
from ruvera.simulator.output import ProgressLog, create_output_directory
from ruvera.simulator.questions import build_default_question, validate_choices
from ruvera.simulator.report import build_device_report
from ruvera.simulator.schedule import (
    choose_worker_count,
    compute_default_close_s,
    compute_default_grace_s,
    estimate_ballot_cpu_s,
    estimate_lead_s,
    estimate_startup_s,
)
from ruvera.simulator.secrecy_checks import check_decryption_order, check_share_storage
from ruvera.simulator.summary import Summary, write_summary
from ruvera.simulator.tasks import run_with_background
from ruvera.simulator.worker_pool import WorkerPool
from ruvera.simulator.workload import Fault, TraceRow

_TRUSTEE_KEY_GENERATION_S = 4
_MAX_STARTUP_ATTEMPTS = 4


@dataclass(frozen=True, slots=True, kw_only=True)
class SimulationOptions:
    """The inputs of a run. A field that is None gets a default that depends on `rows`."""

    server_count: int
    rows: Mapping[int, TraceRow]
    output_directory: Path
    questions: Sequence[Question] = ()
    faults: Sequence[Fault] = ()
    close_s: float | None = None
    grace_s: float | None = None
    roll_size: int | None = None
    worker_count: int | None = None
    trustee_count: int = DEFAULT_TRUSTEE_COUNT
    seed: int = 0
    has_trustee_key: bool = False
    server_worker_count: int = 0


@dataclass(frozen=True, slots=True)
class SimulationResult:
    """The end of a run. `summary` is the content of summary.json."""

    manifest: Manifest
    results: list[ServerResult]
    summary: Summary
    histories: list[DeviceHistory]
    subtotals: list[StoredSubtotal]


class Simulation:
    """One run. `print_line` receives progress messages."""

    cluster_class = LocalCluster
    injector_class = FaultInjector

    def __init__(self, options: SimulationOptions, print_line: Callable[[str], None]) -> None:
        rows = options.rows.values()
        if not rows:
            raise InputError("the trace has no rows")
        max_voter_index = max(row.voter_index for row in rows)
        self._roll_size = options.roll_size or max_voter_index + 1
        if self._roll_size <= max_voter_index:
            raise InputError(
                f"the roll size is {self._roll_size}, but the trace has voter {max_voter_index}"
            )
        self._options = options
        self._print_line = print_line
        self._questions = options.questions or (_infer_question(options.rows),)
        validate_choices(options.rows, self._questions)
        slot_count = sum(question.slot_count for question in self._questions)
        ballot_cpu_s = estimate_ballot_cpu_s(slot_count, options.server_count)
        self._worker_count = options.worker_count or choose_worker_count(
            rows, ballot_cpu_s, get_core_count()
        )
        self._close_s = options.close_s or compute_default_close_s(
            rows, self._worker_count, ballot_cpu_s
        )
        self._grace_s = options.grace_s or (
            DEFAULT_GRACE_S if options.close_s else compute_default_grace_s(rows)
        )
        self._lead_s = estimate_lead_s(rows, self._worker_count, ballot_cpu_s)
        self._key_generation_s = 0.0

    async def run(self) -> SimulationResult:
        """Run the election and write every output file."""
        options, output_directory = self._options, self._options.output_directory
        create_output_directory(output_directory)
        # The system's temporary directory may be in memory, where fsync costs nothing.
        with tempfile.TemporaryDirectory(prefix="cluster-", dir=output_directory) as directory:
            cluster = self.cluster_class(
                Path(directory).resolve(),
                options.server_count,
                self._roll_size,
                seed=options.seed,
                questions=self._questions,
                log_directory=output_directory / "logs",
                trustee_count=options.trustee_count,
                has_trustee_key=options.has_trustee_key,
                worker_count=options.server_worker_count,
            )
            async with (
                cluster,
                self._start_processes(cluster) as pool,
                Monitor(cluster.manifest, nests_counts=bool(options.questions)) as monitor,
            ):
                return await run_with_background(
                    self._run_election(cluster, pool, monitor), cluster.watch_for_crashes()
                )

    @asynccontextmanager
    async def _start_processes(self, cluster: LocalCluster) -> AsyncIterator[WorkerPool]:
        """Start servers and workers. If they miss the opening time, repeat with a later one."""
        server_count, worker_count = self._options.server_count, self._worker_count
        client_count = worker_count + len(cluster.trustees)
        client_count += server_count * self._options.server_worker_count
        startup_s = estimate_startup_s(server_count, client_count, get_core_count()) + self._lead_s
        if self._options.has_trustee_key:
            startup_s += _TRUSTEE_KEY_GENERATION_S
        for _ in range(_MAX_STARTUP_ATTEMPTS):
            self._print_line(
                f"Starting {server_count} servers and {len(cluster.trustees)} trustees. Voting "
                f"opens in {startup_s:.0f} s and lasts {self._close_s:g} s, "
                f"with a grace of {self._grace_s:g} s."
            )
            launch_s = time.time()
            opens_at_s = round(launch_s + startup_s, 3)
            await cluster.start(opens_at_s, opens_at_s + self._close_s, self._grace_s)
            async with WorkerPool(
                cluster.election_directory, self._options.rows, self._options.seed, worker_count
            ) as pool:
                self._key_generation_s = await cluster.wait_until_open()
                await pool.wait_until_ready()
                if time.time() < opens_at_s:
                    await pool.start_devices(cluster.manifest)
                    self._print_line(f"Key generation took {self._key_generation_s:.1f} s.")
                    yield pool
                    return
            self._print_line("Start-up took longer than planned.")
            startup_s = 2 * (time.time() - launch_s) + self._lead_s
            await cluster.discard_election()
        raise RuveraError(f"the servers missed the opening time {_MAX_STARTUP_ATTEMPTS} times")

    async def _run_election(
        self, cluster: LocalCluster, pool: WorkerPool, monitor: Monitor
    ) -> SimulationResult:
        options, directory = self._options, self._options.output_directory
        log = ProgressLog(cluster.manifest, self._print_line)
        injector = self.injector_class(cluster, monitor, Random(options.seed), log.print_event)
        devices_finished = asyncio.Event()

        async def run_devices() -> None:
            await pool.collect_records(directory / "history.jsonl")
            devices_finished.set()

        async def observe_servers() -> Observation:
            with closing(injector):
                observation = await observe_election(
                    monitor,
                    cluster.manifest,
                    injector.inject_all(options.faults),
                    self._key_generation_s,
                    directory,
                )
            await devices_finished.wait()
            return observation

        observation = await run_with_background(
            observe_servers(), run_devices(), log.print_periodically(pool.describe_progress)
        )
        results = observation.report.results
        log.print_event(f"{pool.describe_progress()}; verifying the record")
        histories = [record.history for record in pool.records]
        violations = [
            *check_history(
                histories,
                observation.subtotals,
                results,
                self._close_s,
                monitor.probes,
                self._grace_s,
            ),
            *await _check_record(cluster.manifest, directory / "record", results),
            *await asyncio.to_thread(check_share_storage, pool.records, directory),
        ]
        devices = build_device_report(
            pool.records, pool.usages, index_ballots(observation.subtotals)
        )
        summary = write_summary(
            directory,
            devices,
            observation.report,
            violations,
            injector.injected_faults,
            cluster.manifest.quorum,
        )
        return SimulationResult(
            cluster.manifest, results, summary, histories, observation.subtotals
        )


def _infer_question(rows: Mapping[int, TraceRow]) -> Question:
    option_count = MIN_OPTION_COUNT
    for row_index, row in rows.items():
        if isinstance(row.choice, str):
            raise InputError(
                f"trace row {row_index} has choice {row.choice!r}; without --questions, expected "
                "one option index"
            )
        option_count = max(option_count, row.choice + 1)
    return build_default_question(option_count)


async def _check_record(
    manifest: Manifest, record_directory: Path, results: Sequence[ServerResult]
) -> list[Violation]:
    """Export and verify the record, which proves that the tally is the sum of the subtotals."""
    try:
        await export_record(manifest, record_directory)
        verification = await asyncio.to_thread(verify_record, record_directory)
    except RuveraError as error:
        return [Violation("P6", f"the record cannot be verified: {error}")]
    counts = list(map(list, verification.result.tally.counts))
    with open_record(record_directory) as record:
        violations = list(check_decryption_order(record.read_lines(LEDGER_FILE, LedgerLine)))
    return violations + [
        Violation("P6", f"server {result.server} reports {result.counts}, the record {counts}")
        for result in results
        if result.list_question_counts() not in ([], counts)
    ]
