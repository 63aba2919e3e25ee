"""The subscriptions to committed entries.

Nearly all entries are accepted openings and subtotals, and few of those concern any one server.
Services therefore get them in batches, with one call for a whole commit.
"""

from collections.abc import Callable, Sequence
from typing import get_args

from ruvera.election.entries import ClusterOpened, Entry, SubtotalCommitted, Verdict
from ruvera.runtime import run_callback

Listener = Callable[[int, Entry, Verdict], None]
OpeningListener = Callable[[Sequence[ClusterOpened]], None]
SubtotalListener = Callable[[Sequence[SubtotalCommitted]], None]


class EntryPublisher:
    """The listeners of a state machine. All of them run after their entries are applied.

    The entries under a snapshot are all applied first. Listeners then get the accepted ones,
    except for ticks, for those of deposits, sets and segments, and for the opening, reassignments
    and subtotal of a cluster that has ended.

    A listener's VerificationError interrupts neither the commit nor another listener.
    """

    def __init__(self) -> None:
        entry_types = get_args(Entry)
        self._listeners: dict[type[Entry], list[Listener]] = {item: [] for item in entry_types}
        # Those of `_listeners` that also get the entries of a batch.
        self._batched_entry_listeners: dict[type[Entry], list[Listener]] = {
            ClusterOpened: [],
            SubtotalCommitted: [],
        }
        self._opening_listeners: list[OpeningListener] = []
        self._subtotal_listeners: list[SubtotalListener] = []
        self._commit_listeners: list[Callable[[], None]] = []
        self._openings: list[ClusterOpened] = []
        self._subtotals: list[SubtotalCommitted] = []

    def subscribe(self, listener: Listener, *entry_types: type[Entry]) -> None:
        """Call `listener(index, entry, verdict)` after each entry, before the next one is applied.

        With `entry_types`, it gets only those and their subclasses. Rejected entries are
        included, except for payloads that do not decode.
        """
        _add_listener(self._listeners, listener, entry_types)
        _add_listener(self._batched_entry_listeners, listener, entry_types)

    def subscribe_unbatched(self, listener: Listener, *entry_types: type[Entry]) -> None:
        """Subscribe `listener` to each entry other than an accepted opening or subtotal."""
        _add_listener(self._listeners, listener, entry_types)

    def subscribe_openings(self, listener: OpeningListener) -> None:
        """Call `listener` with the accepted openings of each batch, if it has any.

        A batch ends with its commit, or before an entry other than an accepted opening or
        subtotal. So a subtotal of the same batch may already have ended the cluster.
        """
        self._opening_listeners.append(listener)

    def subscribe_subtotals(self, listener: SubtotalListener) -> None:
        """Call `listener` with the accepted subtotals of each batch, after its openings."""
        self._subtotal_listeners.append(listener)

    def subscribe_commits(self, listener: Callable[[], None]) -> None:
        """Call `listener` once after each commit, however many entries it has."""
        self._commit_listeners.append(listener)

    def _publish_entry(self, index: int, entry: Entry, verdict: Verdict) -> None:
        """Call the listeners of an entry that is in no batch."""
        for listener in self._listeners[type(entry)]:
            run_callback(listener, index, entry, verdict)

    def _batch_entry(
        self, index: int, entry: ClusterOpened | SubtotalCommitted, verdict: Verdict
    ) -> None:
        """Add an accepted entry to the current batch."""
        if type(entry) is SubtotalCommitted:
            self._subtotals.append(entry)
        elif type(entry) is ClusterOpened:
            self._openings.append(entry)
        for listener in self._batched_entry_listeners[type(entry)]:
            run_callback(listener, index, entry, verdict)

    def _publish_batch(self) -> None:
        if openings := self._openings:
            self._openings = []
            for opening_listener in self._opening_listeners:
                run_callback(opening_listener, openings)
        if subtotals := self._subtotals:
            self._subtotals = []
            for subtotal_listener in self._subtotal_listeners:
                run_callback(subtotal_listener, subtotals)

    def _publish_commit(self) -> None:
        self._publish_batch()
        for listener in self._commit_listeners:
            run_callback(listener)


def _add_listener(
    listeners_by_type: dict[type[Entry], list[Listener]],
    listener: Listener,
    entry_types: tuple[type[Entry], ...],
) -> None:
    for entry_type, listeners in listeners_by_type.items():
        if not entry_types or issubclass(entry_type, entry_types):
            listeners.append(listener)
