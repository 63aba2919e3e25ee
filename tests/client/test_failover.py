"""Failover, hedging, backoff and the deadline of VoterClient, on a virtual clock."""

import asyncio
from itertools import islice, pairwise
from operator import attrgetter
from random import Random

import pytest

from ruvera.client.dialer import Dialer
from ruvera.client.failover import UnreachableError, iterate_servers, run_hedged
from ruvera.client.gateway_link import FRAME_SLACK_S, PROGRESS_TIMEOUT_S
from ruvera.client.retry_policy import RetryPolicy
from ruvera.client.state_store import MemoryStateStore
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.protocol.device import Device
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.outcome import Outcome
from ruvera.protocol.roster import build_roster
from tests.client.mock_network import (
    NEVER_S,
    MockConnection,
    MockNetwork,
)
from tests.support.clusters import (
    ScriptedCluster,
    create_open_ledger,
    create_welcome,
    sign_reserve,
    start_voters,
)
from tests.support.deposit_ballots import DepositGateways, create_test_deposit


@pytest.fixture(scope="module")
def ledger():
    open_ledger = create_open_ledger(server_count=9)
    open_ledger.count_ballots(range(10))
    return open_ledger


@pytest.fixture
def network(ledger):
    return MockNetwork(ledger)


@pytest.mark.parametrize("region", [0, 3, 7, None])
def test_server_order_alternates_regions_and_covers_every_server(ledger, region):
    servers = list(islice(iterate_servers(ledger.manifest, region, Random(0)), 12))
    assert set(servers) == set(ledger.manifest.servers)
    assert all(first.region != second.region for first, second in pairwise(servers))


@pytest.mark.parametrize(
    ("reason", "next_frame_ms", "interval_s", "expected_s"),
    [
        (frames.WaitReason.LOBBY, 1250, 0.01, 45),
        (frames.WaitReason.IDLE, 60_000, 0.5, 45),
        (frames.WaitReason.QUEUED, 1250, 0.5, 260 / 3),
    ],
)
def test_client_leaves_a_gateway_that_only_sends_heartbeats(
    network, reason, next_frame_ms, interval_s, expected_s
):
    heartbeats = [frames.Waiting(next_frame_ms, False, reason)] * int(300 / interval_s)
    connections = [MockConnection(heartbeats, interval_s), MockConnection([network.counted])]
    assert network.cast_ballot(lambda _: connections.pop(0)).receipt
    assert network.compute_intervals_s() == [pytest.approx(expected_s + 2 * interval_s, abs=0.1)]


def test_admission_to_the_lobby_resets_the_backoff(network):
    heartbeat = frames.Waiting(1250, False, frames.WaitReason.LOBBY)
    scripts = [[frames.RetryAfter(0)] for _ in range(8)]
    scripts += [[heartbeat, frames.RetryAfter(0)], [network.counted]]
    assert network.cast_ballot(lambda _: MockConnection(scripts.pop(0))).receipt
    *_, previous_interval_s, last_interval_s = network.compute_intervals_s()
    assert last_interval_s < 1 < previous_interval_s


def test_client_follows_only_every_second_referral(network):
    accomplice = network.ledger.manifest.servers[7]

    def create_connection(server):
        is_malicious = server == accomplice or not network.connections
        return MockConnection([frames.RetryAfter(0, 7) if is_malicious else network.counted])

    assert network.cast_ballot(create_connection).receipt
    assert len(network.connections) == 3


def test_progress_names_no_server_that_refused_the_device(network):
    replies, reports = [frames.RetryAfter(0), network.counted], []
    client = network.create_client(
        lambda _: MockConnection([replies.pop(0)]), on_progress=reports.append
    )
    assert network.run_coroutine(client.cast(0)).receipt
    assert [report.server for report in reports] == [None]


@pytest.mark.parametrize("silent_region", [None, 1, 2, 3])
def test_agreement_on_an_earlier_receipt_takes_one_more_connection_time(silent_region):
    ledger = create_open_ledger(server_count=17)
    ledger.count_ballots(range(10))
    network = MockNetwork(ledger, Device)
    welcome = create_welcome(ledger, receipt=network.counted.receipt)
    result = network.cast_ballot(
        lambda server: MockConnection([] if server.region == silent_region else [welcome])
    )
    assert result.receipt and network.clock.now_s == pytest.approx(2 * 3 * 0.07)


