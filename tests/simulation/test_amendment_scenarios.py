"""Amendments that race with joins and with the grace."""

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.protocol.outcome import Outcome
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts_or_deposits
from tests.simulation.harness.scenarios import NEW_PUBLIC_KEY, submit_amendment


@pytest.mark.parametrize(
    ("kind", "gateway_keeps_cast"),
    [(AmendmentKind.REVOKE, False), (AmendmentKind.REISSUE, False), (AmendmentKind.REISSUE, True)],
)
def test_either_the_amendment_or_the_ballot_under_the_old_code_takes_effect(
    monkeypatch, kind, gateway_keeps_cast
):
    if gateway_keeps_cast:
        # No entry is an instance of this class, so gateways ignore every amendment's commit.
        monkeypatch.setattr("ruvera.node.gateway.ledger_events.Amended", type("Unused", (), {}))
    public_key = NEW_PUBLIC_KEY if kind is AmendmentKind.REISSUE else b""
    outcomes = set()
    with SimulatedElection(seed=1, server_count=5) as election:
        election.wait_until_open()
        for step in range(3, 16):
            devices = election.add_devices(1, rtt_ms=19) + election.add_devices(39, rtt_ms=20)
            election.world.run_for(0.002 * step**2)
            voter_index = devices[0].row.voter_index
            submit_amendment(election, kind, voter_index=voter_index, public_key=public_key)
            election.wait_for_devices(devices)
            election.world.run_for(1)
            state = election.get_state()
            is_amended = bool(state.amendments.get_history(voter_index))
            assert (state.get_receipt_index(voter_index) is None) == is_amended
            assert devices[0].result.outcome is (
                Outcome.REJECTED if is_amended else Outcome.RECEIPT
            )
            assert all(device.has_receipt for device in devices[1:])
            assert {len(device.commitment_digests) for device in devices[1:]} == {1}
            outcomes.add(is_amended)
    assert outcomes == {True, False}


def test_extension_in_the_grace_reopens_voting():
    with SimulatedElection(seed=1, server_count=5, grace_s=30) as election:
        election.wait_until_open()
        election.schedule_close()
        election.wait_until(lambda: election.get_state().grace_started_index, 20, "grace")
        closes_at_s = int(election.manifest.closes_at_s) + 200
        submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
        election.world.run_for(60)
        devices = election.add_devices(25)
        wait_for_receipts_or_deposits(election, devices)
        deposit_count = len(election.get_state().deposits.pending)
        election.wait_until(lambda: election.get_state().counts, 300, "result")
        state = election.get_state()
        assert (state.ballot_count, state.grace_ballot_count) == (RESERVE_SIZE + 25, deposit_count)
        assert state.grace_ended_at_s >= closes_at_s + 30
