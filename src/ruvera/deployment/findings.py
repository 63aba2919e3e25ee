"""The output of the deployment check."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

Severity = Literal["error", "warning"]


class Finding(Struct, frozen=True):
    """A fault with a stable `code`. `subjects` are the names of servers, trustees or files."""

    code: str
    message: str
    subjects: tuple[str, ...] = ()
    severity: Severity = "error"


class CheckReport(Struct, frozen=True):
    """`has_passed` is true if no finding is an error."""

    has_passed: bool
    manifest_digest: str
    server_count: int
    reachable_server_count: int
    findings: list[Finding]


def merge_findings(findings: Iterable[Finding]) -> list[Finding]:
    """Return one finding for all that differ only in their subjects, with the errors first."""
    subjects: dict[Finding, list[str]] = {}
    for finding in findings:
        subjects.setdefault(replace(finding, subjects=()), []).extend(finding.subjects)
    merged = (replace(finding, subjects=tuple(names)) for finding, names in subjects.items())
    return sorted(merged, key=lambda finding: finding.severity != "error")
