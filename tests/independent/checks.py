"""One check for each promise. Each yields its violations, and none imports product code."""

from base64 import b64decode
from collections import Counter
from math import inf

from msgspec import msgpack
from msgspec.structs import replace

from tests.independent.ballot_checks import check_ballots
from tests.independent.cluster_checks import CLUSTER_CHECKS
from tests.independent.decision_checks import (
    check_cancellation,
    check_paper_ballots,
    check_postal_marks,
)
from tests.independent.key_checks import (
    KEY_CHECKS,
    check_key_proofs,
    check_trustee_key,
    compute_closing_root,
)
from tests.independent.public_record import (
    MIN_SET_SIZE,
    POINT_SIZE,
    PublicRecord,
    count_choices,
    decode_json_checkpoint,
    list_bodies,
)
from tests.independent.result_checks import check_outcomes
from tests.independent.rollback_checks import check_rollback_reports
from tests.independent.segment_checks import check_segments
from tests.independent.selection_checks import check_selection
from tests.independent.set_checks import SET_CHECKS, check_releases, check_sets
from tests.independent.time_checks import TIME_CHECKS

KEY_PROOF_SIZE = 64
PAUSING_BLOCKERS = {"awaiting_officer", "rollback"}
# The faults after which the servers may lack commits.
LOSS_FAULTS = ("recover", "roll back")
CAST_DEADLINE_S = 300
# Covers a leader election and the commit of the entry that marks a time.
COMMIT_SLACK_S = 10
# The reasons that do not tell a voter that this cast's ballot is not saved.
NON_REFUSALS = ("saved", "no_receipt", "deposited", "vanished", "unfinished")
# The reasons that are true of an honest device with a current code.
ENTITLED_REASONS = (*NON_REFUSALS, "already_voted", "closed", "too_late")
TAGS_THAT_AWAIT_THE_OFFICER = (
    *("cluster_opened", "deposits_recorded", "set_opened", "voting_ticked"),
    *("grace_started", "grace_ticked", "grace_ended"),
)


def list_sent_clusters(cast, tag):
    return {frame.cluster_id for frame in cast.frames if frame.is_sent and frame.tag == tag}


def map_ballots_to_casts(history, record):
    """Return each stored ballot's cast, or None if no device of that voter sent it."""
    casts = {
        (cast.voter_index, digest): cast
        for cast in history.casts
        for digest in cast.commitment_digests
    }
    return {ballot: casts.get(ballot[1:]) for ballot in record.ballots}


def is_receipt_consistent(cast, record):
    """Return whether the receipt names this election and voter, and proves the ledger's row."""
    receipt, entry = cast.receipt, cast.receipt["entry"]
    proof = record.compute_inclusion_proof(entry["index"], 0, entry["checkpoint"]["size"])
    return (
        (receipt["version"], receipt["manifest_digest"]) == (3, record.manifest_digest)
        and receipt["voter_index"] == cast.voter_index
        and (entry["payload"], entry["verdict"]) == record.rows[entry["index"]]
        and entry["proof"] == proof
    )


def check_receipts(history, record):
    """P1: a quorum signed each receipt, and the final ledger counts the saved choice."""
    sources = {ballot[:2]: cast for ballot, cast in map_ballots_to_casts(history, record).items()}
    for cast in history.casts:
        if cast.receipt is None:
            if cast.reason in ("saved", "already_voted"):
                yield f"voter {cast.voter_index} got {cast.reason} without a receipt"
            continue
        entry = cast.receipt["entry"]
        checkpoint, source = entry["checkpoint"], sources.get((entry["index"], cast.voter_index))
        if not record.has_checkpoint_quorum(checkpoint):
            yield f"no quorum signed the receipt of voter {cast.voter_index}"
        is_covered = entry["index"] < checkpoint["size"]
        if not (
            source and is_covered and record.has_prefix(checkpoint["size"], checkpoint["root"])
        ):
            yield f"the ledger lacks the receipted ballot of voter {cast.voter_index}"
        elif not is_receipt_consistent(cast, record):
            yield f"the receipt of voter {cast.voter_index} does not prove entry {entry['index']}"
        elif cast.reason == "saved" and source.choice != cast.choice:
            yield f"voter {cast.voter_index} saved {cast.choice}, but {source.choice} is counted"


