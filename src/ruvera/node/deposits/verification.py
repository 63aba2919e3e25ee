"""A server's verification of one deposit, against its own roll and ledger."""

from collections.abc import Callable, Sequence
from functools import partial

from ruvera.crypto.group import Point
from ruvera.election.deposit_entries import DepositSummary
from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol.deposit import (
    VerifiedDeposit,
    verify_deposit_shares,
    verify_public_deposit,
    verify_public_deposits,
)
from ruvera.protocol.frames import Deposit, PublicDeposit
from ruvera.protocol.roster import find_join_key


def get_election_key(context: NodeContext) -> Point:
    """Return the election key, or raise VerificationError if this ledger has none yet."""
    if context.state.election_key is None:
        raise VerificationError("a deposit arrived before the election key")
    return context.state.election_key


def is_unexposed_fallback(public: PublicDeposit) -> bool:
    """Return whether `public` is a fallback that rests only on a reserve certificate."""
    return not public.is_exclusive and not public.join.header.exposure_count


def is_fallback_refused(context: NodeContext, public: PublicDeposit) -> bool:
    """Return whether this ledger lacks the reserve that the unexposed fallback `public` needs.

    In the grace, no further member may restore the margin against voids, so a set's ten suffice.
    """
    size = RESERVE_SIZE if context.state.grace_started_index is None else MIN_SET_SIZE
    voter_index = public.join.header.voter_index
    return is_unexposed_fallback(public) and context.reserve.is_voter_needed(voter_index, size)


def verify_public_part(context: NodeContext, public: PublicDeposit) -> VerifiedDeposit:
    """Verify `public` under the voter's current or superseded key that signed its join."""
    voter_key = find_join_key(context.electorate, public.join.header)
    return verify_public_deposit(
        context.manifest, get_election_key(context), public, voter_key, context.verified_joins
    )


def create_deposits_job(
    context: NodeContext, publics: Sequence[PublicDeposit]
) -> Callable[[], list[VerifiedDeposit]]:
    """Return the job that does `verify_public_part` for each of `publics`."""
    voter_keys = [find_join_key(context.electorate, public.join.header) for public in publics]
    verified_joins = context.select_verified_joins(public.join for public in publics)
    arguments = (context.manifest, get_election_key(context), publics, voter_keys, verified_joins)
    return partial(verify_public_deposits, *arguments)


def summarize_deposit(context: NodeContext, deposit: Deposit) -> DepositSummary:
    """Verify `deposit`, and return its part of a DepositsRecorded."""
    verify_deposit_shares(context.manifest, deposit)
    return build_summary(context, verify_public_part(context, deposit.public))


def build_summary(context: NodeContext, deposit: VerifiedDeposit) -> DepositSummary:
    """Return the part of a DepositsRecorded for `deposit`.

    A superseded key is no error: the ledger skips that deposit, and records the others.
    """
    public, header = deposit.public, deposit.public.join.header
    voter_key = find_join_key(context.electorate, header)
    history = context.state.amendments.get_history(header.voter_index)
    granted_key = voter_key if any(item.public_key == voter_key for item in history) else b""
    return DepositSummary(header.voter_index, granted_key, public.is_exclusive, deposit.digest)
