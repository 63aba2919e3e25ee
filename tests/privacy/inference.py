"""How often key-holding servers guess one ballot by aborting a cluster after its release.

The target is in one peer sum of the minimum size. After the abort, each member of that sum enters
a set of its own, whose exclusive deposits are in no other sum. The sums form a tree, on which
belief propagation gives the exact posterior of uniformly random ballots. This is one attack, so
its accuracy is a lower bound.
"""

import numpy as np

SAMPLE_COUNT = 200_000


def measure_accuracy(peer_count: int, exclusive_count: int | None) -> float:
    """Return the accuracy for a sum of `peer_count`, and sets with `exclusive_count` if any."""
    rng = np.random.default_rng(0)
    ballots = rng.integers(2, size=(peer_count, SAMPLE_COUNT))
    yes_probabilities = np.full(ballots.shape, 0.5)
    if exclusive_count is not None:
        set_totals = ballots + rng.binomial(exclusive_count, 0.5, ballots.shape)
        yes_probabilities = set_totals / (exclusive_count + 1)
    # Row i is the probability that the other members' total is i. The last row is 0.
    distribution = np.zeros((peer_count + 1, SAMPLE_COUNT))
    distribution[0] = 1
    for probability in yes_probabilities[1:]:
        shifted = np.roll(distribution, 1, axis=0)
        distribution = distribution * (1 - probability) + shifted * probability
    totals, samples = ballots.sum(axis=0), np.arange(SAMPLE_COUNT)
    yes_weights = yes_probabilities[0] * distribution[totals - 1, samples]
    no_weights = (1 - yes_probabilities[0]) * distribution[totals, samples]
    return float(np.mean((yes_weights > no_weights) == ballots[0]))
