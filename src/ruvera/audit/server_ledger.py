"""Compares a checkpoint with the ledger that f + 1 servers serve, even without a quorum."""

from contextlib import closing
from pathlib import Path
from tempfile import gettempdir

from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.audit.saved_checkpoint import compare_checkpoint
from ruvera.client.api import ApiClient
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine


async def compare_with_servers(
    manifest: Manifest, saved: Checkpoint, closed_root: bytes
) -> CheckpointStatus | None:
    """Download the servers' ledger, and return `compare_checkpoint` for it."""
    with closing(LedgerSpool(Path(gettempdir()))) as spool:
        async with ApiClient(manifest) as api:
            latest = await api.get_checkpoint()
            if (latest.size, latest.root) == (saved.size, saved.root):
                return CheckpointStatus.INCLUDED
            async for entry in api.iterate_ledger():
                spool.append_entry(entry.payload, entry.verdict)
                if spool.size >= latest.size:
                    break
        if not spool.has_prefix(latest.size, latest.root):
            raise VerificationError("the downloaded ledger does not match its checkpoint")
        machine = ElectionMachine(manifest)
        for size, (payload, verdict) in enumerate(spool.iterate_entries(0, latest.size), 1):
            machine.append(payload, verdict)
            machine.commit(size)
        return compare_checkpoint(machine.committed, saved, spool.tree.get_root, closed_root)
