"""Benchmarks that use internal interfaces still run. No test here checks a time."""

import asyncio
import json
import re
import subprocess
import sys
from statistics import fmean
from types import SimpleNamespace

import pytest

from benchmarks import api_readers
from tests.end_to_end.commands import run_ruvera
from tests.end_to_end.harness import REPOSITORY_ROOT
from tests.simulation.harness.scenarios import MissedConditionError


def run_module(*arguments):
    result = subprocess.run(
        [sys.executable, "-m", *arguments],
        cwd=REPOSITORY_ROOT,
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("ballot_cost --servers 5 --ballot eight-options --roll-size 400 --repeats 1", "attester"),
        ("closing --servers 5", "CPU of a server"),
        ("connection_cost --count 10", "segments"),
        ("crypto_primitives", "verify_inclusion"),
        ("ledger_catch_up --subtotals 20 --repeats 1", "no peer in its region"),
        ("ledger_messages --servers 5 --rate 20 --seeds 1", "no-longer-fetch-delay seed 0"),
        ("ledger_trust --servers 5 --duration-s 1", "signed votes"),
        ("roster_model --duration-s 3", "medium, no wait for the opening"),
        ("state_machine --servers 5 --subtotals 20 --repeats 1", "truncation"),
    ],
)
def test_benchmark_prints_its_last_figure(command, expected):
    assert expected in run_module(*f"benchmarks.{command}".split())


def test_virtual_overload_counts_exactly(tmp_path):
    trace_path = tmp_path / "trace.csv"
    run_ruvera(tmp_path, f"trace --voters 50 --dropouts 0 --output {trace_path.name}")
    output = run_module("benchmarks.virtual_overload", trace_path, "--servers", "4")
    assert "The count is exact." in output


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=MissedConditionError, reason="K600: 6.5 a second around an election"
)
def test_twice_the_capacity_for_two_minutes_keeps_the_goodput_and_counts_everybody(tmp_path):
    """K600, in virtual time with the listener's limits and the default grace, into the close.

    These servers carry about 24 casts a second, and 6 to 20 under this load.
    """
    steps = "--step 700:30 --step 2760:120 --dropouts 0 --repeaters 0 --leavers 0.25"
    run_ruvera(tmp_path, f"trace {steps} --seed 1 --output trace.csv")
    options = "--servers 5 --slowdown 20 --window-s 30 --close-s 151"
    output = run_module("benchmarks.virtual_overload", tmp_path / "trace.csv", *options.split())
    goodputs = [float(text) for text in re.findall(r"([0-9.]+) counted/s", output)]
    assert re.search(r"uncounted: 0 of \d+ who stayed, 0 of \d+ who left", output), output
    assert "The count is exact." in output
    assert goodputs[4] > 24 / 2, output  # A collapse would last until the load ends.
    if not (min(goodputs[1:5]) > 24 / 3 and fmean(goodputs[1:5]) > 24 / 2):
        raise MissedConditionError(f"the goodputs are {goodputs[1:5]} a second")


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=MissedConditionError, reason="K860: exclusive deposits keep the lag"
)
def test_goodput_returns_after_a_lost_quorum_during_an_overload(tmp_path):
    """These servers carry about 35 casts a second. Two of the five are cut off for 30 s."""
    steps = "--step 1000:30 --step 2750:150 --dropouts 0 --repeaters 0"
    run_ruvera(tmp_path, f"trace {steps} --seed 1 --output trace.csv")
    options = "--servers 5 --slowdown 15 --window-s 30 --cut-region-s 60 --stop-s 150"
    output = run_module("benchmarks.virtual_overload", tmp_path / "trace.csv", *options.split())
    goodputs = [float(text) for text in re.findall(r"([0-9.]+) counted/s", output)]
    assert goodputs[1] > 35 / 2, output
    if goodputs[4] < 35 / 2:
        raise MissedConditionError(f"the goodput is {goodputs[4]} a second after the outage")


def test_virtual_latency_serves_every_device(tmp_path):
    trace_path = tmp_path / "trace.csv"
    run_ruvera(tmp_path, f"trace --voters 50 --dropouts 0 --output {trace_path.name}")
    output = run_module(
        "benchmarks.virtual_latency", trace_path, "--servers", "4", "--window-s", "0", "10"
    )
    summary = json.loads(output)
    assert (summary["devices"], summary["uncounted"]) == (50, 0)


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_virtual_latency_serves_every_device_through_a_fault(tmp_path, fault):
    run_ruvera(tmp_path, "trace --step 1200:6 --dropouts 0 --output trace.csv")
    options = f"--servers 8 --fault {fault} --fault-s 2 --leader-region 0 --loss-share 0.01"
    output = run_module("benchmarks.virtual_latency", tmp_path / "trace.csv", *options.split())
    summary = json.loads(output)
    assert summary["devices"] > 100
    assert summary["uncounted"] == 0
    assert summary["before_fault_s"] and summary["during_fault_s"]


def test_readers_benchmark_finishes_the_voters_whom_it_does_not_measure(monkeypatch):
    choices = []

    async def cast(choice):
        # The unmeasured voters finish only after every measured one.
        for _ in range(1000 if len(choices) >= 10 else 0):
            await asyncio.sleep(0)
        choices.append(choice)
        return SimpleNamespace(receipt=True)

    monkeypatch.setattr(api_readers, "VoterClient", lambda *_, **__: SimpleNamespace(cast=cast))
    latencies_s = asyncio.run(api_readers.cast_ballots(None, None, range(60), 1000))
    assert (len(latencies_s), len(choices)) == (10, 60)
