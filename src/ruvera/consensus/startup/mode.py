"""The start-up mode of one process. It only advances, and a restart begins at REPLAYING.

The mode selects what the process fetches, waits for and answers. It grants no vote or signature:
`consensus/safety.py` decides those from its own state.
"""

from enum import Enum, auto


class StartupMode(Enum):
    """How far a process is from its stored log to membership."""

    # Loads the stored log, and answers only LockRequest.
    REPLAYING = auto()
    # Has no recovery consent. Rejoins through a leader, or else votes in a cold start.
    JOINING = auto()
    # Has recovery consent. Follows no leader until it is on the latest branch that peers offer.
    SELECTING_BRANCH = auto()
    # Has recovery consent, and may follow a leader.
    RECOVERING = auto()
    # Its Rejoined entry has committed, which ends the consent. That commit is not yet durable.
    STORING_REJOIN = auto()
    # A member that may answer clients, read barriers and mirrors.
    READY = auto()

    @property
    def has_recovery_consent(self) -> bool:
        """Whether the process has loaded its log, and its operator consents to a recovery."""
        return self in (StartupMode.SELECTING_BRANCH, StartupMode.RECOVERING)


class StartupEvent(Enum):
    """What changes the mode."""

    REPLAYED = auto()
    REPLAYED_WITH_CONSENT = auto()
    BRANCH_SELECTED = auto()
    REJOIN_COMMITTED = auto()
    REJOIN_STORED = auto()


TRANSITIONS: dict[tuple[StartupMode, StartupEvent], StartupMode] = {
    (StartupMode.REPLAYING, StartupEvent.REPLAYED): StartupMode.JOINING,
    (StartupMode.REPLAYING, StartupEvent.REPLAYED_WITH_CONSENT): StartupMode.SELECTING_BRANCH,
    (StartupMode.JOINING, StartupEvent.REJOIN_COMMITTED): StartupMode.STORING_REJOIN,
    (StartupMode.SELECTING_BRANCH, StartupEvent.BRANCH_SELECTED): StartupMode.RECOVERING,
    # The process leads the recovery, or fetches the commit without following a leader.
    (StartupMode.SELECTING_BRANCH, StartupEvent.REJOIN_COMMITTED): StartupMode.STORING_REJOIN,
    (StartupMode.RECOVERING, StartupEvent.REJOIN_COMMITTED): StartupMode.STORING_REJOIN,
    (StartupMode.STORING_REJOIN, StartupEvent.REJOIN_STORED): StartupMode.READY,
}


def get_next_mode(mode: StartupMode, event: StartupEvent) -> StartupMode:
    """Return the mode after `event`. No peer can cause the RuntimeError, which indicates a bug."""
    if (mode, event) not in TRANSITIONS:
        raise RuntimeError(f"start-up event {event.name} is invalid in mode {mode.name}")
    return TRANSITIONS[mode, event]