def check_lookups(history, record):
    """P1: each receipt that the HTTP API returns proves a ballot of the final ledger."""
    counted_ballots = {ballot[:2] for ballot in record.ballots}
    bodies = {
        (response.path, str(response.body)): response.body
        for response in history.responses
        if response.path.startswith("/v1/receipts/") and response.status == 200
    }
    for (path, _), body in bodies.items():
        entry, checkpoint = body["entry"], decode_json_checkpoint(body["entry"]["checkpoint"])
        index, size = entry["index"], checkpoint["size"]
        if not (
            (index, int(path.rpartition("/")[2])) in counted_ballots
            and (b64decode(entry["payload"]), b64decode(entry["verdict"])) == record.rows[index]
            and record.has_checkpoint_quorum(checkpoint)
            and record.has_prefix(size, checkpoint["root"])
            and b64decode(entry["proof"]) == record.compute_inclusion_proof(index, 0, size)
        ):
            yield f"{path} returned a receipt that proves no counted ballot"


def check_durability(history, record):
    """P1: whenever all servers are killed, a quorum of disks has each receipted entry."""
    for sample in history.disk_samples:
        casts = [cast for cast in history.casts if cast.receipt and cast.ended_s < sample.time_s]
        for payload in {cast.receipt["entry"]["payload"] for cast in casts}:
            if (disk_count := sum(payload in log for log in sample.logs)) < record.quorum:
                yield f"a receipted subtotal is on {disk_count} disks"


def check_exposure(history, record):
    """P2: a device sends no join before the cast, and never releases and dissolves one cluster."""
    for cast in history.casts:
        if list_sent_clusters(cast, "release") & list_sent_clusters(cast, "dissolve"):
            yield f"voter {cast.voter_index} both released and dissolved a cluster"
        tags = {frame.tag for frame in cast.frames if frame.is_sent and frame.time_s < cast.cast_s}
        if tags - {"open", "present"}:
            yield f"voter {cast.voter_index} sent {tags} before the cast"


def check_subtotals(history, record):
    """P3, P4: subtotals are disjoint, and have 10 or more voters and enough attesters."""
    openings = {entry.fields[0]: entry for entry in record.list_accepted("cluster_opened")}
    for entry in record.list_accepted("subtotal_committed"):
        subtotal, _, attestations, _, *digests = entry.fields
        if len(subtotal[1]) < MIN_SET_SIZE:
            yield f"entry {entry.index} has only {len(subtotal[1])} ballots"
        fields = (msgpack.encode(subtotal), *digests)
        attester_count = record.count_signers(attestations, "subtotal", *fields)
        if attester_count < max(min(3, record.majority), record.fault_limit + 1):
            yield f"entry {entry.index} has only {attester_count} attesters"
    for entry in record.list_subtotals()[0]:
        subtotal, _, _, _, *digests = entry.fields
        opening = openings.get(subtotal[0])
        if opening is None or not set(subtotal[1]) <= set(opening.fields[2]):
            yield f"entry {entry.index} counts a voter whom its cluster does not reserve"
        elif digests[1] != record.compute_prefix_digest(opening.index):
            yield f"entry {entry.index} is attested under another key or electorate"
    for voter_index, count in Counter(ballot.voter_index for ballot in record.ballots).items():
        if count > 1:
            yield f"voter {voter_index} is counted {count} times"


