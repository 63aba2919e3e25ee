"""The replies to a candidate's request, and the view that they form."""

from dataclasses import dataclass, field
from typing import NamedTuple

from ruvera.consensus.authentication import verify_vote
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Lock, View, VoteReply, VoterStatus
from ruvera.consensus.rejoin import compute_recovery_nonce
from ruvera.election.checkpoint import QuorumKind, ServerSignature, verify_server_signature
from ruvera.election.entries import (
    Entry,
    Recovered,
    Rejoined,
    TermStarted,
    compute_recovery_digest,
    encode_entry,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


class FirstRound(NamedTuple):
    """A new leader's view, and the entries that follow its base."""

    view: View
    payloads: tuple[bytes, ...]


def compute_consent_digest(manifest: Manifest, term: int, base_size: int) -> bytes:
    """Return the digest of the Recovered entry that follows the TermStarted of `term`."""
    return compute_recovery_digest(manifest.digest, term, base_size + 1)


@dataclass(slots=True)
class Campaign:
    """The replies to one request. `kind` is None in the pre-vote."""

    kind: QuorumKind | None
    request_id: int
    deadline_s: float
    status: VoterStatus
    base: Lock
    replies: dict[int, VoteReply] = field(default_factory=dict)
    # Started after deferring to other candidates, and so not cancelled for one again.
    is_overdue: bool = False

    def get_voters(self) -> dict[int, VoterStatus]:
        """Return the status of each server that has replied."""
        return {server: reply.status for server, reply in self.replies.items()}

    def add_reply(self, manifest: Manifest, sender: int, reply: VoteReply) -> None:
        """Add `reply`, which after the pre-vote must hold a valid vote."""
        if self.kind is not None:
            if reply.vote is None or reply.vote.server != sender:
                raise VerificationError(f"the reply of server {sender} lacks its vote")
            verify_vote(manifest, self.status.term, self.kind, reply.vote)
            if self.kind is QuorumKind.RECOVERY:
                digest = compute_consent_digest(manifest, self.status.term, self.base.size)
                verify_server_signature(manifest, sender, digest, reply.recovery_signature or b"")
        self.replies[sender] = reply

    def build_first_round(self, context: ReplicaContext, kind: QuorumKind) -> FirstRound:
        """Return the first round with the votes that count for `base`. They may be too few."""
        base, term = self.base, self.status.term
        votes, consents, rejoins = [], [], []
        for server, reply in sorted(self.replies.items()):
            vote, latest_nonce = reply.vote, context.log.get_nonce(server, base.size)
            if vote is None or vote.rank > base.rank:
                continue
            if kind is QuorumKind.MEMBERS and vote.nonce != latest_nonce:
                continue
            votes.append(vote)
            if reply.recovery_signature:
                consents.append(ServerSignature(server, reply.recovery_signature))
            if reply.rejoin_signature:
                rejoins.append(Rejoined(server, vote.nonce, latest_nonce, reply.rejoin_signature))
        is_recovery = kind is QuorumKind.RECOVERY
        nonce = compute_recovery_nonce(votes)
        recovered = [Recovered(term, base.size + 1, tuple(consents), nonce)] if is_recovery else []
        entries: list[Entry] = [TermStarted(term, context.server_index), *recovered, *rejoins]
        payloads = tuple(map(encode_entry, entries))
        return FirstRound(View(term, kind, base, tuple(votes)), payloads)
