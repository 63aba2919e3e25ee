"""A follower's submissions, and the deposition of a leader that ignores them.

A follower passes an ignored entry to all servers, which submit it themselves. Each therefore
suspects the leader only on its own evidence, and a false complaint merely commits an entry.
"""

from collections import defaultdict, deque
from dataclasses import dataclass
from math import inf

from ruvera.consensus.clock import TICK_INTERVAL_S
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import IgnoredEntry, Submit
from ruvera.consensus.payloads import verify_submission
from ruvera.consensus.submission_batcher import select_batcher
from ruvera.election.limits import compute_max_subtotal_bytes
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError

# After a round of this size, submissions without a batcher wait for the next acknowledgement.
MIN_ROUND_ENTRIES_TO_DEFER = 40
MAX_DEFERRED_PAYLOADS = 16
MAX_WATCHED_PAYLOADS = 1024
MAX_RECENT_ENTRIES = 4096
# The ages of an uncommitted submission at which it is sent again, sent to all, and deposes.
RESEND_AGE_S = 5.0
COMPLAINT_AGE_S = 8.0
CENSORSHIP_AGE_S = 15.0
REPEAT_INTERVAL_S = 2.0
# Until the leader notices a broken link, an entry that no round contains also goes through a relay.
RELAY_AGE_S = 0.6
# After such a late entry, this server uses no batcher for this long.
BATCHER_BACKOFF_S = 10.0


def verify_deferred_payloads(manifest: Manifest, payloads: tuple[bytes, ...]) -> None:
    """Require that one follower may send `payloads` with an acknowledgement."""
    max_size = max(map(len, payloads), default=0)
    if len(payloads) > MAX_DEFERRED_PAYLOADS or max_size > compute_max_subtotal_bytes(manifest):
        raise VerificationError(
            f"{len(payloads)} deferred entries of up to {max_size} bytes exceed the limits"
        )
    for payload in payloads:
        verify_submission(payload)


@dataclass(slots=True)
class _Watch:
    origin: int
    age_s: float
    resend_age_s: float
    relay_age_s: float = inf
    # The entries that committed here between the origin's submission and its complaint.
    recent_indexes: range = range(0)


