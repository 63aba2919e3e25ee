"""With two of four trustees lost, the election closes only with consent, after ten minutes."""

import pytest

from ruvera.election.deposit_entries import compute_abandonment_digest
from ruvera.ledger.state import Phase
from ruvera.node.deposits.abandonment import MIN_STALL_S, record_abandonment_consent
from tests.simulation.harness.violations import ViolationError
from tests.support.elections import OFFICER_KEY

DEPOSIT_COUNT = 11


@pytest.fixture
def election(standing_election):
    """An election whose grace has just ended, with deposits that no set can take."""
    election = standing_election
    for trustee in election.trustees[:2]:
        trustee.crash()
    election.schedule_close(40)
    election.wait_for_devices(election.add_leaving_devices(DEPOSIT_COUNT, 30, leave_after_s=5))
    election.wait_until(lambda: election.get_state().grace_ended_index, 150, "the grace's end")
    return election


def assert_not_abandoned(election, duration_s):
    with pytest.raises(ViolationError, match="no abandonment within"):
        election.wait_until(
            lambda: election.get_state().deposits.is_abandoned, duration_s, "abandonment"
        )
    assert election.get_state().phase is Phase.OPEN


def assert_result_without_deposits(election):
    election.wait_until(lambda: election.get_state().phase is Phase.DECRYPTED, 60, "the result")
    reasons = [item.reason for item in election.get_state().deposits.list_uncounted()]
    assert reasons == ["abandoned"] * DEPOSIT_COUNT


def test_consent_of_the_officer_suffices_on_two_followers(election):
    digest = compute_abandonment_digest(election.manifest.digest, b"")
    followers = [
        node for node in election.list_honest_nodes() if not node.context.replica.is_leader
    ]
    for node in followers[: election.manifest.fault_limit + 1]:
        node.deposits.abandonment.accept_officer_signature(OFFICER_KEY.sign(digest))
    assert_not_abandoned(election, MIN_STALL_S - 5)
    assert_result_without_deposits(election)


def test_consent_of_the_operators_needs_a_quorum(election):
    for host in election.world.hosts[: election.manifest.quorum - 1]:
        election.crash_server(host.index)
        record_abandonment_consent(host.disk, True)
        host.start()
    assert_not_abandoned(election, MIN_STALL_S + 60)
    election.world.hosts[-1].program.deposits.abandonment.has_consent = True
    assert_result_without_deposits(election)
