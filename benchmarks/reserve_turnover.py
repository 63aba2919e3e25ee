"""The stay and the time to a receipt for several values of TURNOVER_AGE_S, in virtual time.

Members leave 3 to 60 s after their cast, so a receipt's time is that of its subtotal's commit.
Traffic continues for --extra-s after the last measured cast. With --at-close, that traffic comes
first, and the measured casts end at the closing time. Every run checks the count.

Run from the repository root: python -m benchmarks.reserve_turnover --rate 20 --rate 200
"""

import asyncio
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from math import inf
from random import Random

import click

from benchmarks.virtual_latency import compute_percentiles_s, create_reserve, summarize_count
from benchmarks.virtual_replay import TRACE_START_S, Replay, TimedDevice, memoize_verification
from ruvera.election.entries import Entry, SubtotalCommitted, Verdict
from ruvera.node.deposits import reserve_history
from ruvera.node.timing import CAST_DEADLINE_S
from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from tests.simulation.harness.event_loop import VirtualEventLoop

SERVER_COUNT = 5
PROFILE = TrafficProfile(leave_share=1, repeat_share=0, dropout_share=0)


def replay_traffic(
    rate: float, age_s: float, seed: int, duration_s: float, extra_s: float, is_at_close: bool
) -> dict[str, object]:
    """Return the figures of the casts of `duration_s`, at `rate` casts a minute."""
    memoize_verification()
    reserve_history.TURNOVER_AGE_S = age_s
    rng, end_s = Random(seed), duration_s + extra_s
    rows = generate_trace([RateStep(round(rate * end_s / 60), end_s)], PROFILE, rng)
    devices = [TimedDevice(row) for row in rows]
    start_s = extra_s * is_at_close
    measured = [device for device in devices if 0 <= device.row.arrival_s - start_s < duration_s]
    devices += create_reserve(len(devices))
    replay = Replay(seed, SERVER_COUNT, len(devices), TRACE_START_S + end_s if is_at_close else inf)
    commit_times_s: dict[int, float] = {}

    def record_subtotal(_index: int, entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted:
            commit_times_s.update(dict.fromkeys(entry.subtotal.voter_indexes, replay.now_s))

    replay.contexts[0].machine.subscribe(record_subtotal, SubtotalCommitted)
    replay.open_election(leader_region=1)
    loop = VirtualEventLoop(replay)
    with replay.start_trustees():
        for device in devices:
            task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
            task.add_done_callback(asyncio.Task.result)
        replay.run_for(TRACE_START_S + end_s - replay.now_s)
        if is_at_close:
            replay.run_until(lambda: replay.contexts[0].state.counts, 2 * CAST_DEADLINE_S, 1)
        replay.verify_count(devices)
    loop.close()
    waits_s = [commit_times_s[item.row.voter_index] - item.cast_s for item in measured]
    stays_s = [(item.deposit_s or item.finish_s) - item.cast_s for item in measured]
    return {
        "rate": rate,
        "age_s": age_s,
        "seed": seed,
        "casts": len(measured),
        "stay_s": compute_percentiles_s(stays_s, 50, 99),
        "receipt_s": compute_percentiles_s(waits_s, 50, 90, 99, 99.9, 100),
        "late_receipts": sum(wait_s > CAST_DEADLINE_S for wait_s in waits_s),
    } | summarize_count(measured, replay)


@click.command(help=__doc__)
@click.option("--rate", "rates", multiple=True, required=True, type=float, help="Casts a minute.")
@click.option("--age-s", "ages_s", multiple=True, default=[30, 75, 150, 240], type=float)
@click.option("--seed", "seeds", multiple=True, default=[1], type=int)
@click.option("--duration-s", default=600.0, show_default=True)
@click.option("--extra-s", default=CAST_DEADLINE_S, show_default=True)
@click.option("--at-close", "is_at_close", is_flag=True)
@click.option("--processes", "process_count", default=4, show_default=True)
def main(
    rates: tuple[float, ...],
    ages_s: tuple[float, ...],
    seeds: tuple[int, ...],
    process_count: int,
    **options: float,
) -> None:
    runs = product(rates, ages_s, seeds)
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as pool:
        for summary in pool.map(partial(replay_traffic, **options), *zip(*runs, strict=True)):
            click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()
