"""A dropped set that was never released does not take the reserve from other voters."""

import pytest

from ruvera.election.entries import Rejection
from tests.support.deposit_ledgers import (
    DepositLedgerBuilder,
    create_restoration,
    open_deposit_ledger,
)


@pytest.fixture
def dropped():
    """A ledger whose last entry opens a set of the voters 0 to 11."""
    ledger = open_deposit_ledger()
    ledger.record_deposits(range(12))
    ledger.check_deposits()
    ledger.kept_size = len(ledger.log)
    assert ledger.open_whole_set()
    return ledger


@pytest.fixture
def ledger(dropped):
    """The branch after a recovery that has dropped that entry, and the reserve that it left."""
    ledger = DepositLedgerBuilder(dropped.election, dropped.log[: dropped.kept_size])
    assert ledger.append_recovery(range(ledger.manifest.quorum)).is_accepted
    ledger.resume_voting()
    return ledger


@pytest.mark.parametrize("is_seated", [True, False])
def test_unreleased_set_returns_only_beside_a_new_reserve(dropped, ledger, is_seated):
    ledger.check_deposits()
    if is_seated:
        ledger.open_cluster(range(20, 32))
    else:
        ledger.record_deposits([20], is_exclusive=False)
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.SET_TOO_SMALL
    ledger.record_deposits(range(32, 41))
    assert ledger.append_entry(create_restoration(dropped)).rejection == Rejection.SET_TOO_SMALL
    ledger.record_deposits([41])
    assert ledger.append_entry(create_restoration(dropped)).is_accepted
    assert ledger.state.deposits.pending.exclusive_count == 10


def test_unreleased_set_returns_if_no_other_voter_needs_the_reserve(dropped, ledger):
    ledger.check_deposits()
    assert ledger.append_entry(create_restoration(dropped)).is_accepted


def test_set_that_may_have_been_released_always_returns(dropped, ledger):
    ledger.append_entry(ledger.create_checks(3, fallback=range(12)))
    for trustee in 0, 1:
        ledger.append_entry(ledger.create_honest_checks(trustee))
    ledger.record_deposits([20], is_exclusive=False)
    assert ledger.append_entry(create_restoration(dropped)).is_accepted