def test_other_servers_confirm_no_receipt_for_another_code():
    ledger = create_open_ledger(server_count=5)
    ledger.count_ballots(range(10))
    network = MockNetwork(ledger, Device)
    welcome = create_welcome(ledger, receipt=network.counted.receipt, voter_key=None)
    result = network.cast_ballot(
        lambda server: MockConnection([network.counted if server.name == "server-0" else welcome])
    )
    assert result.receipt is None and len(network.connections) > 2


def test_healthy_server_needs_one_connection(network):
    assert network.cast_ballot(lambda _: MockConnection([network.counted])).receipt
    assert len(network.connections) == 1


@pytest.mark.parametrize(
    ("faulty_connection", "expected_cost_s"),
    [
        pytest.param(MockConnection([], connect_error=ConnectionRefusedError()), 0, id="refused"),
        pytest.param(MockConnection([frames.RetryAfter(0)]), 0.21, id="not_live"),
        pytest.param(MockConnection([ConnectionResetError()]), 0.21, id="reset"),
        pytest.param(MockConnection(["not a frame"]), 0.21, id="malformed_frame"),
        pytest.param(MockConnection([], NEVER_S), 1.0, id="silent_before_handshake"),
        pytest.param(MockConnection([]), 1.54, id="silent_after_handshake"),
    ],
)
def test_failed_region_costs_a_bounded_time(network, faulty_connection, expected_cost_s):
    result = network.cast_ballot(
        lambda server: MockConnection([network.counted]) if server.region else faulty_connection
    )
    assert result.receipt
    assert len(network.connections) == 2
    assert network.clock.now_s == pytest.approx(3 * 0.07 + expected_cost_s)


@pytest.mark.parametrize("late_frame_count", range(5))
def test_abandoned_failovers_do_not_lead_back_to_the_failed_region(network, late_frame_count):
    def create_connection(server):
        if not network.connections:
            return MockConnection([frames.Waiting(0, False)] * (1 + late_frame_count), 3)
        return MockConnection([network.counted] if server.region else [], 3)

    client = network.create_client(create_connection)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RetryPolicy, "compute_hedge_delay_s", lambda _: NEVER_S)
        assert network.run_coroutine(client.cast(0)).receipt
    assert sum(bool(connection.sent) for connection in network.connections) == 2


def test_slow_device_keeps_its_first_connection(network):
    assert network.cast_ballot(lambda _: MockConnection([network.counted], 3.0)).receipt
    assert network.clock.now_s == pytest.approx(9.0)
    assert network.connections[0].sent[0].response_time_ms == pytest.approx(3000, abs=100)
    assert not any(connection.sent for connection in network.connections[1:])


def test_hedged_results_that_finish_together_are_discarded(network, ledger):
    async def request_name(server):
        await asyncio.sleep(2 - network.clock.now_s)
        return server.name

    async def discard_name(name):
        discarded_names.append(name)

    discarded_names = []
    name = network.run_coroutine(
        run_hedged(ledger.manifest.servers[:2], request_name, discard_name)
    )
    assert sorted([name, *discarded_names]) == ["server-0", "server-1"]


def dial_with_delays(network, connector, server_count, delays_s):
    """Try `server_count` servers. `delays_s` replace the policy's delays after resets."""

    async def dial_servers():
        await Dialer(connector, policy).connect(
            iter(network.ledger.manifest.servers[:server_count])
        )

    policy = RetryPolicy(server_count, 1.0, lambda: CAST_TIMEOUT_S, lambda: 0.5)
    policy.record_unanswered_failure = iter(delays_s).__next__
    with pytest.raises(UnreachableError):
        network.run_coroutine(dial_servers())


def test_second_failed_hedge_does_not_skip_the_backoff(network):
    async def reset_connection(_server):
        start_times_s.append(network.clock.now_s)
        await asyncio.sleep(max(0.1, 2 - network.clock.now_s))
        raise ConnectionResetError

    start_times_s = []
    dial_with_delays(network, reset_connection, 4, [10.0] * 3)
    assert start_times_s == pytest.approx([0, 1, 11, 21])


