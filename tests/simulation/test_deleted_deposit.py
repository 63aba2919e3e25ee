"""What a connected member is told after the ledger has deleted the deposit as unusable."""

import pytest

from ruvera.election.deposit_entries import DepositsChecked, sign_trustee_entry
from ruvera.election.entries import encode_entry


@pytest.fixture
def grace_s():
    return 10


@pytest.mark.parametrize("has_grace_ended", [False, True])
def test_cast_ends_as_deposited_only_if_the_deposit_was_recorded_again(
    standing_election, has_grace_ended
):
    election = standing_election
    for trustee in election.trustees:
        trustee.crash()
    [device] = election.add_devices(1)
    election.wait_until(lambda: device.deposit_s, 10, "proof")
    # These keep the election from closing after the grace.
    election.wait_for_devices(election.add_leaving_devices(10, spread_s=1, rtt_ms=70.0))
    if has_grace_ended:
        election.schedule_close()
        election.wait_until(lambda: election.get_state().grace_ended_index, 150, "end of grace")
    for index, identity in enumerate(election.configuration.trustee_identities[:2]):
        checks = DepositsChecked(index, b"", unusable=(0,))
        entry = sign_trustee_entry(election.manifest, identity.signing_key, checks)
        election.world.hosts[0].program.context.replica.submit(encode_entry(entry))
    election.wait_until(lambda: device.result, 300, "result")
    state = election.get_state()
    assert state.deposits.recorded_count == (11 if has_grace_ended else 12)
    assert state.has_deposit(device.row.voter_index) != has_grace_ended
    assert device.result.reason == ("no_receipt" if has_grace_ended else "deposited")
