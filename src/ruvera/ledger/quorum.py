"""The rules by which a set of replies elects a candidate."""

from collections.abc import Collection

from ruvera.election.manifest import Manifest
from ruvera.ledger.messages import VoterStatus

# How long a server is without a leader before it joins a cold start that lacks some servers.
COLD_START_DELAY_S = 10.0


def compute_cold_start_quorum(server_count: int) -> int:
    """Return three quarters of `server_count`, rounded up."""
    return (3 * server_count + 3) // 4


def has_member_quorum(
    manifest: Manifest, candidate: VoterStatus, voters: Collection[VoterStatus]
) -> bool:
    """Return whether a majority of all servers are members that may vote for `candidate`."""
    vote_count = sum(
        voter.is_member and not voter.has_leader and voter.log_position <= candidate.log_position
        for voter in voters
    )
    return candidate.is_member and vote_count >= manifest.majority


def has_cold_start_quorum(
    manifest: Manifest, candidate: VoterStatus, voters: Collection[VoterStatus]
) -> bool:
    """Return whether `voters`, members or not, may restart the ledger from `candidate`'s log.

    Any one voter may be the last with a committed entry, so a more advanced log is a veto.
    """
    if any(voter.log_position > candidate.log_position for voter in voters):
        return False
    available = [voter for voter in voters if not voter.has_leader]
    if len(available) == manifest.server_count:
        return sum(not voter.has_data for voter in available) < manifest.majority
    vote_count = sum(voter.has_data and voter.has_cold_start_delay_elapsed for voter in available)
    return vote_count >= compute_cold_start_quorum(manifest.server_count)


def describe_missing_quorum(manifest: Manifest, voters: Collection[VoterStatus]) -> str:
    """Say why the servers that replied have no leader, and what the operator must do."""
    server_count = manifest.server_count
    quorum = compute_cold_start_quorum(server_count)
    data_count = sum(voter.has_data for voter in voters)
    if not voters or sum(voter.is_member for voter in voters) >= manifest.majority:
        return "no leader is reachable; if this lasts, check the network between the servers"
    if len(voters) < manifest.majority:
        return (
            f"no majority: {len(voters)} of {server_count} servers are reachable and "
            f"{manifest.majority} are required; start the others or repair the network"
        )
    if len(voters) - data_count >= manifest.majority:
        return (
            f"cold start refused: {len(voters) - data_count} of {server_count} servers have an "
            "empty data directory. For a new election, stop them, delete those directories and "
            "run `ruvera init` on each; otherwise restore their disks"
        )
    if data_count >= quorum or len(voters) == server_count:
        return (
            f"cold start: {len(voters)} of {server_count} servers are reachable; the ledger "
            f"resumes once all are, or after {COLD_START_DELAY_S:.0f} s"
        )
    return (
        f"cold start needs all {server_count} servers, or {quorum} with data; {len(voters)} are "
        f"reachable, {data_count} with data. Start the others or repair the network"
    )
