"""The columns of a member list: their spellings, and those that bear on the right to vote."""

import re
from collections.abc import Iterator, Mapping, Sequence

from ruvera.admin.doubts import Doubt
from ruvera.admin.member import Member, normalize_text
from ruvera.csv_input import Header, find_header
from ruvera.errors import InputError

_SPELLINGS = {
    "member_id": r"id|(member(ship)?|medlems?|mitglieds?)(id|number|nummer|num|no|nr)",
    "name": r"(full|member|display)name|namn",
    "email": r"(member|contact|primary)?(e?mail|epost)(addr|add?resse?)?1?",
    "first_name": r"(given|fore|vor)name|förnamn",
    "last_name": r"(family|sur|nach)name|efternamn",
}
_NEGATIVE_VALUES = r"|0|false|no?|nej|nein|null"
_POSITIVE_VALUES = r"1([.,]0+)?|true|y(es)?|ja|x|active|aktiv|current|eligible|member|paid"
# The first row whose pattern matches a word of a column's name gives the column's usual values.
_ELIGIBILITY_COLUMNS = (
    (r"weight|votes|shares|voting power", r"1([.,]0+)?", "but each member has exactly one vote"),
    (
        r"inactive|ineligible|deceased|suspended|resigned|terminated|deleted|left|end date",
        _NEGATIVE_VALUES,
        "so the member may have no vote",
    ),
    (
        r"active|aktiv|eligible|status|can vote|voting rights?",
        _POSITIVE_VALUES,
        "so the member may have no vote",
    ),
)
_WORD_BOUNDARY_PATTERN = re.compile(r"[\W_]+|(?<=[a-z])(?=[A-Z])")


class MemberColumns:
    """Splits the cells of a row into a member and the other cells."""

    def __init__(self, header: Header) -> None:
        self.header = header
        columns = header.columns
        # An absent column reads the empty cell with which `split_row` pads each row.
        self._indexes = [columns.index(name) if name in columns else -1 for name in _SPELLINGS]
        self._other_indexes = [
            index for index, name in enumerate(columns) if name not in Member.__struct_fields__
        ]
        self.other_names = [
            normalize_text(header.cells[index]) or f"column {index + 1}"
            for index in self._other_indexes
        ]
        self._eligibility_rules = []
        for index, name in enumerate(self.other_names):
            words = _WORD_BOUNDARY_PATTERN.sub(" ", name).casefold()
            for name_pattern, value_pattern, consequence in _ELIGIBILITY_COLUMNS:
                if re.search(rf"\b(is|vote)?({name_pattern})\b", words):
                    self._eligibility_rules.append(
                        (index, re.compile(value_pattern, re.I), consequence)
                    )
                    break

    @classmethod
    def read_header(cls, lines: Iterator[str], chosen_names: Mapping[str, str]) -> "MemberColumns":
        """Consume `lines` through the header. `chosen_names` maps a field to its column's name."""
        header = find_header(lines, tuple(_SPELLINGS), _SPELLINGS, chosen_names)
        for field_name, column_name in chosen_names.items():
            if field_name not in header.columns:
                raise InputError(f"line {header.line_number} has no column {column_name!r}")
        return cls(header)

    def split_row(self, cells: list[str]) -> tuple[Member, list[str]]:
        """Return the member in `cells`, and the normalized cells of `other_names`."""
        cells = [*map(normalize_text, cells), *[""] * len(self.header.columns)]
        member_id, name, email, first_name, last_name = [cells[index] for index in self._indexes]
        # Beside a first name, a column "name" holds the last name or the full name.
        if first_name not in name:
            name = f"{first_name} {name or last_name}".strip()
        elif last_name not in name:
            name = f"{name} {last_name}".strip()
        return Member(member_id, name, email), [cells[index] for index in self._other_indexes]

    def find_eligibility_doubts(self, other_cells: Sequence[str]) -> Iterator[Doubt]:
        """Yield a doubt of the kind COLUMN=VALUE for each cell that denies exactly one vote."""
        for index, usual_values, consequence in self._eligibility_rules:
            name, value = self.other_names[index], other_cells[index]
            if not usual_values.fullmatch(value):
                yield Doubt(f"{name}={value}".casefold(), f"{name!r} is {value!r}, {consequence}")
