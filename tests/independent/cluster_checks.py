"""Checks of the rules for devices and clusters. Like `checks`, they import no product code."""

import struct
from collections import Counter, defaultdict
from functools import cache
from math import ceil

from tests.independent.public_record import hash_fields, is_signature_valid

MAX_RESERVATION_COUNT = 3
PACKED_SIGNATURE = struct.Struct(">H64s")
PACKED_JOIN_KEY = struct.Struct(">I32s")


def list_released_clusters(frames):
    """Return the clusters in which `frames` release, unless they show a set without the device."""
    latest_positions, own_positions, clusters = {}, {}, set()
    for frame in frames:
        latest_positions[frame.tag] = set(frame.positions)
        if frame.tag == "deal":
            own_positions.setdefault(frame.cluster_id, latest_positions.get("roster", set()))
        elif frame.tag == "release":
            certified_positions = latest_positions.get("certificate", set())
            if own_positions.get(frame.cluster_id, set()) <= certified_positions:
                clusters.add(frame.cluster_id)
    return clusters


def group_frames_by_device(history):
    """Map (voter_index, began_s), which identifies one stored device state, to its frames."""
    devices = defaultdict(list)
    for cast in history.casts:
        devices[cast.voter_index, cast.began_s] += cast.frames
    return devices


def check_equivocation(history, _record):
    """A device deals in one cluster for each join, and signs one set for each cluster."""
    for (voter_index, _), frames in group_frames_by_device(history).items():
        join_key, clusters, signatures = None, {}, {}
        for frame in frames:
            if frame.tag == "hello":
                join_key = frame.sample
            elif frame.tag == "deal":
                if clusters.setdefault(join_key, frame.cluster_id) != frame.cluster_id:
                    yield f"voter {voter_index} dealt in two clusters for one join"
            elif frame.tag == "confirm":
                first_signature = signatures.setdefault(frame.cluster_id, frame.sample)
                if first_signature != frame.sample:
                    yield f"voter {voter_index} confirmed two sets of one cluster"


def check_peer_sums(history, record):
    """P2: a device enters one peer sum at most, states it, and then sends no exclusive deposit."""
    aborts = record.list_accepted("cluster_aborted")
    dissolved_clusters = {entry.fields[0] for entry in aborts if entry.is_dissolved}
    dealers = set()
    for (voter_index, _), frames in group_frames_by_device(history).items():
        for index, frame in enumerate(frames):
            if frame.tag == "deal":
                dealers.add((frame.cluster_id, voter_index))
            elif frame.tag == "hello" and frame.cluster_id is None:
                sum_count = len(list_released_clusters(frames[:index]) - dissolved_clusters)
                if frame.exposure_count < sum_count:
                    yield f"voter {voter_index} stated {frame.exposure_count} of {sum_count} sums"
        sum_count = len(list_released_clusters(frames) - dissolved_clusters)
        if sum_count > 1:
            yield f"a device of voter {voter_index} entered {sum_count} peer sums"
        if sum_count and any(frame.is_exclusive for frame in frames):
            yield f"a device of voter {voter_index} has a peer sum and an exclusive deposit"
    for entry in record.list_subtotals()[0]:
        cluster_id, voter_indexes = entry.fields[0][:2]
        if any((cluster_id, index) not in dealers for index in voter_indexes):
            yield f"entry {entry.index} counts a voter who sent no deal in its cluster"


def check_reserve_proofs(history, record):
    """A device deals only after f + 1 servers have signed its join.

    Before that, it makes a fallback only after they have signed the certificate.
    """

    @cache
    def list_proven_joins(proof, join_keys):
        if len(proof) % PACKED_SIGNATURE.size or len(join_keys) % PACKED_JOIN_KEY.size:
            return set()
        signatures = PACKED_SIGNATURE.iter_unpack(proof)
        if record.count_signers(signatures, "reserve", join_keys) <= record.fault_limit:
            return set()
        return set(PACKED_JOIN_KEY.iter_unpack(join_keys))

    @cache
    def is_certificate(proof):
        if len(proof) % PACKED_SIGNATURE.size:
            return False
        signatures = PACKED_SIGNATURE.iter_unpack(proof)
        return record.count_signers(signatures, "reserve", b"") > record.fault_limit

    for (voter_index, _), frames in group_frames_by_device(history).items():
        join, proven_joins, has_seat, is_certified = None, set(), False, False
        for frame in frames:
            if frame.tag == "hello":
                join = (voter_index, frame.sample)
            elif frame.tag in ("welcome", "reserve_certified"):
                is_certified |= is_certificate(frame.reserve_proof)
            elif frame.tag == "roster":
                joins = list_proven_joins(frame.reserve_proof, frame.join_keys)
                proven_joins |= joins
                has_seat |= join in joins
            elif frame.tag == "deal" and join not in proven_joins:
                yield f"voter {voter_index} dealt without a reserve proof of its join"
            elif (
                frame.tag == "deposit"
                and not frame.is_exclusive
                and not has_seat  # Such a device makes its fallback from a new join.
                and not is_certified
            ):
                yield f"voter {voter_index} made a fallback without a reserve certificate"


