"""A ballot with several questions, through malicious devices and a coordinator's crash."""

from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts_or_deposits,
)
from tests.support.questions import BOUNDED


class BoundedElection(SimulatedElection):
    questions = BOUNDED


def test_every_question_is_counted_exactly_despite_faults():
    with BoundedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        for behavior in ("invalid_ballot", "bad_shares", "bad_partial_sum"):
            election.add_devices(1, behavior=behavior)
        devices = election.add_devices(40, spread_s=1)
        election.wait_until(lambda: election.get_state().open_clusters, 30, "a cluster")
        coordinator = next(iter(election.get_state().open_clusters.values())).coordinator
        election.crash_server(coordinator)
        wait_for_receipts_or_deposits(election, devices)
        election.world.hosts[coordinator].start()
        finish_election(election)
