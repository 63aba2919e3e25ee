"""A Monte Carlo model of the wait at peak, which compares roster policies over 600,000 casts.

A run in virtual time has only three clusters beyond its p99. This model has the lobbies, the
devices' round trips and the dropouts, and a constant for the servers. It has no retry and no
reserve. Run from the repository root: python -m benchmarks.roster_model
"""

from dataclasses import dataclass
from math import ceil, inf
from random import Random
from typing import NamedTuple

import click

from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from ruvera.simulator.workload import MIN_SLOW_RTT_MS

VOTER_RATE = 667
ROSTER_SIZE, THRESHOLD, CONFIRMATION_QUORUM = 20, 12, 16
# Of a ballot's eight frames, a device that vanishes has exchanged fewer than these before it joins,
# deals, confirms and releases.
JOIN_FRAMES, DEAL_FRAMES, CONFIRM_FRAMES, RELEASE_FRAMES, ALL_FRAMES = 1, 3, 5, 7, 8
DEAL_COMPUTE_TIME_S = 0.02
# The CPU time on the path, the evidence and the commit, as on 200 machines.
SERVER_TIME_S = 0.37


class Voter(NamedTuple):
    arrival_s: float
    round_trip_s: float
    region: int
    frame_count: int


class Steps(NamedTuple):
    """The parts of one cast's latency. The join takes one round trip of the device."""

    join_s: float
    lobby_s: float
    deal_s: float
    confirm_s: float
    release_s: float
    servers_s: float


@dataclass(frozen=True)
class Policy:
    """From `medium_s`, devices wait up to `medium_hold_s` for a roster with others like them."""

    base_timeout_s: float = 0.25
    opening_s: float = 0.27
    slow_s: float = 1.0
    slow_hold_s: float = 5.0
    is_hold_from_cast: bool = False
    slow_batch_size: int = ROSTER_SIZE
    server_time_s: float = SERVER_TIME_S
    medium_s: float = inf
    medium_hold_s: float = 0.3


POLICIES = {
    "current": Policy(),
    "timeout 0.4 s, slow from 1.5 s": Policy(base_timeout_s=0.4, slow_s=1.5),
    "slow from 1.5 s": Policy(slow_s=1.5),
    "slow from 0.8 s": Policy(slow_s=0.8),
    "slow from 0.6 s": Policy(slow_s=0.6),
    "slow hold 3 s": Policy(slow_hold_s=3),
    "slow hold from the cast": Policy(is_hold_from_cast=True),
    "slow from 0.7 s, hold from the cast": Policy(slow_s=0.7, is_hold_from_cast=True),
    "slow batches of 8": Policy(slow_batch_size=8),
    "no slow batches": Policy(slow_s=inf),
    "no server time": Policy(opening_s=0, server_time_s=0),
    "timeout 0.2 s": Policy(base_timeout_s=0.2),
    "no wait for the opening": Policy(opening_s=0),
    "medium from 0.3 s": Policy(medium_s=0.3),
    "medium, no wait for the opening": Policy(medium_s=0.3, opening_s=0),
}


def generate_voters(duration_s: int, slow_share: float) -> list[Voter]:
    """Return the voters of a trace who join, in the order in which their joins arrive."""
    steps = [RateStep(VOTER_RATE * duration_s, duration_s)]
    rows = generate_trace(steps, TrafficProfile(repeat_share=0, slow_share=slow_share), Random(1))
    voters = []
    for row in rows:
        frame_count = ALL_FRAMES if row.vanish_at is None else int(row.vanish_at * ALL_FRAMES)
        round_trip_s = row.rtt_ms / 1000
        voters.append(Voter(row.arrival_s + round_trip_s, round_trip_s, row.region, frame_count))
    return sorted(voter for voter in voters if voter.frame_count >= JOIN_FRAMES)


