"""What devices and the public API showed during a run: the input of the history checker.

Times are seconds from the start of the run. Cluster IDs and commitment digests are hexadecimal.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from ruvera.simulator.workload import Behavior

DeviceOutcome = Literal["receipt", "already_voted", "vote_again", "rejected", "closed", "vanished"]


class DeviceHistory(msgspec.Struct, kw_only=True, gc=False):
    """One line of history.jsonl: one trace row, as its device saw it."""

    row_index: int
    voter_index: int
    choice: int | str
    behavior: Behavior
    cast_s: float
    finish_s: float
    vanished: bool
    outcome: DeviceOutcome
    cluster_id: str | None
    commitments: list[str]
    reason: str = ""
    return_s: float | None = None
    deposit_s: float | None = None


class StoredSubtotal(msgspec.Struct, gc=False):
    """One line of subtotals.jsonl."""

    cluster_id: str
    voter_indexes: list[int]
    commitments: list[str]
    kind: str = "peer"


class ServerResult(msgspec.Struct):
    """One entry of results.json. `counts` is None if the server published no result.

    It has the count of each option of the only question, or such a list for each question.
    """

    server: int
    counts: list[int | list[int]] | None

    def list_question_counts(self) -> list[list[int]]:
        """Return the counts of each question, in either form of `counts`."""
        flat_counts = [item for item in self.counts or () if isinstance(item, int)]
        nested_counts = [item for item in self.counts or () if isinstance(item, list)]
        return [flat_counts] if flat_counts else nested_counts


class Probe(msgspec.Struct, kw_only=True, gc=False):
    """One server's answers to the public API, complete at `time_s`.

    `required_ledger_size` is the largest size that this server had reported before the request, or
    that any server had reported before this one last started.
    `ledger_size` is None if the server refused to answer with ledger data.
    """

    server: int
    time_s: float
    shows_counts: bool
    ledger_size: int | None
    ledger_root: str | None = None
    required_ledger_size: int = 0


def write_json_lines(path: Path, items: Iterable[msgspec.Struct]) -> None:
    """Write one JSON object for each item."""
    with path.open("wb") as file:
        file.writelines(msgspec.json.encode(item) + b"\n" for item in items)


def write_json(path: Path, value: object) -> None:
    """Write `value` as indented JSON."""
    path.write_bytes(msgspec.json.format(msgspec.json.encode(value)) + b"\n")
