"""Trustees with a key part, against servers that are all malicious. Times are virtual."""

import dataclasses
import shutil
from contextlib import ExitStack
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.api.mirror_messages import ClusterEvidence
from ruvera.crypto.group import POINT_SIZE
from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.trustee_key_entries import (
    TotalEndorsed,
    TrusteeDecryptionShared,
    TrusteeKeyConfirmed,
)
from ruvera.errors import InputError
from ruvera.protocol.evidence import decode_evidence
from ruvera.serialization import encode
from ruvera.trustee.key_holder import KeyEnvironment
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.key_status import KeyStep
from ruvera.trustee.keys import create_trustee_keys, load_trustee_keys
from ruvera.trustee.status import describe_trustee_status
from ruvera.trustee.trustee import Trustee
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.world import World
from tests.support.decisions import (
    REASON,
    create_approvals,
    create_marks,
    create_paper_entry,
    create_request,
)
from tests.support.ledgers import add_statements, corrupt_key_share
from tests.support.paged_sets import create_part_evidence
from tests.support.records import create_evidence
from tests.support.trustee_key import KeyLedgerBuilder, create_inline_runner, create_key_election
from tests.trustee.scripted_servers import ScriptedServers, freeze_backlog, record_backlog

SETTLE_S = 8
CLOSES_AT_S = 1000
GRACE_S = 60


class MaliciousServers(ScriptedServers):
    """Shows `ledger` to the trustees, with the evidence in `evidence_by_cluster`."""

    def __init__(self, ledger, evidence_by_cluster):
        self.election, self.manifest, self.ledger = ledger.election, ledger.manifest, ledger
        self.evidence_by_cluster = evidence_by_cluster
        self.submissions, self.ignored_types, self.shares = [], (), {}
        self.uploaded_digests, self.demanded_digests = set(), set()
        self.on_submission = lambda _entry: None

    def create_cluster(self, voters, yes_count):
        votes = [(self.election.credentials[v], int(i < yes_count)) for i, v in enumerate(voters)]
        key, rng = self.ledger.state.election_key, self.ledger.rng
        return create_evidence(self.manifest, self.election.roll, key, votes, rng)

    def commit_cluster(self, subtotal, evidence, granted_keys=()):
        ledger, parts = self.ledger, decode_evidence(evidence)
        self.evidence_by_cluster[subtotal.cluster_id] = parts
        opening = entries.ClusterOpened(
            subtotal.cluster_id, 0, subtotal.voter_indexes, (0, 1, 2), granted_keys=granted_keys
        )
        assert ledger.append_signed_entry(opening, 0).is_accepted
        entry = ledger.attest_subtotal(subtotal, completion=parts.completion)
        assert ledger.append_entry(entry).is_accepted

    async def fetch_evidence(self, _server, ledger_indexes):
        subtotals = (entries.decode_entry(self.ledger.log[i][0]).subtotal for i in ledger_indexes)
        return [
            ClusterEvidence(item.cluster_id, parts.draft, parts.completion)
            for item in subtotals
            if (parts := self.evidence_by_cluster.get(item.cluster_id))
        ]


