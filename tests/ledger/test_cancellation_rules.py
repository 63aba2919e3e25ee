"""The ledger's rules for a cancellation."""

import pytest
from msgspec.structs import replace

from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.record_lines import build_ledger_line, restore_ledger_entry
from ruvera.ledger.state import Phase
from tests.support.amendments import append_amendment
from tests.support.decisions import REASON, create_approvals, create_request
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger

QUORUM = 4


@pytest.fixture
def ledger():
    """A ledger with ten ballots and the officer's request."""
    ledger = open_ledger(create_test_election(5, 40))
    ledger.count_ballots(range(10))
    assert ledger.append_entry(create_request(ledger.state)).is_accepted
    return ledger


def append_approvals(ledger, servers):
    entries = create_approvals(ledger.election, ledger.state, servers)
    return {ledger.append_entry(entry).rejection for entry in entries}


def test_cancellation_needs_a_quorum_of_approvals_and_then_of_statements(ledger):
    total_root, entry = ledger.state.compute_closing_root(), ElectionCancelled(REASON)
    assert append_approvals(ledger, range(QUORUM - 1)) == {None}
    assert append_approvals(ledger, [0]) == {"duplicate"}
    assert ledger.append_joint_entry(entry).rejection == "wrong_phase"
    assert append_approvals(ledger, [4]) == {None}
    assert ledger.state.compute_closing_root() != total_root
    assert ledger.append_entry(create_request(ledger.state, "")).rejection == "wrong_phase"
    assert ledger.end_grace().rejection == "wrong_phase"
    ledger.append_recovery(range(QUORUM))
    assert ledger.append_joint_entry(entry, range(QUORUM - 1)).rejection == "no_quorum"
    assert ledger.append_joint_entry(ElectionCancelled("Other")).rejection == "wrong_root"
    assert ledger.append_joint_entry(entry).is_accepted
    assert (ledger.state.phase, ledger.state.cancellation_reason) == (Phase.CANCELLED, REASON)
    assert ledger.close_election().rejection == "wrong_phase"
    assert ledger.append_decryption_share(0).rejection == "wrong_phase"
    assert append_amendment(ledger, "extend", closes_at_s=5 * 10**9) == "wrong_phase"


@pytest.mark.parametrize("event", ["withdrawal", "new request", "recovery", "end of the grace"])
def test_approvals_do_not_outlive_their_request(ledger, event):
    state, request = ledger.state, ledger.state.decisions.request
    approvals = create_approvals(ledger.election, state, range(QUORUM))
    append_approvals(ledger, range(QUORUM - 1))
    verdict = {
        "withdrawal": lambda: ledger.append_entry(create_request(state, "")),
        "new request": lambda: ledger.append_entry(create_request(state)),
        "recovery": lambda: ledger.append_recovery(range(QUORUM)),
        "end of the grace": ledger.end_grace,
    }[event]()
    assert verdict.is_accepted
    assert not any(ledger.append_entry(entry).is_accepted for entry in (request, *approvals))
    assert not state.decisions.approvers


def test_request_needs_the_officer_and_an_unfinished_grace(ledger):
    forged_request = replace(create_request(ledger.state), reason="Other")
    assert ledger.append_entry(forged_request).rejection == "verification_failed"
    ledger.end_grace()
    assert ledger.append_entry(create_request(ledger.state)).rejection == "wrong_phase"


@pytest.mark.parametrize("reason", ["a\nb", "a\n", "\x1b[2J", "a\u202eb", "a" * 1001])
def test_reason_is_one_bounded_line(ledger, reason):
    assert ledger.append_entry(create_request(ledger.state, reason)).rejection == "malformed"


@pytest.mark.parametrize("reason", [REASON, "cafe", "revoke"])
def test_record_has_the_reason_as_text(ledger, reason):
    assert ledger.append_entry(create_request(ledger.state, reason)).is_accepted
    line = build_ledger_line(0, *ledger.log[-1])
    assert line.entry["reason"] == reason and restore_ledger_entry(line) == ledger.log[-1]
