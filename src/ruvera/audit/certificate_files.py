"""Writes a certificate as a printable page and as JSON."""

from html import escape
from importlib.resources import files
from pathlib import Path
from string import Template

from ruvera.audit.certificate import ResultCertificate, describe_conduct, describe_fingerprints
from ruvera.election.files import encode_json_document
from ruvera.election.result import compute_vote_percentages

CERTIFICATE_PAGE_FILE = "certificate.html"


def write_certificate(certificate: ResultCertificate, directory: Path) -> None:
    """Write the printable page and the JSON document to `directory`."""
    (directory / CERTIFICATE_PAGE_FILE).write_text(_render_page(certificate), encoding="utf-8")
    (directory / "certificate.json").write_bytes(encode_json_document(certificate))


def _render_page(certificate: ResultCertificate) -> str:
    result = certificate.result
    outcome = escape(result.outcome.summary)
    fractions = compute_vote_percentages(certificate.rules, result, 2)
    count_rows = []
    for index, (option, count) in enumerate(zip(result.options, result.counts, strict=True)):
        # Without isolation, a right-to-left option reorders the numbers that follow it.
        label = f"<bdi>{escape(option)}</bdi>"
        outcome = outcome.replace(escape(f'"{option}"'), f"<q>{label}</q>")
        if index == certificate.rules.blank_option:
            label += " (blank)"
        percentage = f"{fractions[index]}%" if index in fractions else ""
        count_rows.append(
            f'<tr><th scope="row">{label}</th><td>{count:,}</td><td>{percentage}</td></tr>'
        )
    template = (files("ruvera.audit") / CERTIFICATE_PAGE_FILE).read_text(encoding="utf-8")
    return Template(template).substitute(
        question=escape(result.question),
        outcome=outcome,
        counts="\n".join(count_rows),
        conduct=_render_rows(describe_conduct(certificate)),
        fingerprints=_render_rows(describe_fingerprints(certificate)),
        server_count=certificate.server_count,
        manifest_digest=result.manifest_digest,
    )


def _render_rows(lines_by_label: dict[str, list[str]]) -> str:
    return "\n".join(
        f'<tr><th scope="row">{escape(label)}</th><td>{"<br>".join(map(escape, lines))}</td></tr>'
        for label, lines in lines_by_label.items()
    )
