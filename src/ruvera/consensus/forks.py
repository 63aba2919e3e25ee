"""Halts a server whose committed entries a later commit has replaced.

Only `ruvera recover`, or more faults than the ledger tolerates, can cause that.
"""

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import CommitProof, CommitProofRequest
from ruvera.election.checkpoint import verify_checkpoint


def handle_proof_request(context: ReplicaContext, sender: int, request: CommitProofRequest) -> None:
    """Prove the last entry that both this server and `sender` have committed."""
    log, index = context.log, min(request.committed_size, context.log.committed_size) - 1
    if log.checkpoint is not None and index >= 0:
        proof = log.tree.prove_slice(index, index + 1, log.committed_size)
        reply = CommitProof(log.checkpoint, index, log.tree.get_leaf(index), proof)
        context.runtime.send(sender, reply)


def handle_commit_proof(context: ReplicaContext, _sender: int, message: CommitProof) -> None:
    """Raise ForkError if `message` proves that a later term has committed other entries."""
    log, other, index = context.log, message.checkpoint, message.index
    if log.checkpoint is None or other.term <= log.checkpoint.term or index >= log.committed_size:
        return
    leaves = [message.leaf_hash]
    shared_size = log.tree.verify_slice(index, leaves, other.size, message.proof, other.root)
    if shared_size < index or log.tree.get_leaf(index) != message.leaf_hash:
        verify_checkpoint(context.manifest, other)
        raise ForkError(log.committed_size, other.term)
