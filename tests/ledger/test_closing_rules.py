"""The ledger's rules for outages, the grace, recoveries and the close."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import (
    ElectionClosed,
    GraceEnded,
    GraceStarted,
    Rejection,
)
from ruvera.ledger.outages import Outage, compute_grace_end_s
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, add_signature, add_statements, open_ledger

ELECTION = create_test_election(5, 60, opens_at_s=100, closes_at_s=1000, grace_s=300)
GRACE_STARTED, GRACE_ENDED = GraceStarted(1_000_000), GraceEnded(1_300_000)


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


def get_rejection(ledger, entry, signers=None):
    return ledger.append_joint_entry(entry, signers).rejection


def check_quorum(ledger, entry, quorum):
    signers = list(range(quorum - 1))
    assert get_rejection(ledger, entry, signers) == Rejection.NO_QUORUM
    assert get_rejection(ledger, entry, [*signers, 0]) is not None
    assert get_rejection(ledger, entry, range(quorum)) is None


def test_grace_starts_and_ends_once_on_the_statements_of_a_majority(ledger):
    assert get_rejection(LedgerBuilder(ELECTION), GRACE_STARTED) == Rejection.WRONG_PHASE
    assert get_rejection(ledger, GRACE_ENDED) == Rejection.WRONG_PHASE
    indexes = []
    for entry in (GRACE_STARTED, GRACE_ENDED):
        check_quorum(ledger, entry, 3)
        indexes.append(len(ledger.log) - 1)
        assert get_rejection(ledger, entry) == Rejection.DUPLICATE
    assert [ledger.state.grace_started_index, ledger.state.grace_ended_index] == indexes
    assert ledger.state.grace_ended_at_s == 1300


def test_no_cluster_opens_after_the_grace_but_open_ones_finish(ledger):
    early_id = ledger.open_cluster(range(10))
    ledger.start_grace()
    ledger.count_ballots(range(10, 21))
    late_id = ledger.open_cluster(range(21, 33))
    ledger.end_grace()
    for entry in (
        add_signature(ELECTION, entries.ClusterOpened(bytes(32), 0, (40, 41), (0,)), 0),
        entries.ClusterReassigned(bytes(32), 0, 1),
    ):
        assert ledger.append_entry(entry).rejection == Rejection.WRONG_PHASE
    assert ledger.append_entry(entries.ClusterReassigned(late_id, 1, 1)).is_accepted
    ledger.append_entry(ledger.create_subtotal_entry(early_id, range(10)))
    ledger.append_entry(ledger.create_subtotal_entry(late_id, range(21, 33)))
    assert (ledger.state.ballot_count, ledger.state.grace_ballot_count) == (33, 23)


def test_extension_returns_a_started_grace_to_open_and_voids_its_statements(ledger):
    ledger.start_grace()
    ledger.count_ballots(range(10))
    cluster_id = ledger.open_cluster(range(10, 20))
    assert ledger.append_amendment(AmendmentKind.EXTEND, closes_at_s=2000).is_accepted
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10, 20)))
    assert (ledger.state.grace_started_index, ledger.state.grace_ballot_count) == (None, 0)
    for entry in (GRACE_STARTED, GraceStarted(2_000_001)):
        assert get_rejection(ledger, entry) == Rejection.WRONG_TIME
    replayed = replace(add_statements(ELECTION, GRACE_STARTED), closes_at_ms=2_000_000)
    assert ledger.append_entry(replayed).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.start_grace().is_accepted
    assert get_rejection(ledger, GRACE_ENDED) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(2_300_001)) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(2_300_000)) is None
    assert not ledger.append_amendment(AmendmentKind.EXTEND, closes_at_s=3000).is_accepted


def test_only_the_downtime_of_a_majority_pauses_the_grace(ledger):
    ledger.start_grace()
    ledger.report_downtime(0, 0, 1200)
    ledger.report_downtime(1, 1100, 5000)
    assert ledger.state.compute_grace_end_s() == 1300
    ledger.report_downtime(2, 1050, 1150.5)
    assert ledger.state.outages == [(1100, 1150.5)]
    assert get_rejection(ledger, GRACE_ENDED) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(1_350_500)) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(1_351_000)) is None
    assert ledger.report_downtime(3, 1000, 2000).rejection == Rejection.WRONG_PHASE


def test_downtime_report_cannot_be_forged_replayed_or_empty(ledger):
    report = entries.DowntimeReported(1, 0, 5, 6)
    assert ledger.append_signed_entry(report, 0).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_signed_entry(report, 1).is_accepted
    assert ledger.append_signed_entry(report, 1).rejection == Rejection.DUPLICATE
    assert not ledger.append_signed_entry(replace(report, sequence=2), 1).is_accepted
    for ended_at_s in (6, 7):
        assert ledger.report_downtime(1, 7, ended_at_s).rejection == Rejection.WRONG_TIME
    for sequence in (1, 2):
        assert ledger.append_signed_entry(replace(report, sequence=sequence), 1).is_accepted


def test_only_the_latest_four_downtimes_of_a_server_are_kept(ledger):
    for start_s in range(200, 700, 100):
        ledger.report_downtime(0, start_s, start_s + 1)
    for server in (1, 2):
        ledger.report_downtime(server, 0, 1000)
    assert [outage.started_at_s for outage in ledger.state.outages] == [300, 400, 500, 600]


@pytest.mark.parametrize("seed", range(20))
def test_outages_are_the_seconds_after_opening_in_which_a_majority_was_down(ledger, seed):
    rng, down_seconds = Random(seed), [set() for _ in range(5)]
    for server in rng.sample(range(5), counts=[4] * 5, k=20):
        start_s = rng.randrange(80, 180)
        end_s = start_s + rng.randint(1, 25)
        ledger.report_downtime(server, start_s, end_s)
        down_seconds[server].update(range(start_s, end_s))
    expected = [s for s in range(100, 210) if sum(s in seconds for seconds in down_seconds) >= 3]
    outages = ledger.state.outages
    assert [s for start_s, end_s in outages for s in range(int(start_s), int(end_s))] == expected
    assert len(outages) == sum(second - 1 not in expected for second in expected)


@pytest.mark.parametrize(
    ("outages", "expected_s"),
    [
        ([(500, 900)], 1300),
        ([(900, 1100)], 1400),
        ([(1390, 1400), (1100, 1200)], 1410),
        ([(1100, 1200), (1150, 1200)], 1400),
        ([(1300, 1400), (1500, 1600)], 1300),
        ([(1100, 3000), (3001, 9000)], 4900),
    ],
)
def test_outages_within_the_grace_pause_it_for_at_most_an_hour(outages, expected_s):
    assert compute_grace_end_s(1000, 300, [Outage(*item) for item in outages]) == expected_s


def test_no_close_before_the_grace_and_every_cluster_have_ended(ledger):
    closed = ElectionClosed(root=ledger.state.compute_closing_root())
    ledger.start_grace()
    assert get_rejection(ledger, closed) == Rejection.WRONG_PHASE
    cluster_id = ledger.open_cluster(range(10))
    ledger.end_grace()
    assert get_rejection(ledger, closed) == Rejection.WRONG_PHASE
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10)))
    assert get_rejection(ledger, closed) == Rejection.WRONG_ROOT


def test_close_needs_a_quorum_of_statements_on_the_root_of_the_ledger(ledger):
    ledger.end_grace()
    closed = ElectionClosed(root=ledger.state.compute_closing_root())
    other = replace(closed, root=b"\xff" * 32)
    assert get_rejection(ledger, other) == Rejection.WRONG_ROOT
    reused = replace(closed, statements=add_statements(ELECTION, other).statements)
    assert ledger.append_entry(reused).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_decryption_share(0).rejection == Rejection.WRONG_PHASE
    check_quorum(ledger, closed, 4)
    assert ledger.append_decryption_share(0).is_accepted


def test_closing_root_covers_the_key_the_total_the_ballots_and_the_electorate():
    def compute_root(seed=0, voter_count=10, yes_count=0, is_amended=False):
        ledger = LedgerBuilder(ELECTION, seed)
        ledger.open_election()
        if voter_count:
            ledger.count_ballots(range(voter_count), [yes_count])
        if is_amended:
            ledger.append_amendment(AmendmentKind.REMOVE, voter_index=59)
        return ledger.state.compute_closing_root()

    cases = [(), (0, 11), (0, 10, 1), (0, 10, 0, True), (0, 0), (1, 0)]
    assert len({compute_root(*case) for case in cases}) == len(cases)


def test_recovery_needs_a_quorum_and_cannot_be_replayed(ledger):
    assert ledger.append_recovery([0, 1, 2]).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_recovery([4, 0, 1, 2]).is_accepted
    assert ledger.state.recoveries == [
        (len(ledger.log) - 1, (0, 1, 2, 4), ledger.state.recovery_digest)
    ]
    assert ledger.append_payload(ledger.log[-1][0]).rejection == Rejection.DUPLICATE


@pytest.mark.parametrize(("server_count", "quorum"), [(5, 4), (8, 5), (9, 6), (25, 15)])
def test_recovery_does_not_lower_the_quorum_of_the_close(server_count, quorum):
    ledger = open_ledger(create_test_election(server_count, 1))
    ledger.end_grace()
    assert not ledger.append_recovery(range(quorum - 1)).is_accepted
    assert ledger.append_recovery(range(quorum)).is_accepted
    check_quorum(ledger, ElectionClosed(root=ledger.state.compute_closing_root()), quorum)
