"""Tells the operator why no cold start or recovery succeeds."""

from collections.abc import Mapping

from ruvera.consensus.messages import VoterStatus
from ruvera.consensus.quorum import COLD_START_DELAY_S, count_recovery_votes, count_required_servers
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.manifest import Manifest


def describe_missing_quorum(
    manifest: Manifest,
    statuses: Mapping[int, VoterStatus],
    refusal: str | None = None,
    branches: str | None = None,
) -> str:
    """Say why the servers that replied have no leader, and what the operator must do.

    `refusal` is the reason if they are enough for a cold start. `branches` lists the copies of the
    ledger if a mirror has shown one.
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
    if len(consenting) >= manifest.quorum > count_recovery_votes(voters):
        names = [
            manifest.servers[index].name
            for index, voter in sorted(statuses.items())
            if voter.has_data or voter.has_old_data
        ]
        if branches is not None and not names:
            return (
                "recovery needs a choice: all servers that consent began with an empty data "
                "directory, and no copy has the last commit that their key directories prove. "
                f"Start a server or a mirror that has it, or keep one of these. {branches}"
            )
        remedy = " or ".join(names) or (
            "a server that has its ledger, or else on a restored backup of a data directory, or "
            f"start a mirror. If that does not help, {manifest.quorum} operators can discard the "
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
