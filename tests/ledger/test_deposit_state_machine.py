"""Random ledgers with trustees, compared with a naive model after every entry.

A second machine gets the same entries, but commits late, speculates on entries that are then
truncated, and restarts from snapshots. It must reach the same verdicts and the same state. So must
a third one, which takes the final ledger in random rounds.
"""

from functools import cache
from random import Random
from unittest.mock import patch

import pytest
from hypothesis import HealthCheck, settings
from hypothesis import strategies as st
from hypothesis.stateful import (
    RuleBasedStateMachine,
    initialize,
    precondition,
    rule,
    run_state_machine_as_test,
)
from msgspec.structs import astuple, replace

from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.deposit_entries import DepositSummary
from ruvera.election.manifest import MANIFEST_VERSION
from ruvera.ledger.effects import apply_entry
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import Phase
from ruvera.protocol.deposit import compute_deposit_digest
from tests.ledger.deposit_model import PAGED_SET_KEY, DepositModel
from tests.ledger.round_follower import verify_random_rounds
from tests.simulation.harness.disk import run_snapshot_writer
from tests.support.deposit_ballots import create_test_deposit, create_void_entry
from tests.support.deposit_ledgers import DepositLedgerBuilder, open_deposit_ledger
from tests.support.ledgers import add_signature, get_state_fields, sign_checkpoint

VOTER_COUNT = 150
MAX_PER_KIND = 20
SECRET = b"secret"
RANDOMS = st.integers(0, 2**32).map(Random)


@cache
def create_voidable_deposit(trustee_count, version, voter):
    """Return the digest of a deposit with an invalid share for trustee 0, and its void entry."""
    ledger = open_deposit_ledger(VOTER_COUNT, trustee_count, version)
    election, manifest = ledger.election, ledger.manifest
    deposit = create_test_deposit(election, ledger.state.election_key, voter, invalid_trustees=[0])
    digest = compute_deposit_digest(manifest.digest, deposit.public)
    return digest, create_void_entry(election, deposit, 0)


class ObservedLedger(DepositLedgerBuilder):
    """Compares each new entry with `model`, and passes it on to `follower`."""

    def __init__(self, election, log):
        self.model = DepositModel(election.manifest, MAX_PER_KIND)
        self.follower = ElectionMachine(election.manifest, SECRET)
        self.final_root = None
        super().__init__(election, log)

    def append_payload(self, payload, known_verdict=None):
        recovery_digest = self.state.recovery_digest
        follower_verdict = self.follower.append(payload, known_verdict, False, self.tree.get_root)
        verdict = super().append_payload(payload, known_verdict)
        assert follower_verdict == entries.encode_verdict(verdict)
        self.model.apply_entry(entries.decode_entry(payload), verdict, recovery_digest)
        if verdict.is_accepted and known_verdict is None:
            self.compare_with_model()
        return verdict

    def compare_with_model(self):
        state, deposits, model = self.state, self.state.deposits, self.model
        voters = range(state.amendments.index_count)
        assert {v for v in voters if state.get_receipt_index(v) is not None} == model.counted
        assert state.ballot_count == len(model.counted)
        assert set(filter(state.get_reserving_cluster, voters)) == model.reserved
        assert set(filter(state.has_deposit, voters)) == model.deposits.keys()
        assert set(filter(deposits.is_exposed, voters)) == model.exposed - model.counted
        assert state.open_clusters.keys() == model.clusters.keys()
        pending = [(item.voter_index, item.number) for item in deposits.pending.iterate_deposits()]
        assert pending == [(voter, item.number) for voter, item in model.pending.items()]
        items = deposits.open_sets.items()
        sets = {key: x.voter_indexes for key, x in items if isinstance(x.members, tuple)}
        if deposits.paged_set:
            members = sorted(deposits.paged_set.iterate_uncounted())
            sets[PAGED_SET_KEY] = tuple(item.voter_index for item in members)
        assert sets == {key: tuple(members) for key, members in model.sets.items()}
        assert deposits.pending.exclusive_count == model.count_exclusive()
        assert deposits.pending.unreserved_exclusive_count == sum(
            map(model.is_exclusive, model.pending.keys() - model.reserved)
        )
        assert deposits.pending.count_unchecked(0) == sum(
            0 not in item.checks for item in model.pending.values()
        )
        uncounted = [item.voter_index for item in deposits.list_uncounted()]
        assert uncounted == sorted(model.depositors - model.counted)
        assert deposits.uncounted_count == len(uncounted)
        assert state.is_total_final == model.is_total_final
        if self.final_root is not None:
            assert state.is_total_final and state.compute_closing_root() == self.final_root
        elif state.is_total_final:
            self.final_root = state.compute_closing_root()


