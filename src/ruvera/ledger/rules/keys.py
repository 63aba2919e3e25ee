"""The rules of key generation and decryption."""

from msgspec.structs import replace

from ruvera.crypto.group import Point
from ruvera.crypto.threshold import (
    verify_complaint,
    verify_dealing,
    verify_decryption_share,
    verify_key_share,
)
from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signature
from ruvera.election.entries import Rejection, Verdict, compute_key_context
from ruvera.election.limits import compute_opening_quorum
from ruvera.errors import VerificationError
from ruvera.ledger.rules.indexes import verify_indexes
from ruvera.ledger.rules.statements import judge_statements
from ruvera.ledger.state import ElectionState


def judge_key_dealt(state: ElectionState, entry: entries.KeyDealt) -> Verdict:
    manifest = state.manifest
    if entry.dealer in state.dealings or entry.dealer in state.disqualified_dealers:
        return Verdict(Rejection.DUPLICATE)
    if len(state.dealings) >= manifest.decryption_threshold:
        return Verdict(Rejection.DEALER_SET_FULL)
    digest = entries.compute_dealing_digest(manifest.digest, entry.dealer, entry.dealing)
    verify_server_signature(manifest, entry.dealer, digest, entry.signature)
    context = compute_key_context(manifest.digest, entry.dealer)
    verify_dealing(context, entry.dealing, manifest.server_count, manifest.decryption_threshold)
    return Verdict()


def judge_dealer_accused(state: ElectionState, entry: entries.DealerAccused) -> Verdict:
    manifest = state.manifest
    dealing = state.dealings.get(entry.dealer)
    if dealing is None:
        return Verdict(Rejection.UNKNOWN_DEALER)
    verify_indexes([entry.accuser], manifest.server_count)
    context = compute_key_context(manifest.digest, entry.accuser)
    exchange_key = Point.decode(manifest.servers[entry.accuser].exchange_key)
    verify_complaint(context, dealing, entry.accuser, exchange_key, entry.complaint)
    return Verdict()


def judge_key_share_confirmed(state: ElectionState, entry: entries.KeyShareConfirmed) -> Verdict:
    if entry.server in state.confirmed_servers:
        return Verdict(Rejection.DUPLICATE)
    context = compute_key_context(state.manifest.digest, entry.server)
    verify_key_share(context, _get_verification_key(state, entry.server), entry.proof)
    return Verdict()


def judge_election_opened(state: ElectionState, entry: entries.ElectionOpened) -> Verdict:
    if (expected_entry := create_opening_entry(state)) is None:
        return Verdict(Rejection.NO_QUORUM)
    if replace(entry, statements=()) != expected_entry:
        return Verdict(Rejection.VERIFICATION_FAILED)
    return judge_statements(state, entry)


def create_opening_entry(state: ElectionState) -> entries.ElectionOpened | None:
    """Return the opening without its statements, or None until enough shares are confirmed."""
    election_key, trustee_key = state.compute_election_key(), state.trustee_key
    has_quorum = len(state.confirmed_servers) >= compute_opening_quorum(state.manifest)
    if election_key is None or not has_quorum or not trustee_key.is_confirmed:
        return None
    return entries.ElectionOpened(election_key.encode(), (), trustee_key.list_key_signatures())


def judge_decryption_shared(state: ElectionState, entry: entries.DecryptionShared) -> Verdict:
    if entry.server in state.decryption_shares:
        return Verdict(Rejection.DUPLICATE)
    if not state.trustee_key.is_decrypted:
        return Verdict(Rejection.NO_QUORUM)
    context = compute_key_context(state.manifest.digest, entry.server)
    total = state.encrypted_total.get_ciphertexts()
    verify_decryption_share(context, total, _get_verification_key(state, entry.server), entry.share)
    return Verdict()


def _get_verification_key(state: ElectionState, server_index: int) -> Point:
    verify_indexes([server_index], state.manifest.server_count)
    joint_key = state.get_joint_key()
    if joint_key is None:
        raise VerificationError("the dealer set is incomplete")
    return joint_key.get_verification_key(server_index)
