"""A holder's permission to release a sum. A device needs f + 1, since it cannot read the ledger."""

from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState
from ruvera.node.context import NodeContext
from ruvera.protocol.digests import compute_permit_digest
from ruvera.protocol.evidence import Draft, decode_draft
from ruvera.protocol.roster import derive_cluster, verify_positions


def sign_release_permit(context: NodeContext, cluster_id: bytes, data: bytes) -> bytes | None:
    """Return this server's permit for the set of the encoded draft `data`, or None.

    The ledger reserves the set until the cluster ends, so a stale ledger yields no unsafe permit.
    """
    try:
        draft = decode_draft(data)
        cluster = derive_cluster(context.manifest, draft.nonce, draft.headers)
        verify_positions(cluster, draft.positions)
    except VerificationError:
        return None
    if cluster.cluster_id != cluster_id or not is_set_releasable(context.state, cluster_id, draft):
        return None
    if not context.state.open_clusters[cluster_id].fixed_voters:
        return None
    return context.identity.signing_key.sign(compute_permit_digest(cluster_id, draft.positions))


def is_set_releasable(state: ElectionState, cluster_id: bytes, draft: Draft) -> bool:
    """Return whether the open cluster `cluster_id` reserves the whole set of `draft`."""
    if (cluster := state.open_clusters.get(cluster_id)) is None:
        return False
    voters = (draft.headers[position - 1].voter_index for position in draft.positions)
    voters = tuple(voters)
    return set(cluster.reserved_voters).issuperset(voters) and cluster.fixed_voters in ((), voters)
