"""Groups subtotals by their holders, so that one request fetches the evidence of many."""

from collections import OrderedDict, defaultdict
from itertools import islice

from ruvera.api.mirror_messages import MAX_EVIDENCE_BATCH_COUNT
from ruvera.election.entries import SubtotalCommitted

# By ledger index.
Entries = dict[int, SubtotalCommitted]


class HolderGroups:
    """A FIFO queue of subtotals, with an index by holder."""

    def __init__(self) -> None:
        self._entries = OrderedDict[int, SubtotalCommitted]()
        self._entries_by_holder = defaultdict[int, Entries](dict)

    def __len__(self) -> int:
        return len(self._entries)

    def add_entries(self, entries: Entries) -> None:
        """Append `entries` to the queue."""
        self._entries.update(entries)
        for index, entry in entries.items():
            for holder in entry.holders:
                self._entries_by_holder[holder][index] = entry

    def get_first_entry(self) -> SubtotalCommitted:
        """Return the head of the queue, which must not be empty."""
        return next(iter(self._entries.values()))

    def count_entries(self, holder: int) -> int:
        """Return how many of the subtotals `holder` holds."""
        return len(self._entries_by_holder[holder])

    def pop_group(self, holder: int) -> Entries:
        """Remove and return the head, followed by up to one batch of what `holder` holds."""
        group = dict([next(iter(self._entries.items()))])
        others = (item for item in self._entries_by_holder[holder].items() if item[0] not in group)
        group.update(list(islice(others, MAX_EVIDENCE_BATCH_COUNT - 1)))
        for index, entry in group.items():
            del self._entries[index]
            for server in entry.holders:
                del self._entries_by_holder[server][index]
        return group
