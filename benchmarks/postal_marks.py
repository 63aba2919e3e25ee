"""Measures `ruvera postal mark` against five server processes on this machine.

Run from the repository root: python -m benchmarks.postal_marks
"""

import resource
import shlex
import subprocess
import sys
import time
from contextlib import chdir
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import click

from tests.admin.command_election import OPTIONS, run_election, wait_for_all_servers

GENERATOR_PATH = Path(__file__).with_name("generate_members.py").resolve()


def run_command(arguments: str) -> None:
    """Run `ruvera` in a new process."""
    command = [sys.executable, "-m", "ruvera", *shlex.split(arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def time_command(label: str, arguments: str) -> None:
    """Print the elapsed time and the CPU time of one command."""
    start_s, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    run_command(arguments)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
    click.echo(f"{label}: {time.monotonic() - start_s:.1f} s, {cpu_s:.1f} s of the command's CPU")


@click.command()
@click.option("--members", "member_count", default=400_000, show_default=True)
@click.option("--marks", "mark_count", default=200_000, show_default=True)
@click.option("--seed", default=0, show_default=True)
def run_benchmark(member_count: int, mark_count: int, seed: int) -> None:
    """Mark a random sample of the members, and then reissue one code."""
    members = subprocess.check_output([sys.executable, GENERATOR_PATH, str(member_count)])
    header, *rows = members.splitlines(keepends=True)
    rows = Random(seed).sample(rows, mark_count)
    with TemporaryDirectory() as directory, chdir(directory):
        Path("members.csv").write_bytes(members)
        Path("postal.csv").write_bytes(b"".join([header, *rows]))
        run_command(f"roll import members.csv {OPTIONS} --expected-count {member_count}")
        question = 'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\n'
        with run_election(run_command, question) as manifest:
            time_command(
                f"{mark_count:,} marks", f"postal mark postal.csv {OPTIONS} --output online.csv"
            )
            wait_for_all_servers(manifest, lambda status: status.paper.voter_count == mark_count)
            member_id = rows[0].decode().partition(",")[0]
            time_command("One reissue afterwards", f"amend reissue {member_id} {OPTIONS}")


if __name__ == "__main__":
    run_benchmark()
