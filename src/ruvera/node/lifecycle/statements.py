"""Collects the servers' statements for each joint entry, and submits the entry."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.entries import JointEntry, compute_statement_digest, encode_entry
from ruvera.ledger.rules.statements import is_statement_quorum
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.submission import RetryingSubmitter
from ruvera.runtime import call_periodically
from ruvera.serialization import Bytes32, Record, Signature

RESEND_INTERVAL_S = timing.PEER_TIMEOUT_S
TICK_INTERVAL_S = RESEND_INTERVAL_S / 5
# A statement expires unless repeated, so those that were made at different times do not add up.
STATEMENT_TIMEOUT_S = 5 * RESEND_INTERVAL_S
MAX_REQUEST_INTERVAL_S = timing.ROUND_TIMEOUT_S
MAX_DRAFT_COUNT = 256


class Statement(Record, frozen=True):
    """The sender's signature on the statement `digest` of a joint entry."""

    digest: Bytes32
    signature: Signature


class StatementBatch(Record, frozen=True, tag="statement_batch"):
    """Every statement that the sender currently makes."""

    statements: Annotated[tuple[Statement, ...], msgspec.Meta(max_length=MAX_DRAFT_COUNT)]


class StatementRequest(Record, frozen=True, tag="statement_request"):
    """Asks for the receiver's StatementBatch."""


class StatementDraft(NamedTuple):
    """An `entry` that lacks only its statements, and whether this server makes one."""

    entry: JointEntry
    is_endorsed: bool


@dataclass(slots=True)
class _Collection:
    entry: JointEntry
    submitter: RetryingSubmitter
    own_signature: bytes | None = None
    request_at_s: float = 0.0
    request_interval_s: float = STATEMENT_TIMEOUT_S
    # Each signer's verified signature, with the monotonic time at which it expires.
    signatures: dict[int, tuple[bytes, float]] = field(default_factory=dict)
    payload: bytes | None = None


class StatementExchange:
    """Sends this server's statements to the leader.

    If an entry stays uncommitted, the servers request the statements in turn and submit it
    themselves. A leader that ignores these submissions is deposed.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._sources: list[Callable[[], Iterable[StatementDraft]]] = []
        self._collections: dict[bytes, _Collection] = {}
        self._last_sent: tuple[int, StatementBatch] | None = None
        self._resend_at_s = 0.0
        context.runtime.subscribe(StatementBatch, self._handle_batch)
        context.runtime.subscribe(StatementRequest, self._handle_request)

    def add_source(self, list_drafts: Callable[[], Iterable[StatementDraft]]) -> None:
        """Call `list_drafts` on every tick while this server follows a leader."""
        self._sources.append(list_drafts)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self.send_statements)

    def send_statements(self) -> None:
        """Update the drafts, and send the statements, requests and entries that are due."""
        runtime, replica = self._context.runtime, self._context.replica
        # A server that the leader cannot hear is not live, but a quorum may need it.
        if not replica.is_ready or replica.leader_index is None:
            return
        now_s = runtime.get_monotonic_s()
        self._update_collections(now_s)
        batch = self._build_batch()
        is_due = (replica.term, batch) != self._last_sent or now_s >= self._resend_at_s
        if batch.statements and is_due:
            self._last_sent, self._resend_at_s = (replica.term, batch), now_s + RESEND_INTERVAL_S
            runtime.send(replica.leader_index, batch)
        self._retry_collections(now_s)

    def _update_collections(self, now_s: float) -> None:
        context = self._context
        drafts = [draft for source in self._sources for draft in source()]
        previous_collections, self._collections = self._collections, {}
        for entry, is_endorsed in drafts[:MAX_DRAFT_COUNT]:
            digest = compute_statement_digest(context.manifest.digest, entry)
            collection = previous_collections.get(digest)
            collection = collection or _Collection(entry, RetryingSubmitter(context))
            self._collections[digest] = collection
            if not is_endorsed:
                collection.own_signature = None
            elif collection.own_signature is None:
                collection.own_signature = context.identity.signing_key.sign(digest)
                turn_s = context.runtime.server_index * TICK_INTERVAL_S
                collection.request_at_s = now_s + STATEMENT_TIMEOUT_S + turn_s

    def _retry_collections(self, now_s: float) -> None:
        is_request_due = False
        for collection in self._collections.values():
            if collection.payload is not None:
                collection.submitter.submit_if_due(collection.payload)
            elif collection.own_signature is not None and now_s >= collection.request_at_s:
                interval_s = min(2 * collection.request_interval_s, MAX_REQUEST_INTERVAL_S)
                collection.request_interval_s = interval_s
                collection.request_at_s = now_s + interval_s
                is_request_due = True
        if is_request_due:
            servers = range(self._context.manifest.server_count)
            self._context.runtime.broadcast(servers, StatementRequest())
            # Behind a one-way cut, a peer's own request would never arrive here.
            self._context.runtime.broadcast(servers, self._build_batch())

    def _build_batch(self) -> StatementBatch:
        return StatementBatch(
            tuple(
                Statement(digest, collection.own_signature)
                for digest, collection in self._collections.items()
                if collection.own_signature is not None
            )
        )

    def _handle_request(self, sender: int, _request: StatementRequest) -> None:
        self._context.runtime.send(sender, self._build_batch())

    def _handle_batch(self, sender: int, batch: StatementBatch) -> None:
        for statement in batch.statements:
            collection = self._collections.get(statement.digest)
            if collection is not None and collection.payload is None:
                self._add_statement(collection, sender, statement)

    def _add_statement(self, collection: _Collection, sender: int, statement: Statement) -> None:
        context = self._context
        now_s = context.runtime.get_monotonic_s()
        known_signature, _ = collection.signatures.get(sender, (None, 0.0))
        if statement.signature != known_signature:
            verify_server_signature(context.manifest, sender, statement.digest, statement.signature)
        collection.signatures[sender] = statement.signature, now_s + STATEMENT_TIMEOUT_S
        signatures = {
            signer: signature
            for signer, (signature, expires_at_s) in collection.signatures.items()
            if now_s < expires_at_s
        }
        if is_statement_quorum(context.state, collection.entry, signatures):
            statements = tuple(ServerSignature(*item) for item in sorted(signatures.items()))
            collection.payload = encode_entry(replace(collection.entry, statements=statements))
            collection.submitter.submit_if_due(collection.payload)
