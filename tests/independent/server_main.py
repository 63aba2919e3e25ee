"""The production server with faults that JSON commands on stdin switch on and off."""

import asyncio
import json
import sys
import time
from pathlib import Path
from unittest.mock import patch

from ruvera.consensus import log
from ruvera.errors import VerificationError
from ruvera.node.node import TallyNode
from ruvera.runtime import call_periodically
from ruvera.server import process
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.sockets import create_listening_socket
from ruvera.simulator.processes import exit_with_parent
from tests.independent.malicious_server import MaliciousServer
from tests.support import malicious_server as attacks

settings = {}


class FaultyTransport(PeerTransport):
    """Drops the frames to `dropped_peers` silently, and has no connection to `refused_peers`."""

    malicious_server = None

    def start(self, listening_socket, on_frame):
        super().start(listening_socket, on_frame)
        loop = asyncio.get_running_loop()
        exit_with_parent(lambda line: loop.call_soon_threadsafe(self._apply_settings, line))

    def send(self, receiver_index, payload):
        if receiver_index not in settings["dropped_peers"]:
            for frame in self.malicious_server.rewrite_frame(receiver_index, payload):
                super().send(receiver_index, frame)

    def register_connection(self, peer_index, connection):
        if peer_index in settings["refused_peers"]:
            raise VerificationError(f"the scenario disconnects server {peer_index}")
        super().register_connection(peer_index, connection)

    async def _dial_peer(self, peer_index):
        if peer_index not in settings["refused_peers"]:
            await super()._dial_peer(peer_index)

    def _apply_settings(self, line):
        settings.update(json.loads(line))
        for peer_index in self._links.keys() & settings["refused_peers"]:
            for connection in list(self._links[peer_index].connections):
                connection.transport.abort()


def create_attacker(runtime, storage, manifest, roll, identity, key_store):
    """Return a node that runs the simulation's attacks once it has the behavior `every_attack`."""
    coalition = attacks.Coalition({runtime.server_index: identity.signing_key}, set())
    arguments = (storage, manifest, roll, identity, key_store)

    def poll_behaviors():
        if "every_attack" in settings["behaviors"]:
            coalition.attacks.update(attacks.ALL_ATTACKS)

    call_periodically(runtime, 0.1, poll_behaviors)
    return attacks.MaliciousServer(runtime, coalition, lambda r: TallyNode(r, *arguments)).node


def create_node(*arguments):
    node = (create_attacker if settings.get("has_every_attack") else TallyNode)(*arguments)
    FaultyTransport.malicious_server = MaliciousServer(node.context, lambda: settings["behaviors"])
    return node


def bind_port(host, port):
    """Bind the substitute of `port`, if any: a duplicate process needs ports of its own."""
    return create_listening_socket(host, settings["ports"].get(str(port), port))


def main():
    *directories, host, initial_settings = sys.argv[1:]
    settings.update(json.loads(initial_settings))
    options = process.ServerOptions(
        *map(Path, directories), host, worker_count=settings.get("worker_count")
    )
    snapshot_interval = settings.get("snapshot_interval", log.SNAPSHOT_INTERVAL_ENTRIES)
    get_true_time_s = time.time
    with (
        patch("time.time", lambda: get_true_time_s() + settings["clock_offset_s"]),
        patch.multiple(process, TallyNode=create_node, create_listening_socket=bind_port),
        patch.object(log, "SNAPSHOT_INTERVAL_ENTRIES", snapshot_interval),
    ):
        process.run_server(options, FaultyTransport)


if __name__ == "__main__":
    main()