class KeyTrustee(SimulatedMirror):
    """A trustee with real key and backup directories, whose holder acts only when told to."""

    def __init__(self, world, servers, directory, index):
        super().__init__(world, servers.manifest)
        self.network = servers
        self.wall_time_s = CLOSES_AT_S + GRACE_S
        self.verified_indexes = []
        self._directory = directory
        self._keys, self._backup = directory / f"keys-{index}", directory / f"backup-{index}"
        self.record_file = KeyRecordFile(servers.manifest, self._keys)

    def _create_service(self, storage, rng):
        runner = create_inline_runner(self._manifest, self._directory, self._keys)

        async def run_batch(batch):
            self.verified_indexes += [item.ledger_index for item, _ in batch]
            return await runner.run_batch(batch)

        environment = KeyEnvironment(
            self.record_file, runner._replace(run_batch=run_batch), lambda: self.wall_time_s
        )
        roll, identity = self.network.election.roll, load_trustee_keys(self._keys)
        self.trustee = Trustee(
            self._manifest, roll, identity, storage, self.network, rng, environment
        )
        return self.trustee

    def get_step(self):
        return self.trustee.get_status().key.step

    def describe_status(self):
        return describe_trustee_status(self.trustee.get_status(), self._manifest)

    def prove_backup(self):
        shutil.copytree(self._keys, self._backup)
        self.record_file.prove_backup(self._backup)

    def confirm_turnout(self):
        self.record_file.confirm_root(self.trustee.get_status().key.turnout.closing_root)

    def restart_empty(self, servers, *, restores_keys=False):
        """Lose the data directory and, with `restores_keys`, the key directory."""
        self.crash()
        self.host.wipe_disk()
        if restores_keys:
            shutil.rmtree(self._keys)
            shutil.copytree(self._backup, self._keys)
        self.network = servers
        self.start()


class Scenario:
    def __init__(self, directory, stack):
        election, rng = create_key_election(closes_at_s=CLOSES_AT_S, grace_s=GRACE_S), Random(0)
        paths = [directory / f"keys-{index}" for index in range(4)]
        infos = tuple(create_trustee_keys(f"t{i}", path, rng) for i, path in enumerate(paths))
        election = dataclasses.replace(
            election,
            manifest=replace(election.manifest, trustees=infos),
            trustee_identities=tuple(map(load_trustee_keys, paths)),
        )
        election.write(directory)
        self.ledger = KeyLedgerBuilder(election)
        self.ledger.append_entry(entries.TermStarted(0, 0))
        self.servers, self._world = MaliciousServers(self.ledger, {}), World(0, [], None)
        self.trustees = [
            stack.enter_context(KeyTrustee(self._world, self.servers, directory, index))
            for index in range(4)
        ]

    def run_trustees(self, duration_s=SETTLE_S):
        self._world.run_for(duration_s)

    def open_election(self):
        self.ledger.generate_server_part()
        for trustee in self.trustees:
            trustee.prove_backup()
        self.run_trustees()
        assert self.ledger.append_opening().is_accepted

    def count_clusters(self):
        """Count two clusters with 8 of 20 for option 1. Return the ledger's size between them."""
        self.servers.commit_cluster(*self.servers.create_cluster(range(10), 3))
        size = len(self.ledger.log)
        self.servers.commit_cluster(*self.servers.create_cluster(range(10, 20), 5))
        return size

    def close_election(self):
        assert self.ledger.close_election().is_accepted
        self.run_trustees()

    def confirm_turnout(self, indexes):
        for index in indexes:
            self.trustees[index].confirm_turnout()
        self.run_trustees()

    def fork_servers(self, size):
        """Return servers that show a ledger with only the first `size` entries of the true one."""
        return MaliciousServers(self.ledger.create_branch(size), self.servers.evidence_by_cluster)

    def list_steps(self):
        return [trustee.get_step() for trustee in self.trustees]


@pytest.fixture
def scenario(tmp_path):
    with ExitStack() as stack:
        yield Scenario(tmp_path, stack)


@pytest.fixture
def opened(scenario):
    scenario.open_election()
    return scenario


def list_releases(servers):
    return servers.list_submissions(TotalEndorsed | TrusteeDecryptionShared)


def test_key_waits_for_the_backup_of_every_trustee(scenario):
    scenario.ledger.generate_server_part()
    for trustee in scenario.trustees[:3]:
        trustee.prove_backup()
    scenario.run_trustees()
    assert "Waiting for trustees: t3." in scenario.trustees[0].describe_status()
    assert "run `ruvera trustee prove-backup`" in scenario.trustees[3].describe_status()
    assert not scenario.servers.list_submissions(TrusteeKeyConfirmed)
    scenario.trustees[3].prove_backup()
    scenario.run_trustees()
    assert scenario.ledger.append_opening().is_accepted
    scenario.run_trustees()
    assert scenario.trustees[0].describe_status().startswith("The election key is ready.")


