"""The steps of a leader that obeys no rule, and has the keys of all malicious servers.

Each step that waits for replies is a generator of delays in seconds. `BranchAttack` combines the
steps at random, and a scripted test in its own order.
"""

from collections import defaultdict
from collections.abc import Generator, Iterable, Sequence
from dataclasses import dataclass
from itertools import count
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import compute_content_digest, compute_vote_digest, sign_append
from ruvera.consensus.campaign import compute_consent_digest
from ruvera.consensus.endorsement import uses_endorsers
from ruvera.consensus.messages import Lock, View, Vote, VoteReply
from ruvera.consensus.rejoin import compute_recovery_nonce
from ruvera.consensus.replica import Replica
from ruvera.consensus.safety import Prefix, build_statement
from ruvera.election import entries
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    compute_checkpoint_digest,
    count_required_signers,
    is_valid_checkpoint,
    pack_signatures,
)
from ruvera.runtime import Runtime
from ruvera.serialization import Record
from tests.support.malicious_archive import Branch, CertifiedBranch
from tests.support.malicious_coalition import Coalition

ResultT = TypeVar("ResultT")
Steps = Generator[float, None, ResultT]

# Longer than a round trip with an fsync, and shorter than a follower's lease.
REPLY_WAIT_S = 0.25
ENDORSEMENT_WAIT_S = 0.1
# A follower that must fetch entries needs several of these waits.
MAX_ROUND_WAIT_COUNT = 4
# Above the round numbers of the production leader in the same term.
FIRST_ROUND_NUMBER = 2**29
CLAIMED_LOCK_TERM = 2**30


@dataclass
class Proposer:
    """One log of one term. Its followers have been sent the first `sent_size` entries."""

    view: View
    branch: Branch
    sent_size: int
    certificate: Checkpoint | None = None

    def create_copy(self) -> "Proposer":
        branch = self.branch.copy_prefix(self.branch.size)
        return Proposer(self.view, branch, self.sent_size, self.certificate)


