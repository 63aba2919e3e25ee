"""`ruvera certificate`: certify the result of a verified record."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from ruvera.audit.cancellation import CancelledElectionError
from ruvera.audit.publication import FINAL_DIRECTORY
from ruvera.audit.record_link import check_record_url, write_record_link
from ruvera.cli.audit import (
    create_progress_printer,
    fingerprint_option,
    print_cancellation,
    print_report,
)
from ruvera.cli.election_format import (
    load_any_manifest,
    select_record_format,
)
from ruvera.cli.page import resolve_translations, translation_option
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_PATH
from ruvera.cli.termination import interrupt_on_termination
from ruvera.election.files import stage_directory
from ruvera.errors import InputError
from ruvera.page.cancellation_files import write_cancellation
from ruvera.page.certificate_files import CERTIFICATE_PAGE_FILE, write_certificate
from ruvera.page.site import load_site_translations
from ruvera.page.translation import Translation
from ruvera.text.time_format import load_time_zone


@click.command("certificate")
@click.argument("record_path", metavar="RECORD", type=EXISTING_PATH)
@click.option(
    "--output",
    "output_directory",
    required=True,
    type=DIRECTORY,
    help="New directory for certificate.html and certificate.json.",
)
@click.option(
    "--site",
    "site_directory",
    type=EXISTING_DIRECTORY,
    help="Output of `ruvera page build`. It receives the result, the receipts and the record, so "
    "that the pages work without servers.",
)
@click.option(
    "--record-url",
    metavar="URL",
    help="HTTPS address at which you publish the record. The site then links to it, and receives "
    "no copy.",
)
@click.option("--organization", help="The federation's name.  [default: the manifest's]")
@click.option("--time-zone", help="Such as Europe/Stockholm.  [default: the manifest's]")
@translation_option
@fingerprint_option
def certify_result(
    record_path: Path,
    output_directory: Path,
    site_directory: Path | None,
    record_url: str | None,
    organization: str | None,
    time_zone: str | None,
    translations: list[Translation],
    fingerprint: bytes | None,
) -> None:
    """Verify a record, and write the certificate of its result or its cancellation.

    With --site and without --translation, the certificate has the languages of the site.
    """
    load_time_zone(time_zone or "")
    try:
        (organization or "").encode()
    except UnicodeEncodeError as error:
        raise InputError("--organization contains bytes that are not text in UTF-8") from error
    if record_url is not None:
        if site_directory is None:
            raise InputError("--record-url requires --site")
        check_record_url(record_url)
    if site_directory is not None:
        final_path = site_directory / FINAL_DIRECTORY
        if output_directory.resolve().is_relative_to(final_path.resolve()):
            raise InputError(f"--output must be outside {final_path}, which --site creates")
    interrupt_on_termination()
    # Staging comes first, so that an unusable directory is reported before a long verification.
    with ExitStack() as stack:
        certificate_directory = stack.enter_context(stage_directory(output_directory))
        if site_directory is not None:
            site_fingerprint = load_any_manifest(site_directory).digest
            if fingerprint not in (None, site_fingerprint):
                raise InputError(f"{site_directory} has the fingerprint {site_fingerprint.hex()}")
            fingerprint = site_fingerprint
            final_directory = stack.enter_context(stage_directory(final_path))
            translations = translations or load_site_translations(site_directory)
        election_format = select_record_format(record_path)
        write_files: Callable[[Path, list[Translation]], None]
        try:
            record = stack.enter_context(
                election_format.open_verified_record(
                    record_path, create_progress_printer(), fingerprint, ()
                )
            )
        except CancelledElectionError as error:
            cancellation = replace(
                error.certificate,
                organization=organization or error.certificate.organization,
                time_zone=time_zone or error.certificate.time_zone,
            )
            questions = cancellation.questions
            write_files = partial(write_cancellation, cancellation)
            print_verdict = partial(print_cancellation, error)
        else:
            certificate = replace(
                record.report.certificate,
                organization=organization or record.report.manifest.organization,
                time_zone=time_zone or record.report.manifest.time_zone,
            )
            questions, write_files = certificate.questions, partial(write_certificate, certificate)
            print_verdict = partial(print_report, record.report)
            if site_directory is not None:
                election_format.write_final_data(record, final_directory)
        translations = resolve_translations(translations, questions)
        write_files(certificate_directory, translations)
        if site_directory is not None:
            write_files(final_directory, translations)
            write_record_link(record_path, record_url, final_directory)
    print_verdict(is_expected=fingerprint is not None)
    click.echo(f"\nCertificate: {output_directory / CERTIFICATE_PAGE_FILE}")
    if site_directory is not None:
        click.echo(f"Upload {final_path} to the page's host before the servers are stopped.")
