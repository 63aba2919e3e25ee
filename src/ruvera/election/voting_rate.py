"""The rate of casts that an election needs, since a ballot is only counted with nine others."""

# From this rate, no stop of steady traffic leaves a voter without a cluster. See
# benchmarks/lobby_sweep.py, which also measures the losses in bursty or slower traffic.
MIN_CASTS_PER_MINUTE = 20


def compute_max_voting_period_s(member_count: int) -> float:
    """Return the longest voting period in which `member_count` casts reach the minimum rate."""
    return 60 * member_count / MIN_CASTS_PER_MINUTE


def is_electorate_too_small(member_count: int, voting_period_s: float) -> bool:
    """Return whether even a full turnout, spread evenly, is below MIN_CASTS_PER_MINUTE."""
    return voting_period_s > compute_max_voting_period_s(member_count)
