"""The rules by which a set of replies elects a candidate."""

from collections.abc import Collection

from ruvera.consensus.messages import ElectionKind, VoterStatus
from ruvera.election.manifest import Manifest

# How long a server sees no working leader before it joins a cold start that lacks some servers.
COLD_START_DELAY_S = 10.0


def compute_required_votes(manifest: Manifest, kind: ElectionKind) -> int:
    """Return a majority, or for a cold start three quarters of all servers, rounded up."""
    if kind is ElectionKind.COLD_START:
        return (3 * manifest.server_count + 3) // 4
    return manifest.majority


def has_quorum(
    manifest: Manifest, kind: ElectionKind, candidate: VoterStatus, voters: Collection[VoterStatus]
) -> bool:
    """Return whether enough of `voters` support `candidate`. The caller checks for vetoes."""
    supporters = [
        voter
        for voter in voters
        if not voter.has_leader and voter.log_position <= candidate.log_position
    ]
    if kind is ElectionKind.COLD_START and len(supporters) == manifest.server_count:
        return sum(not voter.has_data for voter in supporters) < manifest.majority
    delayed = [voter for voter in supporters if voter.has_cold_start_delay_elapsed]
    match kind:
        case ElectionKind.MEMBERS if candidate.is_member:
            vote_count = sum(voter.is_member for voter in supporters)
        case ElectionKind.COLD_START:
            vote_count = sum(voter.has_data for voter in delayed)
        case ElectionKind.RECOVERY if candidate.has_recovery_consent and candidate.has_data:
            vote_count = sum(voter.has_recovery_consent for voter in delayed)
        case _:
            return False
    return vote_count >= compute_required_votes(manifest, kind)


def count_required_servers(manifest: Manifest, voters: Collection[VoterStatus]) -> int:
    """Return how many servers must be reachable for the ledger to resume by itself."""
    if sum(voter.is_member for voter in voters) >= min(manifest.majority, len(voters)):
        return manifest.majority
    quorum = compute_required_votes(manifest, ElectionKind.COLD_START)
    return min(quorum + sum(not voter.has_data for voter in voters), manifest.server_count)


def describe_missing_quorum(manifest: Manifest, voters: Collection[VoterStatus]) -> str:
    """Say why the servers that replied have no leader, and what the operator must do."""
    server_count = manifest.server_count
    quorum = compute_required_votes(manifest, ElectionKind.COLD_START)
    data_count = sum(voter.has_data for voter in voters)
    if not voters or sum(voter.is_member for voter in voters) >= manifest.majority:
        return "no leader is reachable; if this lasts, check the network between the servers"
    if len(voters) < manifest.majority:
        return (
            f"no majority: {len(voters)} of {server_count} servers are reachable and "
            f"{manifest.majority} are required; start the others or repair the network"
        )
    if consent_count := sum(voter.has_recovery_consent for voter in voters):
        return (
            f"recovery needs the consent of {manifest.majority} servers, one with the most "
            f"advanced log among them; {consent_count} of the {len(voters)} reachable servers "
            "have run `ruvera recover`"
        )
    if len(voters) - data_count >= manifest.majority:
        return (
            f"cold start refused: {len(voters) - data_count} of {server_count} servers have an "
            "empty data directory. For a new election, stop them, delete those directories and "
            "run `ruvera init` on each; otherwise restore their disks, or see `ruvera recover`"
        )
    if data_count >= quorum or len(voters) == server_count:
        return (
            f"cold start: {len(voters)} of {server_count} servers are reachable; the ledger "
            f"resumes once all are, or after {COLD_START_DELAY_S:.0f} s. If this lasts for "
            "minutes, a server withholds its vote or its log; see `ruvera recover`"
        )
    return (
        f"cold start needs all {server_count} servers, or {quorum} with data; {len(voters)} are "
        f"reachable, {data_count} with data. Start the others or repair the network; if they are "
        "lost, see `ruvera recover`"
    )
