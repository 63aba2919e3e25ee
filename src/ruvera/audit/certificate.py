"""The certificate of a result: its JSON document, and its English wording."""

from collections.abc import Iterable
from datetime import timedelta

import msgspec

from ruvera.election.amendments import Amended, AmendmentKind
from ruvera.election.manifest import Rules
from ruvera.election.result import ElectionResult, describe_majority
from ruvera.ledger.state import ElectionState
from ruvera.time_format import format_time

CERTIFICATE_VERSION = 1
_AMENDMENT_LABELS = {
    AmendmentKind.EXTEND: "closing time extended",
    AmendmentKind.REVOKE: "code revoked",
    AmendmentKind.REISSUE: "code reissued",
    AmendmentKind.ADD: "member added",
    AmendmentKind.REMOVE: "member removed",
}


class CertifiedAmendment(msgspec.Struct, frozen=True):
    """One amendment. An extension has `closes_at_s`, and every other kind has `voter_index`."""

    sequence: int
    ledger_index: int
    kind: AmendmentKind
    voter_index: int | None
    closes_at_s: int | None


class CertifiedOutage(msgspec.Struct, frozen=True):
    """A period in which a majority of servers had no live ledger."""

    started_at_s: float
    ended_at_s: float


class CertifiedRecovery(msgspec.Struct, frozen=True):
    """A restart of the ledger with the consent of the operators of `server_names`."""

    ledger_index: int
    server_names: list[str]


class ResultCertificate(msgspec.Struct, frozen=True, kw_only=True):
    """What a verified record establishes. Times are Unix seconds; digests are hexadecimal.

    `grace_ended_at_s` is None for a ledger of version 1, which records no grace and no outage.
    """

    version: int = CERTIFICATE_VERSION
    result: ElectionResult
    rules: Rules
    majority_description: str
    opens_at_s: float
    original_closes_at_s: float
    closes_at_s: float
    grace_s: float
    grace_ended_at_s: float | None
    grace_ballot_count: int
    roll_size: int
    amendment_counts: dict[AmendmentKind, int]
    amendments: list[CertifiedAmendment]
    outages: list[CertifiedOutage]
    recoveries: list[CertifiedRecovery]
    server_count: int
    malicious_server_count: int
    member_list_digest: str | None
    roll_root: str
    officer_key: str | None
    ledger_size: int
    ledger_root: str


def build_certificate(
    state: ElectionState, result: ElectionResult, ledger_root: bytes
) -> ResultCertificate:
    """Return the certificate of the verified final `state` and its `result`."""
    manifest, log = state.manifest, state.amendments
    amendments = []
    for item, ledger_index in zip(log.entries, state.amendment_indexes, strict=True):
        voter_index = None if item.kind is AmendmentKind.EXTEND else item.voter_index
        amendments.append(
            CertifiedAmendment(
                item.sequence, ledger_index, item.kind, voter_index, item.closes_at_s or None
            )
        )
    return ResultCertificate(
        result=result,
        rules=manifest.rules,
        majority_description=describe_majority(manifest),
        opens_at_s=manifest.opens_at_s,
        original_closes_at_s=manifest.closes_at_s,
        closes_at_s=log.closes_at_s,
        grace_s=manifest.grace_s,
        grace_ended_at_s=state.grace_ended_at_s,
        grace_ballot_count=state.grace_ballot_count,
        roll_size=manifest.roll_size,
        amendment_counts=dict(log.counts),
        amendments=amendments,
        outages=[CertifiedOutage(*outage) for outage in state.outages],
        recoveries=[
            CertifiedRecovery(index, [manifest.servers[server].name for server in servers])
            for index, servers in state.recoveries
        ],
        server_count=manifest.server_count,
        malicious_server_count=manifest.fault_limit,
        member_list_digest=(manifest.member_list_digest or b"").hex() or None,
        roll_root=manifest.roll_root.hex(),
        officer_key=(manifest.officer_key or b"").hex() or None,
        ledger_size=state.size,
        ledger_root=ledger_root.hex(),
    )


def describe_amendment(amendment: Amended | CertifiedAmendment) -> str:
    """Return the effect of `amendment` in English."""
    label = _AMENDMENT_LABELS[amendment.kind]
    if amendment.closes_at_s:
        return f"{label} to {format_time(amendment.closes_at_s)}"
    return f"{label} (voter {amendment.voter_index})"


def describe_conduct(certificate: ResultCertificate) -> dict[str, list[str]]:
    """Return the lines of text, by label, on the rule, the electorate, the times and incidents."""
    result = certificate.result
    turnout = result.ballot_count / (result.member_count or 1)
    closing_times = [format_time(certificate.closes_at_s)]
    if certificate.closes_at_s != certificate.original_closes_at_s:
        closing_times.append(f"originally {format_time(certificate.original_closes_at_s)}")
    grace = outages = ["not recorded in this ledger version"]
    if certificate.grace_ended_at_s is not None:
        grace = [
            f"ended {format_time(certificate.grace_ended_at_s)}, the legal deadline",
            f"ballots admitted in the grace: {certificate.grace_ballot_count:,}",
        ]
        outages = _list_or_none(map(_describe_outage, certificate.outages))
    return {
        "Majority": [certificate.majority_description],
        "Electorate": [
            f"{result.member_count:,} members ({certificate.roll_size:,} before amendments)"
        ],
        "Turnout": [f"{result.ballot_count:,} ballots ({turnout:.2%})"],
        "Quorum": [f"{result.quorum_ballot_count:,} ballots"],
        "Opened": [format_time(certificate.opens_at_s)],
        "Closed": closing_times,
        "Grace": grace,
        "Amendments": _list_or_none(
            f"{_AMENDMENT_LABELS[kind]}: {count:,}"
            for kind, count in certificate.amendment_counts.items()
            if count
        ),
        "Outages": outages,
        "Recoveries": _list_or_none(
            f"ledger entry {item.ledger_index:,}, with the consent of "
            f"{', '.join(item.server_names)}. Ballots from before it may be missing: check receipts"
            for item in certificate.recoveries
        ),
    }


def describe_fingerprints(certificate: ResultCertificate) -> dict[str, list[str]]:
    """Return the fingerprints by label."""
    return {
        "Manifest": [certificate.result.manifest_digest],
        "Member list": [certificate.member_list_digest or "not in the manifest"],
        "Roll": [certificate.roll_root],
        "Officer's key": [certificate.officer_key or "not in the manifest"],
        f"Ledger ({certificate.ledger_size:,} entries)": [certificate.ledger_root],
    }


def _describe_outage(outage: CertifiedOutage) -> str:
    duration = timedelta(seconds=round(outage.ended_at_s - outage.started_at_s))
    return f"{format_time(outage.started_at_s)} to {format_time(outage.ended_at_s)} ({duration})"


def _list_or_none(lines: Iterable[str]) -> list[str]:
    return list(lines) or ["none"]
