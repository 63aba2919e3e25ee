"""The services that erasure-code evidence, on one timer."""

from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.fragment_store import FragmentStore
from ruvera.node.evidence.repair import EvidenceRepair
from ruvera.node.evidence.segment_checker import SegmentChecker
from ruvera.node.evidence.segment_encoder import SegmentEncoder
from ruvera.node.evidence.segment_schedule import SegmentSchedule
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.runtime import ConditionalTimer


class ErasureCoding:
    """Neither a receipt nor the close waits for these services."""

    def __init__(
        self, context: NodeContext, fetcher: EvidenceFetcher, repair: EvidenceRepair
    ) -> None:
        self._context = context
        self._schedule = SegmentSchedule(context)
        self._checker = SegmentChecker(context, fetcher)
        self._encoder = SegmentEncoder(context, fetcher, self._checker)
        self._timer = ConditionalTimer(
            context.runtime, 4 * TICK_INTERVAL_S, self._handle_tick, self._has_work
        )
        self._store = FragmentStore(
            context,
            fetcher,
            repair,
            self._checker,
            self._encoder,
            self._schedule,
            self._timer.start,
        )

    @property
    def is_restored(self) -> bool:
        """Whether this server has the fragments that it should have had when it started."""
        return self._store.is_restored

    def start(self) -> None:
        """Start the timer, which stops while there is no work."""
        self._context.machine.subscribe_commits(self._timer.start)
        self._timer.start()

    def get_backlog_age_s(self) -> float:
        """Return the age of the oldest subtotal for which this server still lacks a fragment."""
        now_s = self._context.runtime.get_monotonic_s()
        times_s = self._schedule.list_arrival_times_s() + self._store.list_arrival_times_s()
        return now_s - min(times_s, default=now_s)

    def _has_work(self) -> bool:
        state = self._context.state
        return bool(state.segments.list_gaps(len(state.subtotal_indexes))) or self._store.has_work

    def _handle_tick(self) -> None:
        if self._context.replica.is_live:
            self._schedule.update_batches()
            self._store.handle_tick()
            self._encoder.retry_proposals()
            for ordinals in self._schedule.start_due_attempts():
                self._encoder.encode_batch(ordinals)
