"""Receipt look-up in a server's ledger."""

from ruvera.election.receipt import RECEIPT_VERSION, Receipt
from ruvera.node.context import NodeContext


def build_receipt(context: NodeContext, voter_index: int) -> Receipt | None:
    """Return the receipt of `voter_index`, or None if the voter is not counted."""
    index = context.state.get_receipt_index(voter_index)
    if index is None:
        return None
    entry = context.replica.prove_entry(index)
    return Receipt(RECEIPT_VERSION, context.manifest.digest, voter_index, entry)