class Submissions:
    """Sends payloads to the leader and watches them until they commit."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._watches: dict[bytes, _Watch] = {}
        self._leader = context.term_owner
        self._checked_size = 0
        # The committed size at each tick of the last COMPLAINT_AGE_S.
        self._recent_sizes = deque([0], round(COMPLAINT_AGE_S / TICK_INTERVAL_S))
        self._next_complaint_s = self._batcher_backoff_end_s = -inf
        # Summed over terms, so that leaders gain nothing by replacing each other in time.
        self._ignored_time_s: defaultdict[int, float] = defaultdict(float)

    def send_payload(self, payload: bytes) -> None:
        """Send `payload` to the leader: directly, by a batcher or with the next acknowledgement."""
        context = self._context
        watch = _Watch(context.server_index, 0.0, RESEND_AGE_S)
        batcher = select_batcher(context, payload) if self._may_use_batcher() else None
        if batcher is not None:
            context.runtime.send(batcher, Submit(payload))
            watch.relay_age_s = RELAY_AGE_S
        elif context.batch_entry_count >= MIN_ROUND_ENTRIES_TO_DEFER and self._can_defer(payload):
            context.deferred_payloads.append(payload)
        elif context.has_leader:
            context.runtime.send(context.term_owner, Submit(payload))
            watch.relay_age_s = RELAY_AGE_S
        if len(self._watches) < MAX_WATCHED_PAYLOADS:
            self._add_watch(payload, watch)

    def handle_complaint(self, sender: int, payload: bytes) -> None:
        """Submit and watch `payload`, unless an earlier complaint of `sender` is pending."""
        if all(watch.origin != sender for watch in self._watches.values()):
            # After a random delay, most servers see the entry commit before they submit it.
            delay_s = self._context.runtime.rng.uniform(0, REPEAT_INTERVAL_S)
            watch = _Watch(sender, COMPLAINT_AGE_S, COMPLAINT_AGE_S + delay_s)
            recent_indexes = range(self._recent_sizes[0], self._checked_size)
            watch.recent_indexes = recent_indexes[-MAX_RECENT_ENTRIES:]
            self._add_watch(payload, watch)

    def handle_tick(self) -> None:
        """Age the uncommitted submissions, but only while a leader could have received them."""
        context = self._context
        self._remove_committed()
        if context.has_leader:
            self._track_leader()
            if self._watches:
                self._age_watches()
        elif context.clock.get_time_s() - context.last_append_s > RESEND_AGE_S:
            self._abandon_watches()

    def _may_use_batcher(self) -> bool:
        """While rounds are overdue, a deferred payload is safer: it reaches the next leader."""
        context, now_s = self._context, self._context.clock.get_time_s()
        has_recent_round = context.has_leader and now_s - context.last_append_s < RELAY_AGE_S / 2
        return has_recent_round and now_s >= self._batcher_backoff_end_s

    def _can_defer(self, payload: bytes) -> bool:
        has_capacity = len(self._context.deferred_payloads) < MAX_DEFERRED_PAYLOADS
        return has_capacity and len(payload) <= compute_max_subtotal_bytes(self._context.manifest)

    def _send_through_relay(self, payload: bytes) -> None:
        log = self._context.log
        if self._can_defer(payload) and all(
            record.payload != payload for record in log.read_records(log.committed_size, log.size)
        ):
            self._context.deferred_payloads.append(payload)
            self._batcher_backoff_end_s = self._context.clock.get_time_s() + BATCHER_BACKOFF_S

    def _add_watch(self, payload: bytes, watch: _Watch) -> None:
        if self._context.has_leader:
            self._track_leader()
            self._watches.setdefault(payload, watch)

    def _track_leader(self) -> None:
        if self._leader != self._context.term_owner:
            self._abandon_watches()
            self._leader = self._context.term_owner

    def _remove_committed(self) -> None:
        log = self._context.log
        if self._watches:
            for record in log.read_records(self._checked_size, log.committed_size):
                self._watches.pop(record.payload, None)
        self._checked_size = log.committed_size
        self._recent_sizes.append(log.committed_size)

    def _has_committed_before_watch(self, payload: bytes, watch: _Watch) -> bool:
        indexes = watch.recent_indexes
        records = self._context.log.read_records(indexes.start, indexes.stop)
        return any(record.payload == payload for record in records)

    def _age_watches(self) -> None:
        context = self._context
        now_s = context.clock.get_time_s()
        for payload, watch in list(self._watches.items()):
            watch.age_s += TICK_INTERVAL_S
            if watch.age_s >= CENSORSHIP_AGE_S:
                # Checked only now, so that false complaints cause no reads of the log.
                if self._has_committed_before_watch(payload, watch):
                    del self._watches[payload]
                    continue
                self._watches = {}
                context.suspect_leader(f"it has ignored an entry for {CENSORSHIP_AGE_S:.0f} s")
                return
            if watch.age_s >= watch.resend_age_s:
                watch.resend_age_s += REPEAT_INTERVAL_S
                context.runtime.send(self._leader, Submit(payload))
            if watch.age_s >= watch.relay_age_s and context.is_relayed:
                watch.relay_age_s = 2 * watch.age_s
                self._send_through_relay(payload)
            is_own = watch.origin == context.server_index
            if is_own and watch.age_s >= COMPLAINT_AGE_S and now_s >= self._next_complaint_s:
                self._next_complaint_s = now_s + REPEAT_INTERVAL_S
                context.runtime.broadcast(context.peers, IgnoredEntry(payload))

    def _abandon_watches(self) -> None:
        """Leave retries to the callers, which know whether their entries are still current."""
        ages_s = [watch.age_s for watch in self._watches.values()]
        self._watches = {}
        self._ignored_time_s[self._leader] += max(ages_s, default=0.0)
        if self._ignored_time_s[self._leader] >= CENSORSHIP_AGE_S:
            del self._ignored_time_s[self._leader]
            self._context.suspicions.add_server(self._leader)
