"""The worker pool with real processes: each job has one result, whatever happens to a worker."""

import asyncio
import operator
import os
import resource
import signal
import subprocess
import sys
import time
from contextlib import asynccontextmanager
from functools import partial, wraps
from types import SimpleNamespace

import pytest
import uvloop

from ruvera.crypto.group import Point
from ruvera.election.manifest import encode_manifest
from ruvera.errors import VerificationError
from ruvera.server import worker_pool, worker_supervisor
from ruvera.server.job_encoding import encode_frame
from ruvera.server.worker_pool import WorkerPool, compute_default_worker_count
from tests.server.support import is_running
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 10).manifest
TIMEOUT_S = 60


def run_in_event_loop(test):
    return wraps(test)(lambda **fixtures: uvloop.run(asyncio.wait_for(test(**fixtures), TIMEOUT_S)))


@asynccontextmanager
async def start_pool(worker_count):
    pool = WorkerPool()
    pool.start_workers(MANIFEST, worker_count)
    try:
        await wait_until(lambda: pool.ready_count == worker_count)
        yield pool
    finally:
        await pool.stop_workers()


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.01)


def submit_job(pool, job):
    """Return the future of the result. A second result would abort the process."""
    future = asyncio.get_running_loop().create_future()
    pool.submit_job(job, future.set_result)
    return future


@pytest.mark.parametrize("worker_count", [0, 2])
@run_in_event_loop
async def test_results_and_verification_errors_arrive_after_the_call(worker_count):
    async with start_pool(worker_count) as pool:
        jobs = (
            partial(eval, "__import__('os').getpid()" + " " * worker_pool.FULL_BATCH_BYTES, {}),
            os.getpid,
            partial(Point.decode, b""),
            partial(encode_manifest, MANIFEST),
        )
        futures = [submit_job(pool, job) for job in jobs]
        assert not any(future.done() for future in futures)
        *process_ids, error, encoded_manifest = await asyncio.gather(*futures)
    assert len(set(process_ids) - {os.getpid()}) == worker_count
    assert isinstance(error, VerificationError)
    assert "point has 0 bytes" in str(error)
    assert encoded_manifest == encode_manifest(MANIFEST)
    assert not any(map(is_running, set(process_ids) - {os.getpid()}))


@run_in_event_loop
async def test_the_small_jobs_of_one_iteration_share_a_frame(monkeypatch):
    frames, send_frame = [], worker_supervisor.Worker.send_frame

    def record_frame(worker, frame):
        frames.append(frame)
        send_frame(worker, frame)

    async with start_pool(2) as pool:
        monkeypatch.setattr(worker_supervisor.Worker, "send_frame", record_frame)
        shared = [bytes(1000)]
        futures = [submit_job(pool, partial(operator.mul, shared, index)) for index in range(20)]
        assert await asyncio.gather(*futures) == [shared * index for index in range(20)]
    assert len(frames) == 1


def test_a_frame_names_the_manifest_by_its_digest():
    assert len(encode_frame(MANIFEST)) < 128


@pytest.mark.parametrize("should_kill", [True, False], ids=["crash", "hang"])
@run_in_event_loop
async def test_the_jobs_of_a_failed_worker_run_again_and_it_is_replaced(should_kill, monkeypatch):
    monkeypatch.setattr(worker_supervisor, "MIN_RESTART_DELAY_S", 0.01)
    async with start_pool(2) as pool:
        process_id = await submit_job(pool, os.getpid)
        os.kill(process_id, signal.SIGSTOP)
        futures = []
        for index in range(20):
            futures.append(submit_job(pool, partial(pow, index, 2)))
            if index % 3 == 0:
                await asyncio.sleep(0)  # The next job starts a batch.
        if should_kill:
            os.kill(process_id, signal.SIGKILL)
        assert await asyncio.gather(*futures) == [index**2 for index in range(20)]
        await wait_until(lambda: pool.failure_count and pool.ready_count == 2)
        assert not is_running(process_id)


@run_in_event_loop
async def test_neither_a_long_job_nor_a_stall_of_the_server_ends_a_worker():
    timeout_s = (worker_supervisor.MAX_SILENT_CHECK_COUNT + 2) * worker_supervisor.CHECK_INTERVAL_S
    busy_loop = f"import time; end_s = time.time() + {timeout_s}\nwhile time.time() < end_s: pass"
    async with start_pool(1) as pool:
        await submit_job(pool, partial(exec, busy_loop, {}))
        future = submit_job(pool, os.getpid)
        time.sleep(timeout_s)
        assert await future != os.getpid()
        assert pool.failure_count == 0


