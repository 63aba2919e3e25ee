"""Prints the result of each question, for the commands that show one."""

from collections.abc import Sequence

import click

from ruvera.cli.client_support import print_line
from ruvera.election.percentages import compute_vote_percentages
from ruvera.election.question import Question
from ruvera.election.result import ElectionResult
from ruvera.election.rule_text import describe_majority, format_question_prefix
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
