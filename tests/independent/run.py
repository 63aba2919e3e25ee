"""Runs the independent check: python -m tests.independent.run --output DIRECTORY."""

import asyncio
import logging
import os
from concurrent.futures import ProcessPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from unittest.mock import patch

import click
from msgspec import msgpack

from ruvera.net.descriptor_limit import raise_descriptor_limit
from tests.independent import (  # noqa: F401 (they register)
    decision_scenarios,
    large_scenarios,
    rollback_scenarios,
    storage_scenarios,
)
from tests.independent.checks import list_uncounted_voters, list_violations
from tests.independent.election import Election
from tests.independent.planted_faults import list_undetected_faults
from tests.independent.public_record import PublicRecord
from tests.independent.scenarios import SCENARIOS

REPOSITORY_ROOT = Path(__file__).parents[2]


def record_scenario(name, output_directory, seed):
    """Run the scenario `name`, and return its History, which is also saved."""
    raise_descriptor_limit()
    election = Election(SCENARIOS[name], output_directory.resolve(), seed)
    search_path = f"{REPOSITORY_ROOT / 'src'}{os.pathsep}{REPOSITORY_ROOT}"
    with patch.dict(os.environ, PYTHONPATH=search_path):
        history = asyncio.run(election.record_history())
    (output_directory / "history.msgpack").write_bytes(msgpack.encode(history))
    return history


def report_scenario(name, output_directory, seed):
    """Run one scenario, print its table row, and return whether it passed."""
    logging.disable(logging.WARNING)  # Clients log each invalid frame of a malicious server.
    history = record_scenario(name, output_directory / name, seed)
    violations = list_violations(history) or list_undetected_faults(history)
    lines = [f"{check}: {description}\n" for check, description in violations]
    (output_directory / name / "violations.txt").write_text("".join(lines))
    uncounted = (
        len(list_uncounted_voters(history, PublicRecord(history))) if history.ledgers else ""
    )
    saved_count = sum(cast.reason == "saved" for cast in history.casts)
    longest_s = max((cast.ended_s - cast.cast_s for cast in history.casts), default=0)
    verdict = f"FAIL ({len(violations)}): {dict(violations)}" if violations else "pass"
    columns = (name, len(history.casts), saved_count, uncounted, round(longest_s), verdict)
    click.echo(f"| {' | '.join(map(str, columns))} |")
    return not violations


@click.command(context_settings={"show_default": True})
@click.argument("patterns", nargs=-1)
@click.option("--output", "output_directory", type=click.Path(path_type=Path), required=True)
@click.option("--seed", default=0, help="Seed of the keys, arrivals and choices.")
@click.option("--jobs", "job_count", default=len(SCENARIOS), help="Scenarios to run at once.")
def main(patterns, output_directory, seed, job_count):
    """Run the scenarios whose names match the glob PATTERNS, or all but those of 200 servers."""
    names = [name for name in SCENARIOS if any(fnmatch(name, item) for item in patterns)]
    if not patterns:
        names = [name for name, item in SCENARIOS.items() if item.server_count < 200]
    if not names:
        raise click.UsageError(f"no scenario matches {patterns}")
    output_directory.mkdir(parents=True)
    click.echo("| Scenario | Casts | Saved | Timely, uncounted | Longest cast (s) | Verdict |")
    click.echo("| --- " * 6 + "|")
    with ProcessPoolExecutor(min(job_count, len(names))) as executor:
        futures = [executor.submit(report_scenario, name, output_directory, seed) for name in names]
    raise SystemExit(not all([future.result() for future in futures]))


if __name__ == "__main__":
    main()
