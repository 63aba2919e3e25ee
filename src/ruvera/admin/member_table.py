"""The well-formed rows of a member list, and the warnings that arise from comparing them."""

from array import array
from collections import Counter, defaultdict
from hashlib import sha256
from heapq import nsmallest

from msgspec.structs import astuple

from ruvera.admin.duplicates import KeyIndex, compare_ids, compare_persons
from ruvera.admin.member import IdentityRule, Member, is_rounded_id, split_name
from ruvera.admin.member_columns import NameColumns
from ruvera.admin.row_parser import RowBatch
from ruvera.admin.row_store import LineSample, RowStore
from ruvera.admin.row_warnings import MAX_LISTED_ROWS, Decisions, FlaggedRow, RowWarning
from ruvera.admin.total_rows import IdTotals
from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.errors import InputError
from ruvera.serialization import encode

# A feature of more than this fraction of the rows is the list's format, and marks no total row.
MAX_OUTLIER_FRACTION = 1 / 3


class MemberTable:
    """The rows in `store`, each known by its first line. Only flagged ones stay in memory."""

    def __init__(self, store: RowStore, name_columns: NameColumns, rule: IdentityRule) -> None:
        self.skipped_lines: set[int] = set()
        self.kept_lines = LineSample()
        self.shared_email_lines = LineSample()
        self.totals = IdTotals()
        self._store, self._name_columns, self._identity_rule = store, name_columns, rule
        self._warnings: defaultdict[int, list[RowWarning]] = defaultdict(list)
        self._lines_by_feature: defaultdict[str, array[int]] = defaultdict(lambda: array("I"))
        self._id_index, self._address_index = KeyIndex(), KeyIndex()
        self._occurrence_counts: Counter[bytes] = Counter()

    def add_batch(self, batch: RowBatch) -> None:
        """Add rows that follow the earlier ones."""
        self._store.append_rows(batch.line_numbers, batch.encoded_rows)
        if len(self._store.line_numbers) > MAX_ROLL_SIZE:
            raise InputError(f"a roll holds at most {MAX_ROLL_SIZE} members")
        self._warnings.update(batch.warnings)
        self._id_index.add_keys(batch.id_keys)
        self._address_index.add_keys(batch.address_keys)
        for feature, line_numbers in batch.lines_by_feature.items():
            self._lines_by_feature[feature] += line_numbers
        for line, label in self.totals.find_totals(batch.total_candidates):
            self._warnings[line].append(
                RowWarning("non-member", f"{label!r} may be the label of a total")
            )

    def apply_decisions(self, decisions: Decisions) -> list[FlaggedRow]:
        """Fill `skipped_lines` and `kept_lines`, and return the undecided rows. Call this once."""
        groups_by_line = self._group_duplicates()
        self._add_outlier_warnings()
        self._add_final_total_warnings()
        flagged_lines = self._warnings.keys() | groups_by_line.keys()
        decisions.check_line_numbers(flagged_lines)
        # The row that a group's next row duplicates, by (index of the group's kind, first line).
        representatives: dict[tuple[int, int], int | None] = {}
        undecided_rows = []
        for line in sorted(flagged_lines):
            groups = list(enumerate(groups_by_line.get(line, (line, line, line))))
            representatives.update((item, None) for item in groups if item[1] == line)
            originals = [representatives.get(item, item[1]) for item in groups]
            duplicate_warnings = self._describe_duplicates(line, *originals)
            row = self._build_flagged_row(line, self._warnings[line] + duplicate_warnings)
            is_kept = decisions.decide_row(row)
            if is_kept is None:
                undecided_rows.append(row)
            elif not is_kept:
                self.skipped_lines.add(line)
                # Unless the person has an earlier row, the next duplicate replaces this one.
                if not duplicate_warnings:
                    continue
            elif row.warnings:
                self.kept_lines.add_line(line)
            for group, original in zip(groups, originals, strict=True):
                if original is None or original in self.skipped_lines:
                    representatives[group] = line
        return undecided_rows

    def _group_duplicates(self) -> dict[int, tuple[int, int, int]]:
        """Return the first lines of each row's groups: equal IDs, similar IDs and equal persons.

        A row that starts all its groups is omitted.
        """
        store, shared_lines = self._store, array("I")
        groups = {
            line: (equal_line, similar_line, line)
            for line, equal_line, similar_line in compare_ids(
                store, self._identity_rule, self._id_index
            )
        }
        for line, namesake_line, has_email in compare_persons(
            store, self._name_columns, self._address_index
        ):
            if namesake_line < line:
                groups[line] = (*groups.get(line, (line, line))[:2], namesake_line)
            elif has_email:
                shared_lines.append(line)
        self.shared_email_lines = LineSample(
            len(shared_lines), nsmallest(MAX_LISTED_ROWS, shared_lines)
        )
        return groups

    def _read_member(self, line: int) -> Member:
        return self._store.read_row(line).member

    def _describe_duplicates(
        self, line: int, equal_line: int | None, similar_line: int | None, person_line: int | None
    ) -> list[RowWarning]:
        warnings, member = [], self._read_member(line)
        kind = "rounded-id" if is_rounded_id(member.member_id) else "duplicate"
        subject = f"member_id {member.member_id!r}"
        if equal_line is not None:
            is_certain = equal_line not in self.skipped_lines
            warnings.append(
                RowWarning(kind, f"{subject} is a duplicate of line {equal_line}", is_certain)
            )
        elif similar_line is not None:
            similar_id = self._read_member(similar_line).member_id
            warnings.append(
                RowWarning(kind, f"{subject} resembles {similar_id!r} on line {similar_line}")
            )
        if person_line is not None and (person_line != equal_line or kind != "duplicate"):
            other_name = self._read_member(person_line).name
            description = f"name and address equal those on line {person_line}"
            if split_name(member.name) != split_name(other_name):
                description = (
                    f"{member.name!r} resembles {other_name!r} on line {person_line}, at the "
                    "same address"
                )
            warnings.append(RowWarning("duplicate", description))
        return warnings

    def _build_flagged_row(self, line: int, warnings: list[RowWarning]) -> FlaggedRow:
        row = self._store.read_row(line)
        digest = sha256(encode(row.member) + "\n".join(["", *row.other_cells]).encode())
        # A decision on one of several identical rows must not apply to the others.
        earlier_count = self._occurrence_counts[digest.digest()]
        self._occurrence_counts[digest.digest()] += 1
        if earlier_count:
            digest.update(f"\0{earlier_count}".encode())
        return FlaggedRow(line, astuple(row.member), f"row-{digest.hexdigest()[:16]}", warnings)

    def _add_outlier_warnings(self) -> None:
        features_by_line = {
            line: feature
            for feature, lines in self._lines_by_feature.items()
            if len(lines) <= MAX_OUTLIER_FRACTION * len(self._store.line_numbers)
            for line in filter(None, lines)
        }
        for line, feature in features_by_line.items():
            description = f"{self._read_member(line).member_id!r} may be a total or a comment"
            self._warnings[line].append(RowWarning("non-member", f"{description}: {feature}"))

    def _add_final_total_warnings(self) -> None:
        """Flag each possible total that only a footer follows."""
        for line in reversed(self._store.line_numbers):
            if any(
                warning.kind in ("non-member", "no-id") for warning in self._warnings.get(line, ())
            ):
                continue
            if line not in self.totals.possible_total_lines:
                return
            description = "its member_id is the count or the sum of the IDs above"
            self._warnings[line].append(RowWarning("non-member", description))
