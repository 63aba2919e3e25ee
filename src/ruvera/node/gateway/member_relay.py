"""The part of a Cast that connects it to whichever server coordinates its cluster."""

from collections.abc import Sequence

from ruvera.crypto.signing import SIGNATURE_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AttachMember, ForwardReply, ForwardRequest
from ruvera.node.gateway.actions import Action, ProbeServer, RequestAdoption, SendMessage
from ruvera.node.gateway.arrival import Arrival
from ruvera.node.live_clock import LiveClock
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S
from ruvera.protocol.frames import (
    DeclineRequest,
    Poll,
    Roster,
    decode_server_frame,
)
from ruvera.protocol.roster import derive_cluster
from ruvera.serialization import encode

# A takeover attaches at once. This only repairs lost messages, and exceeds most steps of a round.
ATTACH_INTERVAL_S = 1.5 * PEER_TIMEOUT_S
# A coordinator can fail between sending the roster and committing ClusterOpened. This long after
# the deal, with and without a live coordinator, a gateway adopts the cluster to dissolve it.
ADOPTION_TIMEOUT_S = 0.75 * DEVICE_TIMEOUT_S
# Twice the usual time of a commit.
ORPHAN_ADOPTION_TIMEOUT_S = PEER_TIMEOUT_S / 2


class MemberRelay:
    """Forwards frames, follows takeovers, and repairs lost messages by attaching again."""

    def __init__(
        self,
        context: NodeContext,
        clock: LiveClock,
        cast: Arrival,
        deposit_digests: Sequence[bytes],
        actions: list[Action],
    ) -> None:
        self.voter_index = cast.voter_index
        self.join_id = cast.join_id
        self.cluster_id = cast.hello.cluster_id
        self._header = cast.hello.join.header
        # A gateway verifies the signature only if the voter has another cast.
        self._gateway_signature = cast.hello.gateway_signature[:SIGNATURE_SIZE]
        self._context = context
        self._clock = clock
        self._deposit_digests = deposit_digests
        self._actions = actions
        self.coordinator: int | None = None
        # One for each server, which could otherwise occupy the device.
        self._declined_clusters: dict[int, bytes] = {}
        self._last_request = b""
        self._poll: bytes | None = None
        self._last_reply: bytes | None = None
        self._last_request_s = self._last_contact_s = now_s = clock.get_time_s()
        self._unknown_since_s = now_s - cast.hello.seated_ms / 1000

    def build_poll(self) -> bytes | None:
        """Return a Poll for a member that has changed its gateway, often with its coordinator.

        The answer is then ready when a successor takes over. A Poll changes nothing on a device.
        """
        if self.cluster_id is None or self._context.state.get_cluster_end_index(self.cluster_id):
            return None
        self._last_request = self._poll = encode(Poll(self.cluster_id))
        return self._poll

    def accept_request(self, sender: int, message: ForwardRequest) -> bool:
        """Return whether the device should get `message`. A repeated request is answered here."""
        if not self._may_coordinate(sender, message.cluster_id):
            return False
        now_s = self._clock.get_time_s()
        if self.cluster_id is None and message.is_roster:
            self.cluster_id, self._unknown_since_s = message.cluster_id, now_s
        if self.cluster_id != message.cluster_id:
            return False
        self.coordinator = sender
        self._last_request_s = self._last_contact_s = now_s
        if message.frame != self._last_request:
            self._last_request, self._last_reply = message.frame, None
            return True
        self.repeat_reply()
        return False

    def build_decline_request(self, sender: int, message: ForwardRequest) -> bytes | None:
        """Return a DeclineRequest if `message` is a second roster of this join."""
        if (
            not message.is_roster
            or self.cluster_id in (None, message.cluster_id)
            or sender in self._declined_clusters
        ):
            return None
        self._declined_clusters[sender] = message.cluster_id
        if not isinstance(roster := decode_server_frame(message.frame), Roster):
            return None
        headers = [member.header for member in roster.members]
        cluster = derive_cluster(self._context.manifest, roster.nonce, headers)
        is_valid = cluster.cluster_id == message.cluster_id and self._header in headers
        return encode(DeclineRequest(cluster.keys)) if is_valid else None

    def forward_decline(self, cluster_id: bytes, frame: bytes) -> None:
        """Pass the device's `frame` to the server that has sent the second roster `cluster_id`."""
        for server, declined_id in self._declined_clusters.items():
            if declined_id == cluster_id:
                self._actions.append(SendMessage(server, ForwardReply(self.voter_index, frame)))

    def forward_reply(self, frame: bytes) -> None:
        """Pass the device's `frame` to the coordinator."""
        self._last_reply = frame
        if self.coordinator is not None:
            message = ForwardReply(self.voter_index, frame, tuple(self._deposit_digests))
            self._actions.append(SendMessage(self.coordinator, message))

    def repeat_reply(self) -> None:
        """Pass the device's answer to the latest request again, if there is one."""
        if self._last_reply is not None:
            self.forward_reply(self._last_reply)

    def follow_cluster(self, cluster_id: bytes, now_s: float) -> float:
        """Keep this member attached to the coordinator of `cluster_id`, which has not ended.

        Return the time until the next call, unless the ledger or the live servers change first.
        """
        context = self._context
        delay_s = interval_s = context.loads.extend_timeout_s(ATTACH_INTERVAL_S)
        is_due = now_s - self._last_contact_s >= interval_s
        if cluster := context.state.open_clusters.get(cluster_id):
            is_due |= cluster.coordinator != self.coordinator
            self.coordinator = cluster.coordinator
        else:
            delay_s = self._adopt_if_overdue(cluster_id, now_s)
        if self.coordinator is None:
            return delay_s
        if is_due:
            self._last_contact_s = now_s
            has_roster = self.cluster_id is not None
            message = AttachMember(
                cluster_id,
                self.voter_index,
                self.join_id,
                has_roster,
                self._header,
                self._gateway_signature,
            )
            self._actions.append(SendMessage(self.coordinator, message))
            if self._last_request == self._poll:
                self.repeat_reply()
            self._actions.append(ProbeServer(self.coordinator))
        return min(delay_s, self._last_contact_s + interval_s - now_s)

    def is_cut_off(self, now_s: float) -> bool:
        """Return whether the link to the coordinator is broken, and no other route has worked."""
        is_unreachable = self.coordinator in self._context.liveness.unreachable_servers
        return is_unreachable and now_s - self._last_request_s >= DEVICE_TIMEOUT_S

    def _may_coordinate(self, sender: int, cluster_id: bytes) -> bool:
        """Trust the ledger's coordinator or, before ClusterOpened, the roster's sender."""
        if cluster := self._context.state.open_clusters.get(cluster_id):
            return sender == cluster.coordinator
        return self.cluster_id is None or self.coordinator in (None, sender)

    def _adopt_if_overdue(self, cluster_id: bytes, now_s: float) -> float:
        """Return the time until the next adoption request."""
        context = self._context
        is_orphan = (
            self.coordinator not in context.replica.live_servers
            or self.coordinator in context.state.suspended_servers  # The ledger rejects its entry.
        )
        orphan_timeout_s = context.loads.extend_timeout_s(ORPHAN_ADOPTION_TIMEOUT_S)
        timeout_s = orphan_timeout_s if is_orphan else ADOPTION_TIMEOUT_S
        if now_s - self._unknown_since_s >= timeout_s:
            self._unknown_since_s = now_s
            self._actions.append(RequestAdoption(cluster_id))
        return self._unknown_since_s + timeout_s - now_s
