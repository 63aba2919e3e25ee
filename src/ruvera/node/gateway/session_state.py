"""The states of a device's connection to a gateway, and the transitions between them."""

from enum import IntEnum, auto


class State(IntEnum):
    """What a session waits for."""

    CONNECTED = auto()  # the first frame, an Open or a Hello
    WELCOME_BARRIER = auto()  # a read barrier, since its Welcome may hold a refusal or a receipt
    IDLE = auto()  # the cast of an open page
    HELLO_BARRIER = auto()  # a read barrier, since no key verifies its join
    CASTING = auto()  # the end of its Cast
    EXCLUDED = auto()  # the Hello of the next attempt
    OUTCOME_BARRIER = auto()  # the confirmation that no recovery has dropped the cast's outcome
    CLOSED = auto()


_AFTER_HELLO = {State.HELLO_BARRIER, State.CASTING, State.OUTCOME_BARRIER, State.CLOSED}

TRANSITIONS: dict[State, set[State]] = {
    State.CONNECTED: {State.WELCOME_BARRIER, State.IDLE, *_AFTER_HELLO},
    State.WELCOME_BARRIER: {State.IDLE, *_AFTER_HELLO},
    State.IDLE: _AFTER_HELLO,
    State.HELLO_BARRIER: _AFTER_HELLO - {State.HELLO_BARRIER},
    State.CASTING: {State.EXCLUDED, State.OUTCOME_BARRIER, State.CLOSED},
    State.EXCLUDED: _AFTER_HELLO,
    State.OUTCOME_BARRIER: {State.CLOSED},
    State.CLOSED: set(),
}

# The device has sent no Hello for its current attempt.
BEFORE_HELLO = frozenset({State.CONNECTED, State.WELCOME_BARRIER, State.IDLE, State.EXCLUDED})
# Anyone can create these sessions, and each is brief, so they have a small limit of their own.
PENDING = frozenset(State) - {State.IDLE, State.CASTING, State.CLOSED}