def check_answers(history, record):
    """P4: every cast ends within 5 minutes, and no voter is told a wrong outcome."""
    counted_casts = list(filter(None, map_ballots_to_casts(history, record).values()))
    counted_voters = {ballot.voter_index for ballot in record.ballots}
    counted_keys = {cast.public_key for cast in counted_casts}
    for cast in history.casts:
        is_cancelled = cast.reason == "cancelled" and history.cancellation_reason is not None
        if cast.is_entitled and cast.reason not in ENTITLED_REASONS and not is_cancelled:
            yield f"voter {cast.voter_index} has a current code, and got {cast.reason}"
        if (cast.reason == "closed" and cast.voter_index in counted_voters) or (
            cast.reason == "wrong_code" and cast.public_key in counted_keys
        ):
            yield f"voter {cast.voter_index} got {cast.reason}, and a cast with that code counts"
        if cast.reason == "too_late" and cast.is_entitled and cast.began_s < record.closes_at_s - 1:
            yield f"voter {cast.voter_index} began before the close, and got too_late"
        if cast.reason == "unfinished" or cast.ended_s - cast.cast_s > CAST_DEADLINE_S:
            yield f"voter {cast.voter_index} had no answer for {cast.ended_s - cast.cast_s:.0f} s"
    for cast in counted_casts:
        if cast.reason not in NON_REFUSALS and history.cancellation_reason is None:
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
    if not closes or record.count_statement_signers(closes[0]) < record.quorum:
        yield f"no election_closed with a closing quorum follows entry {previous_index}"
        return
    # The entry is unsigned, so a malicious server can submit other bytes in an honest one's name.
    share_size = POINT_SIZE * len(record.slots) + KEY_PROOF_SIZE
    for entry in record.entries[: closes[0].index]:
        is_share = entry.tag == "decryption_shared" and len(entry.fields[1]) == share_size
        if is_share and entry.fields[0] not in history.malicious_servers:
            yield f"entry {entry.index} is a decryption share before the close"


def check_one_total(history, record):
    """The ledger closes the root of all subtotals, and no server signs or decrypts another."""
    root = compute_closing_root(record)
    if [entry.fields[0] for entry in record.list_accepted("election_closed")] != [root]:
        yield "the ledger does not close exactly once, with the root of all subtotals"
    for server_index, stored in history.closing_records:
        roots = {b64decode(stored[name]) for name in ("root", "decrypted_root") if stored[name]}
        if roots - {root}:
            yield f"server {server_index} has signed or decrypted another root"
    decrypted = {index for index, stored in history.closing_records if stored["decrypted_root"]}
    for entry in record.list_accepted("decryption_shared"):
        if entry.fields[0] not in decrypted | history.malicious_servers | history.restored_servers:
            yield f"server {entry.fields[0]} has no record of its decryption"


def check_tally(history, record):
    """P6, P7: every result equals the sum of the choices behind the stored ballots."""
    casts = map_ballots_to_casts(history, record)
    for ballot in (ballot for ballot, cast in casts.items() if cast is None):
        yield f"no device sent the stored ballot of voter {ballot.voter_index}"
    choices = [cast.choice for cast in casts.values() if cast]
    expected_counts = count_choices(record, choices + history.paper_choices)
    for response, body in list_bodies(history, "/v1/result"):
        counts = [question["counts"] for question in body["questions"]]
        if (counts, body["ballot_count"]) != (
            expected_counts,
            len(casts) + len(history.paper_choices),
        ):
            yield f"server {response.server_index}: {counts}, expected {expected_counts}"
        if body["counts"] != (counts[0] if len(counts) == 1 else None):
            yield f"server {response.server_index} has the top-level counts {body['counts']}"


def check_agreement(history, record):
    """P6: every ledger and every checkpoint that a server returned is a prefix of one ledger."""
    for server_index, rows in history.ledgers.items():
        if rows != record.rows[: len(rows)]:
            yield f"the ledger of server {server_index} diverges"
    for response, body in list_bodies(history, "/v1/checkpoint"):
        checkpoint = decode_json_checkpoint(body)
        if not record.has_prefix(checkpoint["size"], checkpoint["root"]):
            yield f"checkpoint {body['size']} of server {response.server_index} diverges"
        if not record.has_checkpoint_quorum(checkpoint):
            yield f"no quorum signed checkpoint {body['size']} of server {response.server_index}"
        if checkpoint["recovery_digest"] != record.compute_recovery_digest(checkpoint["size"]):
            yield f"checkpoint {body['size']} has a wrong recovery_digest"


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
    """Whoever began in time and stayed is counted."""
    if voters := list_uncounted_voters(history, record):
        yield f"{len(voters)} timely voters are not counted: {sorted(voters)[:5]}"


