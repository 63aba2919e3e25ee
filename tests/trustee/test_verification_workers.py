"""A trustee's worker processes."""

import os
import signal
from contextlib import closing

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, encode_entry
from ruvera.errors import VerificationError
from ruvera.ledger.rules import judge_entry
from ruvera.trustee import admissibility_workers, verification_workers
from ruvera.trustee.admissibility_workers import MIN_TASK_ENTRY_COUNT, open_prevalidator
from ruvera.trustee.verification_workers import EVIDENCE_NICENESS, VerificationWorkers
from tests.support.elections import create_test_election
from tests.support.ledgers import open_ledger


def get_niceness_after_one_kill(marker_path):
    if not marker_path.exists():
        marker_path.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return os.nice(0)


def reject_batch(batch):
    raise VerificationError(f"{batch} is invalid")


async def test_batch_of_a_killed_worker_runs_again_at_a_lower_priority(tmp_path, monkeypatch):
    monkeypatch.setattr(verification_workers, "RESTART_DELAY_S", 0)
    with closing(VerificationWorkers(get_niceness_after_one_kill, 1, EVIDENCE_NICENESS)) as workers:
        niceness = await workers.run_batch(tmp_path / "marker")
    assert niceness == min(os.nice(0) + EVIDENCE_NICENESS, 19)


async def test_error_of_a_batch_reaches_the_caller():
    with (
        closing(VerificationWorkers(reject_batch, 1)) as workers,
        pytest.raises(VerificationError, match="7 is invalid"),
    ):
        await workers.run_batch(7)


@pytest.mark.parametrize("forged_index", [None, 0, 1, -1])
async def test_prevalidation_checks_every_payload(monkeypatch, forged_index):
    monkeypatch.setattr(admissibility_workers, "get_core_count", lambda: 3)
    ledger = open_ledger(create_test_election(5, 20))
    entry = ledger.count_ballots(range(10))
    payloads = [encode_entry(entry)] * (2 * MIN_TASK_ENTRY_COUNT + 1)
    if forged_index is not None:
        payloads[forged_index] = encode_entry(replace(entry, completion_digest=bytes(32)))
    with open_prevalidator(ledger.manifest) as prevalidate:
        assert await prevalidate(payloads) == (forged_index is None)
        assert not await prevalidate(payloads[: MIN_TASK_ENTRY_COUNT - 1])


@pytest.mark.parametrize("signer_count", [1, 25])
async def test_prevalidation_never_changes_the_verdict_on_an_abort(monkeypatch, signer_count):
    monkeypatch.setattr(admissibility_workers, "get_core_count", lambda: 2)
    ledger = open_ledger(create_test_election(5, 30))
    cluster_id, proof = ledger.create_dissolve_proof(25, signer_count)
    ledger.open_cluster(range(25), cluster_id)
    entry = ClusterAborted(cluster_id, proof)
    with open_prevalidator(ledger.manifest) as prevalidate:
        is_prevalidated = await prevalidate([encode_entry(entry)] * MIN_TASK_ENTRY_COUNT)
    assert judge_entry(ledger.state, entry, is_prevalidated) == judge_entry(ledger.state, entry)
