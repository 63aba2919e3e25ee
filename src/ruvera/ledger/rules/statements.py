"""Which servers must sign an entry."""

from collections.abc import Collection

from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import JointEntry, Rejection, Verdict
from ruvera.election.manifest import Manifest
from ruvera.ledger.state import ElectionState


def is_statement_quorum(state: ElectionState, entry: JointEntry, signers: Collection[int]) -> bool:
    """Return whether statements by the distinct `signers` suffice for `entry`."""
    manifest = state.manifest
    match entry:
        case entries.ElectionOpened() | entries.ClusterAborted():
            return len(signers) > manifest.fault_limit
        case entries.GraceStarted() | entries.GraceEnded():
            return len(signers) >= manifest.decryption_threshold
        case entries.OfficerWaived() | entries.ElectionClosed():
            return len(signers) >= manifest.quorum


def judge_statements(state: ElectionState, entry: JointEntry) -> Verdict:
    """Accept `entry` if a quorum signed it. Raise VerificationError for an invalid statement."""
    if not is_statement_quorum(state, entry, [item.server_index for item in entry.statements]):
        return Verdict(Rejection.NO_QUORUM)
    verify_statements(state.manifest, entry)
    return Verdict()


def verify_statements(manifest: Manifest, entry: JointEntry) -> None:
    """Require that all of `entry.statements` are valid and distinct."""
    digest = entries.compute_statement_digest(manifest.digest, entry)
    verify_server_signatures(manifest, digest, entry.statements, len(entry.statements))
