"""Measures voters' latency and a server's memory beside many readers of the HTTP API.

One server process on loopback gets all voters and all readers, so no voter can fail over.
"""

import asyncio
import json
import random
import socket
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import aiohttp
import click
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.tls import build_url, get_pinned_context
from ruvera.client.voter import VoterClient
from ruvera.simulator.local_cluster import LocalCluster

INITIAL_BALLOT_COUNT = 9000
BALLOTS_PER_S = 40
DURATION_S = 30
RAMP_S = 20
STATUS_PAGE_COUNT = 16_000
STALLED_READER_COUNT = 1000
POLLER_COUNT = 200


async def cast_ballots(manifest, key, credentials, ballots_per_s):
    """Return each voter's latency. A voter without a receipt counts as 300 s."""

    async def cast_ballot(index):
        await asyncio.sleep(index / ballots_per_s)
        start_s = time.monotonic()
        result = await VoterClient(manifest, key, credentials[index], MemoryStateStore()).cast(0)
        return time.monotonic() - start_s if result.receipt else 300.0

    tasks = [asyncio.create_task(cast_ballot(index)) for index in range(len(credentials))]
    # The last voters only complete the clusters of the others.
    return await asyncio.gather(*tasks[:-50])


async def poll_status(session, server):
    """Request what an open status page does, with its backoff."""
    await asyncio.sleep(random.uniform(0, RAMP_S))
    backoff_s = 5.0
    while True:
        try:
            async with session.get(build_url(server, "/v1/status")) as response:
                delay_s = json.loads(await response.read()).get("refresh_after_s", 5.0)
            async with session.get(build_url(server, "/v1/turnout")) as response:
                await response.read()
            backoff_s = 5.0
        except (aiohttp.ClientError, OSError):
            delay_s, backoff_s = backoff_s * random.uniform(1, 2), min(2 * backoff_s, 120.0)
        await asyncio.sleep(delay_s)


async def poll_endpoint(path, headers, session, server):
    """Request `path` again as soon as it has been read."""
    while True:
        try:
            async with session.get(build_url(server, path), headers=headers) as response:
                await response.read()
        except (aiohttp.ClientError, OSError):
            await asyncio.sleep(0.1)


async def stall_ledger_request(_session, server):
    """Request ten full ledger pages on one connection, and read none."""
    await asyncio.sleep(random.uniform(0, RAMP_S))
    with suppress(OSError):
        context = get_pinned_context(server.certificate)
        _, writer = await asyncio.open_connection(server.host, server.port, ssl=context)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        writer.transport.pause_reading()
        writer.write(b"GET /v1/ledger?limit=1000 HTTP/1.1\r\nHost: server\r\n\r\n" * 10)
        try:
            await asyncio.Event().wait()
        finally:
            writer.transport.abort()


async def run_readers(server, run_reader, reader_count):
    # uvloop would log every handshake that the server closes.
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    sessions = [
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=get_pinned_context(server.certificate))
        )
        for _ in range(reader_count)
    ]
    with suppress(TimeoutError):
        async with asyncio.timeout(RAMP_S + DURATION_S):
            await asyncio.gather(*(run_reader(session, server) for session in sessions))
    await asyncio.gather(*(session.close() for session in sessions))


def run_coroutine(function, *arguments):
    return uvloop.run(function(*arguments))


SCENARIOS = {
    "none": (poll_status, 0),
    "status-pages": (poll_status, STATUS_PAGE_COUNT),
    "stalled-readers": (stall_ledger_request, STALLED_READER_COUNT),
    **{
        f"poll-{path.rpartition('/')[2]}": (partial(poll_endpoint, path, {}), POLLER_COUNT)
        for path in ("/v1/voted", "/metrics", "/v1/status", "/v1/ledger", "/unknown")
    },
    "reconnect": (partial(poll_endpoint, "/healthz", {"Connection": "close"}), POLLER_COUNT),
}


async def fetch_peak_rss_bytes(manifest):
    async with ApiClient(manifest) as api:
        families = text_string_to_metric_families((await api.get_bytes("/metrics")).decode())
    return next(item.samples[0].value for item in families if item.name == "ruvera_peak_rss_bytes")


async def run_scenarios(cluster, pool, names):
    await cluster.start(time.time(), time.time() + 3600)
    await cluster.wait_until_open()
    manifest, voter_indexes = cluster.manifest, iter(range(cluster.manifest.roll_size))
    async with ApiClient(manifest) as api:
        key = await api.get_election_key()

    def start_process(*arguments):
        return asyncio.wrap_future(pool.submit(run_coroutine, *arguments))

    def start_voters(count, ballots_per_s):
        credentials = [cluster.get_credential(next(voter_indexes)) for _ in range(count)]
        return start_process(cast_ballots, manifest, key, credentials, ballots_per_s)

    await asyncio.gather(*(start_voters(INITIAL_BALLOT_COUNT // 3, 55) for _ in range(3)))
    for name in names:
        run_reader, count = SCENARIOS[name]
        readers = [
            start_process(run_readers, manifest.servers[0], run_reader, count // 2)
            for _ in range(2)
        ]
        await asyncio.sleep(RAMP_S / 2 if count else 0)
        latencies_s = await start_voters(BALLOTS_PER_S * DURATION_S, BALLOTS_PER_S)
        await asyncio.gather(*readers, asyncio.sleep(3))
        percentiles_s = statistics.quantiles(latencies_s, n=100)
        click.echo(
            f"{name}: p50 {percentiles_s[49]:.2f} s, p99 {percentiles_s[98]:.2f} s, "
            f"maximum {max(latencies_s):.2f} s, "
            f"peak memory {await fetch_peak_rss_bytes(manifest) / 1e6:.0f} MB"
        )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(SCENARIOS)))
def main(names):
    async def run_cluster(directory, pool):
        async with LocalCluster(Path(directory), server_count=1, roll_size=40_000) as cluster:
            await run_scenarios(cluster, pool, names or SCENARIOS)

    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(3, get_context("spawn")) as pool,
    ):
        uvloop.run(run_cluster(directory, pool))


if __name__ == "__main__":
    main()
