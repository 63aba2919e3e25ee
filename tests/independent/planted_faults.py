"""Corruptions of a passing History, which the checks of sets, segments and options must detect."""

from msgspec import msgpack
from msgspec.structs import replace

from tests.independent.checks import CHECKS, OPTION_CHECKS
from tests.independent.public_record import PublicRecord
from tests.independent.segment_checks import list_old_ordinals

REJECTED_VERDICT = msgpack.encode(["verification_failed", [], False])


class HistoryEditor:
    """Each method returns a copy of `history` with one change."""

    def __init__(self, history):
        self.history = history
        self.record = PublicRecord(history)

    def set_field(self, tag, field_index, value):
        entry, rows = self.record.list_accepted(tag)[-1], list(self.record.rows)
        fields = list(entry.fields)
        fields[field_index] = value
        rows[entry.index] = (b"\5" + msgpack.encode([tag, *fields]), rows[entry.index][1])
        return replace(self.history, ledgers={0: rows})

    def reject_entries(self, tag):
        pairs = zip(self.record.entries, self.record.rows, strict=True)
        rows = [(row[0], REJECTED_VERDICT) if entry.tag == tag else row for entry, row in pairs]
        return replace(self.history, ledgers={0: rows})

    def set_certificate_fields(self, **fields):
        return replace(self.history, certificate=self.history.certificate | fields)


def generate_set_faults(editor):
    yield "selection", "selects other deposits", editor.reject_entries("deposits_checked")
    yield "selection", "other voters", editor.reject_entries("set_opened")
    uncounted_deposits = [{"voter_index": -1, "reason": "waiting"}]
    certificate_fault = editor.set_certificate_fields(uncounted_deposits=uncounted_deposits)
    yield "selection", "the certificate lists", certificate_fault
    yield "selection", "leaves a cluster, a set", editor.reject_entries("subtotal_committed")


def generate_restoration_faults(editor):
    deposits = editor.record.list_accepted("set_restored")[-1].fields[3][:9]
    small_set = editor.set_field("set_restored", 3, deposits)
    yield "sets", "without a trustee's proof", small_set
    yield "selection", "under ten exclusive", small_set


def generate_segment_faults(editor):
    history = editor.history
    yield "segments", "attestations", editor.set_field("segment_encoded", 5, [])
    yield "segments", "invalid range", editor.set_field("segment_encoded", 2, 257)
    reversed_evidence = {key: item[::-1] for key, item in history.evidence.items()}
    for text in ("not that of its evidence", "wrong fragment"):
        yield "segments", text, replace(history, evidence=reversed_evidence)
    if list_old_ordinals(history, editor.record):
        yield "segments", "in no segment", editor.reject_entries("segment_encoded")
        no_fragments = {index: {} for index in history.fragments}
        yield "segments", "lacks its fragment", replace(history, fragments=no_fragments)


def generate_postal_faults(editor):
    history, record = editor.history, editor.record
    online_voter = editor.set_field("postal_marked", -1, [record.ballots[0].voter_index])
    for text in ("did not sign", "differ in the marks", "counted online", "has no mark"):
        yield "postal_marks", text, online_voter
    yield "paper_ballots", "the certificate has", editor.set_certificate_fields(paper=None)
    yield "one_total", "exactly once", editor.reject_entries("postal_marked")
    if (entry := record.get_paper_entry()) is None:
        yield "paper_ballots", "neither", editor.reject_entries("operator_approved")
        return
    for text in ("did not sign", "publishes the counts"):
        yield "paper_ballots", text, editor.set_field("paper_counted", 3, [[1]])
    yield "paper_ballots", "other marks", editor.set_field("paper_counted", 1, b"")
    yield "tally", "expected", replace(history, paper_choices=history.paper_choices[1:])
    if ballots := entry.fields[4]:
        yield "paper_ballots", "proof", editor.set_field("paper_counted", 4, ballots[::-1])
    yield "decryption", "does not decrypt", editor.reject_entries("paper_counted")


def generate_cancellation_faults(editor):
    history = editor.history
    yield "cancellation", "expected []", replace(history, cancellation_reason=None)
    yield "cancellation", "no quorum", editor.reject_entries("operator_approved")
    yield "cancellation", "no quorum", editor.set_field("election_cancelled", 1, [])
    yield "cancellation", "did not request", editor.set_field("cancellation_requested", 2, "x")
    share = (b"\5" + msgpack.encode(["decryption_shared", 0, b""]), msgpack.encode([None, [], 0]))
    decrypted = replace(history, ledgers={0: [*editor.record.rows, share]})
    for text in ("follows the cancellation", "in a cancelled election"):
        yield "cancellation", text, decrypted
    closing_records = [(0, {"root": "AA==", "decrypted_root": None})]
    yield "cancellation", "a total", replace(history, closing_records=closing_records)
    yield "cancellation", "other servers", editor.set_certificate_fields(server_names=[])


def generate_trustee_key_faults(editor):
    yield "key_proofs", "election key", editor.reject_entries("trustee_key_dealt")
    yield "trustee_key", "not every", editor.set_field("trustee_key_confirmed", 2, bytes(64))
    yield "trustee_key", "opening lacks", editor.set_field("election_opened", 2, [])
    yield "trustee_key", "only the endorsements", editor.set_field("total_endorsed", 2, bytes(64))
    yield "trustee_key", "endorsers", editor.set_certificate_fields(endorsing_trustees=[])
    yield "key_proofs", "decryption-proof", editor.set_field("trustee_decryption_shared", 0, 9)
    yield "decryption", "does not decrypt", editor.reject_entries("trustee_decryption_shared")


def generate_planted_faults(history):
    """Yield a check's name, the text of its expected violation, and a corrupted `history`."""
    editor = HistoryEditor(history)
    if history.cancellation_reason is not None:
        yield from generate_cancellation_faults(editor)
        return
    for tag, generate_faults in (
        ("set_opened", generate_set_faults),
        ("set_restored", generate_restoration_faults),
        ("segment_encoded", generate_segment_faults),
        ("postal_marked", generate_postal_faults),
        ("trustee_key_dealt", generate_trustee_key_faults),
    ):
        if editor.record.list_accepted(tag):
            yield from generate_faults(editor)


def list_undetected_faults(history):
    """Return a (check name, description) pair for each planted fault that its check misses."""
    checks = {check.__name__: check for check in (*CHECKS, *OPTION_CHECKS)}
    return [
        (f"check_{name}", f"missed the planted fault {text!r}")
        for name, text, corrupted in generate_planted_faults(history)
        if not any(text in i for i in checks[f"check_{name}"](corrupted, PublicRecord(corrupted)))
    ]
