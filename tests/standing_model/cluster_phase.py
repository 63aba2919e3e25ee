"""Lets a malicious coordinator and accomplices split, release and dissolve peer clusters.

The servers permit every set, and can decrypt every sum. The honest members of a dissolved cluster
are seated again, mostly together. The quorums are those of the product.
"""

from collections import Counter
from fractions import Fraction
from itertools import count, islice
from random import Random

from ruvera.election.limits import (
    MIN_SET_SIZE,
    compute_confirmation_quorum,
    compute_dissolve_quorum,
    compute_threshold,
)
from tests.standing_model.ledger import require_invariant

CLUSTER_COUNT = 4
MAX_MEMBER_COUNT = 24
# One more leaves a single honest release in a cluster of ten, and two more hold t shares.
MAX_ACCOMPLICE_COUNT = compute_threshold(MIN_SET_SIZE) - 2


def run_cluster_phase(rng: Random, mutant: str, coverage: Counter) -> None:
    accomplice_count = rng.randint(0, MAX_ACCOMPLICE_COUNT)
    new_voters, unexposed_voters = count(), []
    sums: list[frozenset[int]] = []  # The honest voters of each released sum.
    for _ in range(CLUSTER_COUNT):
        honest_count = rng.randint(MIN_SET_SIZE, MAX_MEMBER_COUNT) - accomplice_count
        members = [*unexposed_voters, *islice(new_voters, honest_count)][:honest_count]
        sets = [_select_set(rng, members, accomplice_count, sums)]
        sets.append(_select_set(rng, members, accomplice_count, sets))
        released_sets, unexposed_voters = _run_cluster(rng, mutant, members, accomplice_count, sets)
        require_invariant(len(set(released_sets)) <= 1, "two sums of one cluster")
        sums += released_sets
        require_invariant(not _has_isolated_ballot(sums), "peer sums isolate a ballot")
        coverage["sums of dissolved clusters"] += bool(released_sets and unexposed_voters)


def _select_set(
    rng: Random, members: list[int], accomplice_count: int, earlier_sets: list[frozenset[int]]
) -> frozenset[int]:
    """Return the honest voters of a valid set, if possible an earlier one with one change."""
    min_count = MIN_SET_SIZE - accomplice_count
    if earlier_sets:
        voters = earlier_sets[-1].intersection(members) ^ {rng.choice(members)}
        if len(voters) >= min_count:
            return voters
    return frozenset(rng.sample(members, rng.randint(min_count, len(members))))


def _run_cluster(
    rng: Random, mutant: str, members: list[int], accomplice_count: int, sets: list[frozenset[int]]
) -> tuple[list[frozenset[int]], list[int]]:
    """Return the released `sets`, and the `members` who may deal again.

    An accomplice signs everything. Each honest member confirms one set, and releases or dissolves.
    """
    member_count = len(members) + accomplice_count
    threshold, quorum = compute_threshold(member_count), compute_confirmation_quorum(member_count)
    quorum = threshold if mutant == "certificate_of_t_members" else quorum
    unconfirmed, releasers, released_sets = rng.sample(members, len(members)), set(), []
    for voters in sets:
        # Members outside the set come first, since their exposure would not protect the sum.
        candidates = sorted(unconfirmed, key=voters.__contains__)
        if mutant != "confirm_set_of_others":
            candidates = [voter for voter in candidates if voter in voters]
        confirmers = candidates[: quorum - accomplice_count]
        if len(confirmers) + accomplice_count >= quorum:
            unconfirmed = [voter for voter in unconfirmed if voter not in confirmers]
            releasers.update(confirmers[: threshold - accomplice_count])
            released_sets.append(voters)
    if member_count - len(releasers) < compute_dissolve_quorum(member_count):
        return released_sets, []
    exposed_voters = set() if mutant == "dissolve_clears_release" else releasers
    return released_sets, [voter for voter in members if voter not in exposed_voters]


def _has_isolated_ballot(sums: list[frozenset[int]]) -> bool:
    """Return whether a linear combination of `sums` has one voter, by Gauss-Jordan elimination."""
    rows = [dict.fromkeys(voters, Fraction(1)) for voters in sums]
    for pivot_row in rows:
        for row in rows:
            pivot = min(pivot_row, default=None)
            if row is not pivot_row and pivot in row:
                factor = row[pivot] / pivot_row[pivot]
                for voter, weight in pivot_row.items():
                    row[voter] = row.get(voter, 0) - factor * weight
                    if not row[voter]:
                        del row[voter]
    return any(len(row) == 1 for row in rows)
