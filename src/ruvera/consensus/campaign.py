"""One phase of a candidate's campaign, and the mandate that its votes give the leader."""

from dataclasses import dataclass, field

from ruvera.consensus.authentication import compute_vote_digest
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Authority, ElectionKind, VoteReply, VoterStatus
from ruvera.consensus.voter import compute_consent_digest
from ruvera.election.checkpoint import ServerSignature, pack_signatures, verify_server_signature
from ruvera.election.entries import Entry, Recovered, Rejoined, TermStarted, encode_entry
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


@dataclass(frozen=True, slots=True)
class Mandate:
    """What an elected leader starts its term with."""

    authority: Authority
    voter_nonces: dict[int, bytes]
    first_payloads: tuple[bytes, ...]


@dataclass(slots=True)
class Campaign:
    """The replies to one request. `kind` is None in the pre-vote."""

    kind: ElectionKind | None
    request_id: int
    deadline_s: float
    status: VoterStatus
    replies: dict[int, VoteReply] = field(default_factory=dict)
    # Started after deferring to other candidates, and so not given up for one again.
    is_overdue: bool = False

    def list_voters(self) -> list[VoterStatus]:
        """Return the status of each server that has replied."""
        return [reply.status for reply in self.replies.values()]

    def add_reply(self, manifest: Manifest, sender: int, reply: VoteReply) -> None:
        """Add `reply`, which after the pre-vote must hold a valid vote."""
        if self.kind is not None:
            if reply.vote is None:
                raise VerificationError(f"the vote of server {sender} has no signature")
            digest = compute_vote_digest(manifest, self.status.term, self.kind)
            verify_server_signature(manifest, sender, digest, reply.vote.signature)
            if self.kind is ElectionKind.RECOVERY:
                digest = compute_consent_digest(manifest.digest, self.status)
                signature = reply.vote.recovery_signature or b""
                verify_server_signature(manifest, sender, digest, signature)
        self.replies[sender] = reply

    def build_mandate(self, context: ReplicaContext, kind: ElectionKind) -> Mandate:
        """Return the mandate of the votes, which form a quorum of `kind`."""
        entries: list[Entry] = [TermStarted(context.term, context.server_index)]
        signatures, consents, nonces = [], [], {}
        for server, reply in sorted(self.replies.items()):
            if (vote := reply.vote) is None:
                continue
            nonces[server] = nonce = reply.status.nonce
            signatures.append(ServerSignature(server, vote.signature))
            if vote.recovery_signature:
                consents.append(ServerSignature(server, vote.recovery_signature))
            if vote.rejoin_signature:
                previous_nonce = context.log.incarnations.get_nonce(server)
                entries.append(Rejoined(server, nonce, previous_nonce, vote.rejoin_signature))
        if kind is ElectionKind.RECOVERY:
            entries.insert(1, Recovered(context.term, self.status.size + 1, tuple(consents)))
        authority = Authority(kind, pack_signatures(signatures))
        return Mandate(authority, nonces, tuple(map(encode_entry, entries)))
