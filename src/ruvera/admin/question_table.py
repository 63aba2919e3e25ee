"""The keys of one question in the election file, and the `Question` that they define."""

import re
from collections.abc import Iterator, Sequence
from string import punctuation

import msgspec

from ruvera.admin.thresholds import parse_majority, parse_quorum
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.explanation import parse_explanation
from ruvera.election.manifest import MAX_OPTION_COUNT, MAX_SLOT_COUNT
from ruvera.election.question import Question, Wording, normalize_label
from ruvera.errors import InputError

MAX_QUESTION_LENGTH = 5_000
MAX_EXPLANATION_LENGTH = 20_000
MAX_OPTION_LENGTH = 500
_PLURALITY = "plurality"
_CHOICE_KEYS = ("seats", "min_choices", "max_choices", "none_option", "randomize_options")
_MOTION_KEYS = ("motion_option", "against_options", "tie")
# In a choice, these labels are never a candidate's, even if no key states their role.
_NONE_LABELS = {"none of the above", "none of these", "none of the candidates"}
_ABSTENTION_LABELS = {"abstain", "abstention", "blank", "blank vote"}
# Control characters other than a tab or line feed, and the overrides that reverse displayed text.
_FORBIDDEN_CHARACTER_PATTERN = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u202d\u202e]")

# One text for all languages, or a text for each language tag.
Text = str | dict[str, str]


