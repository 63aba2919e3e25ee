"""Collects and signs the proofs of the reserve and of an overload. See `protocol.reserve_proof`."""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial
from typing import Annotated

from msgspec import Meta

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.consensus.replica import Replica
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import ServerSignature, pack_signatures, verify_server_signature
from ruvera.election.limits import MAX_CLUSTER_SIZE, RESERVE_SIZE
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import Phase
from ruvera.node.liveness import LivenessMonitor
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.reserve_proof import (
    JOIN_KEY_SIZE,
    Claim,
    compute_reserve_digest,
    list_voter_indexes,
)
from ruvera.runtime import Runtime, call_periodically
from ruvera.serialization import Bytes32, Record, Signature

# The first signers are near, and a roster waits for them.
INITIAL_TIMEOUT_S = PEER_TIMEOUT_S / 8
# The timeouts double, so a collection ends after about 2 s, before a lobby repeats its roster.
MAX_ATTEMPT_COUNT = 4
# Links may be broken after this many attempts, and a probe would take another second.
DIRECT_ATTEMPT_COUNT = 2
# A signer's ledger lacks no older commit. A shorter age would need more idle read barriers.
MAX_COMMIT_AGE_S = 2 * MAX_CONTACT_GAP_S
# The next tick and its read barrier then end before the confirmation expires.
RENEWAL_AGE_S = MAX_COMMIT_AGE_S - 2.5 * PEER_TIMEOUT_S

# Returns up to the given number of other servers, without the given ones.
ServerSelector = Callable[[int, Collection[int]], list[int]]


class ReserveRequest(Record, frozen=True, tag="reserve_request"):
    """Asks for a ReserveStatement. A server for which `claim` does not hold does not answer."""

    join_keys: Annotated[bytes, Meta(max_length=MAX_CLUSTER_SIZE * JOIN_KEY_SIZE)]
    claim: Claim = Claim.RESERVE


class ReserveStatement(Record, frozen=True, tag="reserve_statement"):
    """The sender's part of the proof with `digest`."""

    digest: Bytes32
    signature: Signature


@dataclass(slots=True)
class _Collection:
    request: ReserveRequest
    digest: bytes
    select_servers: ServerSelector
    callbacks: list[Callable[[bytes], None]]
    signatures: dict[int, bytes] = field(default_factory=dict)
    asked_servers: set[int] = field(default_factory=set)