@pytest.mark.parametrize("timeout_s", [0.5, 5.0, 6.0, 7.0])
def test_cancellation_releases_every_connection(network, timeout_s):
    client = network.create_client(lambda _: MockConnection([], 3.0))
    with pytest.raises(TimeoutError):
        network.run_coroutine(asyncio.wait_for(client.cast(0), timeout_s))


@pytest.mark.parametrize(
    "create_connection",
    [
        pytest.param(lambda _: MockConnection([], connect_error=OSError()), id="refused"),
        pytest.param(lambda _: MockConnection([], NEVER_S), id="silent"),
        pytest.param(
            lambda _: MockConnection([frames.Waiting(2000, False)] * 300, 1), id="waiting"
        ),
    ],
)
def test_outage_ends_with_vote_again_at_the_deadline(network, create_connection):
    assert network.cast_ballot(create_connection).outcome is Outcome.VOTE_AGAIN
    assert network.clock.now_s == pytest.approx(CAST_TIMEOUT_S)
    if network.connections[0].sent:
        assert max(network.compute_intervals_s()) == pytest.approx(PROGRESS_TIMEOUT_S, abs=2)
    elif network.connections[0].connect_error:
        assert max(network.compute_intervals_s()) < frames.MAX_BACKOFF_S + 0.01
    else:
        for attempt, interval_s in zip(
            network.connections, network.compute_intervals_s(), strict=False
        ):
            remaining_s = CAST_TIMEOUT_S - attempt.start_s
            assert interval_s < max(remaining_s / 3, frames.MAX_BACKOFF_S) + 0.01


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K940: unanswered attempts back off for up to 90 s",
)
def test_silent_outage_is_polled_within_the_maximum_backoff(network):
    assert network.cast_ballot(lambda _: MockConnection([], NEVER_S)).outcome is Outcome.VOTE_AGAIN
    if (interval_s := max(network.compute_intervals_s())) >= frames.MAX_BACKOFF_S + 0.01:
        pytest.fail(f"two attempts were {interval_s} s apart")


def test_outage_is_polled_with_bounded_jittered_backoff(network):
    network.cast_ballot(lambda _: MockConnection([frames.RetryAfter(0)]))
    intervals_s = network.compute_intervals_s()[8:]
    assert 2.5 < min(intervals_s) < 3 < 4.5 < max(intervals_s) < frames.MAX_BACKOFF_S + 0.22


def test_retry_after_is_obeyed_with_little_jitter(network):
    network.cast_ballot(lambda _: MockConnection([frames.RetryAfter(20_000)]))
    intervals_s = network.compute_intervals_s()
    assert 20 < min(intervals_s) < max(intervals_s) - 1 < 24


def test_server_that_redirects_to_itself_refuses_only_once(network):
    def create_connection(server):
        names.append(server.name)
        return MockConnection([replies.pop(0)])

    redirect, refusal = frames.RetryAfter(0, 6), frames.Refused(frames.RefusalReason.WRONG_CODE)
    names, replies = [], [*[redirect, refusal] * 3, network.counted]
    assert network.cast_ballot(create_connection).receipt
    assert names[1::2] == ["server-6"] * 3


def test_only_server_of_the_preferred_region_cannot_lock_a_voter_out(network):
    refusal = frames.Refused(frames.RefusalReason.WRONG_CODE)
    result = network.cast_ballot(
        lambda server: MockConnection([network.counted if server.region else refusal])
    )
    assert result.receipt and len(network.connections) == 2


def test_cast_after_a_failed_one_need_not_begin_in_the_preferred_region(network):
    first_regions = []

    def create_connection(server):
        if len(network.connections) % (network.ledger.manifest.fault_limit + 1) == 0:
            first_regions.append(server.region)
        return MockConnection([frames.Refused(frames.RefusalReason.WRONG_CODE)])

    async def cast_repeatedly():
        client = network.create_client(create_connection)
        return {(await client.cast(0)).reason for _ in range(5)}

    assert network.run_coroutine(cast_repeatedly()) == {"wrong_code"}
    assert first_regions[0] == 0 and any(first_regions)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K941: the retries follow after 0, 4, 12 and 36 s",
)
def test_reset_before_tls_is_never_retried_at_once(network):
    network.cast_ballot(lambda _: MockConnection([], connect_error=ConnectionResetError()))
    for interval_s, minimum_s in zip(
        network.compute_intervals_s()[:6], [0.25, 0.5, 1, 2, 2.5, 2.5], strict=True
    ):
        if not minimum_s < interval_s < 2 * minimum_s:
            pytest.fail(f"an interval of {interval_s} s is outside 1 to 2 times {minimum_s} s")


