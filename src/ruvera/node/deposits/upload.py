"""The sender's side of an upload: enough durable copies, each with its holder's attestation."""

from collections.abc import Callable
from math import ceil, inf
from typing import NamedTuple

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.limits import compute_attester_count, compute_holder_count
from ruvera.election.manifest import Manifest
from ruvera.node.context import NodeContext
from ruvera.node.deposits.messages import StoreDeposits, StoreSetEvidence, UploadAttested
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S

MAX_RETRY_TIMEOUT_S = 8 * PEER_TIMEOUT_S
# Bounds the verification work of one upload, as a multiple of the required holders.
MAX_TARGET_FACTOR = 3


def compute_max_upload_count(manifest: Manifest) -> int:
    """Return how many sets or pages may be uploaded at once, about one for each holder."""
    return max(2, ceil(manifest.server_count / compute_holder_count(manifest)))


class Holders(NamedTuple):
    """The `holders` and `attestations` of a ledger entry."""

    indexes: tuple[int, ...]
    attestations: tuple[ServerSignature, ...]


class Upload:
    """Sends `message` until enough holders have signed `digest`, and then calls `on_stored` once.

    With `has_spares`, the first holders suffice without any one of three regions, so the loss of
    a holder that nobody has noticed yet costs no timeout.

    After `degradation_timeout_s`, it no longer depends on any `f` servers of a bare quorum.
    """

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        message: StoreDeposits | StoreSetEvidence,
        digest: bytes,
        on_stored: Callable[[Holders], None],
        timeout_s: float,
        has_spares: bool,
        degradation_timeout_s: float = inf,
    ) -> None:
        self.digest = digest
        self._context = context
        self._placement = placement
        self._message = message
        self._on_stored = on_stored
        self._timeout_s = timeout_s
        self._holder_count = compute_holder_count(context.manifest)
        self._own_index = context.runtime.server_index
        self._targets = [self._own_index]
        self._signatures: dict[int, bytes] = {}
        self._is_stored = False
        self._degradation_s = context.runtime.get_monotonic_s() + degradation_timeout_s
        spare_count = ceil(self._holder_count / 2) if has_spares else 0
        self._send_message(self._holder_count - 1 + spare_count)

    def handle_attestation(self, sender: int, message: UploadAttested) -> None:
        """Count the copy of `sender` if it was asked for one, or raise VerificationError."""
        if self._is_stored or sender not in self._targets or sender in self._signatures:
            return
        verify_server_signature(self._context.manifest, sender, self.digest, message.signature)
        self._signatures[sender] = message.signature
        self._finish_if_stored()

    def skip_backoff(self) -> None:
        """Make the next `retry_if_due` send the message."""
        self._retry_s = -inf

    def retry_if_due(self) -> None:
        """Send the message again, and to further servers, after a timeout. Call it on each tick."""
        self._finish_if_stored()
        if self._is_stored or self._context.runtime.get_monotonic_s() < self._retry_s:
            return
        self._timeout_s = min(2 * self._timeout_s, MAX_RETRY_TIMEOUT_S)
        live_servers = self._context.replica.live_servers
        self._targets = [
            server
            for server in self._targets
            if server in live_servers or server in self._signatures or server == self._own_index
        ]
        for server in self._list_late_servers():
            self._context.liveness.probe_server(server)
        missing_count = max(1, self._holder_count - len(self._signatures))
        free_count = MAX_TARGET_FACTOR * self._holder_count - len(self._targets)
        self._send_message(min(2 * missing_count, free_count))

    def _send_message(self, new_target_count: int) -> None:
        runtime = self._context.runtime
        self._targets += self._placement.select_holders(new_target_count, self._targets)
        self._retry_s = runtime.get_monotonic_s() + self._context.loads.extend_timeout_s(
            self._timeout_s
        )
        runtime.broadcast(self._list_late_servers(), self._message)

    def _list_late_servers(self) -> list[int]:
        return [server for server in self._targets if server not in self._signatures]

    def _finish_if_stored(self) -> None:
        """As for a cluster's evidence, one copy is in another region unless none is live."""
        manifest, replica = self._context.manifest, self._context.replica
        is_degraded = self._context.runtime.get_monotonic_s() >= self._degradation_s
        silent_count = manifest.fault_limit if is_degraded else 0
        required_count = min(self._holder_count, manifest.quorum - silent_count)
        if self._is_stored or len(self._signatures) < required_count:
            return
        servers = sorted(self._signatures, key=self._is_local)[: self._holder_count]
        if self._is_local(servers[0]):
            remote_count = sum(not self._is_local(server) for server in replica.live_servers)
            if not replica.is_live or remote_count > silent_count:
                return
        self._is_stored = True
        attesters = sorted(servers[: compute_attester_count(manifest)])
        attestations = (ServerSignature(server, self._signatures[server]) for server in attesters)
        self._on_stored(Holders(tuple(sorted(servers)), tuple(attestations)))

    def _is_local(self, server: int) -> bool:
        servers = self._context.manifest.servers
        return servers[server].region == servers[self._own_index].region
