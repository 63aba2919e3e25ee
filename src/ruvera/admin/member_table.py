"""The well-formed rows of a member list, and the doubts that arise from comparing them."""

import re
from array import array
from collections import defaultdict
from collections.abc import Hashable
from hashlib import sha256

from msgspec.structs import astuple

from ruvera.admin.doubts import Decisions, Doubt, DoubtfulRow
from ruvera.admin.member import Member, compute_id_key, decode_member, is_email_address, split_name
from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.errors import InputError
from ruvera.serialization import encode

# A feature of more than this fraction of the rows is the list's format, and marks no total row.
_MAX_OUTLIER_FRACTION = 1 / 3
_find_digit = re.compile(r"\d").search
_find_letter = re.compile(r"[^\W\d_]").search
_find_street_address = re.compile(r"[^\W\d_]{3}\W+\d|\d\W+[^\W\d_]{3}").search


class MemberTable:
    """Rows in file order. They are encoded, because 2,000,000 rows must fit in memory."""

    def __init__(self, *, case_sensitive_ids: bool) -> None:
        self.encoded_members: list[bytes] = []
        self.encoded_other_cells: list[bytes] = []
        self.line_numbers = array("Q")
        self.shared_email_line_numbers = array("Q")
        self._fold_id = str if case_sensitive_ids else str.casefold
        self._doubts: defaultdict[int, list[Doubt]] = defaultdict(list)
        self._indexes_by_feature: defaultdict[str, array[int]] = defaultdict(lambda: array("I"))
        self._indexes_by_id_key: dict[str, int] = {}
        self._indexes_by_address_hash: dict[int, int] = {}
        # These hold only the rows that collide in the two dictionaries above.
        self._indexes_by_id: dict[str, int] = {}
        self._indexes_by_person: dict[Hashable, int] = {}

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
            id_doubt = self._compare_id(index, member)
            person_doubt = self._compare_person(index, member, other_cells)
            if duplicate_doubt := id_doubt or person_doubt:
                doubts.append(duplicate_doubt)
        if doubts:
            self._doubts[index] = doubts

    def apply_decisions(self, decisions: Decisions) -> tuple[list[int], list[DoubtfulRow]]:
        """Return the indexes of the skipped rows, and the undecided rows. Call this once."""
        self._add_outlier_doubts()
        decisions.check_line_numbers({self.line_numbers[index] for index in self._doubts})
        skipped_indexes, undecided_rows = [], []
        # The first duplicate of a skipped row replaces it, so that the member keeps one vote.
        unreplaced_indexes: set[int | None] = set()
        for index, all_doubts in sorted(self._doubts.items()):
            doubts = [item for item in all_doubts if item.original_index not in unreplaced_indexes]
            row = self._build_doubtful_row(index, doubts)
            is_kept = decisions.decide_row(row)
            if is_kept is False:
                skipped_indexes.append(index)
                unreplaced_indexes.add(index)
                continue
            unreplaced_indexes.difference_update(item.original_index for item in all_doubts)
            if is_kept is None:
                undecided_rows.append(row)
        return skipped_indexes, undecided_rows

    def _get_member(self, index: int) -> Member:
        return decode_member(self.encoded_members[index])

    def _build_doubtful_row(self, index: int, doubts: list[Doubt]) -> DoubtfulRow:
        digest = sha256(self.encoded_members[index] + self.encoded_other_cells[index])
        cells = astuple(self._get_member(index))
        return DoubtfulRow(
            self.line_numbers[index], cells, f"row-{digest.hexdigest()[:16]}", doubts
        )

    def _record_features(self, index: int, member: Member) -> None:
        if not _find_digit(member.member_id):
            self._indexes_by_feature["unlike most IDs, it has no digit"].append(index)
        if " " in member.member_id:
            self._indexes_by_feature["unlike most IDs, it has a space"].append(index)
        if not _find_letter(member.name):
            self._indexes_by_feature["unlike most rows, it has no name"].append(index)

    def _add_outlier_doubts(self) -> None:
        features_by_index = {
            index: feature
            for feature, indexes in self._indexes_by_feature.items()
            if len(indexes) <= _MAX_OUTLIER_FRACTION * len(self.encoded_members)
            for index in indexes
            if not is_email_address(self._get_member(index).email)
        }
        for index, feature in features_by_index.items():
            description = f"{self._get_member(index).member_id!r} may be a total or a comment"
            self._doubts[index].append(Doubt("non-member", f"{description}: {feature}"))

    def _compare_id(self, index: int, member: Member) -> Doubt | None:
        member_id = self._fold_id(member.member_id)
        first_index = self._indexes_by_id_key.setdefault(compute_id_key(member_id), index)
        if first_index == index:
            return None
        first_id = self._get_member(first_index).member_id
        self._indexes_by_id.setdefault(self._fold_id(first_id), first_index)
        equal_index = self._indexes_by_id.setdefault(member_id, index)
        if equal_index != index:
            description = (
                f"member_id {member.member_id!r} is a duplicate of line "
                f"{self.line_numbers[equal_index]}"
            )
            return Doubt("duplicate", description, first_index, is_certain=True)
        description = (
            f"member_id {member.member_id!r} resembles {first_id!r} on line "
            f"{self.line_numbers[first_index]}"
        )
        return Doubt("duplicate", description, first_index)

    def _compare_person(self, index: int, member: Member, other_cells: list[str]) -> Doubt | None:
        address = member.email
        if not address and member.name:
            address = " ".join(filter(_find_street_address, other_cells))
        if not address:
            return None
        first_index = self._indexes_by_address_hash.setdefault(hash(address.casefold()), index)
        if first_index == index:
            return None
        first_name = split_name(self._get_member(first_index).name)
        self._indexes_by_person.setdefault((first_index, first_name), first_index)
        person = (first_index, split_name(member.name))
        equal_index = self._indexes_by_person.setdefault(person, index)
        if equal_index != index:
            description = f"name and address equal those on line {self.line_numbers[equal_index]}"
            return Doubt("duplicate", description, equal_index)
        if member.email:
            self.shared_email_line_numbers.append(self.line_numbers[index])
        return None
