"""The adaptive limit on a gateway's voters."""

from itertools import count

from ruvera.node.gateway.concurrency_limit import MAX_LIMIT, MIN_LIMIT, ConcurrencyLimit


def get_capacity(limit: ConcurrencyLimit) -> int:
    return next(voter_count for voter_count in count() if not limit.admits_voter(voter_count))


def record_samples(
    limit: ConcurrencyLimit, sample_count: int, is_congested: bool, min_limit: int = MIN_LIMIT
) -> None:
    """Record samples of a gateway that serves as many of 200 voters as it admits."""
    for _ in range(sample_count):
        limit.record_sample(min(200, get_capacity(limit) - 1) or 1, is_congested, min_limit)


def test_short_congestion_does_not_lower_the_limit() -> None:
    limit = ConcurrencyLimit()
    for _ in range(10):
        record_samples(limit, 1, is_congested=False)
        record_samples(limit, 2, is_congested=True)
    assert get_capacity(limit) == MAX_LIMIT


def test_sustained_congestion_lowers_the_limit_below_the_voter_count() -> None:
    limit = ConcurrencyLimit()
    record_samples(limit, 3, is_congested=True)
    assert 150 < get_capacity(limit) < 200


def test_congestion_with_few_voters_does_not_lower_the_limit() -> None:
    limit = ConcurrencyLimit()
    for _ in range(100):
        limit.record_sample(MIN_LIMIT - 1, is_congested=True)
    assert get_capacity(limit) == MAX_LIMIT


def test_limit_stops_at_the_minimum_and_recovers_within_ten_seconds() -> None:
    limit = ConcurrencyLimit()
    record_samples(limit, 100, is_congested=True)
    assert get_capacity(limit) == MIN_LIMIT
    record_samples(limit, 50, is_congested=False)
    assert get_capacity(limit) == MAX_LIMIT


def test_limit_that_is_in_full_use_does_not_double_within_two_seconds() -> None:
    limit = ConcurrencyLimit()
    record_samples(limit, 100, is_congested=True)
    for _ in range(4):
        capacity = get_capacity(limit)
        for _ in range(10):
            limit.record_sample(get_capacity(limit), is_congested=False)
        assert capacity < get_capacity(limit) < 2 * capacity


def test_congested_former_leader_returns_to_the_usual_minimum() -> None:
    limit = ConcurrencyLimit()
    record_samples(limit, 100, is_congested=True, min_limit=1)
    assert get_capacity(limit) == 1
    record_samples(limit, 1, is_congested=True)
    assert get_capacity(limit) == MIN_LIMIT
