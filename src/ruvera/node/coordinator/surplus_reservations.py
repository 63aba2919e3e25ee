"""A gateway's proof that a coordinator has reserved voters who are not in its roster."""

from contextlib import suppress

from ruvera.election.entries import ExposureProved, encode_entry
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol.frames import Roster
from ruvera.protocol.roster import verify_roster_frame
from ruvera.serialization import Decoder, encode

_decode_roster = Decoder[Roster](Roster, "roster").decode


def report_surplus_reservations(context: NodeContext, cluster_id: bytes, frame: bytes) -> None:
    """Submit the unverified roster `frame` if it is valid, and lacks a voter of the opening."""
    cluster = context.state.open_clusters.get(cluster_id)
    if cluster is None or cluster.proved_voters is not None:
        return
    with suppress(VerificationError):
        roster = _decode_roster(frame)
        voters = tuple(member.header.voter_index for member in roster.members)
        if not set(voters).issuperset(cluster.reserved_voters):
            verify_roster_frame(context.manifest, cluster_id, frame)
            entry = ExposureProved(cluster_id, voters, encode(roster), b"")
            context.replica.submit(encode_entry(entry))
