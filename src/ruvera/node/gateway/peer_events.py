"""Passes the messages of lobbies and coordinators to the casts that they name."""

from typing import get_args

from msgspec import Struct

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.gateway.availability import Availability
from ruvera.node.gateway.cast_driver import CastDriver
from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.lobby.messages import (
    ClaimReply,
    ClaimTickets,
    ReleaseTickets,
    RequestExclusiveDeposit,
    TicketsDiscarded,
)
from ruvera.protocol import frames
from ruvera.serialization import Decoder


class _TaggedFrame(Struct, array_like=True):
    tag: str


_decode_tagged_frame = Decoder[_TaggedFrame](_TaggedFrame, "forwarded frame").decode
_ROSTER_TAGS = {frames.Roster.__struct_config__.tag}
_REQUEST_TAGS = {request.__struct_config__.tag for request in get_args(frames.ClusterRequest)}


class PeerEvents:
    """Keeps no state of its own."""

    def __init__(
        self,
        context: NodeContext,
        rosters: RosterCache,
        availability: Availability,
        table: CastTable,
        driver: CastDriver,
    ) -> None:
        self._context = context
        self._rosters = rosters
        self._availability = availability
        self._table = table
        self._admitted = table.admitted
        self._driver = driver
        context.runtime.subscribe(ForwardRequest, self._handle_request)
        context.runtime.subscribe(TicketsDiscarded, self._handle_discard)
        context.runtime.subscribe(ClaimTickets, self._handle_claim)
        context.runtime.subscribe(ReleaseTickets, self._handle_release)
        context.runtime.subscribe(RequestExclusiveDeposit, self._handle_lobby_request)

    def _handle_request(self, sender: int, message: ForwardRequest) -> None:
        _verify_request(message)
        if message.is_roster:
            if self._context.state.get_cluster_end_index(message.cluster_id):
                return  # A deal in a cluster that has ended could only expose the device.
            self._rosters.add_roster(message.cluster_id, message.frame)
        for join_id in message.join_ids:
            if cast := self._admitted.get(join_id):
                actions = cast.handle_request(sender, message)
                if actions and message.is_roster:
                    self._availability.record_progress()
                self._driver.perform_actions(cast, actions)

    def _handle_discard(self, sender: int, _message: TicketsDiscarded) -> None:
        for cast in list(self._admitted.values()):
            self._driver.perform_actions(cast, cast.handle_discard(sender))

    def _handle_claim(self, sender: int, message: ClaimTickets) -> None:
        refused_join_ids = tuple(
            join_id
            for join_id in message.join_ids
            if (cast := self._admitted.get(join_id)) is None
            or not cast.claim_ticket(sender, message.nonce)
        )
        self._context.runtime.send(sender, ClaimReply(message.nonce, refused_join_ids))

    def _handle_release(self, sender: int, message: ReleaseTickets) -> None:
        for join_id in message.join_ids:
            if cast := self._admitted.get(join_id):
                cast.release_ticket(sender, message.nonce)

    def _handle_lobby_request(self, _sender: int, message: RequestExclusiveDeposit) -> None:
        for cast in list(self._table.by_voter.get(message.voter_index, ())):
            if cast.join_id == message.join_id:
                self._driver.perform_actions(cast, cast.handle_lobby_request())


def _verify_request(message: ForwardRequest) -> None:
    """Verify the tag of a coordinator's frame. With another, a peer could refuse a voter."""
    if len(message.frame) > frames.MAX_SERVER_FRAME_BYTES:
        raise VerificationError(f"a forwarded frame of {len(message.frame)} bytes is too large")
    tag = _decode_tagged_frame(message.frame).tag
    if tag not in (_ROSTER_TAGS if message.is_roster else _REQUEST_TAGS):
        raise VerificationError(f"a coordinator cannot send the frame {tag[:32]!r}")
    if len(message.join_ids) > MAX_CLUSTER_SIZE:
        raise VerificationError(f"a request names {len(message.join_ids)} members of one cluster")
