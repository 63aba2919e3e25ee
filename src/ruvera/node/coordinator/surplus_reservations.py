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
        voters = {member.header.voter_index for member in _decode_roster(frame).members}
        if not voters.issuperset(cluster.reserved_voters):
            _submit_roster(context, cluster_id, frame)


def _submit_roster(context: NodeContext, cluster_id: bytes, frame: bytes) -> None:
    """Submit the roster `frame` as an ExposureProved, or raise VerificationError."""
    headers = verify_roster_frame(context.manifest, cluster_id, frame)
    voters = tuple(header.voter_index for header in headers)
    entry = ExposureProved(cluster_id, voters, encode(_decode_roster(frame)), b"")
    context.replica.submit(encode_entry(entry))
