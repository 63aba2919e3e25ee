"""The ledger's paper ballots, its request to cancel, and the operators' approvals."""

from dataclasses import dataclass, replace

from ruvera.crypto.hashing import hash_fields
from ruvera.election.decision_entries import CancellationRequested, PaperCounted
from ruvera.election.paper import PaperReport, PaperStatus, select_paper_status


@dataclass(frozen=True, slots=True)
class Decisions:
    """Immutable. A recovery discards the approvals that have not reached `quorum`.

    `approvers` have approved `request`, and `waivers` a close without the paper ballots.
    """

    quorum: int
    request_count: int = 0
    request: CancellationRequested | None = None
    approvers: frozenset[int] = frozenset()
    paper: PaperCounted | None = None
    waivers: frozenset[int] = frozenset()

    @property
    def approved_reason(self) -> str | None:
        """The reason of the cancellation once a quorum has approved it, which is irreversible."""
        is_approved = len(self.approvers) >= self.quorum
        return self.request.reason if self.request and is_approved else None

    @property
    def is_paper_decided(self) -> bool:
        """Whether the paper ballots are entered or waived."""
        return self.paper is not None or len(self.waivers) >= self.quorum

    def add_request(self, entry: CancellationRequested) -> "Decisions":
        """Return the state in which `entry` has replaced any earlier request."""
        request = entry if entry.reason else None
        return replace(self, request_count=entry.sequence, request=request, approvers=frozenset())

    def add_paper(self, entry: PaperCounted) -> "Decisions":
        """Return the state with the paper ballots of `entry`."""
        return replace(self, paper=entry, waivers=frozenset())

    def add_approval(self, server: int) -> "Decisions":
        """Return the state in which `server` has approved `request`, or else the waiver."""
        if self.request is not None:
            return replace(self, approvers=self.approvers | {server})
        return replace(self, waivers=self.waivers | {server})

    def discard_pending(self) -> "Decisions":
        """Return the state without a request or a waiver that lacks a quorum."""
        result = self if self.is_paper_decided else replace(self, waivers=frozenset())
        if self.approved_reason is not None:
            return result
        return replace(result, request=None, approvers=frozenset())

    def report_paper(self, postal_voter_count: int, online_ballot_count: int) -> PaperReport | None:
        """Return what is public about the paper ballots, or None without postal voters."""
        if not postal_voter_count:
            return None
        if self.paper is None:
            status = PaperStatus.WAIVED if self.is_paper_decided else PaperStatus.AWAITED
            return PaperReport(status, postal_voter_count)
        status = select_paper_status(self.paper.ballot_count, online_ballot_count)
        return PaperReport(status, postal_voter_count, self.paper.ballot_count, self.paper.counts)


def compute_cancellation_root(reason: str) -> bytes:
    """Return the closing root of a cancelled election, which covers no ciphertext."""
    return hash_fields("cancellation-root", reason.encode())
