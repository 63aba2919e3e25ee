"""Checks of rollback reports. Like `checks`, they import no product code."""

from tests.independent.public_record import decode_reported_checkpoint

TAGS_THAT_AWAIT_A_RECOVERY = (
    *("cluster_opened", "deposits_recorded", "set_opened", "voting_resumed", "officer_waived"),
    *("grace_started", "grace_ended", "election_closed"),
)


def check_rollback_reports(history, record):
    """Only a signed, unretired contradiction pauses the election, and the certificate lists it."""
    known_digests, is_paused = set(), False
    for entry in (entry for entry in record.entries if entry.is_accepted):
        if entry.tag == "rollback_reported":
            checkpoint, is_paused = decode_reported_checkpoint(entry), True
            size, digest = checkpoint["size"], checkpoint["recovery_digest"]
            if size <= entry.index and record.has_prefix(size, checkpoint["root"]):
                yield f"the checkpoint in entry {entry.index} contradicts nothing"
            if not record.has_checkpoint_quorum(checkpoint):
                yield f"no quorum signed the checkpoint in entry {entry.index}"
            if digest in known_digests:
                yield f"the digest in entry {entry.index} is retired or reported"
            known_digests.add(digest)
        elif entry.tag == "recovered":
            known_digests.add(record.compute_recovery_digest(entry.index))
            is_paused = False
        elif is_paused and entry.tag in TAGS_THAT_AWAIT_A_RECOVERY:
            yield f"entry {entry.index}, {entry.tag}, is accepted while a recovery is awaited"
    report_count = len(record.list_accepted("rollback_reported"))
    if len(history.certificate.get("rollbacks", ())) != report_count:
        yield f"the certificate does not list {report_count} rollbacks"
