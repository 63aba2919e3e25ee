"""ElGamal encryption of a single value, which no product code needs."""

from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.elgamal import Ciphertext
from ruvera.crypto.group import Point, multiply_base


def seal(election_key: Point, value: int, blinding: int) -> Ciphertext:
    commitment = get_commitment_key(election_key, 1).commit_value(value, blinding)
    return Ciphertext(multiply_base(blinding), commitment)
