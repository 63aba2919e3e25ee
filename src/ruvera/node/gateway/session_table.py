"""The indexes of a gateway's sessions. Each follows from the sessions' states."""

from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.gateway.idle_sessions import IdleSessions
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import PENDING, State


class SessionTable:
    """Each session is in one of `pending`, `idle` and `casts`, in order of arrival."""

    def __init__(self, idle: IdleSessions, casts: CastTable) -> None:
        self.pending: dict[Session, None] = {}
        self.idle = idle
        self.casts = casts

    def __len__(self) -> int:
        return len(self.pending) + len(self.idle) + len(self.casts)

    def handle_transition(self, session: Session, previous_state: State) -> None:
        """Update `pending` and `idle` after `session` has left `previous_state`."""
        if session.state in PENDING:
            self.pending[session] = None
        elif previous_state in PENDING:
            del self.pending[session]
        if previous_state is State.IDLE:
            self.idle.discard_session(session)
