"""The ledger's rules for postal marks and paper ballots."""

from copy import copy
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from ruvera.api.decision_messages import MAX_DECISION_BYTES
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.election.amendments import MAX_MARKS_PER_AMENDMENT, AmendmentKind, resign_amendment
from ruvera.election.ballot_layout import validate_answer
from ruvera.election.entries import ElectionClosed, encode_entry
from ruvera.election.paper import distribute_counts
from ruvera.election.record_lines import build_ledger_line, restore_ledger_entry
from tests.support.amendments import append_amendment
from tests.support.decisions import (
    create_approvals,
    create_marks,
    create_paper_entry,
    sign_as_officer,
)
from tests.support.elections import OFFICER_KEY, create_test_election
from tests.support.ledgers import open_ledger
from tests.support.questions import BALLOTS, count_answers, generate_answers

POSTAL_VOTERS = range(20, 32)


def create_ledger(online_count=12, questions=()):
    """Return a ledger with POSTAL_VOTERS, and `online_count` ballots that set no slot."""
    ledger = open_ledger(create_test_election(5, 40, questions=questions))
    assert ledger.append_entry(create_marks(ledger.state, POSTAL_VOTERS)).is_accepted
    if online_count:
        ledger.count_ballots(range(online_count), [0] * ledger.manifest.slot_count)
    return ledger


def get_tally(ledger):
    assert ledger.close_election().is_accepted
    ledger.decrypt_total()
    return ledger.state.tally


def test_marked_voter_is_not_reserved_until_a_reissue_clears_the_mark():
    ledger = create_ledger()
    assert append_amendment(ledger, "reissue", voter_index=20, public_key=bytes(32)) is None
    assert append_amendment(ledger, "remove", voter_index=21) is None
    assert append_amendment(ledger, "revoke", voter_index=22) == "already_revoked"
    log = copy(ledger.state.amendments)
    assert log.postal_voters == set(POSTAL_VOTERS[2:])
    assert ledger.state.list_unavailable_voters([19, 20, 21, 22]) == [21, 22]
    assert ledger.append_entry(create_marks(ledger.state, [20])).is_accepted
    assert 20 not in log.postal_voters and not ledger.state.amendments.has_key(20)
    assert append_amendment(ledger, "reissue", voter_index=20, public_key=bytes(32)) is None


@pytest.mark.parametrize(
    ("voter", "rejection"), [(0, "voter_counted"), (12, "voter_reserved"), (40, "not_a_member")]
)
def test_one_conflicting_voter_rejects_the_whole_batch(voter, rejection):
    ledger = create_ledger()
    ledger.open_cluster([12, 13])
    assert ledger.append_entry(create_marks(ledger.state, [voter, 35])).rejection == rejection
    assert ledger.state.amendments.has_key(35)


def test_marks_cannot_be_changed_replayed_or_added_after_the_grace():
    ledger = create_ledger()
    marks = create_marks(ledger.state, [35, 36])
    invalid_entries = [
        replace(marks, voter_indexes=(35, 37)),
        *(
            resign_amendment(ledger.manifest, OFFICER_KEY, 2, replace(marks, **fields))
            for fields in ({"voter_indexes": (35, 35)}, {"kind": AmendmentKind.REVOKE})
        ),
    ]
    for entry in invalid_entries:
        assert ledger.append_entry(entry).rejection == "verification_failed"
    assert append_amendment(ledger, "postal", voter_index=35) == "verification_failed"
    assert ledger.append_entry(marks).is_accepted
    assert ledger.append_entry(marks).rejection == "wrong_sequence"
    ledger.end_grace()
    assert ledger.append_entry(create_marks(ledger.state, [37])).rejection == "grace_ended"


def test_largest_batch_fits_an_http_request():
    voters = range(2**24 - MAX_MARKS_PER_AMENDMENT, 2**24)
    assert len(msgspec.json.encode(create_marks(create_ledger().state, voters))) < 14 * 2**10


def test_election_whose_marks_are_all_cleared_closes_without_paper():
    ledger = create_ledger()
    for voter in POSTAL_VOTERS:
        append_amendment(ledger, "reissue", voter_index=voter, public_key=bytes(32))
    assert get_tally(ledger) == (12, ((12, 0),))
    assert ledger.state.report_paper() is None


@pytest.mark.parametrize(
    ("online_count", "paper_counts", "status", "expected_counts"),
    [
        (12, (3, 7), "public", (15, 7)),
        (12, (2, 7), "encrypted", (14, 7)),
        (10, (0, 1), "encrypted", (10, 1)),
        (12, (0, 0), "public", (12, 0)),
        (0, (3, 7), "public", (3, 7)),
        (0, (2, 7), "too_few", (0, 0)),
    ],
)
def test_no_sum_of_under_ten_ballots_is_revealed(
    online_count, paper_counts, status, expected_counts
):
    ledger = create_ledger(online_count)
    entry = create_paper_entry(ledger.state, sum(paper_counts), (paper_counts,))
    assert ledger.append_entry(entry).rejection == "wrong_phase"
    assert ledger.close_election().rejection == "wrong_phase"
    earlier_root = ledger.state.compute_closing_root()
    assert ledger.append_entry(entry).is_accepted
    assert ledger.append_entry(entry).rejection == "wrong_phase"
    assert ledger.append_joint_entry(ElectionClosed(earlier_root)).rejection == "wrong_root"
    assert get_tally(ledger) == (sum(expected_counts), (expected_counts,))
    assert ledger.state.report_paper().status == status
    assert bool(entry.counts) == (status == "public")
    for index, pair in enumerate(ledger.log):
        assert restore_ledger_entry(build_ledger_line(index, *pair)) == pair


