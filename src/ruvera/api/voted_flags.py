"""Who has voted, according to a ledger's state."""

from ruvera.api.officer_responses import VotedFlag
from ruvera.ledger.state import ElectionState


def compute_voted_flags(state: ElectionState, voter_indexes: range) -> bytes:
    """Return the VotedFlag of each of `voter_indexes` that is below the roll's `index_count`."""
    start, deposits = voter_indexes.start, state.deposits
    voters = range(state.amendments.index_count)[start : voter_indexes.stop]
    flags = bytearray([state.get_receipt_index(voter) is not None for voter in voters])
    if deposits.uncounted_count:
        for voter in filter(deposits.has_uncounted_deposit, voters):
            is_waiting = state.has_deposit(voter) and not state.is_online_total_final
            flags[voter - start] = VotedFlag.DEPOSITED if is_waiting else VotedFlag.UNCOUNTED
    return bytes(flags)
