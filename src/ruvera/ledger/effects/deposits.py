"""The effects of the entries of deposits and sets."""

from collections.abc import Sequence

from ruvera.election.deposit_entries import (
    DepositEntry,
    DepositsAbandoned,
    DepositsChecked,
    DepositsRecorded,
    DepositVoided,
    SetConfirmed,
    SetOpened,
    SetReleased,
    SetRestored,
    compute_set_id,
)
from ruvera.election.entries import (
    Verdict,
)
from ruvera.errors import InvariantError
from ruvera.ledger.deposits import OpenSet
from ruvera.ledger.pending_deposits import RecordedDeposit
from ruvera.ledger.state import ElectionState


def apply_deposit_entry(state: ElectionState, entry: DepositEntry, verdict: Verdict) -> None:
    match entry:
        case DepositsRecorded():
            state.deposits.record_deposits(entry, verdict.conflicts, state.size)
        case DepositsChecked():
            state.deposits.record_checks(entry)
        case DepositVoided():
            state.deposits.void_deposit(entry.voter_index)
        case SetOpened():
            _open_set(state, entry)
        case SetRestored():
            members = state.deposits.restore_deposits(entry.deposits)
            exclusive_count = state.deposits.count_exclusive(entry.deposits)
            _add_set(state, members, exclusive_count, entry.recovery_digest)
        case SetConfirmed() | SetReleased():
            state.deposits.advance_set(entry)
        case DepositsAbandoned():
            if not state.deposits.abandon_blocking_deposits():
                state.deposits.abandon_deposits(state.size)


def _open_set(state: ElectionState, entry: SetOpened) -> None:
    counts = state.count_set_members(entry.trustees, bool(entry.statements))
    if counts is None:
        raise InvariantError(f"the accepted entry {state.size} opens no set")
    members = state.deposits.pending.list_oldest(entry.trustees, counts)
    _add_set(state, members, counts.exclusive_count, state.recovery_digest, entry.trustees)


def _add_set(
    state: ElectionState,
    members: Sequence[RecordedDeposit],
    exclusive_count: int,
    recovery_digest: bytes,
    trustees: tuple[int, ...] = (),
) -> None:
    digests = (deposit.digest for deposit in members)
    open_set = OpenSet(
        compute_set_id(state.manifest.digest, recovery_digest, digests),
        trustees,
        tuple(members),
        exclusive_count,
        state.size,
        recovery_digest,
        state.prefix_digest,
        len(state.amendments.entries),
    )
    state.deposits.add_set(open_set)
