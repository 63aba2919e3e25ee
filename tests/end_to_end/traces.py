"""Seeded traces for scenarios."""

from random import Random

from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_row, generate_trace
from ruvera.simulator.workload import TraceRow

NO_DROPOUTS = TrafficProfile(dropout_share=0)


def create_burst(voter_count: int) -> list[TraceRow]:
    """Return honest voters who all cast at the start."""
    rng = Random(voter_count)
    return [generate_row(0, voter_index, NO_DROPOUTS, rng) for voter_index in range(voter_count)]


def create_load(voter_count: int, duration_s: float, **profile_fields: float) -> list[TraceRow]:
    """Return bursty arrivals, by default with 3% dropouts."""
    profile = TrafficProfile(max_return_delay_s=2, **profile_fields)
    return generate_trace([RateStep(voter_count, duration_s)], profile, Random(voter_count))


def create_repeats(voter_index: int, device_count: int, duration_s: float) -> list[TraceRow]:
    """Return many devices of one voter, with differing choices."""
    rng = Random(device_count)
    return [
        generate_row(rng.uniform(0, duration_s), voter_index, NO_DROPOUTS, rng)
        for _ in range(device_count)
    ]
