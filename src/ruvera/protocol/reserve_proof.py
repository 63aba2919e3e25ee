"""The statements of f + 1 servers that their ledgers have had ten pending exclusive deposits.

After a deal or a fallback deposit, a ballot may be counted only beside ten exclusive ones. A device
therefore does neither without this proof, and deposits exclusively instead. The proof does not
expire. No rule of secrecy depends on it.
"""

from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import unpack_signatures, verify_server_signatures
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


def compute_reserve_digest(manifest_digest: bytes) -> bytes:
    """Return the message that each server of a reserve proof signs."""
    return hash_fields("reserve", manifest_digest)


def verify_reserve_proof(manifest: Manifest, proof: bytes) -> None:
    """Require that the packed signatures `proof` include one of an honest server."""
    digest, signatures = compute_reserve_digest(manifest.digest), unpack_signatures(proof)
    try:
        verify_server_signatures(manifest, digest, signatures, manifest.fault_limit + 1)
    except VerificationError as error:
        raise VerificationError(f"the reserve is not proven: {error}") from error
