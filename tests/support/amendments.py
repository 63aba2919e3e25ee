"""Signs the officer's amendments for a test ledger."""

from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog, sign_amendment
from tests.support.elections import OFFICER_KEY


def sign_next_amendment(log: AmendmentLog, kind: str, **fields) -> Amended:
    """Return the amendment that follows `log`. By default each voter index is another member."""
    if kind != AmendmentKind.EXTEND:
        member_tag = fields.setdefault("member_tag", fields.get("voter_index", 0).to_bytes(16))
        latest = log.get_latest(member_tag)
        fields.setdefault("previous_nonce", latest.nonce if latest else b"")
        fields.setdefault("nonce", log.next_sequence.to_bytes(16))
    sequence = log.next_sequence
    return sign_amendment(log.manifest, OFFICER_KEY, sequence, AmendmentKind(kind), **fields)


def append_amendment(ledger, kind: str, **fields) -> str | None:
    """Append the next amendment to the LedgerBuilder `ledger`, and return its rejection."""
    return ledger.append_amendment(kind, **fields).rejection
