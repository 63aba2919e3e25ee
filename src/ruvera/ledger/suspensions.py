"""Which servers may not open clusters, because too many of theirs have failed."""

from typing import NamedTuple

DISSOLVE_SCORE = 1
# An abort without a dissolve proof has delayed its voters for long, and exposes them.
STALL_SCORE = 4
SUSPENSION_SCORE = STALL_SCORE


class FailureScores(NamedTuple):
    """A Misra-Gries summary of the failed clusters by server, with `capacity` counters.

    Honest servers' clusters fail too, so a score proves nothing. At most `capacity` servers have
    one, and only other servers' failures lower it.
    """

    capacity: int
    scores: tuple[tuple[int, int], ...] = ()
    suspended_servers: frozenset[int] = frozenset()

    def add_failure(self, server: int, score: int) -> "FailureScores":
        """Return the summary after a failure of `server` that has the weight `score`."""
        totals = dict(self.scores)
        totals[server] = totals.get(server, 0) + score
        discount = min(totals.values()) if len(totals) > self.capacity else 0
        scores = tuple((key, total - discount) for key, total in totals.items() if total > discount)
        suspended_servers = frozenset(key for key, total in scores if total >= SUSPENSION_SCORE)
        return FailureScores(self.capacity, scores, suspended_servers)
