"""A subtotal that was attested on a ledger that a recovery dropped cannot corrupt the count."""

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import Rejection, decode_verdict, encode_entry
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, open_ledger

ELECTION = create_test_election(5, 30)
VOTERS = range(10)


def reissue_code(ledger, voter_index, public_key=b"k" * 32):
    kind = AmendmentKind.REISSUE
    assert ledger.append_amendment(kind, voter_index=voter_index, public_key=public_key).is_accepted


def check_subtotal_is_refused(ledger, entry):
    """Submit `entry` in every way, and require an exact result without it."""
    ledger.rng.seed("cluster IDs of the remaining ledger")
    ledger.open_cluster(VOTERS, entry.subtotal.cluster_id)
    prevalidated_verdict = ledger.machine.append(encode_entry(entry), is_prevalidated=True)
    assert decode_verdict(prevalidated_verdict).rejection == Rejection.WRONG_PREFIX
    ledger.machine.truncate(len(ledger.log))
    assert ledger.append_entry(entry).rejection == Rejection.WRONG_PREFIX
    renamed = replace(entry, prefix_digest=ledger.state.prefix_digest)
    assert ledger.append_entry(renamed).rejection == Rejection.VERIFICATION_FAILED
    ledger.count_ballots(range(10, 20), [3])
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.counts == (7, 3)


def test_subtotal_under_another_election_key_leaves_the_result_obtainable():
    ledger = LedgerBuilder(ELECTION, seed=1)
    ledger.open_election()
    check_subtotal_is_refused(ledger, open_ledger(ELECTION).count_ballots(VOTERS, [10]))


@pytest.mark.parametrize("dropped_amendment_count", [0, 1])
def test_ballot_under_a_replaced_code_is_not_counted(dropped_amendment_count):
    dropped_ledger, ledger = open_ledger(ELECTION), open_ledger(ELECTION)
    for _ in range(dropped_amendment_count):
        reissue_code(dropped_ledger, 0, b"d" * 32)
    reissue_code(ledger, 0)
    check_subtotal_is_refused(ledger, dropped_ledger.count_ballots(VOTERS, [10]))


def test_amendment_of_another_voter_does_not_void_an_open_cluster():
    ledger = open_ledger(ELECTION)
    entry = ledger.create_subtotal_entry(ledger.open_cluster(VOTERS), VOTERS)
    reissue_code(ledger, 20)
    assert ledger.append_entry(entry).is_accepted
