"""The indexes of a gateway's sessions. Each follows from the sessions' states."""

from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.admitted_casts import AdmittedCasts
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_deposits import CastDeposits
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import ADMITTED, CASTING, PENDING, State


class SessionTable:
    """Removes a session from each index that its new state does not belong to.

    `pending`, `deposited` and `casts` are in order of arrival.
    """

    def __init__(
        self,
        idle: IdleSessions,
        queue: AdmissionQueue,
        admitted: AdmittedCasts,
        deposits: CastDeposits,
    ) -> None:
        self.pending: dict[Session, None] = {}
        self.deposited: dict[Session, None] = {}
        self.casts: dict[Session, Cast] = {}
        self.casts_by_voter: dict[int, list[Cast]] = {}
        self.idle = idle
        self.queue = queue
        self.admitted = admitted
        self.deposits = deposits

    def __len__(self) -> int:
        return len(self.pending) + len(self.idle) + len(self.casts)

    def add_cast(self, cast: Cast, state: State) -> None:
        """Index `cast`, and put its session into `state`, which is one of CASTING."""
        if cast.session not in self.casts:
            self.casts[cast.session] = cast
            self.casts_by_voter.setdefault(cast.voter_index, []).append(cast)
        cast.session.set_state(state)
        if state is State.QUEUED:
            self.queue.add_cast(cast)
            return
        self.deposits.add_cast(cast)
        if state in ADMITTED:
            self.admitted.add_cast(cast)

    def handle_transition(self, session: Session, previous_state: State) -> None:
        """Update the indexes after `session` has left `previous_state`."""
        state = session.state
        if state in PENDING:
            self.pending[session] = None
        elif previous_state in PENDING:
            del self.pending[session]
        if state is State.DEPOSITED:
            self.deposited[session] = None
        if previous_state is State.DEPOSITED:
            del self.deposited[session]
        elif previous_state is State.IDLE:
            self.idle.discard_session(session)
        elif previous_state is State.QUEUED:
            self.queue.discard_cast(self.casts[session])
        elif previous_state in ADMITTED and state not in ADMITTED:
            self.admitted.remove_cast(self.casts[session])
        if previous_state in CASTING and state not in CASTING:
            cast = self.casts.pop(session)
            self.deposits.remove_cast(cast)
            self.casts_by_voter[cast.voter_index].remove(cast)
            if not self.casts_by_voter[cast.voter_index]:
                del self.casts_by_voter[cast.voter_index]
