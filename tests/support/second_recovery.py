"""Recognizes a recovery that only some of the consenting servers have completed."""

from tests.support.replicas import ReplicaCluster


class SecondRecoveryError(Exception):
    """The honest servers cannot resume without another consent."""


def check_remaining_consent(cluster: ReplicaCluster) -> None:
    """Raise if under a quorum have rejoined, and each other honest server is empty and consents."""
    states = [server.replica._context.safety for server in cluster.list_honest_servers()]
    omitted = [state for state in states if not state.is_member]
    member_count = len(states) - len(omitted)
    if 0 < member_count < cluster.manifest.quorum and all(
        state.has_recovery_consent and not state.has_data for state in omitted
    ):
        raise SecondRecoveryError(f"{member_count} members, and {len(omitted)} omitted servers")
