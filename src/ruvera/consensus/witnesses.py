"""Confirms the branch with 2(f + 1) messages, where a read barrier takes 2n.

All servers ask the same f + 1 witnesses, which share the result of their own recent barriers. One
witness is honest, and reports the nonces against which it counted the replies. If those are this
server's committed nonces, it would have counted the same replies.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Annotated

from msgspec import Meta

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.endorsement import uses_endorsers
from ruvera.election.manifest import Manifest
from ruvera.serialization import Bytes32, Record

# With fewer servers, the witnesses' barriers cost more than they save.
MIN_SERVER_COUNT = 25
# A witness runs a new barrier instead of reporting an older one.
MAX_REPORT_AGE_S = 3.0
# It covers a round trip and a witness's barrier. The server then runs its own.
REPORT_TIMEOUT_S = 0.3


class WitnessRequest(Record, frozen=True, tag="ledger.witness_request"):
    """Asks for a WitnessReport."""

    request_id: int


class WitnessReport(Record, frozen=True, tag="ledger.witness_report"):
    """The sender's own barrier, started `age_s` ago, confirmed the nonces with `nonces_digest`."""

    request_id: int
    nonces_digest: Bytes32
    age_s: Annotated[float, Meta(ge=0, le=MAX_REPORT_AGE_S)]


@dataclass(slots=True)
class _Request:
    request_id: int
    started_s: float
    ages_s: dict[int, float] = field(default_factory=dict)


def uses_witnesses(manifest: Manifest) -> bool:
    """Return whether the servers of `manifest` ask witnesses before they run a barrier."""
    return manifest.server_count >= MIN_SERVER_COUNT and uses_endorsers(manifest)


def select_witnesses(context: ReplicaContext, spare_count: int = 0) -> list[int]:
    """Return f + 1 live servers, and then `spare_count` further ones.

    Prefer the leader's region, whose loss delays receipts anyway.
    """
    avoided = {context.term_owner, *context.lagging_servers, *context.surge_endorsers}
    region = context.get_region(context.term_owner)
    servers = sorted(
        context.live_servers, key=lambda i: (i in avoided, context.get_region(i) != region)
    )
    return servers[: context.manifest.fault_limit + 1 + spare_count]


class Witnesses:
    """Both sides of the exchange. `on_confirmed` gets the monotonic time of a confirmation."""

    def __init__(
        self,
        context: ReplicaContext,
        schedule_barrier: Callable[[], None],
        on_confirmed: Callable[[float], None],
    ) -> None:
        # The monotonic start of this server's latest own barrier that confirmed the branch.
        self.barrier_started_s = -inf
        self._context = context
        self._schedule_barrier = schedule_barrier
        self._on_confirmed = on_confirmed
        self._nonces_digest = b""
        self._request: _Request | None = None
        self._unanswered_request_ids: dict[int, int] = {}

    @property
    def has_unanswered_requests(self) -> bool:
        """Whether a server waits for this one's next barrier."""
        return bool(self._unanswered_request_ids)

    def request_reports(self) -> None:
        """Ask the witnesses. Schedule a barrier if there are none, or if one does not confirm."""
        runtime = self._context.runtime
        if not uses_witnesses(self._context.manifest):
            self._schedule_barrier()
        elif self._request is None:
            self._request = request = _Request(
                runtime.rng.getrandbits(63), runtime.get_monotonic_s()
            )
            runtime.broadcast(select_witnesses(self._context), WitnessRequest(request.request_id))
            runtime.call_later(REPORT_TIMEOUT_S, lambda: self._expire_request(request))

    def handle_report(self, sender: int, report: WitnessReport) -> None:
        """Count `report` if it answers the outstanding request, with this server's nonces."""
        request = self._request
        if request is None or report.request_id != request.request_id:
            return
        if report.nonces_digest == self._context.log.compute_nonces_digest():
            request.ages_s[sender] = report.age_s
        if len(request.ages_s) > self._context.manifest.fault_limit:
            self._request = None
            self._on_confirmed(request.started_s - max(request.ages_s.values()))

    def handle_request(self, sender: int, request: WitnessRequest) -> None:
        """Report this server's last barrier or, if that is outdated, its next."""
        if self._context.is_ready:
            self._unanswered_request_ids[sender] = request.request_id
            self._send_reports()
            if self._unanswered_request_ids:
                self._schedule_barrier()

    def record_barrier(self, started_s: float) -> None:
        """Record that the barrier of `started_s` has just confirmed the committed nonces."""
        self.barrier_started_s = started_s
        self._nonces_digest = self._context.log.compute_nonces_digest()
        self._send_reports()

    def _send_reports(self) -> None:
        runtime, digest = self._context.runtime, self._nonces_digest
        age_s = runtime.get_monotonic_s() - self.barrier_started_s
        if age_s <= MAX_REPORT_AGE_S and digest == self._context.log.compute_nonces_digest():
            for server, request_id in self._unanswered_request_ids.items():
                runtime.send(server, WitnessReport(request_id, digest, age_s))
            self._unanswered_request_ids.clear()

    def _expire_request(self, request: _Request) -> None:
        if request is self._request:
            self._request = None
            self._schedule_barrier()
