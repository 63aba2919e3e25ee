"""13 motions and up to 7 of 26 candidates, on real processes."""

import asyncio
import csv
import json
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import format_code
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.questions import draw_answers, read_questions
from tests.end_to_end.commands import run_ruvera

QUESTIONS_PATH = Path(__file__).parents[2] / "examples/reference-questions.csv"
QUESTIONS = read_questions(QUESTIONS_PATH)
VOTING_PERIOD_S = 60


def count_plainly(ballots):
    return [
        [sum(option in ballot[index] for ballot in ballots) for option in range(option_count)]
        for index, option_count in enumerate([3] * 13 + [26])
    ]


async def test_ballots_of_the_command_are_counted_exactly_verified_and_certified(tmp_path):
    def run_vote(voter_index, is_prompted):
        labels = [
            [question.options[option] for option in answer]
            for question, answer in zip(QUESTIONS, ballots[voter_index], strict=True)
        ]
        options = ["--code", format_code(cluster.get_credential(voter_index))]
        lines = [label for answer in labels for label in answer] + [""] * (len(labels[-1]) < 7)
        for number, answer in enumerate([] if is_prompted else labels, 1):
            options += [f"--answer={number}={label}" for label in answer or [""]]
        command = [sys.executable, "-m", "ruvera", "vote", "--election=election", "--state=state"]
        stdin = "\n".join([*lines, "cast\n"])
        return subprocess.run(
            [*command, *options],
            cwd=tmp_path,
            input=stdin,
            capture_output=True,
            text=True,
            check=True,
        )

    def cast_with_library(voter_index):
        credential = cluster.get_credential(voter_index)
        client = VoterClient(cluster.manifest, None, credential, MemoryStateStore())
        return client.cast(ballots[voter_index])

    # Exactly ten voters, so that no set forms without the slowest.
    ballots = [draw_answers(QUESTIONS, Random(index)) for index in range(10)]
    async with LocalCluster(tmp_path, 3, 10, questions=QUESTIONS) as cluster:
        await cluster.start(time.time(), time.time() + VOTING_PERIOD_S, 15)
        await cluster.wait_until_open()
        prompted, scripted, *results = await asyncio.gather(
            asyncio.to_thread(run_vote, 0, True),
            asyncio.to_thread(run_vote, 1, False),
            *map(cast_with_library, range(2, 10)),
        )
        assert all(result.receipt for result in results)
        assert all("Your ballot is saved." in item.stdout for item in (prompted, scripted))
        assert prompted.stderr.count("Your ballot:") == 1 and "Candidate" not in scripted.stderr
        async with Monitor(cluster.manifest) as monitor:
            await monitor.wait_for_results(180)
        assert "14. Who should be elected?" in run_ruvera(tmp_path, "status --election election")
        result = json.loads(run_ruvera(tmp_path, "result --election election --json"))
        run_ruvera(tmp_path, "export --election election --output record")
    assert [question["counts"] for question in result["questions"]] == count_plainly(ballots)
    output = run_ruvera(tmp_path, "verify record")
    assert all(question["outcome"]["summary"] in output for question in result["questions"])
    run_ruvera(tmp_path, "certificate record --output certificate")
    certificate = json.loads((tmp_path / "certificate/certificate.json").read_text())
    assert certificate["result"]["questions"] == result["questions"]
    page = (tmp_path / "certificate/certificate.html").read_text()
    assert page.count('class="outcome"') == 14 and page.count('<th scope="row">') == 65
    signature_block = page.partition('<section class="attestation">')[2]
    assert all(
        text in signature_block for text in ("motion 1", result["manifest_digest"], "Auditor")
    )


def test_simulation_writes_the_counts_of_each_question(tmp_path):
    option = f"--questions {QUESTIONS_PATH}"
    run_ruvera(
        tmp_path, f"trace --voters 20 --dropouts 0 --repeaters 0 {option} --output trace.csv"
    )
    arguments = "simulate --servers 3 --trace trace.csv --output run"
    assert "without --questions" in run_ruvera(tmp_path, arguments, expected_exit_code=1)
    run_ruvera(tmp_path, f"{arguments} {option}")
    with (tmp_path / "trace.csv").open() as file:
        ballots = [
            [
                [int(item) for item in answer.split("+") if item]
                for answer in row["choice"].split("|")
            ]
            for row in csv.DictReader(file)
        ]
    assert json.loads((tmp_path / "run/results.json").read_text()) == [
        {"server": index, "counts": count_plainly(ballots)} for index in range(3)
    ]
