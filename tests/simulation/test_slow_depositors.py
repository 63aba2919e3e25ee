"""In light traffic, a slow device deposits early enough for a proof within 3 s (K572)."""

import pytest


@pytest.mark.parametrize("rtt_ms", [70.0, 400.0, 500.0, 700.0])
def test_lone_member_has_a_proof_within_three_seconds(election, rtt_ms):
    [device] = election.add_devices(1, rtt_ms=rtt_ms, reading_s=5)
    election.wait_until(lambda: device.deposit_s, 15, "proof")
    assert device.deposit_s - device.row.arrival_s <= 3
