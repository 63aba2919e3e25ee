"""Operators follow the steps of docs/operator-guide.md#rollback literally, on real processes."""

import asyncio
import json
import re
import shutil
import time
from pathlib import Path

import pytest

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.simulator.monitor import try_request
from tests.admin.server_launcher import set_clock
from tests.end_to_end.commands import run_ruvera, start_ruvera
from tests.end_to_end.faulty_server import FaultyCluster
from tests.end_to_end.harness import extend_python_path
from tests.support.branch_choice import CHOICE_PREFIX, parse_branches

GUIDE_PATH = Path(__file__).parents[2] / "docs/operator-guide.md"
VOTER_COUNT = 60
TIMEOUT_S = 180
MIRROR_COMMAND = "mirror --election election --data mirror"


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_clock(time.time())
    with extend_python_path():
        async with FaultyCluster(tmp_path, server_count=3, roll_size=VOTER_COUNT) as cluster:
            await cluster.start(time.time(), time.time() + 3600)
            await cluster.wait_until_open()
            yield cluster


def run_guide_command(cluster, heading, root=b"", options=""):
    """Run the `ruvera recover` command under `heading` on each server."""
    section = GUIDE_PATH.read_text().partition(f"### {heading}\n")[2]
    command = re.search(r"runuser -u ruvera -- ruvera (recover .*)", section)[1]
    for server in cluster.servers:
        arguments = (
            command.replace("/etc/ruvera/election", "election")
            .replace("/etc/ruvera/keys", str(server.key_directory))
            .replace("/var/lib/ruvera", str(server.data_directory))
            .replace("ROOT", root.hex())
        )
        run_ruvera(cluster.directory, f"{arguments} {options} --yes")


async def wait_for_status(cluster, predicate):
    async with asyncio.timeout(TIMEOUT_S):
        for index in range(len(cluster.servers)):
            async with ApiClient(cluster.manifest, index) as api:
                while not ((status := await try_request(api.get_status())) and predicate(status)):
                    await asyncio.sleep(0.2)
    return status


async def wait_for_mirror(predicate):
    path = Path("mirror/status.json")
    async with asyncio.timeout(TIMEOUT_S):
        while not (path.exists() and predicate(json.loads(path.read_text()))):
            await asyncio.sleep(0.2)


async def count_ballots(cluster):
    """Cast until some ballots have receipts, which the mirror holds."""
    clients = [
        VoterClient(cluster.manifest, None, cluster.get_credential(index), MemoryStateStore())
        for index in range(VOTER_COUNT)
    ]
    tasks = [asyncio.ensure_future(client.cast(0)) for client in clients]
    done, _ = await asyncio.wait(tasks, timeout=TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED)
    receipt = done.pop().result().receipt
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await wait_for_mirror(lambda status: status["ledger_size"] > receipt.entry.index)
    return receipt


async def stop_processes(processes):
    for process in processes:
        await process.kill()


async def start_processes(processes):
    await asyncio.gather(*(process.start() for process in processes))


def list_directories(cluster):
    return [path for x in cluster.servers for path in (x.key_directory, x.data_directory)]


async def test_steps_return_to_the_mirror_while_the_trustees_hold_the_rolled_back_ledger(cluster):
    """K716."""
    directory, servers = cluster.directory, cluster.servers
    await stop_processes(servers)
    for path in list_directories(cluster):
        shutil.copytree(path, f"{path}.snapshot")
    await start_processes(servers)
    with start_ruvera(directory, MIRROR_COMMAND):
        receipt = await count_ballots(cluster)
    await stop_processes(cluster.processes)
    for path in list_directories(cluster):
        shutil.rmtree(path)
        shutil.copytree(f"{path}.snapshot", path)
    for trustee in cluster.trustees:
        shutil.rmtree(trustee.data_directory)
    await start_processes(cluster.processes)
    await cluster.wait_until_open()

    with start_ruvera(directory, MIRROR_COMMAND):  # Step 1.
        await wait_for_status(cluster, lambda status: status.rollback_count)
        await stop_processes(servers)  # Step 2. There are no newer directories for step 3.
        run_guide_command(cluster, "Recovery")  # Step 4.
        await start_processes(servers)
        await wait_for_status(cluster, lambda status: CHOICE_PREFIX in "".join(status.blockers))
        branches = parse_branches(run_ruvera(directory, "status --election election", 3))  # Step 5.

        kept = max(branches, key=lambda item: item.ballot_count)  # The steps of the choice.
        mirror_status = json.loads(Path("mirror/status.json").read_text())
        assert kept.root.hex() == mirror_status["ledger_root"]
        assert kept.ballot_count == mirror_status["ballot_count"] > 0
        assert kept.holders == ["a mirror"]
        assert any(item.has_holder("trustee") for item in branches)
        await stop_processes(servers)
        for server in servers:
            server.data_directory.rename(f"{server.data_directory}.replaced")
            server.data_directory.mkdir()
        options = "--discard-unavailable-commits --without-trustees"
        run_guide_command(cluster, "Choose a branch", kept.root, options)
        await start_processes(servers)

        status = await wait_for_status(cluster, lambda x: x.has_quorum and x.recovery_count)
        assert status.ballot_count == kept.ballot_count
        async with ApiClient(cluster.manifest) as api:
            assert (await api.get_receipt(receipt.voter_index)).entry.index == receipt.entry.index
        await wait_for_mirror(lambda item: item["ledger_size"] > kept.size)
        assert not json.loads(Path("mirror/status.json").read_text())["dropped_entry_count"]
