"""The officer's statement of who is eligible, and the summary of columns that informs it."""

import operator
import re
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import date, datetime
from decimal import Decimal
from typing import Any

from ruvera.admin.member import normalize_text
from ruvera.errors import InputError

EVERYONE = "all"
_MAX_COUNTED_VALUES = 1000
_MAX_LISTED_VALUES = 8
_MAX_LISTED_LENGTH = 40
_COMPARISONS = {">=": operator.ge, "<=": operator.le, ">": operator.gt, "<": operator.lt}
_OPERATOR_PATTERN = re.compile(r" ?(!=|>=|<=|=|>|<) ?(.*)")
# With three digits after the separator, 1.234 could be either of two numbers.
_NUMBER_PATTERN = re.compile(r"-?[0-9]{1,18}([.,][0-9]{1,2})?")
_ZERO_DECIMALS_PATTERN = re.compile(r"[.,]0+$")


class ValueCounts:
    """The number of rows with each value of one column, in bounded memory."""

    def __init__(self) -> None:
        self.row_count = 0
        self._counts = Counter({"": 0})

    @property
    def has_values(self) -> bool:
        """Whether any row has a value that is not empty."""
        return self._counts[""] < self.row_count

    def add_value(self, value: str) -> None:
        """Count one row."""
        self.row_count += 1
        if value in self._counts or len(self._counts) < _MAX_COUNTED_VALUES:
            self._counts[value] += 1

    def merge_counts(self, other: "ValueCounts") -> None:
        """Count the rows of `other`."""
        self.row_count += other.row_count
        for value, count in other._counts.items():
            if value in self._counts or len(self._counts) < _MAX_COUNTED_VALUES:
                self._counts[value] += count

    def describe_values(self) -> str:
        """Return the most frequent values with their counts."""
        counts = (+self._counts).most_common(_MAX_LISTED_VALUES)
        parts = [
            f"{repr(value[:_MAX_LISTED_LENGTH]) if value else 'empty'}: {count:,}"
            for value, count in counts
        ]
        if other_count := self.row_count - sum(count for _, count in counts):
            parts.append(f"other values: {other_count:,}")
        return ", ".join(parts)


@dataclass(slots=True)
class _Condition:
    """The statements on one column. A stated value takes precedence over the `bounds`."""

    is_eligible_by_value: dict[str, bool] = field(default_factory=dict)
    bounds: list[tuple[Callable[[Any, Any], bool], date | Decimal]] = field(default_factory=list)
    numbers: dict[Decimal | None, str] = field(default_factory=dict)  # the stated ones
    unseen_values: set[str] = field(default_factory=set)
    ineligible_counts: ValueCounts = field(default_factory=ValueCounts)


