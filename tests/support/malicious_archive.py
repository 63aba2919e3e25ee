"""Everything signed that the malicious servers have seen, for reuse in other contexts."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from copy import deepcopy
from functools import cache
from random import Random
from typing import Any, NamedTuple

from msgspec.structs import replace

from ruvera.consensus.messages import CommitProof, Lock
from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.consensus.rejoin import Incarnations
from ruvera.consensus.tree import LogTree
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf
from ruvera.election.entries import Recovered, RollbackReported, try_decode_entry
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine
from ruvera.serialization import Decoder, Record, encode

DONOR_ATTEMPT_COUNT = 8
MAX_VISITED_TUPLE_ITEMS = 3

FieldPath = tuple[str | int, ...]


class Branch:
    """A log of (payload, verdict) pairs that belongs to no replica."""

    def __init__(self, pairs: Iterable[tuple[bytes, bytes]] = ()) -> None:
        self.pairs: list[tuple[bytes, bytes]] = []
        self.tree = LogTree()
        self.append_pairs(pairs)

    @property
    def size(self) -> int:
        return len(self.pairs)

    def copy_prefix(self, size: int) -> "Branch":
        branch = Branch()
        branch.pairs, branch.tree = self.pairs[:size], deepcopy(self.tree)
        branch.tree.truncate(size)
        return branch

    def append_pairs(self, pairs: Iterable[tuple[bytes, bytes]]) -> None:
        for pair in pairs:
            self.pairs.append(pair)
            self.tree.append(hash_ledger_leaf(*pair))

    def build_machine(self, manifest: Manifest) -> ElectionMachine:
        machine = ElectionMachine(manifest)
        for pair in self.pairs:
            machine.append(*pair)
        return machine

    def build_recovery_machine(self, manifest: Manifest) -> ElectionMachine:
        """Return a machine with the recovery digests only, since other verdicts may be false."""
        machine = ElectionMachine(manifest)
        for pair in self.pairs:
            is_relevant = isinstance(try_decode_entry(pair[0]), Recovered | RollbackReported)
            machine.append(*pair if is_relevant else (b"",))
        return machine

    def append_payloads(self, manifest: Manifest, payloads: Iterable[bytes]) -> None:
        """Append `payloads` with the verdicts that an honest server computes."""
        machine = self.build_machine(manifest)
        self.append_pairs(
            (payload, machine.append(payload, get_root=self.tree.get_root)) for payload in payloads
        )

    def list_nonces(self, manifest: Manifest) -> list[bytes]:
        """Return the latest nonce of each server."""
        incarnations = Incarnations(manifest)
        for index, (payload, _) in enumerate(self.pairs):
            incarnations.record_entry(index, decode_consensus_entry(payload))
        return [incarnations.get_nonce(i, self.size) for i in range(manifest.server_count)]


class CertifiedBranch(NamedTuple):
    """A certificate, and the entries that it prepares."""

    certificate: Checkpoint
    branch: Branch

    @property
    def lock(self) -> Lock:
        certificate = self.certificate
        return Lock(certificate.term, certificate.next_size, certificate.next_root, certificate)

    def prove_slice(self, first_index: int, end_index: int) -> bytes:
        """Return a proof under the committed root, or else under the root that is only prepared."""
        size = self.certificate.size if end_index <= self.certificate.size else self.branch.size
        return self.branch.tree.prove_slice(first_index, end_index, size)

    def prove_entry(self, index: int) -> ProvenEntry:
        proof = self.prove_slice(index, index + 1)
        return ProvenEntry(index, *self.branch.pairs[index], proof, self.certificate)

    def prove_commit(self, index: int) -> CommitProof:
        proof = self.prove_slice(index, index + 1)
        return CommitProof(self.certificate, index, self.branch.tree.get_leaf(index), proof)


class Archive:
    """Discards nothing. It is shared by the malicious servers, and survives their restarts."""

    def __init__(self) -> None:
        self.records: defaultdict[type, list[Record]] = defaultdict(list)
        # Only valid certificates, in the order in which they were obtained.
        self.branches: list[CertifiedBranch] = []
        # By the digest of a joint entry, and then by server.
        self.statements: defaultdict[bytes, dict[int, bytes]] = defaultdict(dict)

    def add_record(self, record: Record) -> None:
        records = self.records[type(record)]
        if not records or records[-1] != record:
            records.append(record)

    def select_record(self, rng: Random, record_types: Iterable[type]) -> Record | None:
        """Return a record of any age, of one of `record_types`."""
        known_types = [item for item in record_types if self.records.get(item)]
        return rng.choice(self.records[rng.choice(known_types)]) if known_types else None

    def select_branch(self, rng: Random) -> CertifiedBranch:
        """Return any branch, and usually a recent one."""
        return rng.choice(self.branches[-rng.choice([2, 4, len(self.branches)]) :])

    def substitute_field(self, rng: Random, record: Record) -> Record:
        """Replace one field of `record`, at any depth, with an archived one of its name or type."""
        fields = list(_iterate_fields(record))
        for _ in range(DONOR_ATTEMPT_COUNT):
            donor = self.select_record(rng, rng.choice([[type(record)], self.records]))
            substitutions = [
                (path, other)
                for other_path, other in _iterate_fields(donor)
                # Signatures, roots and the records that hold them. Other attacks change numbers.
                if isinstance(other, Record | bytes | tuple)
                for path, value in fields
                if (path[-1] == other_path[-1] or _have_same_record_type(value, other))
                and value != other
            ]
            if substitutions:
                data = encode(_replace_field(record, *rng.choice(substitutions)))
                with suppress(VerificationError):  # Fields of one name may differ in their type.
                    return _create_decoder(type(record)).decode(data)
        return record


@cache
def _create_decoder(record_type: type) -> Decoder:
    return Decoder(record_type, record_type.__name__)


def _have_same_record_type(first: Any, second: Any) -> bool:
    return isinstance(first, Record) and type(first) is type(second)


def _iterate_fields(value: Any, path: FieldPath = ()) -> Iterator[tuple[FieldPath, Any]]:
    if isinstance(value, Record):
        children = [(name, getattr(value, name)) for name in value.__struct_fields__]
    elif isinstance(value, tuple):
        children = list(enumerate(value[:MAX_VISITED_TUPLE_ITEMS]))
    else:
        return
    for key, child in children:
        if isinstance(key, str) or isinstance(child, Record):
            yield (*path, key), child
            yield from _iterate_fields(child, (*path, key))


def _replace_field(value: Any, path: FieldPath, new_value: Any) -> Any:
    if not path:
        return new_value
    key = path[0]
    if isinstance(key, int):
        return (*value[:key], _replace_field(value[key], path[1:], new_value), *value[key + 1 :])
    return replace(value, **{key: _replace_field(getattr(value, key), path[1:], new_value)})