def compute_round_steps_s(policy: Policy, members: list[Voter]) -> tuple[float, ...]:
    """Return the durations of the Steps that follow the roster of `members`."""

    def get_reply_s(frame_count: int, rank: int) -> float:
        times_s = sorted(item.round_trip_s for item in members if item.frame_count >= frame_count)
        return times_s[:rank][-1]

    deal_s = max(policy.opening_s, get_reply_s(DEAL_FRAMES, len(members)) + DEAL_COMPUTE_TIME_S)
    for dropout in (item for item in members if item.frame_count < DEAL_FRAMES):
        timeout_s = policy.base_timeout_s + 1.5 * (dropout.round_trip_s + DEAL_COMPUTE_TIME_S)
        deal_s = max(deal_s, timeout_s, 2 * get_reply_s(DEAL_FRAMES, THRESHOLD))
    confirm_s = get_reply_s(CONFIRM_FRAMES, CONFIRMATION_QUORUM)
    return deal_s, confirm_s, get_reply_s(RELEASE_FRAMES, THRESHOLD), policy.server_time_s


def select_roster(policy: Policy, voters: list[Voter], now_s: float) -> list[Voter]:
    """Return the `voters` of one lobby who may be seated at `now_s`, the slowest class first."""
    slow = [item for item in voters if item.round_trip_s + DEAL_COMPUTE_TIME_S >= policy.slow_s]
    medium = [item for item in voters if item.round_trip_s >= policy.medium_s and item not in slow]
    fast = [item for item in voters if item not in slow and item not in medium]
    starts_s = (item.arrival_s - policy.is_hold_from_cast * item.round_trip_s for item in slow)
    if 0 < len(slow) < policy.slow_batch_size and now_s - min(starts_s) < policy.slow_hold_s:
        slow = []
    # More medium devices than the quorum can spare would delay the confirmations too.
    is_full = len(medium) >= ROSTER_SIZE - CONFIRMATION_QUORUM
    if medium and not is_full and now_s - medium[0].arrival_s < policy.medium_hold_s:
        medium = []
    return [*slow, *medium, *fast][:ROSTER_SIZE]


def compute_steps(policy: Policy, voters: list[Voter]) -> list[Steps]:
    """Return the steps of each connected voter, in ascending order of latency."""
    lobbies: list[list[Voter]] = [[], [], [], []]
    results = []
    for voter in voters:
        is_slow = voter.round_trip_s + DEAL_COMPUTE_TIME_S >= policy.slow_s
        lobby = lobbies[0 if is_slow else voter.region]
        lobby.append(voter)
        members = select_roster(policy, lobby, voter.arrival_s) if len(lobby) >= ROSTER_SIZE else []
        if len(members) == ROSTER_SIZE:
            lobby[:] = [item for item in lobby if item not in members]
            round_steps_s = compute_round_steps_s(policy, members)
            results += [
                Steps(item.round_trip_s, voter.arrival_s - item.arrival_s, *round_steps_s)
                for item in members
                if item.frame_count == ALL_FRAMES
            ]
    return sorted(results, key=sum)


@click.command(help=__doc__)
@click.option("--duration-s", default=900, show_default=True)
@click.option("--slow-share", default=0.0, help="Share of devices with a round trip of 1 to 3 s.")
def main(duration_s: int, slow_share: float) -> None:
    voters = generate_voters(duration_s, slow_share)
    step_columns = ";".join(f"slow_mean_{step}" for step in Steps._fields)
    click.echo(f"policy;mean_s;p50_s;p99_s;p999_s;slow_p50_s;{step_columns}")
    for name, policy in POLICIES.items():
        results = compute_steps(policy, voters)
        values_s = list(map(sum, results))
        slow_results = [item for item in results if 1000 * item.join_s >= MIN_SLOW_RTT_MS]
        slow_values_s = list(map(sum, slow_results)) or [0]
        figures_s = [
            sum(values_s) / len(values_s),
            *(values_s[ceil(len(values_s) * share) - 1] for share in (0.5, 0.99, 0.999)),
            slow_values_s[len(slow_values_s) // 2],
            *(sum(column) / len(column) for column in zip(*slow_results, strict=True)),
        ]
        click.echo(";".join([name, *(f"{value_s:.3f}" for value_s in figures_s)]))


if __name__ == "__main__":
    main()
