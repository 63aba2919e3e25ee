"""Traffic that stops long before the close. Times are virtual."""

import pytest

from tests.simulation.harness.lobby_sweep import Pattern, run_pattern


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "pattern",
    [
        *(Pattern("poisson", rate) for rate in (20, 60, 200)),
        Pattern("poisson", 200, vanishing_share=0.03),
        Pattern("bursty", 200),
        Pattern("outage"),
        Pattern("small_vote"),
    ],
    ids=str,
)
def test_no_voter_is_stranded_when_traffic_stops(pattern, seed):
    assert run_pattern(pattern, seed)


@pytest.mark.parametrize(
    ("kind", "seed"),
    [*(("burst", seed) for seed in range(6)), ("four_bursts", 0), ("four_bursts", 3)],
)
def test_every_burst_is_answered_within_five_seconds(kind, seed):
    assert max(run_pattern(Pattern(kind), seed)) < 5
