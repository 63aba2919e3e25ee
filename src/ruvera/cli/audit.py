"""`ruvera verify`: check a record offline."""

import re
import time
from pathlib import Path

import click

from ruvera.audit.cancellation import CancelledElectionError
from ruvera.audit.certificate import describe_amendment
from ruvera.audit.verify import (
    MissingResultFileError,
    ProgressCallback,
    VerificationReport,
)
from ruvera.cli.client_support import DEFECT_EXIT_CODE, print_line
from ruvera.cli.election_format import (
    select_record_format,
)
from ruvera.cli.path_types import EXISTING_FILE, EXISTING_PATH
from ruvera.cli.result_output import print_paper_report, print_question_results
from ruvera.errors import VerificationError
from ruvera.page.certificate_text import CertificateText
from ruvera.page.translation import format_message, load_english
from ruvera.text.count_format import format_count

_PROGRESS_INTERVAL_S = 2.0
# The pages print the fingerprint in groups that are separated by spaces.
_FINGERPRINT_PATTERN = re.compile(r" *([0-9a-fA-F]{2} *){32}")


def _parse_fingerprint(
    _context: click.Context, _parameter: click.Parameter, text: str | None
) -> bytes | None:
    if text is not None and not _FINGERPRINT_PATTERN.fullmatch(text):
        raise click.BadParameter("expected 64 hexadecimal digits")
    return None if text is None else bytes.fromhex(text)


fingerprint_option = click.option(
    "--fingerprint",
    callback=_parse_fingerprint,
    help="The manifest fingerprint that the officer published.",
)


@click.command("verify")
@click.argument("record_path", metavar="RECORD", type=EXISTING_PATH)
@fingerprint_option
@click.option(
    "--receipt",
    "receipt_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A receipt that the record must count. May be repeated.",
)
def verify_election(
    record_path: Path, fingerprint: bytes | None, receipt_paths: tuple[Path, ...]
) -> None:
    """Verify an election record offline.

    RECORD is a directory from `ruvera export`, or the ZIP archive from the status page. The exit
    status is 0 for a valid record, and 3 if its only defects are lost evidence, or a rollback that
    no recovery followed or that its saved checkpoint does not rule out.
    """
    election_format = select_record_format(record_path)
    receipts = [election_format.load_receipt(path) for path in receipt_paths]
    try:
        with election_format.open_verified_record(
            record_path, create_progress_printer(), fingerprint, receipts
        ) as record:
            report = record.report
    except CancelledElectionError as error:
        print_cancellation(error, is_expected=fingerprint is not None)
        if error.has_rollback or error.certificate.unverified_subtotals:
            click.get_current_context().exit(DEFECT_EXIT_CODE)
        return
    except MissingResultFileError as error:
        raise VerificationError(
            f"{error}. Its ledger has a result, so export it again, and omit --without-result"
        ) from error
    # The amendments may be thousands of lines, so the verdict and the outcome follow them.
    for amendment in report.certificate.amendments:
        description = describe_amendment(amendment, report.manifest.time_zone)
        click.echo(f"Amendment {amendment.sequence}: {description}")
    print_report(report, is_expected=fingerprint is not None)
    for path in receipt_paths:
        print_line(f"Receipt {path} is counted.")
    is_recovered = all(item.is_recovered for item in report.certificate.rollbacks)
    is_matched = not report.certificate.unmatched_checkpoint_size
    if report.certificate.unverified_subtotals or not (is_recovered and is_matched):
        click.get_current_context().exit(DEFECT_EXIT_CODE)


def print_report(report: VerificationReport, *, is_expected: bool) -> None:
    """Print the conduct, the result and the verdict. `is_expected`: the manifest was pinned."""
    text = CertificateText(report.certificate, load_english(), isolates_values=False)
    for label, lines in text.describe_conduct():
        print_line(f"{label}: {'; '.join(lines)}")
    click.echo("\nFingerprints:")
    for label, fingerprint in text.describe_fingerprints():
        click.echo(f"  {label}: {fingerprint}")
    click.echo()
    print_question_results(report.certificate.questions, report.result)
    print_paper_report(
        report.certificate.questions, report.certificate.paper, report.result.ballot_count
    )
    warnings = text.list_warnings()
    for warning in (*text.describe_uncounted_deposits(), *warnings):
        click.echo(warning)
    if report.early_ballot_count:
        click.echo(
            f"Warning: {report.early_ballot_count:,} ballots are in subtotals dated before the "
            "opening. Each date is one server's unverified clock reading."
        )
    paper = report.certificate.paper
    online_ballot_count = report.result.ballot_count - (paper.counted_ballot_count if paper else 0)
    click.echo(
        f"{'No other defect was found' if warnings else 'The record is valid'}: "
        f"{online_ballot_count:,} ballots in "
        f"{format_count(report.subtotal_count, 'subtotal')}, "
        f"{report.certificate.ledger_size:,} ledger entries."
    )
    _print_fingerprint(report.result.manifest_digest, is_expected)


def print_cancellation(cancellation: CancelledElectionError, *, is_expected: bool) -> None:
    """Print the verdict on the record of a cancelled election, like `print_report`."""
    certificate, warnings = cancellation.certificate, []
    click.echo("The election was CANCELLED. No ballot is counted, and nothing was decrypted.")
    print_line(f"Reason: {certificate.cancellation_reason}")
    print_line(
        f"Approved by the officer and the operators of {', '.join(certificate.server_names)}"
    )
    if count := certificate.unverified_ballot_count:
        values = {"count": f"{count:,}"}
        warnings.append(format_message(load_english(), "cancellation.unverified", values))
    if cancellation.has_rollback:
        warnings.append("The servers may have been rolled back, so another ledger may exist.")
    for warning in warnings:
        click.echo(warning)
    click.echo(
        f"{'No other defect was found' if warnings else 'The record is valid'}: "
        f"{certificate.ledger_size:,} ledger entries."
    )
    _print_fingerprint(certificate.manifest_digest, is_expected)


def _print_fingerprint(manifest_digest: str, is_expected: bool) -> None:
    remark = "as expected" if is_expected else "compare it with the published one"
    click.echo(f"Manifest fingerprint: {manifest_digest} ({remark})")


def create_progress_printer() -> ProgressCallback:
    """Return a callback that prints the progress of a verification on stderr."""
    next_print_s = time.monotonic() + _PROGRESS_INTERVAL_S

    def print_progress(verified_ballot_count: int, ballot_count: int) -> None:
        nonlocal next_print_s
        if time.monotonic() >= next_print_s:
            next_print_s = time.monotonic() + _PROGRESS_INTERVAL_S
            click.echo(f"Verified {verified_ballot_count:,} of {ballot_count:,} ballots", err=True)

    return print_progress
