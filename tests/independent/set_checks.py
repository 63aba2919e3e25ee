"""Checks of the rules for deposits and sets. Like `checks`, they import no product code."""

from base64 import b64decode
from collections import defaultdict
from hashlib import sha256

from coincurve import PublicKey
from msgspec import msgpack

from tests.independent.curve import decode_points, encode_points
from tests.independent.public_record import (
    MIN_SET_SIZE,
    decode_entry,
    hash_fields,
    is_signature_valid,
)


def map_recorded_deposits(record):
    """Map the digest of each deposit that became pending to its ledger index, voter and kind."""
    return {
        digest: (entry.index, voter_index, is_exclusive)
        for entry in record.list_accepted("deposits_recorded", "set_restored")
        for voter_index, _, is_exclusive, digest in entry.fields[3 * (entry.tag == "set_restored")]
        if voter_index not in entry.skipped_voters
    }


def compute_deposit_digest(record, public_part):
    (header, _), is_exclusive, *fields, _ = public_part
    join_id = hash_fields("join", record.manifest_digest, *header[:-1])
    digest = hash_fields("deposit", record.manifest_digest, join_id, header[-1], *fields)
    return digest if is_exclusive else hash_fields("fallback-deposit", digest)


def is_signed_by_trustee(record, entry):
    *fields, signature = entry.fields
    unsigned_record = msgpack.encode([entry.tag, *fields, b""])
    digest = hash_fields("trustee-entry", record.manifest_digest, unsigned_record)
    key = b64decode(record.manifest["trustees"][fields[0]]["signing_key"])
    return is_signature_valid(key, digest, signature)


def decode_proven_entry(record, proven):
    """Return the entry of `proven`, or None unless a quorum's checkpoint includes it."""
    index, payload, verdict = proven["index"], proven["payload"], proven["verdict"]
    checkpoint, leaf = proven["checkpoint"], b"\0" + len(payload).to_bytes(4) + payload + verdict
    if not (index < checkpoint["size"] and record.has_checkpoint_quorum(checkpoint)):
        return None
    root = compute_proven_root(sha256(leaf).digest(), index, checkpoint["size"], proven["proof"])
    return decode_entry(index, payload, verdict) if root == checkpoint["root"] else None


def is_deposit_proven(record, proven, voter_index):
    """Return whether `proven` is valid as the entry of a `deposited` frame for `voter_index`."""
    entry = decode_proven_entry(record, proven)
    return (
        entry is not None
        and entry.is_accepted
        and entry.tag == "deposits_recorded"
        and any(deposit[0] == voter_index for deposit in entry.fields[0])
        and all(
            reason in ("reserved", "has_deposit")
            for index, reason, *_ in entry.conflicts
            if index == voter_index
        )
    )


def check_deposits(history, record):
    """Holders attest each deposit, and a member who has the proof of one is counted.

    A `deposited` frame of an honest server is such a proof, and a malicious one's if it is valid.
    """
    for entry in record.list_accepted("deposits_recorded"):
        deposits, _, _, attestations = entry.fields
        fields = (record.get_election_key(), msgpack.encode(deposits))
        attester_count = record.count_signers(attestations, "deposits", *fields)
        if attester_count < max(min(3, record.majority), record.fault_limit + 1):
            yield f"entry {entry.index} has only {attester_count} attesters"
    recovery_s = max((time_s for time_s, fault in history.faults if fault == "recover"), default=0)
    malicious_names = {record.manifest["servers"][i]["name"] for i in history.malicious_servers}
    depositors = {
        cast.voter_index
        for cast in history.casts
        if cast.cast_s > recovery_s or not history.dropped_ledger  # A recovery may drop a deposit.
        for frame in cast.frames
        if frame.tag == "deposited"
        and (
            frame.server_name not in malicious_names
            or is_deposit_proven(record, frame.entry, cast.voter_index)
        )
    }
    if voters := depositors - {ballot.voter_index for ballot in record.ballots}:
        yield f"{len(voters)} depositors are not counted: {sorted(voters)[:5]}"


def check_releases(_history, record):
    """P2: a trustee releases its sum only after `t` trustees have signed the set."""
    confirmers = defaultdict(set)
    for entry in (entry for entry in record.entries if entry.is_accepted):
        if entry.tag in ("set_confirmed", "set_released"):
            trustee, set_id = entry.fields[:2]
            if not is_signed_by_trustee(record, entry):
                yield f"trustee {trustee} did not sign entry {entry.index}"
            if entry.tag == "set_confirmed":
                confirmers[set_id].add(trustee)
            elif len(confirmers[set_id]) < record.manifest["trustee_threshold"]:
                yield f"entry {entry.index} follows {len(confirmers[set_id])} confirmations"


