"""The certificate of a result, which every valid record of the election gives."""

from collections.abc import Sequence
from typing import Any

import msgspec

from ruvera.audit.ledger_replay import LedgerReplay, UnverifiedSubtotal
from ruvera.audit.saved_checkpoint import find_unmatched_checkpoint
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog, PostalMarked
from ruvera.election.operators import OperatorPowers, compute_operator_powers
from ruvera.election.paper import PaperReport
from ruvera.election.question import Question
from ruvera.election.result import ElectionResult
from ruvera.ledger.deposits import UncountedReason
from ruvera.ledger.ticks import VOTING_TICK_INTERVAL_S
from ruvera.text.time_format import format_time, load_time_zone

CERTIFICATE_VERSION = 3
_AMENDMENT_LABELS = {
    AmendmentKind.EXTEND: "closing time extended",
    AmendmentKind.REVOKE: "code revoked",
    AmendmentKind.REISSUE: "code reissued",
    AmendmentKind.ADD: "member added",
    AmendmentKind.REMOVE: "member removed",
    AmendmentKind.POSTAL: "postal voters marked",
}


class CertifiedAmendment(msgspec.Struct, frozen=True, omit_defaults=True):
    """One amendment. An extension has `closes_at_s`, and the other kinds have `voter_index`.

    Postal marks have `voter_count` instead. Their ledger entry lists the voters.
    """

    sequence: int
    ledger_index: int
    kind: AmendmentKind
    voter_index: int | None
    closes_at_s: int | None
    voter_count: int | None = None


class CertifiedOutage(msgspec.Struct, frozen=True):
    """A period without a tick. The outage lasted up to `outage_resolution_s` longer at each end.

    If `is_uncertain`, the time was unknown, and the ledger may have been live in any part of it.
    """

    started_at_s: float
    ended_at_s: float
    is_uncertain: bool = False


class CertifiedRecovery(msgspec.Struct, frozen=True):
    """A restart of the ledger with the consent of the operators of `server_names`."""

    ledger_index: int
    server_names: list[str]


class CertifiedRollback(msgspec.Struct, frozen=True):
    """A report of a commit of `checkpoint_size` entries that the servers had lost."""

    ledger_index: int
    checkpoint_size: int
    is_recovered: bool


class CertifiedDeposit(msgspec.Struct, frozen=True):
    """The last deposit of a voter who is not counted."""

    voter_index: int
    reason: UncountedReason


class ResultCertificate(msgspec.Struct, frozen=True, kw_only=True):
    """What a verified record establishes. Times are Unix seconds; digests are hexadecimal.

    `grace_ended_at_s` is None for a ledger of version 1, which records no grace and no outage.
    It is a lower bound, and `max_grace_end_s` the upper one, or None if that is unknown.
    `questions` are the manifest's, with their rules. `ledger_size` and `ledger_root` end at the
    entry that completes the decryption, since the ledger grows until the servers stop.
    `is_officer_waived` means that voting never resumed after a recovery. `rollbacks` alone
    covers the entries after `ledger_size` too, since a rollback may be noticed only then.
    `unmatched_checkpoint_size` is that of a saved checkpoint for which the ledger does not account.
    `set_ballot_count` is the number of counted ballots that were deposited with the trustees.
    `endorsing_trustees` verified the total, and are none if the servers held the whole key.
    `operators` is None for an earlier release, whose manifest could not name them.
    """

    version: int = CERTIFICATE_VERSION
    organization: str
    time_zone: str
    result: ElectionResult
    unverified_subtotals: list[UnverifiedSubtotal]
    questions: tuple[Question, ...]
    opens_at_s: float
    original_closes_at_s: float
    closes_at_s: float
    grace_s: float
    grace_ended_at_s: float | None
    max_grace_end_s: float | None = None
    grace_ballot_count: int
    roll_size: int
    amendment_counts: dict[AmendmentKind, int]
    amendments: list[CertifiedAmendment]
    outages: list[CertifiedOutage]
    outage_resolution_s: int | None = None
    recoveries: list[CertifiedRecovery]
    rollbacks: list[CertifiedRollback]
    unmatched_checkpoint_size: int | msgspec.UnsetType = msgspec.UNSET
    is_officer_waived: bool
    trustee_names: list[str] = []
    trustee_threshold: int = 0
    set_ballot_count: int = 0
    uncounted_deposits: list[CertifiedDeposit] = []
    paper: PaperReport | None = None
    endorsing_trustees: list[str] = []
    operators: OperatorPowers | None = None
    server_count: int
    malicious_server_count: int
    member_list_digest: str | None
    roll_root: str
    officer_key: str | None
    ledger_size: int
    ledger_root: str


