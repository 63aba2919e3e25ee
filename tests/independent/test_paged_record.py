"""The independent checks accept a paged set, and detect its forgeries."""

import pytest

from ruvera.election.manifest import encode_manifest
from ruvera.serialization import encode
from tests.independent.ballot_checks import check_ballots
from tests.independent.history import History
from tests.independent.public_record import PublicRecord
from tests.independent.selection_checks import check_selection
from tests.independent.set_checks import check_sets
from tests.support.paged_sets import (
    count_paged_set,
    count_parts_in_clusters,
    restore_during_voting,
    shift_commitment,
)


@pytest.fixture(autouse=True)
def small_subtotals(monkeypatch):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)
    monkeypatch.setattr("tests.independent.selection_checks.compute_selection_limit", lambda _: 10)


def list_violations(ledger, parts=(), edit_rows=lambda rows: rows):
    history = History(
        encode_manifest(ledger.manifest),
        ledgers={0: edit_rows(ledger.log)},
        evidence={subtotal.cluster_id: encode(evidence) for subtotal, evidence in parts},
    )
    record, checks = PublicRecord(history), (check_selection, check_sets, check_ballots)
    return " ".join(item for check in checks for item in check(history, record))


def test_paged_set_passes_the_checks():
    ledger, parts = count_paged_set()
    assert ledger.close_election().is_accepted
    assert not list_violations(ledger, parts)
    assert not list_violations(restore_during_voting())


def test_checks_detect_forged_parts():
    assert "outside its set" in list_violations(*count_parts_in_clusters(0))
    assert "does not open" in list_violations(*count_paged_set(shift_commitment))


def test_checks_detect_a_wrong_order_of_parts():
    ledger, parts = count_paged_set()
    violations = list_violations(ledger, parts, lambda rows: [*rows[:-3], *rows[:-4:-1]])
    assert "neither a due page nor the head" in violations
    ledger.close_election()
    violations = list_violations(ledger, parts, lambda rows: [*rows[:-2], rows[-1]])
    assert "leaves a cluster, a set" in violations
