"""Mock connections to gateways, in virtual time."""

import asyncio
import selectors
import threading
from dataclasses import dataclass, field
from itertools import pairwise
from random import Random

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.state_writer import WRITER_THREAD_NAME
from ruvera.client.voter import VoterClient
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.serialization import encode
from tests.support.clusters import (
    create_receipt,
)

NEVER_S = 10_000


class VirtualTimeSelector(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout=None):
        writers = [thread for thread in threading.enumerate() if thread.name == WRITER_THREAD_NAME]
        for thread in writers:
            thread.join()
        if events := super().select(0):  # A write has ended.
            return events
        self.now_s += timeout
        return []


@dataclass
class MockConnection:
    """Delivers each of `script` after one round trip, and then stays silent."""

    script: list
    round_trip_s: float = 0.07
    connect_error: OSError | None = None
    sent: list = field(default_factory=list)
    is_open: bool = False
    start_s: float = 0.0

    async def send(self, frame):
        self.sent.append(frames.decode_device_frame(frame))

    async def receive(self):
        await asyncio.sleep(self.round_trip_s if self.script else NEVER_S)
        if isinstance(self.script[0], OSError):
            raise self.script[0]
        return encode(self.script.pop(0))

    async def close(self):
        self.is_open = False


class RecentDealer(Device):
    """Accepts one server's receipt, as a device does that has just dealt in its cluster."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._tracker._confirm_receipt = lambda _details: True


class MockNetwork:
    """Runs casts from region 0. The ledger already counts the voter, so `counted` ends a cast."""

    def __init__(self, ledger, device_class=RecentDealer):
        self.ledger = ledger
        self.device_class = device_class
        self.counted = frames.Counted(create_receipt(ledger, 0))
        self.connections = []
        self.clock = VirtualTimeSelector()

    def run_coroutine(self, coroutine):
        loop = asyncio.SelectorEventLoop(self.clock)
        loop.time = lambda: self.clock.now_s
        try:
            return loop.run_until_complete(coroutine)
        finally:
            assert not asyncio.all_tasks(loop)
            assert not any(connection.is_open for connection in self.connections)
            loop.close()

    def create_client(self, create_connection, store=None, has_key=True, **options):
        async def open_connection(server):
            connection = create_connection(server)
            connection.start_s = self.clock.now_s
            self.connections.append(connection)
            if connection.connect_error:
                raise connection.connect_error
            await asyncio.sleep(2 * connection.round_trip_s)
            connection.is_open = True
            return connection

        ledger = self.ledger
        election_key = ledger.state.election_key if has_key else None
        voter = (ledger.manifest, election_key, ledger.election.credentials[0])
        options["wall_clock"] = lambda: self.clock.now_s
        options["device_class"] = self.device_class
        store = store or MemoryStateStore()
        return VoterClient(
            *voter, store, region=0, connector=open_connection, rng=Random(0), **options
        )

    def cast_ballot(self, create_connection, store=None):
        return self.run_coroutine(self.create_client(create_connection, store).cast(0))

    def compute_intervals_s(self):
        return [later.start_s - earlier.start_s for earlier, later in pairwise(self.connections)]