class QuestionTable(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A key that the file omits is None. docs/officer-guide.md describes each."""

    question: Text | None = None
    explanation: Text | None = None
    options: tuple[Text, ...] | None = None
    blank_option: Text | None = None
    none_option: Text | None = None
    majority: str | None = None
    motion_option: Text | None = None
    against_options: tuple[Text, ...] | None = None
    abstention_options: tuple[Text, ...] | None = None
    tie: str | None = None
    quorum_percent: int | float | str | None = None
    seats: int | None = None
    min_choices: int | None = None
    max_choices: int | None = None
    randomize_options: bool | None = None

    def list_stated_keys(self, keys: Sequence[str]) -> list[str]:
        """Return those of `keys` that the file states."""
        return [key for key in keys if getattr(self, key) is not None]

    def iterate_languages(self) -> Iterator[str]:
        """Yield the language tags of all displayed texts, in the order of `question` first."""
        texts = (self.question, *(self.options or ()), self.none_option, self.blank_option)
        for text in (*texts, self.explanation):
            yield from text if isinstance(text, dict) else ()


def build_question(table: QuestionTable, languages: Sequence[str]) -> Question:
    """Return the question of `table`. The first of the file's `languages` is the default."""
    if table.question is None or table.options is None:
        raise InputError(
            'question and options are required, such as question = "Adopt the accounts?" and '
            'options = ["Yes", "No"]; for several, write [[questions]] above the keys of each'
        )
    if len(table.options) > MAX_OPTION_COUNT:
        raise InputError(
            f"options has {len(table.options)} values, but a ballot has at most {MAX_SLOT_COUNT} "
            "slots, one for each option"
        )
    options = list(table.options)
    for option in (table.none_option, table.blank_option):
        if option is not None:
            indexes = _match_options(options, option)
            options.append(options.pop(indexes[0]) if indexes else option)
    default, *translations = (
        _build_wording(table, options, language)
        for language in (languages if any(table.iterate_languages()) else [""])
    )
    is_choice = table.seats is not None or (table.majority or "").casefold() == _PLURALITY
    roles = _assign_roles(table, options, default.options, is_choice=is_choice)
    rules = _build_rules(table, roles, is_choice=is_choice)
    candidates = [
        index for index in range(len(options)) if index not in rules.non_candidate_options
    ]
    if table.randomize_options and len(candidates) < 2:
        raise InputError("randomize_options has no effect with one candidate; delete it")
    max_choices = table.max_choices
    if max_choices is None:
        max_choices = min(rules.seats, len(candidates))
    if max_choices > len(candidates):
        raise InputError(
            f"max_choices is {max_choices}, expected 1 to {len(candidates)}, the number of "
            "candidates"
        )
    if table.min_choices == 0 and max_choices > 1 and rules.threshold is None:
        # Empty answers cannot be counted, and here the base only serves the percentages.
        rules = msgspec.structs.replace(rules, base=VoteBase.BALLOTS)
    return Question(
        **msgspec.structs.asdict(default),
        translations=tuple(translations),
        min_choices=1 if table.min_choices is None else table.min_choices,
        max_choices=max_choices,
        exclusive_options=tuple(sorted(rules.non_candidate_options)) if max_choices > 1 else (),
        shuffled_options=tuple(candidates) if table.randomize_options else (),
        rules=rules,
    )


def validate_text(description: str, text: str, max_length: int) -> None:
    """Raise InputError if `text` exceeds `max_length` or can garble a display."""
    if len(text) > max_length:
        raise InputError(f"{description} has {len(text)} characters, expected at most {max_length}")
    if match := _FORBIDDEN_CHARACTER_PATTERN.search(text):
        raise InputError(f"{description} contains the control character {match.group()!r}")


def _build_wording(table: QuestionTable, options: Sequence[Text], language: str) -> Wording:
    def select_text(description: str, text: Text | None, max_length: int) -> str:
        if isinstance(text, dict):
            if language not in text:
                raise InputError(
                    f"{description} has no text in the language {language!r}, which the file uses; "
                    "add it, or write one text for all languages"
                )
            text = text[language]
        validate_text(description, text or "", max_length)
        return text or ""

    return Wording(
        language=language,
        text=select_text("question", table.question, MAX_QUESTION_LENGTH),
        options=tuple(
            select_text(f"option number {number}", option, MAX_OPTION_LENGTH)
            for number, option in enumerate(options, 1)
        ),
        explanation=parse_explanation(
            select_text("explanation", table.explanation, MAX_EXPLANATION_LENGTH)
        ),
    )


def _match_options(options: Sequence[Text], reference: Text | None) -> list[int]:
    """Return the indexes of the options that equal `reference`, or have it in some language."""
    return [
        index
        for index, option in enumerate(options)
        if reference == option or (isinstance(option, dict) and reference in option.values())
    ]


def _assign_roles(
    table: QuestionTable, options: Sequence[Text], labels: Sequence[str], *, is_choice: bool
) -> dict[int, str]:
    """Return the key that gives each option its role. Raise InputError if a role is unclear."""
    if not is_choice and not _match_options(options, table.motion_option):
        # A default of the first option would invert the outcome of options = ["No", "Yes"].
        raise InputError(
            f"motion_option must be the option that approves the motion, one of {list(labels)}; "
            "for a choice among options or candidates, write seats = 1 instead, and majority = "
            '"plurality" or the share that a winner needs'
        )
    if keys := table.list_stated_keys(_MOTION_KEYS if is_choice else _CHOICE_KEYS):
        kind = 'a choice with seats or majority = "plurality"' if is_choice else "a motion"
        raise InputError(f"the keys {keys} do not apply to {kind}")
    roles: dict[int, str] = {}
    for key in (
        "motion_option",
        "none_option",
        "blank_option",
        "against_options",
        "abstention_options",
    ):
        value = getattr(table, key)
        for reference in value if isinstance(value, tuple) else [] if value is None else [value]:
            indexes = _match_options(options, reference)
            if len(indexes) != 1:
                raise InputError(f"{key} has {reference!r}, expected one of {list(labels)}")
            if roles.setdefault(indexes[0], key) != key:
                raise InputError(f"{reference!r} is in both {roles[indexes[0]]} and {key}")
    if is_choice:
        _infer_roles(table, options, roles)
    _check_unstated_roles(table, labels, roles, is_choice=is_choice)
    return roles


def _infer_roles(table: QuestionTable, options: Sequence[Text], roles: dict[int, str]) -> None:
    for index, option in enumerate(options):
        texts = option.values() if isinstance(option, dict) else [option]
        labels = {normalize_label(text).strip(f" {punctuation}") for text in texts}
        if labels & _NONE_LABELS and "none_option" not in roles.values():
            roles.setdefault(index, "none_option")
        elif labels & _ABSTENTION_LABELS and table.abstention_options is None:
            roles.setdefault(index, "abstention_options")


def _check_unstated_roles(
    table: QuestionTable, labels: Sequence[str], roles: dict[int, str], *, is_choice: bool
) -> None:
    if len(labels) - len(_select_options(roles, "blank_option", "abstention_options")) < 2:
        raise InputError(
            "options needs at least 2 distinct values besides blank_option and abstention_options"
            + ("; add a none_option to a single candidate" if is_choice else "")
        )
    unstated_labels = [label for index, label in enumerate(labels) if index not in roles]
    # A motion has an option against it, so the only candidate needs no statement.
    if not is_choice and len(unstated_labels) > (0 if table.against_options else 1):
        raise InputError(
            f"state the role of the options {unstated_labels}: list those that count against "
            "the motion in against_options = [...], and those that count like a blank vote in "
            "abstention_options = [...]"
        )
    # A choice needs two options that can win. These keys state that all further ones can.
    is_stated = table.list_stated_keys(("abstention_options", "seats", "randomize_options"))
    if len(unstated_labels) > 2 and not is_stated:
        raise InputError(
            f"state which of the options {unstated_labels} cannot win: list those that count "
            "like a blank vote in abstention_options = [...], name one that elects nobody in "
            "none_option, or write abstention_options = [] if each one can win"
        )


def _select_options(roles: dict[int, str], *keys: str) -> tuple[int, ...]:
    return tuple(sorted(index for index, key in roles.items() if key in keys))


def _build_rules(table: QuestionTable, roles: dict[int, str], *, is_choice: bool) -> Rules:
    default_majority = _PLURALITY if is_choice else "simple"
    majority_text = default_majority if table.majority is None else table.majority
    fraction, is_strict, base = None, False, VoteBase.VOTES
    if majority_text.casefold() != _PLURALITY:
        fraction, is_strict, base = parse_majority(majority_text, table.tie)
    quorum = parse_quorum(0 if table.quorum_percent is None else table.quorum_percent)
    return Rules(
        motion_option=min(_select_options(roles, "motion_option"), default=None),
        seats=1 if table.seats is None else table.seats,
        required_fraction=fraction.as_integer_ratio() if fraction else None,
        is_strict=is_strict,
        base=base,
        abstention_options=_select_options(roles, "blank_option", "abstention_options"),
        none_option=min(_select_options(roles, "none_option"), default=None),
        quorum_fraction=quorum.as_integer_ratio() if quorum else None,
    )