@pytest.mark.parametrize("is_disk_wiped", [False, True])
def test_restarted_trustee_never_says_that_it_generates_the_key(opened, is_disk_wiped):
    opened.run_trustees()
    trustee, steps = opened.trustees[0], []
    trustee.crash()
    if is_disk_wiped:
        trustee.host.wipe_disk()
    trustee.start()
    for _ in range(100):
        opened.run_trustees(0.02)
        steps += [trustee.get_step()] if trustee.trustee.is_loaded else []
    assert list(dict.fromkeys(steps)) == [KeyStep.STARTING, KeyStep.AWAITING_CLOSE]


def test_no_trustee_signs_a_key_whose_server_part_cancels_theirs(scenario):
    ledger = scenario.ledger
    for trustee in scenario.trustees:
        trustee.prove_backup()
    scenario.run_trustees()
    ledger.append_dealing(0)
    ledger.append_dealing(1)
    dealing = ledger.create_dealing(2)
    constant = (-ledger.state.trustee_key.get_joint_key().public_key).encode()
    dealing = replace(dealing, commitments=constant + dealing.commitments[POINT_SIZE:])
    digest = entries.compute_dealing_digest(ledger.manifest.digest, 2, dealing)
    signature = ledger.election.identities[2].signing_key.sign(digest)
    ledger.certify_entry(entries.KeyDealt(2, dealing, signature))
    scenario.run_trustees()
    assert not scenario.servers.list_submissions(TrusteeKeyConfirmed)
    assert "violates the rules" in scenario.trustees[0].describe_status()


def test_invalid_key_share_is_not_confirmed_and_names_its_dealer(scenario):
    ledger = scenario.ledger
    ledger.generate_server_part()
    dealing = corrupt_key_share(ledger.create_trustee_dealing(3), 1)
    assert ledger.append_entry(ledger.sign_trustee_dealing(3, dealing)).is_accepted
    for trustee in scenario.trustees:
        trustee.prove_backup()
    scenario.run_trustees()
    assert set(ledger.state.trustee_key.key_signatures) == {0, 2, 3}
    assert "the key share from trustee t3 is invalid" in scenario.trustees[1].describe_status()


def test_shares_follow_the_confirmations_of_three_holders(opened):
    # A cluster is verified under the amendments that precede it.
    opened.ledger.append_amendment(AmendmentKind.REVOKE, voter_index=30)
    opened.count_clusters()
    opened.close_election()
    assert "20 ballots of 40 members. Waiting for you" in opened.trustees[0].describe_status()
    assert not list_releases(opened.servers)
    opened.confirm_turnout([0, 3])
    assert not opened.servers.list_submissions(TrusteeDecryptionShared)
    assert "of whom 3 suffice: t1, t2." in opened.trustees[0].describe_status()
    assert not opened.trustees[0].trustee.get_status().is_complete
    opened.confirm_turnout([2])
    assert {entry.trustee for entry in list_releases(opened.servers)} == {0, 2, 3}
    opened.ledger.decrypt_total()
    opened.run_trustees()
    assert opened.ledger.state.counts == (12, 8)
    assert all(item.describe_status().startswith("Complete") for item in opened.trustees)
    assert {item.trustee.get_status().key.step for item in opened.trustees} == {"complete"}


def test_encrypted_paper_ballots_are_reported_and_decrypted_with_the_total(opened):
    ledger = opened.ledger
    assert ledger.append_entry(create_marks(ledger.state, range(30, 36))).is_accepted
    opened.count_clusters()
    ledger.end_grace()
    assert ledger.append_entry(create_paper_entry(ledger.state, 4, ((1, 3),))).is_accepted
    opened.close_election()
    assert "members, and 4 paper ballots of 6 postal voters" in opened.trustees[0].describe_status()
    opened.confirm_turnout(range(3))
    ledger.decrypt_total()
    assert ledger.state.counts == (13, 11)


