"""Checks the ballots in the exported evidence. Like `checks`, this imports no product code."""

from functools import cache
from typing import NamedTuple

from coincurve import PublicKey
from coincurve.utils import GROUP_ORDER_INT as ORDER
from msgspec import msgpack

from tests.independent.curve import (
    BASE,
    decode_points,
    derive_generator,
    encode_points,
    sum_products,
)
from tests.independent.public_record import POINT_SIZE, hash_fields, is_single_choice

CUBE_ROOT = 0x5363AD4CC05C30E0A5261C028812645A122E22EA20816678DF02967C1B23BD72
CHALLENGE_SIZE = 16
COMPRESSED_POINT_SIZE = 33


class Layout(NamedTuple):
    """A limit is `low`, `max`, and the (witness index, weight) pairs of its sum."""

    slot_count: int
    bit_count: int
    limits: tuple
    manifest_digest: bytes
    election_key: bytes


def build_layout(record):
    bit_count, limits = len(record.slots), []
    for index, question in enumerate(record.manifest["questions"]):
        limit = question["min_choices"], question["max_choices"]
        minimum, maximum = (0, 1) if is_single_choice(question) else limit
        weights = [
            (slot, maximum if option in question["exclusive_options"] else 1)
            for slot, (question_index, option) in enumerate(record.slots)
            if question_index == index
        ]
        if minimum or sum(weight for _, weight in weights) > maximum:
            low = max(minimum, maximum - 1)
            slack = [2**bit for bit in range((low - minimum).bit_length() - 1)]
            slack += [low - minimum - sum(slack)] if low > minimum else []
            limits.append((low, maximum, (*weights, *enumerate(slack, bit_count))))
            bit_count += len(slack)
    keys = record.manifest_digest, record.get_election_key()
    return Layout(len(record.slots), bit_count, tuple(limits), *keys)


def decode_scalars(data):
    return [int.from_bytes(data[start : start + 32]) for start in range(0, len(data), 32)]


def decode_short_scalar(data):
    return int.from_bytes(data[:8]) * CUBE_ROOT + int.from_bytes(data[8:16])


def list_vector_terms(layout, opening):
    """Return the terms of `Vec(opening)`, or of `Com(opening)` for two scalars."""
    generators = [derive_generator(index) for index in range(1, len(opening))]
    return list(zip(opening, [*generators, PublicKey(layout.election_key)], strict=True))


def is_validity_proof_valid(layout, context, commitment, proof):
    point_end = CHALLENGE_SIZE + COMPRESSED_POINT_SIZE
    challenge, cross_point = decode_short_scalar(proof), PublicKey(proof[CHALLENGE_SIZE:point_end])
    scalar_start = point_end + POINT_SIZE * (layout.bit_count > 1)
    *opening, blinding = decode_scalars(proof[scalar_start:])
    digest = hash_fields("ballot-constraints", context, layout.election_key, commitment)
    terms = [bit * (challenge - bit) for bit in opening[: layout.bit_count]]
    for low, maximum, weights in layout.limits:
        total = sum(opening[index] * weight for index, weight in weights)
        terms.append((total - low * challenge) * (maximum * challenge - total))
    value = 0
    for term in terms:
        value = (value * int.from_bytes(digest) + term) % ORDER
    points = [
        sum_products([*list_vector_terms(layout, opening), (-challenge, PublicKey(commitment))]),
        sum_products([*list_vector_terms(layout, [value, blinding]), (-challenge, cross_point)]),
        cross_point,
    ]
    if layout.bit_count > 1 and proof[point_end:scalar_start] != encode_points(points[:1]):
        return False
    expected_digest = hash_fields("ballot-proof-3", digest, encode_points(points))
    return expected_digest.startswith(proof[:CHALLENGE_SIZE])


def split_pad(layout, sealed_pad):
    """Return the points of the ciphertexts, and `M`."""
    size = 2 * POINT_SIZE * layout.slot_count
    points = decode_points(sealed_pad[:size])
    return points, points[1] if layout.bit_count == 1 else PublicKey(sealed_pad[size:])


