"""The limits that keep readers of the API from taking voters' memory and CPU time."""

import asyncio
import gc
import heapq
import socket
import weakref
from contextlib import suppress
from types import SimpleNamespace

import pytest
from aiohttp import web

from ruvera.api.responses import MIN_REFRESH_INTERVAL_S
from ruvera.server import cpu_scheduler, reader_budget, views
from ruvera.server.cpu_scheduler import CpuScheduler
from ruvera.server.status import MAX_REFRESHES_PER_S, RefreshSchedule
from tests.server.support import TIMEOUT_S, wait_until

# Above the kernel's buffers, so that a reader that stalls leaves most of it in the server.
PAGE_BYTES = 16 * 2**20
LEDGER_REQUEST = b"GET /v1/ledger HTTP/1.1\r\nHost: server\r\n\r\n"


async def test_longest_stalled_reader_is_disconnected_and_delays_nobody(deployment, monkeypatch):
    await deployment.open_election()
    monkeypatch.setattr(views, "build_ledger_page", lambda *_: "x" * PAGE_BYTES)
    monkeypatch.setattr(reader_budget, "MAX_UNSENT_BYTES", 2.5 * PAGE_BYTES)
    monkeypatch.setattr(cpu_scheduler, "MAX_CPU_SHARE", 1)
    streams = [await deployment.open_stream() for _ in range(2)]
    for reader, writer in streams:
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        writer.write(LEDGER_REQUEST)
        await reader.readuntil(b"\r\n\r\n")
    assert len((await deployment.send_request("/v1/ledger")).body) > PAGE_BYTES
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await streams[0][0].readexactly(PAGE_BYTES)
    await streams[1][0].readexactly(PAGE_BYTES)
    for _, writer in streams:
        writer.transport.abort()


@pytest.mark.parametrize(
    "path",
    [
        *("/healthz", "/readyz", "/metrics", "/unknown", "/v1/status", "/v1/manifest", "/v1/roll"),
        *("/v1/voted", "/v1/amendments", "/v1/ledger", "/v1/turnout", "/v1/receipts/0"),
    ],
)
async def test_every_endpoint_uses_and_waits_for_the_budget(deployment, monkeypatch, path):
    await deployment.open_election()
    monkeypatch.setattr(cpu_scheduler, "MAX_CPU_SHARE", 1e-9)
    reader, writer = await deployment.open_stream()
    writer.write(f"GET {path} HTTP/1.1\r\nHost: server\r\n\r\n".encode() * 2)
    await reader.readuntil(b"HTTP/1.1 ")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reader.readuntil(b"HTTP/1.1 "), 0.3)
    writer.transport.abort()


async def test_status_overtakes_the_queued_requests_of_another_endpoint(deployment, monkeypatch):
    await deployment.open_election()
    streams = [await deployment.open_stream() for _ in range(30)]
    built_pages = []
    monkeypatch.setattr(views, "build_ledger_page", lambda *_: built_pages.append(0) or "x" * 10**6)
    monkeypatch.setattr(reader_budget, "SEND_COST_S_PER_BYTE", 1e-7)
    for _, writer in streams:
        writer.write(LEDGER_REQUEST)
    await wait_until(lambda: built_pages)
    for _ in range(3):
        assert (await deployment.send_request("/v1/status")).status == 200
    assert len(built_pages) <= 4
    for _, writer in streams:
        writer.transport.abort()


async def test_cpu_time_after_a_suspension_is_charged_and_cancellation_passes(monkeypatch):
    scheduler, clock, charges_s = CpuScheduler(lambda: True), [0.0], []
    monkeypatch.setattr(cpu_scheduler, "time", SimpleNamespace(thread_time=lambda: clock[0]))
    monkeypatch.setattr(scheduler, "charge_cpu", lambda _, cpu_s: charges_s.append(cpu_s))

    async def handle_request():
        clock[0] += 1
        try:
            await asyncio.Event().wait()
        finally:
            clock[0] += 2

    task = asyncio.ensure_future(scheduler.run_metered("route", handle_request()))
    await wait_until(lambda: charges_s)
    clock[0] += 100
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert charges_s == [1, 2]


async def test_open_connection_does_not_keep_its_last_body(deployment, monkeypatch):
    await deployment.open_election()
    responses = [web.Response(body=b"the end")]
    monkeypatch.setattr("ruvera.server.http_api.build_json_response", lambda _: responses[0])
    reader, writer = await deployment.open_stream()
    writer.write(LEDGER_REQUEST)
    await reader.readuntil(b"the end")
    assert responses[0].body is None
    writer.transport.abort()


