"""Receipt look-up in a server's ledger."""

from collections.abc import Sequence

from ruvera.election.receipt import RECEIPT_VERSION, Receipt
from ruvera.node.context import NodeContext
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.session_state import State
from ruvera.protocol.frames import Counted, Refused


def build_receipts(context: NodeContext, index: int, voter_indexes: Sequence[int]) -> list[Receipt]:
    """Return the receipts of `voter_indexes`, whom the entry `index` counts, with one proof."""
    if not voter_indexes:
        return []
    entry, digest = context.replica.prove_entry(index), context.manifest.digest
    return [Receipt(RECEIPT_VERSION, digest, voter_index, entry) for voter_index in voter_indexes]


def build_receipt(context: NodeContext, voter_index: int) -> Receipt | None:
    """Return the receipt of `voter_index`, or None if the voter is not counted."""
    index = context.state.get_receipt_index(voter_index)
    return None if index is None else build_receipts(context, index, [voter_index])[0]


def are_commits_current(context: NodeContext) -> bool:
    """Return False if the other servers may have dropped this one's commits in a recovery."""
    replica = context.replica
    return replica.is_on_live_branch or (
        replica.is_ready and context.state.closed_index is not None
    )


def needs_branch_confirmation(context: NodeContext) -> bool:
    """Return whether at most a leader's word shows that no recovery has dropped commits."""
    replica = context.replica
    is_closed = replica.is_ready and context.state.closed_index is not None
    return not is_closed and not replica.is_branch_confirmed


def needs_receipt_barrier(context: NodeContext, voter_index: int) -> bool:
    """Return whether `voter_index` has a receipt that needs `Replica.confirm_branch`."""
    state = context.state
    has_key = state.amendments.has_key(voter_index)
    is_counted = has_key and state.get_receipt_index(voter_index) is not None
    return is_counted and needs_branch_confirmation(context)


def send_outcome(context: NodeContext, session: Session, frame: Counted | Refused) -> None:
    """End `session` with `frame`, unless a recovery may have dropped the entry behind it."""

    def finish_session(is_confirmed: bool) -> None:
        if is_confirmed:
            session.finish(frame)
        else:
            session.redirect()

    if context.replica.is_ready and needs_branch_confirmation(context):
        session.set_state(State.OUTCOME_BARRIER)
        context.replica.confirm_branch(finish_session)
    else:
        finish_session(context.replica.is_ready)  # A cast may be held while a server catches up.