def test_invalid_paper_entries_are_rejected():
    ledger = create_ledger()
    ledger.end_grace()
    state = ledger.state
    public, encrypted = (
        create_paper_entry(state, 10, ((3, 7),)),
        create_paper_entry(state, 2, ((1, 1),)),
    )
    other = create_paper_entry(state, 2, ((0, 2),), seed=1)
    forged_ballot = replace(encrypted.ballots[1], sealed_pad=other.ballots[1].sealed_pad)
    cases = [
        (replace(public, ballot_count=13, counts=((6, 7),)), "too_many_ballots"),
        (replace(public, amendments_digest=bytes(32)), "wrong_prefix"),
        (replace(public, counts=((4, 7),)), "verification_failed"),
        (replace(public, counts=((3, 7), (3, 7))), "verification_failed"),
        (replace(public, ballot_count=9, counts=((2, 7),)), "verification_failed"),
        (replace(encrypted, ballot_count=3), "verification_failed"),
        (replace(encrypted, ballots=(), opening=b""), "verification_failed"),
        (replace(encrypted, opening=other.opening), "verification_failed"),
        (replace(encrypted, ballots=(encrypted.ballots[0], forged_ballot)), "verification_failed"),
    ]
    for entry, rejection in cases:
        assert ledger.append_entry(sign_as_officer(state, entry)).rejection == rejection
    unsigned_change = replace(public, counts=((7, 3),))
    assert ledger.append_entry(unsigned_change).rejection == "verification_failed"
    ledger.append_recovery(range(5))
    assert ledger.append_entry(public).rejection == "wrong_prefix"
    assert state.is_awaiting_paper


def test_paper_ballots_wait_for_the_last_cluster():
    ledger = create_ledger(0)
    cluster_id = ledger.open_cluster(range(10))
    ledger.end_grace()
    assert (
        ledger.append_entry(create_paper_entry(ledger.state, 1, ((1, 0),))).rejection
        == "wrong_phase"
    )
    assert ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10))).is_accepted
    assert ledger.append_entry(create_paper_entry(ledger.state, 1, ((1, 0),))).is_accepted


@pytest.mark.parametrize("name", BALLOTS)
def test_any_possible_totals_split_into_valid_answers(name):
    questions, rng = BALLOTS[name], Random(name)
    for ballot_count in [*range(1, 10)] * 20:
        answers = [generate_answers(questions, rng) for _ in range(ballot_count)]
        for question, counts in zip(questions, count_answers(questions, answers), strict=True):
            ballots = [
                [validate_answer(question, item)]
                for item in distribute_counts(question, counts, ballot_count)
            ]
            assert (len(ballots), *count_answers((question,), ballots)) == (ballot_count, counts)


def test_nine_of_the_largest_ballots_fit_one_entry_and_are_counted():
    questions, rng = BALLOTS["largest"], Random(0)
    ledger = create_ledger(questions=questions)
    ledger.end_grace()
    counts = count_answers(questions, [generate_answers(questions, rng) for _ in range(9)])
    entry = create_paper_entry(ledger.state, 9, counts)
    assert len(encode_entry(entry)) <= MAX_PAYLOAD_BYTES
    assert len(msgspec.json.encode(entry)) <= MAX_DECISION_BYTES
    assert ledger.append_entry(entry).is_accepted
    assert get_tally(ledger) == (21, counts)


def test_waiver_needs_a_quorum_after_the_grace_and_within_one_recovery():
    ledger = create_ledger()
    state, servers = ledger.state, range(ledger.manifest.quorum)
    *approvals, last_approval = create_approvals(ledger.election, state, servers)
    assert ledger.append_entry(last_approval).rejection == "wrong_phase"
    ledger.end_grace()
    assert all(ledger.append_entry(entry).is_accepted for entry in approvals)
    assert ledger.append_entry(approvals[0]).rejection == "duplicate"
    assert ledger.append_entry(replace(approvals[0], server=4)).rejection == "verification_failed"
    ledger.append_recovery(servers)
    assert ledger.append_entry(last_approval).rejection == "wrong_prefix"
    for entry in create_approvals(ledger.election, state, servers):
        assert state.is_awaiting_paper and ledger.append_entry(entry).is_accepted
    assert ledger.append_entry(create_paper_entry(state, 10, ((3, 7),))).rejection == "wrong_phase"
    assert get_tally(ledger) == (12, ((12, 0),))
    assert state.report_paper().status == "waived"