def compute_proven_root(digest, index, size, proof):
    """Return the root of `size` leaves to which `proof` leads from the `digest` of leaf `index`."""
    if size == 1:
        return digest
    middle = 2 ** ((size - 1).bit_length() - 1)
    if index < middle:
        children = compute_proven_root(digest, index, middle, proof[:-32]) + proof[-32:]
    else:
        subtree = (index - middle, size - middle, proof[:-32])
        children = proof[-32:] + compute_proven_root(digest, *subtree)
    return sha256(b"\1" + children).digest()


def is_restoration_proven(record, entry):
    """Return whether a quorum committed the opening of the set that `entry` restores."""
    _, opening, recovery_digest, deposits, _ = entry.fields
    opening = decode_proven_entry(record, msgpack.decode(opening))
    fields = (record.get_election_key(), recovery_digest, msgpack.encode(deposits))
    members_digest = hash_fields("set-members", record.manifest_digest, *fields)
    return opening is not None and opening.members_digest == members_digest


def compute_part_id(record, entry, draft, digests):
    """Return the `cluster_id` that `draft` must have as the evidence of `entry`, or None."""
    tag, _, recovery_digest, _, *head_fields = draft
    fields = (record.manifest_digest, recovery_digest, b"".join(digests))
    if tag != "head":
        return hash_fields("set-page" if tag == "page" else "set", *fields)
    pages = {}
    for item in record.list_accepted("page_prepared", "subtotal_committed"):
        if item.index < entry.index and item.tag == "page_prepared":
            pages[item.fields[0]] = item.fields
        elif item.index < entry.index:  # The pages of an earlier paged set are counted.
            pages = {key: page for key, page in pages.items() if page[1] != item.fields[0]}
    page_ids = b"".join(pages[index][1][0] for index in sorted(pages))
    columns = zip(*(decode_points(page[5]) for page in pages.values()), strict=True)
    commitments = encode_points(PublicKey.combine_keys(list(column)) for column in columns)
    if head_fields != [hash_fields("set-pages", page_ids), commitments]:
        return None
    return hash_fields("set-head", hash_fields("paged-set", *fields, head_fields[0]), commitments)


def check_sets(history, record):
    """P2, P3: a set consists of recorded deposits that its voters signed, ten of them exclusive."""
    for entry in record.list_accepted("set_restored"):
        if not (is_signed_by_trustee(record, entry) and is_restoration_proven(record, entry)):
            yield f"entry {entry.index} restores a set without a trustee's proof"
    for entry in record.list_accepted("paged_set_restored"):
        if not is_signed_by_trustee(record, entry):
            yield f"entry {entry.index} restores a set without a trustee's proof"
    for entry in record.list_subtotals()[0]:
        evidence = history.evidence.get(entry.fields[0][0])
        if evidence and msgpack.decode(msgpack.decode(evidence)[0])[0] in ("page", "head"):
            yield f"entry {entry.index} counts a page or a head outside its set"
    recorded = map_recorded_deposits(record)
    confirmed_ids = {entry.fields[1] for entry in record.list_accepted("set_confirmed")}
    for entry in record.list_subtotals()[1]:
        set_id = entry.fields[0][0]
        if not (evidence := history.evidence.get(set_id)):
            continue
        tag, _, _, deposits, *_ = draft = msgpack.decode(msgpack.decode(evidence)[0])
        digests = [compute_deposit_digest(record, deposit) for deposit in deposits]
        if set_id != compute_part_id(record, entry, draft, digests):
            yield f"the evidence of entry {entry.index} is that of another set"
        if tag == "set" and set_id not in confirmed_ids:
            yield f"entry {entry.index} counts a set that no trustee confirmed"
        for digest, ((header, _), is_exclusive, *_, signature) in zip(
            digests, deposits, strict=True
        ):
            voter_index, _, signing_key, _, exposure_count, *_ = header
            index, *fields = recorded.get(digest, [entry.index])
            if index >= entry.index or fields != [voter_index, is_exclusive]:
                yield f"no earlier entry records the deposit of voter {voter_index}"
            if not is_signature_valid(signing_key, digest, signature):
                yield f"voter {voter_index} did not sign its deposit"
            if is_exclusive and exposure_count:
                yield f"the exclusive deposit of voter {voter_index} states an exposure"
        exclusive_count = sum(deposit[1] for deposit in deposits)
        if exclusive_count < MIN_SET_SIZE and tag != "page":
            yield f"entry {entry.index} has only {exclusive_count} exclusive deposits"


SET_CHECKS = (check_deposits, check_releases, check_sets)
