"""The explanation of a question: paragraphs of plain text with `https` links."""

import re

import msgspec

from ruvera.errors import InputError

# No user information before the host, which could disguise the destination.
_URL = r"https://[^\s<>\"/?#@\\()\[\]]+(?:[/?#](?:[^\s<>\"()]|\([^\s<>\"()]*\))*)?"
_URL_PATTERN = re.compile(_URL)
_LINK_PATTERN = re.compile(
    rf"\[(?P<label>[^\[\]]*[^\[\]\s]\s*)\]\((?P<url>{_URL})\)"
    rf"|{_URL}(?<![.,;:!?'\u2019\u201d\u00bb\]])(?![^\s/?#]*@)"
)
_PARAGRAPH_SEPARATOR_PATTERN = re.compile(r"\n\s*\n")


class TextSpan(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Plain text, which is the label of a link if `url` is set."""

    text: str
    url: str | None = None

    def __post_init__(self) -> None:
        if self.url is not None and not _URL_PATTERN.fullmatch(self.url):
            raise InputError(f"url is {self.url!r}, expected https://HOST[/PATH]")


Paragraph = tuple[TextSpan, ...]
Explanation = tuple[Paragraph, ...]


def parse_explanation(source: str) -> Explanation:
    """Split `source` at empty lines, and link each `https://URL` and `[label](https://URL)`."""
    paragraphs = (item.strip() for item in _PARAGRAPH_SEPARATOR_PATTERN.split(source))
    return tuple(_parse_paragraph(paragraph) for paragraph in paragraphs if paragraph)


def format_paragraph(paragraph: Paragraph) -> str:
    """Return `paragraph` as plain text, with each link's URL after its label."""
    return "".join(
        span.text if span.url in (None, span.text) else f"{span.text} <{span.url}>"
        for span in paragraph
    )


def _parse_paragraph(source: str) -> Paragraph:
    spans, offset = [], 0
    for match in _LINK_PATTERN.finditer(source):
        spans.append(TextSpan(source[offset : match.start()]))
        spans.append(TextSpan(match["label"] or match[0], match["url"] or match[0]))
        offset = match.end()
    spans.append(TextSpan(source[offset:]))
    return tuple(span for span in spans if span.text)
