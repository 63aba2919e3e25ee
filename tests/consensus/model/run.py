"""Long runs of the model checker. docs/testing.md has the commands."""

import argparse
from collections import Counter
from functools import partial
from itertools import count
from multiprocessing import Pool
from time import process_time

from ruvera.consensus import safety
from tests.consensus.model.counterexamples import (
    find_counterexample,
    minimize_steps,
    read_counterexamples,
    replay_steps,
    write_counterexamples,
)
from tests.consensus.model.exhaustive_search import LONG_BOUNDS, SHORT_BOUNDS, count_states
from tests.consensus.model.mutants import list_mutant_names, load_mutant
from tests.consensus.model.promises import OTHER_PROMISES, prevents_progress
from tests.consensus.model.random_search import SCENARIOS, Adversary
from tests.consensus.model.scenario import parse_scenario


def search_randomly(scenario, first_seed, duration_s):
    totals, deadline_s = Counter(), process_time() + duration_s
    for seed in count(first_seed):
        adversary = Adversary(safety, scenario, seed)
        if error := adversary.find_violation():
            steps = minimize_steps(safety, scenario, adversary.steps)
            raise AssertionError("\n".join(map(str, [f"{scenario}, seed {seed}: {error}", *steps])))
        totals += Counter(schedules=1) + adversary.cluster.count_events()
        if process_time() > deadline_s:
            return f"{scenario}: {dict(totals)}"


def search_exhaustively(bounds):
    start_s = process_time()
    return f"{bounds}: {count_states(safety, bounds)} states in {process_time() - start_s:.0f} s"


def update_counterexamples(pool, duration_s):
    """Keep the stored schedules that still apply, and search for the missing ones."""
    names = [name for name in list_mutant_names() if name not in OTHER_PROMISES]
    counterexamples = {
        name: item
        for name, item in read_counterexamples().items()
        if name in names and replay_steps(load_mutant(name), item.scenario, item.steps)
    }
    names = [
        name
        for name in names
        if name not in counterexamples and not prevents_progress(load_mutant(name))
    ]
    results = pool.imap(partial(find_counterexample, duration_s=duration_s), names)
    for name, result in zip(names, results, strict=True):
        print(f"{name}: {result.origin if result else 'no counterexample'}", flush=True)
        if result:
            counterexamples[name] = result
    write_counterexamples(counterexamples)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("search", choices=("random", "exhaustive", "mutants"))
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=60, help="for each scenario or mutant")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--scenarios", nargs="+", default=SCENARIOS, metavar="FAULT_MODEL:N:F")
    arguments = parser.parse_args()
    with Pool(arguments.processes) as pool:
        if arguments.search == "mutants":
            update_counterexamples(pool, arguments.seconds)
            return
        if arguments.search == "random":
            search = partial(
                search_randomly, first_seed=arguments.first_seed, duration_s=arguments.seconds
            )
            lines = pool.imap_unordered(search, map(parse_scenario, arguments.scenarios))
        else:
            lines = pool.imap_unordered(search_exhaustively, LONG_BOUNDS + SHORT_BOUNDS)
        for line in lines:
            print(line, flush=True)


if __name__ == "__main__":
    main()
