"""The transition tables of a gateway's sessions and casts, and the sessions' deadlines."""

import pytest

from ruvera.errors import InvariantError
from ruvera.node.gateway.cast_state import (
    CAST_TRANSITIONS,
    DEPOSIT_TRANSITIONS,
    CastState,
    DepositState,
    verify_transition,
)
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import TRANSITIONS, State
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.gateways import RawDevice, create_open


@pytest.mark.parametrize("transitions", [TRANSITIONS, CAST_TRANSITIONS, DEPOSIT_TRANSITIONS])
def test_every_state_is_reachable_and_can_end(transitions):
    first_state, *middle_states, last_state = states = list(type(next(iter(transitions))))
    reached = {first_state}
    for _ in states:
        reached = reached.union(*(transitions[state] for state in reached))
    assert reached == set(states)
    assert not transitions[last_state]
    for state in middle_states:
        verify_transition(transitions, state, last_state)


@pytest.mark.parametrize(
    ("transitions", "state", "next_state"),
    [
        (TRANSITIONS, State.CLOSED, State.CASTING),
        (TRANSITIONS, State.EXCLUDED, State.IDLE),
        (CAST_TRANSITIONS, CastState.CLUSTER, CastState.QUEUED),
        (CAST_TRANSITIONS, CastState.DEPOSITED, CastState.LOBBY),
        (DEPOSIT_TRANSITIONS, DepositState.NONE, DepositState.SUBMITTED),
    ],
)
def test_transition_outside_the_table_raises(transitions, state, next_state):
    with pytest.raises(InvariantError, match=f"from {state.name} to {next_state.name}"):
        verify_transition(transitions, state, next_state)


def test_open_page_is_visited_only_for_its_heartbeats(monkeypatch):
    visits, handle_deadline = [], Session.handle_deadline
    monkeypatch.setattr(
        Session, "handle_deadline", lambda session: (visits.append(1), handle_deadline(session))
    )
    with SimulatedElection(0, 4) as election:
        election.wait_until_open()
        page = RawDevice(election, 1, create_open(election, 0))
        election.world.run_for(100)
        assert (len(page.received), len(visits)) == (3, 3)
