"""Verifies the clusters' signatures and proofs, which is nearly all of an audit's work."""

from collections.abc import Generator, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

from ruvera.crypto.group import Point
from ruvera.election.amendments import Amended, AmendmentLog
from ruvera.election.electorate import Electorate
from ruvera.election.entries import SubtotalCommitted
from ruvera.election.manifest import Manifest, decode_manifest, encode_manifest
from ruvera.election.parallel import map_in_processes
from ruvera.election.roll import Roll
from ruvera.errors import InvariantError, VerificationError
from ruvera.ledger.state import ElectionState
from ruvera.protocol.evidence import (
    decode_draft,
    decode_evidence,
    has_committed_digests,
    verify_evidence,
)

# A worker process starts in about the time that this many ballots take to verify.
MIN_BALLOTS_PER_PROCESS = 500
_SUBTOTALS_PER_TASK = 16
# A set has the evidence of up to 50 clusters, and several tasks wait for each process.
_EVIDENCE_BYTES_PER_TASK = 2**20
_decode_manifest_cached = lru_cache(maxsize=1)(decode_manifest)


class SubtotalEvidence(NamedTuple):
    """An accepted subtotal with its unverified evidence. `verify_evidence` has `is_set_part`."""

    ledger_index: int
    election_key: bytes
    entry: SubtotalCommitted
    evidence: bytes
    is_set_part: bool


def build_subtotal_evidence(
    state: ElectionState, ledger_index: int, entry: SubtotalCommitted, evidence: bytes
) -> SubtotalEvidence:
    """Return the item for `entry`, which `state` has accepted at `ledger_index`."""
    if state.election_key is None:
        raise InvariantError(f"subtotal {ledger_index} was accepted without an election key")
    is_set_part = state.deposits.get_set_end_index(entry.subtotal.cluster_id) == ledger_index
    return SubtotalEvidence(ledger_index, state.election_key.encode(), entry, evidence, is_set_part)


# Each subtotal with the amendments of its voters.
EvidenceBatch = list[tuple[SubtotalEvidence, list[Amended]]]


def verify_all_evidence(
    log: AmendmentLog, roll_path: Path, items: Iterator[SubtotalEvidence], ballot_count: int
) -> Generator[int, None, None]:
    """Verify `items` in worker processes, and yield the ballot count of each verified batch.

    `ballot_count`, an estimate of the total, determines the number of processes.
    When `items` yields a subtotal, `log` must hold exactly the amendments that precede it.
    """
    batches = generate_batches(log, items)
    function = partial(_load_and_verify_batch, encode_manifest(log.manifest), roll_path)
    return map_in_processes(function, batches, ballot_count // MIN_BALLOTS_PER_PROCESS)


def generate_batches(
    log: AmendmentLog, items: Iterator[SubtotalEvidence]
) -> Iterator[EvidenceBatch]:
    """Split `items` into the tasks of worker processes, without reading ahead."""
    batch, byte_count = [], 0
    for item in items:
        batch.append((item, _select_amendments(log, item)))
        byte_count += len(item.evidence)
        if len(batch) == _SUBTOTALS_PER_TASK or byte_count >= _EVIDENCE_BYTES_PER_TASK:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


def _select_amendments(log: AmendmentLog, item: SubtotalEvidence) -> list[Amended]:
    """Return the amendments of the roster's or set's voters, so that no task carries all."""
    if not log.entries:
        return []
    voters = set(item.entry.subtotal.voter_indexes)
    # A set has no roster, and the worker reports malformed evidence.
    with suppress(VerificationError):
        headers = decode_draft(decode_evidence(item.evidence).draft).headers
        voters.update(header.voter_index for header in headers)
    amendments = {item.sequence: item for voter in voters for item in log.get_history(voter)}
    return [amendments[sequence] for sequence in sorted(amendments)]


def _load_and_verify_batch(manifest_data: bytes, roll_path: Path, batch: EvidenceBatch) -> int:
    return verify_batch(_decode_manifest_cached(manifest_data), Roll.open(roll_path), batch)


def verify_batch(manifest: Manifest, roll: Roll, batch: EvidenceBatch) -> int:
    """Return the ballot count of `batch`, or raise VerificationError for its first invalid item."""
    for item, amendments in batch:
        electorate = Electorate(roll, AmendmentLog(manifest, amendments))
        with _name_invalid_evidence(item):
            election_key = Point.decode(item.election_key)
            fields = (item.entry.subtotal, item.evidence, electorate, item.is_set_part)
            verify_evidence(manifest, election_key, *fields)
        verify_evidence_digests(item)
    return sum(len(item.entry.subtotal.voter_indexes) for item, _ in batch)


def verify_evidence_digests(item: SubtotalEvidence) -> None:
    """Raise VerificationError unless `item` has exactly the evidence that its entry commits to."""
    with _name_invalid_evidence(item):
        parts = decode_evidence(item.evidence)
        if not has_committed_digests(item.entry, parts.draft, parts.completion):
            raise VerificationError("it does not have the digests in the ledger")


@contextmanager
def _name_invalid_evidence(item: SubtotalEvidence) -> Iterator[None]:
    try:
        yield
    except VerificationError as error:
        raise VerificationError(
            f"evidence of ledger entry {item.ledger_index} "
            f"(cluster {item.entry.subtotal.cluster_id.hex()}) is invalid: {error}"
        ) from error
