"""Only an operator declares evidence lost: a silent server cannot be told from a slow holder."""

from collections.abc import Collection, Iterable, Sequence

from ruvera.election.entries import SubtotalCommitted
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.text.count_format import format_count

MAX_LISTED_CLUSTER_COUNT = 20


def verify_declared_loss(
    manifest: Manifest,
    entries: Sequence[SubtotalCommitted],
    declared_lost_count: int,
    silent_servers: Collection[int] = (),
) -> None:
    """Raise InputError if more than `declared_lost_count` `entries` lack their evidence."""
    if len(entries) <= declared_lost_count:
        return
    ballot_count = sum(len(entry.subtotal.voter_indexes) for entry in entries)
    lines = [
        f"no record was written: the evidence of {format_count(len(entries), 'subtotal')} with "
        f"{format_count(ballot_count, 'ballot')} could not be obtained.",
        *(
            f"  cluster {entry.subtotal.cluster_id.hex()}, held by "
            f"{_join_names(manifest, entry.holders)}"
            for entry in entries[:MAX_LISTED_CLUSTER_COUNT]
        ),
    ]
    if len(entries) > MAX_LISTED_CLUSTER_COUNT:
        lines.append(f"  and {len(entries) - MAX_LISTED_CLUSTER_COUNT:,} more")
    if names := _join_names(manifest, silent_servers):
        lines.append(f"These servers did not answer, and may have it: {names}.")
    lines.append(
        "Start each stopped server that has its disk, and each mirror, and export again. If every "
        f"copy is gone, pass --declare-lost {len(entries)}: those ballots then count, but cannot "
        "be verified."
    )
    raise InputError("\n".join(lines))


def _join_names(manifest: Manifest, indexes: Iterable[int]) -> str:
    index_set = set(indexes)
    return ", ".join(item.name for index, item in enumerate(manifest.servers) if index in index_set)
