"""K620: a gateway with a lagging event loop must get a deposit before the member leaves."""

import pytest

from ruvera.node.gateway.queue_balancer import QueueWaitReply
from ruvera.node.reserve_prover import ReserveStatement
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.gateways import limit_capacity
from tests.simulation.harness.observers import record_frames, record_messages

RESERVE_SIZE = 12
CAST_COUNT = 20
STAY_S = 3.0
POLL_INTERVAL_S = 0.1
# The casts begin this long after the lag, so that it applies to all periodic messages.
SETTLING_TIME_S = 3.0
# The Hello and a gateway's timer of 2 s would each incur this lag.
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


@pytest.mark.parametrize(
    ("has_reserve", "are_signers_late"),
    [(True, False), (False, False), (True, True)],
    ids=["control", "no_reserve", "late_signers"],
)
def test_members_who_leave_the_queue_of_a_lagging_gateway_are_counted(
    standing_election, monkeypatch, has_reserve, are_signers_late
):
    """Each case differs from the control in one parameter."""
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
    deposits = record_frames(election, frames.Deposit)
    connect_server, server = election._connect_server, election.manifest.servers[server_index]
    monkeypatch.setattr(election, "_connect_server", lambda _: connect_server(server))
    election.add_devices(CAST_COUNT, rtt_ms=70.0, leave_after_s=STAY_S)
    for _ in range(round(STAY_S / POLL_INTERVAL_S)):
        election.world.run_for(POLL_INTERVAL_S)
        assert node.context.is_voting_live
    assert node.gateway.queued_count == CAST_COUNT
    assert len({deposit.public.join.header.voter_index for deposit in deposits}) == CAST_COUNT
    assert not finish_election(election)
    assert election.get_state().ballot_count == has_reserve * RESERVE_SIZE + CAST_COUNT
