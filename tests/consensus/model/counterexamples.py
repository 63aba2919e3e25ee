"""Finds, minimizes, stores and replays the schedules in which mutants break finality."""

from itertools import count
from pathlib import Path
from time import process_time
from typing import NamedTuple

from tests.consensus.model.cluster import Cluster, Step, ViolationError, parse_step
from tests.consensus.model.mutants import load_mutant
from tests.consensus.model.random_search import Adversary
from tests.consensus.model.scenario import Scenario, parse_scenario

_PATH = Path(__file__).with_name("counterexamples.txt")
_SEARCH_SCENARIOS = (
    *("cold:3:0", "cold:4:0", "cold:5:1", "cold:6:1"),
    *("empty:3:0", "close:3:0"),
)


class Counterexample(NamedTuple):
    scenario: Scenario
    origin: str
    steps: list[Step]


def replay_steps(rules, scenario, steps):
    """Return the ViolationError that `steps` cause, or None."""
    cluster = Cluster(rules, scenario)
    try:
        for step in steps:
            cluster.apply_step(step)
    except ViolationError as error:
        return error
    return None


def find_counterexample(mutant_name, duration_s):
    """Return a minimized counterexample, or None after `duration_s` of CPU time."""
    rules, deadline_s = load_mutant(mutant_name), process_time() + duration_s
    for seed in count():
        for scenario in map(parse_scenario, _SEARCH_SCENARIOS):
            adversary = Adversary(rules, scenario, seed)
            if adversary.find_violation():
                steps = minimize_steps(rules, scenario, adversary.steps)
                return Counterexample(scenario, "found by search", steps)
        if process_time() > deadline_s:
            return None


def minimize_steps(rules, scenario, steps):
    """Remove single messages while the violation remains, and then merge equal neighbors."""
    steps = [step._replace(process_names=(name,)) for step in steps for name in step.process_names]
    previous_count = None
    while len(steps) != previous_count:
        previous_count = len(steps)
        for index in reversed(range(len(steps))):
            if replay_steps(rules, scenario, steps[:index] + steps[index + 1 :]):
                del steps[index]
    merged_steps = []
    for step in steps:
        if merged_steps and merged_steps[-1][:2] == step[:2]:
            step = step._replace(process_names=merged_steps.pop().process_names + step[2])
        merged_steps.append(step)
    return merged_steps


def read_counterexamples():
    """Return the stored counterexamples by the name of their mutant."""
    counterexamples = {}
    for block in filter(None, _PATH.read_text().split("\n\n")):
        name, header, *lines = block.strip().splitlines()
        scenario, origin = header.split(", ")
        steps = [parse_step(line) for line in lines]
        counterexamples[name] = Counterexample(parse_scenario(scenario), origin, steps)
    return counterexamples


def write_counterexamples(counterexamples):
    blocks = [
        "\n".join([name, f"{item.scenario}, {item.origin}", *map(str, item.steps)])
        for name, item in sorted(counterexamples.items())
    ]
    _PATH.write_text("\n\n".join(blocks) + "\n")
