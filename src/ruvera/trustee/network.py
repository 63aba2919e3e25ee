"""What a mirror or a trustee needs of the network, and the order in which it asks the servers."""

import asyncio
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from math import inf
from random import Random
from typing import Protocol, TypeVar

from ruvera.api.mirror_messages import ClusterEvidence, MirrorDemand, MirrorUpload
from ruvera.api.trustee_messages import SubmissionReply
from ruvera.client.failover import run_hedged
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import VerificationError
from ruvera.protocol.frames import Deposit

T = TypeVar("T")

FAILURE_PENALTY_S = 10.0


class MirrorNetwork(Protocol):
    """Unverified requests to one server. Each ends in time, or raises OSError.

    The mirror process implements this with HTTPS, and the deterministic simulation from a seed.
    """

    async def fetch_slice(self, server: ServerInfo, start: int) -> LedgerSlice:
        """Return the commits from `start` on. A server without any waits briefly for one."""

    async def fetch_evidence(
        self, server: ServerInfo, ledger_indexes: Sequence[int]
    ) -> Sequence[ClusterEvidence]:
        """Return those copies for the subtotals at `ledger_indexes` that `server` holds."""

    async def fetch_demand(self, server: ServerInfo, token: bytes) -> MirrorDemand:
        """Register `token`, and return what `server` needs."""

    async def send_upload(self, server: ServerInfo, upload: MirrorUpload) -> MirrorDemand:
        """Send `upload`, and return what `server` needs then."""

    async def report_checkpoint(self, checkpoint: Checkpoint) -> CheckpointStatus:
        """Submit `checkpoint`, and return the status on which `f + 1` servers agree."""


class TrusteeNetwork(MirrorNetwork, Protocol):
    """The further requests of one trustee."""

    async def fetch_deposits(
        self, server: ServerInfo, digests: Sequence[bytes]
    ) -> Sequence[Deposit]:
        """Return one batch of those deposits with `digests` that `server` holds."""

    async def submit_entry(self, server: ServerInfo, payload: bytes) -> SubmissionReply:
        """Ask `server` to submit an encoded entry. Only the ledger shows a commit."""

    async def exchange_missing_deposits(
        self, server: ServerInfo, deposits: Sequence[Deposit]
    ) -> Sequence[bytes]:
        """Send `deposits`, and return up to a batch of the digests that `server` lacks then."""


class ServerRotation:
    """Each request goes to the next server, so none can keep a mirror behind for long."""

    def __init__(self, manifest: Manifest, rng: Random) -> None:
        self._servers = rng.sample(manifest.servers, manifest.server_count)
        self._request_times_s = {server.name: -inf for server in self._servers}
        self._penalty_ends_s = dict(self._request_times_s)

    def list_servers(self, preferred_names: Container[str] = ()) -> list[ServerInfo]:
        """Return all servers: the preferred and least recently asked first, the penalized last."""
        now_s = asyncio.get_running_loop().time()
        return sorted(
            self._servers,
            key=lambda server: (
                self._penalty_ends_s[server.name] > now_s,
                server.name not in preferred_names,
                self._request_times_s[server.name],
            ),
        )

    def penalize_server(self, server: ServerInfo) -> None:
        """Ask `server` last for FAILURE_PENALTY_S."""
        self._penalty_ends_s[server.name] = asyncio.get_running_loop().time() + FAILURE_PENALTY_S

    async def run_request(
        self, servers: Iterable[ServerInfo], request: Callable[[ServerInfo], Awaitable[T | None]]
    ) -> tuple[ServerInfo, T]:
        """Return the first result of `request` other than None, or raise UnreachableError."""

        async def query_server(server: ServerInfo) -> tuple[ServerInfo, T]:
            self._request_times_s[server.name] = asyncio.get_running_loop().time()
            try:
                result = await request(server)
            except (OSError, VerificationError) as error:
                self.penalize_server(server)
                raise ConnectionError(f"server {server.name}: {error}") from error
            except asyncio.CancelledError:
                self.penalize_server(server)  # Another server was faster.
                raise
            if result is None:
                raise ConnectionError(f"server {server.name} lacks the requested data")
            return server, result

        return await run_hedged(servers, query_server)