class ReserveProver:
    """Signs only by its committed state, and only if that lacks no commit of MAX_COMMIT_AGE_S.

    A leader controls its own contact with a server, so the peers confirm that.
    """

    def __init__(
        self,
        runtime: Runtime,
        manifest: Manifest,
        machine: ElectionMachine,
        replica: Replica,
        liveness: LivenessMonitor,
        key: SigningKey,
        send_indirectly: Callable[[int, Record], None],
        count_usable_reserve: Callable[[], int],
    ) -> None:
        # The gateway sets this to the condition of Claim.OVERLOAD.
        self.is_overloaded: Callable[[], bool] = lambda: False
        self._runtime = runtime
        self._manifest = manifest
        self._machine = machine
        self._replica = replica
        self._liveness = liveness
        self._signing_key = key
        self._send_indirectly = send_indirectly
        self._count_usable_reserve = count_usable_reserve
        self._collections: dict[bytes, _Collection] = {}
        runtime.subscribe(ReserveRequest, self._handle_request)
        runtime.subscribe(ReserveStatement, self._handle_statement)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._runtime, PEER_TIMEOUT_S, self._renew_confirmation)

    def is_voter_needed(self, voter_index: int, reserve_size: int = RESERVE_SIZE) -> bool:
        """Return whether the usable reserve is under `reserve_size`, and the voter may fill it."""
        state = self._machine.committed
        return self._count_usable_reserve() < reserve_size and (
            voter_index >= state.amendments.index_count
            or (state.is_free(voter_index) and not state.has_deposit(voter_index))
        )

    def collect_proof(
        self,
        join_keys: bytes,
        select_servers: ServerSelector,
        on_proof: Callable[[bytes], None],
        claim: Claim = Claim.RESERVE,
    ) -> None:
        """Call `on_proof` once f + 1 servers have signed `join_keys`, which may be now or never."""
        digest = compute_reserve_digest(self._manifest.digest, join_keys, claim)
        if collection := self._collections.get(digest):
            collection.callbacks.append(on_proof)
            return
        collection = _Collection(
            ReserveRequest(join_keys, claim), digest, select_servers, [on_proof]
        )
        self._collections[digest] = collection
        self._request_statements(collection, 0)

    def _request_statements(self, collection: _Collection, attempt_count: int) -> None:
        """Ask one server more than are missing, and after each timeout twice as many others."""
        runtime, digest, signatures = self._runtime, collection.digest, collection.signatures
        if self._collections.get(digest) is not collection:
            return
        if attempt_count == MAX_ATTEMPT_COUNT:
            del self._collections[digest]
            return
        if runtime.server_index not in signatures:
            on_statement = partial(self._add_statement, runtime.server_index)
            self._sign_request(collection.request, on_statement)
        if not (missing_count := self._manifest.fault_limit + 1 - len(signatures)):
            return
        if attempt_count >= DIRECT_ATTEMPT_COUNT:
            for server in collection.select_servers(missing_count + 1, signatures):
                self._liveness.probe_server(server)
                self._send_indirectly(server, collection.request)
        count = (missing_count + 1) << attempt_count
        servers = collection.select_servers(count, collection.asked_servers)
        servers += collection.select_servers(count - len(servers), {*signatures, *servers})
        collection.asked_servers.update(servers)
        runtime.broadcast(servers, collection.request)
        timeout_s = self._liveness.loads.extend_timeout_s(INITIAL_TIMEOUT_S * 2**attempt_count)
        runtime.call_later(
            timeout_s, partial(self._request_statements, collection, attempt_count + 1)
        )

    def _sign_request(
        self, request: ReserveRequest, on_statement: Callable[[ReserveStatement], None]
    ) -> None:
        """Call `on_statement` now if the commits are confirmed, after a confirmation, or never."""

        def sign_claim() -> None:
            digest = compute_reserve_digest(self._manifest.digest, request.join_keys, request.claim)
            on_statement(ReserveStatement(digest, self._signing_key.sign(digest)))

        def handle_confirmation(is_confirmed: bool) -> None:
            if is_confirmed and self._may_sign(request):
                sign_claim()

        if request.claim is Claim.OVERLOAD:
            if self.is_overloaded():  # A commit that this ledger lacks can only delay the close.
                sign_claim()
        elif self._may_sign(request):
            self._replica.confirm_commits(MAX_COMMIT_AGE_S, handle_confirmation)

    def _renew_confirmation(self) -> None:
        """Confirm the commits while voting lasts, so that a roster waits for no read barrier."""
        state = self._machine.committed
        if self._replica.is_live and state.phase is Phase.OPEN and state.grace_ended_index is None:
            self._replica.renew_commit_confirmation(RENEWAL_AGE_S)

    def _may_sign(self, request: ReserveRequest) -> bool:
        """Return whether the ledger needs no voter of `request` for its reserve."""
        if not self._replica.is_ready or self._replica.contact_age_s >= MAX_CONTACT_GAP_S:
            return False
        if self._count_usable_reserve() >= RESERVE_SIZE:
            return True
        voter_indexes = list_voter_indexes(request.join_keys)  # A certificate is for any voter.
        return bool(voter_indexes) and not any(map(self.is_voter_needed, voter_indexes))

    def _handle_request(self, sender: int, request: ReserveRequest) -> None:
        self._sign_request(request, partial(self._runtime.send, sender))

    def _handle_statement(self, sender: int, statement: ReserveStatement) -> None:
        collection = self._collections.get(statement.digest)
        if collection is not None and sender not in collection.signatures:
            verify_server_signature(self._manifest, sender, statement.digest, statement.signature)
            self._add_statement(sender, statement)

    def _add_statement(self, server: int, statement: ReserveStatement) -> None:
        if (collection := self._collections.get(statement.digest)) is None:
            return
        collection.signatures[server] = statement.signature
        if len(collection.signatures) > self._manifest.fault_limit:
            del self._collections[collection.digest]
            proof = pack_signatures(ServerSignature(*x) for x in collection.signatures.items())
            for callback in collection.callbacks:
                callback(proof)
