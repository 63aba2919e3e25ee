"""What a proven DepositsRecorded entry shows about one voter. It is never a receipt."""

from typing import NamedTuple

from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.deposit_entries import ConflictReason, DepositsRecorded
from ruvera.election.entries import decode_verdict
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import verify_proven_entry
from ruvera.errors import VerificationError


class ProvenDeposit(NamedTuple):
    """The deposit that the ledger held after the entry, and the cluster that reserved its voter.

    `is_final` shows an exclusive deposit of an unreserved voter, which no other ballot can replace.
    """

    digest: bytes
    cluster_id: bytes | None = None
    is_final: bool = False


def verify_deposit_proof(
    manifest: Manifest, proven: ProvenEntry, voter_index: int
) -> ProvenDeposit:
    """Return the deposit of `voter_index` that `proven` shows, or raise VerificationError."""
    entry = verify_proven_entry(manifest, proven)
    deposits = entry.deposits if isinstance(entry, DepositsRecorded) else ()
    deposit = next((item for item in deposits if item.voter_index == voter_index), None)
    if deposit is None:
        raise VerificationError(
            f"ledger entry {proven.index} has no deposit of voter {voter_index}"
        )
    conflicts = decode_verdict(proven.verdict).conflicts
    conflict = next((item for item in conflicts if item.voter_index == voter_index), None)
    if conflict is None:
        return ProvenDeposit(deposit.digest, is_final=deposit.is_exclusive)
    if conflict.reason is ConflictReason.RESERVED:
        return ProvenDeposit(deposit.digest, conflict.reference)
    if conflict.reason is ConflictReason.HAS_DEPOSIT:
        return ProvenDeposit(conflict.reference)
    raise VerificationError(
        f"ledger entry {proven.index} skipped the deposit of voter {voter_index}: {conflict.reason}"
    )
