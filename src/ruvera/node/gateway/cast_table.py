"""The indexes of a gateway's casts. Each follows from the casts' own states."""

from typing import NamedTuple, TypeVar

from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_state import ADMITTED, CastState
from ruvera.node.gateway.session import Session

KeyT = TypeVar("KeyT")


class _IndexedState(NamedTuple):
    state: CastState = CastState.NEW
    cluster_id: bytes | None = None


_NOT_INDEXED = _IndexedState()


class CastTable:
    """Has each cast that is neither NEW nor ENDED. `admitted` is by join ID.

    `by_session` and `deposited` are in order of arrival.
    """

    def __init__(self) -> None:
        self.by_session: dict[Session, Cast] = {}
        self.by_voter: dict[int, list[Cast]] = {}
        self.by_cluster: dict[bytes, list[Cast]] = {}
        self.queue = AdmissionQueue()
        self.admitted: dict[bytes, Cast] = {}
        self.deposited: dict[Cast, None] = {}
        self._indexed_states: dict[Cast, _IndexedState] = {}

    def __len__(self) -> int:
        return len(self.by_session)

    def update_cast(self, cast: Cast) -> CastState:
        """Index `cast` by its current state, and return its state at the previous call."""
        previous, state = self._indexed_states.get(cast, _NOT_INDEXED), cast.state
        if previous == (state, cast.cluster_id):
            return state
        self._indexed_states[cast] = _IndexedState(state, cast.cluster_id)
        if previous.cluster_id != cast.cluster_id:
            if previous.cluster_id is not None:
                _remove_from_group(self.by_cluster, previous.cluster_id, cast)
            if cast.cluster_id is not None:
                self.by_cluster.setdefault(cast.cluster_id, []).append(cast)
        if previous.state is not state and not (previous.state in ADMITTED and state in ADMITTED):
            self._leave_state(cast, previous.state)
            self._enter_state(cast, state)
        return previous.state

    def _leave_state(self, cast: Cast, state: CastState) -> None:
        if state is CastState.NEW:
            self.by_session[cast.session] = cast
            self.by_voter.setdefault(cast.voter_index, []).append(cast)
        elif state is CastState.QUEUED:
            self.queue.discard_cast(cast)
        elif state is CastState.DEPOSITED:
            del self.deposited[cast]
        else:
            del self.admitted[cast.join_id]

    def _enter_state(self, cast: Cast, state: CastState) -> None:
        if state is CastState.ENDED:
            del self.by_session[cast.session], self._indexed_states[cast]
            _remove_from_group(self.by_voter, cast.voter_index, cast)
        elif state is CastState.QUEUED:
            self.queue.add_cast(cast)
        elif state is CastState.DEPOSITED:
            self.deposited[cast] = None
        else:
            self.admitted[cast.join_id] = cast


def _remove_from_group(groups: dict[KeyT, list[Cast]], key: KeyT, cast: Cast) -> None:
    groups[key].remove(cast)
    if not groups[key]:
        del groups[key]
