"""Which servers must sign an entry."""

from collections.abc import Collection

from ruvera.election import entries
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import JointEntry, Rejection, Verdict
from ruvera.election.limits import compute_closing_quorum
from ruvera.ledger.state import ElectionState


def is_statement_quorum(state: ElectionState, entry: JointEntry, signers: Collection[int]) -> bool:
    """Return whether statements by the distinct `signers` suffice for `entry`."""
    manifest = state.manifest
    match entry:
        case entries.ElectionOpened() | entries.ClusterAborted():
            return len(signers) > manifest.fault_limit
        case entries.GraceStarted() | entries.GraceEnded():
            return len(signers) >= manifest.majority
        case entries.ClosePrepared() | entries.ElectionClosed():
            recovered_servers = set(state.recoveries[-1].signers if state.recoveries else ())
            return (
                len(signers) >= compute_closing_quorum(manifest)
                or len(recovered_servers.intersection(signers)) >= state.closing_quorum
            )


def judge_recovered(state: ElectionState, entry: entries.Recovered) -> Verdict:
    manifest = state.manifest
    if entry.index != state.size:
        return Verdict(Rejection.DUPLICATE)
    digest = entries.compute_recovery_digest(manifest.digest, entry.term, entry.index)
    verify_server_signatures(manifest, digest, entry.statements, manifest.majority)
    return Verdict()


def judge_statements(state: ElectionState, entry: JointEntry) -> Verdict:
    """Accept `entry` if a quorum signed it. Raise VerificationError for an invalid statement."""
    if not is_statement_quorum(state, entry, [item.server_index for item in entry.statements]):
        return Verdict(Rejection.NO_QUORUM)
    digest = entries.compute_statement_digest(state.manifest.digest, entry)
    verify_server_signatures(state.manifest, digest, entry.statements, len(entry.statements))
    return Verdict()
