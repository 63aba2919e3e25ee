"""Who has voted, according to a ledger's state."""

from collections.abc import Callable

from ruvera.api.officer_responses import VotedFlag
from ruvera.ledger.pending_deposits import RecordedDeposit
from ruvera.ledger.state import ElectionState


def compute_voted_flags(
    state: ElectionState,
    voter_indexes: range,
    may_be_lost: Callable[[RecordedDeposit], bool] = lambda _: False,
) -> bytes:
    """Return the VotedFlag of each of `voter_indexes` that is below the roll's `index_count`."""
    start, deposits = voter_indexes.start, state.deposits
    voters = range(state.amendments.index_count)[start : voter_indexes.stop]
    flags = bytearray([state.get_receipt_index(voter) is not None for voter in voters])
    if deposits.uncounted_count:
        for voter in filter(deposits.has_uncounted_deposit, voters):
            deposit = deposits.get_deposit(voter)
            if deposit is None or state.is_online_total_final:
                flags[voter - start] = VotedFlag.UNCOUNTED
            else:
                is_lost = may_be_lost(deposit)
                flags[voter - start] = VotedFlag.MISSING if is_lost else VotedFlag.DEPOSITED
    return bytes(flags)
