"""The states of a device's session on a gateway, and the transitions between them."""

from enum import IntEnum, auto

from ruvera.errors import InvariantError


class State(IntEnum):
    """What a session waits for."""

    CONNECTED = auto()  # the first frame, an Open or a Hello
    WELCOME_BARRIER = auto()  # a read barrier, since its Welcome may hold a refusal or a receipt
    IDLE = auto()  # the cast of an open page
    HELLO_BARRIER = auto()  # a read barrier, since no key verifies its join
    QUEUED = auto()  # the gateway's capacity, or the end of an outage
    LOBBY = auto()  # a seat
    CLUSTER = auto()  # the end of the cluster that seats or reserves the voter
    EXCLUDING = auto()  # the evidence of a cluster that has ended without the voter
    EXCLUDED = auto()  # the Hello of the next attempt
    DEPOSITED = auto()  # a set, since the ledger has a deposit and the cast can get no seat
    OUTCOME_BARRIER = auto()  # the confirmation that no recovery has dropped the cast's outcome
    CLOSED = auto()


_AFTER_HELLO = {
    State.HELLO_BARRIER,
    State.QUEUED,
    State.LOBBY,
    State.CLUSTER,
    State.DEPOSITED,
    State.OUTCOME_BARRIER,
}

# Every state but CLOSED may also be followed by CLOSED.
TRANSITIONS: dict[State, set[State]] = {
    State.CONNECTED: {State.WELCOME_BARRIER, State.IDLE, *_AFTER_HELLO},
    State.WELCOME_BARRIER: {State.IDLE, *_AFTER_HELLO},
    State.IDLE: _AFTER_HELLO,
    State.HELLO_BARRIER: _AFTER_HELLO - {State.HELLO_BARRIER},
    State.QUEUED: {State.LOBBY, State.CLUSTER, State.DEPOSITED, State.OUTCOME_BARRIER},
    State.LOBBY: {State.CLUSTER, State.DEPOSITED, State.OUTCOME_BARRIER},
    # A reserved voter whose device has no roster returns to the lobby if the cluster fails.
    State.CLUSTER: {State.LOBBY, State.EXCLUDING, State.OUTCOME_BARRIER},
    State.EXCLUDING: {State.EXCLUDED, State.OUTCOME_BARRIER},
    State.EXCLUDED: _AFTER_HELLO,
    State.DEPOSITED: {State.OUTCOME_BARRIER},
    State.OUTCOME_BARRIER: set(),
    State.CLOSED: set(),
}

# The device has sent no Hello for its current attempt.
BEFORE_HELLO = frozenset({State.CONNECTED, State.WELCOME_BARRIER, State.IDLE, State.EXCLUDED})
# Anyone can create these sessions, and each is brief, so they have a small limit of their own.
PENDING = frozenset(
    {
        State.CONNECTED,
        State.WELCOME_BARRIER,
        State.HELLO_BARRIER,
        State.EXCLUDED,
        State.OUTCOME_BARRIER,
    }
)
# These count toward the concurrency limit.
ADMITTED = frozenset({State.LOBBY, State.CLUSTER, State.EXCLUDING})
# These have an authenticated join.
CASTING = ADMITTED | {State.QUEUED, State.DEPOSITED}


def verify_transition(state: State, next_state: State) -> None:
    """Raise InvariantError unless a session may change from `state` to `next_state`."""
    is_closing = next_state is State.CLOSED and state is not State.CLOSED
    if not is_closing and next_state not in TRANSITIONS[state]:
        raise InvariantError(f"a session cannot change from {state.name} to {next_state.name}")
