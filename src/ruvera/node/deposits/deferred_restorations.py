"""Submits the restorations that trustees sent during a pause as soon as voting resumes.

One member's new deposit or seat makes a restoration impossible. Each needs a round trip to a device
after the resumption, so these entries commit first. No safety rule depends on that order.
"""

from ruvera.election.amendments import VotingResumed
from ruvera.election.deposit_entries import Restoration
from ruvera.election.entries import Entry, Verdict, encode_entry
from ruvera.ledger.rules.deposits import read_members_digest
from ruvera.node.context import NodeContext

# Over twice a trustee's longest retry delay. It bounds how many servers submit the same set.
MAX_AGE_S = 10.0


class DeferredRestorations:
    """Keeps one entry for each dropped set, in memory."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # By the set's `members_digest`: the monotonic time of the last request, and its entry.
        self._requests: dict[bytes, tuple[float, Restoration]] = {}
        context.machine.subscribe(self._handle_resumption, VotingResumed)

    def add_entry(self, entry: Restoration) -> None:
        """Keep `entry`, which the ledger must reject only because voting is paused."""
        self._requests[read_members_digest(entry)] = (
            self._context.runtime.get_monotonic_s(),
            entry,
        )

    def _handle_resumption(self, _index: int, _entry: Entry, verdict: Verdict) -> None:
        if not verdict.is_accepted:
            return
        requests, self._requests = self._requests, {}
        for received_s, entry in requests.values():
            if self._context.runtime.get_monotonic_s() - received_s <= MAX_AGE_S:
                self._context.replica.submit(encode_entry(entry))