def test_turnout_names_the_paper_ballots_that_are_too_few_to_count(opened):
    ledger = opened.ledger
    assert ledger.append_entry(create_marks(ledger.state, range(30, 36))).is_accepted
    ledger.end_grace()
    assert ledger.append_entry(create_paper_entry(ledger.state, 4, ((1, 3),))).is_accepted
    opened.close_election()
    expected_text = "4 paper ballots of 6 postal voters, too few to be counted"
    assert expected_text in opened.trustees[0].describe_status()


def test_status_names_the_wait_for_the_paper_ballots(opened):
    assert opened.ledger.append_entry(create_marks(opened.ledger.state, [30])).is_accepted
    opened.run_trustees()
    assert "paper" not in opened.trustees[0].describe_status()
    opened.ledger.end_grace()
    opened.run_trustees()
    assert "waits for the officer to enter the paper" in opened.trustees[0].describe_status()


def test_status_does_not_call_a_cancelled_election_closed(opened):
    ledger = opened.ledger
    opened.count_clusters()
    assert ledger.append_entry(create_request(ledger.state)).is_accepted
    for entry in create_approvals(ledger.election, ledger.state, range(ledger.manifest.quorum)):
        assert ledger.append_entry(entry).is_accepted
    assert ledger.append_joint_entry(ElectionCancelled(REASON)).is_accepted
    opened.run_trustees()
    assert opened.trustees[0].describe_status().startswith("Complete: the election is cancelled.")
    assert opened.trustees[0].trustee.get_status().key.step == "complete"


def test_early_close_waits_for_the_trustees_own_clock(opened):
    for trustee in opened.trustees:
        trustee.wall_time_s = CLOSES_AT_S + GRACE_S - 1
    opened.count_clusters()
    opened.close_election()
    assert opened.list_steps() == [KeyStep.AWAITING_DEADLINE] * 4
    assert opened.trustees[0].trustee.get_status().key.turnout is None
    opened.trustees[0].wall_time_s += 1
    opened.run_trustees()
    assert opened.list_steps() == [KeyStep.AWAITING_CONFIRMATION, *[KeyStep.AWAITING_DEADLINE] * 3]


def test_close_on_the_root_of_one_subtotal_is_not_followed(opened):
    root = opened.ledger.create_branch(opened.count_clusters()).state.compute_closing_root()
    opened.ledger.end_grace()
    opened.run_trustees()
    opened.ledger.certify_entry(
        add_statements(opened.ledger.election, entries.ElectionClosed(root))
    )
    opened.run_trustees()
    assert opened.list_steps() == [KeyStep.AWAITING_CLOSE] * 4
    assert "violates the rules" in opened.trustees[0].describe_status()


def test_subtotal_with_the_ciphertexts_of_another_is_refused(opened):
    servers = opened.servers
    target, _ = servers.create_cluster(range(10), 3)
    subtotal, evidence = servers.create_cluster(range(10, 20), 5)
    servers.commit_cluster(replace(subtotal, ciphertexts=target.ciphertexts), evidence)
    opened.close_election()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4
    assert "differ in ciphertexts" in opened.trustees[0].describe_status()


def test_evidence_is_verified_once_while_voting_is_open(opened):
    trustee = opened.trustees[0]
    opened.count_clusters()
    opened.run_trustees()
    assert trustee.verified_indexes == list(opened.ledger.state.subtotal_indexes)
    trustee.crash()
    trustee.start()
    opened.servers.commit_cluster(*opened.servers.create_cluster(range(20, 30), 1))
    opened.close_election()
    assert trustee.verified_indexes == list(opened.ledger.state.subtotal_indexes)
    assert "30 ballots of 40 members. Waiting for you" in trustee.describe_status()


