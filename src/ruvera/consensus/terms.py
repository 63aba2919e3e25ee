"""Bounds the effect of unproved terms.

A server follows no leader of an earlier term than its own. A malicious candidate that could raise
one server's term without a bound would therefore exclude that server from every quorum.
"""

from heapq import nlargest

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import VoterStatus

# A cycle is one term for each server.
MAX_STEP_CYCLES = 16
# The reports of a quorum are up to three steps old while elections fail.
MAX_LEAD_STEPS = 6


class ReportedTerms:
    """The term that each server last claimed."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._terms = [0] * context.manifest.server_count
        self._leaderless_terms = [0] * context.manifest.server_count
        self._max_step = MAX_STEP_CYCLES * context.manifest.server_count

    def record_term(self, server: int, term: int) -> None:
        """Record that `server` claims to be in `term`."""
        self._terms[server] = term

    def record_status(self, server: int, status: VoterStatus) -> None:
        """Record the term of `status`, which `server` has sent."""
        self.record_term(server, status.term)
        if not status.has_leader:
            self._leaderless_terms[server] = status.term

    def choose_next_term(self) -> int:
        """Return a term of this server that exceeds the reported ones, as far as a step allows."""
        context = self._context
        term = min(self.compute_vote_limit() - self._max_step, max(self._terms))
        term = max(term, context.term, self._find_credible_term())
        return term + 1 + (context.server_index - term - 1) % context.manifest.server_count

    def compute_vote_limit(self) -> int:
        """Return the highest term in which this server may vote."""
        context, credible_term = self._context, self._find_credible_term()
        # While a quorum has a leader, this does not rise on a server that is ahead of it.
        quorum_term = max(
            context.base.term, nlargest(context.manifest.quorum, self._leaderless_terms)[-1]
        )
        return min(
            max(context.term, credible_term) + 2 * self._max_step,
            max(credible_term, quorum_term + MAX_LEAD_STEPS * self._max_step),
        )

    def _find_credible_term(self) -> int:
        """Return a term that an honest server has reached."""
        return nlargest(self._context.manifest.fault_limit + 1, self._terms)[-1]
