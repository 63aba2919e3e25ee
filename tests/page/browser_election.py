"""A real local election that the browser tests in web/ control through stdin and stdout.

Each input line is the JSON array [method of Controller, *arguments], and each output line is
the JSON result. The election ends with stdin.
"""

import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path
from unittest.mock import patch

import msgspec

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.transport import Connection, open_websocket
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import format_code
from ruvera.election.manifest import ServerInfo
from ruvera.page import local_server
from ruvera.simulator.local_cluster import LocalCluster

ROLL_SIZE = 400


class Controller:
    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._replacements: dict[str, list | None] = {}

    async def cast_ballots(self, voter_indexes: list[int], choice: int) -> list[str]:
        """Vote with Python devices, and return the reason of each result."""
        manifest = self._cluster.manifest
        async with ApiClient(manifest) as api:
            key = await api.get_election_key()
        clients = [
            VoterClient(manifest, key, self._cluster.get_credential(index), MemoryStateStore())
            for index in voter_indexes
        ]
        results = await asyncio.gather(*(client.cast(choice) for client in clients))
        return [result.reason for result in results]

    async def list_subtotals(self) -> list[list[int]]:
        async with ApiClient(self._cluster.manifest) as api:
            return [subtotal.voter_indexes async for subtotal in api.iterate_subtotals()]

    async def kill_server(self, server_index: int) -> None:
        await self._cluster.servers[server_index].kill()

    async def set_paused(self, server_index: int, is_paused: bool) -> None:
        self._cluster.servers[server_index].set_paused(is_paused)

    async def replace_frames(self, replacements: dict[str, list | None]) -> None:
        """Make the local site send `replacements[tag]` instead of each server frame with `tag`.

        None makes the connection silent from that frame on.
        """
        self._replacements = replacements

    async def open_intercepted_websocket(self, server: ServerInfo) -> Connection:
        connection = await open_websocket(server)
        receive_original = connection.receive

        async def receive_replaced() -> bytes:
            frame = await receive_original()
            tag = msgspec.msgpack.decode(frame)[0]
            if tag not in self._replacements:
                return frame
            if self._replacements[tag] is None:
                await asyncio.Event().wait()
            return msgspec.msgpack.encode(self._replacements[tag])

        connection.receive = receive_replaced
        return connection


async def run_election(
    directory: Path, server_count: int, option_count: int, duration_s: int
) -> None:
    async with LocalCluster(directory, server_count, ROLL_SIZE, option_count) as cluster:
        await cluster.start(int(time.time()), int(time.time()) + duration_s)
        await cluster.wait_until_open()
        controller = Controller(cluster)
        with patch.object(local_server, "open_websocket", controller.open_intercepted_websocket):
            async with local_server.serve_local_site(cluster.manifest) as site_url:
                description = {
                    "siteUrl": site_url,
                    "directory": str(directory),
                    "electionDirectory": str(cluster.election_directory),
                    "codes": [format_code(cluster.get_credential(i)) for i in range(ROLL_SIZE)],
                }
                print(json.dumps(description), flush=True)
                while line := await asyncio.to_thread(sys.stdin.readline):
                    method, *arguments = json.loads(line)
                    print(json.dumps(await getattr(controller, method)(*arguments)), flush=True)
        assert [server.describe_crash() for server in cluster.servers] == [None] * server_count


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="ruvera-browser-") as temporary_directory:
        asyncio.run(run_election(Path(temporary_directory), *map(int, sys.argv[1:])))
