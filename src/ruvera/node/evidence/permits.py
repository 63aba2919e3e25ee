"""A holder's permission to release a sum. A device needs f + 1, since it cannot read the ledger."""

from ruvera.election.exposure import is_balanced
from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState
from ruvera.node.context import NodeContext
from ruvera.protocol.digests import compute_permit_digest
from ruvera.protocol.evidence import Draft, decode_draft
from ruvera.protocol.roster import derive_cluster, verify_positions


def sign_release_permit(context: NodeContext, cluster_id: bytes, data: bytes) -> bytes | None:
    """Return this server's permit for the set of the encoded draft `data`, or None.

    An abort must expose the whole set, and the set must be balanced by the ledger's exposure
    counts. Both then hold until the cluster ends, so a stale ledger yields no unsafe permit.
    """
    state = context.state
    if not state.is_exposure_covered(cluster_id):
        return None
    try:
        draft = decode_draft(data)
        cluster = derive_cluster(context.manifest, draft.nonce, draft.headers)
        verify_positions(cluster, draft.positions)
    except VerificationError:
        return None
    roster_voters = (header.voter_index for header in draft.headers)
    if (
        cluster.cluster_id != cluster_id
        or state.open_clusters[cluster_id].has_unproved_surplus(roster_voters)
        or not is_set_releasable(state, cluster_id, draft)
    ):
        return None
    return context.identity.signing_key.sign(compute_permit_digest(cluster_id, draft.positions))


def is_set_releasable(state: ElectionState, cluster_id: bytes, draft: Draft) -> bool:
    """Return whether the set of `draft` is reserved, and balanced by the ledger's counts."""
    if (cluster := state.open_clusters.get(cluster_id)) is None:
        return False
    voters = cluster.reserved_voters if cluster.proved_voters is None else cluster.proved_voters
    headers = [draft.headers[position - 1] for position in draft.positions]
    return all(header.voter_index in voters for header in headers) and is_balanced(
        state.get_exposure_count(header.voter_index, header.exposure_count) for header in headers
    )
