"""Checks of the key generation and the decryption. Like `checks`, they import no product code."""

from base64 import b64decode
from math import prod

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
from tests.independent.decision_checks import sum_paper_ballots
from tests.independent.public_record import hash_fields, is_signature_valid, list_bodies
from tests.independent.selection_checks import DepositReplay

TRUSTEE_TAGS = ("trustee_key_dealt", "trustee_key_confirmed", "trustee_decryption_shared")


def compute_total(record):
    """Return the points of the sum of all subtotals, and of the encrypted paper ballots."""
    vectors = [entry.fields[0][3] for entry in record.list_accepted("subtotal_committed")]
    if (entry := record.get_paper_entry()) and entry.fields[4]:
        vectors.append(sum_paper_ballots(record, *entry.fields[4:6])[1])
    columns = zip(*map(decode_points, vectors), strict=True)
    return [PublicKey.combine_keys(list(points)) for points in columns]


def compute_closing_root(record):
    fields = [encode_points(compute_total(record)), len(record.ballots), record.count_members()]
    if record.list_marked_voters():
        entry = record.get_paper_entry()
        fields.append(record.compute_decision_digest(entry) if entry else b"")
    return hash_fields("closing-root", record.get_election_key(), *fields)


def is_key_proof_valid(record, entry, domain, pairs, proof):
    challenge, response = int.from_bytes(proof[:32]), int.from_bytes(proof[32:])
    prover_domain = "trustee-key-context" if entry.tag in TRUSTEE_TAGS else "key-context"
    prover_context = hash_fields(prover_domain, record.manifest_digest, entry.fields[0])
    context = hash_fields(domain, prover_context)
    statement = encode_points(point for pair in pairs for point in pair)
    announcements = [sum_products([(response, base), (-challenge, image)]) for base, image in pairs]
    digest = hash_fields("dleq-proof", context, statement, encode_points(announcements))
    return challenge == int.from_bytes(digest) % ORDER


def sum_commitments(record, tag):
    """Return the coefficients of the sum of the unaccused dealings with `tag`."""
    accusations = record.list_accepted("dealer_accused") if tag == "key_dealt" else []
    accused = {entry.fields[1] for entry in accusations}
    entries = [entry for entry in record.list_accepted(tag) if entry.fields[0] not in accused]
    columns = zip(*(decode_points(entry.fields[1][0]) for entry in entries), strict=True)
    return [PublicKey.combine_keys(list(points)) for points in columns]


def iterate_key_proofs(record):
    """Yield the entry, domain, pairs and proof of each dealing, confirmation and decryption."""
    for entry in record.list_accepted("key_dealt", "trustee_key_dealt"):
        commitments, constant_proof, ephemeral_key, ephemeral_proof, _ = entry.fields[1]
        yield entry, "dealing-proof", [(BASE, decode_points(commitments)[0])], constant_proof
        yield entry, "dealing-proof", [(BASE, PublicKey(ephemeral_key))], ephemeral_proof
    polynomials = [sum_commitments(record, tag) for tag in ("key_dealt", "trustee_key_dealt")]

    def compute_verification_key(entry):
        coefficients, position = polynomials[entry.tag in TRUSTEE_TAGS], entry.fields[0] + 1
        return sum_products((position**degree, item) for degree, item in enumerate(coefficients))

    accusations = record.list_accepted("dealer_accused")
    for entry in record.list_accepted("key_share_confirmed", "trustee_key_confirmed"):
        if all(accusation.index < entry.index for accusation in accusations):
            pairs = [(BASE, compute_verification_key(entry))]
            yield entry, "key-share-proof", pairs, entry.fields[1]
    entries = record.list_accepted("decryption_shared", "trustee_decryption_shared")
    bases = [BASE, *compute_total(record)[::2]]
    for entry in entries:
        share = entry.fields[1]
        images = [compute_verification_key(entry), *decode_points(share[:-64])]
        yield entry, "decryption-proof", list(zip(bases, images, strict=True)), share[-64:]


def check_key_proofs(_history, record):
    """The election key is the dealers', and each accepted key proof is valid."""
    polynomials = [sum_commitments(record, tag) for tag in ("key_dealt", "trustee_key_dealt")]
    election_key = sum_products((1, items[0]) for items in polynomials if items)
    if encode_points([election_key]) != record.get_election_key():
        yield "the election key is not the sum of the dealers' constants"
    for entry, domain, pairs, proof in iterate_key_proofs(record):
        if not is_key_proof_valid(record, entry, domain, pairs, proof):
            yield f"entry {entry.index} has an invalid {domain}"


