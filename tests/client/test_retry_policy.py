"""The retry budget. web/tests/unit/retry-policy.test.ts runs the same vectors and cases."""

import asyncio
import json
from itertools import pairwise
from operator import itemgetter

import pytest

from ruvera.client.retry_policy import RetryPolicy
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.serialization import encode
from tests.client.mock_network import NEVER_S, MockConnection, MockNetwork
from tests.page.vectors import VECTORS_PATH
from tests.support.clusters import create_open_ledger, create_welcome

VECTORS = json.loads(VECTORS_PATH.with_name("retry_vectors.json").read_bytes())
UNANSWERED = pytest.mark.parametrize(
    "create_unanswered",
    [
        pytest.param(lambda: MockConnection([], connect_error=ConnectionResetError()), id="reset"),
        pytest.param(lambda: MockConnection([], NEVER_S), id="silent"),
    ],
)


@pytest.fixture(scope="module")
def ledger():
    open_ledger = create_open_ledger(server_count=9)
    open_ledger.count_ballots(range(10))
    return open_ledger


@pytest.fixture
def network(ledger):
    return MockNetwork(ledger)


@pytest.mark.parametrize("vector", VECTORS, ids=itemgetter("name"))
def test_policy_follows_the_shared_vector(vector):
    policy = RetryPolicy(
        vector["serverCount"], 1.0, lambda: vector["remainingS"], lambda: vector["jitter"]
    )

    def record_hedge():
        delay_s = policy.compute_hedge_delay_s()
        policy.record_hedge()
        return delay_s

    handlers = {
        "progress": policy.record_progress,
        "connection": policy.record_connection,
        "failure": policy.record_failure,
        "unanswered": policy.record_unanswered_failure,
        "hedge": record_hedge,
    }
    assert [[event, handlers[event]()] for event, _ in vector["delaysS"]] == vector["delaysS"]


@UNANSWERED
def test_unanswered_cast_makes_a_bounded_number_of_attempts(network, create_unanswered):
    assert network.cast_ballot(lambda _: create_unanswered()).reason == "no_receipt"
    assert network.clock.now_s == pytest.approx(CAST_TIMEOUT_S)
    sweep_size = 0 if network.connections[0].connect_error else len(network.ledger.manifest.servers)
    assert sum(connection.start_s < 180 for connection in network.connections) <= 8 + sweep_size
    assert len(network.connections) <= 16 + sweep_size


@UNANSWERED
def test_queued_cast_that_no_other_server_accepts_keeps_its_gateway(network, create_unanswered):
    heartbeats = [frames.Waiting(2000, False, frames.WaitReason.QUEUED)] * 250
    gateway = MockConnection([*heartbeats, network.counted], 1)
    result = network.cast_ballot(lambda _: create_unanswered() if network.connections else gateway)
    sweep_size = 0 if network.connections[1].connect_error else len(network.ledger.manifest.servers)
    assert result.receipt and len(network.connections) <= 12 + sweep_size


@pytest.mark.parametrize("reason", [frames.WaitReason.QUEUED, frames.WaitReason.SET])
def test_waiting_cast_changes_its_gateway_once(network, reason):
    network.cast_ballot(lambda _: MockConnection([frames.Waiting(2000, False, reason)] * 600, 0.5))
    assert sum(bool(connection.sent) for connection in network.connections) == 2


@UNANSWERED
@pytest.mark.parametrize("outage_s", [10, 60, 120, 200, 260, 278])
def test_cast_outlasts_an_outage_that_ends_before_its_deadline(
    network, create_unanswered, outage_s
):
    def create_connection(_server):
        is_over = network.clock.now_s >= outage_s
        return MockConnection([network.counted]) if is_over else create_unanswered()

    assert network.cast_ballot(create_connection).receipt


@UNANSWERED
@pytest.mark.parametrize("remaining_s", [-100, 10, 30, 120])
def test_device_returns_within_a_third_of_the_remaining_grace(
    network, create_unanswered, remaining_s
):
    manifest, outage_s = network.ledger.manifest, 100
    offset_s = manifest.closes_at_s + manifest.grace_s - remaining_s - outage_s

    def create_connection(_server):
        is_over = network.clock.now_s >= outage_s
        return MockConnection([network.counted]) if is_over else create_unanswered()

    client = network.create_client(create_connection)
    client.device.wall_clock = lambda: network.clock.now_s + offset_s
    assert network.run_coroutine(client.cast(0)).receipt
    # The last delay began before the outage ended, at most by its own length.
    max_delay_s = max(remaining_s / 2, frames.MAX_BACKOFF_S)
    assert network.connections[-1].start_s - outage_s <= max_delay_s


