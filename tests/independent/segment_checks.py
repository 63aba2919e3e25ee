"""Encodes each segment of evidence again. Like `checks`, this imports no product code."""

from functools import cache
from hashlib import sha256
from math import ceil

from msgspec import Raw, msgpack

# The fragments of a subtotal exist within 10 s, and a fault may delay them.
FRAGMENT_TIMEOUT_S = 30


def multiply_bytes(left, right):
    """Return the product in GF(256) with the polynomial 0x11D."""
    product = 0
    for bit in range(8):
        product ^= left * (right >> bit & 1)
        left = left << 1 ^ 0x11D * (left >> 7)
    return product


@cache
def build_division_table(divisor):
    inverse = next(item for item in range(256) if multiply_bytes(divisor, item) == 1)
    return bytes(multiply_bytes(inverse, item) for item in range(256))


@cache
def compute_fragments(evidence_items, threshold, fragment_count):
    data = msgpack.encode([Raw(item) for item in evidence_items])
    data = len(data).to_bytes(4) + data
    size = ceil(len(data) / threshold)
    parts = [data[j * size : (j + 1) * size].ljust(size, b"\0") for j in range(threshold)]
    fragments = list(parts)
    for i in range(threshold, fragment_count):
        total = 0
        for j, part in enumerate(parts):
            total ^= int.from_bytes(part.translate(build_division_table(i ^ j)))
        fragments.append(total.to_bytes(size))
    return fragments


def compute_merkle_root(leaves):
    if len(leaves) == 1:
        return sha256(b"\0" + leaves[0]).digest()
    middle = 2 ** ((len(leaves) - 1).bit_length() - 1)
    halves = (leaves[:middle], leaves[middle:])
    return sha256(b"\1" + b"".join(map(compute_merkle_root, halves))).digest()


def list_old_ordinals(history, record):
    """Return the ordinals up to the last subtotal that had a receipt long before the run ended."""
    end_s = max((sample.time_s for sample in history.disk_samples), default=0) - FRAGMENT_TIMEOUT_S
    if any(time_s > end_s and fault.endswith(": start") for time_s, fault in history.faults):
        return range(0)  # That process may have had the only copy of some evidence.
    casts = [cast for cast in history.casts if cast.receipt and cast.ended_s < end_s]
    last_index = max((cast.receipt["entry"]["index"] for cast in casts), default=-1)
    return range(sum(i.index <= last_index for i in record.list_accepted("subtotal_committed")))


def check_segments(history, record):
    """Each subtotal is in a segment whose root is that of its evidence, and servers store it."""
    subtotals, covered = record.list_accepted("subtotal_committed"), set()
    old_ordinals = list_old_ordinals(history, record)
    copy_count = ceil(record.server_count / 256)
    fragment_count = ceil(record.server_count / copy_count)
    for entry in record.list_accepted("segment_encoded"):
        recovery_digest, first, count, absent_servers, root, attestations, is_replacement = (
            entry.fields
        )
        unsigned = msgpack.encode([entry.tag, *entry.fields[:5], [], is_replacement])
        if record.count_signers(attestations, "segment", unsigned) <= record.fault_limit:
            yield f"entry {entry.index} lacks f + 1 attestations"
        ordinals, members = range(first, first + count), subtotals[first : first + count]
        if (
            not 0 < len(members) == count <= 256
            or members[-1].index > entry.index
            or covered.isdisjoint(ordinals) == is_replacement
            or recovery_digest != record.compute_recovery_digest(entry.index)
            or record.server_count - len(set(absent_servers)) < record.quorum
        ):
            yield f"entry {entry.index} has an invalid range, digest or absent_servers"
            continue
        covered.update(ordinals)
        items = tuple(history.evidence.get(member.fields[0][0]) for member in members)
        if not all(items):
            continue
        threshold = ceil((record.quorum - record.fault_limit - len(absent_servers)) / copy_count)
        fragments = compute_fragments(items, threshold, fragment_count)
        if root != compute_merkle_root([threshold.to_bytes(2) + item for item in fragments]):
            yield f"the root in entry {entry.index} is not that of its evidence"
        for server_index, rows in history.fragments.items():
            index = server_index % fragment_count
            if root in rows:
                if msgpack.decode(rows[root])[:3] != [index, threshold, fragments[index]]:
                    yield f"server {server_index} has a wrong fragment of entry {entry.index}"
            elif first in old_ordinals and server_index not in absent_servers:
                yield f"server {server_index} lacks its fragment of entry {entry.index}"
    for ordinal in sorted(set(old_ordinals) - covered):
        if subtotals[ordinal].fields[0][0] not in history.lost_evidence:
            yield f"subtotal {ordinal} is in no segment"
