"""Finds the rows of a member list that may be one person, in 16 bytes of memory for each row.

Only rows with equal 32-bit hashes of their ID keys or address keys are read and compared.
"""

from array import array
from bisect import bisect_left
from collections.abc import Hashable, Iterator, Sequence
from itertools import groupby, pairwise
from zlib import crc32

from ruvera.admin.member import IdentityRule
from ruvera.admin.member_columns import NameColumns
from ruvera.admin.row_store import RowStore

_LINE_BITS = 32
_LINE_MASK = 2**_LINE_BITS - 1
_PARTITION_BOUNDS = range(0, 2**64 + 1, 2**58)


def encode_key(key: str, line_number: int) -> int:
    """Return the hash of `key` and then `line_number`, as one 64-bit integer."""
    return crc32(key.encode()) << _LINE_BITS | line_number


class KeyIndex:
    """Outputs of `encode_key`, in partitions that are small enough to sort as Python integers."""

    def __init__(self) -> None:
        self._partitions = [array("Q") for _ in _PARTITION_BOUNDS[1:]]

    def add_keys(self, sorted_keys: Sequence[int]) -> None:
        """Add the keys of some rows."""
        offsets = (bisect_left(sorted_keys, bound) for bound in _PARTITION_BOUNDS)
        for partition, (start, end) in zip(self._partitions, pairwise(offsets), strict=True):
            partition.extend(sorted_keys[start:end])

    def pop_collisions(self) -> Iterator[list[int]]:
        """Empty the index, and yield the ascending line numbers of each repeated hash."""
        while self._partitions:
            pairs = pairwise(sorted(self._partitions.pop()))
            keys = {key for pair in pairs if pair[0] ^ pair[1] <= _LINE_MASK for key in pair}
            for _, group in groupby(sorted(keys), lambda key: key >> _LINE_BITS):
                yield [key & _LINE_MASK for key in group]


def compare_ids(
    store: RowStore, rule: IdentityRule, index: KeyIndex
) -> Iterator[tuple[int, int, int]]:
    """Yield each line whose ID resembles an earlier one, and the first equal and similar lines."""
    for line_numbers in index.pop_collisions():
        lines_by_id: dict[str, int] = {}
        lines_by_key: dict[str, int] = {}
        for line in line_numbers:
            member_id = store.read_row(line).member.member_id
            equal_line = lines_by_id.setdefault(rule.fold_id(member_id), line)
            if (
                similar_line := lines_by_key.setdefault(rule.compute_id_key(member_id), line)
            ) < line:
                yield line, equal_line, similar_line


def compare_persons(
    store: RowStore, name_columns: NameColumns, index: KeyIndex
) -> Iterator[tuple[int, int, bool]]:
    """Yield each line that has the address of an earlier one.

    With it come the first line of a namesake at that address, and whether it is an email address.
    """
    for line_numbers in index.pop_collisions():
        addresses = set()
        lines_by_name: dict[Hashable, int] = {}
        lines_by_variant: dict[Hashable, int] = {}
        for line in line_numbers:
            row = store.read_row(line)
            address = IdentityRule.compute_address_key(row.member, row.other_cells)
            name = name_columns.parse_name(row.member.name, row.other_cells)
            namesake_line = min(
                lines_by_variant.get((address, name.words), line),
                *(lines_by_name.get((address, item), line) for item in name.variants),
            )
            lines_by_name.setdefault((address, name.words), namesake_line)
            for variant in name.variants - {name.words}:
                lines_by_variant.setdefault((address, variant), namesake_line)
            if address in addresses:
                yield line, namesake_line, bool(row.member.email)
            addresses.add(address)
