"""Bounds the effect of unproved terms, so that their 53 bits last for over 100,000 years.

A server follows no leader of an earlier term than its own, so a malicious candidate must not move
one server far ahead of the others. A large step therefore needs 2f + 1 echoes, as in Bracha's
broadcast: f + 1 of them are honest, and make every other honest server echo too.
"""

from heapq import nlargest

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import TermEcho

# A cycle is one term for each server.
MAX_STEP_CYCLES = 16
# Ordinary elections, a few failed ones included, need no echo.
MAX_UNECHOED_CYCLES = 4
# A further step starts only from a term that has been credible for as long as a failed election
# takes. Otherwise a candidate could take one step with each server's budget of votes.
ECHO_DELAY_S = 2.4


class ReportedTerms:
    """The highest term that each server has entered or echoed, by its own claim."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._terms = [0] * context.manifest.server_count
        self._settled_term = 0
        self._max_step = MAX_STEP_CYCLES * context.manifest.server_count

    def record_term(self, server: int, term: int) -> None:
        """Record the claim of `server`, and echo a distant term that an honest server claims."""
        if term <= self._terms[server]:
            return
        previous_term, self._terms[server] = self._find_credible_term(), term
        credible_term = self._find_credible_term()
        if credible_term > previous_term:
            self._context.runtime.call_later(ECHO_DELAY_S, lambda: self._settle_term(credible_term))
        if credible_term > max(self._terms[self._context.server_index], self.compute_vote_limit()):
            self._send_echo(credible_term)

    def echo_term(self, term: int) -> None:
        """Tell all peers that a candidate requests `term`, or as much of it as two steps allow."""
        limit = max(self._settled_term, self._context.safety.lock.term) + 2 * self._max_step
        self._send_echo(min(term, limit))

    def choose_next_term(self) -> int:
        """Return a term of this server that exceeds the reported ones, as far as a step allows."""
        context = self._context
        term = max(context.term, min(self._find_shared_term() + self._max_step, max(self._terms)))
        return term + 1 + (context.server_index - term - 1) % context.manifest.server_count

    def compute_vote_limit(self) -> int:
        """Return the highest term in which this server may vote."""
        return self._find_shared_term() + MAX_UNECHOED_CYCLES * self._context.manifest.server_count

    def _send_echo(self, term: int) -> None:
        context, index = self._context, self._context.server_index
        # A lower claim would be ignored, and the highest one may have been lost.
        term = max(term, self._terms[index])
        self.record_term(index, term)
        context.runtime.broadcast(context.peers, TermEcho(term))

    def _settle_term(self, term: int) -> None:
        self._settled_term = max(self._settled_term, term)

    def _find_shared_term(self) -> int:
        return self._find_term(2 * self._context.manifest.fault_limit + 1)

    def _find_credible_term(self) -> int:
        return self._find_term(self._context.manifest.fault_limit + 1)

    def _find_term(self, server_count: int) -> int:
        """Return the highest term that a certificate proves, or that `server_count` claim."""
        return max(self._context.safety.lock.term, nlargest(server_count, self._terms)[-1])
