"""The transition table of a gateway's session, and the deadlines that replace polling."""

import pytest

from ruvera.errors import InvariantError
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import TRANSITIONS, State, verify_transition
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.gateways import RawDevice, create_open


def test_every_state_is_reachable_and_can_close():
    reached = {State.CONNECTED, State.CLOSED}
    for _ in State:
        reached = reached.union(*(TRANSITIONS[state] for state in reached))
    assert reached == set(State)
    for state in set(State) - {State.CLOSED}:
        verify_transition(state, State.CLOSED)


@pytest.mark.parametrize(
    ("state", "next_state"),
    [(State.CLOSED, State.LOBBY), (State.CLUSTER, State.QUEUED), (State.EXCLUDED, State.IDLE)],
)
def test_transition_outside_the_table_raises(state, next_state):
    with pytest.raises(InvariantError, match=f"from {state.name} to {next_state.name}"):
        verify_transition(state, next_state)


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
