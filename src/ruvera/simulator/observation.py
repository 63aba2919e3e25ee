"""The servers' side of a run, from the opening time to the result on every server."""

import asyncio
from collections.abc import Awaitable
from dataclasses import dataclass
from pathlib import Path

from ruvera.election.manifest import Manifest
from ruvera.simulator.history import ServerResult, StoredSubtotal, write_json, write_json_lines
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.report import ServerReport
from ruvera.simulator.tasks import run_with_background

_RESULT_TIMEOUT_S = 180


@dataclass(frozen=True, slots=True)
class Observation:
    """The servers' measurements and results, and the subtotals that they store."""

    report: ServerReport
    subtotals: list[StoredSubtotal]


def compute_result_timeout_s(manifest: Manifest) -> float:
    """Return how long to wait for the result, if an outage has paused the whole grace."""
    return manifest.grace_s + _RESULT_TIMEOUT_S


async def observe_election(
    monitor: Monitor,
    manifest: Manifest,
    faults_ended: Awaitable[None],
    key_generation_s: float | None,
    output_directory: Path,
) -> Observation:
    """Probe the servers until all have a result, then write subtotals.jsonl and results.json.

    The timeout for the result starts after both the grace and `faults_ended`.
    """
    close_s = manifest.closes_at_s - manifest.opens_at_s

    async def wait_for_results() -> list[ServerResult]:
        await faults_ended
        await asyncio.sleep(close_s + manifest.grace_s - monitor.get_elapsed_s())
        return await monitor.wait_for_results(compute_result_timeout_s(manifest))

    async def probe_from_opening() -> None:
        await asyncio.sleep(-monitor.get_elapsed_s())
        await monitor.sample_all()
        await monitor.probe_continuously()

    results = await run_with_background(wait_for_results(), probe_from_opening())
    close_to_result_s = monitor.get_elapsed_s() - close_s
    await monitor.sample_all()
    subtotals = await monitor.fetch_subtotals(results)
    write_json_lines(output_directory / "subtotals.jsonl", subtotals)
    write_json(output_directory / "results.json", results)
    report = ServerReport(
        samples=monitor.samples,
        results=results,
        ballot_count=sum(len(subtotal.voter_indexes) for subtotal in subtotals),
        subtotal_count=len(subtotals),
        probe_count=len(monitor.probes),
        key_generation_s=key_generation_s,
        close_to_result_s=close_to_result_s,
        grace_s=manifest.grace_s,
        set_ballot_count=sum(len(item.voter_indexes) for item in subtotals if item.kind == "set"),
        uncounted_deposit_count=await monitor.fetch_uncounted_count(results),
    )
    return Observation(report, subtotals)
