"""K882: an upload's backoff must not outlast the grace that an outage has left."""

import pytest

from ruvera.node.deposits.messages import StoreDeposits
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.outages import end_outage, start_outage


@pytest.mark.parametrize("grace_s", [10])
@pytest.mark.parametrize("outage_s", [21, 23, 25, 27])
def test_deposit_whose_upload_an_outage_interrupts_is_counted(election, outage_s):
    election.schedule_close(1)
    uploads = record_messages(election, StoreDeposits, should_drop=lambda _: True)
    drop_uploads = election.world.message_filters[-1]
    election.add_devices(1, rtt_ms=70.0, leave_after_s=4)
    election.world.run_for(6)
    assert uploads
    start_outage(election, "partition")
    election.world.run_for(outage_s)
    election.world.message_filters.remove(drop_uploads)
    end_outage(election)
    election.wait_until(lambda: election.get_state().counts, 200, "result")
    assert election.get_state().ballot_count == RESERVE_SIZE + 1
