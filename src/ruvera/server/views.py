"""Builds the HTTP API's response bodies from a node's committed state."""

from ruvera.api.responses import (
    LedgerEntry,
    LedgerPage,
    StoredSubtotal,
    SubtotalPage,
)
from ruvera.errors import InvariantError
from ruvera.node.context import NodeContext

# These bounds keep the time for one page to a few milliseconds of the event loop.
MAX_PAGE_BYTES = 2**20
MAX_PAGE_BALLOTS = 5000


def build_ledger_page(context: NodeContext, start: int, limit: int) -> LedgerPage:
    """Return up to `limit` committed entries from index `start` on."""
    total_count = context.replica.committed_size
    pairs = context.replica.read_entries(start, limit) if start < total_count else []
    entries = []
    page_bytes = 0
    for index, (payload, verdict) in enumerate(pairs, start):
        entries.append(LedgerEntry(index, payload, verdict))
        page_bytes += len(payload)
        if page_bytes >= MAX_PAGE_BYTES:
            break
    return LedgerPage(entries, total_count, _get_next_start(start + len(entries), total_count))


def build_subtotal_page(context: NodeContext, start: int, limit: int) -> SubtotalPage:
    """Return up to `limit` accepted subtotals, skipping the first `start`."""
    ledger_indexes = context.state.subtotal_indexes
    subtotals = []
    ballot_count = page_bytes = 0
    for ledger_index in ledger_indexes[start : start + limit]:
        subtotals.append(_build_stored_subtotal(context, ledger_index))
        ballot_count += len(subtotals[-1].voter_indexes)
        page_bytes += len(subtotals[-1].ciphertexts)
        if ballot_count >= MAX_PAGE_BALLOTS or page_bytes >= MAX_PAGE_BYTES:
            break
    next_start = _get_next_start(start + len(subtotals), len(ledger_indexes))
    return SubtotalPage(subtotals, len(ledger_indexes), next_start)


def _build_stored_subtotal(context: NodeContext, ledger_index: int) -> StoredSubtotal:
    entry = context.read_subtotal_entry(ledger_index)
    if entry is None:
        raise InvariantError(f"ledger entry {ledger_index} is not a subtotal")
    subtotal = entry.subtotal
    voters = list(subtotal.voter_indexes)
    commitments = [subtotal.get_commitment_digest(voter).hex() for voter in voters]
    return StoredSubtotal(
        ledger_index,
        subtotal.cluster_id.hex(),
        voters,
        commitments,
        subtotal.ciphertexts,
        "set" if context.state.deposits.is_set(subtotal.cluster_id) else "peer",
    )


def _get_next_start(end: int, total_count: int) -> int | None:
    return end if end < total_count else None
