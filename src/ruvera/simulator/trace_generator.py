"""Seeded generation of open-loop, bursty traces."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from random import Random
from statistics import NormalDist

import msgspec

from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.election.question import Question
from ruvera.errors import InputError
from ruvera.simulator.questions import draw_answers
from ruvera.simulator.workload import (
    MAX_DURATION_S,
    MIN_SLOW_RTT_MS,
    Behavior,
    TraceChoice,
    TraceRow,
    format_choice,
)

_WEIGHTED_REGIONS = (0, 0, 0, 0, 1, 1, 1, 2, 2, 3)
_MEDIAN_RTT_MS = 70
_P99_RTT_MS = 500
_RTT_SIGMA = math.log(_P99_RTT_MS / _MEDIAN_RTT_MS) / NormalDist().inv_cdf(0.99)
# The rate of each second is log-normal: one second in 100 has about twice the mean rate.
_BURST_SIGMA = 0.33
_MALICIOUS_BEHAVIORS: tuple[Behavior, ...] = ("invalid_ballot", "bad_shares", "bad_partial_sum")
_MEAN_REPEAT_INTERVAL_S = 0.5
_MAX_SLOW_RTT_MS = 3000
_MIN_LEAVE_AFTER_S, _MAX_LEAVE_AFTER_S = 3, 60
_MEDIAN_READING_S = 15
# One member in 100 reads for over a minute.
_READING_SIGMA = 0.6


@dataclass(frozen=True, slots=True)
class RateStep:
    """A period in which `voter_count` distinct voters arrive."""

    voter_count: int
    duration_s: float


@dataclass(frozen=True, slots=True)
class TrafficProfile:
    """The mix of devices in a trace. Each share is a probability.

    `questions` replaces the one question with `option_count` options.
    """

    option_count: int = 2
    questions: Sequence[Question] = ()
    dropout_share: float = 0.03
    return_share: float = 0.3
    max_return_delay_s: float = 10.0
    malicious_share: float = 0.0
    repeat_share: float = 0.0005
    repeat_count: int = 20
    slow_share: float = 0.0
    leave_share: float = 0.0
    is_cold: bool = False


def parse_rate_step(text: str) -> RateStep:
    """Parse `RATE:SECONDS`, where RATE is in voters a minute."""
    try:
        rate_per_minute, duration_s = map(float, text.split(":"))
        if rate_per_minute >= 0 and duration_s > 0:
            return RateStep(round(rate_per_minute * duration_s / 60), duration_s)
    except (ValueError, OverflowError):
        pass
    raise InputError(f"--step must be RATE:SECONDS with RATE >= 0 and SECONDS > 0, not {text!r}")


def generate_trace(
    steps: Sequence[RateStep], profile: TrafficProfile, rng: Random, roll_size: int | None = None
) -> list[TraceRow]:
    """Return rows in order of arrival, for voters sampled from a roll of `roll_size`."""
    voter_count = sum(step.voter_count for step in steps)
    end_s = sum(step.duration_s for step in steps)
    roll_size = roll_size or voter_count
    if not 0 < voter_count <= roll_size <= MAX_ROLL_SIZE:
        raise InputError(
            f"expected 0 < voters <= roll size <= {MAX_ROLL_SIZE}, "
            f"found {voter_count} voters and a roll size of {roll_size}"
        )
    if not end_s <= MAX_DURATION_S:
        raise InputError(f"the trace lasts {end_s:.0f} s; the limit is {MAX_DURATION_S} s")
    voter_indexes = rng.sample(range(roll_size), voter_count)
    rows = []
    for arrival_s, voter_index in zip(_generate_arrivals(steps, rng), voter_indexes, strict=True):
        row = generate_row(arrival_s, voter_index, profile, rng)
        rows.append(row)
        if rng.random() < profile.repeat_share:
            rows.extend(_generate_repeats(row, end_s, profile, rng))
    rows.sort(key=lambda row: row.arrival_s)
    # Drawn last, so that a seed gives the same devices with cold and with open connections.
    reading_rows = [_add_reading_time(row, rng) for row in rows]
    rows = rows if profile.is_cold else reading_rows
    return [_add_departure(row, profile, rng) for row in rows] if profile.leave_share else rows


def generate_row(
    arrival_s: float, voter_index: int, profile: TrafficProfile, rng: Random
) -> TraceRow:
    """Draw one device's region, choice, round trip, dropout and behavior."""
    vanish_at = return_after_s = None
    if rng.random() < profile.dropout_share:
        vanish_at = round(rng.random(), 3)
        if rng.random() < profile.return_share:
            return_after_s = round(rng.uniform(0.1, 1) * profile.max_return_delay_s, 2)
    is_malicious = rng.random() < profile.malicious_share
    return TraceRow(
        arrival_s=round(arrival_s, 4),
        voter_index=voter_index,
        region=rng.choice(_WEIGHTED_REGIONS),
        choice=_draw_choice(profile, rng),
        rtt_ms=_draw_rtt_ms(profile, rng),
        vanish_at=vanish_at,
        return_after_s=return_after_s,
        behavior=rng.choice(_MALICIOUS_BEHAVIORS) if is_malicious else "honest",
    )


def _draw_choice(profile: TrafficProfile, rng: Random) -> TraceChoice:
    if profile.questions:
        return format_choice(draw_answers(profile.questions, rng))
    # Unequal shares make a tally with swapped options differ from the expected one.
    return int(rng.random() ** 0.75 * profile.option_count)


def _draw_rtt_ms(profile: TrafficProfile, rng: Random) -> int:
    if profile.slow_share and rng.random() < profile.slow_share:
        return rng.randint(MIN_SLOW_RTT_MS, _MAX_SLOW_RTT_MS)
    return round(_MEDIAN_RTT_MS * math.exp(rng.gauss(0, _RTT_SIGMA)))


def _add_reading_time(row: TraceRow, rng: Random) -> TraceRow:
    reading_s = _MEDIAN_READING_S * rng.lognormvariate(0, _READING_SIGMA)
    return msgspec.structs.replace(row, reading_s=round(reading_s, 2))


def _add_departure(row: TraceRow, profile: TrafficProfile, rng: Random) -> TraceRow:
    if rng.random() >= profile.leave_share:
        return row
    # Log-uniform, so that half of these members leave within 13 s.
    leave_after_s = _MIN_LEAVE_AFTER_S * (_MAX_LEAVE_AFTER_S / _MIN_LEAVE_AFTER_S) ** rng.random()
    return msgspec.structs.replace(row, leave_after_s=round(leave_after_s, 2))


def _generate_arrivals(steps: Sequence[RateStep], rng: Random) -> Iterator[float]:
    start_s = 0.0
    for step in steps:
        interval_count = max(1, round(step.duration_s))
        interval_s = step.duration_s / interval_count
        weights = [rng.lognormvariate(0, _BURST_SIGMA) for _ in range(interval_count)]
        for interval_index in rng.choices(range(interval_count), weights, k=step.voter_count):
            yield start_s + (interval_index + rng.random()) * interval_s
        start_s += step.duration_s


def _generate_repeats(
    first_row: TraceRow, end_s: float, profile: TrafficProfile, rng: Random
) -> Iterator[TraceRow]:
    arrival_s = first_row.arrival_s
    for _ in range(profile.repeat_count):
        arrival_s = min(end_s, arrival_s + rng.expovariate(1 / _MEAN_REPEAT_INTERVAL_S))
        row = generate_row(arrival_s, first_row.voter_index, profile, rng)
        yield msgspec.structs.replace(row, region=first_row.region)