def list_weighted_shares(record, tag):
    """Return the Lagrange weight and the points of each decryption share with `tag`."""
    shares = {
        entry.fields[0] + 1: decode_points(entry.fields[1][:-64])
        for entry in record.list_accepted(tag)
    }
    return [
        (prod(i * pow(i - position, -1, ORDER) for i in shares if i != position), points)
        for position, points in shares.items()
    ]


def check_decryption(history, record):
    """Each served result is the decryption of the subtotals' sum, plus the public paper counts."""
    shares = list_weighted_shares(record, "decryption_shared")
    shares += list_weighted_shares(record, "trustee_decryption_shared")
    paper_counts = (entry := record.get_paper_entry()) and entry.fields[3]
    for counts in {
        tuple(
            body["questions"][index]["counts"][option]
            - (paper_counts[index][option] if paper_counts else 0)
            for index, option in record.slots
        )
        for response, body in list_bodies(history, "/v1/result")
        if response.server_index not in history.malicious_servers
    }:
        commitments = compute_total(record)[1::2]
        if len(commitments) != len(counts):
            yield f"the total has {len(commitments)} slots, expected {len(counts)}"
        for slot, commitment in enumerate(commitments):
            terms = [(weight, points[slot]) for weight, points in shares]
            if sum_products([(counts[slot], derive_generator(1)), *terms]) != commitment:
                yield f"slot {slot} does not decrypt to {counts[slot]}"


def list_trustee_signers(record, signatures, domain, *fields):
    digest = hash_fields(domain, record.manifest_digest, *fields)
    keys = [b64decode(trustee["signing_key"]) for trustee in record.manifest["trustees"]]
    return {index for index, item in signatures if is_signature_valid(keys[index], digest, item)}


def check_trustee_key(history, record):
    """All trustees confirm the key, and `t` endorse the one total before anyone decrypts it."""
    if not record.manifest.get("has_trustee_key"):
        return
    threshold, opening = (
        record.manifest["trustee_threshold"],
        record.list_accepted("election_opened")[0],
    )
    trustees, dealers = set(range(len(record.manifest["trustees"]))), set()
    for entry in record.list_accepted("trustee_key_dealt"):
        trustee, dealing, signature = entry.fields
        if len(decode_points(dealing[0])) == threshold:
            fields = ("trustee-key-dealing", trustee, msgpack.encode(dealing))
            dealers |= list_trustee_signers(record, [(trustee, signature)], *fields)
    fields = ("election-key", record.get_election_key())
    confirmations = [entry.fields[::2] for entry in record.list_accepted("trustee_key_confirmed")]
    if not dealers == list_trustee_signers(record, confirmations, *fields) == trustees:
        yield "not every trustee has dealt and confirmed the key"
    if len(list_trustee_signers(record, opening.fields[2], *fields)) < threshold:
        yield "the opening lacks the signatures of t trustees"
    uncounted_voters = sorted(DepositReplay(record).map_uncounted_deposits())
    fields = ("total-endorsement", compute_closing_root(record), *uncounted_voters)
    endorsers, decrypters = set(), set()
    # A rejected share would be public too.
    for entry in record.entries:
        if entry.tag == "total_endorsed" and entry.is_accepted:
            endorsers |= list_trustee_signers(record, [entry.fields[::2]], *fields)
        elif entry.tag == "trustee_decryption_shared":
            decrypters.add(entry.fields[0])
            if len(endorsers) < threshold or entry.fields[0] not in endorsers:
                yield f"entry {entry.index} follows only the endorsements of {sorted(endorsers)}"
        elif entry.tag == "decryption_shared" and len(decrypters) < threshold:
            yield f"entry {entry.index} follows only {len(decrypters)} trustees' shares"
    names = {record.manifest["trustees"][index]["name"] for index in endorsers}
    if set(history.certificate.get("endorsing_trustees", ())) != names:
        yield f"the certificate does not name the endorsers {sorted(names)}"


KEY_CHECKS = (check_key_proofs, check_decryption)
