"""Builds a server's status, with the conditions that need an operator."""

from collections.abc import Iterable, Iterator
from math import inf

from msgspec.structs import replace

from ruvera.api.responses import (
    MIN_REFRESH_INTERVAL_S,
    ROLLBACK_CODE,
    CancellationStatus,
    Condition,
    RegionStatus,
    ServerStatus,
    StatusResponse,
)
from ruvera.election.limits import compute_opening_quorum
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.state import Phase
from ruvera.node.node import TallyNode
from ruvera.server.announcements import Announcement
from ruvera.server.deposit_status import build_deposit_status
from ruvera.text.count_format import format_count

CERTIFICATE_WARNING_DAYS = 14
MAX_REFRESHES_PER_S = 30
MAX_REFRESH_INTERVAL_S = 600.0
_CERTIFICATE_DEFECTS = {
    "missing": "is missing; restart with --browser-certificate and --browser-key",
    "untrusted": "is self-signed, incomplete or from an authority that this machine does not "
    "trust; install a publicly trusted one with its full chain and send SIGHUP",
    "wrong_name": "lacks the name in the manifest's browser_url; replace it and send SIGHUP",
}


class RefreshSchedule:
    """Assigns status pages the times of their next requests, at most MAX_REFRESHES_PER_S."""

    def __init__(self) -> None:
        self._last_assigned_s = -inf

    def assign_delay_s(self, now_s: float) -> float:
        """Return how long the reader of a response at `now_s` should wait."""
        delay_s = self._last_assigned_s + 1 / MAX_REFRESHES_PER_S - now_s
        delay_s = min(max(delay_s, MIN_REFRESH_INTERVAL_S), MAX_REFRESH_INTERVAL_S)
        self._last_assigned_s = now_s + delay_s
        return delay_s


