"""Writes a certificate as JSON, and as a printable page in each language."""

from collections.abc import Sequence
from html import escape
from importlib.resources import files
from pathlib import Path
from string import Template

from ruvera.audit.certificate import ResultCertificate
from ruvera.election.files import encode_json_document
from ruvera.election.result import compute_vote_percentages
from ruvera.page.certificate_text import PERCENTAGE_DECIMAL_COUNT, CertificateText
from ruvera.page.translation import Translation, complete_translations

CERTIFICATE_PAGE_FILE = "certificate.html"
# A longer question follows in full at the end, so that the first page has the result.
_MAX_HEADING_LENGTH = 300
_LABEL_KEYS = {
    "title": "certificate.title",
    "option_label": "certificate.option",
    "count_label": "certificate.ballots",
    "percentage_label": "certificate.percentage",
    "conduct_title": "certificate.conduct",
    "fingerprints_title": "certificate.fingerprints",
    "date_label": "certificate.date",
    "officer_label": "certificate.officer",
    "auditor_label": "certificate.auditor",
}


def write_certificate(
    certificate: ResultCertificate, directory: Path, translations: Sequence[Translation] = ()
) -> None:
    """Write certificate.json and the pages. The first of `translations` is certificate.html."""
    default, *others = complete_translations(translations)
    pages = {CERTIFICATE_PAGE_FILE: default}
    pages |= {f"certificate-{item.language}.html": item for item in others}
    links = (
        f'<a href="{name}" lang="{item.language}">{escape(item.name)}</a>'
        for name, item in pages.items()
    )
    navigation = f"<nav>{' '.join(links)}</nav>" if others else ""
    for name, translation in pages.items():
        text = CertificateText(certificate, translation, isolates_values=True)
        (directory / name).write_text(_render_page(text, navigation), encoding="utf-8")
    (directory / "certificate.json").write_bytes(encode_json_document(certificate))


def _render_page(text: CertificateText, navigation: str) -> str:
    certificate, question = text.certificate, text.certificate.result.question.strip()
    heading = question.partition("\n")[0]
    if len(heading) > _MAX_HEADING_LENGTH:
        heading = heading[:_MAX_HEADING_LENGTH] + "…"
    full_question = (
        f"<h2>{escape(text.translate('site.question'))}</h2>\n"
        f'<p class="full-question" dir="auto">{escape(question)}</p>'
    )
    warning = text.describe_unverified_ballots()
    fingerprints = [(label, [value]) for label, value in text.describe_fingerprints()]
    plain_fields = {name: text.translate(key) for name, key in _LABEL_KEYS.items()} | {
        "language": text.translation.language,
        "direction": text.translation.direction,
        "organization": certificate.organization,
        "heading": heading,
        "decision": text.describe_decision(),
        "figure": text.describe_figure(),
        "method": text.translate("certificate.method", count=certificate.server_count),
        "manifest_digest": certificate.result.manifest_digest,
    }
    template = (files("ruvera.page") / CERTIFICATE_PAGE_FILE).read_text(encoding="utf-8")
    return Template(template).substitute(
        {name: escape(value) for name, value in plain_fields.items()},
        navigation=navigation,
        warning=f'<p class="warning">{escape(warning)}</p>' if warning else "",
        counts=_render_counts(text),
        conduct=_render_definitions(text.describe_conduct()),
        fingerprints=_render_definitions(fingerprints),
        full_question="" if heading == question else full_question,
    )


def _render_counts(text: CertificateText) -> str:
    result, rules = text.certificate.result, text.certificate.rules
    percentages = compute_vote_percentages(rules, result, PERCENTAGE_DECIMAL_COUNT)
    rows = []
    for index, (option, count) in enumerate(zip(result.options, result.counts, strict=True)):
        label = f"<bdi>{escape(option)}</bdi>"
        if index in rules.blank_options:
            label += f" ({escape(text.translate('certificate.blank'))})"
        percentage = text.format_percentage(percentages[index]) if index in percentages else ""
        cells = f"<td>{text.format_count(count)}</td><td>{percentage}</td>"
        rows.append(f'<tr><th scope="row">{label}</th>{cells}</tr>')
    return "\n".join(rows)


def _render_definitions(rows: list[tuple[str, list[str]]]) -> str:
    return "\n".join(
        f"<div><dt>{escape(label)}</dt><dd>{'<br>'.join(map(escape, lines))}</dd></div>"
        for label, lines in rows
    )
