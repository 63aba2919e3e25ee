"""Builds the ledger entries of deposits and sets, with real signatures but without ballots."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import cache
from random import Random

from msgspec import structs

from ruvera.crypto.group import BASE, SCALAR_SIZE, encode_points
from ruvera.election import deposit_entries, entries
from ruvera.election.deposit_entries import DepositSummary, sign_trustee_entry
from ruvera.election.entries import Verdict
from ruvera.election.limits import (
    MAX_DEPOSIT_BATCH_SIZE,
    MIN_SET_SIZE,
    RESERVE_SIZE,
    compute_holder_count,
)
from ruvera.election.manifest import MANIFEST_VERSION
from ruvera.ledger.deposits import OpenSet
from ruvera.ledger.paged_set import FrozenDeposits
from ruvera.serialization import encode
from tests.support.elections import OFFICER_KEY, TestElection, create_test_election
from tests.support.ledgers import (
    LedgerBuilder,
    add_statements,
    attest_subtotal,
    open_ledger,
    sign_as_servers,
)


class DepositLedgerBuilder(LedgerBuilder):
    """A LedgerBuilder of an election with trustees, which starts with the entries of `log`."""

    def __init__(self, election: TestElection, log: Iterable[tuple[bytes, bytes]]) -> None:
        super().__init__(election)
        for payload, verdict in log:
            self.append_payload(payload, verdict)
        self.rng = Random(f"deposits-{len(self.log)}")
        self.trustees = tuple(range(self.manifest.trustee_threshold))

    def create_summaries(self, voters: Iterable[int], is_exclusive: bool) -> list[DepositSummary]:
        """Return a new deposit under the current key of each of `voters`."""
        get_key = self.state.amendments.get_granted_key
        return [
            DepositSummary(voter, get_key(voter), is_exclusive, self.rng.randbytes(32))
            for voter in voters
        ]

    def attest_deposits(
        self, summaries: Sequence[DepositSummary], attesters: Iterable[int] | None = None
    ) -> deposit_entries.DepositsRecorded:
        key = self.state.election_key.encode()
        holders = tuple(range(compute_holder_count(self.manifest)))
        digest = deposit_entries.compute_deposits_digest(self.manifest.digest, key, summaries)
        attestations = sign_as_servers(self.election, digest, attesters or holders)
        return deposit_entries.DepositsRecorded(tuple(summaries), key, holders, attestations)

    def record_deposits(self, voters: Iterable[int], is_exclusive: bool = True) -> Verdict:
        return self.append_entry(self.attest_deposits(self.create_summaries(voters, is_exclusive)))

    def sign_as_trustee(self, entry: deposit_entries.TrusteeEntry) -> deposit_entries.TrusteeEntry:
        key = self.election.trustee_identities[entry.trustee].signing_key
        return sign_trustee_entry(self.manifest, key, entry)

    def create_checks(
        self, trustee: int, **numbers: Iterable[int]
    ) -> deposit_entries.DepositsChecked:
        """Return signed checks. `numbers` may have `exclusive`, `fallback` and `unusable`."""
        fields = {name: tuple(values) for name, values in numbers.items()}
        entry = deposit_entries.DepositsChecked(trustee, self.state.recovery_digest, **fields)
        return self.sign_as_trustee(entry)

    def create_honest_checks(self, trustee: int) -> deposit_entries.DepositsChecked:
        """Return a check of each unchecked pending deposit, with the kind that its device chose."""
        pending = self.state.deposits.pending
        unchecked = [
            item
            for item in pending.iterate_deposits()
            if not pending.get_check(item.number, trustee)
        ]
        return self.create_checks(
            trustee,
            exclusive=[item.number for item in unchecked if item.is_exclusive],
            fallback=[item.number for item in unchecked if not item.is_exclusive],
        )

    def check_deposits(self) -> None:
        """Let `self.trustees` check every pending deposit."""
        for trustee in self.trustees:
            self.append_entry(self.create_honest_checks(trustee))

    def create_set_opening(
        self, trustees: Sequence[int], has_statements: bool = False
    ) -> deposit_entries.SetOpened:
        if not has_statements:
            return deposit_entries.SetOpened(tuple(trustees))
        entry = self.state.create_unlocking_entry(tuple(trustees))
        return add_statements(self.election, entry, range(self.manifest.fault_limit + 1))

    def open_set(self, has_statements: bool = False) -> OpenSet | None:
        """Return the set that `self.trustees` open and prepare, or None if that is rejected."""
        verdict = self.append_entry(self.create_set_opening(self.trustees, has_statements))
        if verdict.is_accepted:
            self.prepare_pages()
        return list(self.state.deposits.open_sets.values())[-1] if verdict.is_accepted else None

    def open_whole_set(self) -> OpenSet | None:
        """Open a set of all deposits, after the last members of the roll became the reserve."""
        self.record_deposits(range(self.manifest.roll_size)[-RESERVE_SIZE:])
        self.check_deposits()
        return self.open_set()

    def attest_page(
        self, page_index: int, subtotal: entries.Subtotal, completion: bytes
    ) -> entries.PagePrepared:
        prefix_digest = self.state.deposits.paged_set.page_prefix_digest
        entry = attest_subtotal(self.election, subtotal, prefix_digest, 0, completion)
        fields = (subtotal, entry.holders, entry.attestations, 0, completion, prefix_digest)
        return entries.PagePrepared(page_index, *fields)

    def create_preparation(self, page_index: int) -> entries.PagePrepared:
        page = self.state.deposits.paged_set.build_page(page_index)
        subtotal = self.create_subtotal_entry(page.cluster_id, page.voter_indexes).subtotal
        completion = encode_points([BASE] * self.manifest.release_threshold)
        return self.attest_page(page_index, subtotal, completion)

    def prepare_pages(self) -> None:
        """Prepare each open page, if there is a paged set."""
        paged_set = self.state.deposits.paged_set
        for page_index in list(paged_set.iterate_open_pages()) if paged_set else ():
            assert self.append_entry(self.create_preparation(page_index)).is_accepted

    def commit_head(self) -> Verdict:
        head = self.state.deposits.paged_set.head
        return self.append_entry(self.create_subtotal_entry(head.cluster_id, head.voter_indexes))

    def commit_due_pages(self) -> None:
        for page in list(self.state.deposits.due_pages.values()):
            assert self.append_entry(page.entry).is_accepted

    def create_confirmation(self, set_id: bytes, trustee: int) -> deposit_entries.SetConfirmed:
        return self.sign_as_trustee(deposit_entries.SetConfirmed(trustee, set_id))

    def create_release(self, set_id: bytes, trustee: int) -> deposit_entries.SetReleased:
        partial_sum = bytes(SCALAR_SIZE * (self.manifest.layout.witness_size + 1))
        return self.sign_as_trustee(deposit_entries.SetReleased(trustee, set_id, partial_sum))

    def commit_set(self, open_set: OpenSet) -> Verdict:
        if isinstance(open_set.members, FrozenDeposits):
            self.prepare_pages()
            verdict = self.commit_head()
            self.commit_due_pages()
            return verdict
        return self.append_entry(
            self.create_subtotal_entry(open_set.set_id, open_set.voter_indexes)
        )

    def create_abandonment(
        self, has_officer: bool, signers: Iterable[int] | None = None
    ) -> deposit_entries.DepositsAbandoned:
        state = self.state
        digest = deposit_entries.compute_abandonment_digest(
            self.manifest.digest, state.recovery_digest
        )
        signature = OFFICER_KEY.sign(digest) if has_officer else b""
        entry = deposit_entries.DepositsAbandoned(
            state.recovery_digest, state.deposits.progress_count, signature
        )
        return add_statements(self.election, entry, signers)

    def abort_cluster(self, cluster_id: bytes) -> Verdict:
        """Abort a cluster without a dissolve proof, which exposes its voters."""
        return self.append_entry(entries.ClusterAborted(cluster_id))


def create_restoration(ledger: LedgerBuilder, trustee: int = 1) -> deposit_entries.SetRestored:
    """Return the entry that restores the last open set of `ledger` on another branch."""
    *_, open_set = ledger.state.deposits.open_sets.values()
    summaries = tuple(deposit.summary for deposit in open_set.members)
    opening = encode(ledger.prove_entry(open_set.opened_index))
    entry = deposit_entries.SetRestored(trustee, opening, open_set.recovery_digest, summaries)
    key = ledger.election.trustee_identities[trustee].signing_key
    return sign_trustee_entry(ledger.manifest, key, entry)


def count_in_last_set(ledger: LedgerBuilder, voters: Sequence[int]) -> list[int]:
    """On a copy of `ledger`, end the grace after fallback deposits of `voters`, and commit a set.

    The last ten members of the roll deposit exclusively. Return those of `voters` with a receipt.
    """
    copy, roll_size = DepositLedgerBuilder(ledger.election, ledger.log), ledger.manifest.roll_size
    for start in range(0, len(voters), MAX_DEPOSIT_BATCH_SIZE):
        copy.record_deposits(voters[start : start + MAX_DEPOSIT_BATCH_SIZE], is_exclusive=False)
    copy.record_deposits(range(roll_size - MIN_SET_SIZE, roll_size))
    copy.check_deposits()
    copy.end_grace()
    assert copy.commit_set(copy.open_set()).is_accepted
    return [voter for voter in voters if copy.state.get_receipt_index(voter) is not None]


def open_deposit_ledger(
    voter_count: int = 100, trustee_count: int = 4, version: int = MANIFEST_VERSION
) -> DepositLedgerBuilder:
    """Return the ledger of an open election with five servers, of which one may be malicious."""
    return DepositLedgerBuilder(*_create_open_election(voter_count, trustee_count, version))


@cache
def _create_open_election(voter_count: int, trustee_count: int, version: int):
    election = create_test_election(5, voter_count, trustee_count=trustee_count)
    election = replace(election, manifest=structs.replace(election.manifest, version=version))
    return election, tuple(open_ledger(election).log)
