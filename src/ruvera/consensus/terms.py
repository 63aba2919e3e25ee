"""Bounds the effect of unproved terms, which could otherwise exhaust the 31 bits of a term."""

from heapq import nlargest

from ruvera.consensus.context import ReplicaContext

# A cycle is one term for each server.
MAX_STEP_CYCLES = 16


class ReportedTerms:
    """The term that each peer last claimed. One that f + 1 peers have reached is credible."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._terms = [0] * context.manifest.server_count
        self._max_step = MAX_STEP_CYCLES * context.manifest.server_count

    def record_term(self, server: int, term: int) -> None:
        """Record that `server` claims to be in `term`."""
        self._terms[server] = term

    def choose_next_term(self) -> int:
        """Return a term of this server that exceeds the reported ones, as far as a step allows."""
        context = self._context
        term = min(self._find_credible_term() + self._max_step, max(context.term, *self._terms))
        return term + 1 + (context.server_index - term - 1) % context.manifest.server_count

    def compute_vote_limit(self) -> int:
        """Return the highest term in which this server may vote."""
        return self._find_credible_term() + 2 * self._max_step

    def _find_credible_term(self) -> int:
        context = self._context
        return max(context.term, nlargest(context.manifest.fault_limit + 1, self._terms)[-1])
