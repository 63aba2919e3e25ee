"""Appends the officer's amendments to a test ledger."""

from ruvera.election.amendments import AmendmentKind, sign_amendment
from tests.support.elections import OFFICER_KEY
from tests.support.ledgers import LedgerBuilder


def append_amendment(ledger: LedgerBuilder, kind: str, **fields) -> str | None:
    """Append the next amendment, and return its rejection."""
    sequence = ledger.state.amendments.next_sequence
    amendment = sign_amendment(
        ledger.manifest, OFFICER_KEY, sequence, AmendmentKind(kind), **fields
    )
    return ledger.append_entry(amendment).rejection
