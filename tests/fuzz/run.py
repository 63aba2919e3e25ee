"""Run one fuzz target under memory and time limits: python -m tests.fuzz.run TARGET"""

import logging
import resource
import signal
from contextlib import closing
from random import Random

import click

from tests.fuzz.targets import TARGETS

MEMORY_LIMIT_BYTES = 512 * 2**20
# CPU time, so that a busy machine cannot fail the run. The first input includes the set-up.
INPUT_TIME_LIMIT_S = 10


def raise_timeout(*_arguments: object) -> None:
    raise SystemExit(f"one input used more than {INPUT_TIME_LIMIT_S} s of CPU time")


@click.command()
@click.argument("target", type=click.Choice(list(TARGETS)))
@click.option("--inputs", "input_count", default=1000, show_default=True)
@click.option("--seed", default=0, show_default=True)
def run_target(target: str, input_count: int, seed: int) -> None:
    """Exit with a traceback at the first input that raises an undocumented exception."""
    logging.disable()
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))
    signal.signal(signal.SIGPROF, raise_timeout)
    with closing(TARGETS[target](Random(seed))) as inputs:
        for index in range(input_count):
            signal.setitimer(signal.ITIMER_PROF, INPUT_TIME_LIMIT_S)
            try:
                next(inputs)
            except BaseException:
                click.echo(f"{target} failed at input {index} of seed {seed}", err=True)
                raise
    click.echo(f"{target} processed {input_count} inputs")


if __name__ == "__main__":
    run_target()