def block_scheduler(monkeypatch):
    """Make each queued request wait forever, and return the list of their futures."""
    waiters = []

    async def wait_forever(*_):
        waiters.append(asyncio.Future())
        await waiters[-1]

    monkeypatch.setattr(CpuScheduler, "wait_for_turn", wait_forever)
    return waiters


async def test_queued_request_ends_with_its_connection(deployment, monkeypatch):
    await deployment.open_election()
    waiters = block_scheduler(monkeypatch)
    _, writer = await deployment.open_stream()
    writer.write(LEDGER_REQUEST)
    await wait_until(lambda: waiters)
    writer.transport.abort()
    await wait_until(waiters[0].cancelled)


async def test_failed_coroutine_is_released_without_a_garbage_collection():
    async def send_body(_body):
        loop = asyncio.get_running_loop()
        futures = [loop.create_future()]
        loop.call_soon(futures[0].set_exception, ConnectionResetError)
        await futures.pop()

    body = {"a response"}
    reference = weakref.ref(body)
    gc.disable()
    try:
        with suppress(ConnectionError):
            await CpuScheduler(lambda: False).run_metered("route", send_body(body))
        del body
        await asyncio.sleep(0)
        assert reference() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("page_count", [10, 16_000])
def test_refresh_schedule_bounds_the_request_rate(page_count):
    schedule = RefreshSchedule()
    due_times_s = [index * MIN_REFRESH_INTERVAL_S / page_count for index in range(page_count)]
    request_count = 0
    while (now_s := due_times_s[0]) < 1100:
        request_count += now_s >= 100
        heapq.heapreplace(due_times_s, now_s + schedule.assign_delay_s(now_s))
    expected_rate = min(MAX_REFRESHES_PER_S, page_count / MIN_REFRESH_INTERVAL_S)
    assert request_count / 1000 == pytest.approx(expected_rate, rel=0.01)


async def test_status_states_a_longer_interval_to_further_readers(deployment, monkeypatch):
    monkeypatch.setattr("ruvera.server.status.MAX_REFRESHES_PER_S", 0.001)
    await deployment.start_server(0)
    responses = [await deployment.send_request("/v1/status") for _ in range(2)]
    assert [item.document["refresh_after_s"] for item in responses] == [5, 600]


async def test_roll_download_can_resume(deployment):
    await deployment.start_server(0)
    url, data = deployment.build_url("/v1/roll"), deployment.election.roll.data
    async with deployment.session.get(url, headers={"Range": "bytes=100-"}) as response:
        assert (response.status, await response.read()) == (206, data[100:])
    for value in (f"bytes={len(data)}-", "bytes=5-2", "pages=1", "bytes=" + "9" * 5000 + "-"):
        async with deployment.session.get(url, headers={"Range": value}) as response:
            assert (response.status, (await response.json())["error"]) == (416, "bad_range")


@pytest.mark.parametrize(
    ("queued_count", "paths", "expected_count"),
    [
        (2, ["/v1/status", "/v1/turnout", "/v1/status"], 2),
        (2, ["/v1/ledger"], 0),
        (1, ["/v1/status"], 0),
    ],
)
async def test_only_the_first_requests_of_a_status_page_skip_a_long_queue(
    deployment, monkeypatch, queued_count, paths, expected_count
):
    await deployment.open_election()
    waiters = block_scheduler(monkeypatch)
    monkeypatch.setattr(reader_budget, "LONG_QUEUE_LENGTH", 2)
    streams = [await deployment.open_stream() for _ in range(queued_count + 1)]
    for _, writer in streams[1:]:
        writer.write(LEDGER_REQUEST)
    await wait_until(lambda: len(waiters) == queued_count)
    reader, writer = streams[0]
    writer.write("".join(f"GET {path} HTTP/1.1\r\nHost: s\r\n\r\n" for path in paths).encode())
    await wait_until(lambda: len(waiters) == queued_count + 1)
    for _ in range(expected_count):
        await asyncio.wait_for(reader.readuntil(b"HTTP/1.1 200"), TIMEOUT_S)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(reader.readuntil(b"HTTP/1.1 "), 0.1)
    for _, writer in streams:
        writer.transport.abort()
