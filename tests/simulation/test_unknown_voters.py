"""Anyone can name a voter index beyond the roll, without a code."""

import pytest
from msgspec.structs import replace

from ruvera.protocol.frames import PROTOCOL_VERSION, Open, RefusalReason, Refused, Welcome
from tests.simulation.harness.election import ROLL_SIZE
from tests.simulation.harness.scenarios import send_hello

pytestmark = pytest.mark.parametrize("voter_index", [ROLL_SIZE, 2**31 - 1])


def test_open_gets_a_welcome_without_a_key(election, voter_index):
    frame = Open(PROTOCOL_VERSION, election.manifest.digest, voter_index)
    received_frames = send_hello(election, 1, frame)
    election.world.run_for(2)
    assert [item.voter_key for item in received_frames if isinstance(item, Welcome)] == [None]


def test_hello_is_refused_as_a_wrong_code(election, voter_index):
    hello = election.create_hello(0)
    join = replace(hello.join, header=replace(hello.join.header, voter_index=voter_index))
    received_frames = send_hello(election, 1, replace(hello, join=join))
    election.world.run_for(2)
    assert received_frames[-1] == Refused(RefusalReason.WRONG_CODE)