def check_deadline(history, record):
    """The grace lasts `grace_s` plus outages, and admits nobody afterwards."""
    entries = record.list_accepted("grace_ended")
    if len(entries) != 1 or record.count_statement_signers(entries[0]) < record.majority:
        yield "the ledger lacks a single grace_ended that a majority signed"
        return
    ended_at_s = entries[0].fields[0] / 1000
    statuses = list_bodies(history, "/v1/status")
    live_seconds = {
        int(response.time_s)
        for response, body in statuses
        if body["has_quorum"]
        and PAUSING_BLOCKERS.isdisjoint(i["code"] for i in body["blocker_details"])
    }
    live_s = sum(record.closes_at_s <= second < ended_at_s for second in live_seconds)
    if not live_s - COMMIT_SLACK_S <= record.manifest["grace_s"] <= ended_at_s - record.closes_at_s:
        yield f"the grace lasted {ended_at_s - record.closes_at_s} s, {live_s} s with a quorum"
    for tag in ("cluster_opened", "deposits_recorded"):
        if any(entry.index > entries[0].index for entry in record.list_accepted(tag)):
            yield f"a {tag} follows grace_ended"
    for cast in filter(None, map_ballots_to_casts(history, record).values()):
        late_s = cast.began_s - (record.closes_at_s if cast.has_true_clock else ended_at_s)
        if late_s > COMMIT_SLACK_S:
            yield f"voter {cast.voter_index} began {late_s:.0f} s late and is counted"


def check_amendments(history, record):
    """Confirmed amendments last, a ballot needs the current code, and a counted ballot stands."""
    amendments = record.list_accepted("amended")
    if lost := set(history.amendment_signatures) - {entry.fields[-1] for entry in amendments}:
        yield f"the ledger lacks {len(lost)} confirmed amendments"
    nonces = {}
    for entry in amendments:
        if not record.is_signed_by_officer(entry, "amendment"):
            yield f"the officer did not sign entry {entry.index}"
        member_tag, nonce, previous_nonce = entry.fields[5:8]
        if previous_nonce != nonces.get(member_tag, b""):
            yield f"entry {entry.index} does not continue its member's chain"
        nonces[member_tag] = nonce
    latest = {entry.fields[2]: entry for entry in amendments if entry.fields[1] != "extend"}
    for ballot, cast in map_ballots_to_casts(history, record).items():
        if cast and (entry := latest.get(ballot.voter_index)):
            if entry.index > ballot.ledger_index:
                yield f"entry {entry.index} amends the counted voter {ballot.voter_index}"
            elif entry.fields[3] != cast.public_key:
                yield f"voter {ballot.voter_index} is counted under an invalid code"


def check_recovery(history, record):
    """The ledger has a recovery exactly if operators asked, and the certificate lists it."""
    is_expected = any(description == "recover" for _, description in history.faults)
    entries = record.list_accepted("recovered")
    if bool(entries) != is_expected:
        yield f"recovery requested: {is_expected}, recorded: {bool(entries)}"
    # The certificate covers the ledger up to the decryption.
    count = sum(entry.index < history.certificate.get("ledger_size", inf) for entry in entries)
    if len(history.certificate.get("recoveries", ())) != count or (
        count and "Recoveries: none" in history.verify_output
    ):
        yield f"the certificate or `ruvera verify` does not list {count} recoveries"


def check_resumption(history, record):
    """A quorum signs each recovery, and voting then waits for the officer's signature."""
    recovery, amendment_count, has_grace_ended = None, 0, False
    for entry in (entry for entry in record.entries if entry.is_accepted):
        if entry.tag == "recovered":
            term, index, statements, _ = entry.fields
            if record.count_signers(statements, "recovery", term, index) < record.quorum:
                yield f"no quorum signed the recovery in entry {entry.index}"
            recovery = None if has_grace_ended else record.compute_recovery_digest(entry.index + 1)
        elif entry.tag == "voting_resumed":
            is_signed = record.is_signed_by_officer(entry, "voting-resumed")
            if not is_signed or entry.fields[:2] != [recovery, amendment_count]:
                yield f"entry {entry.index} is not the officer's for this recovery"
            recovery = None
        elif recovery and entry.tag in TAGS_THAT_AWAIT_THE_OFFICER:
            yield f"entry {entry.index}, {entry.tag}, precedes the officer's resumption"
        amendment_count += entry.tag in ("amended", "postal_marked")
        has_grace_ended |= entry.tag == "grace_ended"


