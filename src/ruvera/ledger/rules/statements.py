"""Which servers must sign an entry."""

from collections.abc import Collection

from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signature, verify_server_signatures
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.deposit_entries import DepositsAbandoned, SetOpened
from ruvera.election.entries import JointEntry, Rejection, Verdict
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState


def is_statement_quorum(state: ElectionState, entry: JointEntry, signers: Collection[int]) -> bool:
    """Return whether statements by the distinct `signers` suffice for `entry`."""
    manifest = state.manifest
    match entry:
        case entries.ElectionOpened() | entries.ClusterAborted() | SetOpened():
            return len(signers) > manifest.fault_limit
        case DepositsAbandoned():
            required_count = (
                manifest.fault_limit + 1 if entry.officer_signature else manifest.quorum
            )
            return len(signers) >= required_count
        case entries.VotingTicked():
            return len(signers) > (2 if entry.is_certain else 1) * manifest.fault_limit
        case entries.GraceEndBounded():
            return len(signers) > manifest.fault_limit
        case entries.GraceStarted() | entries.GraceTicked() | entries.GraceEnded():
            return len(signers) >= manifest.clock_majority
        case entries.OfficerWaived() | entries.ElectionClosed() | ElectionCancelled():
            return len(signers) >= manifest.quorum


def judge_statements(state: ElectionState, entry: JointEntry) -> Verdict:
    """Accept `entry` if a quorum signed it. Raise VerificationError for an invalid statement.

    Those of a GraceTicked are part of its admissibility.
    """
    if not is_statement_quorum(state, entry, [item.server_index for item in entry.statements]):
        return Verdict(Rejection.NO_QUORUM)
    if not isinstance(entry, entries.GraceTicked):
        verify_statements(state.manifest, entry)
    return Verdict()


def verify_statements(manifest: Manifest, entry: JointEntry) -> None:
    """Require that all of `entry.statements` are valid and distinct."""
    digest = entries.compute_statement_digest(manifest.digest, entry)
    if not isinstance(entry, entries.GraceTicked):
        verify_server_signatures(manifest, digest, entry.statements, len(entry.statements))
        return
    signers = {item.server_index for item in entry.statements}
    if not len(signers) == len(entry.statements) == len(entry.pauses_ms):
        raise VerificationError("a grace tick needs distinct signers, and a pause for each")
    for item, pause_ms in zip(entry.statements, entry.pauses_ms, strict=True):
        message = entries.compute_signed_message(entry, digest, pause_ms)
        verify_server_signature(manifest, item.server_index, message, item.signature)
