"""Replaces the reserve during the voting period, which opens a set, or deletes it."""

from contextlib import AbstractContextManager
from unittest.mock import patch

from ruvera.ledger.pending_deposits import Check
from ruvera.node.deposits.set_opener import SetOpener
from ruvera.trustee.decisions import Decisions
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.recovery_steps import YES


def defer_sets() -> AbstractContextManager[object]:
    """Return a context in which no server submits a SetOpened."""
    return patch.object(SetOpener, "_submit_if_due", lambda *_: None)


def replace_reserve(election: SimulatedElection, timeout_s: float = 30) -> None:
    """Add twelve `reserve_devices`, and run until the next set would take all earlier deposits."""

    def are_all_checked() -> bool:
        deposits = election.get_state().deposits
        counts = deposits.pending.count_available(deposits.choose_trustees())
        return sum(counts) == len(deposits.pending)

    with defer_sets():
        election.fill_reserve(timeout_s, is_exclusive=True, choice=YES)
        election.wait_until(are_all_checked, timeout_s, "checks")


def delete_reserve(election: SimulatedElection, timeout_s: float = 60) -> None:
    """Start the stopped trustees, who report each pending deposit as unusable."""
    with patch.object(Decisions, "_check_deposit", lambda *_: Check.UNUSABLE):
        for trustee in election.trustees:
            trustee.start()
        election.wait_until(
            lambda: not election.get_state().deposits.pending, timeout_s, "deletions"
        )
