"""What the deposits without a receipt wait for."""

from ruvera.api.responses import DepositStatus
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.state import ElectionState


def build_deposit_status(state: ElectionState, awaited_trustees: list[str]) -> DepositStatus:
    """Return the status of the deposits in `state`."""
    deposits, pending = state.deposits, state.deposits.pending
    missing_count = max(0, MIN_SET_SIZE - pending.exclusive_count) if len(pending) else 0
    return DepositStatus(
        waiting_count=deposits.waiting_count,
        needs_more_ballots=missing_count > 0,
        missing_ballot_count=missing_count,
        awaited_trustees=awaited_trustees,
        open_set_count=deposits.open_set_count,
        counted_count=deposits.counted_count,
        uncounted_count=deposits.uncounted_count,
        is_abandoned=deposits.is_abandoned,
    )
