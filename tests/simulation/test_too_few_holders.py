"""The ledger is live only with a malicious server, which stores no deposit."""

import pytest

from ruvera.node.deposits.messages import UploadAttested
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection

GRACE_S = 30


class UncountedVoterError(Exception):
    """A member who cast in time and stayed was told that voting has closed."""


@pytest.mark.parametrize(
    "is_withheld",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=UncountedVoterError,
                reason="K436: the grace runs while too few servers store deposits",
            ),
        ),
    ],
)
def test_member_who_casts_in_a_bare_quorum_at_the_close_is_counted(is_withheld):
    with SimulatedElection(seed=0, server_count=8, grace_s=GRACE_S) as election:
        world = election.world
        election.wait_until_open()
        followers = [index for index in range(8) if index != election.find_leader()]
        absent_servers, malicious_server = followers[: 8 - election.manifest.quorum], followers[-1]
        for index in absent_servers:
            election.crash_server(index)
        world.message_filters.append(
            lambda sender, _, item: (
                not (is_withheld and sender == malicious_server and type(item) is UploadAttested)
            )
        )
        world.run_for(5)
        election.schedule_close(5)
        (device,) = election.add_devices(1, rtt_ms=70.0)
        world.run_for(3 * GRACE_S)
        for index in absent_servers:
            world.hosts[index].start()
        election.wait_until(lambda: election.get_state().counts, 200, "result")
        election.wait_for_devices([device])
        if device.result.reason == "closed" and device.deposit_s is None:
            raise UncountedVoterError
        assert device.has_receipt and election.get_state().ballot_count == RESERVE_SIZE + 1