def build_certificate(replay: LedgerReplay, result: ElectionResult) -> ResultCertificate:
    """Return the certificate of the finished `replay` and its verified `result`."""
    state, ledger_size = replay.state, replay.size_at_result
    manifest, unmatched = state.manifest, find_unmatched_checkpoint(replay)
    return ResultCertificate(
        **describe_common_fields(state.amendments, state.amendment_indexes),
        result=result,
        unverified_subtotals=replay.unverified_subtotals,
        grace_ended_at_s=state.grace_ended_at_s,
        max_grace_end_s=state.max_grace_end_s,
        grace_ballot_count=state.grace_ballot_count,
        outages=[CertifiedOutage(*outage) for outage in state.list_certified_outages()],
        outage_resolution_s=VOTING_TICK_INTERVAL_S,
        recoveries=[
            CertifiedRecovery(index, [manifest.servers[server].name for server in servers])
            for index, servers, _ in state.recoveries
            if index < ledger_size
        ],
        rollbacks=[
            CertifiedRollback(
                index, size, any(item.ledger_index > index for item in state.recoveries)
            )
            for index, size in state.rollbacks
        ],
        unmatched_checkpoint_size=unmatched.size if unmatched else msgspec.UNSET,
        is_officer_waived=state.is_officer_waived,
        trustee_names=[trustee.name for trustee in manifest.trustees],
        trustee_threshold=manifest.trustee_threshold,
        set_ballot_count=state.deposits.counted_count,
        uncounted_deposits=[CertifiedDeposit(*item) for item in state.deposits.list_uncounted()],
        endorsing_trustees=[
            manifest.trustees[index].name for index in sorted(state.trustee_key.endorsers)
        ],
        operators=compute_operator_powers(manifest),
        paper=state.report_paper(),
        ledger_size=ledger_size,
        ledger_root=replay.tree.get_root(ledger_size).hex(),
    )


def describe_common_fields(log: AmendmentLog, ledger_indexes: Sequence[int]) -> dict[str, Any]:
    """Return the certificate's fields that follow from the manifest and the amendments."""
    manifest = log.manifest
    amendments = [
        _certify_amendment(*item) for item in zip(log.entries, ledger_indexes, strict=True)
    ]
    return {
        "organization": manifest.organization,
        "time_zone": manifest.time_zone,
        "questions": manifest.questions,
        "opens_at_s": manifest.opens_at_s,
        "original_closes_at_s": manifest.closes_at_s,
        "closes_at_s": log.closes_at_s,
        "grace_s": manifest.grace_s,
        "roll_size": manifest.roll_size,
        "amendment_counts": dict(log.counts),
        "amendments": amendments,
        "server_count": manifest.server_count,
        "malicious_server_count": manifest.fault_limit,
        "member_list_digest": (manifest.member_list_digest or b"").hex() or None,
        "roll_root": manifest.roll_root.hex(),
        "officer_key": (manifest.officer_key or b"").hex() or None,
    }


def _certify_amendment(item: Amended, ledger_index: int) -> CertifiedAmendment:
    fields = (item.sequence, ledger_index, item.kind)
    if isinstance(item, PostalMarked):
        return CertifiedAmendment(*fields, None, None, len(item.voter_indexes))
    voter_index = None if item.kind is AmendmentKind.EXTEND else item.voter_index
    return CertifiedAmendment(*fields, voter_index, item.closes_at_s or None)


def describe_amendment(amendment: Amended | CertifiedAmendment, time_zone: str) -> str:
    """Return the effect of `amendment` in English."""
    label = _AMENDMENT_LABELS[amendment.kind]
    if isinstance(amendment, Amended):
        amendment = _certify_amendment(amendment, 0)
    if amendment.voter_count:
        return f"{label}: {amendment.voter_count:,}"
    if amendment.closes_at_s:
        return f"{label} to {format_time(amendment.closes_at_s, load_time_zone(time_zone))}"
    return f"{label} (voter {amendment.voter_index})"
