"""Writes the static files with which the pages work after the servers stop."""

from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

import msgspec

from ruvera.api.turnout import build_turnout
from ruvera.audit.verify import VerifiedRecord
from ruvera.election.record import LEDGER_FILE
from ruvera.election.record_lines import LedgerLine, restore_ledger_entry

FINAL_DIRECTORY = "final"
# A look-up downloads about 150 KB, and 2,000,000 members need about 11,000 files.
VOTERS_PER_FILE = 256
ENTRIES_PER_FILE = 64


def write_final_data(record: VerifiedRecord, directory: Path) -> None:
    """Write the result and the receipts of a site's FINAL_DIRECTORY to `directory`."""
    for name, document in _generate_documents(record):
        path = directory / f"{name}.json"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(msgspec.json.encode(document))


def _generate_documents(record: VerifiedRecord) -> Iterator[tuple[str, object]]:
    yield "result", record.report.result
    yield "turnout", build_turnout(record.state)
    yield "checkpoint", record.reader.checkpoint
    all_voters = range(record.state.amendments.index_count)
    for number, start in enumerate(all_voters[::VOTERS_PER_FILE]):
        voters = all_voters[start : start + VOTERS_PER_FILE]
        yield f"voters/{number}", _describe_voters(record, voters)
    subtotal_indexes = set(record.state.subtotal_indexes)
    lines = record.reader.read_lines(LEDGER_FILE, LedgerLine)
    subtotal_lines = (line for line in lines if line.index in subtotal_indexes)
    for number, group in groupby(subtotal_lines, lambda line: line.index // ENTRIES_PER_FILE):
        yield f"entries/{number}", {line.index: _prove_entry(record, line) for line in group}


def _describe_voters(record: VerifiedRecord, voters: range) -> dict[str, object]:
    state, electorate = record.state, record.electorate
    keys = {
        voter: electorate.get_public_key(voter)
        for voter in filter(state.amendments.has_key, voters)
    }
    proof, grants = electorate.prove_keys(keys)
    items = [
        {"public_key": keys.get(voter, b""), "ledger_index": state.get_receipt_index(voter)}
        for voter in voters
    ]
    return {"voters": items, "proof": proof, "grants": grants}


def _prove_entry(record: VerifiedRecord, line: LedgerLine) -> dict[str, bytes]:
    payload, verdict = restore_ledger_entry(line)
    proof = record.tree.prove_inclusion(line.index, record.tree.size)
    return {"payload": payload, "verdict": verdict, "proof": proof}