def test_reset_of_a_hedge_does_not_delay_a_slow_connection(network):
    result = network.cast_ballot(
        lambda server: (
            MockConnection([], connect_error=ConnectionResetError())
            if server.region
            else MockConnection([network.counted], 3.0)
        )
    )
    assert result.receipt
    assert network.clock.now_s == pytest.approx(9.0)


def test_hedges_that_are_reset_together_cost_one_backoff(network):
    async def reset_connection(_server):
        start_times_s.append(network.clock.now_s)
        await asyncio.sleep(max(0.1, 8 - network.clock.now_s))
        raise ConnectionResetError

    start_times_s = []
    dial_with_delays(network, reset_connection, 5, [4, 8, 20, 20, 20])
    assert start_times_s == pytest.approx([0, 1, 3.5, 6.5, 10.5])


def test_lagging_event_loop_delays_the_hedge(network):
    def stall_event_loop():
        network.clock.now_s += 1.3

    async def cast_with_lag():
        asyncio.get_running_loop().call_later(0.1, stall_event_loop)
        return await network.create_client(lambda _: MockConnection([network.counted], 0.9)).cast(0)

    assert network.run_coroutine(cast_with_lag()).receipt
    assert len(network.connections) == 1


@pytest.mark.parametrize("announced_ms", [(2000, 2000, 2000), (2000, 20_000), (20_000, 500)])
def test_frame_timeout_follows_the_last_heartbeat(network, announced_ms):
    heartbeats = [frames.Waiting(delay_ms, False) for delay_ms in announced_ms]
    scripts = iter([heartbeats, [network.counted]])
    network.cast_ballot(lambda _: MockConnection(next(scripts), 0.4))
    # Two round trips to connect, and one for each heartbeat.
    expected_s = (2 + len(announced_ms)) * 0.4 + announced_ms[-1] / 1000
    expected_s += FRAME_SLACK_S
    assert network.compute_intervals_s() == pytest.approx([expected_s])


def test_frame_that_is_read_after_a_pause_keeps_the_connection(network):
    def stall_event_loop():
        network.clock.now_s += 10

    async def cast_with_pause():
        asyncio.get_running_loop().call_later(0.15, stall_event_loop)
        script = [frames.Waiting(2000, False), network.counted]
        return await network.create_client(lambda _: MockConnection(script)).cast(0)

    assert network.run_coroutine(cast_with_pause()).receipt
    assert not any(connection.sent for connection in network.connections[1:])


def test_resumed_cast_keeps_its_deadline(network):
    def create_client():
        return network.create_client(lambda _: MockConnection([], NEVER_S), store)

    async def cast_with_restart():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(create_client().cast(0), 200)
        return await create_client().cast(None)

    store = MemoryStateStore()
    assert network.run_coroutine(cast_with_restart()).reason == "no_receipt"
    assert network.clock.now_s == pytest.approx(CAST_TIMEOUT_S)


@pytest.mark.parametrize("is_killed", [False, True])
def test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway(
    network, is_killed
):
    def create_client():
        client = network.create_client(lambda _: MockConnection([], NEVER_S), store)
        client.device.wall_clock = lambda: network.clock.now_s - 3600 * (network.clock.now_s > 60)
        return client

    async def cast_with_restart():
        states = []
        asyncio.get_running_loop().call_later(199, lambda: states.append(store.state))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(create_client().cast(0), 200)
        if is_killed:  # A killed process makes no write at its exit.
            [store.state] = states
        return await create_client().cast(None)

    store = MemoryStateStore()
    assert network.run_coroutine(cast_with_restart()).reason == "no_receipt"
    assert network.clock.now_s == pytest.approx(CAST_TIMEOUT_S)


def test_slow_frames_get_a_growing_slack(network):
    class NarrowConnection(MockConnection):
        async def receive(self):
            await asyncio.sleep(4)
            return await super().receive()

    assert network.cast_ballot(lambda _: NarrowConnection([network.counted])).receipt


