"""All servers return from snapshots. Set RUVERA_ROLLBACK_SEEDS=FIRST-LAST for other seeds."""

import os
from contextlib import ExitStack
from copy import copy
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.checkpoint import CheckpointStatus
from ruvera.election.entries import RollbackReported, encode_entry, try_decode_entry
from ruvera.ledger.effects import lifecycle
from ruvera.ledger.rollbacks import classify_checkpoint
from ruvera.ledger.state import ElectionState
from tests.simulation.harness.faults import FaultInjector
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.reporters import Reporters
from tests.simulation.harness.violations import ViolationError
from tests.support.ledgers import create_resumption

FIRST_SEED, LAST_SEED = map(int, os.environ.get("RUVERA_ROLLBACK_SEEDS", "0-1").split("-"))
GRACE_S = 10


def create_snapshots(election):
    election.world.run_for(5)
    hosts = zip(election.world.hosts, election.key_stores, strict=True)
    return [(host.disk.create_snapshot(), s.record, copy(s.segments)) for host, s in hosts]


def restart_servers(election, snapshots=None, *, has_consent):
    for host, store in zip(election.world.hosts, election.key_stores, strict=True):
        election.crash_server(host.index)
        if snapshots:
            disk, store.record, segments = snapshots[host.index]
            store.segments = copy(segments)
            host.restore_disk(disk)
        if has_consent:
            record_recovery_consent(host.disk, election.manifest, are_trustees_waived=True)
    election.ledger.start_recovery()
    for host in election.world.hosts:
        host.start()
    election.wait_until_open(timeout_s=60)
    election.world.run_for(1)
    node = max(election.list_honest_nodes(), key=lambda item: item.context.state.size)
    election.ledger.finish_recovery(node)
    if has_consent:
        node.context.replica.submit(encode_entry(create_resumption(node.context.state)))


def cast_ballots(election):
    devices = election.add_devices(12, region=0)
    wait_for_receipts(election, devices)
    return devices


def wait_for_report(election):
    election.wait_until(lambda: election.get_state().is_awaiting_recovery, 60, "report")


def run_rollback_election(seed):
    """A recovery drops ballots, and so does a rollback: in odd seeds to before that recovery."""
    with MaliciousElection(seed, (5, 3, 9)[seed % 3], [], (), GRACE_S) as election:
        world, reporters = election.world, Reporters(election, seed)
        injector = FaultInjector(election)
        injector.start_faults(mean_gap_s=1)
        world.run_for(10)
        injector.heal_faults()
        election.wait_until_open()
        first_snapshots = create_snapshots(election)
        cast_ballots(election)
        restart_servers(election, first_snapshots, has_consent=True)
        second_snapshots = create_snapshots(election)
        devices = cast_ballots(election)

        # Only the voters report the rollback, and again after a rollback to before their report.
        reporters.is_active, lost_digest = False, election.get_state().recovery_digest
        for device in devices[:2]:
            restart_servers(
                election, first_snapshots if seed % 2 else second_snapshots, has_consent=False
            )
            reporters.lost_digests.add(lost_digest)
            election.cast_again([device])
            wait_for_report(election)
            election.silence_devices([device])
            world.run_for(1)
        if seed % 2:
            reporters.lost_digests.add(b"")
        reporters.is_active, ballot_count = True, election.get_state().ballot_count
        election.schedule_close(10)
        election.add_devices(12, region=0)
        world.run_for(10 + GRACE_S + 10)
        state = election.get_state()
        if state.ballot_count > ballot_count or state.grace_started_index is not None:
            raise ViolationError("rollback", "the election continued without a recovery")

        restart_servers(election, has_consent=True)
        election.wait_until(lambda: election.get_state().counts, 200, "result")
        world.run_for(1)
        assert election.get_state().rollbacks and not election.get_state().is_awaiting_recovery


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_rollback_is_reported_and_nothing_else_is(seed):
    run_rollback_election(seed)


