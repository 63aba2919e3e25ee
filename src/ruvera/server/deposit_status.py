"""What the deposits without a receipt wait for."""

from ruvera.api.responses import DepositStatus
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.state import ElectionState


def build_deposit_status(state: ElectionState) -> DepositStatus | None:
    """Return the status of the deposits in `state`, or None in an election without trustees."""
    if not state.manifest.trustees:
        return None
    deposits, pending = state.deposits, state.deposits.pending
    missing_count = max(0, MIN_SET_SIZE - pending.exclusive_count) if len(pending) else 0
    awaited_indexes = set() if state.is_total_final else _find_awaited_trustees(state)
    return DepositStatus(
        waiting_count=deposits.waiting_count,
        needs_more_ballots=missing_count > 0,
        missing_ballot_count=missing_count,
        awaited_trustees=[state.manifest.trustees[index].name for index in sorted(awaited_indexes)],
        open_set_count=len(deposits.open_sets),
        counted_count=deposits.counted_count,
        is_abandoned=deposits.is_abandoned,
    )


def _find_awaited_trustees(state: ElectionState) -> set[int]:
    """Return the trustees who owe a check, a confirmation or a release that nobody has replaced."""
    manifest, pending = state.manifest, state.deposits.pending
    trustees = set(range(manifest.trustee_count))
    awaited = {trustee for trustee in trustees if pending.count_unchecked(trustee)}
    if len(trustees - awaited) >= manifest.trustee_threshold:
        awaited.clear()
    for open_set in state.deposits.open_sets.values():
        is_confirmed = len(open_set.confirmations) >= manifest.trustee_threshold
        steps = open_set.releases if is_confirmed else open_set.confirmations
        awaited |= trustees - {item.trustee for item in steps}
    return awaited
