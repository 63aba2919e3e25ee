"""The deposit of each cast on a gateway. It runs beside the cast's ticket or seat.

    NONE -> REQUESTED -> DEFERRED -> SUBMITTED -> PROVEN

A cast that only a set can count skips DEFERRED.
Any state is followed by PROVEN once the ledger has a deposit of the voter, whichever device or
gateway made it.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import Enum, auto

from ruvera.election import deposit_entries, entries
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.deposits.recorder import DepositRecorder
from ruvera.node.deposits.verification import summarize_deposit
from ruvera.node.gateway.admission import build_refusal
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.deposit_backlog import DepositBacklog
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.messages import RequestExclusiveDeposit
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol import frames
from ruvera.protocol.frames import DepositKind, RefusalReason
from ruvera.serialization import encode

# Most casts have a receipt by then, and a deposit's proof follows within 3 s of the cast.
REQUEST_DELAY_S = 2 * PEER_TIMEOUT_S
# A later request could miss the end of the grace.
MIN_REMAINING_GRACE_S = 3 * PEER_TIMEOUT_S


class DepositState(Enum):
    """What the deposit of a cast waits for."""

    NONE = auto()  # REQUEST_DELAY_S, or a lobby's request
    REQUESTED = auto()  # the device's Deposit
    DEFERRED = auto()  # its release from the backlog
    SUBMITTED = auto()  # the holders and the ledger
    PROVEN = auto()  # a subtotal


@dataclass(slots=True, eq=False)
class _Deposit:
    """`is_exclusive` is what the device has stated or, until it answers, what was requested."""

    cast: Cast
    is_exclusive: bool
    state: DepositState = DepositState.NONE


class CastDeposits:
    """Has every cast but those that an outage holds.

    `on_change` gets a cast whose `may_take_seat` or `should_wait_for_set` may have changed.
    """

    def __init__(
        self,
        context: NodeContext,
        recorder: DepositRecorder,
        clock: ElectionClock,
        traffic: TrafficMeter,
        is_congested: Callable[[], bool],
        on_change: Callable[[Cast], None],
    ) -> None:
        self.request_count = 0
        self._context = context
        self._recorder = recorder
        self._clock = clock
        self._on_change = on_change
        self._deposits: dict[int, dict[bytes, _Deposit]] = {}  # By voter index and join ID.
        self._unproven_exclusive: set[_Deposit] = set()
        self._backlog = DepositBacklog(context, clock, traffic, is_congested, self._record_deposit)
        self._deadlines = Deadlines(context.runtime, self._handle_deadline)
        recorder.subscribe(self._advance_voters)
        context.runtime.subscribe(RequestExclusiveDeposit, self._handle_lobby_request)

    @property
    def queued_count(self) -> int:
        """The number of fallback deposits that wait for spare capacity."""
        return len(self._backlog)

    def add_cast(self, cast: Cast) -> None:
        """Prove the voter's deposit to `cast`, or request one when it is due."""
        if self._get_deposit(cast):
            return
        deposit = _Deposit(cast, cast.hello.deposit_kind is DepositKind.EXCLUSIVE)
        self._deposits.setdefault(cast.voter_index, {})[cast.join_id] = deposit
        self._send_proof(deposit)
        if deposit.state is DepositState.PROVEN:
            return
        is_urgent = cast.hello.deposit_kind is not None or not self.may_take_seat(cast)
        if is_urgent and not self._context.state.is_voting_paused:
            self._send_request(deposit)
            return
        due_s = cast.started_s + REQUEST_DELAY_S
        if self._clock.period is frames.Period.GRACE:
            spare_s = self._clock.get_remaining_grace_s() - MIN_REMAINING_GRACE_S
            due_s = min(due_s, self._context.runtime.get_monotonic_s() + spare_s)
        self._deadlines.schedule_item(deposit, due_s)

    def remove_cast(self, cast: Cast) -> None:
        """Forget `cast`. A deposit that it has sent is still recorded."""
        if deposit := self._get_deposit(cast):
            self._discard_from_indexes(deposit)
            del self._deposits[cast.voter_index][cast.join_id]
            if not self._deposits[cast.voter_index]:
                del self._deposits[cast.voter_index]
            self._backlog.handle_departure(cast.voter_index)

    def may_take_seat(self, cast: Cast) -> bool:
        """Return whether a peer cluster could count `cast`."""
        deposit = self._get_deposit(cast)
        return not (
            (deposit is not None and deposit.is_exclusive)
            or cast.hello.deposit_kind is DepositKind.EXCLUSIVE
            or cast.hello.join.header.exposure_count
            or self._context.state.deposits.is_excluded_from_clusters(cast.voter_index)
        )

    def should_wait_for_set(self, cast: Cast) -> bool:
        """Return whether the ledger has the voter's deposit, and `cast` can get no new seat."""
        state = self._context.state
        return (
            state.has_deposit(cast.voter_index)
            and state.closed_index is None
            and (not self.may_take_seat(cast) or self._clock.has_grace_expired())
        )

    def handle_deposit(self, cast: Cast, frame: frames.Deposit) -> None:
        """Record or defer the answer to a request. Any other Deposit is ignored."""
        deposit = self._get_deposit(cast)
        if deposit is None or deposit.state is not DepositState.REQUESTED:
            return
        self._set_state(deposit, DepositState.DEFERRED, frame.public.is_exclusive)
        if self.may_take_seat(cast):
            self._backlog.add_deposit(cast.voter_index, frame, cast.hello.response_time_ms)
            self._on_change(cast)
        else:
            self._backlog.discard_deposit(cast.voter_index)
            self._record_deposit(cast.voter_index, frame)

    def _record_deposit(self, voter_index: int, frame: frames.Deposit) -> None:
        deposits = self._deposits.get(voter_index, {}).values()
        deferred = [item for item in deposits if item.state is DepositState.DEFERRED]
        try:
            if frame.public.join.header.voter_index != voter_index:
                raise VerificationError(f"the deposit is not of voter {voter_index}")
            summary = summarize_deposit(self._context, frame)
            if summary.granted_key != self._context.state.amendments.get_granted_key(voter_index):
                raise VerificationError("a withdrawn key signed the deposit's join")
        except VerificationError:
            for deposit in deferred:
                self._refuse_cast(deposit.cast, RefusalReason.INVALID_BALLOT)
            return
        self._recorder.add_deposit(frame, summary)
        for deposit in deferred:
            self._set_state(deposit, DepositState.SUBMITTED, deposit.is_exclusive)
            self._advance_deposit(deposit)

    def handle_entry(self, entry: entries.Entry) -> None:
        """Act on the accepted `entry`, after the gateway has sent its receipts."""
        match entry:
            case deposit_entries.DepositsRecorded():
                self._advance_voters(summary.voter_index for summary in entry.deposits)
            case deposit_entries.DepositVoided():
                self._advance_voters([entry.voter_index])
            case deposit_entries.DepositsChecked() if entry.unusable:
                self._advance_voters(self._deposits)
            case deposit_entries.SetOpened() | deposit_entries.SetRestored():
                *_, open_set = self._context.state.deposits.open_sets.values()
                self._advance_voters(open_set.voter_indexes)
            case (
                deposit_entries.DepositsAbandoned()
                | entries.GraceEnded()
                | entries.ElectionClosed()
            ):
                self._advance_voters(self._deposits)

    def _get_deposit(self, cast: Cast) -> _Deposit | None:
        return self._deposits.get(cast.voter_index, {}).get(cast.join_id)

    def _set_state(self, deposit: _Deposit, state: DepositState, is_exclusive: bool) -> None:
        self._discard_from_indexes(deposit)
        deposit.state, deposit.is_exclusive = state, is_exclusive
        if is_exclusive and state is not DepositState.PROVEN:
            self._unproven_exclusive.add(deposit)

    def _discard_from_indexes(self, deposit: _Deposit) -> None:
        self._deadlines.discard_item(deposit)
        self._unproven_exclusive.discard(deposit)

    def _advance_voters(self, voter_indexes: Iterable[int]) -> None:
        for voter in list(voter_indexes):
            for deposit in list(self._deposits.get(voter, {}).values()):
                self._advance_deposit(deposit)

    def _advance_deposit(self, deposit: _Deposit) -> None:
        cast, state = deposit.cast, self._context.state
        is_in_progress = self._recorder.has_voter(cast.voter_index)
        if deposit.state is DepositState.PROVEN:
            is_lost = self._recorder.get_proof_index(cast.voter_index) is None
        else:
            is_finished = deposit.state is DepositState.SUBMITTED and not is_in_progress
            is_lost = is_finished and not state.has_deposit(cast.voter_index)
        if deposit.state is DepositState.PROVEN and state.closed_index is not None:
            self._refuse_cast(cast, RefusalReason.CLOSED)
        elif is_lost:
            cast.session.redirect(PEER_TIMEOUT_S)  # The device repeats its deposit.
        else:
            self._send_proof(deposit)
            self._on_change(cast)

    def _send_proof(self, deposit: _Deposit) -> None:
        if deposit.state is not DepositState.PROVEN and (
            proven := self._recorder.prove_deposit(deposit.cast.voter_index)
        ):
            self._set_state(deposit, DepositState.PROVEN, deposit.is_exclusive)
            self._backlog.discard_deposit(deposit.cast.voter_index)
            deposit.cast.session.send_frame(encode(frames.Deposited(proven)))

    def _handle_deadline(self, deposit: _Deposit) -> None:
        if self._context.is_voting_live:
            self._send_request(deposit)
            self._on_change(deposit.cast)
        else:
            due_s = self._context.runtime.get_monotonic_s() + TICK_INTERVAL_S
            self._deadlines.schedule_item(deposit, due_s)

    def _handle_lobby_request(self, _sender: int, message: RequestExclusiveDeposit) -> None:
        deposit = self._deposits.get(message.voter_index, {}).get(message.join_id)
        if deposit and deposit.state is DepositState.NONE and self._may_be_exclusive(deposit.cast):
            self._send_request(deposit, has_lobby_request=True)
            self._on_change(deposit.cast)

    def _send_request(self, deposit: _Deposit, has_lobby_request: bool = False) -> None:
        cast, state = deposit.cast, self._context.state
        granted_key = state.amendments.get_granted_key(cast.voter_index)
        if state.grace_ended_index or state.deposits.is_barred(cast.voter_index, granted_key):
            # The ledger would not record the deposit.
            self._set_state(deposit, DepositState.NONE, deposit.is_exclusive)
            return
        is_exclusive = has_lobby_request or deposit.is_exclusive or self._is_exclusive_due(cast)
        self.request_count += 1
        self._set_state(deposit, DepositState.REQUESTED, is_exclusive)
        cast.session.send_frame(encode(frames.DepositRequest(is_exclusive)))

    def _may_be_exclusive(self, cast: Cast) -> bool:
        state = self._context.state
        return not (
            cast.hello.cluster_id
            or cast.dealt_cluster_id
            or cast.hello.join.header.exposure_count
            or state.get_reserving_cluster(cast.voter_index)
            or state.deposits.is_exposed(cast.voter_index)
        )

    def _is_exclusive_due(self, cast: Cast) -> bool:
        deposits = self._context.state.deposits
        exclusive_count = deposits.pending.exclusive_count + len(self._unproven_exclusive)
        return exclusive_count < deposits.reserve_size and self._may_be_exclusive(cast)

    def _refuse_cast(self, cast: Cast, reason: RefusalReason) -> None:
        cast.session.finish(build_refusal(self._context, reason, cast.voter_index))
