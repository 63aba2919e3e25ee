"""A pytest plugin that wrote vectors.msgpack.xz, with the code and the tests of commit e337e4e.

It collects the ledgers and the records that those tests build, forged ones included, and stores
that code's decision on each. In a checkout of that commit, with this file on the path:

    pytest -p capture_vectors tests/ledger tests/audit/test_{tampering,verify,certificate}.py
"""

import lzma
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import json, msgpack
from msgspec.structs import replace

from ruvera.audit.record_reader import RecordReader
from ruvera.audit.verify import verify_record
from ruvera.election import manifest as manifests
from ruvera.election.record import RECORD_FILES
from ruvera.election.result import build_result
from ruvera.errors import RuveraError
from ruvera.ledger.machine import ElectionMachine
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder

MAX_VECTOR_BYTES = 400_000
builders, records = [], {}


def pytest_configure():
    initialize_builder, initialize_reader = LedgerBuilder.__init__, RecordReader.__init__

    def collect_builder(builder, *arguments, **options):
        initialize_builder(builder, *arguments, **options)
        builders.append(builder)

    def collect_record(reader, root, exit_stack):
        if isinstance(root, Path):
            paths = [root / name for name in RECORD_FILES]
            files = {path.name: path.read_bytes() for path in paths if path.is_file()}
            if sum(map(len, files.values())) < MAX_VECTOR_BYTES:
                records[tuple(files.items())] = files
        initialize_reader(reader, root, exit_stack)

    LedgerBuilder.__init__, RecordReader.__init__ = collect_builder, collect_record


def judge_ledgers():
    ledgers = {(item.manifest, *(payload for payload, _ in item.log)): None for item in builders}
    for manifest, *payloads in ledgers:
        if sum(map(len, payloads)) < MAX_VECTOR_BYTES:
            machine = ElectionMachine(manifest)
            log = [(payload, machine.append(payload)) for payload in payloads]
            yield manifests.encode_manifest(manifest), log


def judge_records():
    for files in list(records.values()):
        with TemporaryDirectory() as directory:
            for name, data in files.items():
                Path(directory, name).write_bytes(data)
            try:
                report = verify_record(Path(directory), allows_lost_evidence=True)
                yield files, json.encode(report.certificate)
            except RuveraError:
                yield files, None


def decide_results():
    election = create_test_election(3, 40, option_count=3)
    fractions = [(manifests.MajorityRule.FRACTION, item) for item in ((1, 2), (3, 5), (1, 1))]
    majorities = [(item, None) for item in manifests.MajorityRule if item.name != "FRACTION"]
    for (majority, fraction), tie, is_of_all, version in product(
        majorities + fractions, manifests.TieRule, (False, True), (2, 3)
    ):
        if not is_of_all or (fraction and version == 3):
            rules = manifests.Rules(
                majority=majority,
                majority_fraction=fraction,
                tie=tie,
                is_of_all_members=is_of_all,
                blank_option=2,
                quorum_ballot_count=version - 2,
            )
            manifest = replace(election.manifest, version=version, rules=rules)
            tallies = [
                (0, 0, 0),
                (1, 0, 0),
                (10, 10, 1),
                (20, 10, 10),
                (30, 10, 0),
                (40, 0, 0),
                (5, 9, 20),
            ]
            results = [json.encode(build_result(manifest, counts)) for counts in tallies]
            yield manifests.encode_manifest(manifest), results


def pytest_sessionfinish():
    vectors = {"ledgers": judge_ledgers(), "records": judge_records(), "results": decide_results()}
    data = msgpack.encode({name: list(items) for name, items in vectors.items()})
    Path(__file__).with_name("vectors.msgpack.xz").write_bytes(lzma.compress(data, preset=9))
