"""Copies the ledger's waiting deposits to this server, and erases them all at the result.

In light traffic, every server copies each deposit at once. In heavy traffic, nearly all leave the
ledger within a minute, and it copies those that stay. They then survive while any one disk does,
and no server must know who substitutes for a lost holder.

An entry shows that holders have the shares only when it commits. One from a replay, a mirror or an
earlier term may have outlived them, so its deposit counts as lost until this server has found it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import islice
from math import inf

from ruvera.api.trustee_messages import MAX_DEPOSIT_BATCH_COUNT
from ruvera.election.deposit_entries import DepositsRecorded, SetRestored
from ruvera.election.entries import Entry, Recovered, Verdict
from ruvera.election.limits import compute_max_deposit_rate
from ruvera.ledger.pending_deposits import RecordedDeposit
from ruvera.node.context import NodeContext
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.node.deposits.holder import compute_max_batch_size
from ruvera.node.deposits.messages import DepositCopies, DepositCopyRequest
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.node.token_bucket import TokenBucket
from ruvera.protocol.deposit import compute_deposit_digest, verify_deposit_copy
from ruvera.protocol.frames import Deposit
from ruvera.runtime import ConditionalTimer, call_periodically

COPY_DELAY_S = ROUND_TIMEOUT_S
# The immediate copies of all servers together, as a share of the highest deposit rate and averaged
# over COPY_DELAY_S. So their cost does not grow with the number of servers.
IMMEDIATE_COPY_SHARE = 0.16
SCAN_INTERVAL_S = 5 * PEER_TIMEOUT_S
# An operator waits for `is_restored` before replacing another disk.
RESTORE_SCAN_INTERVAL_S = PEER_TIMEOUT_S / 2
# A scan reads the disk for at most this many deposits.
MAX_SCANNED_COUNT = 2000
# The limits after the start, since each copy costs every server packets and an fsync.
MAX_ROUTINE_SCANNED_COUNT = 250
MAX_BUSY_SCANNED_COUNT = 50
# The wait after every server was asked for a deposit.
SEARCH_INTERVAL_S = 2 * SCAN_INTERVAL_S


@dataclass(slots=True)
class _Search:
    """`attempt_count` selects the next server to ask. `is_old` marks an earlier term's entry."""

    deposit: RecordedDeposit
    is_old: bool = False
    attempt_count: int = 0
    due_s: float = -inf