class MaliciousLeader:
    """Leads in the name of `replica`, which must send nothing while `is_active`."""

    def __init__(self, runtime: Runtime, replica: Replica, coalition: Coalition) -> None:
        self.is_active = False
        self._runtime, self._replica, self._coalition = runtime, replica, coalition
        self._context, self._archive = replica._context, coalition.archive
        self._manifest = self._context.manifest
        self._rng = Random(runtime.rng.getrandbits(64))
        self._term = 0
        self._round_numbers = count(FIRST_ROUND_NUMBER)
        self._vote_replies: defaultdict[int, dict[int, VoteReply]] = defaultdict(dict)
        # By round number or by an endorsement's digest, and then by server.
        self._signatures: defaultdict[int | bytes, dict[int, bytes]] = defaultdict(dict)
        self._sent_branches: dict[tuple[int, bytes], Branch] = {}

    def handle_message(self, sender: int, message: Record) -> bool:
        """Collect replies. Return whether the production replica must not see `message`."""
        match message:
            case _ if not self.is_active:
                return False
            case VoteReply(vote=Vote()):
                self._vote_replies[message.request_id][sender] = message
            case messages.AcknowledgementBatch():
                for item in message.items:
                    if item.signature and item.server == sender:
                        self._signatures[item.round_number][sender] = item.signature
            case messages.Endorsement():
                self._signatures[message.digest][sender] = message.signature
            case messages.FetchRequest():
                self._serve_fetch(sender, message)
            case _:
                return False
        return True

    def archive_lock(self) -> None:
        """Add the production replica's highest certificate to the archive."""
        log, certificate = self._context.log, self._context.safety.lock.certificate
        is_known = any(item.certificate == certificate for item in self._archive.branches[-8:])
        if certificate and not is_known and log.has_prefix(*_get_prepared_prefix(certificate)):
            branch = self._read_log(certificate.next_size)
            self._archive.branches.append(CertifiedBranch(certificate, branch))

    def take_over(self) -> Proposer | None:
        """Silence the production replica, and return its term if it is the leader."""
        self.archive_lock()
        leader, log, self.is_active = self._replica._leader, self._context.log, True
        self._replica._step_down()
        if leader is None:
            return None
        branch = self._read_log(log.size)
        return Proposer(leader._first_round.view, branch, branch.size, leader._certificate)

    def hand_back(self) -> None:
        """Let the production replica campaign."""
        self.is_active = False
        self._context.enter_term(self._term)
        self._replica._step_down()
        self._replica._view_change.start_pre_vote(is_overdue=True)

    def start_term(
        self, base: CertifiedBranch, kind: QuorumKind = QuorumKind.MEMBERS
    ) -> Steps[Proposer]:
        """Collect votes by claiming the highest lock, and start a term on `base` instead."""
        manifest, context, lock = self._manifest, self._context, base.lock
        last_term = max(self._term, context.term)
        term = last_term + 1 + (context.server_index - last_term - 1) % manifest.server_count
        self._term, nonces = term, base.branch.list_nonces(manifest)
        status = self._replica._view_change._policy.build_status()
        status = replace(status, term=term, lock_term=CLAIMED_LOCK_TERM, lock_size=lock.size)
        for peer in context.peers:
            self._runtime.send(peer, messages.VoteRequest(term, status, kind, nonces[peer]))
        yield REPLY_WAIT_S
        replies = {
            server: reply
            for server, reply in sorted(self._vote_replies[term].items())
            if server not in self._coalition.signing_keys
        }
        votes = self._select_votes(term, kind, lock, nonces, [r.vote for r in replies.values()])
        first_entries = [entries.TermStarted(term, context.server_index)]
        if kind is QuorumKind.RECOVERY:
            digest = compute_consent_digest(manifest, term, lock.size)
            consents = {server: reply.recovery_signature for server, reply in replies.items()}
            first_entries.append(
                entries.Recovered(
                    term,
                    lock.size + 1,
                    self._coalition.sign_digest(digest, consents),
                    compute_recovery_nonce(votes),
                )
            )
        first_entries += [
            entries.Rejoined(server, reply.vote.nonce, nonces[server], reply.rejoin_signature)
            for server, reply in replies.items()
            if reply.rejoin_signature
        ]
        branch = base.branch.copy_prefix(lock.size)
        branch.append_payloads(manifest, map(entries.encode_entry, first_entries))
        return Proposer(View(term, kind, lock, votes), branch, lock.size)

    def run_round(self, proposer: Proposer, receivers: Sequence[int]) -> Steps[bool]:
        """Send the unsent entries and the last certificate. Return whether a quorum signs.

        `proposer.certificate` then has the signatures that there are, and nobody is sent it.
        """
        manifest, branch = self._manifest, proposer.branch.copy_prefix(proposer.branch.size)
        prefix = Prefix(branch.size, branch.tree.get_root(branch.size))
        machine = branch.build_recovery_machine(manifest)
        statement = build_statement(proposer.view, prefix, proposer.certificate, machine)
        digest = compute_checkpoint_digest(manifest.digest, statement)
        append = yield from self.send_round(proposer, receivers)
        for _ in range(MAX_ROUND_WAIT_COUNT):
            yield REPLY_WAIT_S
            signatures = self._coalition.sign_digest(digest, self._signatures[append.round_number])
            proposer.certificate = replace(statement, signatures=pack_signatures(signatures))
            if is_valid_checkpoint(manifest, proposer.certificate):
                self._archive.branches.append(CertifiedBranch(proposer.certificate, branch))
                self._archive.add_record(proposer.certificate)
                return True
            if self._signatures[append.round_number].keys() >= set(receivers):
                break
            self._send_append(append, receivers)
        return False

    def send_round(self, proposer: Proposer, receivers: Sequence[int]) -> Steps[messages.Append]:
        """Send the unsent entries and the last certificate, with any obtainable endorsements."""
        branch, size, certificate = proposer.branch, proposer.sent_size, proposer.certificate
        payloads = tuple(payload for payload, _ in branch.pairs[size:])
        endorsements = yield from self._collect_endorsements(certificate, payloads)
        append = messages.Append(
            term=proposer.view.term,
            sent_at_s=0.0,
            previous_size=size,
            previous_root=branch.tree.get_root(size),
            payloads=payloads,
            round_number=next(self._round_numbers),
            committed_size=certificate.size if certificate else 0,
            live_servers=tuple(range(self._manifest.server_count)),
            lagging_servers=(),
            view=proposer.view,
            certificate=certificate,
            endorsements=endorsements,
        )
        self._sent_branches[size, append.previous_root] = branch
        proposer.sent_size = branch.size
        self._send_append(append, receivers)
        return append

    def _read_log(self, size: int) -> Branch:
        records = self._context.log.read_records(0, size)
        return Branch((record.payload, record.verdict) for record in records)

    def _send_append(self, append: messages.Append, receivers: Sequence[int]) -> None:
        append = replace(append, sent_at_s=self._context.clock.get_time_s())
        append = sign_append(self._manifest, self._context.signing_key, append)
        self._archive.add_record(append)
        self._runtime.broadcast(receivers, append)

    def _select_votes(
        self, term: int, kind: QuorumKind, base: Lock, nonces: list[bytes], votes: list[Vote]
    ) -> tuple[Vote, ...]:
        """Return the votes that support `base`. Fill a deficit with higher or earlier votes."""
        selected = {vote.server: vote for vote in votes if vote.rank <= base.rank}
        for server, key in self._coalition.signing_keys.items():
            vote = Vote(server, nonces[server], 0, 0, has_data=True)
            digest = compute_vote_digest(self._manifest, term, kind, vote)
            selected[server] = replace(vote, signature=key.sign(digest))
        earlier_votes = [reply.vote for reply in self._archive.records[VoteReply] if reply.vote]
        earlier_votes = [vote for vote in reversed(earlier_votes) if vote.rank <= base.rank]
        for vote in self._rng.choice([votes, earlier_votes]):
            if len(selected) < count_required_signers(self._manifest, kind):
                selected.setdefault(vote.server, vote)
        return tuple(selected.values())

    def _collect_endorsements(
        self, certificate: Checkpoint | None, payloads: tuple[bytes, ...]
    ) -> Steps[bytes | None]:
        """Return f endorsements. Fill a deficit with the leader's own, or with earlier ones."""
        manifest, own_index = self._manifest, self._context.server_index
        if not uses_endorsers(manifest):
            return None
        request = messages.EndorsementRequest(certificate, payloads)
        self._runtime.broadcast(self._context.peers, request)
        yield ENDORSEMENT_WAIT_S
        digest = compute_content_digest(manifest, certificate, payloads)
        items = self._coalition.sign_digest(digest, self._signatures[digest])
        valid_items = [item for item in items if item.server_index != own_index]
        if len(valid_items) >= manifest.fault_limit:
            return pack_signatures(valid_items[: manifest.fault_limit])
        earlier = [i.endorsements for i in self._archive.records[messages.Append] if i.endorsements]
        return self._rng.choice([None, pack_signatures(items), *earlier[-1:]])

    def _serve_fetch(self, receiver: int, request: messages.FetchRequest) -> None:
        """Prove the verdicts under any certificate whose branch has the same entries there."""
        branch = self._sent_branches.get((request.end_index, request.end_root))
        if branch is None or request.first_index >= request.end_index:
            return
        first_index, end_index, verdict_proof = request.first_index, request.end_index, None
        pairs = branch.pairs[first_index:end_index]
        for donor in reversed(self._archive.branches):
            if shared_count := _count_shared_pairs(pairs, donor.branch.pairs[first_index:]):
                end_index = first_index + shared_count
                proof = donor.prove_slice(first_index, end_index)
                verdict_proof = messages.VerdictProof(donor.certificate, proof)
                break
        records = tuple(messages.LogRecord(0, *pair) for pair in pairs[: end_index - first_index])
        proof = branch.tree.prove_slice(first_index, end_index, request.end_index)
        self._runtime.send(receiver, messages.FetchReply(request, records, proof, verdict_proof))


def _get_prepared_prefix(certificate: Checkpoint) -> Prefix:
    return Prefix(certificate.next_size, certificate.next_root)


def _count_shared_pairs(first: Iterable[tuple], second: Iterable[tuple]) -> int:
    matches = [left == right for left, right in zip(first, second, strict=False)]
    return [*matches, False].index(False)
