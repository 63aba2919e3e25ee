"""Casts across clock steps, restarts and recoveries, on a virtual clock."""

import asyncio

import pytest

from ruvera.client.state_store import MemoryStateStore
from ruvera.election.amendments import AmendmentKind
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.client.mock_gateway import MockGateway
from tests.client.mock_network import MockConnection, MockNetwork
from tests.support.clusters import LocalVoter, create_open_ledger, create_welcome, grant_code


@pytest.fixture
def network():
    ledger = create_open_ledger()
    ledger.count_ballots(range(10))
    return MockNetwork(ledger)


def resume_cast(earlier_network, store, *script):
    network = MockNetwork(earlier_network.ledger)
    client = network.create_client(lambda _: MockConnection(list(script)), store)
    return network.run_coroutine(client.cast(None)).reason


@pytest.mark.parametrize("step_s", [-3600, 600])
def test_clock_step_does_not_change_the_stated_wait(network, step_s):
    def create_connection(_server):
        client.device.wall_clock = lambda: network.clock.now_s + step_s
        return MockConnection([network.counted])

    client = network.create_client(create_connection)
    assert network.run_coroutine(client.cast(0)).receipt
    assert network.connections[0].sent[0].earlier_wait_ms == 140


def test_stored_receipt_needs_the_confirmation_of_the_servers(network):
    store, receipt = MemoryStateStore(), network.counted.receipt
    network.cast_ballot(lambda _: MockConnection([network.counted]), store)
    assert resume_cast(network, store) == "unconfirmed_receipt"
    assert resume_cast(network, store, create_welcome(network.ledger)) == "unconfirmed_receipt"
    welcome = create_welcome(network.ledger, receipt=receipt)
    assert resume_cast(network, store, welcome) == "already_voted"


def test_receipt_from_before_a_long_prompt_does_not_answer_the_cast(network):
    voter = LocalVoter(network.ledger, 0)
    device = voter.load_device()
    assert device.handle_frame(encode(network.counted)).result
    voter.wall_time_s += 30
    assert device.cast(0).result is None


def test_replaced_code_does_not_resume_to_the_receipt_of_the_new_code():
    ledger = create_open_ledger()
    voter = LocalVoter(ledger, 0)
    grant_code(voter, AmendmentKind.REISSUE)
    ledger.count_ballots(range(10))
    network = MockNetwork(ledger)
    voter.deliver_frame(network.counted)
    welcome = create_welcome(ledger, receipt=voter.result.receipt)
    assert resume_cast(network, MemoryStateStore(voter.state), welcome) == "wrong_code"
    store = MemoryStateStore(voter.state)
    assert [resume_cast(network, store) for _ in range(2)] == ["no_receipt"] * 2
    voter.state = store.state
    assert voter.load_device().stored_receipt == network.counted.receipt


def test_cast_may_start_while_the_client_closes(network):
    async def close_and_cast():
        await client.wait_for_status()
        return (await asyncio.gather(client.close(), client.cast(0)))[1]

    welcome = create_welcome(network.ledger)
    client = network.create_client(lambda _: MockGateway(welcome, [(0, network.counted)]))
    assert network.run_coroutine(close_and_cast()).receipt


def test_device_leaves_a_gateway_that_withholds_the_opening(network):
    voter = LocalVoter(network.ledger, 0)
    voter.wall_time_s -= 10
    device, heartbeat = voter.load_device(), frames.Waiting(45_000, False, frames.WaitReason.IDLE)
    device.handle_frame(encode(create_welcome(voter.ledger, period=frames.Period.BEFORE_OPENING)))
    assert device.handle_frame(encode(heartbeat)).retry_after_s is None
    voter.wall_time_s += 10
    assert device.handle_frame(encode(heartbeat)).retry_after_s == 0


def test_repeated_cast_without_servers_keeps_the_stored_receipt(network):
    store = MemoryStateStore()
    network.cast_ballot(lambda _: MockConnection([network.counted]), store)
    result = MockNetwork(network.ledger).cast_ballot(lambda _: MockConnection([]), store)
    assert result.reason == "unconfirmed_receipt"
    welcome = create_welcome(network.ledger, receipt=network.counted.receipt)
    assert resume_cast(network, store, welcome) == "already_voted"


def test_cast_after_a_damaged_state_states_an_exposure(network):
    network.cast_ballot(lambda _: MockConnection([network.counted]), MemoryStateStore(b""))
    assert network.connections[0].sent[0].join.header.exposure_count == 1


def test_truncated_state_without_a_checksum_states_an_exposure(network):
    store = MemoryStateStore(LocalVoter(network.ledger, 0).load_device().open().state[:-1])
    network.cast_ballot(lambda _: MockConnection([network.counted]), store)
    assert network.connections[-1].sent[0].join.header.exposure_count == 1
