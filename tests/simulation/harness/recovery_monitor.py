"""What each recovery has dropped or destroyed, from the ledger and the disks at that time.

Other checks pass a loss as a documented limit only if these facts show the limit's conditions.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from operator import attrgetter
from typing import NamedTuple

from ruvera.consensus.store import LedgerStore
from ruvera.election.deposit_entries import (
    DepositsChecked,
    DepositsRecorded,
    DepositSummary,
    SetRestored,
    compute_fallback_digest,
)
from ruvera.election.entries import PagePrepared, Recovered
from ruvera.ledger.deposits import OpenSet
from ruvera.ledger.state import ElectionState
from ruvera.node.node import TallyNode
from ruvera.protocol.deposit import get_encrypted_share
from ruvera.runtime import Table
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.deposit_monitor import list_recorded_deposits
from tests.simulation.harness.privacy_monitor import SHARE_PREFIX_BYTES
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import Host


class SetDrop(NamedTuple):
    """The first commit of the Recovered entry that dropped a set."""

    time_s: float
    are_trustees_waived: bool


def _read_disks(hosts: Iterable[Host]) -> bytes:
    disks = [host.disk for host in hosts]
    return b"".join({item for disk in disks for table in Table for item in disk.list_values(table)})


class RecoveryMonitor:
    """Raises ViolationError if a recovery that waited for the trustees drops their entries."""

    def __init__(self, election) -> None:
        self.set_drops: dict[bytes, SetDrop] = {}  # by set ID, the latest
        self._election = election
        self._recovery_nonces: set[bytes] = set()
        self._present_set_ids: set[bytes] = set()
        self._mirrored_size: int | None = None  # at the first consent to a recovery
        # The deposits that no honest server stored at a recovery.
        self._unstored_digests: set[bytes] = set()
        # By the digest of a deleted deposit, whether its shares were destroyed.
        self._deletions: dict[bytes, bool] = {}

    def attach_node(self, node: TallyNode) -> None:
        """Observe the commits of `node`, which is about to start."""
        if self._election.ledger.recoveries and self._mirrored_size is None:
            self._mirrored_size = self._read_mirrored_size()

        def observe_commit(_index, entry, verdict) -> None:
            if verdict.is_accepted and isinstance(entry, Recovered):
                self._record_recovery(entry, node.context.state)
            elif verdict.is_accepted and isinstance(entry, SetRestored | PagePrepared):
                self._present_set_ids.update(node.context.state.deposits.open_sets)
            elif verdict.is_accepted and entry.unusable:
                self._record_deletions(node.context.state)

        node.context.machine.subscribe(
            observe_commit, Recovered, SetRestored, PagePrepared, DepositsChecked
        )

    def is_dropped_by_waiver(self, set_id: bytes) -> bool:
        """Return whether the last recovery that dropped the set had waived the trustees."""
        return set_id in self.set_drops and self.set_drops[set_id].are_trustees_waived

    def is_receipt_lost(self, set_id: bytes, receipt_s: float) -> bool:
        """Return whether a waiver dropped the set after `receipt_s`, and it cannot be restored."""
        if not self.is_dropped_by_waiver(set_id):
            return False
        election, drop_s = self._election, self.set_drops[set_id].time_s
        end_times_s = (item.end_s for item in election.ledger.recoveries if item.end_s >= drop_s)
        return (
            receipt_s < min(end_times_s, default=drop_s)
            and not election.get_state().deposits.is_set(set_id)
            and self.has_restoration_obstacle(election.deposits.sets[set_id])
        )

    def has_restoration_obstacle(self, open_set: OpenSet) -> bool:
        """Return whether a member has another ballot, or under ten exclusive ones are unexposed."""
        election = self._election
        state, summaries = election.get_state(), [item.summary for item in open_set.members]
        postal_voters = election.marked_voters.intersection(state.amendments.postal_voters)
        exclusive_count = sum(
            item.is_exclusive and not state.deposits.is_exposed(item.voter_index)
            for item in summaries
        )
        return (
            exclusive_count < PROMISED_MIN_SET_SIZE
            or not postal_voters.isdisjoint(open_set.voter_indexes)
            or any(state.get_receipt_index(voter) is not None for voter in open_set.voter_indexes)
            or self.has_other_deposit(summaries)
        )

    def has_other_deposit(self, summaries: Iterable[DepositSummary]) -> bool:
        """Return whether the last recorded deposit of a voter is not the one in `summaries`.

        An upgrade and its fallback are one deposit.
        """
        last_digests = {item.voter_index: item.digest for item in self._list_recorded_deposits()}
        return any(
            item.digest not in (digest, compute_fallback_digest(digest))
            and digest != compute_fallback_digest(item.digest)
            for item in summaries
            if (digest := last_digests.get(item.voter_index))
        )

    def count_spent_deposits(self, open_set: OpenSet) -> int:
        """Count the exclusive deposits of the dropped `open_set` that no new set could take.

        A new set takes those that `t` trustees checked as exclusive after the recovery.
        """
        threshold = self._election.manifest.trustee_threshold
        check_times_s = self._list_check_times_s(open_set, attrgetter("exclusive"))
        return sum(len(times_s) < threshold for times_s in check_times_s)

    def list_refutation_times_s(self, open_set: OpenSet) -> list[float]:
        """Return when over `s - t` trustees had checked each kept exclusive deposit as fallback."""
        manifest = self._election.manifest
        index = manifest.trustee_count - manifest.trustee_threshold
        check_times_s = self._list_check_times_s(open_set, attrgetter("fallback"))
        return [times_s[index] for times_s in check_times_s if len(times_s) > index]

    def are_deposits_lost(self, voter: int) -> bool:
        """Return whether the ledger records no deposit of `voter` whose shares survived."""
        deposits = (item for item in self._list_recorded_deposits() if item.voter_index == voter)
        return all(self._deletions.get(item.digest) for item in deposits)

    def _list_check_times_s(
        self, open_set: OpenSet, get_numbers: Callable[[DepositsChecked], Iterable[int]]
    ) -> list[list[float]]:
        """Return each trustee's first check of each exclusive member since the last recovery.

        Only the deposits that the recovery kept have any, since it may reassign other numbers.
        """
        recorded_deposits, kept_deposits = set(), set()
        times_by_number: defaultdict[int, dict[int, float]] = defaultdict(dict)
        for time_s, entry, verdict in self._election.ledger.entries:
            if verdict.is_accepted and isinstance(entry, DepositsRecorded):
                recorded_deposits.update(list_recorded_deposits(entry, verdict))
            elif verdict.is_accepted and isinstance(entry, Recovered):
                kept_deposits = set(recorded_deposits)
                times_by_number.clear()
            elif verdict.is_accepted and isinstance(entry, DepositsChecked):
                for number in get_numbers(entry):
                    times_by_number[number].setdefault(entry.trustee, time_s)
        return [
            list(times_by_number[item.number].values()) if item.summary in kept_deposits else []
            for item in open_set.members
            if item.is_exclusive
        ]

    def _list_recorded_deposits(self) -> list[DepositSummary]:
        return [
            item
            for _, entry, verdict in self._election.ledger.entries
            if verdict.is_accepted and isinstance(entry, DepositsRecorded)
            for item in list_recorded_deposits(entry, verdict)
        ]

    def _read_mirrored_size(self) -> int:
        """Return the number of entries that one of any `t` trustees has stored as committed."""
        election = self._election
        stores = (LedgerStore(item.host.disk) for item in election.trustees)
        checkpoints = (store.read_latest_checkpoint() for store in stores)
        sizes = sorted(item.size if item else 0 for item in checkpoints)
        return sizes[election.manifest.trustee_threshold - 1] if sizes else 0

    def _list_unstored_digests(self) -> set[bytes]:
        content = _read_disks(self._election.list_honest_hosts())
        deposits = self._election.deposits.deposits.items()
        return {key for key, x in deposits if x.frame.shares[:SHARE_PREFIX_BYTES] not in content}

    def _record_recovery(self, entry: Recovered, state: ElectionState) -> None:
        if entry.nonce in self._recovery_nonces:
            return
        self._recovery_nonces.add(entry.nonce)
        election = self._election
        stores = (LedgerStore(host.disk) for host in election.list_honest_hosts())
        drop = SetDrop(election.world.now_s, any(item.read_trustee_waiver() for item in stores))
        is_first = len(self._recovery_nonces) == 1  # Later, a trustee may have a dropped branch.
        if is_first and not drop.are_trustees_waived and entry.index < (self._mirrored_size or 0):
            raise ViolationError("P1", f"a recovery dropped entry {entry.index} of the trustees")
        set_ids = self._present_set_ids | (election.deposits.sets.keys() - self.set_drops.keys())
        self._present_set_ids = set(filter(state.deposits.is_set, set_ids))
        self.set_drops |= dict.fromkeys(set_ids - self._present_set_ids, drop)
        self._unstored_digests |= self._list_unstored_digests()

    def _record_deletions(self, state: ElectionState) -> None:
        election, manifest = self._election, self._election.manifest
        digests = [
            item.digest
            for item in self._list_recorded_deposits()
            if item.digest not in self._deletions
            and state.deposits.has_uncounted_deposit(item.voter_index)
            and not state.has_deposit(item.voter_index)
        ]
        if not digests:
            return
        unstored_digests = self._unstored_digests | self._list_unstored_digests()
        trustees = (x for x in election.trustees if x.index not in election.corrupt_trustees)
        contents = {item.index: _read_disks([item.host]) for item in trustees}
        for digest in unstored_digests.intersection(digests):
            frame = election.deposits.deposits[digest].frame
            self._deletions[digest] = not any(
                get_encrypted_share(manifest, frame, index) in content
                for index, content in contents.items()
            )
        self._deletions = dict.fromkeys(digests, False) | self._deletions
