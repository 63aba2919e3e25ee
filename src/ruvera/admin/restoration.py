"""Compares a history with the ledger, and decides which missing amendments may be restored.

A restored amendment may get another sequence number, so amendments are compared by their change.
The changes of one voter index are its chain. A chain is only ever continued, never merged.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from ruvera.admin.amendment_history import HistoryDocument
from ruvera.api.officer_responses import AwaitedRecovery, PastRecovery
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog, verify_amendment

_Change = tuple[AmendmentKind, int, bytes]


class HistoryComparison:
    """Relates each of the `stored` amendments, by its position in that list, to a log."""

    def __init__(self, stored: Sequence[Amended]) -> None:
        self._stored = stored
        self._chains: defaultdict[int, list[_Change]] = defaultdict(list)
        self._chain_offsets: list[int] = []
        for amendment in stored:
            chain = self._chains[amendment.voter_index]
            self._chain_offsets.append(len(chain))
            chain += _list_member_changes([amendment])

    def find_commit(self, log: AmendmentLog, position: int) -> Amended | None:
        """Return the amendment of `log` that has the effect of the one at `position`."""
        stored, offset = self._stored[position], self._chain_offsets[position]
        if stored.kind is AmendmentKind.EXTEND:
            return log.latest_extension if log.closes_at_s >= stored.closes_at_s else None
        committed = log.get_history(stored.voter_index)[: offset + 1]
        is_equal = _list_member_changes(committed) == self._chains[stored.voter_index][: offset + 1]
        return committed[offset] if is_equal else None

    def is_superseded(self, log: AmendmentLog, position: int) -> bool:
        """Return whether `log` may have a later amendment of the member at `position`."""
        stored, offset = self._stored[position], self._chain_offsets[position]
        if stored.kind is AmendmentKind.EXTEND:
            return False
        if stored.voter_index >= log.index_count:
            # An addition that the history lacks may be that of the same person.
            added_indexes = range(log.manifest.roll_size, log.index_count)
            return any(
                _list_member_changes(log.get_history(index)[:1]) != self._chains[index][:1]
                for index in added_indexes
            )
        committed = _list_member_changes(log.get_history(stored.voter_index))
        return committed != self._chains[stored.voter_index][: min(offset, len(committed))]

    def lacks_earlier_removal(self, log: AmendmentLog, position: int) -> bool:
        """Return whether an addition at `position` may be of a member whose removal `log` lacks."""
        return self._stored[position].kind is AmendmentKind.ADD and any(
            item.kind is AmendmentKind.REMOVE and log.is_member(item.voter_index)
            for item in self._stored[:position]
        )


def compare_history(
    document: HistoryDocument, log: AmendmentLog, recovery: AwaitedRecovery
) -> HistoryDocument:
    """Return the next document, whose `amendments` are those of `log` and then those to restore.

    Raise VerificationError if the officer did not sign a missing amendment.
    """
    recovery_ids = [item.recovery_id for item in recovery.recoveries]
    result = HistoryDocument(
        amendments=list(log.entries),
        superseded=list(document.superseded),
        former_indexes=document.former_indexes,
        roll_root=log.manifest.roll_root,
        is_new=document.is_new and recovery.digest is not None,
        recovery_ids=list(dict.fromkeys(document.recovery_ids + recovery_ids)),
    )
    stored = document.amendments + document.dropped
    if stored == log.entries[: len(stored)]:
        return result
    comparison = HistoryComparison(stored)
    changes = _list_member_changes(log.entries)
    is_prefix = changes == _list_member_changes(document.amendments)[: len(changes)]
    survivor_count = document.count_survivors(recovery.recoveries)
    # A withdrawal after the recovery looks like a stored one, but may be a later decision.
    withdrawn_indexes = {
        item.voter_index
        for item in ([] if survivor_count is None else log.entries[survivor_count:])
        if item.kind is not AmendmentKind.EXTEND and not log.has_key(item.voter_index)
    }
    broken_indexes, has_lost_removal = set(), False
    for position, amendment in enumerate(stored):
        if comparison.find_commit(log, position):
            continue
        verify_amendment(log.manifest, amendment)
        kind, voter_index, key = amendment.kind, amendment.voter_index, amendment.public_key
        if (key and document.former_indexes.get(key, voter_index) in withdrawn_indexes) or (
            kind is AmendmentKind.ADD and has_lost_removal
        ):
            broken_indexes.add(voter_index)
        is_broken = kind is not AmendmentKind.EXTEND and voter_index in broken_indexes
        if is_broken or comparison.is_superseded(log, position):
            result.superseded.append(amendment)
            has_lost_removal |= kind is AmendmentKind.REMOVE
        elif recovery.digest is not None or (is_prefix and position < len(document.amendments)):
            result.amendments.append(amendment)
        else:
            result.dropped.append(amendment)
    return result


def may_have_been_dropped(pending: HistoryDocument, recoveries: Sequence[PastRecovery]) -> bool:
    """Return whether to restore the last amendment of `pending`, whose command was interrupted.

    It may have committed before a recovery. A grant is exempt, since nobody has received its code.
    """
    survivor_count = pending.count_survivors(recoveries)
    return survivor_count is not None and any(
        item.sequence > survivor_count and not item.public_key for item in pending.amendments[-1:]
    )


def _list_member_changes(amendments: Iterable[Amended]) -> list[_Change]:
    return [
        (item.kind, item.voter_index, item.public_key)
        for item in amendments
        if item.kind is not AmendmentKind.EXTEND
    ]
