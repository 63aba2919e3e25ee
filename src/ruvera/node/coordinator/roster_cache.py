"""Recent roster frames, for a successor whose predecessor reached only some of the gateways.

A device can sign Dissolve only after it has seen the roster. Without these copies, such a cluster
could neither finish nor dissolve, and all of its members would be exposed.
"""

from contextlib import suppress

from ruvera.election.limits import SPARE_MEMBER_COUNT, compute_dissolve_quorum
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardRequest, RosterCopy, RosterRequest
from ruvera.node.timing import TICKET_REFRESH_INTERVAL_S
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.roster import verify_roster_frame

# A gateway sees about 35 rosters a second at ten times the peak, each of about 25 KB.
MAX_ROSTER_COUNT = 256
MAX_ROSTER_BYTES = 64 * 1024
REQUEST_INTERVAL_S = TICKET_REFRESH_INTERVAL_S


class RosterCache:
    """Keeps the rosters that this server's gateway forwarded, and resends them for a successor."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._frames: dict[bytes, bytes] = {}
        self._verified_join_ids: dict[bytes, dict[int, bytes]] = {}
        self._request_times_s: dict[bytes, float] = {}
        context.runtime.subscribe(RosterRequest, self._handle_request)
        context.runtime.subscribe(RosterCopy, self._handle_copy)

    def add_roster(self, cluster_id: bytes, frame: bytes) -> None:
        """Keep the unverified `frame` in memory only, since a peer can put shares into it."""
        if len(frame) <= MAX_ROSTER_BYTES and cluster_id not in self._frames:
            self._frames[cluster_id] = frame
        if len(self._frames) > MAX_ROSTER_COUNT:
            oldest_id = next(iter(self._frames))
            del self._frames[oldest_id]
            self._verified_join_ids.pop(oldest_id, None)

    def send_roster(self, cluster_id: bytes, join_id: bytes, gateway: int) -> None:
        """Send the roster to a reserved member. If it is missing, request it for a later call."""
        if join_id in self._list_join_ids(cluster_id).values():
            request = ForwardRequest(cluster_id, (join_id,), self._frames[cluster_id], True)
            self._context.runtime.send(gateway, request)

    def broadcast_roster(self, cluster_id: bytes) -> None:
        """Send the roster of a cluster without reservations to its members, on any gateway."""
        context = self._context
        if join_ids := self._list_awaited_joins(cluster_id):
            request = ForwardRequest(cluster_id, join_ids, self._frames[cluster_id], True)
            context.runtime.broadcast(context.replica.live_servers, request)

    def _list_awaited_joins(self, cluster_id: bytes) -> tuple[bytes, ...]:
        """Return the join IDs of the roster's uncounted voters, if these suffice to dissolve it."""
        state, join_ids = self._context.state, self._list_join_ids(cluster_id)
        awaited_join_ids = tuple(
            join_id
            for voter, join_id in join_ids.items()
            if state.is_free(voter) or state.get_reserving_cluster(voter)
        )
        # With too few members left for a dissolve, a deal would only expose the dealer.
        required_count = compute_dissolve_quorum(len(join_ids)) + SPARE_MEMBER_COUNT
        return awaited_join_ids if len(awaited_join_ids) >= required_count else ()

    def has_join(self, cluster_id: bytes, voter: int) -> bool:
        """Return whether a valid roster has `voter`. If it is missing, request it."""
        return voter in self._list_join_ids(cluster_id)

    def get_join_ids(self, cluster_id: bytes) -> dict[int, bytes] | None:
        """Return the members' join IDs by voter index, if this server has the roster."""
        self._verify_roster(cluster_id)
        return self._verified_join_ids.get(cluster_id)

    def _list_join_ids(self, cluster_id: bytes) -> dict[int, bytes]:
        """Return the members' join IDs by voter index, or none while the roster is missing."""
        self._verify_roster(cluster_id)
        if cluster_id not in self._frames:
            self._request_roster(cluster_id)
        index_count = self._context.state.amendments.index_count
        join_ids = self._verified_join_ids.get(cluster_id, {})
        return {voter: join_id for voter, join_id in join_ids.items() if voter < index_count}

    def _verify_roster(self, cluster_id: bytes) -> None:
        """Discard the frame of `cluster_id` unless the cluster's members would accept it."""
        if cluster_id not in self._frames or cluster_id in self._verified_join_ids:
            return
        manifest = self._context.manifest
        with suppress(VerificationError):
            self._verified_join_ids[cluster_id] = {
                header.voter_index: compute_join_id(manifest.digest, header)
                for header in verify_roster_frame(manifest, cluster_id, self._frames[cluster_id])
            }
            return
        del self._frames[cluster_id]

    def _request_roster(self, cluster_id: bytes) -> None:
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        self._request_times_s = {
            key: time_s
            for key, time_s in self._request_times_s.items()
            if now_s - time_s < REQUEST_INTERVAL_S
        }
        if cluster_id not in self._request_times_s:
            self._request_times_s[cluster_id] = now_s
            context.runtime.broadcast(context.replica.live_servers, RosterRequest(cluster_id))

    def _handle_request(self, sender: int, message: RosterRequest) -> None:
        cluster_id = message.cluster_id
        if frame := self._frames.get(cluster_id):
            self._context.runtime.send(sender, RosterCopy(cluster_id, frame))

    def _handle_copy(self, _sender: int, message: RosterCopy) -> None:
        if message.cluster_id in self._request_times_s:
            self.add_roster(message.cluster_id, message.frame)
            self._verify_roster(message.cluster_id)
