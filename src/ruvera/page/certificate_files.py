"""Writes a certificate as JSON, and as a printable page in each language."""

from collections.abc import Sequence
from html import escape
from importlib.resources import files
from pathlib import Path
from string import Template

from ruvera.audit.certificate import ResultCertificate
from ruvera.election.files import encode_json_document
from ruvera.election.outcome import QuestionResult
from ruvera.election.paper import PaperStatus
from ruvera.election.percentages import compute_vote_percentages
from ruvera.election.question import Question
from ruvera.election.rule_text import format_question_prefix
from ruvera.page.certificate_text import PERCENTAGE_DECIMAL_COUNT, CertificateText
from ruvera.page.paper_text import list_paper_messages
from ruvera.page.result_messages import (
    build_decision_message,
    list_figure_messages,
    list_rule_messages,
)
from ruvera.page.translation import Translation, complete_translations, load_default_translations

CERTIFICATE_PAGE_FILE = "certificate.html"
_PART_KEYS = ("paper.online", "paper.paper")
_TOTAL_KEYS = ("certificate.ballots", "certificate.percentage")
_LABEL_KEYS = {
    "title": "certificate.title",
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
    for name, translation, navigation in list_pages(certificate.questions, translations):
        text = CertificateText(certificate, translation, isolates_values=True)
        (directory / name).write_text(_render_page(text, navigation), encoding="utf-8")
    (directory / "certificate.json").write_bytes(encode_json_document(certificate))


def list_pages(
    questions: Sequence[Question], translations: Sequence[Translation]
) -> list[tuple[str, Translation, str]]:
    """Return the file name, the complete translation and the navigation's HTML of each page."""
    default, *others = complete_translations(translations or load_default_translations(questions))
    pages = {CERTIFICATE_PAGE_FILE: default}
    pages |= {f"certificate-{item.language}.html": item for item in others}
    links = (
        f'<a href="{name}" lang="{item.language}">{escape(item.name)}</a>'
        for name, item in pages.items()
    )
    navigation = f"<nav>{' '.join(links)}</nav>" if others else ""
    return [(name, translation, navigation) for name, translation in pages.items()]


def _render_page(text: CertificateText, navigation: str) -> str:
    certificate, result = text.certificate, text.certificate.result
    headings, full_questions = [], []
    for index, question in enumerate(certificate.questions):
        wording = question.get_wording(text.translation.language)
        prefix = format_question_prefix(index, len(certificate.questions))
        headings.append(prefix + wording.heading)
        # A longer question follows in full after the results.
        if wording.heading != (full_text := wording.text.strip()):
            full_questions.append(
                f"<h2>{prefix}{escape(text.translate('site.question'))}</h2>\n"
                f'<p class="full-question" dir="auto">{escape(full_text)}</p>'
            )
    fingerprints = [(label, [value]) for label, value in text.describe_fingerprints()]
    is_paper_omitted = certificate.paper is not None and certificate.paper.status in (
        PaperStatus.TOO_FEW,
        PaperStatus.WAIVED,
    )
    is_complete = not (certificate.uncounted_deposits or is_paper_omitted)
    turnout_key = "turnout.count" if is_complete else "turnout.counted"
    plain_fields = {name: text.translate(key) for name, key in _LABEL_KEYS.items()} | {
        "language": text.translation.language,
        "direction": text.translation.direction,
        "organization": certificate.organization,
        "first_heading": headings[0] + (" …" if len(headings) > 1 else ""),
        "turnout": text.translate(
            turnout_key, count=result.ballot_count, total=result.member_count
        ),
        "method": text.translate("certificate.method", count=certificate.server_count),
        "manifest_digest": result.manifest_digest,
    }
    paper_text = text.translate_messages(
        list_paper_messages(certificate.paper, result.ballot_count)
    )
    paper_counts = (certificate.paper and certificate.paper.counts) or [()] * len(headings)
    note = escape(text.translate("certificate.machine_translated"))
    template = (files("ruvera.page") / CERTIFICATE_PAGE_FILE).read_text(encoding="utf-8")
    return Template(template).substitute(
        {name: escape(value) for name, value in plain_fields.items()},
        navigation=navigation,
        translation_note=f"<p>{note}</p>" if text.translation.is_machine_translated else "",
        warning="\n".join(
            f'<p class="warning">{escape(item)}</p>'
            for item in (paper_text, *text.describe_uncounted_deposits(), *text.list_warnings())
            if item
        ),
        questions="\n".join(
            _render_question(text, *item)
            for item in zip(
                headings, certificate.questions, result.questions, paper_counts, strict=True
            )
        ),
        conduct=_render_definitions(text.describe_conduct()),
        fingerprints=_render_definitions(fingerprints),
        full_questions="\n".join(full_questions),
    )


def _render_question(
    text: CertificateText,
    heading: str,
    question: Question,
    result: QuestionResult,
    paper_counts: Sequence[int],
) -> str:
    arguments = question, question.get_wording(text.translation.language).options, result
    decision = text.translate_messages([build_decision_message(*arguments)])
    quorum = text.translate("certificate.ballot_count", count=result.quorum_ballot_count)
    rule = text.translate_messages(list_rule_messages(*arguments))
    if result.quorum_ballot_count:
        rule += f" {text.translate('certificate.quorum')}: {quorum}."
    keys = ["certificate.option", *(_PART_KEYS if paper_counts else ()), *_TOTAL_KEYS]
    columns = "".join(f'<th scope="col">{escape(text.translate(key))}</th>' for key in keys)
    return (
        f'<section>\n<h2 dir="auto">{escape(heading)}</h2>\n'
        f'<div class="outcome">\n<p><strong>{escape(decision)}</strong></p>\n'
        f"<p>{escape(text.translate_messages(list_figure_messages(*arguments)))}</p>\n"
        f"<p>{escape(rule)}</p>\n</div>\n"
        f"<table>\n<thead><tr>{columns}</tr></thead>\n"
        f"<tbody>\n{_render_counts(text, *arguments, paper_counts)}\n</tbody>\n</table>\n</section>"
    )


def _render_counts(
    text: CertificateText,
    question: Question,
    labels: Sequence[str],
    result: QuestionResult,
    paper_counts: Sequence[int],
) -> str:
    rules, outcome = question.rules, result.outcome
    percentages = compute_vote_percentages(rules, result, PERCENTAGE_DECIMAL_COUNT)
    remark_keys = dict.fromkeys(rules.abstention_options, "certificate.blank")
    if rules.seats > 1:
        remark_keys |= dict.fromkeys(outcome.winning_options, "result.option.elected")
        remark_keys |= dict.fromkeys(outcome.tied_options, "result.option.tied")
    rows = []
    for index, (option, count) in enumerate(zip(labels, result.counts, strict=True)):
        label = f"<bdi>{escape(option)}</bdi>"
        if index in remark_keys:
            label += f" ({escape(text.translate(remark_keys[index]))})"
        percentage = text.format_percentage(percentages[index]) if index in percentages else ""
        parts = (count - paper_counts[index], paper_counts[index]) if paper_counts else ()
        values = (*map(text.format_count, (*parts, count)), percentage)
        cells = "".join(f"<td>{value}</td>" for value in values)
        rows.append(f'<tr><th scope="row">{label}</th>{cells}</tr>')
    return "\n".join(rows)


def _render_definitions(rows: list[tuple[str, list[str]]]) -> str:
    return "\n".join(
        f"<div><dt>{escape(label)}</dt><dd>{'<br>'.join(map(escape, lines))}</dd></div>"
        for label, lines in rows
    )
