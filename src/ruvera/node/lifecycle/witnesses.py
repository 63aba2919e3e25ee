"""Asks the other servers whether the ledger was live during a downtime of this server."""

from collections.abc import Callable, Collection, Sequence
from math import inf
from typing import Annotated, NamedTuple

import msgspec

from ruvera.ledger.outages import Outage, find_overlaps, merge_periods
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.live_time import MAX_STORED_OUTAGE_COUNT
from ruvera.node.lifecycle.majority_time import MAX_UNIX_TIME_S, MajorityTime, UnixSeconds
from ruvera.serialization import Record

# The wait for the replies of all live servers, which covers a detour around a broken link.
REPLY_TIMEOUT_S = 3 * timing.PEER_TIMEOUT_S
# More downtimes do not fit into the time for which a report can wait for the clocks.
MAX_DOWNTIME_COUNT = 64
# After a recovery, a reply also lists the dropped outages.
MAX_REPLY_LENGTH = MAX_DOWNTIME_COUNT + MAX_STORED_OUTAGE_COUNT


class DowntimeRequest(Record, frozen=True, tag="downtime_request"):
    """Asks for a DowntimeReply."""

    request_id: int


class Downtime(Record, frozen=True):
    """The encoding of an Outage."""

    started_at_s: UnixSeconds
    ended_at_s: UnixSeconds


class DowntimeReply(Record, frozen=True, tag="downtime_reply"):
    """The sender's latest downtimes, reported or not. None if it has no record of that time."""

    request_id: int
    downtimes: Annotated[tuple[Downtime, ...], msgspec.Meta(max_length=MAX_REPLY_LENGTH)] | None
    has_data_record: bool = True


class Witness(NamedTuple):
    """A DowntimeReply. Without `has_data_record`, it rests on a key directory alone, if any."""

    downtimes: list[Outage] | None
    has_data_record: bool
    clock_error_s: float = 0.0

    def list_possible_downtimes(self, default: Outage) -> list[Outage]:
        """Return `downtimes`, read both as the majority's times and as its own clock's."""
        if self.downtimes is None:
            return [default]
        error_s = self.clock_error_s
        shifted = [Outage(start_s - error_s, end_s - error_s) for start_s, end_s in self.downtimes]
        return merge_periods(self.downtimes + shifted)


class WitnessQuery:
    """Both sides of the exchange. `build_witness` returns this server's own reply."""

    def __init__(
        self,
        context: NodeContext,
        time: MajorityTime,
        build_witness: Callable[[], Witness],
    ) -> None:
        self._context = context
        self._time = time
        self._build_witness = build_witness
        self._request_id = 0
        self._replies: dict[int, Witness] = {}
        self._deadline_s, self._resend_at_s = inf, -inf
        context.runtime.subscribe(DowntimeRequest, self._handle_request)
        context.runtime.subscribe(DowntimeReply, self._handle_reply)

    def poll_witnesses(self) -> list[Witness] | None:
        """Start or continue a query. Once it is complete, return the replies."""
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        if self._deadline_s == inf:
            self._request_id, self._replies = round(1e6 * now_s), {}
            self._deadline_s, self._resend_at_s = now_s + REPLY_TIMEOUT_S, now_s
        # Without its peers' clocks, this server could not compare their times with its own.
        servers = {server for server in self._replies if self._time.has_reading(server)}
        missing_servers = sorted(set(context.replica.live_servers) - servers)
        has_enough = len(servers) >= context.manifest.quorum - context.manifest.fault_limit
        if has_enough and (not missing_servers or now_s >= self._deadline_s):
            self._deadline_s = inf
            return [
                witness._replace(clock_error_s=self._time.get_clock_error_s(server))
                for server, witness in self._replies.items()
            ]
        if now_s >= self._resend_at_s:
            self._resend_at_s = now_s + timing.PROBE_DELAY_S
            context.runtime.broadcast(missing_servers, DowntimeRequest(self._request_id))
            for server in missing_servers if self._replies else ():
                context.liveness.probe_server(server)
        return None

    def cancel_query(self) -> None:
        """Discard the replies so far, which predate a further downtime."""
        self._deadline_s = inf

    def _handle_request(self, sender: int, request: DowntimeRequest) -> None:
        downtimes, has_data_record, _ = self._build_witness()
        records = None if downtimes is None else tuple(Downtime(*item) for item in downtimes)
        self._context.runtime.send(
            sender, DowntimeReply(request.request_id, records, has_data_record)
        )

    def _handle_reply(self, sender: int, reply: DowntimeReply) -> None:
        if reply.request_id == self._request_id:
            downtimes = merge_periods(
                Outage(item.started_at_s, item.ended_at_s) for item in reply.downtimes or ()
            )
            self._replies[sender] = Witness(
                None if reply.downtimes is None else downtimes, reply.has_data_record
            )


def find_last_return_s(witnesses: Collection[Witness], fault_limit: int) -> float:
    """Return the latest time at or after which an honest witness's downtime ended, or 0."""
    ends_s = [
        max((end_s for _, end_s in item.downtimes or () if end_s < MAX_UNIX_TIME_S), default=0.0)
        for item in witnesses
    ]
    return sorted(ends_s, reverse=True)[fault_limit]


def find_shared_periods(
    downtime: Outage, witnesses: Collection[Witness], min_count: int
) -> list[Outage]:
    """Return the parts of `downtime` in which `min_count` of `witnesses` saw no live ledger."""
    periods = [
        Outage(max(start_s, downtime.started_at_s), min(end_s, downtime.ended_at_s))
        for witness in witnesses
        for start_s, end_s in witness.list_possible_downtimes(downtime)
    ]
    return find_overlaps(
        [item for item in periods if item.started_at_s < item.ended_at_s], min_count
    )


def find_downtime_start_s(
    absence: Outage,
    witnesses: Collection[Sequence[Outage]],
    recorded_outages: Collection[Outage],
    fault_limit: int,
) -> float:
    """Return the first time in `absence` at which the ledger may have had an unrecorded outage.

    It was live while `fault_limit + 1` of the `witnesses` saw it so, or all of them.
    """
    if not witnesses:
        return absence.started_at_s
    downtimes = [item for items in witnesses for item in items]
    for period in find_overlaps(downtimes, max(len(witnesses) - fault_limit, 1)):
        is_recorded = period.ended_at_s < absence.ended_at_s and any(
            map(period.intersects, recorded_outages)
        )
        if period.intersects(absence) and not is_recorded:
            return max(period.started_at_s, absence.started_at_s)
    return absence.ended_at_s
