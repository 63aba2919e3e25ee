"""`verify_record` rejects each changed, dropped or duplicated item, and names it."""

import json
from base64 import b64decode, b64encode
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.files import encode_json_document
from ruvera.election.record import RECORD_FILES
from ruvera.election.record_lines import LedgerLine, restore_ledger_entry
from ruvera.errors import VerificationError
from ruvera.protocol.evidence import (
    decode_completion,
    decode_draft,
    decode_evidence,
    encode_evidence,
)
from ruvera.serialization import encode
from tests.audit.support import edit_lines, run_command

SUBTOTAL_INDEXES = (14, 16, 18)


def recompute_redundant_fields(lines):
    """Renumber and rehash `lines`, as a forger without server keys can."""
    for index, line in enumerate(lines):
        line["index"] = index
        line["leaf_hash"] = hash_ledger_leaf(*restore_ledger_entry(LedgerLine(**line))).hex()


def get_failure_message(record_path):
    with pytest.raises(VerificationError) as raised:
        verify_record(record_path)
    return str(raised.value)


@pytest.mark.parametrize("is_rehashed", [False, True])
@pytest.mark.parametrize(
    "field_name", ["ciphertexts", "voter_indexes", "commitment_digests", "draft_digest"]
)
def test_changed_subtotal(record_path, field_name, is_rehashed):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        subtotal = lines[16]["entry"]["subtotal"]
        subtotal[field_name] = lines[18]["entry"]["subtotal"][field_name]
        if is_rehashed:
            recompute_redundant_fields(lines)
    message = get_failure_message(record_path)
    assert f"ledger entry 16 (subtotal_committed of cluster {subtotal['cluster_id']})" in message
    assert field_name in message


@pytest.mark.parametrize("tail", [[], [39], [21, 21], [21, 0]])
def test_dropped_replaced_duplicated_or_overlapping_member(record_path, tail):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[16]["entry"]["subtotal"]["voter_indexes"][-1:] = tail
        recompute_redundant_fields(lines)
    message = get_failure_message(record_path)
    assert "ledger entry 16" in message and "voter_indexes" in message


@pytest.mark.parametrize("index", range(25))
@pytest.mark.parametrize(
    ("copy_count", "expected_fault"), [(0, "is missing"), (2, "is duplicated")]
)
def test_dropped_or_duplicated_ledger_line(record_path, index, copy_count, expected_fault):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[index : index + 1] = [lines[index]] * copy_count
    message = get_failure_message(record_path)
    assert message.startswith(f"ledger entry {index} ") and expected_fault in message


@pytest.mark.parametrize("index", SUBTOTAL_INDEXES)
@pytest.mark.parametrize("is_evidence_adjusted", [False, True])
@pytest.mark.parametrize(
    ("copy_count", "expected_fault"), [(0, "is missing"), (2, "is duplicated")]
)
def test_dropped_or_duplicated_subtotal_in_renumbered_ledger(
    record_path, index, is_evidence_adjusted, copy_count, expected_fault
):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        cluster_id = lines[index]["entry"]["subtotal"]["cluster_id"]
        lines[index : index + 1] = [dict(lines[index]) for _ in range(copy_count)]
        recompute_redundant_fields(lines)
    if is_evidence_adjusted:
        with edit_lines(record_path / "evidence.jsonl") as evidence_lines:
            position = SUBTOTAL_INDEXES.index(index)
            for line in evidence_lines[position + 1 :]:
                line["ledger_index"] += copy_count - 1
            evidence_lines[position : position + 1] = [
                {**evidence_lines[position], "ledger_index": index + offset}
                for offset in range(copy_count)
            ]
    message = get_failure_message(record_path)
    assert cluster_id in message and expected_fault in message


def test_rejected_subtotal_recorded_as_accepted(record_path):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[12]["verdict"]["rejection"] = None
        recompute_redundant_fields(lines)
    message = get_failure_message(record_path)
    assert "ledger entry 12" in message and "cluster_not_open" in message


@pytest.mark.parametrize(("index", "field_name"), [(4, "proof"), (23, "share"), (24, "share")])
def test_changed_key_or_decryption_proof(record_path, index, field_name):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[index]["entry"][field_name] = lines[index + 1]["entry"][field_name]
        recompute_redundant_fields(lines)
    assert get_failure_message(record_path).startswith(f"ledger entry {index} ")


@pytest.mark.parametrize(
    ("is_rehashed", "expected_text"),
    [(False, "ledger entry 16"), (True, "root in checkpoint.json")],
)
def test_change_that_obeys_the_rules(record_path, is_rehashed, expected_text):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[16]["entry"]["wall_time_s"] += 1
        if is_rehashed:
            recompute_redundant_fields(lines)
    assert expected_text in get_failure_message(record_path)


def test_swapped_field_names(record_path):
    with edit_lines(record_path / "ledger.jsonl") as lines:
        lines[0]["entry"] = {"leader": 1, "term": 0}
    assert get_failure_message(record_path).startswith("ledger entry 0 was changed")


