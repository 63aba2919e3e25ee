"""The rules of the trustees' part of the election key.

Every dealing, a server's too, proves knowledge of its constant term in its dealer's own context.
So neither the servers nor the trustees can choose their part to cancel the other one.
"""

from ruvera.crypto.group import Point
from ruvera.crypto.threshold import verify_dealing, verify_decryption_share, verify_key_share
from ruvera.election import trustee_key_entries as key_entries
from ruvera.election.entries import Rejection, Verdict
from ruvera.election.trustee_key_entries import (
    compute_trustee_key_context,
    verify_trustee_signature,
)
from ruvera.errors import VerificationError
from ruvera.ledger.rules.indexes import verify_indexes
from ruvera.ledger.state import ElectionState


def judge_key_dealt(state: ElectionState, entry: key_entries.TrusteeKeyDealt) -> Verdict:
    manifest, dealer = state.manifest, entry.trustee
    if dealer in state.trustee_key.dealings:
        return Verdict(Rejection.DUPLICATE)
    digest = key_entries.compute_trustee_dealing_digest(manifest.digest, dealer, entry.dealing)
    verify_trustee_signature(manifest, dealer, digest, entry.signature)
    context = compute_trustee_key_context(manifest.digest, dealer)
    verify_dealing(context, entry.dealing, manifest.trustee_count, manifest.trustee_key_threshold)
    return Verdict()


def judge_key_confirmed(state: ElectionState, entry: key_entries.TrusteeKeyConfirmed) -> Verdict:
    manifest = state.manifest
    if entry.trustee in state.trustee_key.key_signatures:
        return Verdict(Rejection.DUPLICATE)
    if (election_key := state.compute_election_key()) is None:
        return Verdict(Rejection.NO_QUORUM)
    digest = key_entries.compute_election_key_digest(manifest.digest, election_key.encode())
    verify_trustee_signature(manifest, entry.trustee, digest, entry.signature)
    context = compute_trustee_key_context(manifest.digest, entry.trustee)
    verify_key_share(context, _get_verification_key(state, entry.trustee), entry.proof)
    return Verdict()


def judge_total_endorsed(state: ElectionState, entry: key_entries.TotalEndorsed) -> Verdict:
    if entry.trustee in state.trustee_key.endorsers:
        return Verdict(Rejection.DUPLICATE)
    if entry.root != state.compute_closing_root():
        return Verdict(Rejection.WRONG_ROOT)
    digest = compute_state_endorsement_digest(state)
    verify_trustee_signature(state.manifest, entry.trustee, digest, entry.signature)
    return Verdict()


def judge_decryption_shared(
    state: ElectionState, entry: key_entries.TrusteeDecryptionShared
) -> Verdict:
    if entry.trustee in state.trustee_key.decryption_shares:
        return Verdict(Rejection.DUPLICATE)
    if not state.trustee_key.is_endorsed:
        return Verdict(Rejection.NO_QUORUM)
    context = compute_trustee_key_context(state.manifest.digest, entry.trustee)
    verification_key = _get_verification_key(state, entry.trustee)
    total = state.encrypted_total.get_ciphertexts()
    verify_decryption_share(context, total, verification_key, entry.share)
    return Verdict()


def compute_state_endorsement_digest(state: ElectionState) -> bytes:
    """Return the message by which a trustee endorses the total of the closed `state`."""
    voters = (voter for voter, _ in state.deposits.list_uncounted())
    root = state.compute_closing_root()
    return key_entries.compute_endorsement_digest(state.manifest.digest, root, voters)


def _get_verification_key(state: ElectionState, trustee_index: int) -> Point:
    verify_indexes([trustee_index], state.manifest.trustee_count)
    if (joint_key := state.trustee_key.get_joint_key()) is None:
        raise VerificationError("not every trustee has dealt")
    return joint_key.get_verification_key(trustee_index)
