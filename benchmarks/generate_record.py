"""Generates a large record with real ballots and proofs, as input for timing `ruvera verify`.

Usage: python -m benchmarks.generate_record --ballots 2000000 --servers 200 record
"""

from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import click

from ruvera.crypto.group import Point
from ruvera.election.credentials import Credential
from ruvera.election.entries import Subtotal
from ruvera.election.manifest import Manifest
from ruvera.election.parallel import get_core_count, map_in_processes
from ruvera.election.question import Answers
from ruvera.election.roll import Roll
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.questions import BALLOTS, count_answers, generate_answers
from tests.support.records import RecordWriter, commit_subtotal, create_evidence

CLUSTER_SIZE = 25
BALLOTS_PER_TASK = 20 * CLUSTER_SIZE


def create_clusters(
    manifest: Manifest,
    roll_path: Path,
    election_key: bytes,
    votes: list[tuple[Credential, Answers]],
) -> list[tuple[Subtotal, bytes]]:
    """Return the subtotal and evidence of each cluster in `votes`."""
    roll, key, rng = Roll.open(roll_path), Point.decode(election_key), Random(votes[0][0].secret)
    return [
        create_evidence(manifest, roll, key, votes[start : start + CLUSTER_SIZE], rng)
        for start in range(0, len(votes), CLUSTER_SIZE)
    ]


@click.command()
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--ballots", "ballot_count", default=100_000, help="A multiple of 25.")
@click.option("--servers", "server_count", default=200)
@click.option("--ballot", type=click.Choice(list(BALLOTS)), default="yes-no")
@click.option("--processes", "process_count", default=get_core_count())
def main(
    output_directory: Path,
    ballot_count: int,
    server_count: int,
    ballot: str,
    process_count: int,
) -> None:
    """Write a record to OUTPUT_DIRECTORY, and print the counts that it must verify to."""
    questions = BALLOTS[ballot]
    election = create_test_election(server_count, ballot_count, questions=questions)
    ledger = LedgerBuilder(election)
    ledger.open_election()
    votes = [(item, generate_answers(questions, ledger.rng)) for item in election.credentials]
    ledger.rng.shuffle(votes)
    starts = range(0, ballot_count, BALLOTS_PER_TASK)
    tasks = (votes[start : start + BALLOTS_PER_TASK] for start in starts)
    evidence_by_cluster = {}
    with TemporaryDirectory() as directory:
        election.write(Path(directory))
        election_key = ledger.state.election_key.encode()
        function = partial(create_clusters, election.manifest, Path(directory), election_key)
        for clusters in map_in_processes(function, tasks, process_count):
            for subtotal, evidence in clusters:
                commit_subtotal(ledger, subtotal, evidence)
                evidence_by_cluster[subtotal.cluster_id] = evidence
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, evidence_by_cluster).write_directory(output_directory)
    print("Expected counts:", count_answers(questions, [answers for _, answers in votes]))


if __name__ == "__main__":
    main()
