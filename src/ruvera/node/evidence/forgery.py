"""Distinguishes a forged subtotal from a corrupt copy of its evidence."""

from enum import Enum, auto

from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import Point
from ruvera.election.entries import Subtotal
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.errors import VerificationError
from ruvera.protocol.evidence import compute_draft_digest, decode_evidence, verify_draft


class Finding(Enum):
    """What one copy of the evidence proves about a committed subtotal."""

    VALID = auto()
    FORGED = auto()
    INCONCLUSIVE = auto()


def classify_evidence(
    manifest: Manifest, election_key: Point, subtotal: Subtotal, evidence: bytes, roll: Roll
) -> Finding:
    """Return FORGED only if no valid evidence for `subtotal` can exist.

    The ledger binds the draft by its digest, but not the completion. If any invalid `evidence`
    counted as a forgery, one faulty holder could make every server withhold its share.
    """
    try:
        parts = decode_evidence(evidence)
    except VerificationError:
        return Finding.INCONCLUSIVE
    if compute_draft_digest(parts.draft) != subtotal.draft_digest:
        return Finding.INCONCLUSIVE
    try:
        draft = verify_draft(manifest, election_key, parts.draft, roll)
    except VerificationError:
        return Finding.FORGED
    ciphertexts = decode_ciphertexts(subtotal.ciphertexts, manifest.slot_count)
    commitments = [ciphertext.commitment for ciphertext in ciphertexts]
    if draft.cluster.cluster_id != subtotal.cluster_id or commitments != draft.commitment_sums:
        return Finding.FORGED
    try:
        expected = draft.verify_completion(parts.completion)
    except VerificationError:
        return Finding.INCONCLUSIVE
    # Commitments are binding, so every valid completion of a draft yields the same subtotal.
    return Finding.VALID if expected == subtotal else Finding.FORGED
