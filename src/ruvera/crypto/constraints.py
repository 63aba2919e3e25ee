"""The constraints that a ballot's validity proof enforces on its bits.

The witness is the ballot's slots, followed by the slack bits of each limit. Every constraint says
that a linear combination `c` is one of two values: `(c - lower) * (upper - c) = 0`. Slack bits
widen these two values to a range. All sums are far below the group order, so none wraps around.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from operator import mul

from ruvera.crypto.group import ORDER


@dataclass(frozen=True)
class SumLimit:
    """The slots from `start_index`, times `weights`, have a sum from `min_sum` to `max_sum`."""

    start_index: int
    weights: tuple[int, ...]
    min_sum: int
    max_sum: int

    @cached_property
    def lower_sum(self) -> int:
        """The sum to which the slack bits raise a smaller one."""
        return max(self.min_sum, self.max_sum - 1)

    @cached_property
    def slack_weights(self) -> tuple[int, ...]:
        """Weights whose subset sums are exactly 0 to `lower_sum - min_sum`."""
        max_slack = self.lower_sum - self.min_sum
        powers = [1 << bit for bit in range(max_slack.bit_length() - 1)]
        return (*powers, max_slack - sum(powers)) if max_slack else ()

    def sum_slots(self, values: Sequence[int]) -> int:
        """Return the weighted sum of this limit's slots in `values`."""
        end_index = self.start_index + len(self.weights)
        return sum(map(mul, self.weights, values[self.start_index : end_index]))

    def compute_slack_bits(self, slot_values: Sequence[int]) -> list[int]:
        """Return the bits that satisfy the constraint, if `slot_values` is within the limit."""
        if not self.slack_weights:
            return []
        *powers, last_weight = self.slack_weights
        slack = max(0, self.lower_sum - self.sum_slots(slot_values))
        last_bit = int(slack > sum(powers))
        slack -= last_bit * last_weight
        return [*(slack >> bit & 1 for bit in range(len(powers))), last_bit]


@dataclass(frozen=True)
class ConstraintSystem:
    """Each of `slot_count` slots is 0 or 1, and each of `limits` holds."""

    slot_count: int
    limits: tuple[SumLimit, ...] = ()

    @cached_property
    def witness_size(self) -> int:
        """The number of slots and slack bits."""
        return self.slot_count + sum(len(limit.slack_weights) for limit in self.limits)

    @cached_property
    def is_vector(self) -> bool:
        """Whether the witness has several bits. The proofs of a single bit are shorter."""
        return self.witness_size > 1

    def build_witness(self, slot_values: Sequence[int]) -> list[int]:
        """Return `slot_values`, followed by the slack bits."""
        slack_bits = (bit for limit in self.limits for bit in limit.compute_slack_bits(slot_values))
        return [*slot_values, *slack_bits]

    def evaluate_constraints(self, values: Sequence[int], unit: int, combiner: int) -> int:
        """Return all constraints as one polynomial in `combiner`, by Horner's rule.

        The result is homogeneous of degree 2 in `values` and `unit`. It is 0 for a valid witness
        and a `unit` of 1.
        """
        terms = [value * (unit - value) for value in values]
        slack_values = iter(values[self.slot_count :])
        for limit in self.limits:
            total = limit.sum_slots(values) + sum(map(mul, limit.slack_weights, slack_values))
            terms.append((total - limit.lower_sum * unit) * (limit.max_sum * unit - total))
        result = 0
        for term in terms:
            result = (result * combiner + term) % ORDER
        return result
