"""Runs the scenarios, the random attacks or the planted bugs with further seeds."""

import argparse
import logging
from collections import Counter

from tests.consensus.delegation.planted_bugs import PLANTED_BUGS, check_planted_bug
from tests.consensus.delegation.random_attacks import run_random_attacks
from tests.consensus.delegation.scenarios import SCENARIOS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("scenarios", "random", "planted-bugs"))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=10)
    arguments = parser.parse_args()
    logging.disable()
    totals = Counter()
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        print(f"seed {seed}: ", end="", flush=True)
        if arguments.mode == "planted-bugs":
            for name in PLANTED_BUGS:
                check_planted_bug(name, seed)
                totals["detected bugs"] += 1
        else:
            for run in SCENARIOS if arguments.mode == "scenarios" else [run_random_attacks]:
                totals += run(seed).event_counts
        print(f"passed, in total {dict(totals)}", flush=True)


if __name__ == "__main__":
    main()
