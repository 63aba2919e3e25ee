"""The leader's queue of submitted payloads."""

from collections import Counter, deque
from collections.abc import Iterable

from ruvera.consensus.payloads import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES

MAX_UNCOMMITTED_ENTRIES = MAX_BATCH_ENTRIES
MAX_UNCOMMITTED_BYTES = 32 * 1024 * 1024
# The sender of every payload from a relay or a batcher. Those forward for any server, so with
# shares of their own, one server could use them all.
FORWARDING_SENDER = -1
FORWARDED_SHARE = 0.25


class SubmissionQueue:
    """Admits payloads within limits that last until they commit.

    f senders and FORWARDING_SENDER together cannot use them all, so a direct retry finds room.
    """

    def __init__(self, fault_limit: int) -> None:
        # This is 1 without malicious servers. Otherwise f such shares are less than the remainder.
        self._direct_share = 1 / (1 + fault_limit / (1 - FORWARDED_SHARE))
        self._queue: deque[bytes] = deque()
        self._rejoin_payloads: dict[int, bytes] = {}
        self._senders: dict[bytes, int] = {}
        self._total_bytes = 0
        self._entry_counts: Counter[int] = Counter()
        self._byte_counts: Counter[int] = Counter()

    @property
    def has_batch(self) -> bool:
        """Whether `take_batch` would return a payload."""
        return bool(self._queue or self._rejoin_payloads)

    def has_capacity(self, sender: int, payload: bytes) -> bool:
        """Return whether `payload` is within the limits, and no retry of an uncommitted one."""
        share = FORWARDED_SHARE if sender == FORWARDING_SENDER else self._direct_share
        entry_count = max(len(self._senders) + 1, (self._entry_counts[sender] + 1) / share)
        byte_count = max(self._total_bytes, (self._byte_counts[sender] + len(payload)) / share)
        return (
            payload not in self._senders
            and entry_count <= MAX_UNCOMMITTED_ENTRIES
            # With a `fault_limit` of about 90 or more, one payload can exceed a share.
            and (byte_count <= MAX_UNCOMMITTED_BYTES or not self._entry_counts[sender])
        )

    def add_payload(self, sender: int, payload: bytes) -> None:
        """Queue `payload`, for which there is room."""
        self._senders[payload] = sender
        self._update_counts(sender, 1, len(payload))
        self._queue.append(payload)

    def add_rejoin(self, server: int, payload: bytes) -> None:
        """Queue the Rejoined entry of `server` ahead of all submissions."""
        self._rejoin_payloads[server] = payload

    def take_batch(self) -> tuple[bytes, ...]:
        """Remove the next round's payloads from the queue."""
        payloads, byte_count = list(self._rejoin_payloads.values()), 0
        self._rejoin_payloads.clear()
        while self._queue and byte_count < MAX_BATCH_BYTES:
            payloads.append(self._queue.popleft())
            byte_count += len(payloads[-1])
        return tuple(payloads)

    def release_payloads(self, payloads: Iterable[bytes]) -> None:
        """Stop counting the committed `payloads` against the limits."""
        for payload in payloads:
            if payload in self._senders:
                self._update_counts(self._senders.pop(payload), -1, -len(payload))

    def _update_counts(self, sender: int, entry_count: int, byte_count: int) -> None:
        self._entry_counts[sender] += entry_count
        self._byte_counts[sender] += byte_count
        self._total_bytes += byte_count
