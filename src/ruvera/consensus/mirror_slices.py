"""The self-verifying slice of certified entries that servers and mirrors send each other."""

from ruvera.consensus.branches import CommitVerifier, prove_commit
from ruvera.consensus.catch_up import MAX_FETCH_ENTRIES, limit_record_bytes
from ruvera.consensus.log import Log
from ruvera.consensus.messages import MAX_FETCH_BYTES, LogRecord, ProvedCommit
from ruvera.crypto.merkle import verify_multiproof
from ruvera.election.checkpoint import Checkpoint, hash_ledger_leaf
from ruvera.errors import VerificationError
from ruvera.serialization import Index, Record


class LedgerSlice(Record, frozen=True):
    """At least one of the records under `commit`, whose `holder` has no meaning here.

    `checkpoint` ends within the records, so that a long transfer commits as it proceeds.
    """

    commit: ProvedCommit
    first_index: Index
    records: tuple[LogRecord, ...]
    proof: bytes
    checkpoint: Checkpoint | None

    @property
    def end_index(self) -> int:
        """The ledger index after the last record."""
        return self.first_index + len(self.records)

    def list_leaf_hashes(self) -> list[bytes]:
        """Return the Merkle leaf of each record."""
        return [hash_ledger_leaf(record.payload, record.verdict) for record in self.records]

    def count_shared_entries(self, log: Log) -> int:
        """Return a number of leading entries that `log` shares with the verified `commit`.

        From `first_index` on it is exact. A lower value shows that they differ before that index.
        """
        index, checkpoint = self.first_index, self.commit.checkpoint
        leaves = self.list_leaf_hashes()
        size = log.tree.verify_slice(index, leaves, checkpoint.size, self.proof, checkpoint.root)
        return size if size < index else index + log.count_known_records(index, self.records)


def build_slice(log: Log, start: int, max_bytes: int = MAX_FETCH_BYTES) -> LedgerSlice | None:
    """Return the commits from `start` on, or else the last one. An empty `log` has no slice."""
    if (commit := prove_commit(log, holder=0)) is None:
        return None
    size = log.committed_size
    first_index = min(start, size - 1)
    candidates = log.read_records(first_index, min(first_index + MAX_FETCH_ENTRIES, size))
    records = tuple(limit_record_bytes(candidates, max_bytes))
    end_index = first_index + len(records)
    proof = log.tree.prove_slice(first_index, end_index, size)
    checkpoint = log.find_checkpoint(first_index + 1, end_index) if end_index < size else None
    return LedgerSlice(commit, first_index, records, proof, checkpoint)


def verify_ledger_slice(verifier: CommitVerifier, ledger_slice: LedgerSlice) -> None:
    """Require a quorum's signatures on both checkpoints, and that `commit` includes the records."""
    if not 0 < (record_count := len(ledger_slice.records)) <= MAX_FETCH_ENTRIES:
        raise VerificationError(
            f"a ledger slice has {record_count} records, expected 1 to {MAX_FETCH_ENTRIES}"
        )
    recoveries = ledger_slice.commit.recoveries
    if recoveries is None or len({item.index for item in recoveries}) < len(recoveries):
        raise VerificationError("the recoveries of a ledger slice are absent or repeated")
    verifier.verify_commit(ledger_slice.commit)
    leaves = dict(enumerate(ledger_slice.list_leaf_hashes(), ledger_slice.first_index))
    checkpoint = ledger_slice.commit.checkpoint
    verify_multiproof(leaves, checkpoint.size, ledger_slice.proof, checkpoint.root)
    if ledger_slice.checkpoint is not None:
        verifier.verify_certificate(ledger_slice.checkpoint)


def find_new_checkpoint(log: Log, ledger_slice: LedgerSlice) -> Checkpoint | None:
    """Return the larger checkpoint of the merged `ledger_slice` that commits more of `log`."""
    for item in (ledger_slice.commit.checkpoint, ledger_slice.checkpoint):
        is_new = item is not None and log.committed_size < item.size <= ledger_slice.end_index
        if item is not None and is_new and log.has_prefix(item.size, item.root):
            return item
    return None


def get_history(commit: ProvedCommit | None) -> frozenset[bytes]:
    """Return the Recovered entries that `commit` is known to include."""
    return (commit and commit.history) or frozenset()
