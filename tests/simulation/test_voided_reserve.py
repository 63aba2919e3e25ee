"""Members of the reserve who give one trustee an invalid share."""

import pytest

from ruvera.election.deposit_entries import DepositVoided
from ruvera.election.limits import RESERVE_SIZE
from ruvera.protocol.deposit import create_deposit
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.observers import list_entries

L25 = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="L25: three voids end the reserve"
)


@pytest.mark.parametrize("void_count", [2, pytest.param(3, marks=L25)])
def test_proven_deposits_are_counted_after_voids(standing_election, monkeypatch, void_count):
    def create_invalid_deposit(manifest, join, signing_key, commitments, shares, *arguments):
        if join.header.voter_index < void_count:
            shares = [*shares[:-1], shares[0]]
        return create_deposit(manifest, join, signing_key, commitments, shares, *arguments)

    election = standing_election
    monkeypatch.setattr("ruvera.protocol.depositor.create_deposit", create_invalid_deposit)
    late_trustee = election.trustees[-1]
    late_trustee.crash()
    # The monitors expect no count of a member with a malicious behavior.
    devices = election.add_leaving_devices(void_count, rtt_ms=70, behavior="bad_partial_sum")
    for member_count in (RESERVE_SIZE - void_count, 5):
        devices += election.add_leaving_devices(member_count, rtt_ms=70)
        election.wait_for_devices(devices)
    assert all(device.deposit_s for device in devices)
    late_trustee.start()
    election.wait_until(
        lambda: len(list_entries(election, DepositVoided)) == void_count, 30, "voids"
    )
    finish_election(election)
    state = election.get_state()
    voters = [device.row.voter_index for device in devices[void_count:]]
    if uncounted_voters := [item for item in voters if state.get_receipt_index(item) is None]:
        pytest.fail(f"the honest depositors {uncounted_voters} are not counted")
