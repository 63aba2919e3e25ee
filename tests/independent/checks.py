"""One check for each promise. Each yields its violations, and none imports product code."""

from base64 import b64decode
from collections import Counter
from math import inf

from msgspec import msgpack
from msgspec.structs import replace

from tests.independent.public_record import PublicRecord

MIN_SET_SIZE = 10
MAX_SUMS_PER_CAST = 2
CAST_DEADLINE_S = 300
MAX_UNCOUNTED_SHARE = 0.1
# Covers a leader election and the commit of the entry that marks a time.
COMMIT_SLACK_S = 10


def list_bodies(history, path):
    responses = history.responses
    return [(item, item.body) for item in responses if item.path == path and item.status == 200]


def list_sent_clusters(cast, tag):
    return {frame.cluster_id for frame in cast.frames if frame.is_sent and frame.tag == tag}


def count_released_sums(cast):
    """Count the clusters in which `cast` released, unless its frames show a set without it."""
    latest_positions, own_positions, clusters = {}, {}, set()
    for frame in cast.frames:
        latest_positions[frame.tag] = set(frame.positions)
        if frame.tag == "deal":
            own_positions.setdefault(frame.cluster_id, latest_positions.get("roster", set()))
        elif frame.tag == "release":
            certified_positions = latest_positions.get("certificate", set())
            if own_positions.get(frame.cluster_id, set()) <= certified_positions:
                clusters.add(frame.cluster_id)
    return len(clusters)


def map_ballots_to_casts(history, record):
    """Return each stored ballot's cast, or None if no device of that voter sent it."""
    casts = {
        (cast.voter_index, digest): cast
        for cast in history.casts
        for digest in cast.commitment_digests
    }
    return {ballot: casts.get(ballot[1:]) for ballot in record.ballots}


def check_receipts(history, record):
    """P1: a majority signed each receipt, and the final ledger counts the saved choice."""
    sources = {ballot[:2]: cast for ballot, cast in map_ballots_to_casts(history, record).items()}
    for cast in history.casts:
        if cast.receipt is None:
            if cast.reason in ("saved", "already_voted"):
                yield f"voter {cast.voter_index} got {cast.reason} without a receipt"
            continue
        entry = cast.receipt["entry"]
        checkpoint, source = entry["checkpoint"], sources.get((entry["index"], cast.voter_index))
        if record.count_checkpoint_signers(checkpoint) < record.majority:
            yield f"no majority signed the receipt of voter {cast.voter_index}"
        is_covered = entry["index"] < checkpoint["size"]
        if not (
            source and is_covered and record.has_prefix(checkpoint["size"], checkpoint["root"])
        ):
            yield f"the ledger lacks the receipted ballot of voter {cast.voter_index}"
        elif cast.reason == "saved" and source.choice != cast.choice:
            yield f"voter {cast.voter_index} saved {cast.choice}, but {source.choice} is counted"


def check_durability(history, record):
    """P1: whenever all servers are killed, a majority of disks has each receipted entry."""
    for sample in history.disk_samples:
        casts = [cast for cast in history.casts if cast.receipt and cast.ended_s < sample.time_s]
        for payload in {cast.receipt["entry"]["payload"] for cast in casts}:
            if (disk_count := sum(payload in log for log in sample.logs)) < record.majority:
                yield f"a receipted subtotal is on {disk_count} disks"


def check_exposure(history, record):
    """P2: a device sends no join before the cast, and bounds the sums that it releases."""
    for cast in history.casts:
        if (sum_count := count_released_sums(cast)) > MAX_SUMS_PER_CAST:
            yield f"one cast of voter {cast.voter_index} entered {sum_count} sums"
        if list_sent_clusters(cast, "release") & list_sent_clusters(cast, "dissolve"):
            yield f"voter {cast.voter_index} both released and dissolved a cluster"
        tags = {frame.tag for frame in cast.frames if frame.is_sent and frame.time_s < cast.cast_s}
        if tags - {"open", "present"}:
            yield f"voter {cast.voter_index} sent {tags} before the cast"