def commit_forged_subtotal(servers):
    target, _ = servers.create_cluster(range(10), 3)
    subtotal, evidence = servers.create_cluster(range(20, 30), 5)
    servers.commit_cluster(replace(subtotal, ciphertexts=target.ciphertexts), evidence)


def test_forged_subtotal_is_reported_before_the_close_and_after_a_restart(opened):
    opened.count_clusters()
    commit_forged_subtotal(opened.servers)
    opened.run_trustees()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4
    opened.trustees[0].crash()
    opened.trustees[0].start()
    opened.close_election()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4


def test_progress_on_a_dropped_branch_verifies_nothing_after_a_recovery(opened):
    fork = opened.fork_servers(opened.count_clusters())
    opened.servers.commit_cluster(*opened.servers.create_cluster(range(20, 30), 1))
    opened.run_trustees()
    for trustee in opened.trustees:
        trustee.crash()
    assert fork.ledger.append_recovery(range(fork.manifest.quorum)).is_accepted
    assert fork.ledger.resume_voting().is_accepted
    commit_forged_subtotal(fork)
    fork.commit_cluster(*fork.create_cluster(range(10, 20), 1))
    opened.servers.ledger = fork.ledger
    for trustee in opened.trustees:
        trustee.start()
    opened.run_trustees()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4
    assert "differ in ciphertexts" in opened.trustees[0].describe_status()


def test_progress_in_the_data_directory_of_another_trustee_is_ignored(opened):
    opened.count_clusters()
    opened.run_trustees()
    trustee = opened.trustees[0]
    trustee.crash()
    trustee.host.restore_disk(opened.trustees[1].host.disk.create_snapshot())
    trustee.start()
    opened.run_trustees()
    assert trustee.verified_indexes == 2 * list(opened.ledger.state.subtotal_indexes)


def test_ballot_of_a_replaced_code_is_refused(opened):
    cluster = opened.servers.create_cluster(range(10), 3)
    key = opened.ledger.election.identities[0].signing_key.public_key
    opened.ledger.append_amendment(AmendmentKind.REISSUE, voter_index=4, public_key=key)
    opened.servers.commit_cluster(*cluster, granted_keys=(key,))
    opened.close_election()
    assert "voter 4 joined with a code that was withdrawn" in opened.trustees[0].describe_status()


def test_subtotal_without_evidence_is_never_decrypted(opened):
    opened.count_clusters()
    opened.ledger.count_ballots(range(20, 30))
    opened.close_election()
    assert opened.list_steps() == [KeyStep.AWAITING_EVIDENCE] * 4
    assert "evidence of 1 subtotal" in opened.trustees[0].describe_status()


def test_total_that_does_not_extend_the_mirror_is_not_offered(opened):
    fork = opened.fork_servers(opened.count_clusters())
    opened.run_trustees()
    assert fork.ledger.close_election().is_accepted
    opened.servers.ledger = fork.ledger
    opened.run_trustees()
    assert opened.list_steps() == [KeyStep.AWAITING_CLOSE] * 4
    assert opened.trustees[0].describe_status().startswith("Stopped")


def test_stopped_trustee_does_not_endorse_a_confirmed_total(opened):
    fork = opened.fork_servers(opened.count_clusters())
    opened.close_election()
    fork.ledger.count_ballots(range(20, 30))
    opened.servers.ledger = fork.ledger
    opened.run_trustees()
    opened.confirm_turnout(range(4))
    assert not list_releases(opened.servers)


def test_holder_is_told_what_a_recovery_dropped_from_the_mirror(opened):
    fork = opened.fork_servers(opened.count_clusters())
    opened.run_trustees()
    assert fork.ledger.append_recovery(range(5)).is_accepted
    assert fork.ledger.resume_voting().is_accepted
    opened.servers.ledger = opened.ledger = fork.ledger
    opened.close_election()
    report = opened.trustees[0].trustee.get_status().key.turnout
    assert (report.ballot_count, report.recovery_count, report.dropped_entry_count) == (10, 1, 2)


