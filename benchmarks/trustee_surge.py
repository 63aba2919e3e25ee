"""Measures a trustee that follows a surge on many servers, and an empty one that catches up.

The trustee has its production connections and storage. The servers are a ScriptedFleet, whose CPU
time covers TLS, HTTP and the encoding of the responses, but no reads from a disk. It needs Linux.

Run from the repository root: python -m benchmarks.trustee_surge
"""

import asyncio
import gc
from collections import Counter
from contextlib import ExitStack, suppress
from multiprocessing import get_context
from pathlib import Path
from random import SystemRandom
from statistics import quantiles
from tempfile import TemporaryDirectory
from time import monotonic, process_time

import click
from msgspec.structs import replace

from benchmarks.large_ledger import CLUSTER_SIZE
from benchmarks.peak_memory import read_anonymous_bytes
from benchmarks.scripted_fleet import ScriptedFleet
from ruvera.server.storage import open_storage
from ruvera.simulator.processes import reserve_port
from ruvera.trustee.admissibility_workers import open_prevalidator
from ruvera.trustee.http_network import open_http_network
from ruvera.trustee.process import run_service
from ruvera.trustee.trustee import Trustee
from tests.support.elections import HOST, TestElection, create_test_election
from tests.support.ledgers import open_ledger

SAMPLE_INTERVAL_S = 0.02
# The trustee copies the key generation and opens its connections in this time.
WARM_UP_S = 6.0


class MeasurementEndedError(Exception):
    """Ends `run_service`."""


class MeasuredTrustee(Trustee):
    """Prints its figures once it holds all of `fleet`."""

    fleet: ScriptedFleet

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run_forever())
            await asyncio.sleep(self.fleet.start_s - monotonic())
            click.echo(await self._measure_copying())
            raise MeasurementEndedError

    async def _measure_copying(self) -> str:
        fleet, start_s, start_cpu_s = self.fleet, monotonic(), process_time()
        stalls_s, delays_s, missing_counts, peak_bytes = [], [], [], 0
        ledger_duration_s, first_bytes = 0.0, read_anonymous_bytes("self")
        while not ledger_duration_s or missing_counts[-1]:
            due_s = monotonic() + SAMPLE_INTERVAL_S
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            stalls_s.append(monotonic() - due_s)
            status = self.mirror.get_status()
            missing_counts.append(status.missing_evidence_count)
            if len(stalls_s) % 10 == 0:
                peak_bytes = max(peak_bytes, read_anonymous_bytes("self"))
            if status.ledger_size < fleet.checkpoints[-1].size:
                if delays_s or self.mirror.is_current:
                    delays_s.append(monotonic() - fleet.get_commit_time_s(status.ledger_size))
            elif not ledger_duration_s:
                ledger_duration_s = monotonic() - start_s
        cpu_s, duration_s = process_time() - start_cpu_s, monotonic() - start_s
        text = (
            f"ledger after {ledger_duration_s:.1f} s, evidence after {duration_s:.1f} s; "
            f"{1e3 * cpu_s / status.subtotal_count:.2f} ms of CPU a cluster in the main "
            f"process; longest stall {max(stalls_s):.2f} s; "
            f"memory grew by {(peak_bytes - first_bytes) // 10**6} MB"
        )
        if len(delays_s) < 100:
            return text
        return (
            f"{text}; ledger delay p99 {quantiles(delays_s, n=100)[98]:.2f} s; "
            f"missing evidence p99 {quantiles(missing_counts, n=100)[98]:.0f} clusters"
        )


def run_trustee(election: TestElection, directory: Path) -> None:
    """Run a trustee with the empty data directory `directory` until it holds everything."""
    gc.freeze()  # The objects of the fleet are no part of a trustee.
    manifest, identity = election.manifest, election.trustee_identities[0]
    with suppress(MeasurementEndedError), open_prevalidator(manifest) as prevalidate:
        run_service(
            open_storage(directory, manifest),
            open_http_network(manifest),
            lambda *arguments: MeasuredTrustee(
                manifest,
                election.roll,
                identity,
                *arguments,
                SystemRandom(),
                prevalidate=prevalidate,
            ),
            directory,
            lambda _: "",
            lambda _: None,
        )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--rate", "clusters_per_s", default=350.0, show_default=True, help="Clusters/s.")
@click.option("--ballots", "ballot_count", default=168_000, show_default=True)
@click.option("--modes", default="surge,late,catch-up", show_default=True, help="One run for each.")
def run_benchmark(server_count: int, clusters_per_s: float, ballot_count: int, modes: str) -> None:
    """Build the ledger, and copy it once for each of `modes`.

    The trustee starts before the surge, after a quarter of it (late), or after its end (catch-up).
    """
    processes, cluster_count = get_context("fork"), ballot_count // CLUSTER_SIZE
    with TemporaryDirectory(prefix="ruvera-") as name, ExitStack() as stack:
        sockets = [stack.enter_context(reserve_port(HOST)) for _ in range(2 * server_count)]
        ports = [item.getsockname()[1] for item in sockets]
        port_pairs = list(zip(ports[:server_count], ports[server_count:], strict=True))
        election = create_test_election(server_count, 1, ports=port_pairs)
        manifest = replace(election.manifest, roll_size=10_000_000)
        election = TestElection(**vars(election) | {"manifest": manifest})
        fleet = ScriptedFleet(open_ledger(election), cluster_count, clusters_per_s)
        MeasuredTrustee.fleet, (pipe, fleet_pipe) = fleet, processes.Pipe()
        arguments = (sockets[:server_count], Path(name), fleet_pipe)
        processes.Process(target=fleet.serve_forever, args=arguments, daemon=True).start()
        for run_index, mode in enumerate(modes.split(",")):
            offsets_s = {"surge": WARM_UP_S, "late": -cluster_count / clusters_per_s / 4}
            fleet.start_s = 0.0 if mode == "catch-up" else monotonic() + offsets_s[mode]
            pipe.send(fleet.start_s)
            first_cpu_s, first_counts = pipe.recv()
            click.echo(f"{mode}: ", nl=False)
            arguments = (election, Path(name) / f"trustee-{run_index}")
            (process := processes.Process(target=run_trustee, args=arguments)).start()
            process.join()
            pipe.send(0.0)
            cpu_s, counts = pipe.recv()
            click.echo(
                f"  servers: {1e3 * (cpu_s - first_cpu_s) / cluster_count:.2f} ms of CPU a "
                f"cluster; requests: {dict(Counter(counts) - first_counts)}"
            )
        pipe.send(None)


if __name__ == "__main__":
    run_benchmark()
