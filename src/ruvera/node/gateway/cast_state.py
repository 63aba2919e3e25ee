"""The states of a cast and of its deposit, and the transitions between them."""

from collections.abc import Mapping, Set
from enum import Enum, IntEnum, auto
from typing import TypeVar

from ruvera.errors import InvariantError

StateT = TypeVar("StateT", bound=Enum)


class CastState(IntEnum):
    """What a cast waits for."""

    NEW = auto()  # the scheduler's decision
    QUEUED = auto()  # the gateway's capacity, or the end of an outage
    VERIFYING = auto()  # the job that verifies its join
    LOBBY = auto()  # a seat
    CLUSTER = auto()  # the end of the cluster that seats or reserves the voter
    EXCLUDING = auto()  # the evidence of a cluster that has ended without the voter
    DEPOSITED = auto()  # a set, since the ledger has a deposit and the cast can get no seat
    ENDED = auto()


class DepositState(IntEnum):
    """What the deposit of a cast waits for. It runs beside the queue, ticket or seat."""

    INACTIVE = auto()  # the end of the outage for which the cast is queued
    NONE = auto()  # the device's timer, or a reason for a request
    REQUESTED = auto()  # the device's Deposit
    RECEIVED = auto()  # its verification, which the backlog may defer
    SUBMITTED = auto()  # the holders and the ledger
    PROVEN = auto()  # a subtotal


_AFTER_QUEUE = {CastState.LOBBY, CastState.CLUSTER, CastState.DEPOSITED, CastState.ENDED}

CAST_TRANSITIONS: dict[CastState, set[CastState]] = {
    CastState.NEW: {CastState.QUEUED, CastState.VERIFYING, *_AFTER_QUEUE},
    CastState.QUEUED: {CastState.VERIFYING, *_AFTER_QUEUE},
    CastState.VERIFYING: {CastState.LOBBY, CastState.CLUSTER, CastState.ENDED},
    CastState.LOBBY: {CastState.CLUSTER, CastState.DEPOSITED, CastState.ENDED},
    # A reserved voter whose device has no roster returns to the lobby if the cluster fails.
    CastState.CLUSTER: {CastState.LOBBY, CastState.EXCLUDING, CastState.ENDED},
    CastState.EXCLUDING: {CastState.ENDED},
    CastState.DEPOSITED: {CastState.ENDED},
    CastState.ENDED: set(),
}

# A second Deposit answers a request that has followed or crossed the first.
# PROVEN follows once the ledger has a deposit of the voter, whichever device or gateway made it.
DEPOSIT_TRANSITIONS: dict[DepositState, set[DepositState]] = {
    DepositState.INACTIVE: {DepositState.NONE},
    DepositState.NONE: {DepositState.REQUESTED, DepositState.RECEIVED, DepositState.PROVEN},
    DepositState.REQUESTED: {DepositState.RECEIVED, DepositState.PROVEN},
    DepositState.RECEIVED: {DepositState.RECEIVED, DepositState.SUBMITTED, DepositState.PROVEN},
    DepositState.SUBMITTED: {DepositState.RECEIVED, DepositState.PROVEN},
    DepositState.PROVEN: set(),
}

# These count toward the concurrency limit.
ADMITTED = frozenset({CastState.VERIFYING, CastState.LOBBY, CastState.CLUSTER, CastState.EXCLUDING})


def verify_transition(
    transitions: Mapping[StateT, Set[StateT]], state: StateT, next_state: StateT
) -> None:
    """Raise InvariantError unless `next_state` may follow `state` in `transitions`."""
    if next_state not in transitions[state]:
        raise InvariantError(
            f"{type(state).__name__} cannot change from {state.name} to {next_state.name}"
        )
