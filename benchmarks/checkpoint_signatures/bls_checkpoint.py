"""A checkpoint's signatures as a signer bitmap and one BLS12-381 aggregate.

The manifest would hold each key with a proof of possession, checked once at assembly.
"""

from collections.abc import Mapping, Sequence

from blspy import G1Element, G2Element, PopSchemeMPL

from ruvera.errors import VerificationError

SIGNATURE_SIZE = 96


def verify_aggregate(keys: Sequence[G1Element], digest: bytes, packed: bytes) -> None:
    """Require that a majority of `keys` signed `digest`."""
    bitmap = int.from_bytes(packed[SIGNATURE_SIZE:], "little")
    if bitmap >> len(keys) or bitmap.bit_count() <= len(keys) // 2:
        raise VerificationError("the signer bitmap is not a majority of the servers")
    signers = [key for index, key in enumerate(keys) if bitmap >> index & 1]
    try:
        signature = G2Element.from_bytes(packed[:SIGNATURE_SIZE])
    except (ValueError, RuntimeError) as error:
        raise VerificationError("the aggregate signature is malformed") from error
    if not PopSchemeMPL.fast_aggregate_verify(signers, digest, signature):
        raise VerificationError("the aggregate signature is invalid")


def aggregate_signatures(
    keys: Sequence[G1Element], digest: bytes, signatures: Mapping[int, bytes]
) -> bytes:
    """Aggregate `signatures` and verify only the sum. On failure, call `find_invalid_signers`."""
    try:
        points = [G2Element.from_bytes_unchecked(signature) for signature in signatures.values()]
    except (ValueError, RuntimeError) as error:
        raise VerificationError("a signature is malformed") from error
    bitmap = sum(1 << index for index in signatures).to_bytes((len(keys) + 7) // 8, "little")
    packed = bytes(PopSchemeMPL.aggregate(points)) + bitmap
    verify_aggregate(keys, digest, packed)
    return packed


def find_invalid_signers(
    keys: Sequence[G1Element], digest: bytes, signatures: Mapping[int, bytes]
) -> list[int]:
    """Verify each of `signatures` by itself, and return the servers whose one is invalid."""

    def is_valid(index: int) -> bool:
        try:
            return PopSchemeMPL.verify(keys[index], digest, G2Element.from_bytes(signatures[index]))
        except (ValueError, RuntimeError):
            return False

    return [index for index in signatures if not is_valid(index)]
