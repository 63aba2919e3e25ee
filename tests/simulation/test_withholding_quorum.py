"""The ledger is live only with malicious servers, which withhold what a timely member needs."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from ruvera.consensus.leader import CERTIFICATE_TIMEOUT_S, Leader
from ruvera.consensus.read_barrier import BarrierReply
from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.ledger.ticks import MIN_PAUSE_S
from ruvera.node.deposits.messages import UploadAttested
from ruvera.node.lifecycle.statements import StatementBatch
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection

GRACE_S = 30
TWO_TERMS_S = 2 * (CERTIFICATE_TIMEOUT_S + MIN_PAUSE_S)


@contextmanager
def run_grace_in_bare_quorum(election, withheld_types, lead_s=2, result_timeout_s=300):
    """Yield `lead_s` before the closing time, and then run the election to its result."""
    world, manifest = election.world, election.manifest
    election.wait_until_open()
    followers = [index for index in range(manifest.server_count) if index != election.find_leader()]
    absent_servers = followers[: manifest.server_count - manifest.quorum]
    malicious_servers = set(followers[-manifest.fault_limit :])
    for index in absent_servers:
        election.crash_server(index)
    world.message_filters.append(
        lambda sender, _, item: not (sender in malicious_servers and type(item) in withheld_types)
    )
    message_filter = world.message_filters[-1]
    world.run_for(5)
    election.schedule_close(lead_s)
    yield malicious_servers
    world.run_for(3 * GRACE_S)
    world.message_filters.remove(message_filter)
    for index in absent_servers:
        world.hosts[index].start()
    election.wait_until(lambda: election.get_state().counts, result_timeout_s, "result")
    election.wait_for_devices(election.devices)


def get_holders(election, device):
    return next(
        entry.holders
        for _, entry, _ in election.ledger.entries
        if isinstance(entry, DepositsRecorded)
        and any(item.voter_index == device.row.voter_index for item in entry.deposits)
    )


@pytest.mark.parametrize("server_count", [6, 8, 9])
@pytest.mark.parametrize(
    "withheld_types",
    [
        (StatementBatch,),
        (BarrierReply,),
        (UploadAttested,),
        (StatementBatch, BarrierReply, UploadAttested),
    ],
    ids=["grace_start", "barrier", "attestation", "all"],
)
def test_timely_member_who_connects_in_the_grace_is_counted_and_a_late_one_is_not(
    server_count, withheld_types
):
    with SimulatedElection(seed=0, server_count=server_count, grace_s=GRACE_S) as election:
        with run_grace_in_bare_quorum(election, withheld_types) as malicious_servers:
            election.unreachable_servers = set(range(server_count))
            (timely_device,) = election.add_devices(1, reading_s=0.1, rtt_ms=70.0)
            election.world.run_for(6)
            election.unreachable_servers = malicious_servers
            (late_device,) = election.add_devices(1, reading_s=0.1, rtt_ms=70.0)
            election.world.run_for(GRACE_S - 4)
            assert timely_device.deposit_s is not None
        assert timely_device.has_receipt
        assert late_device.result.reason in ("too_late", "closed")
        assert election.get_state().ballot_count == RESERVE_SIZE + 1


@pytest.mark.parametrize("lead_s", [2, 5])
@pytest.mark.parametrize("is_withheld", [False, True])
def test_member_who_casts_in_a_bare_quorum_at_the_close_is_counted(is_withheld, lead_s):
    withheld_types = (UploadAttested,) if is_withheld else ()
    with SimulatedElection(seed=0, server_count=8, grace_s=GRACE_S) as election:
        with run_grace_in_bare_quorum(election, withheld_types, lead_s, result_timeout_s=200):
            (device,) = election.add_devices(1, rtt_ms=70.0)
        assert device.has_receipt and election.get_state().ballot_count == RESERVE_SIZE + 1
        assert len(get_holders(election, device)) == (4 if is_withheld else 5)


@contextmanager
def withhold_signatures(malicious_servers, should_sign):
    """Make `malicious_servers` sign a round only if `should_sign(leader)`.

    As the leader, such a server also drops the deposits that the others have appended.
    """
    add_signature, enqueue_payload = Leader._add_signature, Leader.enqueue_payload

    def add_selected_signature(leader, pending, item, signature):
        if item.server not in malicious_servers or should_sign(leader):
            add_signature(leader, pending, item, signature)

    def enqueue_if_honest(leader, sender, payload):
        if leader._context.server_index not in malicious_servers:
            enqueue_payload(leader, sender, payload)

    with (
        patch.object(Leader, "_add_signature", add_selected_signature),
        patch.object(Leader, "enqueue_payload", enqueue_if_honest),
    ):
        yield


def get_remaining_grace_s(election):
    nodes = election.list_honest_nodes()
    return min(node.lifecycle.clock.get_remaining_grace_s() for node in nodes)


def test_grace_pauses_while_a_server_acknowledges_rounds_without_signing_them():
    with SimulatedElection(seed=0, server_count=8, grace_s=GRACE_S) as election:
        with (
            run_grace_in_bare_quorum(election, ()) as malicious_servers,
            withhold_signatures(malicious_servers, lambda _: False),
        ):
            (device,) = election.add_devices(1, rtt_ms=70.0)
            election.world.run_for(4 * GRACE_S)
            remaining_s = get_remaining_grace_s(election)
        assert device.has_receipt and election.get_state().ballot_count == RESERVE_SIZE + 1
        assert remaining_s >= GRACE_S - TWO_TERMS_S


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K550: one commit in two terms counts as live"
)
def test_grace_pauses_while_a_server_signs_only_the_rounds_that_keep_the_ledger_live():
    with SimulatedElection(seed=0, server_count=8, grace_s=GRACE_S) as election:
        with (
            run_grace_in_bare_quorum(election, ()) as malicious_servers,
            withhold_signatures(
                malicious_servers, lambda item: not item._context.has_recent_commit
            ),
        ):
            (device,) = election.add_devices(1, rtt_ms=70.0)
            election.wait_until(lambda: device.deposit_s, 4 * GRACE_S, "deposit")
            used_s = GRACE_S - get_remaining_grace_s(election)
        assert device.has_receipt
        if used_s > TWO_TERMS_S:
            pytest.fail(f"the proof used {used_s:.1f} s of the grace, expected {TWO_TERMS_S} s")
