"""One question of a ballot, and the answers that it allows."""

import unicodedata

import msgspec

from ruvera.election.decision_rules import Rules
from ruvera.errors import InputError

MIN_OPTION_COUNT = 2

# For each question, the indexes of the selected options, in ascending order.
Answers = tuple[tuple[int, ...], ...]


class Question(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An answer is one of `exclusive_options` alone, or `min_choices` to `max_choices` others."""

    text: str
    options: tuple[str, ...]
    min_choices: int = 1
    max_choices: int = 1
    exclusive_options: tuple[int, ...] = ()
    rules: Rules = Rules()

    def __post_init__(self) -> None:
        if not self.text.strip():
            raise InputError("question is empty")
        option_count = len(self.options)
        if option_count < MIN_OPTION_COUNT:
            raise InputError(
                f"a question needs at least {MIN_OPTION_COUNT} options, a blank option included; "
                f"got {option_count}"
            )
        labels = {normalize_label(option) for option in self.options}
        if "" in labels or len(labels) != option_count:
            raise InputError(f"options must be distinct and not empty, got {list(self.options)}")
        self._validate_choice_limits()
        if not 0 <= self.rules.motion_option < option_count:
            raise InputError(f"motion_option {self.rules.motion_option} is not an option index")
        for option in self.rules.blank_options:
            if not 0 <= option < option_count or option == self.rules.motion_option:
                raise InputError(
                    f"blank_option {option} must be an option index other than motion_option"
                )

    @property
    def is_single_choice(self) -> bool:
        """Whether every answer selects exactly one option."""
        return self.min_choices == self.max_choices == 1

    @property
    def slot_count(self) -> int:
        """One for each option. Option 0 of a single choice is the answer that sets no slot."""
        return len(self.options) - self.is_single_choice

    def _validate_choice_limits(self) -> None:
        indexes = [index for index in range(len(self.options)) if index in self.exclusive_options]
        if list(self.exclusive_options) != indexes:
            raise InputError(
                f"exclusive_options is {list(self.exclusive_options)}, expected option indexes in "
                "ascending order"
            )
        choice_count = len(self.options) - len(indexes)
        if not 1 <= self.max_choices <= choice_count:
            raise InputError(f"max_choices is {self.max_choices}, expected 1 to {choice_count}")
        if not 0 <= self.min_choices <= self.max_choices:
            raise InputError(f"min_choices is {self.min_choices}, expected 0 to {self.max_choices}")


def normalize_label(label: str) -> str:
    """Return `label` without differences in case, spacing, normal form or invisible characters."""
    visible_text = "".join(item for item in label if unicodedata.category(item) != "Cf")
    return unicodedata.normalize("NFC", " ".join(visible_text.split()).casefold())
