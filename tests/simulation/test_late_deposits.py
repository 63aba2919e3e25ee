"""A gateway records a deposit that crosses the end of its cast (K571)."""

from unittest.mock import patch

import pytest

from ruvera.node.gateway.session_state import State
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.timing import DEVICE_TIMEOUT_S
from ruvera.protocol import frames
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.gateways import RawDevice
from tests.simulation.harness.observers import record_messages
from tests.support.deposit_ballots import create_test_deposit

VOTER_INDEX = 100
GATEWAY = 1


@pytest.fixture
def election(standing_election):
    standing_election.fill_reserve()
    record_messages(standing_election, SubmitTickets, should_drop=lambda _: True)
    return standing_election


@pytest.fixture
def close_socket():
    with patch.object(DeviceSocket, "close_server_side") as mock:
        yield mock


def connect_device(election, wait_s=2.2):
    """Return a casting device and its session."""
    device = RawDevice(election, GATEWAY, election.create_hello(VOTER_INDEX))
    election.world.run_for(wait_s)
    return device, device._socket._session


def create_deposit(election, voter_index=VOTER_INDEX):
    key = election.fetch_election_key()
    return create_test_deposit(election.configuration, key, voter_index, is_exclusive=False)


@pytest.mark.parametrize(
    "end_cast",
    [lambda session: session.redirect(), lambda session: session.set_state(State.EXCLUDED)],
    ids=["redirect", "exclusion"],
)
def test_deposit_that_crosses_the_end_of_its_cast_is_recorded(election, end_cast):
    device, session = connect_device(election)
    end_cast(session)
    device.send_frame(create_deposit(election))
    election.wait_until(lambda: election.get_state().has_deposit(VOTER_INDEX), 3, "deposit")


def test_late_deposit_of_another_voter_is_ignored(election):
    (device, session), voter_index = connect_device(election), VOTER_INDEX + 1
    session.redirect()
    device.send_frame(create_deposit(election, voter_index))
    election.world.run_for(5)
    assert not election.get_state().has_deposit(voter_index)


def test_late_deposit_does_not_replace_a_held_one(election):
    load = election.world.hosts[GATEWAY].program.gateway.load
    load.event_loop_lag_s = 0.05
    first_device, _ = connect_device(election)
    first_device._socket._session.redirect()
    second_device, second_session = connect_device(election)
    second_device.send_frame(create_deposit(election))
    second_session.redirect()
    first_device.send_frame(create_deposit(election, VOTER_INDEX + 1))
    load.event_loop_lag_s = 0.0
    election.wait_until(lambda: election.get_state().has_deposit(VOTER_INDEX), 3, "deposit")


@pytest.mark.parametrize("event", ["deposit", "malformed_frame", "timeout"])
def test_redirected_connection_is_closed_once_no_deposit_is_awaited(election, close_socket, event):
    device, session = connect_device(election)
    session.redirect()
    device.send_frame(frames.Present())
    assert close_socket.call_count == 0
    if event == "deposit":
        device.send_frame(create_deposit(election))
    elif event == "malformed_frame":
        session.handle_frame(b"\xc1")
    else:
        election.world.run_for(DEVICE_TIMEOUT_S + 0.1)
    assert close_socket.call_count == 1
    election.world.run_for(DEVICE_TIMEOUT_S + 0.1)
    assert close_socket.call_count == 1
