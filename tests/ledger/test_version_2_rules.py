"""Version 2 entries keep their rules, and cannot be used to evade those of version 3."""

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.entries import (
    ClosePrepared,
    ClusterAborted,
    ElectionClosed,
    Rejection,
    RosterRecorded,
    encode_entry,
)
from ruvera.errors import InputError
from ruvera.serialization import encode
from tests.ledger.test_closing_rules import check_quorum, get_rejection
from tests.ledger.test_suspension_rules import abort_open_clusters, append_opening
from tests.support.clusters import ScriptedCluster, start_voters
from tests.support.elections import create_test_election
from tests.support.ledgers import add_signature, add_statements, open_ledger
from tests.support.legacy_ledgers import open_legacy_ledger

ELECTION = create_test_election(5, 1000)
VOTERS = tuple(range(10))
OUTSIDER = 10
LEADER = 2


@pytest.fixture
def ledger():
    builder = open_legacy_ledger(ELECTION, 2)
    builder.append_entry(entries.TermStarted(LEADER, LEADER))
    return builder


@pytest.fixture
def cluster():
    return ScriptedCluster(start_voters(open_legacy_ledger(ELECTION, 2), VOTERS))


@pytest.fixture
def roster_entry(cluster):
    return RosterRecorded(cluster.cluster_id, VOTERS, encode(cluster.roster))


def list_exposure_counts(ledger, voters):
    return [ledger.state.exposures.counts[voter] for voter in voters]


def test_new_election_accepts_version_2_only_for_the_entries_of_consensus():
    ledger = open_ledger(ELECTION)
    ledger.version = 2
    assert ledger.append_entry(entries.TermStarted(1, 1)).is_accepted
    assert ledger.append_entry(entries.Rejoined(1, bytes(16))).is_accepted
    assert ledger.start_grace().rejection == Rejection.MALFORMED
    assert append_opening(ledger, 1, VOTERS).rejection == Rejection.MALFORMED


def test_no_version_2_entry_follows_a_version_3_entry(ledger):
    ledger.count_ballots(range(10), [3])
    cluster_id = ledger.open_cluster(range(10, 20))
    old_entry = ledger.create_subtotal_entry(cluster_id, range(10, 20), [10])
    ledger.version = 3
    ledger.count_ballots(range(20, 30), [1])
    assert ledger.append_entry(entries.TermStarted(7, 2)).is_accepted
    assert ledger.append_payload(encode_entry(old_entry, 2)).rejection == Rejection.MALFORMED
    assert ledger.append_entry(old_entry).rejection == Rejection.VERIFICATION_FAILED
    entry = ledger.create_subtotal_entry(cluster_id, range(10, 20), [2])
    assert ledger.append_entry(entry).is_accepted
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.counts == (24, 6)


def test_version_2_signatures_are_invalid_in_version_3_entries(ledger):
    opening = entries.ClusterOpened(bytes(32), 1, VOTERS, ())
    started = entries.GraceStarted(entries.convert_to_ms(ledger.state.closes_at_s))
    for entry in (
        add_signature(ledger.election, opening, 1, version=2),
        add_statements(ledger.election, started, version=2),
    ):
        verdict = ledger.append_payload(encode_entry(entry, 3))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
        assert ledger.append_payload(encode_entry(entry, 2)).is_accepted


@pytest.mark.parametrize(
    "entry",
    [ClosePrepared(1, bytes(32)), RosterRecorded(bytes(32), (), b""), entries.TermStarted(1, 1)],
)
def test_entry_type_does_not_exist_in_version_3(ledger, entry):
    assert ledger.append_payload(encode_entry(entry, 3)).rejection == Rejection.MALFORMED


def test_version_2_subtotal_with_a_further_field_stays_malformed(ledger):
    entry = ledger.create_subtotal_entry(ledger.open_cluster(VOTERS), VOTERS)
    assert ledger.append_payload(b"\2" + encode(entry)).rejection == Rejection.MALFORMED


@pytest.mark.parametrize(
    ("exposed_count", "sum_count", "unexposed_count"), [(2, 1, 10), (3, 1, 12), (1, 2, 20)]
)
def test_set_needs_unexposed_voters_for_each_exposed_one(
    ledger, exposed_count, sum_count, unexposed_count
):
    for _ in range(sum_count):
        ledger.abort_voters(range(exposed_count))
    voters = range(exposed_count + unexposed_count)
    cluster_id = ledger.open_cluster(voters)
    entry = ledger.create_subtotal_entry(cluster_id, voters[:-1])
    assert ledger.append_entry(entry).rejection == Rejection.TOO_FEW_UNEXPOSED
    assert ledger.append_entry(ledger.create_subtotal_entry(cluster_id, voters)).is_accepted


def test_forged_opening_counts_against_the_leader_that_admitted_it(ledger):
    ledger.append_entry(entries.TermStarted(1, 1))
    append_opening(ledger, 1, VOTERS, signer=LEADER)
    ledger.append_entry(entries.TermStarted(3, 3))
    abort_open_clusters(ledger)
    assert ledger.state.suspended_servers == {LEADER}
    assert list_exposure_counts(ledger, [0]) == [ledger.state.get_report_count(0)] == [0]


def test_invented_clusters_expose_voters_only_within_their_servers_budget(ledger):
    for first_voter in range(0, 280, 10):
        append_opening(ledger, 0, range(first_voter, first_voter + 10))
    append_opening(ledger, 1, range(280, 300))
    abort_open_clusters(ledger)
    assert list_exposure_counts(ledger, range(300)) == [1] * 40 + [0] * 240 + [1] * 20


