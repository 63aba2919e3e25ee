"""The slowest devices of each gateway near close. If it fails, the last lobby waits for them."""

from collections.abc import Container, Iterable
from heapq import nlargest
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.lobby.placement import Placement
from ruvera.protocol.frames import Hello
from ruvera.serialization import Index, Record

# The devices of a gateway that fails earlier reach another one before close.
REPORT_BEFORE_CLOSE_S = 20.0
# With these, a lobby receives at most 50 small messages a second, whatever the load.
REPORT_INTERVAL_PER_SERVER_S = 0.02
MAX_REPORTED_COUNT = 16
# Devices report their own response times, so this bounds the delay that one can cause.
MAX_RESPONSE_TIME_MS = 4000
# The last lobby's minimum wait after a fault covers devices up to this response time.
FAST_RESPONSE_TIME_MS = 330


class SlowVoterReport(Record, frozen=True, tag="slow_voter_report"):
    """Pairs of a response time in milliseconds and a voter index. Replaces the sender's last."""

    voters: tuple[tuple[Index, Index], ...]


def get_response_time_ms(hello: Hello) -> int:
    """Return the response time in `hello`, at most MAX_RESPONSE_TIME_MS."""
    return min(hello.response_time_ms, MAX_RESPONSE_TIME_MS)


class SlowVoters:
    """Sends this gateway's report, and keeps the latest one of every gateway."""

    def __init__(self, context: NodeContext, placement: Placement) -> None:
        self._context = context
        self._placement = placement
        self._reports: dict[int, SlowVoterReport] = {}
        self._next_report_s = -inf
        context.runtime.subscribe(SlowVoterReport, self._handle_report)

    def report_if_due(self, hellos: Iterable[Hello]) -> None:
        """Report the slowest senders of `hellos` to each server that may host the last lobby."""
        manifest, runtime = self._context.manifest, self._context.runtime
        now_s = runtime.get_monotonic_s()
        is_near_close = runtime.get_wall_time_s() >= manifest.closes_at_s - REPORT_BEFORE_CLOSE_S
        if now_s < self._next_report_s or not is_near_close:
            return
        voters = [
            (get_response_time_ms(hello), hello.join.header.voter_index)
            for hello in hellos
            if hello.response_time_ms > FAST_RESPONSE_TIME_MS
        ]
        if voters:
            self._next_report_s = now_s + REPORT_INTERVAL_PER_SERVER_S * manifest.server_count
            report = SlowVoterReport(tuple(nlargest(MAX_REPORTED_COUNT, voters)))
            runtime.broadcast(self._placement.list_root_candidates(), report)

    def has_slower_voter(self, response_time_ms: float, excluded_voters: Container[int]) -> bool:
        """Return whether an uncounted voter outside `excluded_voters` responds more slowly."""
        return any(
            time_ms > response_time_ms
            and voter not in excluded_voters
            and self._context.state.get_receipt_index(voter) is None
            for report in self._reports.values()
            for time_ms, voter in report.voters
        )

    def _handle_report(self, sender: int, report: SlowVoterReport) -> None:
        if all(voter < self._context.manifest.roll_size for _, voter in report.voters):
            self._reports[sender] = report
