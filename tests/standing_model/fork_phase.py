"""Makes every server malicious.

They show forked ledgers to the trustees, and linear algebra finds each combination of ballots that
the releases reveal.
"""

from collections import Counter, defaultdict
from random import Random
from typing import NamedTuple

from tests.standing_model.ledger import COMMITTEES, MIN_SET_SIZE, require_invariant

PRIME = 2**61 - 1


class DepositGroup(NamedTuple):
    """Deposits that the servers always keep together. `voters` names their voters."""

    voters: str
    size: int
    is_exclusive: bool = True
    is_real: bool = True
    sequence: int = 0


# The target and the fallback depositors are also in an aborted peer sum.
TARGET = DepositGroup("target", 1, is_exclusive=False)
LONE_VOTER = DepositGroup("lone", 1)
GROUPS = (
    TARGET,
    LONE_VOTER,
    DepositGroup("fallback", 10, is_exclusive=False),
    DepositGroup("first", 10),
    DepositGroup("first", 10, sequence=1),
    DepositGroup("second", 10),
    DepositGroup("invented", 9, is_real=False),
)
REAL_VOTERS = ("target", "lone", "fallback", "first", "second")
DepositSet = tuple[DepositGroup, ...]


def reduce_rows(rows: list[list[int]]) -> list[list[int]]:
    """Return the nonzero rows of an echelon form of `rows` modulo PRIME."""
    basis: list[tuple[int, list[int]]] = []
    for row in rows:
        for pivot, other in basis:
            if factor := row[pivot]:
                row = [
                    (left - factor * right) % PRIME for left, right in zip(row, other, strict=True)
                ]
        if (pivot := next((index for index, item in enumerate(row) if item), None)) is not None:
            inverse = pow(row[pivot], -1, PRIME)
            basis.append((pivot, [item * inverse % PRIME for item in row]))
    return [row for _, row in basis]


def build_ballot_row(groups: DepositSet) -> list[int]:
    return [sum(group.voters == voters for group in groups) for voters in REAL_VOTERS]


def compute_revealed_sums(releases: set[tuple[int, DepositSet]], degree: int) -> list[list[int]]:
    """Return a basis of the ballot combinations that `releases` reveal to a key majority.

    The malicious trustees' shares leave, for each deposit, an unknown polynomial of `degree`.
    """
    rows = [
        [
            position**power * (group in groups and group.is_real)
            for power in range(1, degree + 1)
            for group in GROUPS
        ]
        + build_ballot_row(groups)
        for position, groups in sorted(releases)
    ]
    width = len(REAL_VOTERS)
    return [row[-width:] for row in reduce_rows(rows) if not any(row[:-width])]


def is_set_valid(groups: DepositSet, mutant: str) -> bool:
    exclusive_count = sum(
        group.size for group in groups if group.is_exclusive or mutant == "count_fallback_deposits"
    )
    return (
        len({group.voters for group in groups}) == len(groups)
        and (all(group.is_real for group in groups) or mutant == "no_roll_check")
        and (exclusive_count >= MIN_SET_SIZE or mutant == "no_minimum_set")
    )


def run_fork_phase(rng: Random, mutant: str, coverage: Counter) -> None:
    trustee_count, threshold = (5, 3) if mutant == "simple_majority" else rng.choice(COMMITTEES)
    faulty_count = max(2 * threshold - trustee_count - 1, 1)
    malicious_count = rng.randint(0, faulty_count)
    honest = list(range(1, trustee_count - malicious_count + 1))
    # A restored trustee runs a second time, without its record of confirmed sets.
    processes = honest + rng.sample(honest, faulty_count - malicious_count)
    processes += honest if mutant == "confirm_before_fsync" else []
    sets = [tuple(sorted(rng.sample(GROUPS, rng.randint(1, 2)))) for _ in range(3)]
    confirmers: dict[DepositSet, set[int]] = defaultdict(set)
    for position in processes:
        used: set[object] = set()
        for groups in rng.sample(sets, len(sets)):
            keys = {item if mutant == "remember_deposits_only" else item.voters for item in groups}
            if is_set_valid(groups, mutant) and not keys & used:
                used |= keys
                confirmers[groups].add(position)
    certified = [key for key in confirmers if len(confirmers[key]) + malicious_count >= threshold]
    released = list(confirmers) if mutant == "no_certificate" else certified
    releases = {(position, groups) for groups in released for position in confirmers[groups]}
    release_count = max(2 * threshold - trustee_count, 2)
    revealed = compute_revealed_sums(releases, release_count - malicious_count - 1)
    coverage["sums on forks"] += len(revealed)
    certified_rows = [build_ballot_row(groups) for groups in certified]
    has_equal_rank = len(reduce_rows(certified_rows + revealed)) == len(reduce_rows(certified_rows))
    require_invariant(has_equal_rank, "uncertified sum revealed")
    known = reduce_rows([*revealed, build_ballot_row((TARGET, GROUPS[2]))])
    for group in (TARGET, LONE_VOTER):
        rank = len(reduce_rows([*known, build_ballot_row((group,))]))
        require_invariant(rank > len(known), "ballot revealed")
