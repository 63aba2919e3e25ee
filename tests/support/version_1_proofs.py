"""The provers of release 0.3.0 for one slot, with fixed nonces."""

from ruvera.crypto.elgamal import commit, seal
from ruvera.crypto.group import ORDER, encode_points, encode_scalars
from ruvera.crypto.hashing import hash_fields


def compute_challenge(domain, key, context, statement, announcements):
    fields = context, key.encode(), encode_points(statement), encode_points(announcements)
    return int.from_bytes(hash_fields(domain, *fields)) % ORDER


def prove_version_1_ballot(key, context, commitments, openings, _rng):
    [(value, blinding)] = openings
    announcements = [commit(key, 3, 5), commit(key, 3 * value, 7)]
    challenge = compute_challenge("ballot-proof", key, context, commitments, announcements)
    response = 3 + challenge * value
    return encode_scalars(
        [challenge, response, 5 + challenge * blinding, 7 + (challenge - response) * blinding]
    )


def prove_version_1_sealed(key, context, ciphertexts, openings, _rng):
    [(value, blinding)] = openings
    challenge = compute_challenge("sealed-proof", key, context, ciphertexts[0], seal(key, 3, 5))
    return encode_scalars([challenge, 3 + challenge * value, 5 + challenge * blinding])
