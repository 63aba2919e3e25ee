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
            vote_count = _count_recovery_votes(delayed)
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


def _count_recovery_votes(voters: Collection[VoterStatus]) -> int:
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


def describe_missing_quorum(
    manifest: Manifest, statuses: Mapping[int, VoterStatus], refusal: str | None = None
) -> str:
    """Say why the servers that replied have no leader, and what the operator must do.

    `refusal` is the reason if they are enough for a cold start.
    """
    server_count, voters = manifest.server_count, statuses.values()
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
            f"{count_required_servers(manifest, voters)} are required; start the others or repair "
            "the network"
        )
    consenting = [voter for voter in voters if voter.has_recovery_consent]
    if len(consenting) >= manifest.quorum > _count_recovery_votes(voters):
        names = [
            manifest.servers[index].name
            for index, voter in sorted(statuses.items())
            if voter.has_data or voter.has_old_data
        ]
        remedy = " or ".join(names) or (
            "a server that has its ledger, or else on a restored backup of a data directory, or "
            f"start a mirror. If that does not help, {manifest.quorum} operators can give up the "
            "ballots that no mirror has, with "
            "`ruvera recover --discard-unavailable-commits`"
        )
        return (
            f"recovery needs the consent of a server with data, but all {len(consenting)} that "
            f"consent began with an empty data directory. Run `ruvera recover` also on {remedy}"
        )
    if len(consenting) >= manifest.quorum:
        return (
            f"recovery: {len(consenting)} servers consent, and wait for at least "
            f"{COLD_START_DELAY_S:.0f} s for a more advanced log. If this lasts for minutes, a "
            "server withholds its vote or its log"
        )
    if consent_count := len(consenting):
        return (
            f"recovery needs the consent of {manifest.quorum} servers, one with the most "
            f"advanced log among them; {consent_count} of the {len(voters)} reachable servers "
            "have run `ruvera recover`"
        )
    old_count = sum(voter.has_old_data for voter in voters)
    if old_count and len(voters) - data_count >= manifest.disk_majority:
        return (
            f"cold start refused: only {data_count} of the {len(voters)} reachable servers have "
            f"their latest data, and {old_count} run on a backup or a copy, which may lack "
            "receipted ballots. Start them on their own latest data directories; if those are "
            "lost, see `ruvera recover`"
        )
    if len(voters) - data_count >= manifest.disk_majority:
        return (
            f"cold start refused: {len(voters) - data_count} of {server_count} servers have an "
            "empty data directory. For a new election, stop them, move those directories aside and "
            "run `ruvera init` on each. Otherwise start them on their own latest data directories; "
            "if those are lost, see `ruvera recover`"
        )
    late_count = sum(voter.has_data and voter.is_initialized_late for voter in voters)
    if late_count and data_count - late_count < quorum and len(voters) < server_count:
        return (
            f"cold start needs all {server_count} servers, and {len(voters)} are reachable: "
            f"{late_count} ran `ruvera init` twice or after voting opened, so the others may hold "
            "ballots. Start the others or repair the network; if they are lost, see "
            "`ruvera recover`"
        )
    if data_count >= quorum or len(voters) == server_count:
        return refusal or (
            f"cold start: {len(voters)} of {server_count} servers are reachable; the ledger "
            f"resumes once all are, or after {COLD_START_DELAY_S:.0f} s. If this lasts for "
            "minutes, a server withholds its vote or its log; see `ruvera recover`"
        )
    backups = f" and {old_count} with a backup or a copy" if old_count else ""
    return (
        f"cold start needs all {server_count} servers, or {quorum} with data; {len(voters)} are "
        f"reachable, {data_count} with data{backups}. Start the others or repair the network; if "
        "they are lost, see `ruvera recover`"
    )