def check_subtotals(history, record):
    """P3, P4: subtotals are disjoint, and have at least 10 ballots and f + 1 attesters."""
    for entry in record.list_accepted("subtotal_committed"):
        subtotal, _, attestations, _, *digests = entry.fields
        if len(subtotal[1]) < MIN_SET_SIZE:
            yield f"entry {entry.index} has only {len(subtotal[1])} ballots"
        fields = (msgpack.encode(subtotal), *digests)
        attester_count = record.count_signers(attestations, "subtotal-3", *fields)
        if attester_count <= record.fault_limit:
            yield f"entry {entry.index} has only {attester_count} attesters"
    for voter_index, count in Counter(ballot.voter_index for ballot in record.ballots).items():
        if count > 1:
            yield f"voter {voter_index} is counted {count} times"


def check_answers(history, record):
    """P4: every cast ends within 5 minutes, and a ballot reported as not saved is not counted."""
    for cast in history.casts:
        if cast.reason == "unfinished" or cast.ended_s - cast.cast_s > CAST_DEADLINE_S:
            yield f"voter {cast.voter_index} had no answer for {cast.ended_s - cast.cast_s:.0f} s"
    for cast in filter(None, map_ballots_to_casts(history, record).values()):
        if cast.reason not in ("saved", "no_receipt", "vanished", "unfinished"):
            yield f"voter {cast.voter_index} got {cast.reason} for a counted ballot"


def check_result_secrecy(history, record):
    """P5: no result precedes the end of the grace, and no decryption share the closing quorum."""
    for response, _ in list_bodies(history, "/v1/result"):
        if response.time_s < record.closes_at_s + record.manifest["grace_s"]:
            yield f"server {response.server_index} served a result before the end of the grace"
    previous_index = max((ballot.ledger_index for ballot in record.ballots), default=0)
    closes = [
        item for item in record.list_accepted("election_closed") if item.index > previous_index
    ]
    quorum = (record.server_count + record.fault_limit) // 2 + 1
    if not closes or record.count_statement_signers(closes[0]) < quorum:
        yield f"no election_closed with a closing quorum follows entry {previous_index}"
        return
    for entry in record.entries[: closes[0].index]:
        if entry.tag == "decryption_shared" and entry.fields[0] not in history.malicious_servers:
            yield f"entry {entry.index} is a decryption share before the close"


def check_tally(history, record):
    """P6, P7: every result equals the sum of the choices behind the stored ballots."""
    casts = map_ballots_to_casts(history, record)
    for ballot in (ballot for ballot, cast in casts.items() if cast is None):
        yield f"no device sent the stored ballot of voter {ballot.voter_index}"
    choices = [cast.choice for cast in casts.values() if cast]
    expected_counts = [choices.count(option) for option in range(len(record.manifest["options"]))]
    for response, body in list_bodies(history, "/v1/result"):
        if (body["counts"], body["ballot_count"]) != (expected_counts, len(casts)):
            yield f"server {response.server_index}: {body['counts']}, expected {expected_counts}"


def check_agreement(history, record):
    """P6: every ledger and every checkpoint that a server returned is a prefix of one ledger."""
    for server_index, rows in history.ledgers.items():
        if rows != record.rows[: len(rows)]:
            yield f"the ledger of server {server_index} diverges"
    for response, body in list_bodies(history, "/v1/checkpoint"):
        is_within_ledger = body["size"] <= len(record.rows)
        if is_within_ledger and not record.has_prefix(body["size"], b64decode(body["root"])):
            yield f"checkpoint {body['size']} of server {response.server_index} diverges"


def check_catch_up(history, record):
    """P8: a process that answers knows every receipt that was issued before it started."""
    receipt_times_s = {}
    for cast in sorted(history.casts, key=lambda cast: cast.ended_s):
        if cast.receipt:
            receipt_times_s.setdefault(f"/v1/receipts/{cast.voter_index}", cast.ended_s)
    for response in history.responses:
        start_s = response.process_start_s
        if response.status == 404 and receipt_times_s.get(response.path, inf) < start_s:
            yield f"server {response.server_index} denied {response.path}"
    for response, body in list_bodies(history, "/v1/status"):
        count = sum(time_s < response.process_start_s for time_s in receipt_times_s.values())
        if body["ballot_count"] is not None and body["ballot_count"] < count:
            yield f"server {response.server_index} reported {body['ballot_count']} of {count}"


def list_uncounted_voters(history, record):
    """Return the honest, connected voters who began before the close and are not counted."""
    casts = [cast for cast in history.casts if cast.began_s < record.closes_at_s]
    counted_voters = {ballot.voter_index for ballot in record.ballots}
    return {cast.voter_index for cast in casts if cast.is_entitled} - counted_voters


