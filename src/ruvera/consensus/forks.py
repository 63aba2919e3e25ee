"""Halts a server whose committed entries a later commit has replaced.

Only `ruvera recover`, or more faults than the ledger tolerates, can cause that.
"""

from ruvera.consensus.branches import CommitVerifier, is_superseded, lacks_recovery, prove_commit
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import CommitProof, CommitProofRequest, ProvedCommit
from ruvera.consensus.mirror_slices import get_history


def handle_proof_request(context: ReplicaContext, sender: int, request: CommitProofRequest) -> None:
    """Prove the last entry that both this server and `sender` have committed."""
    log, index = context.log, min(request.committed_size, context.log.committed_size) - 1
    if index >= 0 and (commit := prove_commit(log, context.server_index)):
        proof = log.tree.prove_slice(index, index + 1, log.committed_size)
        leaf_hash = log.tree.get_leaf(index)
        recoveries = commit.recoveries or ()
        reply = CommitProof(
            commit.checkpoint, index, leaf_hash, proof, recoveries, context.is_ready
        )
        context.runtime.send(sender, reply)


class ForkDetector:
    """Halts only on the proofs of a quorum that runs a ledger.

    Until then the operators may choose between the branches, and each holder must show its own.

    Restored key directories can reuse terms, so a dropped commit may have the later term. Neither
    the servers that still hold it nor the malicious ones may halt the recovered ledger. A server
    that still consents is no part of that ledger, so one honest server's proof of a further
    recovery suffices for it.
    """

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._verifier = CommitVerifier(context.manifest)
        # By server: the contradicting commit that it has proved.
        self._proved_commits: dict[int, ProvedCommit] = {}

    def list_provers(self) -> list[int]:
        """Return the servers that have proved a contradicting commit later than this server's."""
        own = prove_commit(self._context.log, self._context.server_index)
        has_consent = self._context.mode.has_recovery_consent
        return [
            server
            for server, item in self._proved_commits.items()
            if is_superseded(own, item)
            and (not has_consent or lacks_recovery(get_history(own), item.history))
        ]

    def handle_commit_proof(self, sender: int, message: CommitProof) -> None:
        """Raise ForkError once enough servers prove that a later commit has other entries."""
        context, log = self._context, self._context.log
        other, index = message.checkpoint, message.index
        commit = ProvedCommit(sender, other, message.recoveries)
        own_commit = prove_commit(log, context.server_index)
        if not message.has_rejoined:
            return
        if not is_superseded(own_commit, commit) or index >= log.committed_size:
            return
        leaves = [message.leaf_hash]
        shared_size = log.tree.verify_slice(index, leaves, other.size, message.proof, other.root)
        if shared_size == index and log.tree.get_leaf(index) == message.leaf_hash:
            return
        self._verifier.verify_commit(commit)
        self._proved_commits[sender] = commit
        provers = self.list_provers()
        manifest, has_consent = context.manifest, context.mode.has_recovery_consent
        if len(provers) >= (manifest.fault_limit + 1 if has_consent else manifest.quorum):
            raise ForkError(log.committed_size, other.term)
        if sender == context.term_owner:
            receivers = [peer for peer in context.peers if peer not in provers]
            context.runtime.broadcast(receivers, CommitProofRequest(log.committed_size))
