"""An overload proof counts only in the cast that has made its join."""

from random import Random

import pytest

from ruvera.protocol.device import Device
from ruvera.protocol.frames import OverloadProven, decode_device_frame
from ruvera.protocol.reserve_proof import Claim, pack_join_keys
from ruvera.serialization import encode
from tests.support.clusters import create_open_ledger, sign_reserve


@pytest.mark.parametrize("is_resumed", [False, True])
def test_replayed_proof_of_a_reused_join_justifies_no_wait(is_resumed):
    ledger = create_open_ledger()
    credential = ledger.election.credentials[0]
    device = Device(ledger.manifest, ledger.state.election_key, credential, None, Random(0))
    device.wall_clock = lambda: ledger.manifest.opens_at_s
    device.cast(0)
    headers = [decode_device_frame(device.build_hello(0)).join.header]
    proof = sign_reserve(ledger.election, headers, claim=Claim.OVERLOAD)
    frame = encode(OverloadProven(pack_join_keys(headers), proof))
    assert device.get_proven_wait_s() <= 0
    device.handle_frame(frame)
    assert 0 < device.get_proven_wait_s() <= 2 / 3 * ledger.manifest.grace_s
    device.cast(None if is_resumed else 0)
    device.handle_frame(frame)
    assert device.get_proven_wait_s() <= 0
