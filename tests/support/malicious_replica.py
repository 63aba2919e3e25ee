"""A `Runtime` wrapper that makes the replica on it malicious, with only that server's key.

runtime = MaliciousRuntime(runtime, set(Attack))
runtime.attach_replica(Replica(runtime, ...))
"""

from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from copy import deepcopy
from enum import Enum, auto
from math import inf, nan
from random import Random
from typing import Any

from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import compute_vote_digest, sign_append
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import AcknowledgementBatch, Append, RelayRequest
from ruvera.consensus.replica import Replica
from ruvera.consensus.safety import Prefix, build_statement
from ruvera.consensus.startup.mode import StartupMode
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    ServerSignature,
    compute_checkpoint_digest,
    hash_ledger_leaf,
    pack_signatures,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.runtime import Runtime, call_periodically
from ruvera.serialization import Record

ATTACK_INTERVAL_S = 0.2
BRANCH_ROUND = 2**30


class Attack(Enum):
    FORGE = auto()  # changes a field of any message, and signs it again where it can
    REPLAY = auto()  # sends any message that it has seen, to anyone
    WITHHOLD = auto()  # drops some message types, to some receivers
    CENSOR = auto()  # ignores the submissions of others
    EQUIVOCATE = auto()  # as the leader, gives half of the servers another round and its commit
    USURP = auto()  # claims the most advanced log and high terms, and campaigns incessantly


