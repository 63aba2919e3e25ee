"""The connection that VoterClient opens before the cast, on a virtual clock."""

import asyncio
from math import inf

import pytest

from ruvera.client.voter import IDLE_TIMEOUT_S
from ruvera.errors import RuveraError
from ruvera.protocol import frames
from tests.client.mock_gateway import ROUND_TRIP_S, MockGateway
from tests.client.mock_network import MockConnection, MockNetwork
from tests.support.clusters import create_open_ledger, create_welcome


@pytest.fixture
def network():
    ledger = create_open_ledger(server_count=5)
    ledger.count_ballots(range(10))
    return MockNetwork(ledger)


@pytest.fixture
def create_gateway(network):
    def create(replies=((0, network.counted),), dead_after_s=inf, **welcome_changes):
        return MockGateway(create_welcome(network.ledger, **welcome_changes), replies, dead_after_s)

    return create


def cast_after_reading(network, create_connection, reading_s):
    """Return the result and the latency of a cast by a client that has no election key."""

    async def run_client():
        async with network.create_client(create_connection, has_key=False) as client:
            await asyncio.sleep(reading_s)
            return await client.cast(1)

    return network.run_coroutine(run_client()), network.clock.now_s - reading_s


def list_sent_types(network):
    return [list(map(type, connection.sent)) for connection in network.connections]


def test_cast_after_ten_minutes_takes_one_round_trip(network, create_gateway):
    result, latency_s = cast_after_reading(network, lambda _: create_gateway(), 600)
    assert result.receipt and latency_s == pytest.approx(ROUND_TRIP_S)
    assert list_sent_types(network) == [[frames.Open, frames.Hello]]


@pytest.mark.parametrize("reading_s", [0, 0.1, 0.18])
def test_cast_during_the_handshake_keeps_the_connection(network, create_gateway, reading_s):
    assert cast_after_reading(network, lambda _: create_gateway(), reading_s)[0].receipt
    assert network.clock.now_s == pytest.approx(4 * ROUND_TRIP_S)


@pytest.mark.parametrize(("reading_s", "expected_s"), [(11, 0.36), (600, ROUND_TRIP_S)])
def test_silent_death_of_the_gateway(network, create_gateway, reading_s, expected_s):
    result, latency_s = cast_after_reading(
        network, lambda server: create_gateway(dead_after_s=inf if server.region else 10), reading_s
    )
    assert result.receipt and latency_s == pytest.approx(expected_s)


def test_late_answer_keeps_the_connection_if_the_next_is_not_up(network, create_gateway):
    cast_after_reading(network, lambda _: create_gateway([(0.2, network.counted)]), 5)
    assert list_sent_types(network) == [[frames.Open, frames.Hello], []]


@pytest.mark.parametrize(("round_trip_s", "slack_s"), [(0.07, 0.3), (0.16, 0.15)])
def test_late_answer_to_the_hello_doubles_the_slack_only_on_a_fast_link(
    network, create_gateway, round_trip_s, slack_s
):
    replies = iter([[(0.1, frames.Waiting(1000, False))], [], [(0, network.counted)]])

    def create_connection(_server):
        gateway = create_gateway(next(replies))
        gateway.round_trip_s = round_trip_s
        return gateway

    cast_after_reading(network, create_connection, 5)
    assert network.connections[2].start_s == pytest.approx(5 + ROUND_TRIP_S + 0.1 + 1 + slack_s)


@pytest.mark.parametrize(
    ("round_trip_s", "busy_next_frame_ms", "expected_s"),
    [(0.24, 0, 0.15), (0.26, 0, 0), (0.26, 2600, 2.75)],
)
def test_slack_is_omitted_only_for_an_immediate_answer_on_a_slow_link(
    network, create_gateway, round_trip_s, busy_next_frame_ms, expected_s
):
    replies = iter([[], [(0, network.counted)]])

    def create_connection(_server):
        gateway = create_gateway(next(replies), busy_next_frame_ms=busy_next_frame_ms)
        gateway.round_trip_s = round_trip_s
        return gateway

    assert cast_after_reading(network, create_connection, 5)[0].receipt
    assert network.connections[1].start_s == pytest.approx(5 + expected_s)


