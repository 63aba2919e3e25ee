"""The behaviors of a server that has valid keys and deviates from the protocol.

forge: submits entries that only it signed. usurp: claims terms that it did not win.
corrupt: sends mutated copies of its messages first. replay: repeats old messages to any peer.
withhold: sends only ledger messages, so that it stays live. censor: as the leader, ignores
subtotals and closing entries. equivocate: as the leader, signs two versions of each round.
"""

import time
from collections import deque
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import compute_vote_digest, sign_append
from ruvera.consensus.leader import Leader
from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind, sign_amendment
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    ServerSignature,
    compute_checkpoint_digest,
    pack_signatures,
)
from ruvera.runtime import call_periodically

CENSORED_TYPES = (entries.SubtotalCommitted, entries.GraceEnded, entries.DecryptionShared)


def mutate_value(value, rng):
    """Return the decoded MessagePack `value` with one nested field changed."""
    if isinstance(value, bool):
        return not value
    if isinstance(value, int | float):
        return rng.choice([0, value + 1, max(value - 1, 0), 1000, 2**31 - 1])
    if not value or isinstance(value, str):
        return value
    if isinstance(value, dict):
        key = rng.choice(list(value))
        return {**value, key: mutate_value(value[key], rng)}
    index = rng.randrange(len(value))
    if rng.random() < 0.1:
        return rng.choice([value[:index], value + value])
    item = rng.randbytes(1) if isinstance(value, bytes) else [mutate_value(value[index], rng)]
    return value[:index] + item + value[index + 1 :]


class MaliciousServer:
    """Honest while `get_behaviors()` is empty."""

    def __init__(self, context, get_behaviors):
        self._context = context
        self._get_behaviors = get_behaviors
        self._index = context.runtime.server_index
        self._key = context.identity.signing_key
        self._rng = Random(self._index)
        self._sent_frames = deque(maxlen=2000)
        self._latest_entries = {}
        context.machine.subscribe(self._record_entry)
        call_periodically(context.runtime, 1.0, self._usurp_leader)
        enqueue_payload = Leader.enqueue_payload

        def enqueue_uncensored(leader, sender, payload):
            is_censoring = "censor" in get_behaviors()
            if not (is_censoring and isinstance(entries.try_decode_entry(payload), CENSORED_TYPES)):
                enqueue_payload(leader, sender, payload)

        Leader.enqueue_payload = enqueue_uncensored

    def rewrite_frame(self, receiver_index, frame):
        """Return the frames to send instead of `frame`."""
        behaviors, rng = self._get_behaviors(), self._rng
        if not behaviors:
            return [frame]
        message = msgpack.decode(frame)
        if "withhold" in behaviors and not message[0].startswith("ledger."):
            return []
        is_deceived = (receiver_index - self._index) % self._context.manifest.server_count % 2
        if "equivocate" in behaviors and message[0] == "ledger.append" and is_deceived:
            append = msgpack.decode(frame, type=messages.Append)
            payloads = self._forge_payloads()[: len(append.payloads)]
            frame = msgpack.encode(self._sign_message(replace(append, payloads=payloads)))
        frames = [frame]
        if "corrupt" in behaviors:
            frames.insert(0, msgpack.encode(mutate_value(message, rng)))
        if "replay" in behaviors:
            self._sent_frames.append(frame)
            frames.append(rng.choice(self._sent_frames))
        return frames

    def _sign_message(self, message):
        return sign_append(self._context.manifest, self._key, message)

    def _forge_quorum(self, digest):
        """Return this server's signature: once, repeated, or under every server's index."""
        server_count = self._context.manifest.server_count
        signers = self._rng.choice(
            [[self._index], [self._index] * server_count, range(server_count)]
        )
        return tuple(ServerSignature(signer, self._key.sign(digest)) for signer in signers)

    def _record_entry(self, _index, entry, verdict):
        if verdict.is_accepted:
            self._latest_entries[type(entry)] = entry
            if "forge" in self._get_behaviors() and isinstance(entry, entries.ClusterOpened):
                self._context.runtime.call_later(0, self._submit_forgeries)

    def _submit_forgeries(self):
        for payload in self._forge_payloads():
            self._context.replica.submit(payload)

    def _forge_payloads(self):
        """Return entries that would replace a subtotal, abort a cluster or close early."""
        manifest, state = self._context.manifest, self._context.state
        cluster = self._latest_entries.get(entries.ClusterOpened)
        template = self._latest_entries.get(entries.SubtotalCommitted)
        if cluster is None or template is None:
            return ()
        subtotal = replace(
            template.subtotal,
            cluster_id=cluster.cluster_id,
            voter_indexes=tuple(sorted(cluster.voter_indexes)),
            commitment_digests=bytes(16 * len(cluster.voter_indexes)),
        )
        attestations = self._forge_quorum(
            entries.compute_subtotal_digest(
                manifest.digest, subtotal, template.completion_digest, template.prefix_digest
            )
        )
        holders = tuple(sorted({item.server_index for item in attestations}))
        root = state.compute_closing_root()
        sequence = state.amendments.next_sequence
        forgeries = [
            replace(template, subtotal=subtotal, attestations=attestations),
            replace(template, subtotal=subtotal, attestations=attestations, holders=holders),
            template,
            sign_amendment(manifest, self._key, sequence, AmendmentKind.EXTEND, closes_at_s=2**32),
        ]
        for entry in (
            entries.ClusterAborted(cluster.cluster_id),
            entries.GraceStarted(entries.convert_to_ms(state.closes_at_s)),
            entries.GraceEnded(entries.convert_to_ms(state.closes_at_s + manifest.grace_s)),
            entries.ElectionClosed(root=root),
        ):
            digest = entries.compute_statement_digest(manifest.digest, entry)
            forgeries.append(replace(entry, statements=self._forge_quorum(digest)))
        return tuple(map(entries.encode_entry, forgeries))

    def _usurp_leader(self):
        """Send a round and its checkpoint in the leader's term, and in this server's next term."""
        manifest, replica = self._context.manifest, self._context.replica
        if "usurp" not in self._get_behaviors() or replica.is_leader:
            return
        server_count, size = manifest.server_count, replica.committed_size
        root, kind = replica.get_root(size), self._rng.choice(list(QuorumKind))
        own_term = (replica.term // server_count + 1) * server_count + self._index
        for term in (replica.term, own_term):
            base = replica._context.safety.lock
            vote = messages.Vote(self._index, replica._context.nonce, *base.rank, True)
            votes = tuple(
                replace(vote, server=item.server_index, signature=item.signature)
                for item in self._forge_quorum(compute_vote_digest(manifest, term, kind, vote))
            )
            first_payload = entries.encode_entry(entries.TermStarted(term, self._index))
            payloads = (first_payload, *self._forge_payloads())
            append = messages.Append(term, time.monotonic(), size, root, payloads, 1, size, (), ())
            statement = Checkpoint(term, append.size, root, b"", kind, append.size, root)
            digest = compute_checkpoint_digest(manifest.digest, statement)
            signatures = pack_signatures(self._forge_quorum(digest))
            status = messages.VoterStatus(term, term, 2**20, b"", True, True, False, True, True)
            for message in (
                messages.VoteRequest(0, status, kind, b""),
                self._sign_message(replace(append, view=messages.View(term, kind, base, votes))),
                self._sign_message(
                    replace(append, certificate=replace(statement, signatures=signatures))
                ),
            ):
                self._context.runtime.broadcast(set(range(server_count)) - {self._index}, message)
