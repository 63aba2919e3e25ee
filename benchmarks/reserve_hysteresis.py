"""The exclusive deposits of steady traffic for several values of PEAK_WINDOW_S, in virtual time.

The reserve's step of 500 voters is scaled down with the traffic. Every run checks the count.

Run from the repository root: python -m benchmarks.reserve_hysteresis --window-s 0 --window-s 30
"""

import asyncio
import gc
import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from random import Random

import click

from benchmarks.virtual_latency import (
    PERCENTS,
    compute_percentiles_s,
    create_reserve,
    list_connected,
    summarize_count,
)
from benchmarks.virtual_replay import TRACE_START_S, Replay, TimedDevice, memoize_verification
from ruvera.election import limits
from ruvera.node.deposits import reserve_history
from ruvera.protocol import frames
from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from tests.simulation.harness.event_loop import VirtualEventLoop

WARMUP_S = 10.0


def replay_traffic(
    run: tuple[float, int], rate: float, step_size: int, server_count: int, duration_s: float
) -> dict[str, object]:
    """Return the figures of the casts after WARMUP_S. `run` is the window and the seed."""
    memoize_verification()
    gc.set_threshold(100_000)
    reserve_history.PEAK_WINDOW_S, seed = run
    limits.MAX_SET_SIZE = 2 * step_size
    rng = Random(seed)
    steps = [RateStep(round(rate * duration_s / 60), duration_s)]
    devices = [
        TimedDevice(row) for row in generate_trace(steps, TrafficProfile(repeat_share=0), rng)
    ]
    measured = [device for device in devices if device.row.arrival_s >= WARMUP_S]
    devices += create_reserve(len(devices))
    replay = Replay(seed, server_count, len(devices))
    replay.open_election(leader_region=1)
    loop = VirtualEventLoop(replay)
    with replay.start_trustees():
        for device in devices:
            task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
            task.add_done_callback(asyncio.Task.result)
        replay.run_for(TRACE_START_S + duration_s - replay.now_s)
        set_count = replay.contexts[0].state.deposits.set_count
        replay.verify_count(devices)
    loop.close()
    connected = list_connected(measured)
    unseated = [item for item in connected if frames.Roster not in item.frame_times_s]
    return {
        "window_s": run[0],
        "seed": seed,
        "casts": len(connected),
        "sets": set_count,
        "without_roster": len(unseated),
        "their_latency_s": compute_percentiles_s(
            (x.finish_s - x.cast_s for x in unseated), 50, 100
        ),
        "latency_s": compute_percentiles_s((x.finish_s - x.cast_s for x in connected), *PERCENTS),
    } | summarize_count(measured, replay)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--window-s", "windows_s", multiple=True, default=[0, 30], type=float)
@click.option("--seed", "seeds", multiple=True, default=[1, 2], type=int)
@click.option("--rate", default=6000.0, help="Casts a minute.")
@click.option("--step-size", default=75, help="Reserved voters for ten deposits of the reserve.")
@click.option("--servers", "server_count", default=8)
@click.option("--duration-s", default=70.0)
@click.option("--processes", "process_count", default=4)
def main(
    windows_s: tuple[float, ...], seeds: tuple[int, ...], process_count: int, **options: float
) -> None:
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as pool:
        for summary in pool.map(partial(replay_traffic, **options), product(windows_s, seeds)):
            click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()
