"""Writes the static files with which the pages work after the servers stop."""

from collections.abc import Callable, Iterable, Iterator
from itertools import groupby
from pathlib import Path
from typing import Any

import msgspec

from ruvera.api.turnout import build_turnout
from ruvera.audit.verify import VerifiedRecord
from ruvera.election.electorate import Electorate
from ruvera.election.record import LEDGER_FILE
from ruvera.election.record_lines import LedgerLine, restore_ledger_entry

FINAL_DIRECTORY = "final"
# A look-up downloads about 150 KB, and 2,000,000 members need about 11,000 files.
VOTERS_PER_FILE = 256
ENTRIES_PER_FILE = 64


def write_final_data(record: VerifiedRecord, directory: Path) -> None:
    """Write the result and the receipts of a site's FINAL_DIRECTORY to `directory`."""
    write_documents(_generate_documents(record), directory)


def write_documents(documents: Iterable[tuple[str, object]], directory: Path) -> None:
    """Write each (name, document) pair to a JSON file under `directory`."""
    for name, document in documents:
        path = directory / f"{name}.json"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(msgspec.json.encode(document))


def _generate_documents(record: VerifiedRecord) -> Iterator[tuple[str, object]]:
    yield "result", record.report.result
    yield "turnout", build_turnout(record.state.manifest, record.state.turnout)
    yield "checkpoint", record.reader.checkpoint
    yield from describe_voters(record.electorate, record.state.get_receipt_index)
    subtotal_indexes = set(record.state.subtotal_indexes)
    lines = record.reader.read_lines(LEDGER_FILE, LedgerLine)
    subtotal_lines = (line for line in lines if line.index in subtotal_indexes)
    for number, group in groupby(subtotal_lines, lambda line: line.index // ENTRIES_PER_FILE):
        yield f"entries/{number}", {line.index: _prove_entry(record, line) for line in group}


def describe_voters(
    electorate: Electorate, get_receipt_index: Callable[[int], int | None]
) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yield the name and the content of each file of keys and ledger indexes."""
    all_voters = range(electorate.amendments.index_count)
    for number, start in enumerate(all_voters[::VOTERS_PER_FILE]):
        voters = all_voters[start : start + VOTERS_PER_FILE]
        keys = {
            voter: electorate.get_public_key(voter)
            for voter in filter(electorate.amendments.has_key, voters)
        }
        proof, grants = electorate.prove_keys(keys)
        items = [
            {"public_key": keys.get(voter, b""), "ledger_index": get_receipt_index(voter)}
            for voter in voters
        ]
        postal = sorted(electorate.amendments.postal_voters.intersection(voters))
        document = {"voters": items, "proof": proof, "grants": grants, "postal_voters": postal}
        yield f"voters/{number}", document


def _prove_entry(record: VerifiedRecord, line: LedgerLine) -> dict[str, bytes]:
    payload, verdict = restore_ledger_entry(line)
    proof = record.tree.prove_inclusion(line.index, record.tree.size)
    return {"payload": payload, "verdict": verdict, "proof": proof}
