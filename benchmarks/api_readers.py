"""Measures voters' latency and a server's memory beside many readers of the HTTP API.

One server process on loopback gets all voters and all readers, so no voter can fail over.
"""

import asyncio
import json
import random
import re
import socket
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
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

page_counts = Counter()


async def cast_ballots(manifest, key, credentials, ballots_per_s):
    """Return each voter's time until a receipt or a deposit's proof, or 300 s without a receipt."""

    async def cast_ballot(index):
        await asyncio.sleep(index / ballots_per_s)
        start_s, proof_times_s = time.monotonic(), []

        def record_proof(progress):
            if progress.deposit_proof:
                proof_times_s.append(time.monotonic())

        store = MemoryStateStore()
        client = VoterClient(manifest, key, credentials[index], store, on_progress=record_proof)
        result = await client.cast(0)
        return min([*proof_times_s, time.monotonic()]) - start_s if result.receipt else 300.0

    tasks = [asyncio.create_task(cast_ballot(index)) for index in range(len(credentials))]
    # The last voters only complete the clusters of the others, which stall if they are cancelled.
    return (await asyncio.gather(*tasks))[:-50]


async def fetch_body(reader, writer, path):
    writer.write(f"GET {path} HTTP/1.1\r\nHost: server\r\n\r\n".encode())
    headers = await reader.readuntil(b"\r\n\r\n")
    return await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", headers)[1]))


async def poll_status(_session, server):
    """Request what an open status page does, with its backoff.

    aiohttp's client cannot open connections at this rate.
    """
    await asyncio.sleep(random.uniform(0, RAMP_S))
    context, backoff_s = get_pinned_context(server.certificate), 5.0
    while True:
        page_counts["connections"] += 1
        try:
            reader, writer = await asyncio.open_connection(server.host, server.port, ssl=context)
            with closing(writer):
                status = json.loads(await fetch_body(reader, writer, "/v1/status"))
                await fetch_body(reader, writer, "/v1/turnout")
            page_counts["refreshes"] += 1
            delay_s, backoff_s = status["refresh_after_s"], 5.0
        except (EOFError, OSError):
            delay_s, backoff_s = backoff_s * random.uniform(1, 2), min(2 * backoff_s, 120.0)
        reader = writer = None  # Releases the TLS buffers.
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
    page_counts.clear()
    connector = aiohttp.TCPConnector(ssl=get_pinned_context(server.certificate), limit=0)
    async with aiohttp.ClientSession(connector=connector) as session:
        with suppress(TimeoutError):
            async with asyncio.timeout(RAMP_S + DURATION_S):
                await asyncio.gather(*(run_reader(session, server) for _ in range(reader_count)))
    return page_counts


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


async def fetch_metric(manifest, name):
    async with ApiClient(manifest) as api:
        families = text_string_to_metric_families((await api.get_bytes("/metrics")).decode())
    return next(item.samples[0].value for item in families if item.name == name)


async def run_scenarios(cluster, pool, names):
    await cluster.start(time.time(), time.time() + 86_400)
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
        start_cpu_s = await fetch_metric(manifest, "process_cpu_seconds")
        readers = [
            start_process(run_readers, manifest.servers[0], run_reader, count // 2)
            for _ in range(2)
        ]
        await asyncio.sleep(RAMP_S / 2 if count else 0)
        latencies_s = await start_voters(BALLOTS_PER_S * DURATION_S, BALLOTS_PER_S)
        counts = sum(await asyncio.gather(*readers), Counter())
        await asyncio.sleep(3)
        percentiles_s = statistics.quantiles(latencies_s, n=100)
        cpu_s = await fetch_metric(manifest, "process_cpu_seconds") - start_cpu_s
        click.echo(
            f"{name}: p50 {percentiles_s[49]:.2f} s, p99 {percentiles_s[98]:.2f} s, "
            f"maximum {max(latencies_s):.2f} s, server CPU {cpu_s:.1f} s, "
            f"peak memory {await fetch_metric(manifest, 'ruvera_peak_rss_bytes') / 1e6:.0f} MB"
            + "".join(f", {count} {label}" for label, count in counts.items())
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
