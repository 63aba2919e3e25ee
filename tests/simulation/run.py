"""Runs a range of seeds: `python -m tests.simulation.run --seed-count 100 --processes 4`.

The faults stay within what the product promises to tolerate: wiped or rolled-back disks within the
ledger's limit on stale servers, restored key directories and malicious servers within f together,
and large clock errors on a minority. In a recovery, every quorum keeps one honest disk with the
election key. A recovery after the result must yield that result again.
"""

import argparse
import json
import logging
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from ruvera.consensus import log
from tests.simulation.harness import (
    random_attacks,
    random_election,
    random_standing,
    random_trustee_attacks,
    sparse_election,
)
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.low_limits import lower_limits
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import check_mirror
from tests.simulation.harness.planted_bugs import PLANTED_BUGS
from tests.simulation.harness.planted_standing_bugs import PLANTED_STANDING_BUGS
from tests.simulation.harness.planted_trust_bugs import PLANTED_TRUST_BUGS
from tests.simulation.harness.tracing import enable_tracing
from tests.support.questions import BALLOTS

ALL_BUGS = PLANTED_BUGS | PLANTED_STANDING_BUGS | PLANTED_TRUST_BUGS
# The other seeds have malicious servers or duplicate processes.
HONEST_SEED_INTERVAL = 12
SCENARIOS = {
    "attacks": random_attacks,
    "honest": random_election,
    "sparse": sparse_election,
    "standing": random_standing,
    "trustees": random_trustee_attacks,
}
PROGRESS_INTERVAL = 100
# No seed reaches the product's snapshot interval, so every second block of seeds uses this one.
SHORT_SNAPSHOT_INTERVAL_ENTRIES = 4
SNAPSHOT_BLOCK_SEED_COUNT = 100


class SeedReport(NamedTuple):
    """The outcome of one seed. Equal runs have an equal `trace_checksum`."""

    seed: int
    failure: str | None
    trace_checksum: int
    statistics: Counter[str]


def run_seed(
    seed: int,
    planted_bug: str | None = None,
    is_traced: bool = False,
    scenario_name: str | None = None,
    ballot_name: str | None = None,
    has_mirror: bool = False,
    has_low_limits: bool = False,
) -> SeedReport:
    """Run the election of `seed`. Any exception, of the product or of a check, is a failure."""
    failure, start_s = None, time.process_time()
    scenario = SCENARIOS[scenario_name or ("attacks" if seed % HONEST_SEED_INTERVAL else "honest")]
    has_snapshots = seed // SNAPSHOT_BLOCK_SEED_COUNT % 2 == 1
    with (
        patch.object(log, "SNAPSHOT_INTERVAL_ENTRIES", SHORT_SNAPSHOT_INTERVAL_ENTRIES)
        if has_snapshots
        else nullcontext(),
        patch.object(SimulatedElection, "questions", BALLOTS.get(ballot_name, ())),
        lower_limits(seed) if has_low_limits else nullcontext(),
        ALL_BUGS[planted_bug]() if planted_bug else nullcontext(),
        scenario.create_election(seed) as election,
    ):
        if is_traced:
            enable_tracing(election)
        try:
            with check_mirror(election) if has_mirror else nullcontext():
                scenario.run_election(election)
        except Exception as error:
            failure = f"at {election.world.now_s:.2f} s: {type(error).__name__}: {error}"
            if is_traced:
                traceback.print_exc()
    statistics = _collect_statistics(election)
    statistics["cpu_ms"] = round(1000 * (time.process_time() - start_s))
    return SeedReport(seed, failure, election.world.trace_checksum, statistics)


def _collect_statistics(election: SimulatedElection) -> Counter[str]:
    statistics = Counter(
        seeds=1,
        virtual_s=round(election.world.now_s),
        messages=election.world.message_counts.total(),
    )
    statistics[f"servers.{len(election.world.hosts)}"] = 1
    statistics.update(f"fault.{name}" for name in election.fault_names)
    group = "attacked" if election.malicious_servers else "honest"
    for outcome, count in election.timely_voter_counts.items():
        statistics[f"timely_voters.{group}.{outcome}"] = count
        statistics[f"seeds_with.{group}.{outcome}"] = 1
    statistics["voters_at_risk_in_recovery"] = len(election.list_voters_at_risk())
    if isinstance(election, MaliciousElection):
        statistics["malicious_certificates"] = election.coalition.certified_round_count
    for device in election.devices:
        statistics[f"device.{device.result.reason if device.result else 'vanished'}"] += 1
    for _, entry, verdict in election.ledger.entries:
        suffix = verdict.rejection or ("dissolved" if verdict.is_dissolved else "accepted")
        statistics[f"entry.{type(entry).__name__}.{suffix}"] += 1
    for description, count in election.world.rejected_messages.items():
        statistics[f"rejected_message.{description.partition(':')[0]}"] += count
    return statistics


def main() -> int:
    """Print one line for each failing seed and then the totals. Return 1 if any seed failed."""
    parser = argparse.ArgumentParser(description="Run seeded elections under random faults.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--planted-bug", choices=ALL_BUGS, help="run with this bug patched in")
    parser.add_argument("--trace", action="store_true", help="log faults, entries and frames")
    parser.add_argument("--scenario", choices=SCENARIOS, help="run only this kind of election")
    parser.add_argument("--ballot", choices=BALLOTS, help="vote on this ballot in every seed")
    parser.add_argument("--mirror", action="store_true", help="add a mirror that crashes at random")
    parser.add_argument("--low-limits", action="store_true", help="lower the limits of deposits")
    options = parser.parse_args()
    if min(options.seed_count, options.processes) < 1:
        parser.error("--seed-count and --processes must be at least 1")
    logging.getLogger().addHandler(logging.NullHandler())
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    run = partial(
        run_seed,
        planted_bug=options.planted_bug,
        is_traced=options.trace,
        scenario_name=options.scenario,
        ballot_name=options.ballot,
        has_mirror=options.mirror,
        has_low_limits=options.low_limits,
    )
    totals: Counter[str] = Counter()
    failure_count = checksum = 0
    with ProcessPoolExecutor(options.processes) as executor:
        # One slow seed does not delay the others' failures.
        for future in as_completed([executor.submit(run, seed) for seed in seeds]):
            report = future.result()
            totals += report.statistics
            checksum ^= report.trace_checksum
            if report.failure is not None:
                failure_count += 1
                print(f"seed {report.seed} failed {report.failure}", flush=True)
            if totals["seeds"] % PROGRESS_INTERVAL == 0:
                print(f"{totals['seeds']} seeds have run", file=sys.stderr, flush=True)
    print(json.dumps(totals, sort_keys=True))
    print(f"{failure_count} of {len(seeds)} seeds failed; trace checksum {checksum:08x}")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
