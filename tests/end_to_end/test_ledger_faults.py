"""Recovery, a malicious replica and a slow disk, on real processes."""

import asyncio
import shutil
import time

import pytest

from ruvera.client.api import ApiClient
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import try_request
from tests.admin.server_launcher import set_clock
from tests.end_to_end.commands import run_ruvera
from tests.end_to_end.deposits import MAX_PENDING_COUNT, cast_until_counted
from tests.end_to_end.faulty_server import FaultyCluster
from tests.end_to_end.harness import extend_python_path

VOTER_COUNT = 24
ROLL_SIZE = VOTER_COUNT + MAX_PENDING_COUNT
EXPECTED_COUNTS = (16 + MAX_PENDING_COUNT, 8)
VOTING_PERIOD_S = 30
TIMEOUT_S = 180


@pytest.fixture(autouse=True)
def prepare_server_environment(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_clock(time.time())
    with extend_python_path():
        yield


async def cast_ballots(cluster):
    choices = {index: int(index % 3 == 0) for index in range(VOTER_COUNT)}
    assert all(result.receipt for result in await cast_until_counted(cluster, choices, VOTER_COUNT))


async def wait_for_response(request, predicate=lambda _: True):
    async with asyncio.timeout(TIMEOUT_S):
        while (response := await try_request(request())) is None or not predicate(response):
            await asyncio.sleep(0.2)
    return response


async def export_and_verify(cluster):
    """Require the exact result, and return the output of `ruvera verify`."""
    async with ApiClient(cluster.manifest) as api:
        assert tuple((await wait_for_response(api.get_result)).counts) == EXPECTED_COUNTS
    run_ruvera(cluster.directory, "export --election election --output record")
    return run_ruvera(cluster.directory, "verify record")


async def find_follower(cluster):
    async with ApiClient(cluster.manifest) as api:
        status = await wait_for_response(api.get_status, lambda item: item.leader_index is not None)
    return (status.leader_index + 1) % len(cluster.servers)


async def test_five_of_eight_servers_obtain_the_result_only_after_recover(tmp_path):
    async with LocalCluster(tmp_path, server_count=8, roll_size=ROLL_SIZE) as cluster:
        await cluster.start(time.time(), time.time() + VOTING_PERIOD_S)
        await cluster.wait_until_open()
        await cast_ballots(cluster)
        for server in cluster.servers[4:]:
            await server.kill()
        for server in cluster.servers[5:]:
            shutil.rmtree(server.data_directory)
        for server in cluster.servers[4:7]:
            await server.start()
        async with ApiClient(cluster.manifest) as api:
            await wait_for_response(
                api.get_status, lambda item: "7 are reachable, 5 with data" in str(item.blockers)
            )
        for server in cluster.servers[5:7]:
            await server.kill()
        for server in cluster.servers[:5]:
            directories = f"--keys {server.key_directory} --data {server.data_directory}"
            command = f"recover --election election {directories} --yes"
            assert "in use" in run_ruvera(tmp_path, command, expected_exit_code=1)
            await server.kill()
            assert "Consent recorded" in run_ruvera(tmp_path, command)
            await server.start()
        output = await export_and_verify(cluster)
    assert ", ".join(server.name for server in cluster.manifest.servers[:5]) in output


async def test_result_is_exact_with_one_malicious_replica(tmp_path):
    async with FaultyCluster(tmp_path, server_count=5, roll_size=ROLL_SIZE) as cluster:
        # The malicious server can delay the deposits for the whole of a short grace.
        await cluster.start(time.time(), time.time() + VOTING_PERIOD_S, DEFAULT_GRACE_S)
        await cluster.wait_until_open()
        malicious_index = await find_follower(cluster)
        cluster.set_fault(malicious_index, "malicious")
        await cast_ballots(cluster)
        set_clock(time.time() + 2 * 3600)  # After the grace and its longest pause.
        await export_and_verify(cluster)
        honest_servers = [s for i, s in enumerate(cluster.servers) if i != malicious_index]
        assert [server.describe_crash() for server in honest_servers] == [None] * 4
        assert any("signature is invalid" in s.log_path.read_text() for s in honest_servers)


async def test_status_names_a_follower_with_a_slow_disk(tmp_path):
    async with FaultyCluster(tmp_path, server_count=5, roll_size=ROLL_SIZE) as cluster:
        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        slow_index = await find_follower(cluster)
        cluster.set_fault(slow_index, "slow_disk")
        await cast_ballots(cluster)

        async def get_any_status():
            async with ApiClient(cluster.manifest) as api:
                return await api.get_status()

        await wait_for_response(get_any_status, lambda s: s.list_servers()[slow_index].is_lagging)
        await wait_for_response(get_any_status, lambda s: "slow disk" in str(s.blockers))