class StatusBuilder:
    """The one source of /v1/status, /readyz and the corresponding metrics."""

    def __init__(self, node: TallyNode, announcements: dict[int, Announcement]) -> None:
        self._node = node
        self._context = node.context
        self._announcements = announcements

    def build_status(self) -> StatusResponse:
        """Return the status. Ledger data is withheld until the server has caught up."""
        context = self._context
        manifest, replica = context.manifest, context.replica
        servers = self._list_servers()
        own_status = servers[context.runtime.server_index]
        blockers = list(self._find_blockers(own_status))
        status = StatusResponse(
            server_index=own_status.index,
            manifest_digest=manifest.digest.hex(),
            time_s=context.runtime.get_wall_time_s(),
            opens_at_s=manifest.opens_at_s,
            closes_at_s=manifest.closes_at_s,
            is_ready=replica.is_ready,
            phase=None,
            ballot_count=None,
            roll_size=manifest.roll_size,
            ledger_size=None,
            term=replica.term,
            leader_index=replica.leader_index,
            server_count=manifest.server_count,
            live_server_count=sum(server.is_live for server in servers),
            majority=manifest.decryption_threshold,
            quorum=manifest.quorum,
            has_quorum=replica.is_live,
            regions=list(self._group_by_region(servers)),
            blockers=[blocker.message for blocker in blockers],
            blocker_details=blockers,
            warnings=list(self._find_warnings(servers)),
            version=own_status.version,
            election_time_s=self._node.clock.get_time_s(),
            grace_s=manifest.grace_s,
            queued_device_count=self._node.gateway.queued_count,
            wait_reasons=list(self._find_wait_reasons()),
        )
        return self._add_ledger_fields(status) if replica.is_ready else status

    def _add_ledger_fields(self, status: StatusResponse) -> StatusResponse:
        state, clock = self._context.state, self._node.clock
        request, approval_count = state.decisions.request, len(state.decisions.approvers)
        return replace(
            status,
            closes_at_s=state.closes_at_s,
            period=clock.period.value,
            remaining_grace_s=clock.get_remaining_grace_s(),
            grace_ended_at_s=state.grace_ended_at_s,
            max_grace_end_s=state.max_grace_end_s,
            grace_ballot_count=state.grace_ballot_count,
            electorate_size=state.amendments.member_count,
            amendment_counts={kind.value: count for kind, count in state.amendments.counts.items()},
            is_officer_waived=state.is_officer_waived,
            recovery_count=len(state.recoveries),
            rollback_count=len(state.rollbacks),
            deposits=build_deposit_status(
                state, self._node.deposits.monitor.list_awaited_trustees()
            ),
            awaited_key_trustees=list_awaited_key_trustees(state),
            paper=state.report_paper(),
            cancellation=CancellationStatus(request.reason, approval_count) if request else None,
            phase=state.phase.value,
            ballot_count=state.ballot_count,
            ledger_size=self._context.replica.committed_size,
            good_key_share_count=len(state.confirmed_servers),
        )

    def _find_wait_reasons(self) -> Iterator[str]:
        if self._node.gateway.queued_count:
            yield "queued"
        if reason := self._node.lobby.wait_reason:
            yield reason.value

    def _list_servers(self) -> list[ServerStatus]:
        replica, now_s = self._context.replica, self._context.runtime.get_wall_time_s()
        # Without a quorum, the lists are those of a past leader.
        live_indexes = set(replica.live_servers if replica.is_live else ())
        slow_indexes = {*replica.lagging_servers, *self._context.liveness.slow_servers}
        lagging_indexes = slow_indexes if replica.is_live else set()
        suspended_indexes = self._context.state.suspended_servers if replica.is_ready else ()
        servers = []
        for index, server in enumerate(self._context.manifest.servers):
            status = ServerStatus(
                index,
                server.name,
                index in live_indexes,
                index in lagging_indexes,
                is_suspended=index in suspended_indexes,
            )
            if announcement := self._announcements.get(index):
                expires_at_s = announcement.certificate_expires_at_s
                starts_at_s = announcement.certificate_starts_at_s
                status = replace(
                    status,
                    version=announcement.version,
                    certificate_defect=announcement.certificate_defect,
                    certificate_expires_at_s=expires_at_s,
                    is_certificate_expired=expires_at_s is not None and expires_at_s <= now_s,
                    is_certificate_not_yet_valid=starts_at_s is not None and now_s < starts_at_s,
                )
            servers.append(status)
        return servers

    def _group_by_region(self, servers: list[ServerStatus]) -> Iterator[RegionStatus]:
        manifest = self._context.manifest
        for region, name in enumerate(manifest.region_names):
            members = [item for item in servers if manifest.servers[item.index].region == region]
            yield RegionStatus(name, len(members), sum(item.is_live for item in members), members)

    def _find_blockers(self, own_status: ServerStatus) -> Iterator[Condition]:
        for message in self._node.describe_blockers():
            code, required_server_count = self._classify_blocker()
            yield Condition(code, message, required_server_count)
        yield from _find_invalid_certificates([own_status])

    def _classify_blocker(self) -> tuple[str, int | None]:
        manifest, replica = self._context.manifest, self._context.replica
        if not replica.is_live:
            has_quorum = len(replica.live_servers) >= manifest.quorum
            if replica.is_replaying or (replica.leader_index is not None and has_quorum):
                return "catching_up", None
            return "no_majority", replica.required_server_count
        if self._context.state.is_awaiting_recovery:
            return ROLLBACK_CODE, manifest.quorum
        if self._context.state.unconfirmed_recovery is not None:
            return "awaiting_officer", None
        if self._context.state.is_awaiting_paper and self._context.state.is_online_total_final:
            return "awaiting_paper", None
        match self._context.state.phase:
            case Phase.KEY_GENERATION:
                return "key_generation", max(compute_opening_quorum(manifest), manifest.quorum)
            case Phase.OPEN:
                return "closing", manifest.quorum
            case _:
                return "decryption", manifest.quorum

    def _find_warnings(self, servers: list[ServerStatus]) -> Iterator[Condition]:
        quorum = self._context.manifest.quorum
        live_count = sum(server.is_live for server in servers)
        if 0 < live_count <= quorum and not self._context.state.is_finished:
            message = f"{live_count} servers are live and {quorum} are required, so restart none"
            yield Condition("no_margin", message, quorum)
        if live_count and (uncertainty_s := self._node.clock.get_uncertainty_s()):
            error = f"up to {uncertainty_s:.0f} s later" if uncertainty_s < inf else "other"
            message = (
                "the time is unknown, since no majority of all clocks is known to agree: it may be "
                f"{error} than election_time_s; correct the clocks, or start the stopped servers"
            )
            yield Condition("time_unknown", message)
        if suspended := [server for server in servers if server.is_suspended]:
            message = (
                f"{_join_names(suspended)}: suspended as lobby and coordinator after failed "
                "clusters; this ends as other clusters commit, so check the logs only if it lasts"
            )
            yield Condition("suspended_servers", message)
        if lagging := [server for server in servers if server.is_lagging]:
            message = f"{_join_names(lagging)}: acknowledgements are late; check disk and network"
            yield Condition("lagging_servers", message)
        missing_counts = [
            announcement.missing_evidence_count
            for index, announcement in self._announcements.items()
            if servers[index].is_live and index != self._context.runtime.server_index
        ]
        # Several holders miss the same subtotal, so their counts cannot be added.
        if count := max([len(self._node.evidence_repair.missing_clusters), *missing_counts]):
            message = (
                f"no server has sent the evidence of at least {format_count(count, 'subtotal')}; "
                "start a mirror, or the servers that are down with their disks"
            )
            yield Condition("evidence_missing", message)
        yield from self._node.deposits.monitor.find_warnings()
        yield from self._find_certificate_warnings([item for item in servers if item.is_live])

    def _find_certificate_warnings(self, servers: list[ServerStatus]) -> Iterator[Condition]:
        runtime = self._context.runtime
        threshold_s = runtime.get_wall_time_s() + CERTIFICATE_WARNING_DAYS * 86_400
        yield from _find_invalid_certificates(
            [server for server in servers if server.index != runtime.server_index]
        )
        if expiring := [
            server
            for server in servers
            if (server.certificate_expires_at_s or inf) <= threshold_s
            and not server.is_certificate_expired
        ]:
            problem = f"expires within {CERTIFICATE_WARNING_DAYS} days; renew it and send SIGHUP"
            yield _build_certificate_condition("certificate_expiring", expiring, problem)


def _find_invalid_certificates(servers: list[ServerStatus]) -> Iterator[Condition]:
    if expired := [server for server in servers if server.is_certificate_expired]:
        problem = "has expired; renew it and send SIGHUP"
        yield _build_certificate_condition("certificate_expired", expired, problem)
    if premature := [server for server in servers if server.is_certificate_not_yet_valid]:
        problem = "is not yet valid; check the clock, or install a valid one and send SIGHUP"
        yield _build_certificate_condition("certificate_not_yet_valid", premature, problem)
    for defect, problem in _CERTIFICATE_DEFECTS.items():
        if affected := [server for server in servers if server.certificate_defect == defect]:
            yield _build_certificate_condition(f"certificate_{defect}", affected, problem)


def _build_certificate_condition(code: str, servers: list[ServerStatus], problem: str) -> Condition:
    message = f"{_join_names(servers)}: the browser certificate {problem}"
    return Condition(code, message)


def _join_names(servers: Iterable[ServerStatus]) -> str:
    return ", ".join(server.name for server in servers)
