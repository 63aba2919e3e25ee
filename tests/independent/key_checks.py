"""Checks of the key generation and the decryption. Like `checks`, they import no product code."""

from contextlib import suppress
from functools import cache
from itertools import count
from math import prod

from coincurve import PublicKey
from coincurve.utils import GROUP_ORDER_INT as ORDER

from tests.independent.public_record import POINT_SIZE, hash_fields

BASE = PublicKey.from_secret((1).to_bytes(32))


def decode_points(data):
    return [
        PublicKey(data[start : start + POINT_SIZE]) for start in range(0, len(data), POINT_SIZE)
    ]


def encode_points(points):
    return b"".join(point.format(compressed=False) for point in points)


def sum_products(terms):
    """Return the sum of `scalar * point` over the (scalar, point) pairs in `terms`."""
    return PublicKey.combine_keys(
        [point.multiply((scalar % ORDER).to_bytes(32)) for scalar, point in terms if scalar % ORDER]
    )


@cache
def derive_generator(index):
    """Return `G_index`."""
    fields = ("value-generator",) if index == 1 else ("slot-generator", index)
    for counter in count():
        with suppress(ValueError):
            return PublicKey(b"\2" + hash_fields(*fields, counter))


def is_key_proof_valid(record, domain, server, pairs, proof):
    challenge, response = int.from_bytes(proof[:32]), int.from_bytes(proof[32:])
    context = hash_fields(domain, hash_fields("key-context", record.manifest_digest, server))
    statement = encode_points(point for pair in pairs for point in pair)
    announcements = [sum_products([(response, base), (-challenge, image)]) for base, image in pairs]
    digest = hash_fields("dleq-proof", context, statement, encode_points(announcements))
    return challenge == int.from_bytes(digest) % ORDER


def compute_verification_key(record, position):
    """Return the dealers' summed commitments at `position`. At 0 that is the election key."""
    accused = {entry.fields[1] for entry in record.list_accepted("dealer_accused")}
    return sum_products(
        (position**degree, commitment)
        for entry in record.list_accepted("key_dealt")
        if entry.fields[0] not in accused
        for degree, commitment in enumerate(decode_points(entry.fields[1][0]))
    )


def iterate_key_proofs(record):
    """Yield the entry, domain, pairs and proof of each dealing, confirmation and decryption."""
    for entry in record.list_accepted("key_dealt"):
        commitments, constant_proof, ephemeral_key, ephemeral_proof, _ = entry.fields[1]
        yield entry, "dealing-proof", [(BASE, decode_points(commitments)[0])], constant_proof
        yield entry, "dealing-proof", [(BASE, PublicKey(ephemeral_key))], ephemeral_proof
    accusations = record.list_accepted("dealer_accused")
    for entry in record.list_accepted("key_share_confirmed"):
        if all(accusation.index < entry.index for accusation in accusations):
            key = compute_verification_key(record, entry.fields[0] + 1)
            yield entry, "key-share-proof", [(BASE, key)], entry.fields[1]
    for entry in record.list_accepted("decryption_shared"):
        server, share = entry.fields
        bases = [BASE, *decode_points(record.compute_total())[::2]]
        images = [compute_verification_key(record, server + 1), *decode_points(share[:-64])]
        yield entry, "decryption-proof", list(zip(bases, images, strict=True)), share[-64:]


def check_key_proofs(_history, record):
    """The election key is the dealers', and each accepted key proof is valid."""
    if encode_points([compute_verification_key(record, 0)]) != record.get_election_key():
        yield "the election key is not the sum of the dealers' constants"
    for entry, domain, pairs, proof in iterate_key_proofs(record):
        if not is_key_proof_valid(record, domain, entry.fields[0], pairs, proof):
            yield f"entry {entry.index} has an invalid {domain}"


def check_decryption(history, record):
    """Each served result is the decryption of the subtotals' sum."""
    shares = {
        entry.fields[0] + 1: decode_points(entry.fields[1][:-64])
        for entry in record.list_accepted("decryption_shared")
    }
    weights = {
        position: prod(
            other * pow(other - position, -1, ORDER) for other in shares if other != position
        )
        for position in shares
    }
    results = [
        item for item in history.responses if (item.path, item.status) == ("/v1/result", 200)
    ]
    for counts in {
        tuple(item.body["questions"][index]["counts"][option] for index, option in record.slots)
        for item in results
        if item.server_index not in history.malicious_servers
    }:
        commitments = decode_points(record.compute_total())[1::2]
        if len(commitments) != len(counts):
            yield f"the total has {len(commitments)} slots, expected {len(counts)}"
        for slot, commitment in enumerate(commitments):
            terms = [(weights[position], points[slot]) for position, points in shares.items()]
            if sum_products([(counts[slot], derive_generator(1)), *terms]) != commitment:
                yield f"slot {slot} does not decrypt to {counts[slot]}"


KEY_CHECKS = (check_key_proofs, check_decryption)
