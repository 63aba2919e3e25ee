"""Only a checkpoint that proves a loss of commits is accepted, and it pauses the election."""

import pytest
from msgspec.structs import astuple, replace

from ruvera.election.checkpoint import Checkpoint, QuorumKind
from ruvera.election.entries import (
    ClusterOpened,
    ElectionClosed,
    GraceEnded,
    GraceStarted,
    OfficerWaived,
    Rejection,
    RollbackReported,
    TermStarted,
)
from ruvera.election.record_lines import build_ledger_line, restore_ledger_entry
from tests.support.elections import create_test_election
from tests.support.ledgers import (
    LedgerBuilder,
    create_resumption,
    open_ledger,
    sign_checkpoint,
    sign_statement,
)

ELECTION = create_test_election(5, 40)
QUORUM = range(4)


@pytest.fixture
def ledger():
    return open_ledger(ELECTION)


def report(ledger, checkpoint):
    return ledger.append_entry(RollbackReported(*astuple(checkpoint))).rejection


def create_lost_checkpoint(size=1000, recovery_digest=b""):
    return sign_checkpoint(ELECTION, 1, size, bytes(32), None, recovery_digest)


def test_no_prefix_of_the_ledger_contradicts_it(ledger):
    ledger.append_recovery(QUORUM)
    for size in range(ledger.state.size + 1):
        checkpoint = sign_checkpoint(ELECTION, 9, size, ledger.tree.get_root(size))
        assert report(ledger, checkpoint) == Rejection.NO_CONTRADICTION
    assert report(ledger, ledger.create_checkpoint()) == Rejection.NO_CONTRADICTION
    assert not ledger.state.rollbacks


def test_prepared_entries_contradict_nothing(ledger):
    statement = Checkpoint(1, 2, ledger.tree.get_root(2), b"", QuorumKind.MEMBERS, 99, bytes(32))
    assert report(ledger, sign_statement(ELECTION, statement)) == Rejection.NO_CONTRADICTION


@pytest.mark.parametrize("size_offset", [-3, 0, 1, 1000])
def test_longer_or_different_commit_is_accepted_once(ledger, size_offset):
    index = ledger.state.size
    assert report(ledger, create_lost_checkpoint(index + size_offset)) is None
    assert report(ledger, create_lost_checkpoint(5000)) == Rejection.DUPLICATE
    assert ledger.state.rollbacks == [(index, index + size_offset)]
    assert restore_ledger_entry(build_ledger_line(index, *ledger.log[index])) == ledger.log[index]


def test_forged_checkpoint_is_rejected(ledger):
    ledger.append_recovery(QUORUM)
    retired, own = create_lost_checkpoint(), ledger.create_checkpoint()
    for checkpoint in (
        replace(retired, recovery_digest=own.recovery_digest),
        replace(own, size=1000),
        replace(own, root=bytes(32)),
        sign_checkpoint(ELECTION, 1, 1000, bytes(32), range(3), own.recovery_digest),
        sign_checkpoint(create_test_election(5, 41), 1, 1000, bytes(32), None, bytes(32)),
    ):
        assert report(ledger, checkpoint) == Rejection.VERIFICATION_FAILED
    assert not ledger.state.is_awaiting_recovery


def test_only_a_recovery_ends_the_pause(ledger):
    ledger.append_recovery(QUORUM)
    report(ledger, create_lost_checkpoint(recovery_digest=ledger.state.recovery_digest))
    for entry in (
        ClusterOpened(bytes(32), 0, tuple(range(10)), (0, 1, 2)),
        create_resumption(ledger.state),
        OfficerWaived(ledger.state.recovery_digest),
        GraceStarted(0),
        GraceEnded(0),
        ElectionClosed(bytes(32)),
    ):
        assert ledger.append_entry(entry).rejection == Rejection.AWAITING_RECOVERY
    assert ledger.append_entry(TermStarted(1, 1)).is_accepted
    ledger.append_recovery(QUORUM)
    assert ledger.resume_voting().is_accepted
    assert not ledger.state.is_grace_blocked and len(ledger.state.rollbacks) == 1


def test_report_after_the_grace_delays_the_close_until_a_recovery(ledger):
    ledger.end_grace()
    report(ledger, create_lost_checkpoint())
    close = ElectionClosed(ledger.state.compute_closing_root())
    assert ledger.append_joint_entry(close).rejection == Rejection.AWAITING_RECOVERY
    ledger.append_recovery(QUORUM)
    assert ledger.append_joint_entry(close).is_accepted


def test_report_is_accepted_in_every_phase():
    ledger = LedgerBuilder(ELECTION)
    for number, advance_phase in enumerate(
        (ledger.open_election, ledger.close_election, ledger.decrypt_total, lambda: None)
    ):
        assert report(ledger, create_lost_checkpoint(recovery_digest=bytes([number]))) is None
        if ledger.state.closed_index is None:
            ledger.append_recovery(QUORUM)
            ledger.resume_voting()
        advance_phase()
    assert ledger.state.counts is not None and len(ledger.state.rollbacks) == 4


def test_recovery_retires_the_earlier_and_the_reported_digests_only(ledger):
    ledger.append_recovery(QUORUM)
    first_digest = ledger.state.recovery_digest
    report(ledger, create_lost_checkpoint(recovery_digest=b"reported"))
    ledger.append_recovery(QUORUM)
    for digest in (b"", first_digest, b"reported"):
        assert report(ledger, create_lost_checkpoint(recovery_digest=digest)) == Rejection.RETIRED
    for digest in (ledger.state.recovery_digest, b"unknown"):
        assert report(ledger, create_lost_checkpoint(recovery_digest=digest)) is None


def test_replayed_recovery_neither_retires_its_own_digest_nor_resumes_voting():
    """After a rollback to before a recovery, a malicious leader can append that entry again."""
    lost, restored = open_ledger(ELECTION), open_ledger(ELECTION)
    lost.append_entry(TermStarted(1, 1))
    lost.append_recovery(QUORUM)
    report(restored, lost.create_checkpoint())
    assert restored.append_payload(lost.log[-1][0]).is_accepted
    assert restored.state.recovery_digest not in restored.state.retired_digests
    assert restored.append_entry(create_resumption(lost.state)).rejection == Rejection.WRONG_PHASE