@pytest.mark.parametrize("position", range(3))
@pytest.mark.parametrize(
    ("copy_count", "expected_fault"), [(0, "is missing"), (2, "is duplicated")]
)
def test_dropped_or_duplicated_evidence(record_path, position, copy_count, expected_fault):
    with edit_lines(record_path / "evidence.jsonl") as lines:
        lines[position : position + 1] = [lines[position]] * copy_count
    message = get_failure_message(record_path)
    assert message.startswith(f"evidence of ledger entry {SUBTOTAL_INDEXES[position]} ")
    assert expected_fault in message


@pytest.mark.parametrize("item_name", ["ballot of voter 13", "join of voter 13", "released sum"])
def test_changed_proof_in_evidence(record_path, item_name):
    with edit_lines(record_path / "evidence.jsonl") as lines:
        data = b64decode(lines[1]["evidence"])
        evidence = decode_evidence(data)
        draft = decode_draft(evidence.draft)
        proof = {
            "ballot of voter 13": draft.dealers[3].ballot.validity_proof,
            "join of voter 13": draft.headers[3].signature,
            "released sum": decode_completion(evidence.completion).opening,
        }[item_name]
        changed_proof = proof[:-1] + bytes([proof[-1] ^ 1])
        lines[1]["evidence"] = b64encode(data.replace(proof, changed_proof)).decode()
    message = get_failure_message(record_path)
    assert f"ledger entry 16 (cluster {lines[1]['cluster_id']})" in message
    assert item_name in message


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"counts": [12, 12, 10]}, "counts is (12, 12, 10), expected (12, 11, 11)"),
        ({"counts": [12, 11]}, "counts is (12, 11), expected (12, 11, 11)"),
        ({"counts": [12, 11, 11, 11]}, "counts is (12, 11, 11, 11)"),
        ({"questions": []}, "questions is ()"),
        ({"ballot_count": 35}, "ballot_count is 35, expected 34"),
        ({"options": ["Option 1", "Option 0", "Option 2"]}, "options is"),
        ({"outcome": {"decision": "tied", "winning_option": None, "summary": ""}}, "outcome is"),
        ({"version": 5}, "has version 5"),
    ],
)
def test_changed_result(record_path, changes, expected_text):
    path = record_path / "result.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    message = get_failure_message(record_path)
    assert message.startswith("result.json") and expected_text in message


def test_changed_count_of_a_question(record_path):
    path = record_path / "result.json"
    result = json.loads(path.read_text())
    result["questions"][0]["counts"] = [12, 12, 10]
    path.write_text(json.dumps(result))
    assert "count of option 1 ('Option 1') is 12" in get_failure_message(record_path)


def test_changed_roll_key(record_path):
    data = bytearray((record_path / "roll.bin").read_bytes())
    data[16 + 39 * 32] ^= 1
    (record_path / "roll.bin").write_bytes(data)
    assert "roll has a changed key among voters 32 to 39" in get_failure_message(record_path)


def test_changed_question(record_path):
    path = record_path / "manifest.json"
    path.write_text(path.read_text().replace("adopt", "reject"))
    assert get_failure_message(record_path).startswith("manifest.json")


def test_checkpoint_of_a_minority(record_path, record_writer):
    checkpoint = record_writer.ledger.create_checkpoint([0, 1])
    (record_path / "checkpoint.json").write_bytes(encode_json_document(checkpoint))
    assert "checkpoint.json is not signed by a quorum" in get_failure_message(record_path)


@pytest.mark.parametrize("file_name", RECORD_FILES)
def test_missing_file(record_path, file_name):
    (record_path / file_name).unlink()
    prefix = "no faulty item was found, but the " if file_name == "result.json" else ""
    assert get_failure_message(record_path) == f"{prefix}record is missing {file_name}"


@pytest.mark.parametrize("file_name", RECORD_FILES)
def test_random_corruption_raises_only_verification_errors(record_path, file_name):
    rng, path = Random(0), record_path / file_name
    original_data = path.read_bytes()
    for _ in range(40):
        data = bytearray(original_data)
        # Bit 6 never maps one JSON whitespace character to another.
        data[rng.randrange(len(data))] ^= 0x40
        path.write_bytes(data)
        assert get_failure_message(record_path)


def test_valid_evidence_without_the_committed_completion_digest(record_path):
    with edit_lines(record_path / "evidence.jsonl") as lines:
        evidence = decode_evidence(b64decode(lines[1]["evidence"]))
        completion = decode_completion(evidence.completion)
        completion = replace(completion, confirmations=completion.confirmations[::-1])
        data = encode_evidence(evidence.draft, encode(completion))
        lines[1]["evidence"] = b64encode(data).decode()
    message = get_failure_message(record_path)
    assert "ledger entry 16" in message and "digests in the ledger" in message


def test_error_quotes_no_control_character_of_a_file(record_path):
    path = record_path / "forged.json"
    path.write_text(json.dumps({"version": 1, "\x1b[2K\r\nThe receipt is valid": 1}))
    result = run_command("verify", record_path, "--receipt", path)
    assert result.exit_code == 1 and "The receipt is valid" in result.stderr
    assert result.stderr.rstrip("\n").isprintable()
