"""The proof that a server is a member's gateway, which it needs to pass on an unsigned Progress."""

from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import AttachMember
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.join import verify_gateway_signature, verify_header
from ruvera.protocol.roster import find_join_key


def is_attachment_proved(
    context: NodeContext, rosters: RosterCache, gateway: int, message: AttachMember
) -> bool:
    """Return whether a member of `message.cluster_id` has signed a Hello for `gateway`.

    Without the roster, any join of a voter in the opening passes. For another voter, this requests
    the roster, and the gateway repeats its answer.
    """
    manifest, header, voter = context.manifest, message.header, message.voter_index
    if header is None or header.voter_index != voter:
        return False
    try:
        verify_gateway_signature(manifest, header, gateway, message.gateway_signature)
        if (join_ids := rosters.get_join_ids(message.cluster_id)) is not None:
            return join_ids.get(voter) == compute_join_id(manifest.digest, header)
        cluster = context.state.open_clusters.get(message.cluster_id)
        if cluster is None or cluster.opening is None:
            return True  # Without reservations, the cluster can only dissolve.
        if voter not in cluster.opening.voter_indexes:
            return rosters.has_join(message.cluster_id, voter)
        verify_header(manifest, header, find_join_key(context.electorate, header))
    except VerificationError:
        return False
    return True
