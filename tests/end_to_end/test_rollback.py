"""All servers return from snapshots of both their directories, on real processes."""

import asyncio
import json
import shutil
import time

import pytest

from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.receipt import encode_receipt
from ruvera.simulator.monitor import try_request
from tests.admin.server_launcher import set_clock
from tests.end_to_end.commands import run_ruvera
from tests.end_to_end.deposits import MAX_PENDING_COUNT, cast_until_counted
from tests.end_to_end.faulty_server import FaultyCluster
from tests.end_to_end.harness import extend_python_path

VOTER_COUNT = 24
ROLL_SIZE = VOTER_COUNT + 2 * MAX_PENDING_COUNT
TIMEOUT_S = 180
OPTIONS = "--election election"


@pytest.fixture(autouse=True)
def prepare_server_environment(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_clock(time.time())
    with extend_python_path():
        yield


async def cast_ballots(cluster, indexes, stores, first_later_index):
    results = await cast_until_counted(
        cluster, dict.fromkeys(indexes, 0), first_later_index, stores
    )
    return [item.receipt for item in results]


async def wait_for_status(cluster, predicate):
    async with asyncio.timeout(TIMEOUT_S):
        for index in range(len(cluster.servers)):
            async with ApiClient(cluster.manifest, index) as api:
                while not ((status := await try_request(api.get_status())) and predicate(status)):
                    await asyncio.sleep(0.1)


async def restart_servers(cluster, change_server):
    for server in cluster.servers:
        await server.kill()
    for server in cluster.servers:
        change_server(server)
    await asyncio.gather(*(server.start() for server in cluster.servers))
    await wait_for_status(cluster, lambda status: status.has_quorum)


def create_snapshot(server):
    for directory in (server.key_directory, server.data_directory):
        shutil.copytree(directory, f"{directory}.snapshot")


def restore_snapshot(server):
    for directory in (server.key_directory, server.data_directory):
        shutil.rmtree(directory)
        shutil.copytree(f"{directory}.snapshot", directory)


async def test_each_reporter_exposes_a_rollback_and_the_certificate_lists_it(tmp_path):
    def consent_to_recovery(server):
        directories = f"--keys {server.key_directory} --data {server.data_directory}"
        run_ruvera(tmp_path, f"recover {OPTIONS} {directories} --without-trustees --yes")

    def is_reported(status):
        return [item.code for item in status.blocker_details] == ["rollback"]

    stores = {index: MemoryStateStore() for index in range(VOTER_COUNT)}
    async with FaultyCluster(tmp_path, server_count=5, roll_size=ROLL_SIZE) as cluster:
        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        await cast_ballots(cluster, range(12), stores, VOTER_COUNT)
        await restart_servers(cluster, create_snapshot)
        receipts = await cast_ballots(
            cluster, range(12, VOTER_COUNT), stores, ROLL_SIZE - MAX_PENDING_COUNT
        )
        for trustee in cluster.trustees:  # A running trustee would repair each rollback.
            await trustee.kill()
        (tmp_path / "receipt.json").write_bytes(encode_receipt(receipts[0]))
        run_ruvera(tmp_path, f"status {OPTIONS}")

        await restart_servers(cluster, restore_snapshot)
        assert "ruvera recover" in run_ruvera(tmp_path, f"status {OPTIONS}", 3)
        await wait_for_status(cluster, is_reported)

        await restart_servers(cluster, restore_snapshot)
        assert "now reported" in run_ruvera(tmp_path, f"receipt {OPTIONS} receipt.json", 1)
        await wait_for_status(cluster, is_reported)

        await restart_servers(cluster, restore_snapshot)
        client = VoterClient(cluster.manifest, None, cluster.get_credential(12), stores[12])
        cast = asyncio.ensure_future(client.cast(0))
        await wait_for_status(cluster, is_reported)
        cast.cancel()
        async with ApiClient(cluster.manifest) as api:
            with pytest.raises(UnreachableError, match="lost committed entries"):
                await api.get_bytes("/readyz")
            assert b'ruvera_condition{code="rollback"} 1' in await api.get_bytes("/metrics")

        await restart_servers(cluster, consent_to_recovery)
        assert "Rollback: 1" in run_ruvera(tmp_path, f"status {OPTIONS}")
        assert "a recovery has dropped" in run_ruvera(
            tmp_path, f"receipt {OPTIONS} receipt.json", 1
        )
        for trustee in cluster.trustees:  # Without their disks, they count only the kept reserve.
            shutil.rmtree(trustee.data_directory)
            await trustee.start()
        set_clock(time.time() + 3 * 3600)
        await wait_for_status(cluster, lambda status: status.phase == "decrypted")
        assert "may be missing" in run_ruvera(tmp_path, f"result {OPTIONS}")
        run_ruvera(tmp_path, f"export {OPTIONS} --output record")
    assert "rolled back" in run_ruvera(tmp_path, "certificate record --output certificate")
    certificate = json.loads((tmp_path / "certificate" / "certificate.json").read_bytes())
    assert [item["is_recovered"] for item in certificate["rollbacks"]] == [True]
    assert "rolled back" in (tmp_path / "certificate" / "certificate.html").read_text()
