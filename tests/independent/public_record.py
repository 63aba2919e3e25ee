"""Decodes a History's manifest and ledger from docs/formats.md alone, without product code."""

import json
import struct
from base64 import b64decode
from hashlib import sha256
from typing import NamedTuple

from msgspec import msgpack
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey


class Entry(NamedTuple):
    index: int
    tag: str
    fields: list
    is_accepted: bool
    is_dissolved: bool


class Ballot(NamedTuple):
    ledger_index: int
    voter_index: int
    commitment_digest: bytes


def decode_entry(index, payload, verdict):
    rejection, _, is_dissolved = msgpack.decode(verdict)
    tag, *fields = [rejection] if rejection == "malformed" else msgpack.decode(payload[1:])
    return Entry(index, tag, fields, rejection is None, is_dissolved)


class PublicRecord:
    """The longest ledger that an honest server returned."""

    def __init__(self, history):
        self.manifest = json.loads(history.manifest_json)
        self.manifest_digest = sha256(history.manifest_json).digest()
        self.server_count = len(self.manifest["servers"])
        self.majority = self.server_count // 2 + 1
        self.fault_limit = self.manifest["malicious_server_count"]
        self.rows = max(history.ledgers.values(), key=len)
        self.entries = [decode_entry(index, *row) for index, row in enumerate(self.rows)]
        self.ballots = [
            Ballot(entry.index, voter_index, entry.fields[0][2][16 * offset : 16 * offset + 16])
            for entry in self.list_accepted("subtotal_committed")
            for offset, voter_index in enumerate(entry.fields[0][1])
        ]
        extensions_s = [entry.fields[4] for entry in self.list_accepted("amended")]
        self.closes_at_s = max([self.manifest["closes_at_s"], *extensions_s])
        self._roots = {}

    def list_accepted(self, tag):
        return [entry for entry in self.entries if entry.tag == tag and entry.is_accepted]

    def compute_root(self, start, end):
        """Return the RFC 6962 Merkle root of `rows[start:end]`."""
        if (start, end) not in self._roots:
            if end - start == 1:
                payload, verdict = self.rows[start]
                data = b"\0" + len(payload).to_bytes(4) + payload + verdict
            else:
                middle = start + 2 ** ((end - start - 1).bit_length() - 1)
                data = b"\1" + self.compute_root(start, middle) + self.compute_root(middle, end)
            self._roots[start, end] = sha256(data).digest()
        return self._roots[start, end]

    def has_prefix(self, size, root):
        return 0 < size <= len(self.rows) and self.compute_root(0, size) == root

    def count_signers(self, signatures, domain, *fields):
        """Return how many distinct servers validly signed the hash of `domain` and `fields`."""
        parts = [f"ruvera/1/{domain}".encode(), self.manifest_digest]
        parts += [field.to_bytes(8) if isinstance(field, int) else field for field in fields]
        digest = sha256(b"".join(len(part).to_bytes(4) + part for part in parts)).digest()
        signers = set()
        for server_index, signature in signatures:
            key = VerifyKey(b64decode(self.manifest["servers"][server_index]["signing_key"]))
            try:
                key.verify(digest, signature)
            except BadSignatureError:
                continue
            signers.add(server_index)
        return len(signers)

    def count_checkpoint_signers(self, checkpoint):
        signatures = struct.iter_unpack(">H64s", checkpoint["signatures"])
        fields = (
            checkpoint[name] for name in ("term", "size", "root", "kind", "next_size", "next_root")
        )
        return self.count_signers(signatures, "certificate", *fields)

    def count_statement_signers(self, entry):
        """Count the valid statements of `entry`."""
        fields = list(entry.fields)
        field_index = 0 if entry.tag == "election_closed" else -1
        statements, fields[field_index] = fields[field_index], []
        return self.count_signers(statements, "statement-3", msgpack.encode([entry.tag, *fields]))