def check_timely_voters(history, record):
    """Whoever began in time is counted, unless exposed or among the last nine.

    Malicious servers may delay voters past the grace, but must not stop the election.
    """
    clusters = {
        entry.fields[0]: entry.fields[2] for entry in record.list_accepted("cluster_opened")
    }
    voters = list_uncounted_voters(history, record)
    if len(voters) > MAX_UNCOUNTED_SHARE * (len(voters) + len(record.ballots)):
        yield f"{len(voters)} timely voters are uncounted, and {len(record.ballots)} are counted"
    for entry in record.list_accepted("cluster_aborted"):
        if not entry.is_dissolved:
            voters -= set(clusters.get(entry.fields[0], ()))
    first_cast_s = min((c.cast_s for c in history.casts if c.voter_index in voters), default=inf)
    later_count = sum(
        cast.reason == "saved" and cast.began_s > first_cast_s + 3 * COMMIT_SLACK_S
        for cast in history.casts
    )
    if max(len(voters), later_count) >= MIN_SET_SIZE and not history.malicious_servers:
        yield f"{len(voters)} timely, unexposed voters are not counted: {sorted(voters)[:5]}"


def check_deadline(history, record):
    """The grace lasts `grace_s` plus outages, and admits nobody afterwards."""
    entries = record.list_accepted("grace_ended")
    if len(entries) != 1 or record.count_statement_signers(entries[0]) < record.majority:
        yield "the ledger lacks a single grace_ended that a majority signed"
        return
    ended_at_s = entries[0].fields[0] / 1000
    statuses = list_bodies(history, "/v1/status")
    live_seconds = {int(response.time_s) for response, body in statuses if body["has_quorum"]}
    live_s = sum(record.closes_at_s <= second < ended_at_s for second in live_seconds)
    if not live_s - COMMIT_SLACK_S <= record.manifest["grace_s"] <= ended_at_s - record.closes_at_s:
        yield f"the grace lasted {ended_at_s - record.closes_at_s} s, {live_s} s with a quorum"
    if any(entry.index > entries[0].index for entry in record.list_accepted("cluster_opened")):
        yield "a cluster opened after grace_ended"
    for cast in filter(None, map_ballots_to_casts(history, record).values()):
        late_s = cast.began_s - (record.closes_at_s if cast.has_true_clock else ended_at_s)
        if late_s > COMMIT_SLACK_S:
            yield f"voter {cast.voter_index} began {late_s:.0f} s late and is counted"


def check_amendments(history, record):
    """Confirmed amendments last, a ballot needs the current code, and a counted ballot stands."""
    amendments = record.list_accepted("amended")
    if lost := set(history.amendment_signatures) - {entry.fields[5] for entry in amendments}:
        yield f"the ledger lacks {len(lost)} confirmed amendments"
    latest = {entry.fields[2]: entry for entry in amendments if entry.fields[1] != "extend"}
    for ballot, cast in map_ballots_to_casts(history, record).items():
        if cast and (entry := latest.get(ballot.voter_index)):
            if entry.index > ballot.ledger_index:
                yield f"entry {entry.index} amends the counted voter {ballot.voter_index}"
            elif entry.fields[3] != cast.public_key:
                yield f"voter {ballot.voter_index} is counted under an invalid code"


def check_recovery(history, record):
    """The ledger and `ruvera verify` show a recovery exactly if operators asked for one."""
    is_expected = any(description == "recover" for _, description in history.faults)
    is_recorded = bool(record.list_accepted("recovered"))
    if is_recorded != is_expected or (
        is_expected and "recover" not in history.verify_output.lower()
    ):
        yield f"recovery requested: {is_expected}, recorded: {is_recorded}; {history.verify_output}"


CHECKS = (
    check_receipts,
    check_durability,
    check_exposure,
    check_subtotals,
    check_answers,
    check_result_secrecy,
    check_tally,
    check_agreement,
    check_catch_up,
    check_timely_voters,
    check_deadline,
    check_amendments,
    check_recovery,
)


def list_violations(history):
    """Return (check name, description) pairs. The responses of malicious servers are ignored."""
    violations = [("scenario", failure) for failure in history.failures]
    if not history.ledgers or not any(cast.receipt for cast in history.casts):
        return [*violations, ("scenario", "the election has no result or no receipt")]
    responses = [r for r in history.responses if r.server_index not in history.malicious_servers]
    history, record = replace(history, responses=responses), PublicRecord(history)
    return violations + [(c.__name__, text) for c in CHECKS for text in c(history, record)]
