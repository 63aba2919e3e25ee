"""What the record of a cancelled election establishes."""

import msgspec

from ruvera.api.responses import CANCELLED_MESSAGE
from ruvera.audit.certificate import CERTIFICATE_VERSION
from ruvera.audit.ledger_replay import LedgerReplay, UnverifiedSubtotal
from ruvera.audit.saved_checkpoint import find_unmatched_checkpoint
from ruvera.election.question import Question
from ruvera.errors import VerificationError


class CancellationCertificate(msgspec.Struct, frozen=True, kw_only=True):
    """The `certificate.json` of a cancelled election, which has no `result`.

    The operators of `server_names` approved. `ledger_size` and `ledger_root` end at the entry that
    cancels the election. `opens_at_s` and `closes_at_s` are the scheduled period, in Unix seconds.
    """

    version: int = CERTIFICATE_VERSION
    manifest_digest: str
    organization: str
    time_zone: str
    questions: tuple[Question, ...]
    opens_at_s: float
    closes_at_s: float
    cancellation_reason: str
    server_names: list[str]
    server_count: int
    ledger_size: int
    ledger_root: str
    unverified_subtotals: list[UnverifiedSubtotal] | msgspec.UnsetType = msgspec.UNSET

    @property
    def unverified_ballot_count(self) -> int:
        """The number of ballots whose evidence the record lacks."""
        return sum(item.ballot_count for item in self.unverified_subtotals or ())


class CancelledElectionError(VerificationError):
    """A record has no result, because it proves `certificate`. Every possible check has passed.

    With `has_rollback`, it also shows a rollback that no recovery followed, or a possible one.
    """

    def __init__(self, certificate: CancellationCertificate, has_rollback: bool = False) -> None:
        super().__init__(f"{CANCELLED_MESSAGE}: {certificate.cancellation_reason}")
        self.certificate = certificate
        self.has_rollback = has_rollback


def build_cancellation_certificate(replay: LedgerReplay) -> CancellationCertificate | None:
    """Return the certificate of the finished `replay`, or None unless its ledger is cancelled."""
    state, manifest = replay.state, replay.state.manifest
    if state.cancellation_reason is None or state.closed_index is None:
        return None
    return CancellationCertificate(
        manifest_digest=manifest.digest.hex(),
        organization=manifest.organization,
        time_zone=manifest.time_zone,
        questions=manifest.questions,
        opens_at_s=manifest.opens_at_s,
        closes_at_s=state.amendments.closes_at_s,
        cancellation_reason=state.cancellation_reason,
        server_names=[manifest.servers[index].name for index in sorted(state.decisions.approvers)],
        server_count=manifest.server_count,
        ledger_size=state.closed_index + 1,
        ledger_root=replay.tree.get_root(state.closed_index + 1).hex(),
        unverified_subtotals=replay.unverified_subtotals or msgspec.UNSET,
    )


def raise_if_cancelled(replay: LedgerReplay) -> None:
    """Raise CancelledElectionError if the ledger of the finished `replay` is cancelled."""
    if certificate := build_cancellation_certificate(replay):
        is_unmatched = find_unmatched_checkpoint(replay) is not None
        raise CancelledElectionError(certificate, is_unmatched or replay.state.is_awaiting_recovery)
