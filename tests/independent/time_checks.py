"""Checks of the ticks, the outages and the grace. Like `checks`, they import no product code."""

from itertools import pairwise
from math import inf
from statistics import median_low

from msgspec import msgpack

from tests.independent.public_record import hash_fields, list_bodies

INTERVAL_S = 30
MIN_PAUSE_S = 2
MAX_PAUSE_S = 3600
# A server is live shortly before it answers, and until it notices a failure.
LIVE_SLACK_S = 5


def list_runs_without_tick(indexes, stop):
    return [range(a + 1, b) for a, b in pairwise([-1, *sorted(indexes), stop]) if b > a + 1]


def list_commit_periods(history):
    """Return pairs of times between which a quorum committed: a first deposit, and its proof."""
    periods = []
    for cast in history.casts:
        first_times_s = {frame.tag: frame.time_s for frame in reversed(cast.frames)}
        if first_times_s.keys() >= {"deposit", "deposited"}:
            periods.append((first_times_s["deposit"], first_times_s["deposited"]))
    return periods


def check_voting_ticks(history, record):
    """An interval has a tick only if the ledger had a quorum, and always if it saved a ballot."""
    opens_at_s, indexes, uncertain_indexes = record.manifest["opens_at_s"], set(), set()
    times_s = [
        item.time_s for item, body in list_bodies(history, "/v1/status") if body["has_quorum"]
    ]
    times_s += history.earlier_live_times_s
    periods = [(time_s, time_s) for time_s in times_s] + list_commit_periods(history)
    for entry in record.list_accepted("voting_ticked"):
        _, index, is_certain, _ = entry.fields
        (indexes if is_certain else uncertain_indexes).add(index)
        count = record.count_statement_signers(entry)
        if count <= (1 + is_certain) * record.fault_limit:
            yield f"entry {entry.index} has {count} signers"
        if not is_certain:
            continue
        middle_s = opens_at_s + (index + 0.5) * INTERVAL_S
        distances_s = (max(abs(time_s - middle_s) for time_s in period) for period in periods)
        if all(distance_s > INTERVAL_S / 2 + LIVE_SLACK_S for distance_s in distances_s):
            yield f"no server ran in interval {index}, which has a tick"
    stop = max(indexes | uncertain_indexes, default=-1) + 1
    runs = list_runs_without_tick(indexes, stop)
    uncertain_runs = [run for run in runs if uncertain_indexes.intersection(run)]
    possible_indexes = indexes.union(*uncertain_runs)
    for cast in history.casts:
        if cast.reason == "saved":
            first, last = (int(s - opens_at_s) // INTERVAL_S for s in (cast.cast_s, cast.ended_s))
            is_after_uncertain_tick = last >= stop and stop - 1 not in indexes and uncertain_runs
            if possible_indexes.isdisjoint(range(first, last + 1)) and not is_after_uncertain_tick:
                yield f"the ballot of voter {cast.voter_index} was cast and saved in an outage"
    ends_s = [entry.fields[1] / 1000 for entry in record.list_accepted("grace_end_bounded")]
    if ends_s and stop < (end_index := int(ends_s[0] - opens_at_s) // INTERVAL_S):
        stop = end_index
        uncertain_indexes.add(end_index - 1)
    expected_outages = [
        (start_s, opens_at_s + run.stop * INTERVAL_S, not uncertain_indexes.isdisjoint(run))
        for run in list_runs_without_tick(indexes, stop)
        if (start_s := opens_at_s + run.start * INTERVAL_S) < min(ends_s, default=inf)
    ]
    outages = [
        (item["started_at_s"], item["ended_at_s"], item["is_uncertain"])
        for item in history.certificate.get("outages", ())
    ]
    if outages != expected_outages:
        yield f"the certificate lists the outages {outages}, expected {expected_outages}"


def count_grace_signers(entry, record):
    *fields, pauses_ms, statements = entry.fields
    unsigned = msgpack.encode([entry.tag, *fields, [], []])
    message = hash_fields("statement", record.manifest_digest, unsigned)
    return len(
        {
            server
            for (server, signature), pause_ms in zip(statements, pauses_ms, strict=False)
            if record.is_signed_by(server, hash_fields("grace-pause", message, pause_ms), signature)
        }
    )


def compute_pause_s(ticks, grace_ms):
    """Return the pause that the accepted `ticks` of the last closing time give."""
    pairs, live_ms = [(0, 0)], 0

    def add_pair(pair_live_ms, pause_s):
        if pause_s >= pairs[-1][1] + MIN_PAUSE_S:
            pairs.append((pair_live_ms, round(pause_s)))

    for entry in ticks:
        live_ms, pause_s = entry.fields[2], median_low(entry.fields[3]) / 1000
        while pairs[-1][1] >= pause_s + MIN_PAUSE_S:
            add_pair(pairs.pop()[0], pause_s)
        add_pair(live_ms, pause_s)
    if live_ms < grace_ms:
        return MAX_PAUSE_S
    return min(max(pause_s for ms, pause_s in pairs if ms <= grace_ms), MAX_PAUSE_S)


def check_grace_ticks(history, record):
    """A majority signs each tick of the grace, and the grace ends when those ticks say."""
    ticks, grace_s = record.list_accepted("grace_ticked"), record.manifest["grace_s"]
    for entry in ticks:
        if (count := count_grace_signers(entry, record)) < record.majority:
            yield f"entry {entry.index} has {count} signers"
    current_ticks = [entry for entry in ticks if entry.fields[1] == 1000 * record.closes_at_s]
    end_ms = 1000 * (record.closes_at_s + grace_s + compute_pause_s(current_ticks, 1000 * grace_s))
    for entry in record.list_accepted("grace_ended"):
        if entry.fields[0] != end_ms:
            yield f"the grace ended at {entry.fields[0]} ms, and the ticks give {end_ms}"
    for entry in record.list_accepted("grace_end_bounded"):
        if (count := record.count_statement_signers(entry)) <= record.fault_limit:
            yield f"entry {entry.index} has {count} signers"
        if any(
            item.time_s > entry.fields[1] / 1000 + LIVE_SLACK_S and body["remaining_grace_s"]
            for item, body in list_bodies(history, "/v1/status")
            if body["has_quorum"]
        ):
            yield f"a server had grace left after {entry.fields[1]} ms"


def check_grace_ballot_count(history, record):
    """The certificate counts each ballot whose cluster or deposit entered in the grace."""
    if not (history.certificate and (starts := record.list_accepted("grace_started"))):
        return
    start_index = starts[-1].index
    openings = record.list_accepted("cluster_opened")
    cluster_ids = {entry.fields[0] for entry in openings if entry.index > start_index}
    peer_cluster_ids = {entry.index: entry.fields[0][0] for entry in record.list_subtotals()[0]}
    depositors = set()
    for entry in record.list_accepted("deposits_recorded"):
        if entry.index > start_index:
            depositors |= {deposit[0] for deposit in entry.fields[0]} - entry.skipped_voters
    ballots = [ballot for ballot in record.ballots if ballot.ledger_index > start_index]
    # A peer subtotal deletes its voters' deposits, so only its cluster's opening dates it.
    min_count = sum(
        peer_cluster_ids[ballot.ledger_index] in cluster_ids
        if ballot.ledger_index in peer_cluster_ids
        else ballot.voter_index in depositors
        for ballot in ballots
    )
    if not min_count <= (count := history.certificate["grace_ballot_count"]) <= len(ballots):
        yield f"grace_ballot_count is {count}, expected {min_count} to {len(ballots)}"


TIME_CHECKS = (check_voting_ticks, check_grace_ticks, check_grace_ballot_count)