def test_fork_between_the_trustees_gets_no_share(opened):
    fork = opened.fork_servers(opened.count_clusters())
    assert fork.ledger.close_election().is_accepted
    for trustee in opened.trustees[2:]:
        trustee.restart_empty(fork)
    opened.close_election()
    opened.confirm_turnout(range(4))
    for servers in (opened.servers, fork):
        assert {type(entry) for entry in list_releases(servers)} == {TotalEndorsed}


@pytest.mark.parametrize("has_recovery", [False, True])
def test_second_total_gets_no_share_even_with_a_restored_trustee(opened, has_recovery):
    fork = opened.fork_servers(opened.count_clusters())
    opened.close_election()
    opened.confirm_turnout(range(3))
    assert opened.ledger.state.trustee_key.is_decrypted
    if has_recovery:
        assert fork.ledger.append_recovery(range(5)).is_accepted
        assert fork.ledger.resume_voting().is_accepted
    assert fork.ledger.close_election().is_accepted
    opened.servers.ledger, opened.servers.submissions = fork.ledger, fork.submissions
    for index, trustee in enumerate(opened.trustees):
        if index == 0 or not has_recovery:
            trustee.restart_empty(fork, restores_keys=index == 0)
    opened.run_trustees()
    opened.confirm_turnout([0, 3])
    assert opened.list_steps()[1:3] == [KeyStep.REFUSED] * 2
    with pytest.raises(InputError, match="already confirmed"):
        opened.trustees[1].record_file.confirm_root(fork.ledger.state.compute_closing_root().hex())
    releases = {(type(entry), entry.trustee) for entry in list_releases(fork)}
    assert releases == {(TotalEndorsed, 0), (TotalEndorsed, 3)}


def test_result_survives_a_lost_a_killed_a_wiped_and_a_restored_trustee(opened):
    killed, wiped, restored, lost = opened.trustees
    opened.count_clusters()
    lost.crash()
    opened.close_election()
    opened.confirm_turnout([0, 1])
    killed.crash()
    killed.start()
    wiped.restart_empty(opened.servers)
    restored.restart_empty(opened.servers, restores_keys=True)
    opened.run_trustees()
    opened.confirm_turnout([2])
    opened.ledger.decrypt_total()
    assert opened.ledger.state.counts == (12, 8)


def test_roll_that_changed_after_the_start_stops_the_trustee(opened, tmp_path):
    opened.count_clusters()
    data = (tmp_path / "roll.bin").read_bytes()
    (tmp_path / "roll.bin").write_bytes(data[:40] + bytes([data[40] ^ 1]) + data[41:])
    for trustee in opened.trustees[1:]:
        trustee.crash()
    with pytest.raises(ExceptionGroup) as raised:
        opened.close_election()
    assert raised.group_contains(InputError, match=r"roll\.bin is damaged")
    assert not list_releases(opened.servers)


@pytest.mark.parametrize("is_head", [False, True])
def test_trustees_with_a_key_part_refuse_a_part_outside_its_set(opened, monkeypatch, is_head):
    monkeypatch.setattr("ruvera.election.limits.MAX_SET_SIZE", 20)
    servers = opened.servers
    fork = opened.fork_servers(len(opened.ledger.log))
    deposits, builder = record_backlog(fork), freeze_backlog(fork)
    fields = (fork.election, builder.state.election_key)
    paged_set = builder.state.deposits.paged_set
    for index in range(paged_set.page_count):
        subtotal, evidence = create_part_evidence(*fields, paged_set.build_page(index), deposits)
        builder.append_entry(builder.attest_page(index, subtotal, evidence.completion))
    if is_head:
        subtotal, evidence = create_part_evidence(*fields, paged_set.head, deposits)
    servers.commit_cluster(subtotal, encode(evidence))
    opened.close_election()
    assert opened.list_steps() == [KeyStep.REFUSED] * 4
    assert "the ledger counts it in no set" in opened.trustees[0].describe_status()
