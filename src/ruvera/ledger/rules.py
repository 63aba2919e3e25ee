"""The rules that accept or reject each ledger entry.

A verdict is hashed into the ledger and signed, so it may depend only on the state and the entry.
"""

from collections.abc import Callable, Sequence
from typing import Any

from ruvera.crypto.group import Point, decode_points
from ruvera.crypto.threshold import (
    verify_complaint,
    verify_dealing,
    verify_decryption_share,
    verify_key_share,
)
from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signature, verify_server_signatures
from ruvera.election.cluster import verify_dissolve_proof
from ruvera.election.entries import Entry, Rejection, Verdict, compute_key_context
from ruvera.election.limits import MIN_SET_SIZE, compute_attester_count, compute_opening_quorum
from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState, Phase

_ACCEPTED = Verdict()


def judge_entry(state: ElectionState, entry: Entry | None) -> Verdict:
    """Return the verdict on `entry` as the next entry of `state`; None is a malformed payload."""
    if entry is None:
        return Verdict(Rejection.MALFORMED)
    if isinstance(entry, entries.TermStarted | entries.Rejoined):
        return _ACCEPTED
    required_phase, judge = _RULES[type(entry)]
    if state.phase is not required_phase:
        return Verdict(Rejection.WRONG_PHASE)
    try:
        return judge(state, entry)
    except VerificationError:
        return Verdict(Rejection.VERIFICATION_FAILED)


def _judge_key_dealt(state: ElectionState, entry: entries.KeyDealt) -> Verdict:
    manifest = state.manifest
    if entry.dealer in state.dealings or entry.dealer in state.disqualified_dealers:
        return Verdict(Rejection.DUPLICATE)
    if len(state.dealings) >= manifest.majority:
        return Verdict(Rejection.DEALER_SET_FULL)
    digest = entries.compute_dealing_digest(manifest.digest, entry.dealer, entry.dealing)
    verify_server_signature(manifest, entry.dealer, digest, entry.signature)
    context = compute_key_context(manifest.digest, entry.dealer)
    verify_dealing(context, entry.dealing, manifest.server_count, manifest.majority)
    return _ACCEPTED


def _judge_dealer_accused(state: ElectionState, entry: entries.DealerAccused) -> Verdict:
    manifest = state.manifest
    dealing = state.dealings.get(entry.dealer)
    if dealing is None:
        return Verdict(Rejection.UNKNOWN_DEALER)
    _verify_indexes([entry.accuser], manifest.server_count)
    context = compute_key_context(manifest.digest, entry.accuser)
    exchange_key = Point.decode(manifest.servers[entry.accuser].exchange_key)
    verify_complaint(context, dealing, entry.accuser, exchange_key, entry.complaint)
    return _ACCEPTED


def _judge_key_share_confirmed(state: ElectionState, entry: entries.KeyShareConfirmed) -> Verdict:
    if entry.server in state.confirmed_servers:
        return Verdict(Rejection.DUPLICATE)
    context = compute_key_context(state.manifest.digest, entry.server)
    verify_key_share(context, _get_verification_key(state, entry.server), entry.proof)
    return _ACCEPTED


def _judge_election_opened(state: ElectionState, entry: entries.ElectionOpened) -> Verdict:
    joint_key = state.get_joint_key()
    if joint_key is None or len(state.confirmed_servers) < compute_opening_quorum(state.manifest):
        return Verdict(Rejection.NO_QUORUM)
    if entry.election_key != joint_key.public_key.encode():
        return Verdict(Rejection.VERIFICATION_FAILED)
    return _ACCEPTED


def _judge_cluster_opened(state: ElectionState, entry: entries.ClusterOpened) -> Verdict:
    has_ended = state.get_cluster_end_index(entry.cluster_id) is not None
    if has_ended or entry.cluster_id in state.open_clusters:
        return Verdict(Rejection.DUPLICATE)
    _verify_indexes([entry.coordinator], state.manifest.server_count)
    _verify_indexes(entry.holders, state.manifest.server_count)
    _verify_indexes(entry.voter_indexes, state.manifest.roll_size)
    unreserved_voters = [voter for voter in entry.voter_indexes if not state.is_free(voter)]
    return Verdict(unreserved_voters=tuple(unreserved_voters))


def _judge_cluster_reassigned(state: ElectionState, entry: entries.ClusterReassigned) -> Verdict:
    if state.get_cluster_end_index(entry.cluster_id) is not None:
        return Verdict(Rejection.CLUSTER_NOT_OPEN)
    _verify_indexes([entry.coordinator], state.manifest.server_count)
    cluster = state.open_clusters.get(entry.cluster_id)
    current_epoch = 0 if cluster is None else cluster.epoch
    return _ACCEPTED if entry.epoch == current_epoch + 1 else Verdict(Rejection.WRONG_EPOCH)


