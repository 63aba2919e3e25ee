"""The time monitor can fail: one scenario passes on the product and fails with each planted bug."""

from unittest.mock import patch

import pytest

from ruvera.consensus.replica import Replica
from ruvera.election.entries import GraceEndBounded
from ruvera.ledger.state import ElectionState
from ruvera.node.lifecycle import live_intervals, ticker
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.majority_time import MajorityTime
from ruvera.node.lifecycle.statements import StatementBatch
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.violations import ViolationError

GRACE_S = 40


def count_downtime_as_live_time(monkeypatch):
    monkeypatch.setattr(
        ticker.Ticker,
        "_count_grace",
        lambda self, _: setattr(
            self, "_used_grace_s", max(self._time.get_time_s() - self._get_scope()[0], 0.0)
        ),
    )


def date_ticks_by_the_fastest_clock(monkeypatch):
    def get_passed_time_s(time):
        return time._runtime.get_monotonic_s() + max(time._max_offsets_s.values())

    monkeypatch.setattr(MajorityTime, "get_passed_time_s", get_passed_time_s)


def forget_withheld_ticks(monkeypatch):
    monkeypatch.setattr(live_intervals, "MAX_PENDING_TICK_COUNT", 1)


def admit_until_the_ticks_end_the_grace(monkeypatch):
    monkeypatch.setattr(
        ElectionClock, "has_grace_expired", lambda clock: clock._context.state.has_used_grace
    )


def state_only_uncertain_ticks(monkeypatch):
    add_index = live_intervals.LiveIntervals._add_index
    monkeypatch.setattr(
        live_intervals.LiveIntervals,
        "_add_index",
        lambda self, index, is_certain: add_index(self, index, is_certain=False),
    )


def omit_outages_from_the_certificate(monkeypatch):
    monkeypatch.setattr(ElectionState, "list_certified_outages", lambda _state: [])


def certify_an_early_end(monkeypatch):
    monkeypatch.setattr(
        ticker,
        "GraceEndBounded",
        lambda digest, end_ms: GraceEndBounded(digest, end_ms - 100_000),
    )


def run_without_statements(world, duration_s):
    world.message_filters.append(lambda *route: not isinstance(route[-1], StatementBatch))
    world.run_for(duration_s)
    world.message_filters.pop()


def run_provoking_election():
    with SimulatedElection(seed=0, server_count=5, grace_s=GRACE_S) as election:
        world = election.world
        election.wait_until_open()
        world.hosts[0].clock_offset_s = 70
        run_without_statements(world, 100)
        world.run_for(5)
        world.hosts[0].clock_offset_s = 0
        election.schedule_close(10)
        world.run_for(5)
        start_outage(election, "partition")
        world.run_for(100)
        end_outage(election)
        world.run_for(GRACE_S - 10)
        run_without_statements(world, 25)
        finish_election(election, timeout_s=120)


def test_scenario_passes_without_a_planted_bug():
    run_provoking_election()


def test_server_that_is_live_before_it_applies_the_end_of_the_grace_is_no_violation():
    with SimulatedElection(seed=0, server_count=5, grace_s=GRACE_S) as election:
        world = election.world
        election.wait_until_open()
        host = next(item for item in world.hosts if item.index != election.find_leader())
        election.schedule_close(5)
        world.isolate_servers([host.index])
        world.run_for(GRACE_S + 30)
        end_outage(election)
        # A server is live once it has stored the entries, which can precede their application.
        with patch.object(Replica, "is_live", True):
            assert not host.program.clock.has_grace_expired()
            election.time.take_sample()
        finish_election(election)


@pytest.mark.parametrize(
    ("plant_bug", "expected_violation"),
    [
        (count_downtime_as_live_time, "grace: the ticks exceed the live time"),
        (date_ticks_by_the_fastest_clock, "outages: no server was live at the tick"),
        (forget_withheld_ticks, "outages: a quorum was live"),
        (state_only_uncertain_ticks, "outages: a quorum was live"),
        (omit_outages_from_the_certificate, "outages: the certificate omits the outage"),
        (certify_an_early_end, "grace: a server admitted at .* after the latest end"),
        (admit_until_the_ticks_end_the_grace, "grace: servers .* admitted after their grace"),
    ],
)
def test_planted_bug_is_caught(monkeypatch, plant_bug, expected_violation):
    plant_bug(monkeypatch)
    with pytest.raises(ViolationError, match=expected_violation):
        run_provoking_election()
