"""A trustee's worker processes."""

import os
import signal
from contextlib import closing

import pytest

from ruvera.errors import VerificationError
from ruvera.trustee import verification_workers
from ruvera.trustee.verification_workers import WORKER_NICENESS, VerificationWorkers


def get_niceness_after_one_kill(marker_path):
    if not marker_path.exists():
        marker_path.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return os.nice(0)


def reject_batch(batch):
    raise VerificationError(f"{batch} is invalid")


async def test_batch_of_a_killed_worker_runs_again_at_a_lower_priority(tmp_path, monkeypatch):
    monkeypatch.setattr(verification_workers, "RESTART_DELAY_S", 0)
    with closing(VerificationWorkers(get_niceness_after_one_kill, 1)) as workers:
        niceness = await workers.run_batch(tmp_path / "marker")
    assert niceness == min(os.nice(0) + WORKER_NICENESS, 19)


async def test_error_of_a_batch_reaches_the_caller():
    with (
        closing(VerificationWorkers(reject_batch, 1)) as workers,
        pytest.raises(VerificationError, match="7 is invalid"),
    ):
        await workers.run_batch(7)
