"""Writes the certificate of a cancelled election as JSON, and as a page in each language."""

from collections.abc import Sequence
from html import escape
from importlib.resources import files
from pathlib import Path
from string import Template

from ruvera.audit.cancellation import CancellationCertificate
from ruvera.election.files import encode_json_document
from ruvera.page.certificate_files import list_pages
from ruvera.page.translation import Translation, format_message
from ruvera.text.time_format import format_time, load_time_zone


def write_cancellation(
    certificate: CancellationCertificate, directory: Path, translations: Sequence[Translation]
) -> None:
    """Write the files of `write_certificate` for a cancelled election."""
    for name, translation, navigation in list_pages(certificate.questions, translations):
        page = _render_page(certificate, translation, navigation)
        (directory / name).write_text(page, encoding="utf-8")
    (directory / "certificate.json").write_bytes(encode_json_document(certificate))


def _render_page(
    certificate: CancellationCertificate, translation: Translation, navigation: str
) -> str:
    def translate(key: str, **values: object) -> str:
        return format_message(translation, key, {name: str(item) for name, item in values.items()})

    is_machine_translated = translation.is_machine_translated
    time_zone = load_time_zone(certificate.time_zone)
    plain_fields = {
        "language": translation.language,
        "direction": translation.direction,
        "organization": certificate.organization,
        "title": translate("cancellation.title"),
        "period": translate(
            "cancellation.period",
            start=format_time(certificate.opens_at_s, time_zone),
            end=format_time(certificate.closes_at_s, time_zone),
        ),
        "effect": translate("cancellation.text"),
        "reason_label": translate("cancellation.reason"),
        "reason": certificate.cancellation_reason,
        "approval": translate("cancellation.approval", servers=", ".join(certificate.server_names)),
        "manifest_label": translate("certificate.manifest"),
        "manifest_digest": certificate.manifest_digest,
        "ledger_label": translate("certificate.ledger", count=certificate.ledger_size),
        "ledger_root": certificate.ledger_root,
        "method": translate("certificate.method", count=certificate.server_count),
        "note": translate("certificate.machine_translated") if is_machine_translated else "",
        "date_label": translate("certificate.date"),
        "officer_label": translate("certificate.officer"),
        "auditor_label": translate("certificate.auditor"),
    }
    headings = (item.get_wording(translation.language).heading for item in certificate.questions)
    count = certificate.unverified_ballot_count
    warning = escape(translate("cancellation.unverified", count=count))
    template = (files("ruvera.page") / "cancellation.html").read_text(encoding="utf-8")
    return Template(template).substitute(
        {name: escape(value) for name, value in plain_fields.items()},
        navigation=navigation,
        warning=f'<p class="effect">{warning}</p>' if count else "",
        questions="\n".join(f'<li dir="auto">{escape(heading)}</li>' for heading in headings),
    )
