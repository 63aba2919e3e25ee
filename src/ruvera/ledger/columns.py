"""Judges and applies a run of openings and subtotals by operations on its columns.

`is_run_accepted` is a sufficient condition: if it is false, the rules judge each entry instead.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import chain
from operator import attrgetter

from ruvera.election.entries import ClusterOpened, SubtotalCommitted
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.rules.clusters import MAX_OPEN_CLUSTER_COUNT
from ruvera.ledger.state import ElectionState, OpenCluster, Phase
from ruvera.ledger.suspensions import SUBTOTALS_PER_DISCOUNT
from ruvera.ledger.voters import find_absent_voters

ClusterEntry = ClusterOpened | SubtotalCommitted
_get_opening = attrgetter("cluster_id", "coordinator", "voter_indexes", "holders")
_get_subtotal = attrgetter("subtotal.cluster_id", "subtotal.voter_indexes", "prefix_digest")


def is_run_accepted(state: ElectionState, run: Sequence[ClusterEntry]) -> bool:
    """Return True only if the rules accept each of the admissible `run`, with every voter."""
    if (
        state.phase is not Phase.OPEN
        or state.is_voting_paused
        or state.grace_started_index is not None
        or state.suspended_servers
    ):
        return False
    openings = [entry for entry in run if type(entry) is ClusterOpened]
    subtotals = [entry for entry in run if type(entry) is SubtotalCommitted]
    return (not openings or _are_openings_accepted(state, openings)) and (
        not subtotals or _are_subtotals_accepted(state, subtotals)
    )


def apply_run(state: ElectionState, run: Sequence[ClusterEntry]) -> None:
    """Apply `run`, for which `is_run_accepted` is true."""
    table, deposits, clusters = state.voters, state.deposits, state.open_clusters
    counts, prefix_digest = state.opening_counts, state.prefix_digest
    amendment_count, ballot_counts = len(state.amendments.entries), Counter[int]()
    indexes = []
    for index, entry in enumerate(run, state.size):
        if type(entry) is ClusterOpened:
            cluster_id, voters = entry.cluster_id, entry.voter_indexes
            number = table.reserve_voters(cluster_id, voters)
            deposits.reserve_voters(cluster_id, voters)
            counts[entry.coordinator] += 1
            clusters[cluster_id] = OpenCluster(
                entry.coordinator,
                0,
                voters,
                entry.holders,
                entry,
                prefix_digest,
                number,
                index,
                amendment_count,
            )
        elif type(entry) is SubtotalCommitted:
            subtotal = entry.subtotal
            cluster_id, voters = subtotal.cluster_id, subtotal.voter_indexes
            cluster = clusters.pop(cluster_id)
            reserved = cluster.reserved_voters
            absent = find_absent_voters(reserved, voters) if len(reserved) > len(voters) else ()
            if cluster.opening is not None:
                counts[cluster.opening.coordinator] -= 1
                deposits.end_reservations(cluster_id, len(reserved), absent, False)
            state.cluster_end_indexes[cluster_id] = index
            table.end_cluster(cluster.number, absent, index)
            indexes.append(index)
            ballot_counts[entry.wall_time_s] += len(voters)
            state.encrypted_total.add_subtotal(subtotal.ciphertexts)
    previous_count = len(state.subtotal_indexes) // SUBTOTALS_PER_DISCOUNT
    state.subtotal_indexes.extend(indexes)
    for _ in range(previous_count, len(state.subtotal_indexes) // SUBTOTALS_PER_DISCOUNT):
        state.failure_scores = state.failure_scores.apply_discount(1)
    for wall_time_s, ballot_count in ballot_counts.items():
        state.ballot_count += ballot_count
        state.turnout.add_ballots(wall_time_s, ballot_count)
    state.opened_cluster_count += len(run) - len(indexes)
    state.size += len(run)


def _are_openings_accepted(state: ElectionState, openings: Sequence[ClusterOpened]) -> bool:
    cluster_ids, coordinators, rosters, holders = zip(*map(_get_opening, openings), strict=True)
    voters, server_count = list(chain.from_iterable(rosters)), state.manifest.server_count
    lobbies = filter(None, map(attrgetter("lobby"), openings))
    return (
        len(set(cluster_ids)) == len(cluster_ids)
        and state.cluster_end_indexes.keys().isdisjoint(cluster_ids)
        and state.open_clusters.keys().isdisjoint(cluster_ids)
        and not any(map(state.deposits.is_set, cluster_ids))
        and max(chain(coordinators, lobbies, *holders)) < server_count
        and sum(map(len, map(set, holders))) == sum(map(len, holders))
        and max(state.opening_counts) + len(openings) <= MAX_OPEN_CLUSTER_COUNT
        and max(voters, default=0) < state.amendments.index_count
        and len(set(voters)) == len(voters)
        and not state.list_unavailable_voters(voters)
        and not state.amendments.select_amended_voters(voters)
    )


def _are_subtotals_accepted(state: ElectionState, subtotals: Sequence[SubtotalCommitted]) -> bool:
    cluster_ids, members, digests = zip(*map(_get_subtotal, subtotals), strict=True)
    clusters = list(filter(None, map(state.open_clusters.get, cluster_ids)))
    return (
        len(set(cluster_ids)) == len(cluster_ids) == len(clusters)
        and state.deposits.open_sets.keys().isdisjoint(cluster_ids)
        and min(map(len, members)) >= MIN_SET_SIZE
        and tuple(map(attrgetter("prefix_digest"), clusters)) == digests
        and all(
            voters == reserved
            or len(find_absent_voters(reserved, voters)) == len(reserved) - len(voters)
            for voters, reserved in zip(
                members, map(attrgetter("reserved_voters"), clusters), strict=True
            )
        )
    )
