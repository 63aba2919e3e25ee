"""How often key-holding servers guess one ballot by aborting and regrouping clusters.

The target enters several sums, each with the fewest unexposed companions that the rules allow.
Those companions enter further sums in the same way, and so on until the electorate is used up.
The sums form a tree, on which belief propagation over the integers gives the exact posterior of
uniformly random ballots. This is one attack, so its accuracy is a lower bound.

`python -m tests.privacy.inference` prints the table of journal/decisions/exposure-bound.md.
"""

from dataclasses import dataclass
from functools import cache, reduce

import numpy as np

ELECTORATE_SIZE = 2_000_000


@dataclass(frozen=True)
class Rules:
    """The unexposed members that a set needs: at least, and for each exposed member."""

    min_unexposed: int
    second_weight: int
    later_weight: int


@dataclass(frozen=True)
class Samples:
    """Independent samples of a total of ballots, each with the adversary's posterior."""

    totals: np.ndarray
    posteriors: np.ndarray


class TreeAttack:
    """A tree of sums. The cost of a sum is the product of the weights on its path from the target.

    A sum's information falls, and its number of voters grows, with its cost. So the tree has
    exactly the sums that cost at most `max_cost`.
    """

    def __init__(self, rules: Rules, companion_sum_count: int, max_cost: int, sample_count: int):
        self._rules = rules
        self._companion_sum_count = companion_sum_count
        self._max_cost = max_cost
        self._sample_count = sample_count
        self._rng = np.random.default_rng(0)
        self.count_voters = cache(self._count_voters)
        self._sample_companions = cache(self._sample_companions)

    def measure_accuracy(self, companion_counts: list[int]) -> float:
        """Return the accuracy for a target in one sum with each of `companion_counts`."""
        target = self._sample_voter([(count, 1) for count in companion_counts])
        return float(np.mean(target.posteriors.argmax(axis=1) == target.totals))

    def _plan_groups(self, size: int, cost: int) -> list[tuple[int, list[tuple[int, int]]]]:
        """Split `size` companions for their second sums, each of which is (companions, cost)."""
        weight, minimum = self._rules.second_weight, self._rules.min_unexposed
        if self._companion_sum_count < 2 or cost * weight > self._max_cost:
            return [(size, [])]
        group_count = max(1, round(size / -(-minimum // weight)))
        sizes = [len(range(index, size, group_count)) for index in range(group_count)]
        return [(count, [(max(minimum, weight * count), cost * weight)]) for count in sizes]

    def _plan_later_sums(self, cost: int) -> list[tuple[int, int]]:
        weight = self._rules.later_weight
        is_affordable = cost * weight <= self._max_cost
        return [(weight, cost * weight)] * (self._companion_sum_count - 2) if is_affordable else []

    def _count_voters(self, size: int, cost: int) -> int:
        sums = [item for _, group_sums in self._plan_groups(size, cost) for item in group_sums]
        sums += self._plan_later_sums(cost) * size
        return size + sum(self.count_voters(*item) for item in sums)

    def _sample_companions(self, size: int, cost: int) -> Samples:
        voter = self._sample_voter(self._plan_later_sums(cost))
        groups = [
            self._observe_sums(reduce(self._add_samples, [voter] * count), sums)
            for count, sums in self._plan_groups(size, cost)
        ]
        return reduce(self._add_samples, groups)

    def _sample_voter(self, sums: list[tuple[int, int]]) -> Samples:
        ballots = np.arange(self._sample_count) % 2
        return self._observe_sums(Samples(ballots, np.full((self._sample_count, 2), 0.5)), sums)

    def _observe_sums(self, group: Samples, sums: list[tuple[int, int]]) -> Samples:
        posteriors, width = group.posteriors, group.posteriors.shape[1]
        for item in sums:
            companions = self._shuffle_samples(self._sample_companions(*item))
            implied_totals = (group.totals + companions.totals)[:, None] - np.arange(width)
            padded = np.pad(companions.posteriors, ((0, 0), (width, width)))
            posteriors = posteriors * np.take_along_axis(padded, implied_totals + width, axis=1)
        return Samples(group.totals, posteriors / posteriors.sum(axis=1, keepdims=True))

    def _add_samples(self, left: Samples, right: Samples) -> Samples:
        right, left_width = self._shuffle_samples(right), left.posteriors.shape[1]
        posteriors = np.zeros((self._sample_count, left_width + right.posteriors.shape[1] - 1))
        for total, probabilities in enumerate(right.posteriors.T):
            posteriors[:, total : total + left_width] += left.posteriors * probabilities[:, None]
        return Samples(left.totals + right.totals, posteriors)

    def _shuffle_samples(self, samples: Samples) -> Samples:
        """Return half of `samples` and their complements, so that no bias grows with the depth."""
        half, order = self._sample_count // 2, self._rng.permutation(self._sample_count)
        totals, posteriors = samples.totals[:half], samples.posteriors[:half]
        totals = np.concatenate([totals, posteriors.shape[1] - 1 - totals])
        return Samples(totals[order], np.concatenate([posteriors, posteriors[:, ::-1]])[order])


def measure_accuracy(
    rules: Rules, target_sum_count: int, companion_sum_count: int, sample_count: int = 20_000
) -> float:
    """Return the accuracy of the largest tree that fits the electorate."""
    later_counts = [max(rules.min_unexposed, rules.later_weight)] * target_sum_count
    counts = [rules.min_unexposed - 1, rules.min_unexposed, *later_counts][:target_sum_count]
    costs = {rules.second_weight**i * rules.later_weight**j for i in range(21) for j in range(5)}
    attacks = (
        TreeAttack(rules, companion_sum_count, cost, sample_count)
        for cost in sorted(costs, reverse=True)
    )
    return next(
        attack.measure_accuracy(counts)
        for attack in attacks
        if sum(attack.count_voters(count, 1) for count in counts) < ELECTORATE_SIZE
    )


if __name__ == "__main__":
    print("weights  target's sums  companions' sums  accuracy")
    for second_weight in (2, 3, 4):
        for sum_counts in ((1, 1), (2, 2), (3, 3), (6, 2), (6, 6)):
            accuracy = measure_accuracy(Rules(10, second_weight, 20), *sum_counts, 100_000)
            print(f"{second_weight} and 20 {sum_counts[0]:13} {sum_counts[1]:17} {accuracy:9.1%}")
