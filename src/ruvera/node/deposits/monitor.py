"""The conditions of deposits and trustees that need the officer or an operator."""

from collections.abc import Iterator

from ruvera.api.responses import Condition
from ruvera.election.deposit_entries import DepositsChecked, SetConfirmed, SetReleased
from ruvera.election.entries import Entry, Verdict
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.overdue_trustees import OverdueTrustees
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.timing import PEER_TIMEOUT_S, ROUND_TIMEOUT_S
from ruvera.runtime import call_periodically
from ruvera.text.count_format import format_count

SAMPLE_INTERVAL_S = PEER_TIMEOUT_S
TRUSTEE_TIMEOUT_S = ROUND_TIMEOUT_S / 2
# The officer is warned of too few deposits in this last share of the voting period.
WARNING_PERIOD_SHARE = 0.25


class DepositMonitor:
    """A trustee is late if it has had work for TRUSTEE_TIMEOUT_S, and has committed no entry."""

    def __init__(self, context: NodeContext, clock: ElectionClock, copier: DepositCopier) -> None:
        self._context = context
        self._clock = clock
        self._copier = copier
        self._overdue_trustees = OverdueTrustees()
        self._progress_times_s = [context.runtime.get_monotonic_s()] * len(
            context.manifest.trustees
        )
        context.machine.subscribe(self._handle_entry, DepositsChecked, SetConfirmed, SetReleased)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, SAMPLE_INTERVAL_S, self._sample_trustees)

    def list_awaited_trustees(self) -> list[str]:
        """Return the names of those who owe a needed step for a deposit or set that is not new."""
        return self._overdue_trustees.list_names(self._context.state)

    def list_late_trustees(self) -> list[str]:
        """Return the names of the late trustees."""
        now_s, trustees = self._context.runtime.get_monotonic_s(), self._context.manifest.trustees
        return [
            trustee.name
            for trustee, time_s in zip(trustees, self._progress_times_s, strict=True)
            if now_s - time_s >= TRUSTEE_TIMEOUT_S
        ]

    def find_warnings(self) -> Iterator[Condition]:
        """Yield the warnings for the status."""
        manifest, state = self._context.manifest, self._context.state
        if not self._context.replica.is_ready or state.phase is not Phase.OPEN:
            return
        if names := self.list_late_trustees():
            problem = f"{', '.join(names)}: `ruvera trustee` has not processed every deposit"
            required_count = len(names) - (manifest.trustee_count - manifest.trustee_threshold)
            if required_count > 0:
                message = f"{problem}; none is counted until {required_count} of them run it"
                yield Condition("too_few_trustees", message)
            else:
                yield Condition("late_trustees", f"{problem}; the other trustees suffice")
        if missing_count := self._count_missing_voters():
            message = (
                f"{format_count(len(state.deposits.pending), 'deposited ballot')} will stay "
                f"uncounted without {format_count(missing_count, 'more voter')}; "
                "remind the members, or extend the voting period"
            )
            yield Condition("too_few_deposits", message)
        if count := len(self._copier.list_missing_deposits()):
            message = (
                f"no server has sent {format_count(count, 'deposit')}; "
                "start the servers that are down with their disks, and the trustees"
            )
            yield Condition("deposits_missing", message)

    def _count_missing_voters(self) -> int:
        """Return how many voters the last set lacks, while a reminder or an extension can help."""
        state = self._context.state
        period_s = state.closes_at_s - state.manifest.opens_at_s
        is_late = self._clock.get_time_until_close_s() <= WARNING_PERIOD_SHARE * period_s
        if not is_late or not state.deposits.pending or state.grace_ended_index is not None:
            return 0
        return max(0, MIN_SET_SIZE - self._context.count_usable_reserve())

    def _sample_trustees(self) -> None:
        now_s = self._context.runtime.get_monotonic_s()
        self._overdue_trustees.observe_state(self._context.state, now_s)
        for trustee in range(len(self._progress_times_s)):
            if not self._context.replica.is_live or not self._has_work(trustee):
                self._progress_times_s[trustee] = now_s

    def _has_work(self, trustee: int) -> bool:
        state = self._context.state
        if state.phase is not Phase.OPEN:
            return False
        for open_set in state.deposits.open_sets.values():
            is_confirmed = len(open_set.confirmations) >= state.manifest.trustee_threshold
            entries = open_set.releases if is_confirmed else open_set.confirmations
            if all(entry.trustee != trustee for entry in entries):
                return True
        return not state.deposits.pending.has_found_all_usable(trustee)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted and isinstance(entry, DepositsChecked | SetConfirmed | SetReleased):
            self._progress_times_s[entry.trustee] = self._context.runtime.get_monotonic_s()
