"""The exchange of arrivals between servers, and the work that a large log causes."""

from contextlib import suppress
from itertools import product
from unittest.mock import patch

import pytest

from ruvera.ledger.state import ElectionState
from ruvera.node import arrival_log
from ruvera.node.admission import UndecidedError
from ruvera.node.arrival_log import Arrival, ArrivalCursor, ArrivalSyncReply, ArrivalSyncRequest
from ruvera.protocol.device import Device
from ruvera.protocol.frames import decode_device_frame
from tests.simulation.election import SimulatedElection


def test_leader_forwards_arrivals_from_a_reply_of_an_earlier_term() -> None:
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        election.schedule_close(delay_s=10)
        election.world.run_for(1)
        nodes, leader = election.world.list_programs(), election.find_leader()
        sender = nodes[leader - 1].context
        cursor = ArrivalCursor(sender.replica.term - 1, 0, 0)
        sender.runtime.send(leader, ArrivalSyncReply(cursor, 0, (Arrival(7, 70),), True))
        election.world.run_for(2)
        assert all(7 in node.arrivals for node in nodes)


@pytest.mark.parametrize("emulated_server_count", [5, 200, 1000])
@pytest.mark.parametrize("close_delay_s", [5.0, 5.3, 5.6, 5.9, 6.2])
def test_no_server_refuses_a_voter_whose_arrival_is_still_propagating(
    monkeypatch: pytest.MonkeyPatch, emulated_server_count: int, close_delay_s: float
) -> None:
    scale_factor = emulated_server_count / 5
    for name in ("SYNC_INTERVAL_PER_SERVER_S", "SEND_DELAY_PER_SERVER_S"):
        monkeypatch.setattr(arrival_log, name, scale_factor * getattr(arrival_log, name))
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        election.world.run_for(10)
        election.schedule_close(close_delay_s)
        election.world.run_for(close_delay_s - 0.01)
        nodes, election_key = election.world.list_programs(), election.fetch_election_key()
        for node, credential in zip(nodes, election.configuration.credentials, strict=False):
            device = Device(election.manifest, election_key, credential, None, election.rng)
            device.cast(0)
            node.voting_period.record_arrival(decode_device_frame(device.build_hello(70)))
        for _ in range(500):
            election.world.run_for(0.05)
            if election.get_state().closed_index is not None:
                break
            for node, voter_index in product(nodes, range(len(nodes))):
                with suppress(UndecidedError):
                    node.voting_period.verify_admission(voter_index)


def test_last_lobby_does_not_look_up_every_missing_voter_on_each_tick() -> None:
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        election.schedule_close(delay_s=5)
        election.add_devices(12, rtt_ms=70)
        leader = election.find_leader()
        sender = election.world.list_programs()[leader - 1].context
        arrivals = tuple(Arrival(voter_index, 4000) for voter_index in range(24, 1024))
        cursor = ArrivalCursor(sender.replica.term, 0, 0)
        sender.runtime.send(leader, ArrivalSyncRequest(cursor, arrivals))
        election.world.run_for(4)
        election.crash_server(sender.runtime.server_index)
        election.world.run_for(15)
        original = ElectionState.get_receipt_index
        with patch.object(
            ElectionState, "get_receipt_index", autospec=True, side_effect=original
        ) as get_receipt_index:
            election.world.run_for(1)
        assert election.get_state().ballot_count == 0
        assert election.get_state().closed_index is None
        assert get_receipt_index.call_count < len(arrivals)
