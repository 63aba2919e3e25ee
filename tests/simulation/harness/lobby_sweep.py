"""Seeded traffic patterns that end long before the close, on the production servers and client."""

from dataclasses import dataclass
from math import ceil, log1p
from random import Random
from typing import Literal

from tests.simulation.harness.final_checks import finish_election, wait_for_receipts_or_deposits
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.standing_election import StandingElection

SERVER_COUNT = 5
MEAN_GROUP_SIZE = 5
READING_S = 3.0
GRACE_S = 15


@dataclass(frozen=True)
class Pattern:
    """`rate` is in casts a minute. A vanishing voter leaves after a random protocol frame."""

    kind: Literal["poisson", "bursty", "burst", "four_bursts", "outage", "small_vote"]
    rate: float = 0
    vanishing_share: float = 0

    def __str__(self) -> str:
        rate = f"-{self.rate:g}" if self.rate else ""
        return f"{self.kind}{rate}{'-vanishing' if self.vanishing_share else ''}"


def generate_burst(rng: Random, voter_count: int, start_s: float = 0) -> list[float]:
    spread_s = rng.uniform(1, 3)
    return [start_s + rng.uniform(0, spread_s) for _ in range(voter_count)]


def generate_stream(rng: Random, rate: float, is_bursty: bool) -> list[float]:
    """Return traffic that stops after 40 to 80 casts. A bursty one has geometric groups."""
    times_s, now_s, voter_count = [], 0.0, rng.randint(40, 80)
    while len(times_s) < voter_count:
        now_s += rng.expovariate(rate / 60 / (MEAN_GROUP_SIZE if is_bursty else 1))
        group_size = ceil(rng.expovariate(-log1p(-1 / MEAN_GROUP_SIZE)))
        times_s += generate_burst(rng, group_size, now_s) if is_bursty else [now_s]
    return sorted(times_s)[:voter_count]


def generate_casts(pattern: Pattern, rng: Random, seed: int) -> list[float]:
    """Return the cast times of `pattern`. The seeds 0 to 120 give every size of a burst."""
    match pattern.kind:
        case "poisson" | "bursty":
            return generate_stream(rng, pattern.rate, pattern.kind == "bursty")
        case "burst":
            return generate_burst(rng, 10 + 37 * seed % 121)
        case "four_bursts":
            times_s, start_s = [], 0.0
            for _ in range(4):
                times_s += generate_burst(rng, rng.randint(40, 90), start_s)
                start_s += rng.uniform(12, 28)
            return times_s
        case "outage":
            return [rng.uniform(0, 15) for _ in range(rng.randint(22, 45))]
        case "small_vote":
            return [rng.uniform(0, 300) for _ in range(30)]


def run_pattern(pattern: Pattern, seed: int) -> list[float]:
    """Require that every connected voter is counted, and return how long each had to stay."""
    rng = Random(f"{pattern}/{seed}")
    with StandingElection(seed, SERVER_COUNT, grace_s=GRACE_S) as election:
        world = election.world
        election.wait_until_open()
        election.schedule_close(1500)  # Within 30 minutes of the close, the reserve is never spent.
        world.run_for(rng.uniform(0, 30))  # The root moves at any point of the traffic.
        times_s = generate_casts(pattern, rng, seed)
        for time_s in times_s:
            vanish_at = rng.randint(1, 7) / 8 if rng.random() < pattern.vanishing_share else None
            arrival_s = world.now_s + READING_S + time_s
            election.add_devices(1, reading_s=READING_S, arrival_s=arrival_s, vanish_at=vanish_at)
        if pattern.kind == "outage":
            start_outage(election, rng.choice(["kill", "pause", "partition", "power_loss"]))
            world.run_for(rng.uniform(20, 255))
            end_outage(election)
        start_s = world.now_s
        devices = [device for device in election.devices if device.row.vanish_at is None]
        wait_for_receipts_or_deposits(election, devices, max(times_s) + 30)
        stays_s = [
            (device.deposit_s or device.finish_s) - max(device.row.arrival_s, start_s)
            for device in devices
        ]
        assert not finish_election(election)
        return stays_s
