"""A server's verification of a cluster's draft: a job, and then the checks against its ledger."""

from collections.abc import Callable
from functools import partial

from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol.evidence import PriorChecks, VerifiedDraft, decode_draft, verify_draft_proofs
from ruvera.protocol.roster import find_join_key


def create_draft_job(
    context: NodeContext, cluster_id: bytes, data: bytes, *, has_verified_deals: bool = False
) -> Callable[[], VerifiedDraft]:
    """Return the job that verifies the draft `data`. Its result needs `verify_draft_currency`."""
    if (election_key := context.state.election_key) is None:
        raise VerificationError("a draft arrived before the election key")
    draft, electorate = decode_draft(data), context.electorate
    cluster = context.state.open_clusters.get(cluster_id)
    prior_checks = PriorChecks(
        context.select_verified_joins(draft.list_joins()),
        None if cluster is None else cluster.opening,
        has_verified_deals,
    )
    headers = prior_checks.list_unattested_headers(draft)
    voter_keys = {header: find_join_key(electorate, header) for header in headers}
    arguments = (context.manifest, election_key, data, voter_keys.__getitem__, prior_checks)
    return partial(verify_draft_proofs, *arguments)


def verify_draft_currency(context: NodeContext, cluster_id: bytes, draft: VerifiedDraft) -> None:
    """Verify that `draft` is of `cluster_id`, and that its members' keys hold in the ledger now."""
    draft.verify_current_keys(context.electorate)
    if draft.cluster.cluster_id != cluster_id:
        raise VerificationError(f"the draft is not for cluster {cluster_id.hex()}")
    if cluster := context.state.open_clusters.get(cluster_id):
        # An attestation covers no later amendment, so a recovery could drop that alone.
        for header in draft.draft.headers:
            history = context.state.amendments.get_history(header.voter_index)
            keys = [item.public_key for item in history if item.sequence > cluster.amendment_count]
            if keys and find_join_key(context.electorate, header) in keys:
                raise VerificationError(
                    f"the code of voter {header.voter_index} was issued after the cluster opened"
                )
