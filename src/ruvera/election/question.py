"""One question of a ballot, and the answers that it allows."""

import re
import unicodedata

import msgspec

from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.explanation import Explanation
from ruvera.errors import InputError

MIN_OPTION_COUNT = 2
MAX_HEADING_LENGTH = 300
_LANGUAGE_PATTERN = re.compile(r"[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}")

# For each question, the indexes of the selected options, in ascending order.
Answers = tuple[tuple[int, ...], ...]


class Wording(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The texts of a question in one `language`: a BCP 47 tag, or empty if unstated."""

    language: str = ""
    text: str
    options: tuple[str, ...]
    explanation: Explanation = ()

    @property
    def heading(self) -> str:
        """The first line of `text`, shortened to MAX_HEADING_LENGTH."""
        line = self.text.strip().partition("\n")[0]
        return line if len(line) <= MAX_HEADING_LENGTH else f"{line[:MAX_HEADING_LENGTH]}…"

    def __post_init__(self) -> None:
        if self.language and not _LANGUAGE_PATTERN.fullmatch(self.language):
            raise InputError(
                f'language is {self.language!r}, expected a tag such as "sv" or "pt-BR"'
            )
        if not self.text.strip():
            raise InputError("question is empty")
        if len(self.options) < MIN_OPTION_COUNT:
            raise InputError(
                f"a question needs at least {MIN_OPTION_COUNT} options, a blank option included; "
                f"got {len(self.options)}"
            )
        labels = {normalize_label(option) for option in self.options}
        if "" in labels or len(labels) != len(self.options):
            raise InputError(f"options must be distinct and not empty, got {list(self.options)}")


class Question(Wording, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An answer is one of `exclusive_options` alone, or `min_choices` to `max_choices` others.

    The question's own wording is the default. A device displays `shuffled_options` in a random
    order, at the positions that they occupy together.
    """

    translations: tuple[Wording, ...] = ()
    min_choices: int = 1
    max_choices: int = 1
    exclusive_options: tuple[int, ...] = ()
    shuffled_options: tuple[int, ...] = ()
    rules: Rules = Rules()

    def __post_init__(self) -> None:
        super().__post_init__()
        self._validate_translations()
        self._validate_option_indexes("exclusive_options", self.exclusive_options)
        self._validate_option_indexes("shuffled_options", self.shuffled_options)
        self._validate_choice_limits()
        self._validate_rules()

    @property
    def is_single_choice(self) -> bool:
        """Whether every answer selects exactly one option."""
        return self.min_choices == self.max_choices == 1

    @property
    def candidate_count(self) -> int:
        """The number of options that are neither blank nor `none_option`."""
        return len(self.options) - len(self.rules.non_candidate_options)

    @property
    def slot_count(self) -> int:
        """One for each option. Option 0 of a single choice is the answer that sets no slot."""
        return len(self.options) - self.is_single_choice

    def get_wording(self, language: str) -> Wording:
        """Return the wording in `language`, else in a variant of it, else the default."""
        wordings = (self, *self.translations)
        matches = [item for item in wordings if item.language.lower() == language.lower()]
        primary_subtag = language.lower().partition("-")[0]
        matches += [item for item in wordings if item.language.partition("-")[0] == primary_subtag]
        return matches[0] if matches else self

    def _validate_translations(self) -> None:
        languages = [item.language.lower() for item in (self, *self.translations)]
        if self.translations and ("" in languages or len(set(languages)) != len(languages)):
            raise InputError(f"languages must be distinct and not empty, got {languages}")
        for translation in self.translations:
            if len(translation.options) != len(self.options):
                raise InputError(
                    f"translation {translation.language!r} has {len(translation.options)} options, "
                    f"expected {len(self.options)}"
                )

    def _validate_option_indexes(self, field_name: str, indexes: tuple[int, ...]) -> None:
        if list(indexes) != sorted(set(indexes).intersection(range(len(self.options)))):
            raise InputError(
                f"{field_name} is {list(indexes)}, expected option indexes in ascending order"
            )

    def _validate_choice_limits(self) -> None:
        choice_count = len(self.options) - len(self.exclusive_options)
        if not 1 <= self.max_choices <= choice_count:
            raise InputError(f"max_choices is {self.max_choices}, expected 1 to {choice_count}")
        if not 0 <= self.min_choices <= self.max_choices:
            raise InputError(f"min_choices is {self.min_choices}, expected 0 to {self.max_choices}")

    def _validate_rules(self) -> None:
        rules = self.rules
        role_options = list(rules.non_candidate_options)
        if rules.motion_option is not None:
            role_options.append(rules.motion_option)
            if not self.is_single_choice:
                raise InputError("a motion needs min_choices and max_choices of 1")
        if len(set(role_options).intersection(range(len(self.options)))) != len(role_options):
            raise InputError(
                f"abstention_options, none_option and motion_option are {role_options}, expected "
                "distinct option indexes"
            )
        if not self.candidate_count:
            raise InputError("abstention_options and none_option leave no candidate")
        # With several choices on a ballot, the counts alone must still give the number of blanks.
        if self.max_choices > 1 and not set(role_options) <= set(self.exclusive_options):
            raise InputError("abstention_options and none_option must be in exclusive_options")
        needs_vote_count = rules.threshold is not None and rules.base is VoteBase.VOTES
        if self.max_choices > 1 and self.min_choices == 0 and needs_vote_count:
            raise InputError(
                "with min_choices = 0 and several choices, empty answers cannot be counted, so a "
                "share of the votes has no denominator; write min_choices = 1 and a blank_option, "
                'or a share such as "more than half of all ballots"'
            )


def normalize_label(label: str) -> str:
    """Return `label` without differences in case, spacing, normal form or invisible characters."""
    visible_text = "".join(item for item in label if unicodedata.category(item) != "Cf")
    return unicodedata.normalize("NFC", " ".join(visible_text.split()).casefold())
