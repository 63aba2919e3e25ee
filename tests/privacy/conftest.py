"""A gateway under the test's control, with real clients connected to it over TLS."""

import asyncio
import socket
from functools import partial

import pytest
from aiohttp import web

from ruvera.client import failover, gateway_link
from ruvera.client.retry_policy import RetryPolicy
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.protocol.device_step import Step
from ruvera.protocol.upgrade import HELLO_HEADER, decode_hello_header
from ruvera.serialization import encode
from tests.privacy.typescript_voter import TypeScriptVoter, start_device_process
from tests.support.clusters import LocalVoter, create_open_ledger, start_voters
from tests.support.elections import HOST
from tests.support.https import start_https_server

SERVER_COUNT = 3


class NetworkVoter(LocalVoter):
    """A VoterClient, seen from its gateway. It refuses a frame by changing to another server."""

    def __init__(self, runner, websockets, caplog, ledger, voter_index):
        super().__init__(ledger, voter_index)
        self._runner, self._websockets, self._caplog = runner, websockets, caplog

    def cast_ballot(self, choice):
        ledger = self.ledger
        credential = ledger.election.credentials[self.voter_index]
        client = VoterClient(
            ledger.manifest,
            ledger.state.election_key,
            credential,
            MemoryStateStore(),
            rng=ledger.rng,
            wall_clock=lambda: self.wall_time_s,
        )
        self._cast = self._runner.get_loop().create_task(client.cast(choice))
        self._cast.add_done_callback(lambda _: self._websockets.put_nowait((None, None)))
        self._runner.run(self._accept_connection())

    def deliver_frame(self, frame):
        self.traffic.append(frame)
        self._caplog.clear()
        return self._runner.run(self._exchange_frames(frame))

    async def _accept_connection(self):
        self._websocket, hello = await self._websockets.get()
        if self._websocket is None:
            self.result = self._cast.result()
        else:
            self.apply_step(Step(frames=(hello,)))

    async def _exchange_frames(self, frame):
        await self._websocket.send_bytes(encode(frame))
        # The answer to this heartbeat marks the end of the replies to `frame`.
        await self._websocket.send_bytes(encode(frames.Waiting(30_000, is_reply_required=True)))
        replies = []
        async for message in self._websocket:
            if message.data == encode(frames.Present()):
                return self.apply_step(Step(frames=tuple(replies)))
            replies.append(message.data)
        assert not replies, "the client answered a frame that it refused"
        await self._accept_connection()
        if "invalid frame" in self._caplog.text:
            raise VerificationError(self._caplog.text)
        return None


@pytest.fixture
def start_network_voters(tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(gateway_link, "FRAME_SLACK_S", CAST_TIMEOUT_S)
    monkeypatch.setattr(failover, "HEDGE_DELAY_S", CAST_TIMEOUT_S)
    monkeypatch.setattr(RetryPolicy, "compute_hedge_delay_s", lambda _: CAST_TIMEOUT_S)
    listeners = [socket.create_server((HOST, 0)) for _ in range(SERVER_COUNT)]
    ports = [(listener.getsockname()[1], 0) for listener in listeners]
    ledger = create_open_ledger(SERVER_COUNT, ports=ports)
    websockets = asyncio.Queue()

    async def handle_request(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        websockets.put_nowait((websocket, decode_hello_header(request.headers[HELLO_HEADER])))
        await asyncio.Future()

    with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
        servers = [
            runner.run(start_https_server(listener, identity, tmp_path, handle_request))
            for listener, identity in zip(listeners, ledger.election.identities, strict=True)
        ]
        create_voter = partial(NetworkVoter, runner, websockets, caplog)
        yield partial(start_voters, ledger, create_voter=create_voter)
        for server in servers:
            runner.run(server.cleanup())


@pytest.fixture(scope="session")
def create_typescript_voter(tmp_path_factory):
    with start_device_process(tmp_path_factory.mktemp("typescript")) as process:
        yield partial(TypeScriptVoter, process)


@pytest.fixture(params=["python", "typescript"])
def create_voter(request):
    """The constructor of a voter whose stored state the test can read."""
    if request.param == "python":
        return LocalVoter
    return request.getfixturevalue("create_typescript_voter")


@pytest.fixture(params=["client_over_tls", "restarting_device", "typescript_device"])
def connect_voters(request):
    """A function that starts the voters with the given indexes."""
    if request.param == "client_over_tls":
        return request.getfixturevalue("start_network_voters")
    create_voter = LocalVoter
    if request.param == "typescript_device":
        create_voter = request.getfixturevalue("create_typescript_voter")
    return partial(start_voters, create_open_ledger(SERVER_COUNT), create_voter=create_voter)
