"""Fails on any commit that a recovery drops against the rule of docs/ledger.md#branches.

It reads the holders' own logs, and uses none of the product's comparisons.
"""

from typing import NamedTuple

from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import (
    ElectionClosed,
    Recovered,
    RollbackReported,
    decode_verdict,
    try_decode_entry,
)
from tests.simulation.harness.violations import ViolationError


class Consent(NamedTuple):
    kept_root: bytes | None = None
    may_discard_commits: bool = False
    are_trustees_waived: bool = False


class HeldCopy(NamedTuple):
    kind: str
    pairs: list[tuple[bytes, bytes]]


def read_commits(log):
    return [(item.payload, item.verdict) for item in log.read_records(0, log.committed_size)]


def list_entries(pairs, *entry_types):
    entries = (try_decode_entry(p) for p, verdict in pairs if decode_verdict(verdict).is_accepted)
    return [entry for entry in entries if isinstance(entry, entry_types)]


def read_copy(kind, log):
    return HeldCopy(kind, read_commits(log))


def is_retired(copy, base):
    """Return whether `base` names the root of `copy` before a recovery.

    That `copy` lacks a recovery proves nothing, since it may have begun after that one.
    """
    entries = list_entries(base, Recovered, RollbackReported)
    while entries and not isinstance(entries[-1], Recovered):
        entries.pop()
    root = MerkleTree(hash_ledger_leaf(*pair) for pair in copy.pairs).get_root(len(copy.pairs))
    return any(isinstance(item, RollbackReported) and item.root == root for item in entries)


def check_recovery(base, copies, consent):
    """`base` precedes the new Recovered entry. `copies` are those of the holders that ran."""
    tree = MerkleTree(hash_ledger_leaf(*pair) for pair in base)
    if consent.kept_root and consent.kept_root not in map(tree.get_root, range(len(base) + 1)):
        raise ViolationError("fork", "the recovered ledger lacks the named root")
    for copy in copies:
        if base[: len(copy.pairs)] == copy.pairs:
            continue
        close_types = (ElectionClosed, ElectionCancelled)
        if list_entries(copy.pairs, *close_types) and not list_entries(base, *close_types):
            raise ViolationError("fork", "a close is dropped")
        if is_retired(copy, base):
            continue
        if consent.kept_root is None:
            raise ViolationError("fork", f"a {copy.kind}'s commit is dropped without a named root")
        if copy.kind == "trustee" and not consent.are_trustees_waived:
            raise ViolationError("fork", "a trustee's commit is dropped without the waiver")
