"""The final files of a site that an earlier release built, in the formats that its pages read."""

from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

from ruvera.api.turnout import build_turnout
from ruvera.archive.record import VerifiedRecord
from ruvera.audit.publication import ENTRIES_PER_FILE, describe_voters, write_documents


def write_final_data(record: VerifiedRecord, directory: Path) -> None:
    """Write the result and the receipts of a site's final directory to `directory`."""
    write_documents(_generate_documents(record), directory)


def _generate_documents(record: VerifiedRecord) -> Iterator[tuple[str, object]]:
    replay, state = record.replay, record.replay.state
    yield "result", record.stored_result
    yield "turnout", build_turnout(state.manifest, state.turnout)
    yield "checkpoint", replay.checkpoint
    for name, document in describe_voters(replay.electorate, state.get_receipt_index):
        grants = [state.stored_amendments[grant.sequence - 1] for grant in document["grants"]]
        yield name, document | {"grants": grants}
    entries = replay.prove_entries(set(state.subtotal_indexes))
    for number, group in groupby(entries, lambda entry: entry.index // ENTRIES_PER_FILE):
        yield (
            f"entries/{number}",
            {
                entry.index: {
                    "payload": entry.payload,
                    "verdict": entry.verdict,
                    "proof": entry.proof,
                }
                for entry in group
            },
        )