@run_in_event_loop
async def test_a_job_that_ends_its_worker_runs_on_the_event_loop():
    async with start_pool(2) as pool:
        job = partial(eval, f"1 / (__import__('os').getpid() == {os.getpid()})", {})
        assert await submit_job(pool, job) == 1
        await wait_until(lambda: pool.failure_count)
        assert await submit_job(pool, os.getpid) != os.getpid()


@run_in_event_loop
async def test_jobs_do_not_wait_for_a_worker_that_cannot_start(monkeypatch):
    monkeypatch.setattr(worker_pool, "WORKER_MODULE", "ruvera.server.missing_module")
    pool = WorkerPool()
    pool.start_workers(MANIFEST, 1)
    assert await submit_job(pool, os.getpid) == os.getpid()
    await wait_until(lambda: pool.failure_count)
    assert await submit_job(pool, os.getpid) == os.getpid()
    await pool.stop_workers()


@run_in_event_loop
async def test_a_full_queue_reports_its_delay_and_leaves_jobs_to_the_event_loop(monkeypatch):
    monkeypatch.setattr(worker_supervisor, "CHECK_INTERVAL_S", TIMEOUT_S)
    async with start_pool(1) as pool:
        process_id = await submit_job(pool, os.getpid)
        os.kill(process_id, signal.SIGSTOP)
        futures = [submit_job(pool, os.getpid)]
        await asyncio.sleep(0)  # The others wait in a second batch.
        futures += [
            submit_job(pool, os.getpid) for _ in range(worker_pool.MAX_QUEUED_JOB_COUNT - 1)
        ]
        assert await submit_job(pool, os.getpid) == os.getpid()
        await asyncio.sleep(0.11)
        assert pool.get_queue_delay_s() >= 0.1
        os.kill(process_id, signal.SIGCONT)
        assert set(await asyncio.gather(*futures)) == {process_id}
        assert pool.get_queue_delay_s() == 0
        assert pool.cpu_s > 0
        assert pool.peak_rss_bytes > 10**7


@run_in_event_loop
async def test_a_worker_has_no_core_dump_no_log_and_no_file_of_its_server(tmp_path):
    with (tmp_path / "key").open("w"):
        async with start_pool(1) as pool:
            assert await submit_job(pool, partial(resource.getrlimit, resource.RLIMIT_CORE)) == (
                0,
                0,
            )
            get_dumpable = partial(eval, "__import__('ctypes').CDLL(None).prctl(3)", {})
            assert await submit_job(pool, get_dumpable) == 0
            paths = "[f'/dev/fd/{index}' for index in range(1, 99)]"
            list_files = f"[*map(os.readlink, filter(os.path.exists, {paths}))]"
            job = partial(eval, f"(lambda os: {list_files})(__import__('os'))", {})
            assert await submit_job(pool, job) == [os.devnull] * 2


@run_in_event_loop
async def test_a_worker_leaves_signals_of_the_process_group_to_its_server():
    async with start_pool(1) as pool:
        process_id = await submit_job(pool, os.getpid)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            os.kill(process_id, signal_number)
        assert await submit_job(pool, os.getpid) == process_id


PARENT_SCRIPT = """
import asyncio, os, sys
from ruvera.election.manifest import decode_manifest
from ruvera.server.worker_pool import WorkerPool

async def main():
    pool = WorkerPool()
    pool.start_workers(decode_manifest(sys.argv[1].encode()), 1)
    while not pool.ready_count:
        await asyncio.sleep(0.01)
    pool.submit_job(os.getpid, lambda process_id: print(process_id, flush=True))
    await asyncio.sleep(60)

asyncio.run(main())
"""


def test_a_paused_worker_ends_with_its_killed_server():
    command = [sys.executable, "-c", PARENT_SCRIPT, encode_manifest(MANIFEST).decode()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as parent:
        process_id = int(parent.stdout.readline())
        os.kill(process_id, signal.SIGSTOP)
        parent.kill()
    deadline_s = time.monotonic() + TIMEOUT_S
    while is_running(process_id):
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


@pytest.mark.parametrize(
    ("hosts", "core_count", "expected_count"),
    [
        (["a.example", "b.example"], 1, 0),
        (["a.example", "b.example"], 4, 3),
        (["192.0.2.1", "192.0.2.2"], 64, worker_pool.MAX_DEFAULT_WORKER_COUNT),
        (["a.example"] * 200, 32, 0),
        (["127.0.0.2", "127.0.0.3"], 32, 0),
    ],
)
def test_the_default_uses_the_cores_of_an_unshared_machine(
    hosts, core_count, expected_count, monkeypatch
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(core_count))
    manifest = SimpleNamespace(servers=[SimpleNamespace(host=host) for host in hosts])
    assert compute_default_worker_count(manifest, 0) == expected_count