@UNANSWERED
@pytest.mark.parametrize(
    ("clock_offset_s", "clock_step_s", "stated_offsets_s"),
    [
        pytest.param(-300, 0, [0], id="slow clock"),
        pytest.param(0, -300, [0], id="clock steps back"),
        pytest.param(-300, 0, [0, -3600], id="second gateway lies"),
        pytest.param(0, 0, [-3600], id="only gateway lies"),
        pytest.param(
            -300,
            0,
            [],
            id="slow clock without a Welcome",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K870"),
        ),
    ],
)
def test_k870_any_evidence_of_the_grace_end_limits_the_delay(
    network, create_unanswered, clock_offset_s, clock_step_s, stated_offsets_s
):
    manifest, outage_s, remaining_s = network.ledger.manifest, 100, 10
    reading_s = manifest.grace_s
    grace_end_s = reading_s + outage_s + remaining_s
    close_s = grace_end_s - manifest.grace_s
    welcomes = [
        create_welcome(network.ledger, time_until_close_ms=int(1000 * (close_s - offset_s)))
        for offset_s in stated_offsets_s
    ]

    def get_wall_time_s():
        step_s = clock_step_s if network.clock.now_s > 1 else 0
        return manifest.closes_at_s - close_s + network.clock.now_s + clock_offset_s + step_s

    async def cast_after_reading():
        client = network.create_client(lambda _: create_unanswered())
        client.device.wall_clock = get_wall_time_s
        async with client:
            for welcome in welcomes:
                client.device.handle_frame(encode(welcome))
            await asyncio.sleep(reading_s)
            await client.cast(0)

    network.run_coroutine(cast_after_reading())
    starts_s = [item.start_s for item in network.connections if item.start_s >= reading_s]
    assert starts_s[-1] > grace_end_s
    for start_s, next_start_s in pairwise(starts_s):
        max_delay_s = max((grace_end_s - start_s) / 3, frames.MAX_BACKOFF_S)
        assert next_start_s - start_s <= max_delay_s + 0.01


@UNANSWERED
def test_failed_region_does_not_slow_the_polling_of_an_outage(network, create_unanswered):
    network.cast_ballot(
        lambda server: (
            MockConnection([frames.RetryAfter(0)]) if server.region else create_unanswered()
        )
    )
    assert max(network.compute_intervals_s()) < frames.MAX_BACKOFF_S + 0.22


@UNANSWERED
def test_failover_after_a_used_budget_is_immediate(network, create_unanswered):
    admission = frames.Waiting(1250, False, frames.WaitReason.LOBBY)
    connections = [
        *(create_unanswered() for _ in range(8)),
        MockConnection([admission, ConnectionResetError()]),
        MockConnection([], connect_error=ConnectionResetError()),
        MockConnection([network.counted]),
    ]
    assert network.cast_ballot(lambda _: connections.pop(0)).receipt
    assert network.compute_intervals_s()[8:] == pytest.approx([4 * 0.07, 0])


@UNANSWERED
def test_cast_ends_the_delay_of_an_unanswered_page(network, create_unanswered):
    def create_connection(_server):
        is_over = network.clock.now_s >= 200
        return MockConnection([network.counted]) if is_over else create_unanswered()

    async def cast_after_reading():
        async with network.create_client(create_connection) as client:
            await asyncio.sleep(200)
            return await client.cast(0)

    assert network.run_coroutine(cast_after_reading()).receipt
    assert network.clock.now_s < 202


@UNANSWERED
def test_unanswered_referral_leads_back_to_the_referring_gateway(network, create_unanswered):
    def create_connection(server):
        servers.append(server)
        return MockConnection([replies.pop(0)]) if server == servers[0] else create_unanswered()

    servers, replies = [], [frames.RetryAfter(0, 7), network.counted]
    assert network.cast_ballot(create_connection).receipt
    assert len(servers) == 4
