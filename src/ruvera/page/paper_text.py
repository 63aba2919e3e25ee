"""The messages that say how the paper ballots are in a result."""

from ruvera.election.paper import PaperReport, PaperStatus
from ruvera.page.result_messages import Message


def list_paper_messages(report: PaperReport | None, total_ballot_count: int) -> list[Message]:
    """Return the sentences on `report`, whose result has `total_ballot_count` ballots."""
    if report is None:
        return []
    if report.status is PaperStatus.WAIVED:
        return [("paper.waived", {"count": report.voter_count})]
    if report.status is PaperStatus.TOO_FEW:
        return [("paper.too_few", {"count": report.ballot_count})]
    counts: dict[str, str | int] = {
        "online": total_ballot_count - report.ballot_count,
        "paper": report.ballot_count,
        "voters": report.voter_count,
    }
    messages: list[Message] = [("paper.parts", counts), ("paper.unverified", {})]
    is_encrypted = report.status is PaperStatus.ENCRYPTED
    return [*messages, ("paper.encrypted", {})] if is_encrypted else messages
