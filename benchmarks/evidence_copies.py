"""Prints what the further copies of evidence cost for one ballot, on all servers together.

The production servers run in virtual time. CPU time covers the handlers of these messages and the
coding's timer. It excludes TLS, sockets, SQLite and the ledger's entries.

Run from the repository root: python -m benchmarks.evidence_copies --servers 200
"""

from collections import Counter
from time import thread_time
from unittest.mock import patch

import click

from ruvera.runtime import ConditionalTimer, Table
from ruvera.serialization import encode
from tests.simulation.harness import election as simulation
from tests.simulation.harness.world import SimulatedRuntime

TAGS = {
    "evidence_request",
    "evidence_response",
    "evidence_missing",
    "check_segment",
    "segment_checked",
    "fragment_request",
    "fragment_response",
}
SETTLE_S = 12


def count_stored_bytes(election: simulation.SimulatedElection) -> int:
    disks = (host.disk for host in election.world.hosts)
    return sum(len(value) for disk in disks for value in disk.list_values(Table.EVIDENCE))


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--ballots", "ballot_count", default=1000, show_default=True)
@click.option("--rate", "rate_per_minute", default=20_000, show_default=True)
@click.option("--seed", default=0, show_default=True)
def measure_copies(server_count: int, ballot_count: int, rate_per_minute: int, seed: int) -> None:
    totals, cpu_times_s = Counter(), Counter()
    handle_message, handle_tick = SimulatedRuntime.handle_message, ConditionalTimer._handle_tick

    def time_message(runtime, sender, tag, data):
        start_s = thread_time()
        handle_message(runtime, sender, tag, data)
        if tag in TAGS:
            cpu_times_s[tag] += thread_time() - start_s

    def time_tick(timer):
        start_s = thread_time()
        handle_tick(timer)
        if "evidence" in timer._callback.__module__:
            cpu_times_s["timer"] += thread_time() - start_s

    def count_message(sender, receiver, message):
        if sender != receiver and message.__struct_config__.tag in TAGS:
            totals.update(messages=1, sent_bytes=len(encode(message)))
        return True

    with (
        patch.object(SimulatedRuntime, "handle_message", time_message),
        patch.object(ConditionalTimer, "_handle_tick", time_tick),
        patch.object(simulation, "ROLL_SIZE", ballot_count + 24),
        simulation.SimulatedElection(seed, server_count) as election,
    ):
        election.wait_until_open(120)
        election.world.run_for(2)
        cpu_times_s.clear()
        initial_bytes, max_age_s = count_stored_bytes(election), 0.0
        election.world.message_filters.append(count_message)
        duration_s = 60 * ballot_count / rate_per_minute
        election.add_devices(ballot_count, duration_s)
        for _ in range(round(5 * (duration_s + SETTLE_S))):
            election.world.run_for(0.2)
            for node in election.list_honest_nodes():
                if hasattr(node, "erasure_coding"):  # Not in earlier commits.
                    max_age_s = max(max_age_s, node.erasure_coding.get_backlog_age_s())
        count = election.get_state().ballot_count
        segment_count = len(election.get_state().segments.ledger_indexes)
        click.echo(f"{segment_count} segments, each one write on each server")
        click.echo(", ".join(f"{key} {1e3 * value:.0f} ms" for key, value in cpu_times_s.items()))
        click.echo(
            f"{count} ballots; for each: {totals['messages'] / count:.2f} messages, "
            f"{totals['sent_bytes'] / count / 1000:.1f} KB sent, "
            f"{(count_stored_bytes(election) - initial_bytes) / count / 1000:.1f} KB stored with "
            f"the holders' copies, {cpu_times_s.total() / count * 1000:.3f} ms of CPU; "
            f"longest wait for a fragment {max_age_s:.1f} s"
        )


if __name__ == "__main__":
    measure_copies()