def test_leader_that_ignores_the_report_is_deposed():
    with MaliciousElection(0, 5, [], ()) as election:
        election.wait_until_open()
        snapshots = create_snapshots(election)
        devices = cast_ballots(election)
        restart_servers(election, snapshots, has_consent=False)
        leader_index = election.find_leader()
        leader = election.world.hosts[leader_index].program.context.replica._leader
        enqueue_payload = leader.enqueue_payload

        def ignore_reports(sender, payload):
            if not isinstance(try_decode_entry(payload), RollbackReported):
                enqueue_payload(sender, payload)

        leader.enqueue_payload = ignore_reports
        election.cast_again(devices[:1])
        wait_for_report(election)
        assert election.find_leader() != leader_index


def test_recovery_from_one_newer_data_directory_restores_the_ballots():
    with MaliciousElection(0, 5, [], ()) as election:
        election.wait_until_open()
        snapshots = create_snapshots(election)
        devices = cast_ballots(election)
        newer_disk = create_snapshots(election)[2][0]
        restart_servers(election, snapshots, has_consent=False)
        election.cast_again(devices[:1])
        wait_for_report(election)
        election.world.run_for(5)
        for host in election.world.hosts:
            election.crash_server(host.index)
            host.wipe_disk()
        election.world.hosts[2].restore_disk(newer_disk)
        restart_servers(election, has_consent=True)
        wait_for_receipts(election, devices)
        state = election.get_state()
        assert state.ballot_count == len(devices) and not state.is_awaiting_recovery


def patch_classification(classify):
    stack = ExitStack()
    for module in ("ruvera.ledger.rules.recovery", "ruvera.node.lifecycle.rollback_reporter"):
        stack.enter_context(patch(f"{module}.classify_checkpoint", classify))
    return stack


def count_next_root():
    def classify(state, checkpoint, get_root):
        prepared = replace(checkpoint, size=checkpoint.next_size, root=checkpoint.next_root)
        return classify_checkpoint(state, prepared, get_root)

    return patch_classification(classify)


def retire_unknown_digests():
    def classify(state, checkpoint, get_root):
        if checkpoint.recovery_digest != state.recovery_digest:
            return CheckpointStatus.RETIRED
        return classify_checkpoint(state, checkpoint, get_root)

    return patch_classification(classify)


def accept_duplicate_reports():
    def classify(*arguments):
        status = classify_checkpoint(*arguments)
        return CheckpointStatus.CONTRADICTING if status.is_rollback else status

    return patch_classification(classify)


def patch_retirement(list_omitted_digests):
    record_recovery = lifecycle.record_recovery

    def record_without_retiring(state, entry):
        omitted_digests = list_omitted_digests(state)
        record_recovery(state, entry)
        state.retired_digests.difference_update(omitted_digests)

    return patch.object(lifecycle, "record_recovery", record_without_retiring)


def keep_earlier_digest():
    return patch_retirement(lambda state: [state.recovery_digest])


def keep_reported_digests():
    return patch_retirement(lambda state: state.reported_digests)


def sign_no_recovery_digest():
    return patch("ruvera.consensus.log.Log.get_recovery_digest", lambda *_: b"")


def skip_signature_check():
    return patch("ruvera.ledger.rules.recovery.verify_checkpoint", lambda *_: None)


def continue_after_report():
    stack = ExitStack()
    stack.enter_context(patch("ruvera.ledger.rules._PAUSED_BY_ROLLBACK", ()))
    is_awaiting_officer = property(lambda state: state.unconfirmed_recovery is not None)
    for name in ("is_voting_paused", "is_grace_blocked"):
        stack.enter_context(patch.object(ElectionState, name, is_awaiting_officer))
    return stack


@pytest.mark.parametrize(
    ("plant_bug", "seed", "expected_violation"),
    [
        (count_next_root, 1, "halts a healthy election"),
        (skip_signature_check, 1, "halts a healthy election"),
        (keep_earlier_digest, 1, "halts a healthy election"),
        (keep_reported_digests, 1, "halts a healthy election"),
        (accept_duplicate_reports, 1, "halts a healthy election"),
        (retire_unknown_digests, 1, "no report"),
        (sign_no_recovery_digest, 4, "no report"),
        (continue_after_report, 1, "continued without a recovery"),
    ],
)
def test_planted_bug_is_caught(plant_bug, seed, expected_violation):
    with plant_bug(), pytest.raises(ViolationError, match=expected_violation):
        run_rollback_election(seed)
