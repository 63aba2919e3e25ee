"""The two roles of a run against servers started elsewhere: device shards and one observer."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import SystemRandom

from ruvera.client.api import ApiClient
from ruvera.election.manifest import Manifest, load_current_manifest
from ruvera.election.parallel import get_core_count
from ruvera.election.question import Question
from ruvera.errors import InputError, RuveraError
from ruvera.simulator import checker
from ruvera.simulator.checker import StoredBallot, Violation
from ruvera.simulator.device_runner import extract_ballot
from ruvera.simulator.fleet_report import (
    FleetReport,
    ObserverReport,
    ShardReport,
    compute_ballot_checksum,
    write_fleet_report,
)
from ruvera.simulator.monitor import Monitor, poll_random_servers, retry_request
from ruvera.simulator.observation import compute_result_timeout_s, observe_election
from ruvera.simulator.output import ProgressLog, create_output_directory
from ruvera.simulator.questions import validate_choices
from ruvera.simulator.report import DeviceRecord, build_device_report
from ruvera.simulator.schedule import choose_worker_count, estimate_ballot_cpu_s
from ruvera.simulator.summary import Summary, limit_violations, write_summary
from ruvera.simulator.tasks import run_with_background, sleep_until
from ruvera.simulator.worker_pool import WorkerPool
from ruvera.simulator.workload import Shard, TraceRow, read_trace

_MAX_WAIT_FOR_CLOSE_S = 300
# Shards spread their first request after close so that the fleet sends this many a second.
_SHARD_POLLS_PER_SECOND = 100
_LOOKUP_CONCURRENCY = 4
_LOOKUP_TIMEOUT_S = 60
_MAX_TIMELINE_COUNT = 25_000


@dataclass(frozen=True, slots=True, kw_only=True)
class ShardOptions:
    """The inputs of one shard. `seed` must be the one that the roll was derived from."""

    election_directory: Path
    trace_path: Path
    shard: Shard
    output_directory: Path
    questions: Sequence[Question] = ()
    worker_count: int | None = None
    seed: int = 0


async def run_shard(options: ShardOptions, print_line: Callable[[str], None]) -> Summary:
    """Replay one shard from the manifest's opening time on, and judge its rows."""
    manifest, directory = (
        load_current_manifest(options.election_directory),
        options.output_directory,
    )
    rows = read_trace(options.trace_path, options.shard)
    _validate_rows(rows, manifest)
    if options.questions and tuple(options.questions) != manifest.questions:
        raise InputError("--questions differs from the election's questions; omit it")
    create_output_directory(directory)
    log = ProgressLog(manifest, print_line)
    ballot_cpu_s = estimate_ballot_cpu_s(manifest.slot_count, manifest.server_count)
    worker_count = options.worker_count or choose_worker_count(
        rows.values(), ballot_cpu_s, get_core_count()
    )
    async with WorkerPool(options.election_directory, rows, options.seed, worker_count) as pool:
        await pool.wait_until_ready()
        await pool.start_devices(manifest)
        log.print_event(f"{len(rows)} devices are ready")
        await run_with_background(
            pool.collect_records(directory / "history.jsonl"),
            log.print_periodically(pool.describe_progress),
        )
        if manifest.closes_at_s - time.time() <= _MAX_WAIT_FOR_CLOSE_S:
            log.print_event(f"{pool.describe_progress()}; waiting for the result")
            await _wait_for_result(manifest, options.shard.count)
    ballots = await _look_up_ballots(manifest, pool.records, log)
    histories = [record.history for record in pool.records]
    counted = checker.select_counted(histories, ballots)
    close_s = manifest.closes_at_s - manifest.opens_at_s
    violations = list(checker.check_devices(histories, ballots, close_s))
    devices = build_device_report(pool.records, pool.usages, ballots)
    timelines = [record.timeline for record in pool.records if record.timeline]
    report = FleetReport(
        manifest_digest=manifest.digest.hex(),
        ballot_checksum=compute_ballot_checksum(
            {history.voter_index: ballots[history.voter_index] for history in counted}
        ),
        violations=limit_violations(violations),
        content=ShardReport(
            options.shard,
            devices,
            dict(checker.count_selections(counted)),
            timelines[:: 1 + len(timelines) // _MAX_TIMELINE_COUNT],
        ),
    )
    write_fleet_report(directory, report)
    return write_summary(directory, devices, None, violations)


async def run_observer(
    manifest: Manifest, output_directory: Path, print_line: Callable[[str], None]
) -> list[Violation]:
    """Probe all servers until they have a result, and judge the servers' side of the run."""
    log = ProgressLog(manifest, print_line)
    close_s = manifest.closes_at_s - manifest.opens_at_s
    key_generation_s = None
    async with Monitor(manifest) as monitor:
        if (timeout_s := -monitor.get_elapsed_s()) > 0:
            try:
                key_generation_s = await monitor.wait_until_open(timeout_s)
                log.print_event(f"all servers are open after {key_generation_s:.1f} s")
            except RuveraError as error:
                log.print_event(str(error))
        observation = await observe_election(
            monitor, manifest, asyncio.sleep(0), key_generation_s, output_directory
        )
    servers = observation.report
    log.print_event(f"{servers.ballot_count} ballots are stored")
    violations = [
        *checker.check_subtotals(observation.subtotals),
        *checker.check_probes(monitor.probes, close_s + manifest.grace_s),
        *checker.check_agreement(servers.results, servers.ballot_count),
    ]
    report = FleetReport(
        manifest_digest=manifest.digest.hex(),
        ballot_checksum=compute_ballot_checksum(checker.index_ballots(observation.subtotals)),
        violations=limit_violations(violations),
        content=ObserverReport(servers, manifest.quorum),
    )
    write_fleet_report(output_directory, report)
    return report.violations


def _validate_rows(rows: dict[int, TraceRow], manifest: Manifest) -> None:
    if time.time() > manifest.closes_at_s:
        raise InputError(f"the election closed {time.time() - manifest.closes_at_s:.0f} s ago")
    validate_choices(rows, manifest.questions)
    for row_index, row in rows.items():
        if row.voter_index >= manifest.roll_size:
            raise InputError(
                f"trace row {row_index} has voter_index {row.voter_index}; "
                f"the election has {manifest.roll_size} voters"
            )


async def _wait_for_result(manifest: Manifest, shard_count: int) -> None:
    """Wait until the stored ballots are final. The observer reports a missing result."""
    interval_s = max(1.0, shard_count / _SHARD_POLLS_PER_SECOND)
    await sleep_until(
        manifest.closes_at_s + manifest.grace_s + SystemRandom().uniform(0, interval_s)
    )
    with suppress(RuveraError):
        await poll_random_servers(
            manifest, ApiClient.get_result, compute_result_timeout_s(manifest), interval_s
        )


async def _look_up_ballots(
    manifest: Manifest, records: Sequence[DeviceRecord], log: ProgressLog
) -> dict[int, StoredBallot]:
    """Return the ballots of this shard's voters. Only those without a receipt need a request."""
    ballots = {record.history.voter_index: record.ballot for record in records if record.ballot}
    pending_voters = sorted({record.history.voter_index for record in records} - ballots.keys())

    async def look_up_pending() -> None:
        async with ApiClient(manifest) as client:
            while pending_voters:
                voter_index = pending_voters.pop()
                request = partial(client.get_receipt, voter_index)
                try:
                    receipt = await retry_request(request, _LOOKUP_TIMEOUT_S)
                except RuveraError as error:
                    log.print_event(f"cannot look up the receipt of voter {voter_index}: {error}")
                    return
                if receipt is not None:
                    ballots[voter_index] = extract_ballot(receipt)

    await asyncio.gather(*(look_up_pending() for _ in range(_LOOKUP_CONCURRENCY)))
    return ballots
