"""Measures the CPU time of each defense against malicious servers, summed over all servers.

The replicas run in virtual time in one process, at the entry rate of the evening peak.

Run from the repository root: python -m benchmarks.ledger_trust
"""

from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pkgutil import resolve_name
from time import process_time
from unittest.mock import patch

import click

from tests.support.replicas import start_cluster

ENTRIES_PER_S = 55
BALLOTS_PER_S = 40_000 / 60
PAYLOAD_SIZE = 750
FUNCTIONS = {
    "follower.verify_append": "signed rounds",
    "leader.sign_append": "signed rounds",
    "follower.is_endorsed": "endorsements",
    "follower.has_valid_mac": "endorsements",
    "authentication.PeerKeys.compute_round_macs": "endorsers",
    "endorsement.verify_checkpoint": "endorsers",
    "follower.verify_checkpoint": "unendorsed rounds",
    "leader.verify_server_signature": "leader's certificates",
    "safety.Safety.sign_round": "safety rules",
    "safety.Safety.adopt_certificate": "safety rules",
    "authentication.PeerKeys.compute_mac": "MACs",
    "log.Log.has_prefix": "log matching by root",
    "submissions.Submissions.handle_tick": "watched submissions",
    "disk_monitor.DiskMonitor.handle_tick": "disk monitor",
    "follower.verify_view_signatures": "signed votes",
    "campaign.Campaign.add_reply": "signed votes",
}


def add_timer(function: Callable, name: str, times_s: Counter) -> Callable:
    """Return `function`, changed to add its CPU time to `times_s[name]`."""

    def run_timed(*arguments: object) -> object:
        start_s = process_time()
        result = function(*arguments)
        times_s[name] += process_time() - start_s
        return result

    return run_timed


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--duration-s", default=12, show_default=True)
def run_benchmark(server_count: int, duration_s: int) -> None:
    """Measure steady replication, and then one leader election."""
    cluster, times_s = start_cluster(server_count), Counter()
    world, size = cluster.world, len(cluster.committed)
    with ExitStack() as stack:
        for path, name in FUNCTIONS.items():
            target = f"ruvera.consensus.{path}"
            stack.enter_context(patch(target, add_timer(resolve_name(target), name, times_s)))
        for _ in range(duration_s * ENTRIES_PER_S):
            payload = cluster.create_payload().ljust(PAYLOAD_SIZE)
            world.rng.choice(cluster.list_replicas()).submit(payload)
            world.run_for(1 / ENTRIES_PER_S)
        for name, time_s in times_s.most_common():
            click.echo(f"{name:22} {1000 * time_s / duration_s / BALLOTS_PER_S:.3f} ms a ballot")
        world.run_until(lambda: len(cluster.committed) == size + duration_s * ENTRIES_PER_S, 5)
        cluster.crash_servers([cluster.find_leader()])
        world.run_for(5)
        cluster.wait_until_converged()
    click.echo(f"signed votes: {1000 * times_s['signed votes'] / server_count:.1f} ms a server")


if __name__ == "__main__":
    run_benchmark()
