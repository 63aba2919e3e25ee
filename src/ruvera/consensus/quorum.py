"""Predicts from the replies to a pre-vote which kind of election a candidate can win."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from ruvera.consensus.disk_monitor import SLOW_WRITE_S
from ruvera.consensus.messages import VoterStatus
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.manifest import Manifest

# How long a server sees no working leader before it joins a cold start that lacks some servers.
COLD_START_DELAY_S = 10.0
# A leader steps down if its voters take long to catch up, so they first fetch a larger gap.
MAX_VOTER_GAP_ENTRIES = 64


def is_intact(server: VoterStatus) -> bool:
    """Return whether `server` has its data, as far as it and its operator know."""
    return server.has_data and not server.has_recovery_consent


def can_win(
    manifest: Manifest, kind: QuorumKind, candidate: VoterStatus, voters: Collection[VoterStatus]
) -> bool:
    """Return whether enough of `voters` would give `candidate` a vote of `kind` that counts."""
    supporters = [voter for voter in voters if _is_supporter(voter, kind, candidate)]
    is_unanimous = len(supporters) == manifest.server_count
    delayed = [voter for voter in supporters if voter.has_cold_start_delay_elapsed]
    match kind:
        case _ if not _is_supporter(replace(candidate, has_leader=False), kind, candidate):
            return False
        case QuorumKind.MEMBERS if candidate.is_member:
            vote_count = sum(voter.is_member for voter in supporters)
        case QuorumKind.RECOVERY if candidate.has_recovery_consent:
            # A server that began with an empty disk may have fetched the highest lock since.
            vote_count = count_recovery_votes(delayed)
        case _ if sum(voter.has_recovery_consent for voter in voters) >= manifest.quorum:
            return False
        case QuorumKind.COLD_START if _has_cold_start_data(candidate):
            vote_count = sum(map(_has_cold_start_data, supporters if is_unanimous else delayed))
        case QuorumKind.FULL_START:
            return (
                is_unanimous and sum(not item.has_data for item in voters) < manifest.disk_majority
            )
        case _:
            return False
    return vote_count >= count_required_signers(manifest, kind)


def count_recovery_votes(voters: Collection[VoterStatus]) -> int:
    """Empty directories alone may result from a wrong `--data` on every server."""
    consenting = [voter for voter in voters if voter.has_recovery_consent]
    has_data = any(voter.has_data or voter.has_old_data for voter in consenting)
    return sum(has_data or voter.may_recover_without_data for voter in consenting)


def _is_supporter(voter: VoterStatus, kind: QuorumKind, candidate: VoterStatus) -> bool:
    is_busy = voter.has_leader or voter.is_collecting_locks or voter.is_storing_vote
    if is_busy or voter.rank > candidate.rank:
        return False
    if kind is QuorumKind.MEMBERS:
        return True
    if voter.is_fetching_lock or candidate.lock_size - voter.lock_size > MAX_VOTER_GAP_ENTRIES:
        return False
    return kind is QuorumKind.RECOVERY or not voter.has_recovery_consent or is_intact(candidate)


def _has_cold_start_data(voter: VoterStatus) -> bool:
    return voter.has_data and not voter.is_initialized_late


def count_required_servers(manifest: Manifest, voters: Collection[VoterStatus]) -> int:
    """Return how many servers must be reachable for the ledger to resume by itself."""
    member_count = sum(voter.is_member for voter in voters)
    consent_count = sum(voter.has_recovery_consent for voter in voters)
    if max(member_count, consent_count) >= min(manifest.quorum, len(voters)):
        return manifest.quorum
    quorum = count_required_signers(manifest, QuorumKind.COLD_START)
    return min(quorum + len(voters) - sum(map(_has_cold_start_data, voters)), manifest.server_count)


def describe_slow_quorum(manifest: Manifest, voters: Mapping[int, VoterStatus]) -> str | None:
    """Name the servers with a slow disk if `voters` are a quorum only with them."""
    names = [manifest.servers[i].name for i, voter in sorted(voters.items()) if voter.has_slow_disk]
    if not len(voters) - len(names) < manifest.quorum <= len(voters):
        return None
    return (
        f"slow disk: the quorum needs {', '.join(names)}, whose writes take over {SLOW_WRITE_S} s; "
        "check that storage, or start the missing servers"
    )
