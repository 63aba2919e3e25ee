"""Stops the older of two processes with the same keys, to which no leader sends rounds."""

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import SupersededError
from ruvera.consensus.messages import Superseded
from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.consensus.rejoin import compute_rejoin_digest
from ruvera.election.checkpoint import verify_server_signature
from ruvera.election.entries import Rejoined


def report_successor(context: ReplicaContext, server: int, nonce: bytes) -> None:
    """Tell the process of `server` with `nonce` if a committed entry has replaced it."""
    index = context.log.incarnations.find_successor_index(server, nonce)
    if index is not None and index < context.log.committed_size:
        entry = decode_consensus_entry(context.log.read_records(index, index + 1)[0].payload)
        if isinstance(entry, Rejoined):
            context.runtime.send(server, Superseded(entry.nonce, nonce, entry.signature))


def handle_superseded(context: ReplicaContext, _sender: int, message: Superseded) -> None:
    """Raise SupersededError if this server's own key has signed this process's replacement."""
    manifest, server = context.manifest, context.server_index
    if message.previous_nonce == context.nonce:
        digest = compute_rejoin_digest(manifest, server, message.nonce, context.nonce)
        verify_server_signature(manifest, server, digest, message.signature)
        raise SupersededError(manifest.servers[server].name)
