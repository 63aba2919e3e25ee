"""K620: a gateway takes a deposit in every state, and a replayed certificate proves nothing."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.gateway.cast_deposit import FALLBACK_TIMEOUT_S
from ruvera.node.gateway.cast_scheduler import MAX_ADMITTED_WITHOUT_RESERVE
from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.reserve_prover import ReserveRequest, ReserveStatement
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open, limit_capacity
from tests.simulation.harness.observers import record_frames, record_messages
from tests.simulation.harness.reserves import delete_reserve
from tests.support.deposit_ballots import create_test_deposit

VOTER_INDEX = 100


def create_deposit(election, is_exclusive=False):
    key = election.fetch_election_key()
    deposit = create_test_deposit(
        election.configuration, key, VOTER_INDEX, is_exclusive=is_exclusive
    )
    election.deposits.check_frame(Mock(), deposit)
    return deposit


def fail_confirmations(election, monkeypatch):
    for node in election.list_honest_nodes():
        monkeypatch.setattr(node.context.replica, "confirm_commits", lambda _, call: call(False))


@pytest.mark.parametrize("is_hello_processed", [False, True])
def test_deposit_that_crosses_a_redirect_is_recorded(election, is_hello_processed):
    hello = election.create_hello(VOTER_INDEX)
    device = RawDevice(election, 1, create_open(election, VOTER_INDEX))
    if is_hello_processed:
        device.send_frame(hello)
    device._socket._session.redirect()
    if not is_hello_processed:
        device.send_frame(hello)
    device.send_frame(create_deposit(election))
    election.wait_until(lambda: election.get_state().has_deposit(VOTER_INDEX), 3, "deposit")


@pytest.mark.parametrize("field", ["shares", "signature"])
def test_forged_deposit_after_a_redirect_is_not_held(election, field):
    deposit = create_deposit(election)
    forgeries = {
        "shares": replace(deposit, shares=deposit.shares[::-1]),
        "signature": replace(deposit, public=replace(deposit.public, signature=bytes(64))),
    }
    device = RawDevice(election, 1, create_open(election, VOTER_INDEX))
    device._socket._session.redirect()
    device.send_frame(forgeries[field])
    assert election.world.hosts[1].program.gateway.deferred_deposit_count == 0


@pytest.mark.parametrize(
    ("exclusive_count", "is_confirmed", "is_exclusive", "is_attested"),
    [
        (RESERVE_SIZE, True, False, True),
        (RESERVE_SIZE - 1, True, False, False),
        (RESERVE_SIZE, False, False, False),
        (RESERVE_SIZE - 1, False, True, True),
    ],
)
def test_holder_attests_an_unexposed_fallback_only_beside_a_current_reserve(
    standing_election, monkeypatch, exclusive_count, is_confirmed, is_exclusive, is_attested
):
    election = standing_election
    election.wait_for_devices(election.add_leaving_devices(exclusive_count))
    if not is_confirmed:
        fail_confirmations(election, monkeypatch)
    replies = record_messages(election, UploadAttested)
    election.world.hosts[0].runtime.send(
        1, StoreDeposits((create_deposit(election, is_exclusive),))
    )
    election.world.run_for(3)
    assert len(replies) == is_attested


def test_late_deposit_does_not_unseat_a_connected_cast(election):
    RawDevice(election, 1, election.create_hello(VOTER_INDEX))
    device = RawDevice(election, 1, create_open(election, VOTER_INDEX))
    device._socket._session.redirect()
    device.send_frame(create_deposit(election))
    assert election.world.hosts[1].program.gateway.deferred_deposit_count == 0


def test_no_server_signs_the_certificate_without_a_reserve(standing_election):
    election = standing_election
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE - 1))
    statements = record_messages(election, ReserveStatement)
    election.world.hosts[0].runtime.broadcast(range(1, 5), ReserveRequest(b""))
    election.world.run_for(3)
    assert not statements


def test_device_with_the_certificate_of_an_ended_reserve_upgrades_its_fallback(standing_election):
    election = standing_election
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE))
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    deposits = record_frames(election, frames.Deposit)
    (device,) = election.add_devices(1, rtt_ms=70.0, reading_s=70)
    election.world.run_for(2)
    delete_reserve(election)
    election.wait_until(lambda: device.deposit_s, 80, "proof")
    assert [deposit.public.is_exclusive for deposit in deposits] == [False, True]
    assert election.get_state().deposits.get_deposit(device.row.voter_index).is_exclusive
    assert device.deposit_s - device.row.arrival_s < 3


def test_fallback_is_upgraded_if_no_holder_can_confirm_its_commits(election, monkeypatch):
    election.world.run_for(1)
    fail_confirmations(election, monkeypatch)
    (device,) = election.add_devices(1, rtt_ms=70.0)
    election.wait_until(lambda: device.deposit_s, FALLBACK_TIMEOUT_S + 4, "proof")
    assert election.get_state().deposits.get_deposit(device.row.voter_index).is_exclusive


def test_gateway_admits_few_casts_until_the_reserve_exists(standing_election):
    """Verifying all of a rush delayed the reserve, so that every member deposited exclusively."""
    election = standing_election
    devices = election.add_devices(112, rtt_ms=20.0)
    election.world.run_for(0.1)
    gateways = [node.gateway for node in election.list_honest_nodes()]
    assert max(len(x._casts.admitted) for x in gateways) == MAX_ADMITTED_WITHOUT_RESERVE
    election.world.run_for(4)
    # A rush gets two spare requests (K901).
    assert election.get_state().deposits.pending.exclusive_count == RESERVE_SIZE + 2
    assert sum(device.has_receipt for device in devices) == 98


def test_overdue_device_without_a_certificate_gets_a_request_at_once(standing_election):
    hello = standing_election.create_hello(VOTER_INDEX)
    hello = replace(hello, earlier_wait_ms=2800, needs_reserve_certificate=True)
    assert RawDevice(standing_election, 1, hello).received[0] == frames.DepositRequest(True)


def test_queued_casts_get_the_certificate_once_the_reserve_exists(standing_election, monkeypatch):
    election = standing_election
    with monkeypatch.context() as patch:
        limit_capacity(election, patch, 0)
        election.add_devices(RESERVE_SIZE, rtt_ms=20.0)
        election.world.run_for(1.5)
        devices = election.add_devices(20, rtt_ms=20.0)
        election.world.run_for(4)
    wait_for_receipts(election, devices, timeout_s=10)
    assert not election.list_set_voters()