@pytest.mark.parametrize(("invented_count", "signer"), [(50, 1), (0, 2)])
def test_abort_exposes_the_recorded_voters_without_a_budget_or_a_signed_opening(
    ledger, roster_entry, invented_count, signer
):
    if invented_count:
        append_opening(ledger, 1, range(100, 100 + invented_count))
    append_opening(ledger, 1, (*VOTERS, OUTSIDER), signer, roster_entry.cluster_id)
    assert ledger.append_entry(roster_entry).is_accepted
    assert ledger.append_entry(roster_entry).rejection == Rejection.DUPLICATE
    abort_open_clusters(ledger)
    assert list_exposure_counts(ledger, (*VOTERS, OUTSIDER)) == [1] * 10 + [0]
    assert ledger.append_entry(roster_entry).rejection == Rejection.CLUSTER_NOT_OPEN


@pytest.mark.parametrize("is_dissolved", [False, True])
def test_recorded_voter_is_exposed_once_unless_dissolved(
    ledger, cluster, roster_entry, is_dissolved
):
    append_opening(ledger, 1, VOTERS, cluster_id=cluster.cluster_id)
    assert ledger.append_entry(roster_entry).is_accepted
    cluster.collect_deals()
    proof = cluster.collect_dissolves() if is_dissolved else None
    assert ledger.append_entry(ClusterAborted(cluster.cluster_id, proof, (), ())).is_accepted
    assert list_exposure_counts(ledger, [0]) == [0 if is_dissolved else 1]


def test_forged_roster_is_rejected(ledger, cluster, roster_entry):
    append_opening(ledger, 1, VOTERS, cluster_id=cluster.cluster_id)
    append_opening(ledger, 1, cluster_id=bytes(32))
    first, *others = cluster.roster.members
    unsigned = replace(first, header=replace(first.header, signature=bytes(64)))
    for changes in (
        {"cluster_id": bytes(32)},
        {"voter_indexes": (*VOTERS, OUTSIDER)},
        {"roster": b""},
        {"roster": encode(replace(cluster.roster, members=(unsigned, *others)))},
    ):
        verdict = ledger.append_entry(replace(roster_entry, **changes))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_close_needs_a_prepare_and_a_commit_certificate_of_the_same_root(ledger):
    root = ledger.state.compute_closing_root()
    prepared, closed = ClosePrepared(6, root), ElectionClosed(term=6, root=root)
    assert get_rejection(ledger, prepared) == Rejection.WRONG_PHASE
    ledger.end_grace()
    assert get_rejection(ledger, closed) == Rejection.WRONG_PHASE
    check_quorum(ledger, prepared, 4)
    assert get_rejection(ledger, prepared) == Rejection.DUPLICATE
    assert get_rejection(ledger, ClosePrepared(7, root), range(5)) is None
    assert get_rejection(ledger, replace(closed, root=bytes(32))) == Rejection.WRONG_ROOT
    check_quorum(ledger, closed, 4)
    assert ledger.append_decryption_share(0).is_accepted


@pytest.mark.parametrize(("recovered_count", "quorum"), [(0, 6), (5, 5), (7, 5), (8, 6)])
def test_closing_quorum_of_eight_servers_follows_the_latest_recovery(recovered_count, quorum):
    ledger = open_legacy_ledger(create_test_election(8, 1), 2)
    if recovered_count:
        ledger.append_recovery(range(3, 8))
        ledger.append_recovery(range(recovered_count))
    ledger.end_grace()
    check_quorum(ledger, ClosePrepared(1, ledger.state.compute_closing_root()), quorum)


def test_only_recovered_servers_count_toward_the_lower_closing_quorum(ledger):
    assert ledger.append_recovery([0, 1, 2]).is_accepted
    ledger.end_grace()
    prepared = ClosePrepared(1, ledger.state.compute_closing_root())
    assert get_rejection(ledger, prepared, [2, 3, 4]) == Rejection.NO_QUORUM
    assert get_rejection(ledger, prepared, [0, 1, 2]) is None


def test_upgrade_is_refused_from_the_end_of_the_grace_until_the_result(ledger):
    ledger.start_grace()
    ledger.machine.verify_upgrade()
    root = ledger.state.compute_closing_root()
    for append_next_entry in (
        ledger.end_grace,
        lambda: ledger.append_joint_entry(ClosePrepared(1, root)),
        lambda: ledger.append_joint_entry(ElectionClosed(term=1, root=root)),
        lambda: ledger.append_decryption_share(0),
        lambda: ledger.append_decryption_share(1),
    ):
        assert append_next_entry().is_accepted
        with pytest.raises(InputError, match="Run that release on every server until"):
            ledger.machine.verify_upgrade()
    ledger.append_decryption_share(2)
    ledger.machine.verify_upgrade()


def test_upgrade_is_refused_if_the_end_of_the_grace_is_not_known_to_be_committed(ledger):
    ledger.start_grace()
    ended = entries.GraceEnded(entries.convert_to_ms(ledger.state.compute_grace_end_s()))
    ledger.machine.append(encode_entry(add_statements(ledger.election, ended, version=2), 2))
    with pytest.raises(InputError, match="earlier release"):
        ledger.machine.verify_upgrade()


def test_upgraded_election_restarts_during_its_close(ledger):
    ledger.version = 3
    assert ledger.end_grace().is_accepted
    ledger.machine.verify_upgrade()
