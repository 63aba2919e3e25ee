"""K620: a gateway with a lagging event loop must request a deposit before the member leaves."""

import pytest

from ruvera.node.gateway.queue_balancer import QueueWaitReply
from ruvera.node.reserve_prover import ReserveStatement
from ruvera.protocol import frames
from tests.simulation.harness.gateways import RawDevice, limit_capacity
from tests.simulation.harness.observers import record_messages

RESERVE_SIZE = 12
CAST_COUNT = 20
STAY_S = 3.0
POLL_INTERVAL_S = 0.1
# The casts begin this long after the lag, so that it applies to all periodic messages.
SETTLING_TIME_S = 3.0
# The Hello and the request's timer each incur this lag, besides REQUEST_DELAY_S of 2 s.
EVENT_LOOP_LAG_S = 0.55


def delay_callbacks(election, monkeypatch, server_index):
    """Run each callback of `server_index` EVENT_LOOP_LAG_S late, and report that lag to it."""
    host = election.world.hosts[server_index]
    execute = host.runtime.execute
    monkeypatch.setattr(
        host.runtime,
        "execute",
        lambda *arguments: election.world.schedule(EVENT_LOOP_LAG_S, execute, *arguments),
    )
    host.program.gateway.load.record_lag(EVENT_LOOP_LAG_S)


def count_requests(devices):
    return sum(isinstance(frame, frames.DepositRequest) for x in devices for frame in x.received)


def mark_expected_failure(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"K620: {reason}")


@pytest.mark.parametrize(
    ("has_reserve", "are_signers_late"),
    [
        pytest.param(True, False, id="control"),
        pytest.param(
            False,
            False,
            id="no_reserve",
            marks=mark_expected_failure("an early request needs a reserve"),
        ),
        pytest.param(
            True,
            True,
            id="late_signers",
            marks=mark_expected_failure("the timeout of the reserve's proof ignores the lag"),
        ),
    ],
)
def test_lagging_gateway_requests_deposits_before_queued_members_leave(
    standing_election, monkeypatch, has_reserve, are_signers_late
):
    """Each expected failure differs from the control in one parameter."""
    election = standing_election
    election.schedule_close(600)
    if has_reserve:
        election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, 1, rtt_ms=70.0))
    if are_signers_late:
        record_messages(election, ReserveStatement, should_drop=lambda _: True)
    node = next(x for x in election.list_honest_nodes() if not x.context.replica.is_leader)
    server_index = node.context.runtime.server_index
    limit_capacity(election, monkeypatch, 0)
    # The other gateways have no queue, so their replies would redirect the casts.
    record_messages(election, QueueWaitReply, should_drop=lambda _: True)
    delay_callbacks(election, monkeypatch, server_index)
    election.world.run_for(SETTLING_TIME_S)
    hellos = [election.create_hello(voter) for voter in range(100, 100 + CAST_COUNT)]
    devices = [RawDevice(election, server_index, hello) for hello in hellos]
    for _ in range(round(STAY_S / POLL_INTERVAL_S)):
        election.world.run_for(POLL_INTERVAL_S)
        assert node.context.is_voting_live and node.context.loads.has_stalls
    assert node.gateway.queued_count == CAST_COUNT
    timely_count = count_requests(devices)
    election.world.run_for(1)
    assert count_requests(devices) == CAST_COUNT
    if timely_count < CAST_COUNT:
        pytest.fail(f"{timely_count} of {CAST_COUNT} devices had a request after {STAY_S} s")
