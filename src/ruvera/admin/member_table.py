"""The well-formed rows of a member list, and the doubts that arise from comparing them."""

import re
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Hashable
from hashlib import sha256

from msgspec.structs import astuple

from ruvera.admin.doubts import Decisions, Doubt, DoubtfulRow
from ruvera.admin.member import (
    IdentityRule,
    Member,
    PersonName,
    decode_member,
    is_email_address,
    is_rounded_id,
    split_name,
)
from ruvera.admin.member_columns import NameColumns
from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.errors import InputError
from ruvera.serialization import encode

# A feature of more than this fraction of the rows is the list's format, and marks no total row.
MAX_OUTLIER_FRACTION = 1 / 3
_find_digit = re.compile(r"\d").search
_find_letter = re.compile(r"[^\W\d_]").search
_match_date = re.compile(r"\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4}").fullmatch


class MemberTable:
    """Rows in file order. They are encoded, because 2,000,000 rows must fit in memory."""

    def __init__(self, name_columns: NameColumns, *, case_sensitive_ids: bool) -> None:
        self._name_columns = name_columns
        self.encoded_members: list[bytes] = []
        self.encoded_other_cells: list[bytes] = []
        self.line_numbers = array("Q")
        self.shared_email_line_numbers = array("Q")
        # The rows whose ID is the count or the sum of those above, which may be by chance.
        self.possible_total_line_numbers: set[int] = set()
        self.identity_rule = IdentityRule(case_sensitive_ids)
        self._doubts: defaultdict[int, list[Doubt]] = defaultdict(list)
        self._indexes_by_feature: defaultdict[str, array[int]] = defaultdict(lambda: array("I"))
        self._indexes_by_id_key: dict[str, int] = {}
        self._indexes_by_address_hash: dict[int, int] = {}
        # These hold only the rows that collide in the two dictionaries above.
        self._indexes_by_id: dict[str, int] = {}
        self._indexes_by_person: dict[Hashable, int] = {}
        self._indexes_by_name_variant: dict[Hashable, int] = {}
        # A row is in three groups: of equal IDs, of similar IDs, and of equal persons. Each is
        # known by the index of its first row. A row that starts all its groups is omitted.
        self._groups: dict[int, tuple[int, int, int]] = {}
        # The row that a group's next row duplicates, by (position in the tuple above, first row).
        self._representatives: dict[tuple[int, int], int | None] = {}
        self._skipped_indexes: set[int] = set()
        self._occurrence_counts: Counter[bytes] = Counter()

    def add_row(
        self, line_number: int, member: Member, other_cells: list[str], doubts: list[Doubt]
    ) -> None:
        """Add a row with the `doubts` of its own cells."""
        index = len(self.encoded_members)
        if index == MAX_ROLL_SIZE:
            raise InputError(f"a roll holds at most {MAX_ROLL_SIZE} members")
        self.encoded_members.append(encode(member))
        self.encoded_other_cells.append("\n".join(["", *other_cells]).encode())
        self.line_numbers.append(line_number)
        if not any(doubt.is_certain for doubt in doubts):
            self._record_features(index, member)
            groups = (
                *self._compare_id(index, member),
                self._compare_person(index, member, other_cells),
            )
            if min(groups) < index:
                self._groups[index] = groups
        if doubts or index in self._groups:
            self._doubts[index] = doubts

    def add_doubt(self, line_number: int, doubt: Doubt) -> bool:
        """Add `doubt` to the row at `line_number`, and return whether the table has that row."""
        index = bisect_left(self.line_numbers, line_number)
        if has_row := line_number in self.line_numbers[index : index + 1]:
            self._doubts[index].append(doubt)
        return has_row

    def apply_decisions(self, decisions: Decisions) -> tuple[list[int], list[DoubtfulRow]]:
        """Return the indexes of the skipped rows, and the undecided rows. Call this once."""
        self._add_outlier_doubts()
        self._add_final_total_doubts()
        decisions.check_line_numbers({self.line_numbers[index] for index in self._doubts})
        undecided_rows = []
        for index, doubts in sorted(self._doubts.items()):
            groups = list(enumerate(self._groups.get(index, (index, index, index))))
            self._representatives.update((item, None) for item in groups if item[1] == index)
            originals = [self._representatives.get(item, item[1]) for item in groups]
            duplicate_doubts = self._describe_duplicates(index, *originals)
            row = self._build_doubtful_row(index, doubts + duplicate_doubts)
            is_kept = decisions.decide_row(row)
            if is_kept is None:
                undecided_rows.append(row)
            elif not is_kept:
                self._skipped_indexes.add(index)
                # Unless the person has an earlier row, the next duplicate replaces this one.
                if not duplicate_doubts:
                    continue
            for group, original in zip(groups, originals, strict=True):
                if original is None or original in self._skipped_indexes:
                    self._representatives[group] = index
        return sorted(self._skipped_indexes), undecided_rows

    def _get_member(self, index: int) -> Member:
        return decode_member(self.encoded_members[index])

    def _describe_duplicates(
        self,
        index: int,
        equal_index: int | None,
        similar_index: int | None,
        person_index: int | None,
    ) -> list[Doubt]:
        doubts, member_id = [], self._get_member(index).member_id
        kind = "rounded-id" if is_rounded_id(member_id) else "duplicate"
        if equal_index is not None:
            description = f"is a duplicate of line {self.line_numbers[equal_index]}"
            is_certain = equal_index not in self._skipped_indexes
            doubts.append(Doubt(kind, f"member_id {member_id!r} {description}", is_certain))
        elif similar_index is not None:
            similar_id = self._get_member(similar_index).member_id
            description = f"resembles {similar_id!r} on line {self.line_numbers[similar_index]}"
            doubts.append(Doubt(kind, f"member_id {member_id!r} {description}"))
        if person_index is not None and (person_index != equal_index or kind != "duplicate"):
            name, other_name = (self._get_member(item).name for item in (index, person_index))
            line = f"line {self.line_numbers[person_index]}"
            description = f"name and address equal those on {line}"
            if split_name(name) != split_name(other_name):
                description = f"{name!r} resembles {other_name!r} on {line}, at the same address"
            doubts.append(Doubt("duplicate", description))
        return doubts

    def _build_doubtful_row(self, index: int, doubts: list[Doubt]) -> DoubtfulRow:
        digest = sha256(self.encoded_members[index] + self.encoded_other_cells[index])
        # A decision on one of several identical rows must not apply to the others.
        earlier_count = self._occurrence_counts[digest.digest()]
        self._occurrence_counts[digest.digest()] += 1
        if earlier_count:
            digest.update(f"\0{earlier_count}".encode())
        cells = astuple(self._get_member(index))
        return DoubtfulRow(
            self.line_numbers[index], cells, f"row-{digest.hexdigest()[:16]}", doubts
        )

    def _record_features(self, index: int, member: Member) -> None:
        if not _find_digit(member.member_id):
            self._indexes_by_feature["unlike most IDs, it has no digit"].append(index)
        if " " in member.member_id:
            self._indexes_by_feature["unlike most IDs, it has a space"].append(index)
        if _match_date(member.member_id):
            self._indexes_by_feature["unlike most IDs, it is a date"].append(index)
        if not _find_letter(member.name):
            self._indexes_by_feature["unlike most rows, it has no name"].append(index)

    def _add_outlier_doubts(self) -> None:
        features_by_index = {
            index: feature
            for feature, indexes in self._indexes_by_feature.items()
            if len(indexes) <= MAX_OUTLIER_FRACTION * len(self.encoded_members)
            for index in indexes
            if not is_email_address(self._get_member(index).email)
        }
        for index, feature in features_by_index.items():
            description = f"{self._get_member(index).member_id!r} may be a total or a comment"
            self._doubts[index].append(Doubt("non-member", f"{description}: {feature}"))

    def _add_final_total_doubts(self) -> None:
        """Doubt each possible total that only a footer follows."""
        for index in reversed(range(len(self.line_numbers))):
            if any(doubt.kind in ("non-member", "no-id") for doubt in self._doubts.get(index, ())):
                continue
            if self.line_numbers[index] not in self.possible_total_line_numbers:
                return
            description = "its member_id is the count or the sum of the IDs above"
            self._doubts[index].append(Doubt("non-member", description))

    def _compare_id(self, index: int, member: Member) -> tuple[int, int]:
        """Return the indexes of the first rows with an equal and with a similar ID."""
        rule, member_id = self.identity_rule, member.member_id
        first_index = self._indexes_by_id_key.setdefault(rule.compute_id_key(member_id), index)
        if first_index == index:
            return index, index
        first_id = self._get_member(first_index).member_id
        self._indexes_by_id.setdefault(rule.fold_id(first_id), first_index)
        return self._indexes_by_id.setdefault(rule.fold_id(member_id), index), first_index

    def _compare_person(self, index: int, member: Member, other_cells: list[str]) -> int:
        """Return the index of the first row with this name and address."""
        if not (address := self.identity_rule.compute_address_key(member, other_cells)):
            return index
        first_index = self._indexes_by_address_hash.setdefault(hash(address), index)
        if first_index == index:
            return index
        parse_name = self._name_columns.parse_name
        first_cells = self.encoded_other_cells[first_index].decode().split("\n")[1:]
        first_name = parse_name(self._get_member(first_index).name, first_cells)
        self._compare_name(first_index, first_name, first_index)
        equal_index = self._compare_name(index, parse_name(member.name, other_cells), first_index)
        if equal_index == index and member.email:
            self.shared_email_line_numbers.append(self.line_numbers[index])
        return equal_index

    def _compare_name(self, index: int, name: PersonName, address_index: int) -> int:
        """Return the index of the first namesake with the address of the row at `address_index`."""
        equal_index = min(
            self._indexes_by_name_variant.get((address_index, name.words), index),
            *(self._indexes_by_person.get((address_index, item), index) for item in name.variants),
        )
        self._indexes_by_person.setdefault((address_index, name.words), equal_index)
        for variant in name.variants - {name.words}:
            self._indexes_by_name_variant.setdefault((address_index, variant), equal_index)
        return equal_index