def test_failover_after_the_deal_resumes_the_cluster(network, ledger):
    cluster = ScriptedCluster(start_voters(ledger, range(10)))
    scripts = iter([[cluster.roster, ConnectionResetError()], [network.counted]])
    store = MemoryStateStore(cluster.members[1].state)
    network.cast_ballot(lambda _: MockConnection(next(scripts)), store)
    assert network.connections[1].sent[0].cluster_id == cluster.cluster_id


def test_deal_is_not_sent_if_the_state_cannot_be_saved(network, ledger, caplog):
    class FullDiskStore(MemoryStateStore):
        def save(self, state):
            if decode_device_state(state).attempt.seat:
                raise OSError("No space left on device")

    cluster = ScriptedCluster(start_voters(ledger, range(10)))
    connection = MockConnection([cluster.roster])
    result = network.cast_ballot(lambda _: connection, FullDiskStore(cluster.members[1].state))
    assert result.reason == "no_receipt" and "cannot save the device state: No space" in caplog.text
    assert {type(frame) for frame in connection.sent} == {frames.Hello, frames.Deposit}


@pytest.mark.parametrize("live_region", [1, 2, 3])
def test_hedges_of_a_slow_link_skip_no_region(network, live_region):
    def create_connection(server):
        reply = network.counted if server.region == live_region else frames.RetryAfter(0)
        return MockConnection([reply], 0.6)

    assert network.cast_ballot(create_connection).receipt


@pytest.fixture
def gateways():
    return DepositGateways(create_open_ledger(9, 10, trustee_count=4))


def cast_until_deadline(gateways, store=None):
    """Return the result, and the one deposit proof that the progress has shown."""
    network, progress = MockNetwork(gateways.ledger, Device), []
    client = network.create_client(gateways.create_connection, store, on_progress=progress.append)
    result = network.run_coroutine(client.cast(0))
    assert network.clock.now_s == pytest.approx(CAST_TIMEOUT_S)
    (proof,) = {item.deposit_proof for item in progress} - {None}
    return result, proof


def test_member_may_leave_one_round_trip_after_the_request(gateways):
    result, proof = cast_until_deadline(gateways)
    assert proof.is_sole_ballot and proof.cast_duration_s == pytest.approx(4 * 0.07)
    assert (result.outcome, result.reason) == (Outcome.VOTE_AGAIN, "deposited")
    assert gateways.deposit_count == 1


def test_agreement_on_an_earlier_deposit_takes_one_more_connection_time(gateways):
    ledger = gateways.ledger
    gateways.record_deposit(create_test_deposit(ledger.election, ledger.state.election_key, 0))
    _, proof = cast_until_deadline(gateways)
    assert not proof.is_sole_ballot and proof.cast_duration_s == pytest.approx(2 * 3 * 0.07)
    assert gateways.deposit_count == 1


class FailingStore(MemoryStateStore):
    """Refuses each state for which `is_refused` holds."""

    def __init__(self, is_refused):
        super().__init__()
        self.is_refused = is_refused

    def save(self, state):
        if self.is_refused(decode_device_state(state)):
            raise OSError("no space left")
        self.state = state


@pytest.mark.parametrize("field", ["version", "attempt", "deposit"])
def test_device_deposits_although_its_writes_fail(gateways, field, caplog):
    _, proof = cast_until_deadline(gateways, FailingStore(attrgetter(field)))
    assert proof.is_sole_ballot and gateways.deposit_count == 1
    assert caplog.text.count("deposited without a stored state") == 1


def test_deal_that_is_not_stored_is_never_sent_and_the_deposit_is_a_fallback(gateways):
    clustermates = start_voters(gateways.ledger, range(1, 10))
    answer_frame, sent_frames = gateways.answer_frame, []

    def answer_hello_with_roster(frame):
        sent_frames.append(frame)
        if isinstance(frame, frames.Hello) and frame.deposit_kind is None:
            headers = [frame.join.header, *(voter.join.header for voter in clustermates)]
            election = gateways.ledger.election
            return build_roster(
                election.electorate, bytes(32), headers, sign_reserve(election, headers)
            )
        return answer_frame(frame)

    gateways.answer_frame = answer_hello_with_roster
    cast_until_deadline(gateways, FailingStore(lambda state: state.attempt and state.attempt.seat))
    (reply,) = (item for item in sent_frames if not isinstance(item, frames.Open | frames.Hello))
    assert isinstance(reply, frames.Deposit) and not reply.public.is_exclusive