def is_pad_proof_valid(layout, context, sealed_pad, proof):
    scalar_start = CHALLENGE_SIZE + POINT_SIZE * (layout.bit_count > 1)
    challenge, scalars = decode_short_scalar(proof), decode_scalars(proof[scalar_start:])
    opening, key_response = scalars[: layout.bit_count + 1], scalars[-1]
    ciphertexts, vector = split_pad(layout, sealed_pad)
    seed = hash_fields("pad-fold", context, layout.election_key, sealed_pad)
    digests = [hash_fields("pad-weight", seed, i) for i in range(2, layout.slot_count + 1)]
    weights = [1, *map(decode_short_scalar, digests)]
    factors = [-challenge * weight for weight in weights]
    value = sum(weight * scalar for weight, scalar in zip(weights, opening, strict=False))
    value_terms = list_vector_terms(layout, [value, key_response])
    points = [
        sum_products([(key_response, BASE), *zip(factors, ciphertexts[::2], strict=True)]),
        sum_products([*value_terms, *zip(factors, ciphertexts[1::2], strict=True)]),
    ]
    if layout.bit_count > 1:
        points.append(sum_products([*list_vector_terms(layout, opening), (-challenge, vector)]))
    if proof[CHALLENGE_SIZE:scalar_start] != encode_points(points[2:]):
        return False
    return hash_fields("pad-proof", seed, encode_points(points)).startswith(proof[:CHALLENGE_SIZE])


def decode_draft(draft):
    """Return each member's header and ballot, and a peer cluster's commitment to their sum."""
    match msgpack.decode(draft):
        case ["set" | "page", _, _, deposits] | ["head", _, _, deposits, _, _]:
            return [join for join, *_ in deposits], None
        case [_, _, headers, dealers, commitments]:
            members = [(headers[position - 1], ballot) for position, ballot, *_ in dealers]
            return members, decode_points(commitments)[0]


def sum_ballots(layout, members, opening, remainder_point=None, page_point=None):
    """Return the violations of the (index, context, ballot) triples, and the subtotal's points.

    `opening` is None for a page. A head has `page_point`, the commitment to its pages' remainders.
    """
    violations, pads, terms = [], [], [(1, page_point)] if page_point else []
    for voter_index, context, (commitment, validity_proof, sealed_pad, pad_proof) in members:
        if not is_validity_proof_valid(layout, context, commitment, validity_proof):
            violations.append(f"the validity proof of voter {voter_index} is false")
        if not is_pad_proof_valid(layout, context, sealed_pad, pad_proof):
            violations.append(f"the pad proof of voter {voter_index} is false")
        ciphertexts, vector = split_pad(layout, sealed_pad)
        pads.append(ciphertexts)
        terms += [(1, PublicKey(commitment)), (-1, vector)]
    if opening is None:
        opening, opened_point = [0] * layout.slot_count, remainder_point
    else:
        opening = decode_scalars(opening)
        opened_point = sum_products(list_vector_terms(layout, opening))
    if not opened_point == sum_products(terms) == (remainder_point or opened_point):
        violations.append("the completion does not open the ballots' sum")
    sums = [PublicKey.combine_keys(list(points)) for points in zip(*pads, strict=True)]
    sums[1::2] = [
        sum_products([(1, point), (scalar, derive_generator(1))])
        for point, scalar in zip(sums[1::2], opening, strict=False)
    ]
    return violations, sums


@cache
def evaluate_evidence(layout, evidence):
    """Return the violations of `evidence`, and the fields of the subtotal that it yields."""
    draft, completion = msgpack.decode(evidence)
    joins, remainder_point = decode_draft(draft)
    members = [
        (index, hash_fields("ballot-context", layout.manifest_digest, index, signing_key), ballot)
        for (index, _, signing_key, *_), ballot in joins
    ]
    match msgpack.decode(draft):
        case ["page", *_]:
            arguments = (None, decode_points(completion)[0])
        case ["head", *_, page_commitments]:
            arguments = (msgpack.decode(completion)[1], None, decode_points(page_commitments)[0])
        case _:
            arguments = (msgpack.decode(completion)[1], remainder_point)
    violations, sums = sum_ballots(layout, members, *arguments)
    digests = {index: hash_fields("commitment", ballot[0])[:16] for index, _, ballot in members}
    packed_digests = b"".join(digests.values())
    fields = [list(digests), packed_digests, encode_points(sums), hash_fields("draft", draft)]
    return violations, fields


def check_ballots(history, record):
    """Each exported ballot has valid proofs, and each subtotal is the sum of its ballots."""
    layout = build_layout(record)
    for entry in record.list_accepted("subtotal_committed"):
        cluster_id, *fields = entry.fields[0]
        if evidence := history.evidence.get(cluster_id):
            violations, expected_fields = evaluate_evidence(layout, evidence)
            yield from violations
            if fields != expected_fields:
                yield f"the subtotal in entry {entry.index} is not that of its evidence"