CHECKS = (
    check_receipts,
    check_lookups,
    check_durability,
    check_exposure,
    check_subtotals,
    check_answers,
    check_result_secrecy,
    check_one_total,
    check_tally,
    check_agreement,
    check_catch_up,
    check_timely_voters,
    check_deadline,
    check_amendments,
    check_recovery,
    check_resumption,
    check_ballots,
    check_outcomes,
    check_rollback_reports,
    *TIME_CHECKS,
    *CLUSTER_CHECKS,
    *KEY_CHECKS,
    *SET_CHECKS,
    check_selection,
    check_segments,
)
# These judge options of an election, which the short scenario of the test suite does not use.
OPTION_CHECKS = (check_postal_marks, check_paper_ballots, check_cancellation, check_trustee_key)
CANCELLED_ELECTION_CHECKS = (
    *(check_receipts, check_lookups, check_durability, check_exposure, check_subtotals),
    *(check_answers, check_agreement, check_catch_up, check_resumption),
    *(check_ballots, check_key_proofs, check_releases, check_sets, check_selection),
    *(check_postal_marks, check_cancellation, *CLUSTER_CHECKS),
)


def split_at_recovery(history):
    """Return the histories of the dropped ledger and of the final one.

    A receipt is excused only if it predates the recovery, and its entry is in no restored log.
    """
    recovery_s = min(time_s for time_s, description in history.faults if description in LOSS_FAULTS)
    earlier_history = replace(
        history,
        ledgers={0: history.dropped_ledger},
        casts=[cast for cast in history.casts if cast.ended_s < recovery_s],
        responses=[item for item in history.responses if item.time_s < recovery_s],
        disk_samples=[item for item in history.disk_samples if item.time_s < recovery_s],
    )

    def erase_dropped_receipt(cast):
        is_dropped = (
            cast.receipt
            and cast.ended_s < recovery_s
            and not any(cast.receipt["entry"]["payload"] in log for log in history.restored_logs)
        )
        return replace(cast, receipt=None, reason="no_receipt") if is_dropped else cast

    return earlier_history, replace(
        history,
        casts=list(map(erase_dropped_receipt, history.casts)),
        earlier_live_times_s=[item.time_s for item in earlier_history.responses],
        responses=[item for item in history.responses if item.time_s >= recovery_s],
        disk_samples=[item for item in history.disk_samples if item.time_s >= recovery_s],
    )


DROPPED_LEDGER_CHECKS = (
    check_receipts,
    check_lookups,
    check_durability,
    check_subtotals,
    check_agreement,
)


def list_violations(history):
    """Return (check name, description) pairs. The responses of malicious servers are ignored."""
    violations = [("scenario", failure) for failure in history.failures]
    if not history.ledgers or not any(cast.receipt for cast in history.casts):
        return [*violations, ("scenario", "the election has no result or no receipt")]
    responses = [r for r in history.responses if r.server_index not in history.malicious_servers]
    history, record = replace(history, responses=responses), PublicRecord(history)
    if history.dropped_ledger:
        earlier_history, history = split_at_recovery(history)
        arguments = (earlier_history, PublicRecord(earlier_history))
        violations += [(c.__name__, text) for c in DROPPED_LEDGER_CHECKS for text in c(*arguments)]
    is_cancelled = history.cancellation_reason is not None
    checks = CANCELLED_ELECTION_CHECKS if is_cancelled else (*CHECKS, *OPTION_CHECKS)
    return violations + [(c.__name__, text) for c in checks for text in c(history, record)]
