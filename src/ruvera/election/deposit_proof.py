"""What a proven DepositsRecorded entry shows about one deposit. It is never a receipt."""

from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.deposit_entries import ConflictReason, DepositConflict, DepositsRecorded
from ruvera.election.entries import decode_verdict
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import verify_proven_entry
from ruvera.errors import VerificationError


def verify_deposit_proof(
    manifest: Manifest, proven: ProvenEntry, voter_index: int, digest: bytes
) -> DepositConflict | None:
    """Return the ledger's conflict with the deposit `digest`, or None if it holds that deposit.

    Raise VerificationError unless `proven` is a committed and accepted entry with that deposit.
    """
    entry = verify_proven_entry(manifest, proven)
    deposits = entry.deposits if isinstance(entry, DepositsRecorded) else ()
    if not any((item.voter_index, item.digest) == (voter_index, digest) for item in deposits):
        raise VerificationError(
            f"ledger entry {proven.index} does not have this deposit of voter {voter_index}"
        )
    conflicts = decode_verdict(proven.verdict).conflicts
    conflict = next((item for item in conflicts if item.voter_index == voter_index), None)
    is_repeated = conflict == DepositConflict(voter_index, ConflictReason.HAS_DEPOSIT, digest)
    return None if is_repeated else conflict
