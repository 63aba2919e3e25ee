"""Checks of postal votes and of a cancellation. Like `checks`, they import no product code."""

from base64 import b64decode

from tests.independent.ballot_checks import build_layout, sum_ballots
from tests.independent.curve import encode_points
from tests.independent.public_record import (
    MIN_SET_SIZE,
    count_choices,
    hash_fields,
    is_signature_valid,
    list_bodies,
)

TAGS_AFTER_CANCELLATION = (
    *("term_started", "rejoined", "recovered", "rollback_reported", "segment_encoded"),
    *("cluster_reassigned", "cluster_aborted", "subtotal_committed"),
)


def is_decision_signed(record, entry):
    key = b64decode(record.manifest["officer_key"])
    return is_signature_valid(key, record.compute_decision_digest(entry), entry.fields[-1])


def list_approvers(record, subject, start, end):
    """Return the servers that validly approved `subject` between the two ledger indexes."""
    return {
        entry.fields[1]
        for entry in record.list_accepted("operator_approved")
        if start < entry.index < end
        and entry.fields[0] == subject
        and record.is_signed_by(
            entry.fields[1], record.compute_decision_digest(entry), entry.fields[2]
        )
    }


def check_postal_marks(history, record):
    """A reported mark lasts, has the officer's signature, and excludes an online ballot."""
    for entry in record.list_accepted("postal_marked"):
        if not record.is_signed_by_officer(entry, "amendment"):
            yield f"the officer did not sign entry {entry.index}"
    marked_voters = record.list_marked_voters()
    if voters := marked_voters ^ history.postal_voters:
        yield f"the ledger and the officer's commands differ in the marks of {sorted(voters)[:5]}"
    if voters := marked_voters & {ballot.voter_index for ballot in record.ballots}:
        yield f"the marked voters {sorted(voters)[:5]} are counted online"
    for cast in history.casts:
        if cast.reason == "postal" and cast.voter_index not in marked_voters:
            yield f"voter {cast.voter_index} has no mark, and got postal"


def check_paper_ballots(history, record):
    """The close has the officer's totals or a quorum's waiver, and publishes no sum of 1 to 9."""
    marked_count, entry = len(record.list_marked_voters()), record.get_paper_entry()
    if not marked_count or not (closes := record.list_accepted("election_closed")):
        return
    expected = {"status": "waived", "voter_count": marked_count}
    if entry is None:
        subject = hash_fields("paper-waiver", record.compute_recovery_digest(closes[0].index))
        start = record.list_accepted("grace_ended")[0].index
        if len(list_approvers(record, subject, start, closes[0].index)) < record.quorum:
            yield "the close has neither paper totals nor a quorum's waiver"
    else:
        _, amendments_digest, ballot_count, counts, ballots, opening, _ = entry.fields
        is_public = not 0 < ballot_count < MIN_SET_SIZE
        status = "public" if is_public else "encrypted" if record.ballots else "too_few"
        expected |= {"status": status, "ballot_count": ballot_count}
        if not is_decision_signed(record, entry):
            yield f"the officer did not sign entry {entry.index}"
        if amendments_digest != record.compute_amendments_digest(len(record.rows)):
            yield f"entry {entry.index} is for other marks"
        if any(ballot.ledger_index > entry.index for ballot in record.ballots):
            yield f"a subtotal follows entry {entry.index}"
        if not len(history.paper_choices) == ballot_count <= marked_count:
            yield f"entry {entry.index} has {ballot_count} ballots of {marked_count} marked voters"
        if counts != (count_choices(record, history.paper_choices) if is_public else []):
            yield f"entry {entry.index} publishes the counts {counts}"
        if len(ballots) != ballot_count * (status == "encrypted"):
            yield f"entry {entry.index} has {len(ballots)} encrypted ballots"
        if ballots:
            yield from sum_paper_ballots(record, ballots, opening)[0]
    if not expected.items() <= (paper := history.certificate["paper"] or {}).items():
        yield f"the certificate has the paper {paper}, expected {expected}"


def sum_paper_ballots(record, ballots, opening):
    """Return the violations of the encrypted paper `ballots`, and their subtotal."""
    members = [
        (index, hash_fields("paper-ballot-context", record.manifest_digest, index), ballot)
        for index, ballot in enumerate(ballots)
    ]
    violations, sums = sum_ballots(build_layout(record), members, opening)
    return violations, encode_points(sums)


def check_cancellation(history, record):
    """Only the officer and a quorum cancel, and nothing is then closed, decrypted or served."""
    entries = record.list_accepted("election_cancelled")
    expected_reasons = [history.cancellation_reason] * (history.cancellation_reason is not None)
    if [entry.fields[0] for entry in entries] != expected_reasons:
        yield f"the ledger has {len(entries)} cancellations, expected {expected_reasons}"
    if not entries:
        return
    entry, reason = entries[0], entries[0].fields[0]
    request = record.list_accepted("cancellation_requested")[-1]
    if not is_decision_signed(record, request) or request.fields[2] != reason:
        yield f"the officer did not request entry {entry.index}"
    subject = record.compute_decision_digest(request)
    approvers = list_approvers(record, subject, request.index, entry.index)
    if min(len(approvers), record.count_statement_signers(entry)) < record.quorum:
        yield f"no quorum approved and signed entry {entry.index}"
    for item in (item for item in record.entries if item.is_accepted):
        if item.index > entry.index and item.tag not in TAGS_AFTER_CANCELLATION:
            yield f"entry {item.index}, {item.tag}, follows the cancellation"
    for item in record.entries:
        if item.tag in ("election_closed", "decryption_shared", "trustee_decryption_shared"):
            yield f"entry {item.index}, {item.tag}, is in a cancelled election"
    root = hash_fields("cancellation-root", reason)
    for server_index, stored in history.closing_records:
        if stored["decrypted_root"] or (stored["root"] and b64decode(stored["root"]) != root):
            yield f"server {server_index} has signed or decrypted a total"
    for response, _ in list_bodies(history, "/v1/result"):
        yield f"server {response.server_index} served a result"
    names = {record.manifest["servers"][index]["name"] for index in approvers}
    certificate = history.certificate
    if (certificate["cancellation_reason"], set(certificate["server_names"])) != (reason, names):
        yield "the certificate has another reason or other servers"
