"""Version 1 entries keep their rules, and cannot be used to evade later ones."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.hashing import hash_fields
from ruvera.election import entries
from ruvera.election.entries import Rejection
from ruvera.errors import InputError
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, sign_as_servers
from tests.support.legacy_ledgers import LegacyBuilder, open_legacy_ledger

ELECTION = create_test_election(17, 400)
TERM_STARTED = entries.TermStarted(1, 0)


@pytest.fixture
def ledger():
    return open_legacy_ledger(ELECTION, 1)


def test_later_manifest_accepts_no_version_1_entry():
    verdict = LedgerBuilder(ELECTION).append_payload(entries.encode_entry(TERM_STARTED, 1))
    assert verdict.rejection == Rejection.MALFORMED


def test_no_version_1_entry_follows_a_version_2_entry(ledger):
    ledger.version = 2
    assert ledger.append_entry(TERM_STARTED).is_accepted
    ledger.version = 1
    assert ledger.append_entry(TERM_STARTED).rejection == Rejection.MALFORMED


def test_version_1_has_none_of_the_new_entry_types(ledger):
    assert ledger.start_grace().rejection == Rejection.MALFORMED


def test_opening_needs_the_old_quorum_and_ends_the_confirmations():
    ledger = LegacyBuilder(create_test_election(5, 1), 1)
    for dealer in range(3):
        ledger.append_dealing(dealer)
    for server_index in range(3):
        assert ledger.append_opening().rejection == Rejection.NO_QUORUM
        ledger.confirm_key_share(server_index)
    assert ledger.append_opening().is_accepted
    assert ledger.confirm_key_share(3).rejection == Rejection.WRONG_PHASE


def test_subtotal_needs_ten_unexposed_voters_and_three_attesters(ledger):
    ledger.abort_voters(range(10))
    cluster_id = ledger.open_cluster(range(20))
    for voter_count, attester_count, expected in [
        (21, 3, Rejection.VOTER_NOT_RESERVED),
        (19, 3, Rejection.TOO_FEW_UNEXPOSED),
        (20, 2, Rejection.VERIFICATION_FAILED),
        (20, 3, None),
    ]:
        entry = ledger.create_subtotal_entry(cluster_id, range(voter_count))
        entry = replace(entry, attestations=entry.attestations[:attester_count])
        assert ledger.append_entry(entry).rejection == expected


def test_aborts_have_no_exposure_budget(ledger):
    for first_voter in range(0, 400, 50):
        assert ledger.abort_voters(range(first_voter, first_voter + 50)).is_accepted
    assert ledger.state.exposures.counts[399] == 1


def test_close_needs_a_majority_and_ends_open_clusters(ledger):
    cluster_id = ledger.open_cluster(range(10))
    digest = hash_fields("close", ledger.manifest.digest)
    for signers, expected in [
        (range(8), Rejection.NO_QUORUM),
        ([*range(8), 0], Rejection.VERIFICATION_FAILED),
        (range(10), None),
    ]:
        entry = entries.ElectionClosed(sign_as_servers(ledger.election, digest, signers))
        assert ledger.append_entry(entry).rejection == expected
    assert ledger.state.get_cluster_end_index(cluster_id) == ledger.state.closed_index


def test_open_election_continues_and_closes_under_version_3(ledger):
    ledger.count_ballots(range(10), [3])
    ledger.version = 3
    ledger.count_ballots(range(10, 20), [4])
    assert ledger.close_election().is_accepted
    ledger.decrypt_total()
    assert ledger.state.counts == (13, 7)


def test_upgrade_is_refused_between_the_close_and_the_result(ledger):
    digest = hash_fields("close", ledger.manifest.digest)
    ledger.append_entry(entries.ElectionClosed(sign_as_servers(ledger.election, digest, range(9))))
    with pytest.raises(InputError, match="earlier release"):
        ledger.machine.verify_upgrade()
    ledger.decrypt_total()
    ledger.machine.verify_upgrade()
