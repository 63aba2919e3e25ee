"""A malicious leader ends the consent of three honest servers, and omits the empty fourth."""

import pytest

from ruvera.consensus.messages import PreVoteRequest
from ruvera.consensus.startup.mode import StartupMode
from ruvera.election.checkpoint import QuorumKind
from tests.support.replicas import start_cluster
from tests.support.second_recovery import SecondRecoveryError, check_remaining_consent

EMPTY, MALICIOUS = 0, 1
HONEST = [0, 2, 3, 4]


def run_partial_start(kind):
    """Return a cluster whose malicious server led a start of `kind`, and then stopped."""
    cluster = start_cluster(5)
    cluster.commit_payloads(3)
    cluster.wait_until_converged()
    cluster.crash_servers(cluster.indexes)
    cluster.hosts[EMPTY].wipe_disk()

    def filter_message(sender, receiver, message):
        is_honest_campaign = isinstance(message, PreVoteRequest) and sender != MALICIOUS
        return {sender, receiver} != {EMPTY, MALICIOUS} and not is_honest_campaign

    cluster.world.message_filters.append(filter_message)
    # MALICIOUS runs the honest code, which attempts a cold start only if it hears three consents.
    cluster.recover_servers(cluster.indexes if kind is QuorumKind.RECOVERY else HONEST)
    cluster.start_servers([MALICIOUS] if kind is QuorumKind.COLD_START else [])
    cluster.world.run_until(lambda: all(cluster.get_replica(i).is_ready for i in (2, 3, 4)), 60)
    assert cluster.get_context(2).safety.view.kind is kind
    assert cluster.get_context(EMPTY).mode.has_recovery_consent
    cluster.crash_servers([MALICIOUS])
    cluster.world.message_filters.remove(filter_message)
    return cluster


@pytest.mark.xfail(
    strict=True,
    raises=SecondRecoveryError,
    reason="K25: a rejoin ends a server's consent, even if the leader omitted an empty server",
)
def test_malicious_cold_start_forces_no_second_consent():
    """test_proved_commits.py has the same expected failure for a recovery."""
    cluster = run_partial_start(QuorumKind.COLD_START)
    cluster.world.run_for(120)
    check_remaining_consent(cluster)
    cluster.wait_until_converged()


@pytest.mark.parametrize("kind", [QuorumKind.COLD_START, QuorumKind.RECOVERY])
def test_second_recovery_without_the_malicious_server_keeps_every_commit(kind):
    cluster = run_partial_start(kind)
    cluster.recover_servers(HONEST)
    cluster.wait_until_converged(60)
    cluster.commit_payloads()
    assert cluster.get_context(EMPTY).mode is StartupMode.READY
