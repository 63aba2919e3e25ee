"""A quorum of operators obtains the result after a recovery without the officer's key."""

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.officer_waiver import record_waiver_consent
from tests.node.lifecycle_deployment import LifecycleDeployment

SERVER_COUNT, QUORUM = 8, 5
CLOSE_S = 100


@pytest.fixture
def deployment():
    deployment = LifecycleDeployment(SERVER_COUNT, close_s=CLOSE_S)
    deployment.wait_for_phase(Phase.OPEN)
    deployment.count_ballots(range(10), yes_count=3)
    deployment.world.run_for(5)
    for host in deployment.hosts[QUORUM:]:
        host.crash()
    return deployment


def recover_quorum(deployment, waiver_count):
    for host in deployment.hosts[:QUORUM]:
        host.crash()
        record_waiver_consent(host.disk, host.index < waiver_count)
        record_recovery_consent(host.disk, deployment.election.manifest, are_trustees_waived=True)
        host.start()


def test_waiver_waits_for_the_closing_time(deployment):
    recover_quorum(deployment, QUORUM)
    deployment.world.run_for(CLOSE_S / 2)
    assert deployment.wait_for_leader().state.is_grace_blocked
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=2 * CLOSE_S)
    assert deployment.get_distinct_counts() == {(7, 3)}


def test_waiver_needs_a_quorums_consent_in_the_latest_recovery(deployment):
    recover_quorum(deployment, QUORUM)
    deployment.world.run_for(CLOSE_S / 2)
    recover_quorum(deployment, QUORUM - 1)
    deployment.world.run_for(2 * CLOSE_S)
    assert deployment.wait_for_leader().state.is_grace_blocked

    recover_quorum(deployment, QUORUM)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=2 * CLOSE_S)
    assert deployment.get_distinct_counts() == {(7, 3)}


def test_voting_does_not_resume_without_the_officers_key(deployment):
    """The limit K15."""
    recover_quorum(deployment, QUORUM)
    deployment.world.run_for(CLOSE_S / 2)
    assert deployment.wait_for_leader().state.unconfirmed_recovery is not None
