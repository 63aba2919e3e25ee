"""Downloads on a slow link, from a slow server, and behind name look-ups that hang."""

import asyncio
import resource
import socket
import threading
from contextlib import AsyncExitStack, nullcontext

import pytest
from aiohttp import web
from msgspec.structs import replace

from ruvera.api.responses import MANIFEST_HEADER
from ruvera.client import failover
from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.progress import MIN_BYTES_PER_S, limit_stall, record_progress
from ruvera.net.descriptor_limit import MAX_FILE_DESCRIPTORS
from ruvera.trustee import http_network, process
from ruvera.trustee.http_network import open_http_network
from tests.simulation.harness.event_loop import VirtualEventLoop
from tests.simulation.harness.world import World
from tests.support.elections import create_test_election
from tests.support.https import start_https_server

SERVERS = create_test_election(8, 1).manifest.servers
BODY_BYTES = 2_200_000
STEP_S = 0.1


class SharedLink:
    """Its downloads get equal shares of `bytes_per_s`, or their server's limit if that is lower."""

    def __init__(self, bytes_per_s, server_limits=None):
        self.received_bytes = self._download_count = 0
        self._bytes_per_s = bytes_per_s
        self._server_limits = server_limits or {}

    async def download(self, server):
        await asyncio.sleep(1.5)
        self._download_count += 1
        try:
            remaining_bytes = BODY_BYTES
            while remaining_bytes > 0:
                await asyncio.sleep(STEP_S)
                share = self._bytes_per_s / self._download_count
                byte_count = round(STEP_S * min(share, self._server_limits.get(server.name, share)))
                remaining_bytes -= byte_count
                self.received_bytes += byte_count
                record_progress(byte_count)
        finally:
            self._download_count -= 1
        return server


def run_download(link, servers=SERVERS):
    """Return the server that finished, and the virtual time."""

    async def download():
        async with limit_stall(30):
            return await failover.run_hedged(servers, link.download)

    world = World(0, [], None)
    task = VirtualEventLoop(world).create_task(download())
    world.run_until(task.done, 3600)
    return task.result(), world.now_s


@pytest.mark.parametrize("mbit_s", [0.1, 0.3, 1, 1.5])
def test_slow_link_carries_little_more_than_one_body(mbit_s):
    link = SharedLink(mbit_s * 125_000)
    assert run_download(link)[0] == SERVERS[0]
    assert link.received_bytes < 1.5 * BODY_BYTES


@pytest.mark.parametrize("slow_count", [1, 4])
@pytest.mark.parametrize("bytes_per_s", [10, 2 * MIN_BYTES_PER_S])
def test_slow_servers_do_not_keep_the_client(slow_count, bytes_per_s):
    limits = {server.name: bytes_per_s for server in SERVERS[:slow_count]}
    server, _ = run_download(SharedLink(10**7, limits))
    assert server == SERVERS[slow_count]


def test_only_server_times_out_below_the_minimum_rate():
    with pytest.raises(TimeoutError):
        run_download(SharedLink(MIN_BYTES_PER_S / 2), SERVERS[:1])


@pytest.mark.parametrize("client_name", ["api", "trustee"])
async def test_body_that_keeps_arriving_outlasts_the_timeout(tmp_path, monkeypatch, client_name):
    chunk, chunk_count = bytes(2**14), 30
    listener = socket.create_server(("127.0.0.1", 0))
    election = create_test_election(1, 1, ports=[(listener.getsockname()[1], 0)])
    manifest = election.manifest

    async def send_slowly(request):
        response = web.StreamResponse(
            status=206 if client_name == "api" else 200,
            headers={MANIFEST_HEADER: manifest.digest.hex()},
        )
        response.content_length = len(chunk) * chunk_count
        await response.prepare(request)
        for _ in range(chunk_count):
            await response.write(chunk)
            await asyncio.sleep(0.2)
        return response

    async with AsyncExitStack() as stack:
        runner = await start_https_server(listener, election.identities[0], tmp_path, send_slowly)
        stack.push_async_callback(runner.cleanup)
        if client_name == "api":
            api = await stack.enter_async_context(ApiClient(manifest, timeout_s=4))
            assert await api.get_roll_part(0, len(chunk) * chunk_count) == chunk * chunk_count
        else:
            monkeypatch.setattr(http_network, "DEPOSIT_TIMEOUT_S", 4)
            network = await stack.enter_async_context(open_http_network(manifest))
            with pytest.raises(ConnectionError, match="malformed deposits"):
                await network.fetch_deposits(manifest.servers[0], [])


async def test_hanging_look_ups_delay_no_request_to_another_host(monkeypatch):
    is_released, manifest = threading.Event(), create_test_election(1, 1).manifest
    get_addresses = socket.getaddrinfo

    def look_up(host, *arguments, flags=0, **options):
        if flags & socket.AI_NUMERICHOST:
            return get_addresses(host, *arguments, flags=flags, **options)
        if host != "answering.invalid":
            is_released.wait()
        raise socket.gaierror("no such host")

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    hosts = [*(f"hanging-{index}.invalid" for index in range(50)), "answering.invalid"]
    async with open_http_network(manifest) as network:
        servers = [replace(manifest.servers[0], host=host) for host in hosts]
        tasks = [asyncio.create_task(network.fetch_slice(server, 0)) for server in servers]
        try:
            with pytest.raises(ConnectionError, match="no such host"):
                await tasks[-1]
        finally:
            is_released.set()
            await asyncio.gather(*tasks, return_exceptions=True)


def test_trustee_raises_its_limit_of_open_files(tmp_path):
    limits, observed_limits = resource.getrlimit(resource.RLIMIT_NOFILE), []

    def create_service(_storage, _network):
        observed_limits.append(resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        raise UnreachableError

    resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
    try:
        with pytest.raises(UnreachableError):
            process.run_service(nullcontext(), nullcontext(), create_service, tmp_path, str, print)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert observed_limits == [min(limits[1], MAX_FILE_DESCRIPTORS)]
