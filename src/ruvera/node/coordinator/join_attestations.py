"""The f + 1 attestations that a cluster's voters signed its joins.

An abort exposes every reserved voter, so one server could otherwise expose the whole roll. The
members deal while the coordinator collects the attestations.
"""

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.entries import compute_opening_digest
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AttestJoins, JoinsAttested
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.roster import derive_cluster

# The first attesters are near, and a late one must not delay the opening beyond the deals.
INITIAL_TIMEOUT_S = PEER_TIMEOUT_S / 8


def attest_joins(
    context: NodeContext, clock: ElectionClock, sender: int, message: AttestJoins
) -> None:
    """Send the attestation for `message` to `sender`, or raise VerificationError."""
    manifest, electorate = context.manifest, context.electorate
    if not context.replica.is_ready:
        return  # This ledger may lack an amendment that withdrew a key.
    if not clock.may_attest_ballots():
        return
    cluster_id = derive_cluster(manifest, message.nonce, message.headers).cluster_id
    headers = {header.voter_index: header for header in message.headers}
    for voter in message.voter_indexes:
        if voter not in headers:
            raise VerificationError(f"voter {voter} has no join in cluster {cluster_id.hex()}")
        context.verify_header(headers[voter], electorate.get_public_key(voter))
    if any(map(context.state.is_needed_for_reserve, message.voter_indexes)):
        return  # The coordinator repeats its request.
    granted_keys = _list_granted_keys(context, message)
    digest = compute_opening_digest(
        manifest.digest, cluster_id, message.voter_indexes, granted_keys
    )
    signature = context.identity.signing_key.sign(digest)
    context.runtime.send(sender, JoinsAttested(cluster_id, signature))


def _list_granted_keys(context: NodeContext, request: AttestJoins) -> tuple[bytes, ...]:
    return tuple(filter(None, map(context.state.amendments.get_granted_key, request.voter_indexes)))


class JoinAttestations:
    """Collects the attestations for one opening. This server has verified every join itself."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        cluster_id: bytes,
        request: AttestJoins,
    ) -> None:
        self._context = context
        self._placement = placement
        self.request = request
        self.granted_keys = _list_granted_keys(context, request)
        self._digest = compute_opening_digest(
            context.manifest.digest, cluster_id, request.voter_indexes, self.granted_keys
        )
        signature = context.identity.signing_key.sign(self._digest)
        self._signatures = {context.runtime.server_index: signature}
        self._asked_servers: set[int] = set()
        self._timeout_s, self._retry_s = INITIAL_TIMEOUT_S, 0.0

    def get_quorum(self) -> tuple[ServerSignature, ...] | None:
        """Return f + 1 attestations, or None while some are missing."""
        if self._count_missing():
            return None
        return tuple(ServerSignature(*item) for item in sorted(self._signatures.items()))

    def request_if_due(self) -> None:
        """Ask the nearest servers, and after each timeout twice as many others as are missing."""
        runtime, missing_count = self._context.runtime, self._count_missing()
        now_s = runtime.get_monotonic_s()
        if not missing_count or now_s < self._retry_s:
            return
        count = 2 * missing_count if self._asked_servers else missing_count
        servers = self._placement.select_nearest_servers(count, self._asked_servers)
        if not servers:
            servers = self._placement.select_nearest_servers(count, self._signatures)
        self._asked_servers.update(servers)
        self._retry_s = now_s + self._context.loads.extend_timeout_s(self._timeout_s)
        self._timeout_s = min(2 * self._timeout_s, PEER_TIMEOUT_S)
        runtime.broadcast(servers, self.request)

    def add_attestation(self, sender: int, signature: bytes) -> None:
        """Record the `signature` of `sender` if one is missing, or raise VerificationError."""
        if self._count_missing() and sender not in self._signatures:
            verify_server_signature(self._context.manifest, sender, self._digest, signature)
            self._signatures[sender] = signature

    def _count_missing(self) -> int:
        return self._context.manifest.fault_limit + 1 - len(self._signatures)
