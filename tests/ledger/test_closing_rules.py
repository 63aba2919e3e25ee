"""The ledger's rules for ticks, the grace, recoveries and the close."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import (
    ElectionClosed,
    GraceEndBounded,
    GraceEnded,
    GraceStarted,
    Rejection,
    VotingTicked,
)
from tests.support.deposit_ledgers import open_deposit_ledger
from tests.support.elections import create_test_election
from tests.support.ledgers import (
    LedgerBuilder,
    add_signature,
    add_statements,
    create_grace_tick,
    open_ledger,
)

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
        if entry is GRACE_ENDED:
            check_quorum(ledger, create_grace_tick(ledger.state, 300), 3)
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
    old_tick = create_grace_tick(ledger.state, 300, 50)
    assert get_rejection(ledger, old_tick) is None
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
    assert get_rejection(ledger, old_tick) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(2_300_000)) == Rejection.WRONG_TIME
    ledger.tick_grace(300)
    assert get_rejection(ledger, GRACE_ENDED) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(2_300_001)) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(2_300_000)) is None
    assert not ledger.append_amendment(AmendmentKind.EXTEND, closes_at_s=3000).is_accepted


def sign_grace_tick(ledger, live_s, pauses_s):
    """Return a tick in which server i states `pauses_s[i]`."""
    ticks = [
        add_statements(ELECTION, create_grace_tick(ledger.state, live_s, pause_s), [server])
        for server, pause_s in enumerate(pauses_s)
    ]
    return replace(
        ticks[0],
        pauses_ms=tuple(item.pauses_ms[0] for item in ticks),
        statements=tuple(item.statements[0] for item in ticks),
    )


def test_grace_ends_after_its_live_time_and_the_median_pause(ledger):
    assert ledger.tick_grace(2).rejection == Rejection.WRONG_PHASE
    ledger.start_grace()
    assert ledger.append_entry(sign_grace_tick(ledger, 298, [0, 50.6, 9000])).is_accepted
    for entry in (GRACE_ENDED, GraceEnded(1_351_000)):
        assert get_rejection(ledger, entry) == Rejection.WRONG_TIME
    assert ledger.append_entry(sign_grace_tick(ledger, 300, [52, 0, 52])).is_accepted
    assert get_rejection(ledger, GRACE_ENDED) == Rejection.WRONG_TIME
    assert get_rejection(ledger, GraceEnded(1_351_000)) is None
    assert ledger.tick_grace(302).rejection == Rejection.WRONG_PHASE
    assert get_rejection(ledger, VotingTicked(b"", 0)) == Rejection.WRONG_PHASE


def test_grace_tick_cannot_be_forged_or_replayed(ledger):
    ledger.start_grace()
    tick = sign_grace_tick(ledger, 4, [1, 2, 3])
    for changes in (
        {"live_ms": 6000},
        {"pauses_ms": (1000, 9000, 3000)},
        {"pauses_ms": (*tick.pauses_ms, 9000, 9000)},
        {"pauses_ms": tick.pauses_ms[:1] * 3, "statements": tick.statements[:1] * 3},
    ):
        verdict = ledger.append_entry(replace(tick, **changes))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(tick).is_accepted
    assert ledger.append_entry(tick).rejection == Rejection.DUPLICATE
    assert ledger.tick_grace(2).rejection == Rejection.DUPLICATE


def test_voting_tick_needs_2f_plus_1_statements_and_counts_once(ledger):
    check_quorum(ledger, VotingTicked(b"", 7), 3)
    assert get_rejection(ledger, VotingTicked(b"", 7)) == Rejection.DUPLICATE


def test_uncertain_tick_marks_an_outage_and_does_not_shorten_it(ledger):
    ledger.tick_voting(0, 2, 6)
    check_quorum(ledger, VotingTicked(b"", 4, is_certain=False), 2)
    for index, expected in ((4, Rejection.DUPLICATE), (6, Rejection.DUPLICATE), (8, None)):
        assert get_rejection(ledger, VotingTicked(b"", index, is_certain=False)) == expected
    ticks = ledger.state.voting_ticks
    assert ticks.list_outages() == [(130, 160), (190, 280), (310, 370)]
    assert ticks.list_gaps() == [(130, 160), (190, 220), (250, 280), (310, 340)]
    ledger.tick_voting(4, 8)
    assert ledger.state.voting_ticks.list_outages() == ticks.list_gaps()


def test_end_of_the_grace_is_bounded_once_and_only_after_its_entry(ledger):
    bound = GraceEndBounded(b"", 1_305_000)
    assert get_rejection(ledger, bound) == Rejection.WRONG_PHASE
    ledger.end_grace()
    assert get_rejection(ledger, replace(bound, recovery_digest=bytes(32))) == Rejection.WRONG_PHASE
    check_quorum(ledger, bound, 2)
    assert get_rejection(ledger, GraceEndBounded(b"", 1_310_000)) == Rejection.DUPLICATE
    assert ledger.state.max_grace_end_s == 1305


def test_no_tick_counts_from_before_a_recovery_or_until_voting_resumes(ledger):
    def create_ticks():
        return [VotingTicked(ledger.state.recovery_digest, 0), create_grace_tick(ledger.state, 2)]

    ledger.start_grace()
    old_ticks = create_ticks()
    ledger.append_recovery(range(4))
    assert {get_rejection(ledger, tick) for tick in create_ticks()} == {Rejection.AWAITING_OFFICER}
    ledger.resume_voting()
    assert {get_rejection(ledger, tick) for tick in old_ticks} == {Rejection.WRONG_PHASE}
    assert {get_rejection(ledger, tick) for tick in create_ticks()} == {None}


@pytest.mark.parametrize("seed", range(20))
def test_outages_are_the_intervals_without_a_tick_in_any_order_of_the_ticks(ledger, seed):
    indexes = Random(seed).sample(range(20), 12)
    ledger.tick_voting(*indexes)
    expected = [100 + 30 * index for index in range(max(indexes)) if index not in indexes]
    outages = ledger.state.voting_ticks.list_outages()
    assert [
        s for start_s, end_s in outages for s in range(int(start_s), int(end_s), 30)
    ] == expected
    assert len(outages) == sum(time_s - 30 not in expected for time_s in expected)


@pytest.mark.parametrize(
    ("ticks", "expected_s"),
    [
        ([(100, 1.9), (300, 1.9)], 1300),
        ([(100, 100), (300, 100)], 1400),
        ([(100, 100), (290, 110), (300, 109)], 1410),
        ([(300, 0), (302, 100)], 1300),
        ([(100, 10), (300, 3000), (302, 40)], 1340),
        ([(100, 3000), (102, 0), (300, 0)], 1300),
        ([(100, 1900), (300, 7900)], 4900),
        ([(298, 0)], 4900),
    ],
)
def test_pauses_within_the_grace_delay_its_end_by_at_most_an_hour(ledger, ticks, expected_s):
    ledger.start_grace()
    for live_s, pause_s in ticks:
        assert ledger.tick_grace(live_s, pause_s).is_accepted
    assert ledger.state.compute_grace_end_s() == expected_s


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


def test_grace_ballot_count_includes_the_sets_that_open_in_the_grace():
    ledger = open_deposit_ledger()
    ledger.record_deposits(range(22))
    ledger.check_deposits()
    early_set = ledger.open_set()
    ledger.start_grace()
    ledger.record_deposits(range(22, 25))
    ledger.check_deposits()
    assert ledger.commit_set(early_set).is_accepted
    assert ledger.state.grace_ballot_count == 0
    ledger.end_grace()
    assert ledger.commit_set(ledger.open_set()).is_accepted
    assert (ledger.state.ballot_count, ledger.state.grace_ballot_count) == (25, 15)
