"""All servers of an election as one scripted party, which signs whatever ledger it likes."""

import asyncio
from itertools import islice

from ruvera.api.mirror_messages import MirrorDemand
from ruvera.api.trustee_messages import SubmissionReply
from ruvera.consensus.messages import LogRecord, ProvedCommit, ProvedRecovery
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.consensus.tree import LogTree
from ruvera.election import deposit_entries, entries
from ruvera.election.checkpoint import CheckpointStatus, hash_ledger_leaf
from ruvera.election.limits import RESERVE_SIZE, compute_attester_count, compute_holder_count
from ruvera.protocol.deposit import compute_deposit_digest
from tests.support.deposit_ballots import create_test_deposit, create_void_entry
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.support.ledgers import LedgerBuilder, open_ledger, sign_as_servers

# The tests run trustee 0. The servers hold the keys of the others.
OTHER_TRUSTEES = (1, 2, 3)
VOIDING_TRUSTEE = 3
SETTLE_S = 15
BACKLOG_SIZE = 31


class ScriptedServers:
    """Implements TrusteeNetwork. It lists `submissions`, and appends all but `ignored_types`."""

    def __init__(self, election):
        self.election, self.manifest = election, election.manifest
        self.ledger = open_ledger(election)
        self.shares = {}  # by deposit digest
        self.submissions = []
        self.ignored_types = ()
        self.uploaded_digests = set()
        self.demanded_digests = set()
        self.rewrite_share = lambda _server, item: item
        self.on_submission = lambda _entry: None
        self._reserve_voters = reversed(range(self.manifest.roll_size))

    def create_deposits(self, voters, **options):
        key = self.ledger.state.election_key
        return [create_test_deposit(self.election, key, voter, 1, **options) for voter in voters]

    def summarize_deposit(self, deposit):
        """Store `deposit`, and return its summary."""
        public, voter = deposit.public, deposit.public.join.header.voter_index
        digest = compute_deposit_digest(self.manifest.digest, public)
        self.shares[digest] = deposit
        granted_key = self.ledger.state.amendments.get_granted_key(voter)
        return deposit_entries.DepositSummary(voter, granted_key, public.is_exclusive, digest)

    def record_summaries(self, summaries):
        manifest, key = self.manifest, self.ledger.state.election_key.encode()
        digest = deposit_entries.compute_deposits_digest(manifest.digest, key, tuple(summaries))
        signers = range(compute_attester_count(manifest))
        entry = deposit_entries.DepositsRecorded(
            tuple(summaries),
            key,
            tuple(range(compute_holder_count(manifest))),
            sign_as_servers(self.election, digest, signers),
        )
        assert self.ledger.append_entry(entry) == entries.Verdict()

    def record_deposits(self, voters, **options):
        deposits = self.create_deposits(voters, **options)
        self.record_summaries([self.summarize_deposit(deposit) for deposit in deposits])

    def append_trustee_entry(self, entry):
        key = self.election.trustee_identities[entry.trustee].signing_key
        signed_entry = deposit_entries.sign_trustee_entry(self.manifest, key, entry)
        assert self.ledger.append_entry(signed_entry).is_accepted

    def open_set(self):
        """Have the other trustees check all pending deposits as exclusive, and open their set.

        Before the end of the grace, further deposits become the reserve, and are then voided.
        """
        state, reserve = self.ledger.state, []
        if state.grace_ended_index is None:
            voters = islice(self._reserve_voters, RESERVE_SIZE)
            reserve = self.create_deposits(voters, invalid_trustees=[VOIDING_TRUSTEE])
            self.record_summaries([self.summarize_deposit(deposit) for deposit in reserve])
        numbers = tuple(item.number for item in state.deposits.pending.iterate_deposits())
        for trustee in OTHER_TRUSTEES:
            entry = deposit_entries.DepositsChecked(trustee, state.recovery_digest, numbers)
            self.append_trustee_entry(entry)
        assert self.ledger.append_entry(deposit_entries.SetOpened(OTHER_TRUSTEES)).is_accepted
        for deposit in reserve:
            entry = create_void_entry(self.election, deposit, VOIDING_TRUSTEE)
            assert self.ledger.append_entry(entry).is_accepted
            del self.shares[compute_deposit_digest(self.manifest.digest, deposit.public)]
        return list(state.deposits.open_sets)[-1]

    def confirm_set(self, set_id, trustees=OTHER_TRUSTEES):
        for trustee in trustees:
            self.append_trustee_entry(deposit_entries.SetConfirmed(trustee, set_id))

    def certify_invalid_entry(self, entry):
        """Append `entry` as accepted, without the rules."""
        record = (entries.encode_entry(entry), entries.encode_verdict(entries.Verdict()))
        self.ledger.machine.append(*record)
        self.ledger.log.append(record)
        self.ledger.tree.append(hash_ledger_leaf(*record))

    def truncate_ledger(self, size):
        records, self.ledger = self.ledger.log[:size], LedgerBuilder(self.election)
        for payload, _ in records:
            self.ledger.append_payload(payload)

    def recover_ledger(self, size):
        self.truncate_ledger(size)
        assert self.ledger.append_recovery(range(self.manifest.quorum)).is_accepted

    def list_submissions(self, entry_type):
        return [entry for entry in self.submissions if isinstance(entry, entry_type)]

    async def fetch_slice(self, _server, start):
        await asyncio.sleep(0.5)
        ledger = self.ledger
        size, proofs = len(ledger.log), [ledger.prove_entry(i) for i, *_ in ledger.state.recoveries]
        recoveries = tuple(ProvedRecovery(p.index, p.payload, p.verdict, p.proof) for p in proofs)
        first_index = min(start, size - 1)
        return LedgerSlice(
            ProvedCommit(0, ledger.create_checkpoint(), recoveries),
            first_index,
            tuple(LogRecord(0, *record) for record in ledger.log[first_index:]),
            LogTree.prove_slice(ledger.tree, first_index, size, size),
            None,
        )

    async def fetch_evidence(self, _server, _ledger_indexes):
        return ()

    async def fetch_demand(self, _server, _token):
        return MirrorDemand(False, None, ())

    async def report_checkpoint(self, _checkpoint):
        return CheckpointStatus.INCLUDED

    async def fetch_deposits(self, server, digests):
        items = (self.shares[digest] for digest in digests if digest in self.shares)
        return [self.rewrite_share(server, item) for item in items]

    async def submit_entry(self, _server, payload):
        self.submissions.append(entries.decode_entry(payload))
        self.on_submission(self.submissions[-1])
        if not isinstance(self.submissions[-1], self.ignored_types):
            self.ledger.append_payload(payload)
        return SubmissionReply()

    async def exchange_missing_deposits(self, _server, deposits):
        publics = [deposit.public for deposit in deposits]
        self.uploaded_digests |= {compute_deposit_digest(self.manifest.digest, p) for p in publics}
        return sorted(self.demanded_digests - self.uploaded_digests)


def run_trustee(trustee, duration_s=SETTLE_S):
    trustee.host.world.run_for(duration_s)


def list_checks(servers):
    pending = servers.ledger.state.deposits.pending
    return [pending.get_check(item.number, 0) for item in pending.iterate_deposits()]


def list_signed_sets(servers, entry_type):
    return list(dict.fromkeys(entry.set_id for entry in servers.list_submissions(entry_type)))


def record_backlog(servers):
    deposits = servers.create_deposits(range(10))
    deposits += servers.create_deposits(range(10, BACKLOG_SIZE), is_exclusive=False)
    servers.record_summaries([servers.summarize_deposit(deposit) for deposit in deposits])
    return deposits


def freeze_backlog(servers):
    """Return a builder on a copy of the ledger, which has opened the paged set."""
    servers.ledger.end_grace()
    builder = DepositLedgerBuilder(servers.election, servers.ledger.log)
    builder.trustees = OTHER_TRUSTEES
    builder.check_deposits()
    assert builder.append_entry(deposit_entries.SetOpened(OTHER_TRUSTEES)).is_accepted
    return builder
