"""Every fault scenario on real processes under load: python -m benchmarks.fault_scenarios."""

from concurrent.futures import ProcessPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

import click

from ruvera.errors import RuveraError
from ruvera.simulator.workload import Fault
from tests.end_to_end.breakpoint_server import COORDINATOR_STEPS
from tests.end_to_end.harness import Scenario, run_scenario
from tests.end_to_end.traces import create_burst, create_load, create_repeats

LOAD_DURATION_S = 30


def create_scenarios(rate_per_minute: int, server_count: int) -> dict[str, Scenario]:
    """Return all scenarios by name, the longest first."""
    minority_count = (server_count - 1) // 2
    minority, majority = f"random:{minority_count}", f"random:{server_count // 2 + 1}"
    all_servers = f"random:{server_count}"

    def create_loaded(*faults: Fault, duration_s: int = LOAD_DURATION_S, **fields) -> Scenario:
        rows = create_load(rate_per_minute * duration_s // 60, duration_s)
        return Scenario(**{"rows": rows, "faults": faults, "server_count": server_count, **fields})

    def create_across_close(fault: Fault, **fields) -> Scenario:
        return create_loaded(fault, duration_s=15, close_s=15, **fields)

    voter_count = rate_per_minute * LOAD_DURATION_S // 60
    cold_start = {"has_outage": True, "resume_limit_s": 30}
    # A device that cannot join before close is refused, so late casts need no receipt.
    minority_at_close = {"exempt_interval_s": (10, 16)}
    # These casts reach the client's timeout of 285 s during the outage or within 30 s after it.
    timeout_interval_s = (5, 125)
    scenarios = {
        "no-majority-6-minutes": create_loaded(
            Fault(20, 360, "kill", "region:0"),
            Fault(20, 360, "kill", "region:1"),
            rows=create_load(2100, 420),
            exempt_interval_s=timeout_interval_s,
            **cold_start,
        ),
        "no-majority-6-minutes-partition": create_loaded(
            Fault(20, 360, "partition", f"random:{server_count // 2}"),
            rows=create_load(2100, 420),
            exempt_interval_s=timeout_interval_s,
            has_outage=True,
        ),
        "nine-voters": Scenario(rows=create_burst(9), close_s=320, exempt_interval_s=(0, 1)),
        "burst-1008": Scenario(rows=create_burst(1008)),
        "leader-kill": create_loaded(Fault(8, 12, "kill", "leader")),
        "leader-pause": create_loaded(Fault(8, 12, "pause", "leader")),
        "leader-partition": create_loaded(Fault(8, 12, "partition", "leader")),
        "region-partition": create_loaded(Fault(8, 12, "partition", "region:0")),
        "region-kill": create_loaded(Fault(8, 12, "kill", "region:0")),
        "majority-pause": create_loaded(Fault(8, 12, "pause", majority), has_outage=True),
        "all-kill": create_loaded(Fault(8, 3, "kill", all_servers), **cold_start),
        "minority-wipe": create_loaded(Fault(12, 2, "wipe", minority)),
        "minority-rollback": create_loaded(Fault(12, 2, "rollback", minority)),
        "all-kill-with-minority-disk-loss": create_loaded(
            Fault(12, 3, "kill", all_servers),
            Fault(12, 3, "wipe", "server:1"),
            *(Fault(12, 3, "rollback", f"server:{4 * i}") for i in range(minority_count - 1)),
            **cold_start,
        ),
        "close-leader-kill": create_across_close(
            Fault(14, 8, "kill", "leader"), **minority_at_close
        ),
        "close-region-partition": create_across_close(
            Fault(13, 15, "partition", "region:0"), **minority_at_close
        ),
        "close-minority-wipe": create_across_close(
            Fault(14, 10, "wipe", minority), **minority_at_close
        ),
        "close-all-kill": create_across_close(
            Fault(14, 5, "kill", all_servers), exempt_interval_s=(8, 16), **cold_start
        ),
        "hostile-devices": create_loaded(
            rows=create_load(voter_count, LOAD_DURATION_S, dropout_share=0.1, malicious_share=0.01)
            + create_repeats(voter_count, 300, 5)
        ),
    }
    for action in ("kill", "pause"):
        for step in COORDINATOR_STEPS:
            scenarios[f"coordinator-{action}-{step}"] = create_loaded(
                Fault(3, 8, action, "leader"), duration_s=15, coordinator_step=step
            )
            scenarios[f"thirty-{action}-{step}"] = create_loaded(
                Fault(0, 25, action, "leader"),
                rows=create_burst(30),
                close_s=40,
                coordinator_step=step,
            )
    return scenarios


def report_scenario(name: str, scenario: Scenario, output_directory: Path) -> bool:
    """Run one scenario, print its table row, and return whether it passed."""
    with (output_directory / f"{name}.log").open("w", buffering=1) as log:
        try:
            result = run_scenario(
                scenario, output_directory / name, lambda line: print(line, file=log)
            )
        except (RuveraError, ExceptionGroup) as error:
            click.echo(f"| {name} | | | | | | FAIL: {error!r} |")
            return False
    summary, failures, resume_s = result.summary, result.list_failures(), result.compute_resume_s()
    if resume_s > scenario.resume_limit_s:
        failures.append(f"no receipt for more than {scenario.resume_limit_s} s")
    verdict = f"FAIL ({len(failures)}): {failures[0]}" if failures else "pass"
    click.echo(
        f"| {name} | {summary['receipt_count']} "
        f"| {summary['honest_connected_without_receipt_count']} | {summary['latency_p99_s']:.1f} "
        f"| {resume_s:.1f} | {summary['close_to_result_s']:.1f} | {verdict} |"
    )
    return not failures


@click.command(context_settings={"show_default": True})
@click.argument("patterns", nargs=-1)
@click.option("--output", "output_directory", type=click.Path(path_type=Path), required=True)
@click.option("--rate", "rate_per_minute", default=2400, help="Arrivals a minute.")
@click.option("--servers", "server_count", type=click.Choice([4, 6, 8]), default=8)
@click.option("--jobs", "job_count", default=1, help="Scenarios to run at once.")
def main(
    patterns: tuple[str, ...],
    output_directory: Path,
    rate_per_minute: int,
    server_count: int,
    job_count: int,
) -> None:
    """Run the scenarios whose names match the glob PATTERNS, or all of them."""
    scenarios = {
        name: scenario
        for name, scenario in create_scenarios(rate_per_minute, server_count).items()
        if any(fnmatch(name, pattern) for pattern in patterns or ["*"])
    }
    if not scenarios:
        raise click.UsageError(f"no scenario matches {patterns}")
    output_directory.mkdir(parents=True)
    click.echo(
        "| Scenario | Receipts | Honest, no receipt | p99 (s) | Resume (s) | Result (s) | Verdict |"
    )
    click.echo("| --- " * 7 + "|")
    with ProcessPoolExecutor(job_count) as executor:
        futures = [
            executor.submit(report_scenario, name, scenario, output_directory)
            for name, scenario in scenarios.items()
        ]
    raise SystemExit(not all(future.result() for future in futures))


if __name__ == "__main__":
    main()
