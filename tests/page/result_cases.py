"""Prints results with their messages, which web/tests/unit/rules.test.ts must reproduce."""

from itertools import product

import msgspec

from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.outcome import decide_question
from ruvera.election.question import Question
from ruvera.page import result_messages
from ruvera.page.site import describe_rules

_THRESHOLDS = [(None, False), ((1, 2), False), ((1, 2), True), ((2, 3), True), ((1, 1), False)]
_KINDS = [
    {"motion_option": 0},
    {},
    {"none_option": 2},
    {"seats": 2},
    {"seats": 2, "none_option": 2},
]


def iterate_cases():
    for (fraction, is_strict), base, kind in product(_THRESHOLDS, VoteBase, _KINDS):
        if fraction is None and "motion_option" in kind:
            continue
        rules = Rules(
            required_fraction=fraction,
            is_strict=is_strict,
            base=base,
            abstention_options=(3,),
            quorum_fraction=(1, 8),
            **kind,
        )
        question = Question(
            text="?",
            options=("A", "B", "C", "D"),
            max_choices=rules.seats,
            exclusive_options=tuple(sorted(rules.non_candidate_options)),
            rules=rules,
        )
        for counts in product((0, 1, 4), (0, 1, 4), (0, 1), (0, 3)):
            result = decide_question(question, counts, sum(counts), 8)
            arguments = question, question.options, result
            yield {
                "question": {
                    "options": question.options,
                    "maxChoices": question.max_choices,
                    "rules": describe_rules(rules),
                },
                "result": result,
                "messages": [
                    result_messages.build_decision_message(*arguments),
                    *result_messages.list_figure_messages(*arguments),
                    *result_messages.list_rule_messages(*arguments),
                ],
            }


if __name__ == "__main__":
    print(msgspec.json.encode(list(iterate_cases())).decode())
