"""The gateway's side of its casts: it indexes them after each event, and performs their actions."""

from collections.abc import Callable, Iterable

from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.node.coordinator.supervisor import request_adoption
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.gateway import actions
from ruvera.node.gateway.actions import Action
from ruvera.node.gateway.admission import build_refusal
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_environment import CastEnvironment
from ruvera.node.gateway.cast_state import ADMITTED, CastState
from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.gateway.deadlines import Deadlines
from ruvera.node.gateway.deposit_backlog import DepositBacklog
from ruvera.node.gateway.session_state import State
from ruvera.protocol import frames
from ruvera.protocol.evidence import extract_certificate
from ruvera.protocol.frames import WaitReason
from ruvera.serialization import encode

_WAIT_REASONS = {
    CastState.QUEUED: WaitReason.QUEUED,
    CastState.VERIFYING: WaitReason.LOBBY,
    CastState.LOBBY: WaitReason.LOBBY,
    CastState.CLUSTER: WaitReason.CLUSTER,
    CastState.EXCLUDING: WaitReason.CLUSTER,
    CastState.DEPOSITED: WaitReason.SET,
}


class CastDriver:
    """Calls `on_capacity` after an admitted cast has changed its state."""

    def __init__(
        self,
        environment: CastEnvironment,
        table: CastTable,
        evidence: EvidenceFetcher,
        is_congested: Callable[[], bool],
        on_capacity: Callable[[], None],
    ) -> None:
        self.deposit_request_count = 0
        self._context = context = environment.context
        self._recorder = environment.recorder
        self._table = table
        self._evidence = evidence
        self._on_capacity = on_capacity
        self._deadlines = Deadlines(context.runtime, self.advance_cast)
        self.backlog = DepositBacklog(
            context, environment.clock, self._recorder, is_congested, self._handle_deposit_verdict
        )
        self._recorder.subscribe(self.advance_voters)

    def advance_cast(self, cast: Cast) -> None:
        """Have `cast` act on the current state, unless it has ended."""
        if cast.state is not CastState.ENDED:
            self.perform_actions(cast, cast.advance())

    def advance_casts(self, casts: Iterable[Cast]) -> None:
        """Advance `casts`, which may be an index that this changes."""
        for cast in list(casts):
            self.advance_cast(cast)

    def advance_voters(self, voter_indexes: Iterable[int]) -> None:
        """Advance the casts of `voter_indexes`."""
        by_voter = self._table.by_voter
        self.advance_casts(cast for voter in voter_indexes for cast in by_voter.get(voter, ()))

    def end_cast(self, cast: Cast) -> None:
        """End `cast`, whose session has left CASTING. Its deposit is still recorded."""
        self._deadlines.discard_item(cast)
        self.perform_actions(cast, cast.end())
        self.backlog.handle_departure(cast.voter_index)

    def perform_actions(self, cast: Cast, cast_actions: list[Action]) -> None:
        """Finish an event of `cast` that has returned `cast_actions`."""
        previous_state = self._table.update_cast(cast)
        if cast.state is not previous_state:
            if cast.state is not CastState.ENDED:
                cast.session.set_state(State.CASTING)
                cast.session.wait_reason = _WAIT_REASONS[cast.state]
            if previous_state in ADMITTED:
                self._on_capacity()
        state = cast.state
        for action in cast_actions:
            self._perform_action(cast, action)
            if cast.state is CastState.ENDED and state is not CastState.ENDED:
                return

    def _perform_action(self, cast: Cast, action: Action) -> None:
        context = self._context
        match action:
            case actions.SetDeadline():
                self._deadlines.schedule_item(cast, action.due_s)
            case actions.SendFrame():
                cast.session.send_frame(action.data)
            case actions.SendMessage():
                context.runtime.send(action.server, action.message)
            case actions.ProbeServer():
                context.liveness.probe_server(action.server)
            case actions.RequestAdoption():
                request_adoption(context, action.cluster_id, cast.voter_index)
            case actions.RequestDeposit():
                self.deposit_request_count += 1
                cast.session.await_deposit()
                cast.session.send_frame(encode(action.request))
            case actions.DeferDeposit():
                self.backlog.add_deposit(cast, action.deposit)
            case actions.RecordDeposit():
                self.backlog.add_deposit(cast, action.deposit, is_urgent=True)
            case actions.SendExclusion():
                self._send_exclusion(cast, action.cluster_id, action.end_index)
            case actions.Redirect():
                cast.session.redirect(action.delay_s, action.server)
            case actions.Refuse():
                cast.session.finish(build_refusal(context, action.reason, cast.voter_index))

    def _handle_deposit_verdict(self, voter_index: int, is_valid: bool) -> None:
        for cast in list(self._table.by_voter.get(voter_index, ())):
            self.perform_actions(cast, cast.handle_deposit_verdict(is_valid))

    def _send_exclusion(self, cast: Cast, cluster_id: bytes, end_index: int) -> None:
        proven = self._context.replica.prove_entry(end_index)

        def send_frame(evidence: bytes | None) -> None:
            if cast.state is not CastState.EXCLUDING:
                return
            certificate = None if evidence is None else extract_certificate(cluster_id, evidence)
            cast.session.send_frame(encode(frames.Excluded(cluster_id, proven, certificate)))
            cast.session.set_state(State.EXCLUDED)

        entry = decode_entry(proven.payload)
        if isinstance(entry, SubtotalCommitted):
            self._evidence.fetch(entry, send_frame)
        else:
            send_frame(None)