class DepositMachine(RuleBasedStateMachine):
    version = MANIFEST_VERSION

    @initialize(trustee_count=st.sampled_from([4, 7]), rng=RANDOMS)
    def open_election(self, trustee_count, rng):
        ledger = open_deposit_ledger(VOTER_COUNT, trustee_count, self.version)
        self.ledger = ObservedLedger(ledger.election, ledger.log)
        self.opened_size = len(ledger.log)
        self.dropped_payloads, self.dissolve_proofs = [], {}
        self.open_cluster(rng)
        for _ in range(rng.randrange(4)):
            self.record_deposits(rng)
        self.check_all_deposits(rng)

    def sample_voters(self, rng, count):
        """Prefer a narrow range, so that clusters, deposits and amendments meet."""
        index_count = self.ledger.state.amendments.index_count
        return rng.sample(range(rng.choice([40, index_count, index_count])), count)

    def sample_trustees(self, rng):
        manifest = self.ledger.manifest
        if rng.random() < 0.7:
            return self.ledger.state.deposits.choose_trustees()
        return rng.sample(range(manifest.trustee_count), manifest.trustee_threshold)

    @rule(rng=RANDOMS)
    def record_deposits(self, rng):
        share = rng.choice([0, 0.7, 1, 1])
        summaries = [
            replace(item, is_exclusive=rng.random() < share)
            for item in self.ledger.create_summaries(
                self.sample_voters(rng, rng.randint(1, 35)), True
            )
        ]
        if rng.random() < 0.3:
            summaries = [replace(item, granted_key=b"") for item in summaries]
        self.ledger.append_entry(self.ledger.attest_deposits(summaries))

    @rule(voter=st.integers(0, 5), rng=RANDOMS)
    def record_invalid_deposit(self, voter, rng):
        ledger = self.ledger
        digest, void = create_voidable_deposit(ledger.manifest.trustee_count, self.version, voter)
        key = ledger.state.amendments.get_granted_key(voter)
        ledger.append_entry(ledger.attest_deposits([DepositSummary(voter, key, True, digest)]))
        if rng.random() < 0.3:
            self.check_all_deposits(rng)
        deposit = ledger.model.pending.get(voter)
        is_voidable = deposit is not None and deposit.summary.digest == digest
        is_open = ledger.state.phase is Phase.OPEN
        assert ledger.append_entry(void).is_accepted == (is_voidable and is_open)

    @rule(rng=RANDOMS)
    def check_all_deposits(self, rng):
        manifest = self.ledger.manifest
        count = rng.randint(manifest.trustee_threshold, manifest.trustee_count)
        for trustee in rng.sample(range(manifest.trustee_count), count):
            self.ledger.append_entry(self.ledger.create_honest_checks(trustee))
        if rng.random() < 0.5:
            self.open_set(rng)

    @rule(rng=RANDOMS)
    def check_deposits_arbitrarily(self, rng):
        ledger = self.ledger
        count = ledger.state.deposits.recorded_count
        numbers = rng.sample(range(count), rng.randint(0, count))
        for trustee in rng.sample(range(ledger.manifest.trustee_count), rng.randint(1, 4)):
            checks = {"exclusive": [], "fallback": [], "unusable": []}
            for number in numbers:
                checks[rng.choice(list(checks))].append(number)
            ledger.append_entry(ledger.create_checks(trustee, **checks))

    @rule(rng=RANDOMS)
    def open_set(self, rng):
        entry = self.ledger.create_set_opening(self.sample_trustees(rng), rng.random() < 0.4)
        self.ledger.append_entry(entry)

    @rule(rng=RANDOMS)
    def advance_set(self, rng):
        ledger = self.ledger
        if not (open_sets := list(ledger.state.deposits.open_sets.values())):
            return
        open_set = rng.choice(open_sets)
        for trustee in self.sample_trustees(rng):
            ledger.append_entry(ledger.create_confirmation(open_set.set_id, trustee))
            ledger.append_entry(ledger.create_release(open_set.set_id, trustee))
        voters = open_set.voter_indexes
        for wrong_voters in voters[1:], (*voters[1:], *self.sample_voters(rng, 1)):
            entry = ledger.create_subtotal_entry(open_set.set_id, wrong_voters)
            assert not ledger.append_entry(entry).is_accepted
        assert ledger.commit_set(open_set).is_accepted

    @precondition(lambda self: self.ledger.state.deposits.paged_set)
    @rule(rng=RANDOMS)
    def advance_pages(self, rng):
        ledger, paged_set = self.ledger, self.ledger.state.deposits.paged_set
        preparation = ledger.create_preparation(rng.randrange(paged_set.page_count))
        assert not ledger.append_entry(preparation.due_entry).is_accepted
        ledger.append_entry(preparation)
        if paged_set.head and rng.random() < 0.5:
            assert ledger.commit_head().is_accepted
        for page in list(paged_set.prepared_pages.values())[:1]:
            assert ledger.append_entry(page.entry).is_accepted == paged_set.are_pages_due

    @rule(rng=RANDOMS)
    def open_cluster(self, rng):
        ledger = self.ledger
        voters = tuple(self.sample_voters(rng, rng.randint(12, 30)))
        keys = tuple(filter(None, map(ledger.state.amendments.get_granted_key, voters)))
        for _ in range(rng.choice([1, 1, 4])):
            cluster_id, proof = ledger.create_dissolve_proof(4, 4)
            self.dissolve_proofs[cluster_id] = proof
            coordinator = rng.choice(list(set(range(5)) - ledger.state.suspended_servers))
            entry = entries.ClusterOpened(cluster_id, coordinator, voters, (0, 1, 2))
            entry = replace(entry, granted_keys=keys[: rng.choice([0, None])])
            ledger.append_entry(add_signature(ledger.election, entry, coordinator))
            if rng.random() < 0.4:
                ledger.append_entry(entries.ClusterAborted(cluster_id, proof))

    @rule(rng=RANDOMS)
    def end_cluster(self, rng):
        ledger = self.ledger
        if not (clusters := list(ledger.model.clusters.items())):
            return
        cluster_id, voters = rng.choice(clusters)
        if rng.random() < 0.5:
            members = voters[rng.randrange(3) :] + self.sample_voters(rng, rng.choice([0, 0, 1]))
            ledger.append_entry(ledger.create_subtotal_entry(cluster_id, members))
        else:
            proof = rng.choice([None, self.dissolve_proofs.get(cluster_id)])
            ledger.append_entry(entries.ClusterAborted(cluster_id, proof))

    @rule(rng=RANDOMS)
    def interleave_clusters(self, rng):
        for _ in range(6):
            rng.choice([self.open_cluster, self.end_cluster])(rng)

    @rule(rng=RANDOMS)
    def adopt_cluster_with_the_next_set_id(self, rng):
        ledger, trustees = self.ledger, self.sample_trustees(rng)
        speculative = ledger.state.create_copy()
        opening = ledger.create_set_opening(trustees)
        if speculative.count_set_members(trustees):
            apply_entry(speculative, opening, entries.Verdict())
            for set_id in list(speculative.deposits.open_sets)[-1:]:
                ledger.append_entry(entries.ClusterReassigned(set_id, 0, 1))
            assert ledger.append_entry(opening).is_accepted

    @rule(kind=st.sampled_from(AmendmentKind), rng=RANDOMS)
    def amend_election(self, kind, rng):
        ledger, log = self.ledger, self.ledger.state.amendments
        if kind is AmendmentKind.EXTEND:
            ledger.append_amendment(kind, closes_at_s=int(log.closes_at_s) + 1)
            return
        for voter in [log.index_count] if kind is AmendmentKind.ADD else self.sample_voters(rng, 6):
            is_grant = kind in (AmendmentKind.ADD, AmendmentKind.REISSUE)
            key = rng.randbytes(32 if is_grant else 0)
            ledger.append_amendment(kind, voter_index=voter, public_key=key)

    @rule(rng=RANDOMS)
    def replay_entries(self, rng):
        payloads = [payload for payload, _ in self.ledger.log[self.opened_size :]]
        for pool in payloads, self.dropped_payloads:
            for payload in rng.sample(pool, min(len(pool), 8)):
                self.ledger.append_payload(payload)

    @rule(rng=RANDOMS)
    def recover_ledger(self, rng):
        ledger = self.ledger
        if rng.random() < 0.3:
            checkpoint = sign_checkpoint(
                ledger.election, 1, 10**6, rng.randbytes(32), None, ledger.state.recovery_digest
            )
            ledger.append_entry(entries.RollbackReported(*astuple(checkpoint)))
            self.record_deposits(rng)
            self.open_set(rng)
        if rng.random() < 0.4:
            size = max(self.opened_size, len(ledger.log) - rng.randrange(15))
            self.dropped_payloads += [payload for payload, _ in ledger.log[size:]]
            self.ledger = ObservedLedger(ledger.election, ledger.log[:size])
            self.ledger.rng = ledger.rng
        assert self.ledger.append_recovery(range(4)).is_accepted
        self.check_all_deposits(rng)
        if rng.random() < 0.2:
            self.ledger.append_joint_entry(entries.OfficerWaived(self.ledger.state.recovery_digest))
        if rng.random() < 0.8:
            self.resume_voting()

    @precondition(lambda self: self.ledger.model.awaits_officer)
    @rule()
    def resume_voting(self):
        if self.ledger.state.recovery_digest:
            self.ledger.resume_voting()

    @precondition(lambda self: len(self.ledger.log) > 110)
    @rule(rng=RANDOMS)
    def approach_close(self, rng):
        ledger = self.ledger
        ledger.end_grace()
        if rng.random() < 0.2:
            ledger.append_entry(ledger.create_abandonment(has_officer=rng.random() < 0.5))
        ledger.append_joint_entry(entries.ElectionClosed(ledger.state.compute_closing_root()))

    @rule(rng=RANDOMS)
    def speculate_and_truncate(self, rng):
        ledger, follower = self.ledger, self.ledger.follower
        follower.commit(rng.randint(follower.committed.size, follower.size))
        summaries = ledger.create_summaries(self.sample_voters(rng, 25), True)
        speculative_entries = [
            ledger.attest_deposits(summaries),
            *map(ledger.create_honest_checks, range(ledger.manifest.trustee_count)),
            ledger.create_set_opening(self.sample_trustees(rng)),
        ]
        for entry in speculative_entries:
            follower.append(entries.encode_entry(entry))
        follower.truncate(len(ledger.log))

    @rule()
    def restart_from_snapshot(self):
        ledger = self.ledger
        size = ledger.follower.committed.size
        root = ledger.tree.get_root(size)
        snapshot = run_snapshot_writer(ledger.follower.create_snapshot(root))
        ledger.follower = ElectionMachine(ledger.manifest, SECRET)
        assert ledger.follower.load_snapshot(snapshot)(root, ledger.log.__getitem__)
        for payload, verdict in ledger.log[size:]:
            ledger.follower.append(payload, verdict)

    def teardown(self):
        if hasattr(self, "ledger"):
            self.close_election()
            self.ledger.follower.commit(len(self.ledger.log))
            expected_fields = get_state_fields(self.ledger.state)
            assert get_state_fields(self.ledger.follower.committed) == expected_fields
            verify_random_rounds(self.ledger, self.ledger.rng)

    def close_election(self):
        """From any state, honest servers and trustees reach the close."""
        ledger, deposits = self.ledger, self.ledger.state.deposits
        if ledger.state.phase is not Phase.OPEN:
            return
        if ledger.state.is_awaiting_recovery:
            assert ledger.append_recovery(range(4)).is_accepted
        self.resume_voting()
        ledger.end_grace()
        for cluster_id in list(ledger.state.open_clusters):
            assert ledger.abort_cluster(cluster_id).is_accepted
        ledger.check_deposits()
        while ledger.open_set():
            pass
        ledger.prepare_pages()
        ledger.commit_due_pages()
        for open_set in list(deposits.open_sets.values()):
            assert ledger.commit_set(open_set).is_accepted
        if not deposits.is_settled:
            # Only the arbitrary checks of the named trustees can block a set.
            assert any(
                item.checks[trustee] != ("exclusive" if item.summary.is_exclusive else "fallback")
                for item in ledger.model.pending.values()
                for trustee in ledger.trustees
            )
            assert ledger.append_entry(ledger.create_abandonment(has_officer=True)).is_accepted
            self.count_unblocked_deposits()
        assert ledger.close_election().is_accepted

    def count_unblocked_deposits(self):
        """An abandonment that keeps some deposits lets them form a set."""
        ledger, deposits = self.ledger, self.ledger.state.deposits
        set_count, ledger.trustees = deposits.set_count, deposits.choose_trustees()
        while open_set := ledger.open_set():
            assert ledger.commit_set(open_set).is_accepted
        # Under version 4, false fallback checks can lock the reserve while several sets are needed.
        is_locked = deposits.pending.count_available(ledger.trustees).fallback_count > MAX_PER_KIND
        is_locked &= ledger.manifest.has_version_4_rules
        assert deposits.is_abandoned or deposits.set_count > set_count or is_locked
        if not deposits.is_settled:
            assert ledger.append_entry(ledger.create_abandonment(has_officer=True)).is_accepted


@pytest.mark.timeout(300)
@pytest.mark.parametrize("version", [4, MANIFEST_VERSION])
def test_random_ledgers_follow_the_model(monkeypatch, version):
    monkeypatch.setattr(DepositMachine, "version", version)
    test_settings = settings(
        max_examples=60,
        stateful_step_count=40,
        deadline=None,
        derandomize=True,
        database=None,
        suppress_health_check=list(HealthCheck),
    )
    with patch("ruvera.election.limits.MAX_SET_SIZE", 2 * MAX_PER_KIND):
        run_state_machine_as_test(DepositMachine, settings=test_settings)
