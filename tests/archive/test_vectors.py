"""The archive must decide as the code of release 0.5.0 did. `capture_vectors` stored that."""

import json
import lzma
from functools import cache
from pathlib import Path

import msgspec

from ruvera.archive.entries import build_ledger_line, decode_entry, restore_ledger_entry
from ruvera.archive.manifest import decode_manifest
from ruvera.archive.record import open_verified_record
from ruvera.archive.result import build_stored_result, convert_result
from ruvera.archive.rules import judge_entry
from ruvera.archive.state import ArchivedState
from ruvera.election.entries import decode_verdict
from ruvera.errors import VerificationError


@cache
def load_vectors():
    path = Path(__file__).with_name("vectors.msgpack.xz")
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))


def convert_to_json(value):
    return json.loads(msgspec.json.encode(value))


def replay_log(manifest_data, log):
    state = ArchivedState(decode_manifest(manifest_data))
    for index, (payload, expected_verdict) in enumerate(log):
        entry, version = decode_entry(payload), int.from_bytes(payload[:1])
        verdict = judge_entry(state, entry, version)
        assert verdict == decode_verdict(expected_verdict), (index, entry)
        state.apply_entry(entry, verdict, version)
        line = build_ledger_line(index, payload, expected_verdict)
        assert restore_ledger_entry(line) == (payload, expected_verdict)
    return state


def test_every_entry_gets_its_recorded_verdict():
    assert sum(replay_log(*ledger).size for ledger in load_vectors()["ledgers"]) > 9000


def test_ledger_with_every_entry_type_of_version_1_keeps_its_verdicts_and_counts():
    directory = Path(__file__).parents[1] / "fixtures" / "version-1"
    log = msgspec.json.Decoder(tuple[bytes, bytes]).decode_lines(
        (directory / "ledger.jsonl").read_bytes()
    )
    assert replay_log((directory / "manifest.json").read_bytes(), log).counts == (9, 12, 6)


def test_exactly_the_forged_records_are_rejected(tmp_path):
    records = load_vectors()["records"]
    assert sum(certificate is None for _, certificate in records) >= 40
    for number, (files, expected_certificate) in enumerate(records):
        directory = tmp_path / str(number)
        directory.mkdir()
        for name, data in files.items():
            (directory / name).write_bytes(data)
        try:
            with open_verified_record(directory, None, None) as record:
                certificate = convert_to_json(record.report.certificate)
        except VerificationError as error:
            assert expected_certificate is None, (number, error)
            continue
        assert expected_certificate is not None, number
        expected = json.loads(expected_certificate)
        assert convert_to_json(record.stored_result) == expected["result"]
        for name in expected.keys() - {"version", "result", "rules", "majority_description"}:
            assert certificate[name] == expected[name], (number, name)


def test_every_rule_decides_and_words_the_result_as_before():
    for manifest_data, documents in load_vectors()["results"]:
        manifest = decode_manifest(manifest_data)
        for expected in map(json.loads, documents):
            arguments = (manifest, expected["counts"], manifest.roll_size)
            assert convert_to_json(build_stored_result(*arguments)) == expected
            [question] = convert_to_json(convert_result(*arguments))["questions"]
            assert question["outcome"].items() >= expected["outcome"].items()
            assert question["quorum_ballot_count"] == expected["quorum_ballot_count"]
