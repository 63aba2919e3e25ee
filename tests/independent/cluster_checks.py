"""Checks of the rules for devices and clusters. Like `checks`, they import no product code."""

from collections import defaultdict
from math import ceil

from tests.independent.public_record import MIN_SET_SIZE, hash_fields, is_signature_valid

COMPANIONS_IN_SECOND_SUM = 4
COMPANIONS_IN_LATER_SUM = 20
BARRING_FAILURE_COUNT = 2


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


def check_balance(history, record):
    """P2: a join states its device's earlier sums, and each counted set has enough companions."""
    aborts = record.list_accepted("cluster_aborted")
    dissolved_clusters = {entry.fields[0] for entry in aborts if entry.is_dissolved}
    exposure_counts = {}
    for (voter_index, _), frames in group_frames_by_device(history).items():
        stated_count = 0
        for index, frame in enumerate(frames):
            if frame.tag == "deal":
                exposure_counts[frame.cluster_id, voter_index] = stated_count
            elif frame.tag == "hello" and frame.cluster_id is None:
                stated_count = frame.exposure_count
                sum_count = len(list_released_clusters(frames[:index]) - dissolved_clusters)
                if stated_count < sum_count:
                    yield f"voter {voter_index} stated {stated_count} of {sum_count} exposures"
    for entry in record.list_accepted("subtotal_committed"):
        cluster_id, voter_indexes = entry.fields[0][:2]
        counts = [exposure_counts.get((cluster_id, index)) for index in voter_indexes]
        if None in counts:
            yield f"entry {entry.index} counts a voter who sent no deal in its cluster"
            continue
        required_count = COMPANIONS_IN_SECOND_SUM * counts.count(1)
        required_count += COMPANIONS_IN_LATER_SUM * sum(count > 1 for count in counts)
        if counts.count(0) < max(MIN_SET_SIZE, required_count):
            yield f"entry {entry.index} has too few companions for the exposure counts {counts}"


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
    """One open cluster at most reserves a voter, and never under a coordinator that it bars."""
    open_clusters, reserved_voters, failures = {}, set(), defaultdict(list)
    for entry in (entry for entry in record.entries if entry.is_accepted):
        if entry.tag == "cluster_opened":
            cluster_id, coordinator, voter_indexes = entry.fields[:3]
            voters = set(voter_indexes) - set(entry.unreserved_voters)
            if voters & reserved_voters:
                yield f"entry {entry.index} reserves a voter who is reserved or counted"
            for voter_index in voters:
                recent_failures = failures[voter_index][::-1][: 2 * record.fault_limit]
                if recent_failures.count(coordinator) >= BARRING_FAILURE_COUNT:
                    yield f"voter {voter_index} bars the coordinator of entry {entry.index}"
            open_clusters[cluster_id] = coordinator, voters
            reserved_voters |= voters
        elif entry.tag in ("subtotal_committed", "cluster_aborted"):
            is_aborted = entry.tag == "cluster_aborted"
            cluster_id, counted_voters = (
                (entry.fields[0], ()) if is_aborted else entry.fields[0][:2]
            )
            coordinator, voters = open_clusters.pop(cluster_id, (None, set()))
            for voter_index in voters - set(counted_voters):
                failures[voter_index].append(coordinator)
                reserved_voters.discard(voter_index)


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
    check_balance,
    check_share_storage,
    check_aborts,
    check_reservations,
    check_holders,
    check_evidence,
)