class DepositCopier:
    """Requests on each tick as many deposits as a holder verifies at once.

    `is_restored` becomes true once it has searched for every deposit that was waiting at its start.
    """

    def __init__(self, context: NodeContext, table: DepositTable) -> None:
        self.is_restored = False
        self._context = context
        self._table = table
        self._batch_size = compute_max_batch_size(context.manifest)
        # By digest. Each is of a waiting deposit, so the ledger's state bounds both.
        self._first_seen_s: dict[bytes, float] | None = None
        self._searches: dict[bytes, _Search] = {}
        # The deposits with lower numbers precede this server's readiness, or a recovery.
        self._first_new_number = 0
        self._listeners: list[Callable[[list[int]], None]] = []
        self._is_erased = False
        self._timer = ConditionalTimer(
            context.runtime, TICK_INTERVAL_S, self._send_requests, lambda: bool(self._searches)
        )
        self._restore_timer = ConditionalTimer(
            context.runtime,
            RESTORE_SCAN_INTERVAL_S,
            self._scan_deposits,
            lambda: not self.is_restored,
        )
        copy_rate = IMMEDIATE_COPY_SHARE * compute_max_deposit_rate(context.manifest)
        immediate_rate = copy_rate / context.manifest.server_count
        self._bucket = TokenBucket(context.runtime, COPY_DELAY_S, lambda: immediate_rate)
        context.machine.subscribe(self._handle_entry, DepositsRecorded, SetRestored)
        context.machine.subscribe(self._handle_recovery, Recovered)
        context.machine.subscribe_commits(self._handle_commit)
        context.runtime.subscribe(DepositCopyRequest, self._handle_request)
        context.runtime.subscribe(DepositCopies, self._handle_copies)

    def start(self) -> None:
        """Start the timers."""
        call_periodically(self._context.runtime, SCAN_INTERVAL_S, self._scan_deposits)
        self._restore_timer.start()

    def subscribe(self, listener: Callable[[list[int]], None]) -> None:
        """Call `listener` with the voters whose deposits have just been copied."""
        self._listeners.append(listener)

    def fetch_deposits(self, deposits: Iterable[RecordedDeposit], is_old: bool = False) -> None:
        """Search for `deposits`, which this server lacks, before all others."""
        if searches := {item.digest: _Search(item, is_old) for item in deposits}:
            self._searches = searches | self._searches
            self._timer.start()

    def store_copies(self, copies: Sequence[Deposit]) -> None:
        """Store those of `copies` that have a search. Raise VerificationError for a false one."""
        manifest, deposits = self._context.manifest, {}
        for deposit in copies[:MAX_DEPOSIT_BATCH_COUNT]:
            digest = compute_deposit_digest(manifest.digest, deposit.public)
            if digest in self._searches:
                verify_deposit_copy(manifest, deposit, digest)
                deposits[digest] = deposit
        if not deposits:
            return
        self._table.write_deposits(deposits)
        found_deposits = [self._searches.pop(digest).deposit for digest in deposits]
        self._context.missing_reserve_numbers.difference_update(x.number for x in found_deposits)
        for listener in self._listeners:
            listener([item.voter_index for item in found_deposits])

    def list_unfound_deposits(self) -> list[RecordedDeposit]:
        """Return the deposits that have a search and may be lost. Asking all servers takes long."""
        return [item.deposit for item in self._searches.values() if self.may_be_lost(item.deposit)]

    def list_missing_deposits(self) -> list[RecordedDeposit]:
        """Return the deposits that no server has sent when asked."""
        return [item.deposit for key, item in self._searches.items() if self.is_missing(key)]

    def is_missing(self, digest: bytes) -> bool:
        """Return whether no server has sent the deposit when asked, and no device since."""
        search = self._searches.get(digest)
        is_exhausted = search is not None and self._has_asked_all(search)
        return is_exhausted and not self._table.has_deposit(digest)

    def may_be_lost(self, deposit: RecordedDeposit) -> bool:
        """Return whether this server lacks `deposit`, and cannot rely on its holders."""
        search = self._searches.get(deposit.digest)
        is_doubtful = deposit.number < self._first_new_number or (
            search is not None and (search.is_old or self._has_asked_all(search))
        )
        return is_doubtful and not self._table.has_deposit(deposit.digest)

    def _handle_commit(self) -> None:
        # After the result, the peers that this server needs to rejoin may never return.
        if self._context.state.is_finished and not self._is_erased:
            self._is_erased = self.is_restored = True
            self._searches = {}
            self._table.erase_all()
        if not self._context.replica.is_ready:
            self._distrust_deposits()

    def _handle_recovery(self, _index: int, _entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted:
            self._distrust_deposits()
            self._first_seen_s, self.is_restored = None, self._is_erased
            self._restore_timer.start()

    def _distrust_deposits(self) -> None:
        """Rely on none of the recorded deposits that this disk lacks, until it is found."""
        deposits = self._context.state.deposits
        self._mark_missing_reserve(
            deposit
            for deposit in deposits.pending.iterate_deposits(self._first_new_number)
            if deposit.is_exclusive and not self._table.has_deposit(deposit.digest)
        )
        self._first_new_number = deposits.recorded_count

    def _mark_missing_reserve(self, deposits: Iterable[RecordedDeposit]) -> None:
        self._context.missing_reserve_numbers.update(x.number for x in deposits if x.is_exclusive)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        state, replica = self._context.state, self._context.replica
        if not replica.is_ready:
            self._distrust_deposits()
        elif verdict.is_accepted and isinstance(entry, DepositsRecorded | SetRestored):
            is_old = isinstance(entry, SetRestored) or state.term != replica.term
            deposits = [
                deposit
                for item in entry.deposits
                if (deposit := state.deposits.get_deposit(item.voter_index)) is not None
                and (is_old or self._bucket.take_token())
                and not self._table.has_deposit(deposit.digest)
            ]
            self.fetch_deposits(deposits, is_old)
            self._mark_missing_reserve(deposits if is_old else ())

    def _scan_deposits(self) -> None:
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        if not context.replica.is_ready or self._is_erased:
            return
        waiting = {item.digest: item for item in context.state.deposits.iterate_waiting()}
        # After a start, the deposits may be old, and this disk may be empty.
        known, new_s = self._first_seen_s or {}, -inf if self._first_seen_s is None else now_s
        self._first_seen_s = times_s = {digest: known.get(digest, new_s) for digest in waiting}
        self._searches = {key: item for key, item in self._searches.items() if key in waiting}
        due_digests = (key for key, time_s in times_s.items() if now_s - time_s >= COPY_DELAY_S)
        max_count = MAX_BUSY_SCANNED_COUNT if context.loads.is_busy else MAX_ROUTINE_SCANNED_COUNT
        for digest in list(
            islice(due_digests, max_count if self.is_restored else MAX_SCANNED_COUNT)
        ):
            times_s[digest] = inf  # No later scan visits it.
            if not self._table.has_deposit(digest):
                self._searches.setdefault(digest, _Search(waiting[digest]))
        self._timer.start()
        self.is_restored |= -inf not in times_s.values() and all(
            map(self._has_asked_all, self._searches.values())
        )
        context.missing_reserve_numbers.clear()
        # This server has found each visited deposit without a search.
        self._mark_missing_reserve(
            deposit
            for digest, deposit in waiting.items()
            if times_s[digest] == -inf or (digest in self._searches and self.may_be_lost(deposit))
        )

    def _send_requests(self) -> None:
        runtime, now_s = self._context.runtime, self._context.runtime.get_monotonic_s()
        due_searches = (item for item in self._searches.values() if item.due_s <= now_s)
        digests_by_server: defaultdict[int, list[bytes]] = defaultdict(list)
        for search in list(islice(due_searches, self._batch_size)):
            digests_by_server[self._select_server(search)].append(search.deposit.digest)
            search.attempt_count += 1
            is_last = search.attempt_count % self._count_attempts(search) == 0
            search.due_s = now_s + (SEARCH_INTERVAL_S if is_last else PEER_TIMEOUT_S / 2)
            if search.attempt_count >= len(search.deposit.holders):
                # Deposits that no server has would otherwise take every attempt.
                self._searches[search.deposit.digest] = self._searches.pop(search.deposit.digest)
        for server, digests in digests_by_server.items():
            runtime.send(server, DepositCopyRequest(tuple(digests)))

    def _select_server(self, search: _Search) -> int:
        """Return each of the holders in turn, and then each server."""
        context, holders = self._context, search.deposit.holders
        attempt_index = search.attempt_count % self._count_attempts(search)
        offset = attempt_index + context.runtime.server_index
        if attempt_index < len(holders):
            return holders[offset % len(holders)]
        return offset % context.manifest.server_count

    def _count_attempts(self, search: _Search) -> int:
        return len(search.deposit.holders) + self._context.manifest.server_count

    def _has_asked_all(self, search: _Search) -> bool:
        return search.attempt_count >= self._count_attempts(search)

    def _handle_request(self, sender: int, request: DepositCopyRequest) -> None:
        if deposits := self._table.read_batch(request.digests):
            self._context.runtime.send(sender, DepositCopies(deposits))

    def _handle_copies(self, _sender: int, message: DepositCopies) -> None:
        self.store_copies(message.deposits)