def test_busy_gateway_need_not_answer_the_hello_at_once(network, create_gateway):
    replies = [(2.5, network.counted)]
    cast_after_reading(network, lambda _: create_gateway(replies, busy_next_frame_ms=2600), 5)
    assert len(network.connections) == 1


def test_queued_device_stays_with_a_gateway_whose_heartbeat_is_late(network, create_gateway):
    replies = [(0, frames.Waiting(2000, False, frames.WaitReason.QUEUED)), (6, network.counted)]
    assert cast_after_reading(network, lambda _: create_gateway(replies), 5)[0].receipt
    assert len(network.connections) == 1


def test_cast_without_the_election_key_outlasts_an_outage(network, create_gateway):
    def create_connection(_server):
        if network.clock.now_s < 100:
            return MockConnection([], connect_error=ConnectionRefusedError())
        return create_gateway(opening_entry=None) if network.clock.now_s < 200 else create_gateway()

    result, latency_s = cast_after_reading(network, create_connection, 5)
    assert result.receipt and 195 < latency_s < 195 + frames.MAX_RECONNECT_DELAY_S
    assert network.connections[-1].sent[-1].earlier_wait_ms > 195_000


def test_cast_ends_the_delay_of_an_evicted_connection(network, create_gateway):
    connections = [MockConnection([frames.RetryAfter(60_000)]), create_gateway()]
    _, latency_s = cast_after_reading(network, lambda _: connections.pop(0), 5)
    assert latency_s == pytest.approx(4 * ROUND_TRIP_S)


def test_abandoned_ballot_releases_its_connection(network, create_gateway):
    assert cast_after_reading(network, lambda _: create_gateway(), IDLE_TIMEOUT_S + 60)[0].receipt
    assert list_sent_types(network) == [[frames.Open], [frames.Hello]]


def test_wait_for_status_outlasts_an_outage_longer_than_the_idle_timeout(network, create_gateway):
    def create_connection(_server):
        if network.clock.now_s > IDLE_TIMEOUT_S:
            return create_gateway()
        return MockConnection([], connect_error=ConnectionRefusedError())

    async def fetch_status():
        async with network.create_client(create_connection) as client:
            return await client.wait_for_status()

    assert network.run_coroutine(fetch_status()).refusal is None


def test_one_refusal_from_before_the_opening_does_not_end_a_cast_after_it():
    ledger = create_open_ledger(server_count=5)
    ledger.count_ballots(range(10))
    network = MockNetwork(ledger)
    network.clock.now_s = ledger.manifest.opens_at_s - 10
    early_welcome = create_welcome(ledger, period=frames.Period.BEFORE_OPENING, opening_entry=None)
    welcome = create_welcome(ledger, receipt=network.counted.receipt)

    def create_connection(_server):
        return MockGateway(welcome if network.connections else early_welcome, ())

    assert cast_after_reading(network, create_connection, 600)[0].receipt


@pytest.mark.parametrize("reading_s", [0, 5])
def test_cast_during_key_generation_is_not_open(network, create_gateway, reading_s):
    changes = {"period": frames.Period.BEFORE_OPENING, "opening_entry": None}
    result, latency_s = cast_after_reading(network, lambda _: create_gateway(**changes), reading_s)
    assert result.reason == "not_open" and latency_s < 1


def test_status_has_the_receipt_of_an_earlier_ballot(network, create_gateway):
    client = network.create_client(lambda _: create_gateway(receipt=network.counted.receipt))

    async def run_client():
        async with client:
            return await client.wait_for_status(), await client.cast(0)

    status, result = network.run_coroutine(run_client())
    assert (status.receipt, result.reason) == (network.counted.receipt, "already_voted")
    assert list_sent_types(network) == [[frames.Open]]


def test_error_before_the_cast_is_raised_by_the_cast(network):
    with pytest.raises(RuveraError, match="connector failed"):
        cast_after_reading(network, lambda _: MockGateway(RuveraError("connector failed"), []), 5)
