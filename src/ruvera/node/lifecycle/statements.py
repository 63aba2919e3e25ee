"""Collects the servers' statements for each joint entry, and submits the entry."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf
from typing import Annotated, NamedTuple

import msgspec
from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.entries import (
    GraceTicked,
    JointEntry,
    UnixMs,
    compute_signed_message,
    compute_statement_digest,
    encode_entry,
)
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
    """The sender's signature on the statement `digest` of a joint entry, and on `pause_ms`."""

    digest: Bytes32
    signature: Signature
    pause_ms: UnixMs = 0


class StatementBatch(Record, frozen=True, tag="statement_batch"):
    """Every statement that the sender currently makes."""

    statements: Annotated[tuple[Statement, ...], msgspec.Meta(max_length=MAX_DRAFT_COUNT)]


class StatementRequest(Record, frozen=True, tag="statement_request"):
    """Asks for the receiver's StatementBatch."""


class StatementDraft(NamedTuple):
    """An `entry` that lacks only its statements, and whether this server makes one.

    After `request_delay_s`, it collects the statements itself. With inf, only a leader does.
    Only a GraceTicked has a `pause_ms`.
    """

    entry: JointEntry
    is_endorsed: bool
    request_delay_s: float = STATEMENT_TIMEOUT_S
    pause_ms: int = 0


@dataclass(slots=True)
class _Collection:
    entry: JointEntry
    submitter: RetryingSubmitter
    own_statement: Statement | None = None
    is_requested: bool = True
    request_at_s: float = inf
    request_interval_s: float = STATEMENT_TIMEOUT_S
    # Each signer's verified statement, with the monotonic time at which it expires.
    statements: dict[int, tuple[Statement, float]] = field(default_factory=dict)
    payload: bytes | None = None


class StatementExchange:
    """Sends this server's statements to the leader.

    If an entry stays uncommitted, the servers request the statements in turn and submit it
    themselves. A leader that ignores these submissions is deposed.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._sources: list[Callable[[], Iterable[StatementDraft]]] = []
        self._drafts: list[StatementDraft] = []
        self._collections: dict[bytes, _Collection] = {}
        # This server's statements on `_drafts`.
        self._batch = StatementBatch(())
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
        drafts = [draft for source in self._sources for draft in source()]
        if drafts != self._drafts:
            self._update_collections(drafts, now_s)
        batch = self._batch
        if batch.statements and (
            (replica.term, batch) != self._last_sent or now_s >= self._resend_at_s
        ):
            self._last_sent, self._resend_at_s = (replica.term, batch), now_s + RESEND_INTERVAL_S
            runtime.send(replica.leader_index, batch)
        self._retry_collections(now_s)

    def _update_collections(self, drafts: list[StatementDraft], now_s: float) -> None:
        context, self._drafts = self._context, drafts
        previous_collections, self._collections = self._collections, {}
        digests = {item.entry: digest for digest, item in previous_collections.items()}
        for entry, is_endorsed, request_delay_s, pause_ms in drafts[:MAX_DRAFT_COUNT]:
            digest = digests.get(entry) or compute_statement_digest(context.manifest.digest, entry)
            collection = previous_collections.get(digest)
            collection = collection or _Collection(entry, RetryingSubmitter(context))
            self._collections[digest] = collection
            collection.is_requested = request_delay_s < inf
            if not is_endorsed:
                collection.own_statement = None
            elif not collection.own_statement or collection.own_statement.pause_ms != pause_ms:
                message = compute_signed_message(entry, digest, pause_ms)
                signature = context.identity.signing_key.sign(message)
                collection.own_statement = Statement(digest, signature, pause_ms)
            if not (is_endorsed and collection.is_requested):
                collection.request_at_s = inf
            elif collection.request_at_s == inf:
                turn_s = context.runtime.server_index * TICK_INTERVAL_S
                collection.request_at_s = now_s + request_delay_s + turn_s
        statements = (item.own_statement for item in self._collections.values())
        self._batch = StatementBatch(tuple(filter(None, statements)))

    def _retry_collections(self, now_s: float) -> None:
        is_request_due = False
        for collection in self._collections.values():
            if collection.payload is not None:
                collection.submitter.submit_if_due(collection.payload)
            elif now_s >= collection.request_at_s:
                interval_s = min(2 * collection.request_interval_s, MAX_REQUEST_INTERVAL_S)
                collection.request_interval_s = interval_s
                collection.request_at_s = now_s + interval_s
                is_request_due = True
        if is_request_due:
            servers = range(self._context.manifest.server_count)
            self._context.runtime.broadcast(servers, StatementRequest())
            # Behind a one-way cut, a peer's own request would never arrive here.
            self._context.runtime.broadcast(servers, self._batch)

    def _handle_request(self, sender: int, _request: StatementRequest) -> None:
        self._context.runtime.send(sender, self._batch)

    def _handle_batch(self, sender: int, batch: StatementBatch) -> None:
        is_leader = self._context.replica.is_leader
        for statement in batch.statements:
            collection = self._collections.get(statement.digest)
            if collection and collection.payload is None and (is_leader or collection.is_requested):
                self._add_statement(collection, sender, statement)

    def _add_statement(self, collection: _Collection, sender: int, statement: Statement) -> None:
        context = self._context
        now_s = context.runtime.get_monotonic_s()
        known_statement, _ = collection.statements.get(sender, (None, 0.0))
        if statement != known_statement:
            message = compute_signed_message(collection.entry, statement.digest, statement.pause_ms)
            verify_server_signature(context.manifest, sender, message, statement.signature)
        collection.statements[sender] = statement, now_s + STATEMENT_TIMEOUT_S
        statements = {
            signer: item
            for signer, (item, expires_at_s) in collection.statements.items()
            if now_s < expires_at_s
        }
        if is_statement_quorum(context.state, collection.entry, statements):
            collection.payload = encode_entry(_attach_statements(collection.entry, statements))
            collection.submitter.submit_if_due(collection.payload)


def _attach_statements(entry: JointEntry, statements: dict[int, Statement]) -> JointEntry:
    signers = sorted(statements)
    if isinstance(entry, GraceTicked):
        entry = replace(entry, pauses_ms=tuple(statements[signer].pause_ms for signer in signers))
    signatures = (ServerSignature(signer, statements[signer].signature) for signer in signers)
    return replace(entry, statements=tuple(signatures))
