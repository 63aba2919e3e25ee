"""Which servers may not form or open clusters, because too many of theirs have failed.

The scores miss dropped tickets, and a roster that never opens. A successor's sabotage is charged to
the first coordinator.
"""

from typing import NamedTuple

DISSOLVE_SCORE = 1
# An abort without a dissolve proof has delayed its voters for long, and exposes them.
STALL_SCORE = 4
SUSPENSION_SCORE = STALL_SCORE
# Every score falls by one after this many subtotals, so an honest server regains its roles.
SUBTOTALS_PER_DISCOUNT = 250


class FailureScores(NamedTuple):
    """A Misra-Gries summary of the lobbies and coordinators of the failed clusters.

    Nothing shows which of the two is at fault, if either. With 2f counters, the scores of f
    servers that cause every failure still grow without bound, and at most 2f servers have a score.
    """

    fault_limit: int
    scores: tuple[tuple[int, int], ...] = ()
    suspended_servers: frozenset[int] = frozenset()

    def add_failure(self, server: int, score: int) -> "FailureScores":
        """Return the summary after a failure of `server` that has the weight `score`."""
        totals = dict(self.scores)
        totals[server] = totals.get(server, 0) + score
        discount = min(totals.values()) if len(totals) > 2 * self.fault_limit else 0
        return self._replace(scores=tuple(totals.items())).apply_discount(discount)

    def apply_discount(self, discount: int) -> "FailureScores":
        """Return the summary with every score lowered by `discount`."""
        scores = tuple((key, score - discount) for key, score in self.scores if score > discount)
        suspended_servers = frozenset(key for key, score in scores if score >= SUSPENSION_SCORE)
        return FailureScores(self.fault_limit, scores, suspended_servers)