class EligibilityFilter:
    """Applies `statements` such as "status=active" to the cells of the columns `column_names`."""

    def __init__(
        self, statements: Sequence[str], column_names: Sequence[str], date_format: str | None
    ) -> None:
        if date_format is not None and "%Y" not in date_format:
            raise InputError(
                f"--date-format is {date_format!r}, expected %Y in it: a year needs four digits, "
                "since 62 may be 1962 or 2062. Export the dates with such years"
            )
        if date_format and "%M" in date_format and not re.search("%[HI]", date_format):
            raise InputError(
                f"--date-format is {date_format!r}, but %M means minutes; write %m for the month"
            )
        self._column_names = column_names
        self._date_format = date_format
        self._conditions: dict[int, _Condition] = {}
        if [item.casefold() for item in statements] != [EVERYONE]:
            for statement in statements:
                self._add_statement(statement)

    def is_eligible(self, cells: Sequence[str]) -> bool:
        """Return whether the row meets the condition on each column, and count it if not."""
        is_eligible = True
        for index, condition in self._conditions.items():
            condition.unseen_values.discard(cells[index].casefold())
            if is_eligible and not self._meets_condition(index, condition, cells[index]):
                condition.ineligible_counts.add_value(cells[index])
                is_eligible = False
        return is_eligible

    def merge_counts(self, other: "EligibilityFilter") -> None:
        """Count the rows that `other`, a filter with the same statements, has seen."""
        for index, condition in self._conditions.items():
            condition.unseen_values &= other._conditions[index].unseen_values
            condition.ineligible_counts.merge_counts(other._conditions[index].ineligible_counts)

    def check_values_were_seen(self) -> None:
        """Raise InputError for a stated value that no row had, since it may be mistyped."""
        for index, condition in self._conditions.items():
            if values := sorted(condition.unseen_values - {""}):
                raise InputError(
                    f"--eligible names the value {values[0]!r}, which no row has in the column "
                    f"{self._column_names[index]!r}; `ruvera roll check` without --eligible "
                    "shows the values"
                )

    def describe_exclusions(self) -> list[str]:
        """Return one line for each column that excluded rows."""
        return [
            f"Not eligible by {self._column_names[index]!r}: {counts.row_count:,} "
            f"({counts.describe_values()})"
            for index, condition in self._conditions.items()
            if (counts := condition.ineligible_counts).row_count
        ]

    def _add_statement(self, statement: str) -> None:
        text = normalize_text(statement).casefold()
        matches = [
            (index, match)
            for index, name in enumerate(map(str.casefold, self._column_names))
            if text.startswith(name) and (match := _OPERATOR_PATTERN.fullmatch(text, len(name)))
        ]
        if len(matches) != 1:
            raise InputError(
                f"--eligible is {statement!r}, expected {EVERYONE} alone, or exactly one of the "
                f"columns {list(self._column_names)}, then =, !=, <, <=, > or >=, then a value"
            )
        index, match = matches[0]
        symbol, value = match.groups()
        condition = self._conditions.setdefault(index, _Condition())
        if symbol in _COMPARISONS:
            if (bound := _parse_bound(value)) is None:
                raise InputError(
                    f"--eligible is {statement!r}, expected a number or a date such as 2030-03-01 "
                    f"after {symbol}"
                )
            condition.bounds.append((_COMPARISONS[symbol], bound))
            return
        if condition.is_eligible_by_value.setdefault(value, symbol == "=") != (symbol == "="):
            raise InputError(f"--eligible {statement!r} contradicts an earlier --eligible")
        condition.unseen_values.add(value)
        if (number := _parse_number(value)) is not None:
            condition.numbers[number] = value

    def _meets_condition(self, index: int, condition: _Condition, cell: str) -> bool:
        is_eligible = condition.is_eligible_by_value.get(cell.casefold())
        if is_eligible is not None:
            return is_eligible
        if condition.numbers and (
            value := condition.numbers.get(_parse_number(_ZERO_DECIMALS_PATTERN.sub("", cell)))
        ):
            raise self._create_cell_error(index, cell, f"that number as {value!r}")
        if not condition.bounds:
            return not any(condition.is_eligible_by_value.values())
        return all(
            compare(self._parse_cell(index, cell, bound), bound)
            for compare, bound in condition.bounds
        )

    def _parse_cell(self, index: int, cell: str, bound: date | Decimal) -> date | Decimal:
        is_date = isinstance(bound, date)
        value = _parse_date(cell, self._date_format) if is_date else _parse_number(cell)
        if value is None:
            expected = f"a date in the --date-format {self._date_format or '%Y-%m-%d'}"
            raise self._create_cell_error(index, cell, expected if is_date else "a plain number")
        return value

    def _create_cell_error(self, index: int, cell: str, expected: str) -> InputError:
        name = self._column_names[index]
        return InputError(
            f"{name!r} is {cell!r}, expected {expected}; or add --eligible {f'{name}={cell}'!r} "
            f"or --eligible {f'{name}!={cell}'!r}"
        )


def _parse_bound(text: str) -> date | Decimal | None:
    """Return None also for a date with a time, because cells are compared by their dates."""
    with suppress(ValueError):
        return _parse_number(text) if _NUMBER_PATTERN.fullmatch(text) else date.fromisoformat(text)
    return None


def _parse_number(text: str) -> Decimal | None:
    return Decimal(text.replace(",", ".")) if _NUMBER_PATTERN.fullmatch(text) else None


def _parse_date(text: str, date_format: str | None = None) -> date | None:
    with suppress(ValueError, re.error):
        time = datetime.strptime(text, date_format) if date_format else datetime.fromisoformat(text)
        return time.date()
    return None