def check_share_storage(history, _record):
    """P2: no file of a server, including its log, has a device's encrypted share."""
    for path in history.files_with_shares:
        yield f"{path} contains an encrypted share"


def is_dissolve_proof_valid(cluster_id, proof, record):
    (roster_digest, keys), signatures = proof
    if cluster_id != hash_fields("cluster", record.manifest_digest, roster_digest, b"".join(keys)):
        return False
    digest = hash_fields("dissolve", cluster_id)
    positions = {i for i, item in signatures if is_signature_valid(keys[i - 1], digest, item)}
    return len(positions) >= len(keys) - ceil((len(keys) + 4) / 2) + 4


def check_aborts(_history, record):
    """No server discards a cluster alone: an abort has a dissolve proof or f + 1 statements."""
    for entry in record.list_accepted("cluster_aborted"):
        cluster_id, proof = entry.fields[:2]
        if entry.is_dissolved:
            if not (proof and is_dissolve_proof_valid(cluster_id, proof, record)):
                yield f"entry {entry.index} dissolves a cluster without a valid proof"
        elif record.count_statement_signers(entry) <= record.fault_limit:
            yield f"entry {entry.index} aborts a cluster without f + 1 statements"


def check_reservations(_history, record):
    """One open cluster at most reserves a voter, at most three times, and never once exposed."""
    open_clusters, unavailable_voters, counts = {}, set(), Counter()
    for entry in (entry for entry in record.entries if entry.is_accepted):
        if entry.tag == "cluster_opened":
            cluster_id, _, voter_indexes = entry.fields[:3]
            voters = set(voter_indexes) - set(entry.unreserved_voters)
            if voters & unavailable_voters:
                yield f"entry {entry.index} reserves a voter who is reserved, exposed or counted"
            counts.update(voters)
            if any(counts[voter] > MAX_RESERVATION_COUNT for voter in voters):
                yield f"entry {entry.index} reserves a voter for the fourth time"
            open_clusters[cluster_id] = voters
            unavailable_voters |= voters
        elif entry.tag == "subtotal_committed":
            cluster_id, counted_voters = entry.fields[0][:2]
            unavailable_voters -= open_clusters.pop(cluster_id, set())
            unavailable_voters |= set(counted_voters)
        elif entry.tag == "cluster_aborted" and entry.is_dissolved:
            unavailable_voters -= open_clusters.pop(entry.fields[0], set())


def check_holders(_history, record):
    """The holders of each subtotal's evidence are min(5, majority) servers in two regions."""
    regions = [server["region"] for server in record.manifest["servers"]]
    for entry in record.list_accepted("subtotal_committed"):
        holders = set(entry.fields[1])
        if len(holders) < max(min(5, record.majority), record.fault_limit + 1):
            yield f"entry {entry.index} has only {len(holders)} holders"
        if len({regions[index] for index in holders}) < min(2, len(set(regions))):
            yield f"the holders of entry {entry.index} are in one region"


def check_evidence(history, record):
    """The record lacks exactly the evidence that no disk has, and only if no holder's survived."""
    for entry in record.list_accepted("subtotal_committed"):
        cluster_id, holders = entry.fields[0][0], set(entry.fields[1])
        is_lost = cluster_id in history.lost_evidence
        is_destroyed = cluster_id in history.destroyed_evidence
        if is_lost != is_destroyed:
            yield f"evidence of entry {entry.index} is lost: {is_lost}, destroyed: {is_destroyed}"
        if is_destroyed and (intact := holders.difference(history.destroyed_evidence[cluster_id])):
            yield f"the intact holders {sorted(intact)} lack the evidence of entry {entry.index}"


CLUSTER_CHECKS = (
    check_equivocation,
    check_peer_sums,
    check_reserve_proofs,
    check_share_storage,
    check_aborts,
    check_reservations,
    check_holders,
    check_evidence,
)
