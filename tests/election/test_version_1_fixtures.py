"""Files written by format version 1 must stay readable. Never regenerate the fixtures."""

from pathlib import Path
from typing import get_args

import msgspec
import pytest

from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.entries import Version1Entry, decode_entry, encode_entry
from ruvera.election.manifest import load_manifest
from ruvera.election.receipt import decode_receipt, verify_receipt
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "version-1"


def read_ledger():
    data = (FIXTURE_DIRECTORY / "ledger.jsonl").read_bytes()
    return msgspec.json.Decoder(tuple[bytes, bytes]).decode_lines(data)


def test_every_entry_type_keeps_its_encoding():
    payloads = [payload for payload, _ in read_ledger()]
    decoded = [decode_entry(payload) for payload in payloads]
    assert {type(entry) for entry in decoded} == set(get_args(Version1Entry))
    assert [encode_entry(entry, 1) for entry in decoded] == payloads


def test_ledger_replays_to_the_same_verdicts_and_counts():
    machine = ElectionMachine(load_manifest(FIXTURE_DIRECTORY))
    for payload, verdict in read_ledger():
        assert machine.append(payload) == verdict
    machine.commit(machine.size)
    assert machine.committed.counts == (9, 12, 6)


def test_receipt_verifies_and_covers_the_ledger():
    receipt = decode_receipt((FIXTURE_DIRECTORY / "receipt.json").read_bytes())
    assert verify_receipt(load_manifest(FIXTURE_DIRECTORY), receipt).ballot_count == 12
    tree = MerkleTree(hash_ledger_leaf(payload, verdict) for payload, verdict in read_ledger())
    assert tree.get_root(tree.size) == receipt.entry.checkpoint.root


def test_unknown_entry_version_is_named():
    payload, _ = read_ledger()[0]
    with pytest.raises(
        VerificationError, match="unsupported ledger entry version 5; expected 1 to 4"
    ):
        decode_entry(b"\x05" + payload[1:])
