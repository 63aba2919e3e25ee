"""The checks that a gateway applies to a device before its voter may take a seat."""

from collections.abc import Iterator
from contextlib import contextmanager

from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState, Phase
from ruvera.node.context import NodeContext
from ruvera.node.gateway.receipts import are_commits_current
from ruvera.node.gateway.session import Session
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.statements import STATEMENT_TIMEOUT_S
from ruvera.protocol.deposit import compute_deposit_digest, verify_deposit_copy
from ruvera.protocol.frames import (
    PROTOCOL_VERSION,
    Deposit,
    Hello,
    Open,
    Period,
    RefusalReason,
    Refused,
)
from ruvera.protocol.join import is_ballot_of_header, verify_gateway_signature


class UndecidedError(Exception):
    """This server's ledger cannot decide on a join, but another server's may."""


class RefusalError(VerificationError):
    """A device is refused for `reason`."""

    def __init__(self, reason: RefusalReason) -> None:
        super().__init__(reason.value)
        self.reason = reason


def get_final_index(state: ElectionState, voter_index: int) -> int | None:
    """Return the index of the entry after which no cluster opens, unless one reserves the voter.

    A voter who has such an index and no receipt will never be counted. A set may count a
    depositor until the close.
    """
    if state.has_deposit(voter_index):
        return state.closed_index
    if state.get_reserving_cluster(voter_index) is not None:
        return None
    return state.closed_index or state.grace_ended_index


def build_refusal(context: NodeContext, reason: RefusalReason, voter_index: int) -> Refused:
    """Return the frame for `reason`, or for a more specific one, with proof if voting is over."""
    state = context.state
    if state.phase is Phase.CANCELLED and state.closed_index and context.replica.is_ready:
        return Refused(RefusalReason.CANCELLED, context.replica.prove_entry(state.closed_index))
    if reason is RefusalReason.WRONG_CODE and voter_index in state.amendments.postal_voters:
        reason = RefusalReason.POSTAL
    index = get_final_index(context.state, voter_index) if context.replica.is_ready else None
    return Refused(reason, None if index is None else context.replica.prove_entry(index))


@contextmanager
def end_on_refusal(context: NodeContext, session: Session, voter_index: int) -> Iterator[None]:
    """Refuse or redirect `session` if the block raises RefusalError or UndecidedError."""
    try:
        yield
    except RefusalError as error:
        session.finish(build_refusal(context, error.reason, voter_index))
    except UndecidedError:
        session.redirect()


def are_amendments_final(context: NodeContext, clock: ElectionClock) -> bool:
    """Return whether no later entry can grant a code or extend the voting period."""
    return are_commits_current(context) and clock.period is Period.CLOSED


def _verify_election(context: NodeContext, frame: Open | Hello) -> None:
    """Verify that `frame` is for this protocol version and this election, which still runs."""
    if frame.version != PROTOCOL_VERSION:
        raise RefusalError(RefusalReason.UNSUPPORTED_VERSION)
    if frame.manifest_digest != context.manifest.digest:
        raise RefusalError(RefusalReason.WRONG_ELECTION)
    if context.state.phase is Phase.CANCELLED:
        raise RefusalError(RefusalReason.CANCELLED) if context.replica.is_ready else UndecidedError


def _verify_amendments_are_complete(context: NodeContext) -> None:
    """Raise UndecidedError while the officer may restore amendments that the ledger has lost."""
    if context.state.is_voting_paused:
        raise UndecidedError


def authenticate_hello(context: NodeContext, hello: Hello) -> bytes:
    """Verify that the voter's current key signed the join, and return the join ID."""
    _verify_election(context, hello)
    header = hello.join.header
    # Clustermates see the header but not the ballot, so this keeps them from resuming as the voter.
    if not is_ballot_of_header(context.manifest, header, hello.join.ballot):
        raise RefusalError(RefusalReason.INVALID_BALLOT)
    try:
        voter_key = context.electorate.get_public_key(header.voter_index)
        return context.verify_header(header, voter_key)
    except VerificationError as error:
        _verify_amendments_are_complete(context)
        raise RefusalError(RefusalReason.WRONG_CODE) from error


def is_authentic_deposit(context: NodeContext, deposit: Deposit) -> bool:
    """Return whether the voter's current key vouches for all of `deposit`. No proof is verified."""
    header, manifest = deposit.public.join.header, context.manifest
    try:
        context.verify_header(header, context.electorate.get_public_key(header.voter_index))
        digest = compute_deposit_digest(manifest.digest, deposit.public)
        verify_deposit_copy(manifest, deposit, digest)
    except VerificationError:
        return False
    return True


def is_replayed_hello(context: NodeContext, hello: Hello) -> bool:
    """Return whether the device has not signed `hello` for this gateway."""
    header, gateway = hello.join.header, context.runtime.server_index
    try:
        verify_gateway_signature(context.manifest, header, gateway, hello.gateway_signature)
    except VerificationError:
        return True
    return False


def _verify_period_is_known(clock: ElectionClock) -> None:
    """Raise UndecidedError if the opening time may have passed, but voting has not opened here."""
    if clock.period is Period.BEFORE_OPENING and not clock.is_opening_ahead():
        raise UndecidedError


def _is_awaiting_grace_start(context: NodeContext, clock: ElectionClock) -> bool:
    """Return whether GraceStarted, from which `grace_ballot_count` counts, is about to commit.

    The grace runs meanwhile, so the wait is bounded: malicious servers can delay that entry.
    """
    if clock.period is not Period.GRACE or context.state.grace_started_index is not None:
        return False
    grace_s = context.manifest.grace_s
    return grace_s - clock.get_remaining_grace_s() < min(STATEMENT_TIMEOUT_S, grace_s / 3)


def verify_open(context: NodeContext, clock: ElectionClock, frame: Open) -> None:
    """Verify `frame`, and that this server's Welcome would tell the device the true state."""
    _verify_election(context, frame)
    _verify_period_is_known(clock)
    if are_amendments_final(context, clock):
        return
    if _is_awaiting_grace_start(context, clock) or not context.replica.is_on_live_branch:
        raise UndecidedError
    if may_welcome_refuse(context, clock, frame):
        _verify_amendments_are_complete(context)


def may_welcome_refuse(context: NodeContext, clock: ElectionClock, frame: Open) -> bool:
    """Return whether the device may read the Welcome as a refusal that an amendment reverses."""
    if are_amendments_final(context, clock):
        return False
    return not has_current_key(context, frame) or clock.period is Period.GRACE


def has_current_key(context: NodeContext, frame: Open) -> bool:
    """Return whether `frame.voter_key` is the voter's key in this server's ledger."""
    has_key = context.state.amendments.has_key(frame.voter_index)
    return has_key and context.electorate.get_public_key(frame.voter_index) == frame.voter_key


def verify_opening(clock: ElectionClock) -> None:
    """Verify that voting has opened."""
    _verify_period_is_known(clock)
    if clock.period is Period.BEFORE_OPENING:
        raise RefusalError(RefusalReason.NOT_OPEN)


def verify_period(clock: ElectionClock) -> None:
    """Verify that voting is open or in its grace, during which any voter is admitted."""
    verify_opening(clock)
    if clock.period is Period.CLOSED:
        raise RefusalError(RefusalReason.CLOSED)
    if clock.has_grace_expired():
        raise UndecidedError  # Either the end of the grace or an extension is about to commit.
