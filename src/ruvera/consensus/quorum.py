"""Predicts from the replies to a pre-vote which kind of election a candidate can win."""

from collections.abc import Collection, Mapping

from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.messages import VoterStatus
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.manifest import Manifest

# How long a server sees no working leader before it joins a cold start that lacks some servers.
COLD_START_DELAY_S = 10.0


def can_win(
    manifest: Manifest, kind: QuorumKind, candidate: VoterStatus, voters: Collection[VoterStatus]
) -> bool:
    """Return whether enough of `voters` would give `candidate` a vote of `kind` that counts."""
    supporters = [
        voter
        for voter in voters
        if not (voter.has_leader or voter.is_collecting_locks or voter.is_storing_vote)
        and voter.rank <= candidate.rank
    ]
    is_unanimous = len(supporters) == manifest.server_count
    delayed = [voter for voter in supporters if voter.has_cold_start_delay_elapsed]
    match kind:
        case _ if candidate.is_collecting_locks or candidate.is_storing_vote:
            return False
        case QuorumKind.MEMBERS if candidate.is_member:
            vote_count = sum(voter.is_member for voter in supporters)
        case QuorumKind.COLD_START if candidate.has_data:
            vote_count = sum(voter.has_data for voter in (supporters if is_unanimous else delayed))
        case QuorumKind.FULL_START:
            return is_unanimous and sum(not item.has_data for item in voters) < manifest.majority
        case QuorumKind.RECOVERY if candidate.has_recovery_consent:
            # A server that began with an empty disk may have fetched the highest lock since.
            consenting = [voter for voter in delayed if voter.has_recovery_consent]
            vote_count = len(consenting) if any(voter.has_data for voter in consenting) else 0
        case _:
            return False
    return vote_count >= count_required_signers(manifest, kind)


def count_required_servers(manifest: Manifest, voters: Collection[VoterStatus]) -> int:
    """Return how many servers must be reachable for the ledger to resume by itself."""
    if sum(voter.is_member for voter in voters) >= min(manifest.quorum, len(voters)):
        return manifest.quorum
    quorum = count_required_signers(manifest, QuorumKind.COLD_START)
    return min(quorum + sum(not voter.has_data for voter in voters), manifest.server_count)


def describe_slow_quorum(manifest: Manifest, voters: Mapping[int, VoterStatus]) -> str | None:
    """Name the servers with a slow disk if `voters` are a quorum only with them."""
    names = [manifest.servers[i].name for i, voter in sorted(voters.items()) if voter.has_slow_disk]
    if not len(voters) - len(names) < manifest.quorum <= len(voters):
        return None
    return (
        f"slow disk: the quorum needs {', '.join(names)}, whose writes take over {SLOW_WRITE_S} s; "
        "check that storage, or start the missing servers"
    )


def describe_missing_quorum(manifest: Manifest, voters: Collection[VoterStatus]) -> str:
    """Say why the servers that replied have no leader, and what the operator must do."""
    server_count = manifest.server_count
    quorum = count_required_signers(manifest, QuorumKind.COLD_START)
    data_count = sum(voter.has_data for voter in voters)
    member_count = sum(voter.is_member for voter in voters)
    # Members that stay without a leader may include malicious ones, which withhold their votes.
    if member_count < len(voters) and any(voter.has_cold_start_delay_elapsed for voter in voters):
        member_count -= manifest.fault_limit
    if not voters or member_count >= manifest.quorum:
        return "no leader is reachable; if this lasts, check the network between the servers"
    if len(voters) < manifest.quorum:
        return (
            f"no quorum: {len(voters)} of {server_count} servers are reachable and "
            f"{manifest.quorum} are required; start the others or repair the network"
        )
    if consent_count := sum(voter.has_recovery_consent for voter in voters):
        return (
            f"recovery needs the consent of {manifest.quorum} servers, one with the most "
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
