"""The endorsers of a surge, which check the submitted entries in place of the leader.

They stay the same, so that other roles can avoid them and so that they can check each entry on
its arrival. The leader waits for f + 1 of them, of which one is honest.
"""

from collections.abc import Collection, Sequence
from math import exp

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import PayloadPreview

# Entries a second. At the higher rate, their checks take about 7% of a core.
SURGE_START_RATE = 200.0
SURGE_END_RATE = 100.0
RATE_WINDOW_S = 2.0
# A preview costs the leader a message to each endorser, unless it accompanies a SignaturePreview.
PREVIEW_PAYLOAD_COUNT = 32
PREVIEW_BYTES = 64 * 1024


class SurgeEndorsers:
    """The leader's side, for one term. `servers` is empty outside a surge."""

    def __init__(self, context: ReplicaContext) -> None:
        self.servers: tuple[int, ...] = ()
        self._context = context
        self._entry_rate = 0.0
        self._updated_at_s = context.clock.get_time_s()
        # An inadmissible entry costs its round a timeout, so the first one ends the delegation.
        self._may_delegate = True
        self._unchecked_payloads: set[bytes] = set()
        self._unsent_payloads: list[bytes] = []
        self._preview_numbers: dict[bytes, int] = {}
        self._next_preview_number = 0

    def admit_payload(self, payload: bytes) -> bool:
        """Return whether to queue `payload`. The caller must then queue it."""
        if self.servers and self._may_delegate:
            self._unchecked_payloads.add(payload)
        elif not self._context.machine.is_admissible(payload):
            return False
        self._entry_rate += 1 / RATE_WINDOW_S
        if self.servers:
            self._preview_payload(payload)
        return True

    def start_surge(self, candidates: Sequence[int]) -> None:
        """Assume the rate of a surge, and select its endorsers from `candidates`."""
        self._entry_rate = SURGE_START_RATE
        self.select_servers(candidates)

    def update_surge(self, now_s: float) -> bool:
        """Return whether the rate of entries at `now_s` is that of a surge."""
        self._entry_rate *= exp((self._updated_at_s - now_s) / RATE_WINDOW_S)
        self._updated_at_s = now_s
        return self._entry_rate >= (SURGE_END_RATE if self.servers else SURGE_START_RATE)

    def select_servers(self, candidates: Sequence[int], lagging: Collection[int] = ()) -> None:
        """Keep 2f + 1 of `candidates`: the present ones unless they lag, and then the first."""
        server_count = 2 * self._context.manifest.fault_limit + 1
        ranked = sorted(candidates, key=lambda item: (item in lagging, item not in self.servers))
        servers = tuple(sorted(ranked[:server_count])) if len(ranked) >= server_count else ()
        if servers != self.servers:
            self.servers = servers
            self._preview_numbers.clear()  # A new endorser lacks those payloads.

    def needs_checks(self, payloads: Sequence[bytes]) -> bool:
        """Return whether the leader has skipped the checks of one of `payloads`."""
        return not self._unchecked_payloads.isdisjoint(payloads)

    @property
    def is_delegating(self) -> bool:
        """Whether endorsers may be asked in place of the leader's own checks."""
        return bool(self.servers) and self._may_delegate

    def record_endorsed_payloads(self, payloads: Sequence[bytes]) -> None:
        """Record that an honest server has found all `payloads` admissible."""
        self._unchecked_payloads.difference_update(payloads)

    def find_inadmissible_payloads(self, payloads: Sequence[bytes]) -> set[bytes]:
        """Make the checks of `payloads` that the leader has skipped."""
        unchecked = self._unchecked_payloads.intersection(payloads)
        self._unchecked_payloads -= unchecked
        inadmissible = {item for item in unchecked if not self._context.machine.is_admissible(item)}
        self._may_delegate &= not inadmissible
        return inadmissible

    def take_preview_numbers(self, payloads: Sequence[bytes]) -> tuple[bytes | int, ...]:
        """Return the next round's `payloads`, with its number in place of each previewed one."""
        if self._unsent_payloads:
            batch = set(payloads)
            self._unsent_payloads = [item for item in self._unsent_payloads if item not in batch]
        return tuple([self._preview_numbers.pop(item, item) for item in payloads])

    def send_preview(self) -> None:
        """Send the endorsers the queued payloads that they lack, if there are any."""
        payloads, first_number = self._unsent_payloads, self._next_preview_number
        if payloads and self.servers:
            self._preview_numbers |= {item: i for i, item in enumerate(payloads, first_number)}
            self._unsent_payloads, self._next_preview_number = [], first_number + len(payloads)
            preview = PayloadPreview(first_number, tuple(payloads))
            self._context.runtime.broadcast(self.servers, preview)

    def _preview_payload(self, payload: bytes) -> None:
        payloads = self._unsent_payloads
        payloads.append(payload)
        if len(payloads) >= PREVIEW_PAYLOAD_COUNT or sum(map(len, payloads)) >= PREVIEW_BYTES:
            self.send_preview()
