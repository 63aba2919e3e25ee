"""`ruvera mirror` repairs the loss of all servers' data, on real processes."""

import asyncio
import json
import shutil
import signal
import time

import pytest

from ruvera.client.api import ApiClient
from ruvera.simulator.monitor import try_request
from tests.admin.server_launcher import set_clock
from tests.end_to_end.commands import run_ruvera, start_ruvera, wait_for_output
from tests.end_to_end.deposits import MAX_PENDING_COUNT, cast_until_counted
from tests.end_to_end.faulty_server import FaultyCluster
from tests.end_to_end.harness import extend_python_path

VOTER_COUNT = 20
ROLL_SIZE = VOTER_COUNT + MAX_PENDING_COUNT
VOTING_PERIOD_S = 3600
TIMEOUT_S = 180
MIRROR_COMMAND = "mirror --election election --data mirror"


async def wait_for_mirror(directory, **expected_fields):
    """Return the first status with `expected_fields` that is written after this call."""
    path = directory / "mirror/status.json"
    path.unlink(missing_ok=True)
    async with asyncio.timeout(TIMEOUT_S):
        while not (
            path.exists()
            and expected_fields.items() <= (status := json.loads(path.read_text())).items()
        ):
            await asyncio.sleep(0.1)
    return status


async def wait_for_mirrored_ballots(cluster, directory):
    """Wait until the mirror has exactly the servers' ballots, at least VOTER_COUNT of them."""
    async with asyncio.timeout(TIMEOUT_S), ApiClient(cluster.manifest) as api:
        while True:
            count = (await wait_for_mirror(directory, missing_evidence_count=0))["ballot_count"]
            if VOTER_COUNT <= count == (await api.get_status()).ballot_count:
                return


async def cast_ballots(cluster):
    results = await cast_until_counted(cluster, dict.fromkeys(range(VOTER_COUNT), 1), VOTER_COUNT)
    assert all(result.receipt for result in results)


async def wait_for_result(cluster):
    async with asyncio.timeout(TIMEOUT_S), ApiClient(cluster.manifest) as api:
        while await try_request(api.get_result()) is None:
            await asyncio.sleep(0.2)


def copy_directories(source, target):
    for name in ("data", "prepared"):
        shutil.rmtree(target / name, ignore_errors=True)
        shutil.copytree(source / name, target / name)


async def kill_processes(cluster):
    """Kill the trustees too, since each is also a mirror."""
    for process in cluster.processes:
        await process.kill()


async def start_processes(processes):
    for process in processes:
        await process.start()


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_clock(time.time())
    with extend_python_path():
        async with FaultyCluster(tmp_path, server_count=3, roll_size=ROLL_SIZE) as cluster:
            await cluster.start(time.time(), time.time() + VOTING_PERIOD_S)
            await cluster.wait_until_open()
            yield cluster


async def test_snapshots_of_all_machines_lose_no_receipt(cluster, tmp_path):
    with start_ruvera(tmp_path, MIRROR_COMMAND):
        await wait_for_mirror(tmp_path, reachable_server_count=3, problem=None)
        assert "in use" in run_ruvera(tmp_path, MIRROR_COMMAND, expected_exit_code=1)
    await kill_processes(cluster)
    copy_directories(tmp_path, tmp_path / "backup")
    with start_ruvera(tmp_path, MIRROR_COMMAND) as mirror:
        await start_processes(cluster.processes)
        await cluster.wait_until_open()
        await cast_ballots(cluster)
        await wait_for_mirrored_ballots(cluster, tmp_path)
        await kill_processes(cluster)
        copy_directories(tmp_path / "backup", tmp_path)
        await start_processes(cluster.servers)
        await cluster.wait_until_open()
        async with ApiClient(cluster.manifest) as api:
            assert all([await api.get_receipt(index) for index in range(VOTER_COUNT)])
        run_ruvera(tmp_path, "export --election election --output record --without-result")
        mirror.send_signal(signal.SIGTERM)
        assert "Holding" in wait_for_output(mirror)


async def test_key_directories_and_a_mirror_yield_the_whole_record(cluster, tmp_path):
    with start_ruvera(tmp_path, MIRROR_COMMAND):
        await cast_ballots(cluster)
        set_clock(time.time() + 3 * VOTING_PERIOD_S)
        await wait_for_mirror(tmp_path, has_result=True, missing_evidence_count=0)
        await kill_processes(cluster)
        for server in cluster.servers:
            shutil.rmtree(server.data_directory)
            directories = f"--keys {server.key_directory} --data {server.data_directory}"
            run_ruvera(tmp_path, f"recover --election election {directories} --yes")
        await start_processes(cluster.servers)
        await wait_for_result(cluster)
        run_ruvera(tmp_path, "export --election election --output record")
    run_ruvera(tmp_path, "export --election election --data mirror --output mirror-record")
    for name in ("record", "mirror-record"):
        assert f"{ROLL_SIZE} ballots" in run_ruvera(tmp_path, f"verify {name}")


async def test_mirror_that_stopped_after_the_result_yields_a_record_without_a_defect(
    cluster, tmp_path
):
    """K812. The restart adds entries, which the saved checkpoint covers."""
    with start_ruvera(tmp_path, MIRROR_COMMAND):
        await cast_ballots(cluster)
        set_clock(time.time() + 3 * VOTING_PERIOD_S)
        mirror_status = await wait_for_mirror(tmp_path, has_result=True, missing_evidence_count=0)
    await kill_processes(cluster)
    await start_processes(cluster.servers)
    await wait_for_result(cluster)
    run_ruvera(tmp_path, "result --election election")
    (path,) = tmp_path.glob("checkpoint-*.json")
    assert json.loads(path.read_text())["size"] > mirror_status["ledger_size"]
    run_ruvera(tmp_path, "export --election election --data mirror --output record")
    run_ruvera(tmp_path, "verify record")