def _judge_subtotal_committed(state: ElectionState, entry: entries.SubtotalCommitted) -> Verdict:
    manifest, subtotal = state.manifest, entry.subtotal
    _verify_indexes(subtotal.voter_indexes, manifest.roll_size)
    rejection = _check_membership(state, subtotal)
    if rejection is not None:
        return Verdict(rejection)
    _verify_indexes(entry.holders, manifest.server_count)
    expected_size = entries.COMMITMENT_DIGEST_SIZE * len(subtotal.voter_indexes)
    if len(subtotal.commitment_digests) != expected_size:
        return Verdict(Rejection.VERIFICATION_FAILED)
    decode_points(subtotal.ciphertexts, 2 * manifest.slot_count)
    digest = entries.compute_subtotal_digest(manifest.digest, subtotal, entry.completion_digest)
    verify_server_signatures(manifest, digest, entry.attestations, compute_attester_count(manifest))
    return _ACCEPTED


def _check_membership(state: ElectionState, subtotal: entries.Subtotal) -> Rejection | None:
    """Enforce the minimum set size, disjoint sets and the freshness rule."""
    cluster = state.open_clusters.get(subtotal.cluster_id)
    voters = subtotal.voter_indexes
    if cluster is None:
        return Rejection.CLUSTER_NOT_OPEN
    if len(voters) < MIN_SET_SIZE:
        return Rejection.SET_TOO_SMALL
    # A counted voter is never reserved again, so this check excludes every overlap.
    if not set(cluster.reserved_voters).issuperset(voters):
        return Rejection.VOTER_NOT_RESERVED
    if len(voters) - sum(map(state.is_exposed, voters)) < MIN_SET_SIZE:
        return Rejection.TOO_FEW_UNEXPOSED
    return None


def _judge_cluster_aborted(state: ElectionState, entry: entries.ClusterAborted) -> Verdict:
    if entry.cluster_id not in state.open_clusters:
        return Verdict(Rejection.CLUSTER_NOT_OPEN)
    if entry.dissolve_proof is None:
        return _ACCEPTED
    try:
        verify_dissolve_proof(state.manifest, entry.cluster_id, entry.dissolve_proof)
    except VerificationError:
        return _ACCEPTED
    return Verdict(is_dissolved=True)


def _judge_election_closed(state: ElectionState, entry: entries.ElectionClosed) -> Verdict:
    manifest = state.manifest
    if len(entry.statements) < manifest.majority:
        return Verdict(Rejection.NO_QUORUM)
    digest = entries.compute_close_digest(manifest.digest)
    verify_server_signatures(manifest, digest, entry.statements, manifest.majority)
    return _ACCEPTED


def _judge_decryption_shared(state: ElectionState, entry: entries.DecryptionShared) -> Verdict:
    if entry.server in state.decryption_shares:
        return Verdict(Rejection.DUPLICATE)
    context = compute_key_context(state.manifest.digest, entry.server)
    total = state.encrypted_total.get_ciphertexts()
    verify_decryption_share(context, total, _get_verification_key(state, entry.server), entry.share)
    return _ACCEPTED


def _get_verification_key(state: ElectionState, server_index: int) -> Point:
    _verify_indexes([server_index], state.manifest.server_count)
    joint_key = state.get_joint_key()
    if joint_key is None:
        raise VerificationError("the dealer set is incomplete")
    return joint_key.get_verification_key(server_index)


def _verify_indexes(indexes: Sequence[int], limit: int) -> None:
    if max(indexes, default=-1) >= limit or len(set(indexes)) != len(indexes):
        raise VerificationError(f"indexes must be distinct and less than {limit}")


_RULES: dict[type[Entry], tuple[Phase, Callable[[ElectionState, Any], Verdict]]] = {
    entries.KeyDealt: (Phase.KEY_GENERATION, _judge_key_dealt),
    entries.DealerAccused: (Phase.KEY_GENERATION, _judge_dealer_accused),
    entries.KeyShareConfirmed: (Phase.KEY_GENERATION, _judge_key_share_confirmed),
    entries.ElectionOpened: (Phase.KEY_GENERATION, _judge_election_opened),
    entries.ClusterOpened: (Phase.OPEN, _judge_cluster_opened),
    entries.ClusterReassigned: (Phase.OPEN, _judge_cluster_reassigned),
    entries.SubtotalCommitted: (Phase.OPEN, _judge_subtotal_committed),
    entries.ClusterAborted: (Phase.OPEN, _judge_cluster_aborted),
    entries.ElectionClosed: (Phase.OPEN, _judge_election_closed),
    entries.DecryptionShared: (Phase.CLOSED, _judge_decryption_shared),
}