def mutate_value(value: Any, rng: Random) -> Any:
    """Return `value` with one randomly chosen leaf changed."""
    match value:
        case Record():
            name = rng.choice(value.__struct_fields__)
            return replace(value, **{name: mutate_value(getattr(value, name), rng)})
        case Enum():
            return rng.choice(list(type(value)))
        case bool():
            return not value
        case int():
            return rng.choice([0, value // 2, value + 1, value + 1000, 2**31 - 1])
        case float():
            return rng.choice([value + 1000, inf, -inf, nan])
        case bytes():
            return rng.choice([b"", value[:-1], rng.randbytes(len(value)), b"accepted"])
        case tuple() if value:
            index = rng.randrange(len(value))
            items = rng.choice([(), (value[index],) * 2, (mutate_value(value[index], rng),)])
            return value[:index] + items + value[index + 1 :]
    return value


def skip_rejoin(context: ReplicaContext, nonce: bytes) -> None:
    """Make the replaying `context` a member with `nonce`, without a Rejoined entry."""
    context.nonce = context.safety.nonce = nonce
    context.safety.is_member = True
    context.advance_mode = lambda _: setattr(context, "mode", StartupMode.READY)


def sign_statement(
    context: ReplicaContext, statement: Checkpoint, signatures: dict[int, bytes]
) -> Checkpoint:
    """Return `statement` with `signatures` and the server's own, whether or not they suffice."""
    digest = compute_checkpoint_digest(context.manifest.digest, statement)
    signatures = {**signatures, context.server_index: context.signing_key.sign(digest)}
    packed = pack_signatures(ServerSignature(*item) for item in signatures.items())
    return replace(statement, signatures=packed)


def forge_view(
    manifest: Manifest,
    signing_keys: dict[int, SigningKey],
    term: int,
    kind: QuorumKind,
    context: ReplicaContext,
) -> messages.View:
    """Return a view on the lock of `context`, with a vote by each of `signing_keys`."""
    base, votes = context.safety.lock, []
    for server, key in signing_keys.items():
        vote = messages.Vote(server, context.log.get_nonce(server, base.size), *base.rank, True)
        signature = key.sign(compute_vote_digest(manifest, term, kind, vote))
        votes.append(replace(vote, signature=signature))
    return messages.View(term, kind, base, tuple(votes))


class MaliciousRuntime:
    """`attacks` may change during a run."""

    def __init__(self, runtime: Runtime, attacks: set[Attack]) -> None:
        self.attacks = attacks
        self.false_verdict = b"accepted"  # what honest servers judge an equivocated payload to be
        self._runtime = runtime
        self._rng = Random(runtime.rng.getrandbits(64))
        self._seen: dict[type, deque[Record]] = {}
        self._withheld: set[tuple[type, int]] = set()
        self._deceived_servers: list[int] = []
        self._branch_signatures: dict[int, bytes] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._runtime, name)

    def attach_replica(self, replica: Replica) -> None:
        self._replica, self._context = replica, replica._context
        call_periodically(self._runtime, ATTACK_INTERVAL_S, self._run_attacks)

    def subscribe(self, message_type: type, handler: Callable[[int, Any], None]) -> None:
        def handle_message(sender: int, message: Any) -> None:
            self._record_message(message)
            if isinstance(message, AcknowledgementBatch) and sender in self._deceived_servers:
                for item in message.items:
                    if item.signature and item.server in self._context.peers:
                        self._branch_signatures[item.server] = item.signature
            elif Attack.CENSOR not in self.attacks:
                handler(sender, message)
            elif isinstance(message, AcknowledgementBatch):
                handler(sender, replace(message, payloads=()))
            elif not isinstance(message, messages.Submit | messages.IgnoredEntry):
                handler(sender, message)

        is_ledger_message = message_type.__module__ == messages.__name__
        self._runtime.subscribe(message_type, handle_message if is_ledger_message else handler)

    def send(self, receiver_index: int, message: Record) -> None:
        self.broadcast([receiver_index], message)

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        receivers = list(receiver_indexes)
        if type(message).__module__ != messages.__name__ or receivers == [self.server_index]:
            self._runtime.broadcast(receivers, message)
            return
        self._record_message(message)
        if self._deceived_servers and isinstance(message, RelayRequest):
            groups, message = (message.group, *message.other_groups), message.message
            receivers = [server for group in groups for server in group.servers]
        for receiver in receivers:
            is_withheld = (type(message), receiver) in self._withheld
            if not is_withheld and receiver not in self._deceived_servers:
                self._runtime.send(receiver, self._distort_message(message, 0.1))

    def equivocate(self, deceived_servers: list[int], payload: bytes) -> None:
        """Run both phases on `payload` with `deceived_servers`, and on another with the rest."""
        context, leader = self._context, self._replica._leader
        view, tree = context.safety.view, deepcopy(context.log.tree)
        first_append = leader._build_append(
            (payload,), BRANCH_ROUND, certificate=leader._certificate
        )
        tree.append(hash_ledger_leaf(payload, self.false_verdict))
        prefix = Prefix(tree.size, tree.get_root(tree.size))
        self._deceived_servers = deceived_servers
        leader._queue.add_payload(self.server_index, b"not " + payload)
        leader._schedule_round()

        def run_round(append: Append, remaining_count: int) -> None:
            self._branch_signatures = signatures = {}
            self._runtime.broadcast(deceived_servers, append)

            def start_next_round() -> None:
                statement = build_statement(view, prefix, append.certificate, context.log)
                next_append = replace(
                    append,
                    previous_size=prefix.size,
                    previous_root=prefix.root,
                    payloads=(),
                    certificate=sign_statement(context, statement, signatures),
                )
                next_append = sign_append(context.manifest, context.signing_key, next_append)
                run_round(next_append, remaining_count - 1)

            if remaining_count:
                self._runtime.call_later(ATTACK_INTERVAL_S, start_next_round)
            else:
                self._deceived_servers = []

        run_round(first_append, 2)

    def _record_message(self, message: Record) -> None:
        self._seen.setdefault(type(message), deque(maxlen=50)).append(message)

    def _distort_message(self, message: Any, forge_probability: float) -> Record:
        context, rng = self._context, self._rng
        if Attack.USURP in self.attacks and hasattr(message, "status"):
            status = replace(message.status, lock_term=2**30, is_member=True)
            if isinstance(message, messages.VoteReply):
                status = replace(status, term=2**31 - 1)
            message = replace(message, status=status)
        if Attack.FORGE not in self.attacks or rng.random() >= forge_probability:
            return message
        message = mutate_value(message, rng)
        if isinstance(message, Append):
            return sign_append(context.manifest, context.signing_key, message)
        if isinstance(message, AcknowledgementBatch):
            items = [
                replace(
                    item, mac=context.peer_keys.compute_mac(context.term_owner, message.term, item)
                )
                for item in message.items
            ]
            return replace(message, items=tuple(items))
        return message

    def _run_attacks(self) -> None:
        context, rng, attacks = self._context, self._rng, self.attacks
        if self._replica.is_replaying or not self._seen:
            return
        if Attack.WITHHOLD not in attacks:
            self._withheld = set()
        elif rng.random() < 0.05:
            types = [item for item in self._seen if rng.random() < 0.3]
            self._withheld = {(item, peer) for item in types for peer in self._sample_peers()}
        if Attack.FORGE in attacks:
            self._invent_messages()
        if attacks & {Attack.REPLAY, Attack.FORGE}:
            message = rng.choice(rng.choice(list(self._seen.values())))
            self._runtime.broadcast(self._sample_peers(), self._distort_message(message, 0.7))
        if self._replica.is_leader:
            if Attack.EQUIVOCATE in attacks and not self._deceived_servers and rng.random() < 0.05:
                peers = rng.sample(context.peers, rng.choice([1, len(context.peers) // 2]))
                self.equivocate(peers, b"branch %d" % rng.getrandbits(32))
        elif Attack.USURP in attacks and self._replica._view_change._campaign is None:
            self._runtime.send(context.term_owner, AcknowledgementBatch(2**31 - 1, ()))
            with suppress(VerificationError):
                self._replica._view_change.start_pre_vote(is_overdue=True)

    def _invent_messages(self) -> None:
        """Add the types that a run without faults lacks to the messages that can be forged."""
        log = self._context.log
        self._record_message(messages.IgnoredEntry(b"complaint %d" % self._rng.getrandbits(32)))
        self._record_message(messages.ViewRequest(self._context.term))
        if (checkpoint := log.checkpoint) is not None:
            index = self._rng.randrange(checkpoint.size)
            proof = log.tree.prove_slice(index, index + 1, checkpoint.size)
            self._record_message(messages.CommitProofRequest(checkpoint.size))
            self._record_message(messages.EndorsementRequest(checkpoint, (b"inadmissible",)))
            self._record_message(messages.SignaturePreview(checkpoint))
            self._record_message(messages.Endorsement(checkpoint.root, bytes(64)))
            self._record_message(
                messages.CommitProof(checkpoint, index, log.tree.get_leaf(index), proof)
            )

    def _sample_peers(self) -> list[int]:
        peers = self._context.peers
        return self._rng.sample(peers, self._rng.randint(1, len(peers)))
