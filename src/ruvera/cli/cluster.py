"""The `ruvera cluster` commands: a local test election that runs in the background.

A supervisor process owns the servers, and holds a lock on its PID file for as long as it runs.
"""

import asyncio
import csv
import fcntl
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

import click

from ruvera.cli import simulation_support as support
from ruvera.cli.path_types import DIRECTORY
from ruvera.election.credentials import format_code
from ruvera.election.question import Question
from ruvera.errors import InputError, RuveraError
from ruvera.server.worker_pool import MAX_WORKER_COUNT
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.neighbors import count_neighbors, run_neighbors
from ruvera.simulator.schedule import SHORT_GRACE_S
from ruvera.simulator.tasks import run_interruptibly

_PID_FILE = "supervisor.pid"
_CODES_FILE = "codes.csv"
_READY_MESSAGE = "The cluster is running."

_directory_option = click.option(
    "--directory", type=DIRECTORY, default="ruvera-cluster", help="Directory of the cluster."
)


@dataclass(frozen=True, slots=True)
class _ClusterOptions:
    directory: Path
    server_count: int
    trustee_count: int
    has_trustee_key: bool
    voter_count: int
    option_count: int
    questions: tuple[Question, ...]
    open_s: float
    close_s: float
    grace_s: float
    has_neighbors: bool
    worker_count: int


@click.group(context_settings={"show_default": True})
def manage_cluster() -> None:
    """Start or stop a test election on this machine."""


@manage_cluster.command("start")
@_directory_option
@click.option(
    "--servers", "server_count", type=support.SERVER_COUNT, default=5, help="Servers to start."
)
@click.option(
    "--voters", "voter_count", type=support.ROLL_SIZE, default=100, help="Test codes to write."
)
@support.trustees_option
@support.trustee_key_option
@support.option_count_option
@support.questions_option
@click.option("--open-s", type=support.DELAY, default=0, help="Seconds until voting opens.")
@click.option("--close-s", type=support.DURATION, default=3600, help="Seconds until it closes.")
@support.grace_option(default=SHORT_GRACE_S)
@click.option(
    "--neighbors",
    "has_neighbors",
    is_flag=True,
    help="Keep simulated members voting, so that a single ballot gets a receipt.",
)
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(0, MAX_WORKER_COUNT),
    default=0,
    help="`ruvera server --workers` for each server.",
)
@click.option("--foreground", "is_foreground", is_flag=True, help="Run until Ctrl-C.")
def start_cluster(is_foreground: bool, **option_values: Any) -> None:
    """Start the servers and trustees of a new election, and write its test codes."""
    options = _ClusterOptions(**option_values)
    if options.close_s <= options.open_s:
        raise click.UsageError("--close-s must be greater than --open-s")
    if options.directory.exists() and any(options.directory.iterdir()):
        raise InputError(f"{options.directory} is not empty; choose another --directory")
    if not is_foreground:
        _start_supervisor()
        return
    options.directory.mkdir(parents=True, exist_ok=True)
    with (options.directory / _PID_FILE).open("x") as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        print(os.getpid(), file=pid_file, flush=True)
        run_interruptibly(_supervise_cluster(options))


@manage_cluster.command("stop")
@_directory_option
def stop_cluster(directory: Path) -> None:
    """Stop the servers and trustees. The directory stays."""
    if not (directory / _PID_FILE).exists():
        raise InputError(f"{directory} holds no cluster; give the --directory of `cluster start`")
    with (directory / _PID_FILE).open() as pid_file:
        if not _is_locked(pid_file):
            click.echo("The cluster is not running.")
            return
        os.kill(int(pid_file.read()), signal.SIGTERM)
        fcntl.flock(pid_file, fcntl.LOCK_SH)
    click.echo("The cluster has stopped.")


def _is_locked(pid_file: TextIO) -> bool:
    try:
        fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def _start_supervisor() -> None:
    """Run this command again, detached, and relay its output until the cluster is running."""
    process = subprocess.Popen(
        [sys.executable, "-P", "-m", "ruvera", *sys.argv[1:], "--foreground"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )
    try:
        for line in process.stdout or ():
            click.echo(line, nl=False)
            if line.strip() == _READY_MESSAGE:
                return
    except BaseException:
        process.terminate()
        raise
    raise RuveraError(f"the cluster did not start; exit code {process.wait()}")


async def _supervise_cluster(options: _ClusterOptions) -> None:
    directory = options.directory
    neighbor_count = count_neighbors(options.close_s - options.open_s)
    roll_size = options.voter_count + (neighbor_count if options.has_neighbors else 0)
    cluster = LocalCluster(
        directory,
        options.server_count,
        roll_size,
        options.option_count,
        questions=options.questions,
        trustee_count=options.trustee_count,
        has_trustee_key=options.has_trustee_key,
        worker_count=options.worker_count,
    )
    async with cluster:
        _write_codes(cluster, options.voter_count)
        now_s = int(time.time())
        await cluster.start(now_s + options.open_s, now_s + options.close_s, options.grace_s)
        await cluster.wait_until_open()
        click.echo(f"Test codes: {directory / _CODES_FILE}")
        click.echo(f"Vote: ruvera vote --election {cluster.election_directory}")
        click.echo(f"Stop: ruvera cluster stop --directory {directory}")
        if not options.has_neighbors:
            click.echo("A receipt needs other voters; --neighbors simulates them.")
        click.echo(_READY_MESSAGE)
        await run_neighbors(cluster, options.voter_count)
        await asyncio.Event().wait()


def _write_codes(cluster: LocalCluster, voter_count: int) -> None:
    with (cluster.directory / _CODES_FILE).open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["voter_index", "code"])
        for voter_index in range(voter_count):
            writer.writerow([voter_index, format_code(cluster.get_credential(voter_index))])
