"""Prints the result of each question, for the commands that show one."""

from collections.abc import Sequence

import click

from ruvera.cli.client_support import print_line
from ruvera.election.paper import PaperReport
from ruvera.election.percentages import compute_vote_percentages
from ruvera.election.question import Question
from ruvera.election.result import ElectionResult
from ruvera.election.rule_text import describe_majority, format_question_prefix
from ruvera.page.paper_text import list_paper_messages
from ruvera.page.translation import format_message, load_english
from ruvera.text.count_format import format_count


def print_question_results(questions: Sequence[Question], result: ElectionResult) -> None:
    """Print the counts, the rule and the outcome of each question, and an empty line after each."""
    for index, (question, item) in enumerate(zip(questions, result.questions, strict=True)):
        print_line(f"{format_question_prefix(index, len(questions))}{item.question}")
        label_width = max(map(len, item.options))
        percentages = compute_vote_percentages(question.rules, item, 1)
        for option, label in enumerate(item.options):
            percentage = f" {percentages[option]:6f}%" if option in percentages else ""
            print_line(f"  {label:{label_width}} {item.counts[option]:10,}{percentage}")
        print_line(f"Majority: {describe_majority(question)}")
        if item.quorum_ballot_count:
            print_line(f"Quorum: {format_count(item.quorum_ballot_count, 'ballot')}")
        print_line(item.outcome.summary)
        click.echo()


def print_paper_report(
    questions: Sequence[Question], report: PaperReport | None, total_ballot_count: int
) -> None:
    """Print how the paper ballots are in a result, and their counts if those are public."""
    for key, values in list_paper_messages(report, total_ballot_count):
        texts = {name: f"{value:,}" for name, value in values.items()}
        click.echo(format_message(load_english(), key, texts))
    for index, counts in enumerate(report.counts if report else ()):
        pairs = zip(questions[index].options, counts, strict=True)
        text = "; ".join(f"{label} {count:,}" for label, count in pairs)
        print_line(f"On paper: {format_question_prefix(index, len(questions))}{text}")
