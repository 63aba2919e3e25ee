"""A quorum of operators obtains the result after a recovery without the officer's key."""

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.officer_waiver import record_waiver_consent
from tests.node.ceremony import Ceremony

SERVER_COUNT, QUORUM = 8, 5
CLOSE_S = 100


@pytest.fixture
def ceremony():
    ceremony = Ceremony(SERVER_COUNT, close_s=CLOSE_S)
    ceremony.wait_for_phase(Phase.OPEN)
    ceremony.count_ballots(range(10), yes_count=3)
    ceremony.world.run_for(5)
    for host in ceremony.hosts[QUORUM:]:
        host.crash()
    return ceremony


def recover_quorum(ceremony, waiver_count):
    for host in ceremony.hosts[:QUORUM]:
        host.crash()
        record_waiver_consent(host.disk, host.index < waiver_count)
        record_recovery_consent(host.disk, ceremony.election.manifest, are_trustees_waived=True)
        host.start()


def test_waiver_waits_for_the_closing_time(ceremony):
    recover_quorum(ceremony, QUORUM)
    ceremony.world.run_for(CLOSE_S / 2)
    assert ceremony.wait_for_leader().state.is_grace_blocked
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=2 * CLOSE_S)
    assert ceremony.get_distinct_counts() == {(7, 3)}


def test_waiver_needs_a_quorums_consent_in_the_latest_recovery(ceremony):
    recover_quorum(ceremony, QUORUM)
    ceremony.world.run_for(CLOSE_S / 2)
    recover_quorum(ceremony, QUORUM - 1)
    ceremony.world.run_for(2 * CLOSE_S)
    assert ceremony.wait_for_leader().state.is_grace_blocked

    recover_quorum(ceremony, QUORUM)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=2 * CLOSE_S)
    assert ceremony.get_distinct_counts() == {(7, 3)}


def test_voting_does_not_resume_without_the_officers_key(ceremony):
    """The limit K15."""
    recover_quorum(ceremony, QUORUM)
    ceremony.world.run_for(CLOSE_S / 2)
    assert ceremony.wait_for_leader().state.unconfirmed_recovery is not None
