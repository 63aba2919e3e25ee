"""Decodes a History's manifest and ledger from docs/formats.md alone, without product code."""

import json
import struct
from base64 import b64decode
from hashlib import sha256
from math import ceil
from typing import NamedTuple

from msgspec import msgpack
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

MIN_SET_SIZE = 10
POINT_SIZE = 65
CHECKPOINT_FIELDS = (
    *("term", "size", "root", "signatures"),
    *("kind", "next_size", "next_root", "recovery_digest"),
)


class Entry(NamedTuple):
    index: int
    tag: str
    fields: list
    rejection: str | None
    is_dissolved: bool
    unreserved_voters: list
    conflicts: list
    members_digest: bytes

    @property
    def is_accepted(self):
        return self.rejection is None

    @property
    def skipped_voters(self):
        return {item[0] for item in self.conflicts if item[1] != "reserved"}


class Ballot(NamedTuple):
    ledger_index: int
    voter_index: int
    commitment_digest: bytes


def decode_entry(index, payload, verdict):
    rejection, unreserved_voters, is_dissolved, *optional_fields = msgpack.decode(verdict)
    optional_fields += [[], b""][len(optional_fields) :]
    tag, *fields = [rejection] if rejection == "malformed" else msgpack.decode(payload[1:])
    return Entry(index, tag, fields, rejection, is_dissolved, unreserved_voters, *optional_fields)


def hash_fields(domain, *fields):
    parts = [f"ruvera/1/{domain}", *fields]
    parts = [part.encode() if isinstance(part, str) else part for part in parts]
    parts = [part.to_bytes(8) if isinstance(part, int) else part for part in parts]
    return sha256(b"".join(len(part).to_bytes(4) + part for part in parts)).digest()


def is_signature_valid(public_key, digest, signature):
    try:
        VerifyKey(public_key).verify(digest, signature)
    except (BadSignatureError, ValueError):
        return False
    return True


def list_bodies(history, path):
    responses = history.responses
    return [(item, item.body) for item in responses if item.path == path and item.status == 200]


def is_single_choice(question):
    return question["min_choices"] == question["max_choices"] == 1


def count_choices(record, choices):
    """Return each option's count in `choices`, for each question."""
    return [
        [
            sum(option in choice[index] for choice in choices)
            for option in range(len(item["options"]))
        ]
        for index, item in enumerate(record.manifest["questions"])
    ]


def decode_json_checkpoint(body):
    names = ("root", "next_root", "signatures", "recovery_digest")
    return body | {name: b64decode(body.get(name, "")) for name in names}


def decode_reported_checkpoint(entry):
    return dict(zip(CHECKPOINT_FIELDS, entry.fields, strict=True))


class PublicRecord:
    """The longest ledger that an honest server returned."""

    def __init__(self, history):
        self.manifest = json.loads(history.manifest_json)
        self.manifest_digest = sha256(history.manifest_json).digest()
        self.server_count = len(self.manifest["servers"])
        self.majority = self.server_count // 2 + 1
        self.fault_limit = self.manifest["malicious_server_count"]
        self.quorum = (self.server_count + self.fault_limit) // 2 + 1
        self.rows = max(history.ledgers.values(), key=len)
        self.entries = [decode_entry(index, *row) for index, row in enumerate(self.rows)]
        self.ballots = [
            Ballot(entry.index, voter_index, entry.fields[0][2][16 * offset : 16 * offset + 16])
            for entry in self.list_accepted("subtotal_committed")
            for offset, voter_index in enumerate(entry.fields[0][1])
        ]
        extensions_s = [entry.fields[4] for entry in self.list_accepted("amended")]
        self.closes_at_s = max([self.manifest["closes_at_s"], *extensions_s])
        self.slots = [
            (question_index, option)
            for question_index, question in enumerate(self.manifest["questions"])
            for option in range(is_single_choice(question), len(question["options"]))
        ]
        self._roots = {}

    def list_accepted(self, *tags):
        return [entry for entry in self.entries if entry.tag in tags and entry.is_accepted]

    def list_marked_voters(self):
        voters = set()
        for entry in self.list_accepted("amended", "postal_marked"):
            if entry.tag == "postal_marked":
                voters.update(entry.fields[-1])
            elif entry.fields[1] != "extend":
                voters.discard(entry.fields[2])
        return voters

    def get_paper_entry(self):
        return next(iter(self.list_accepted("paper_counted")), None)

    def count_ballots(self):
        """Return the number of online ballots and counted paper ballots."""
        entry = self.get_paper_entry()
        is_counted = entry and (self.ballots or entry.fields[2] >= MIN_SET_SIZE)
        return len(self.ballots) + (entry.fields[2] if is_counted else 0)

    def list_subtotals(self):
        """Return the accepted subtotals of peer clusters, and those of sets, heads and pages."""
        set_ids = {entry.fields[1] for entry in self.list_accepted("set_confirmed")}
        entries = self.list_accepted("subtotal_committed")
        if self.list_accepted("page_prepared"):
            cluster_ids = {entry.fields[0] for entry in self.list_accepted("cluster_opened")}
            set_ids = {entry.fields[0][0] for entry in entries} - cluster_ids
        sets = [entry for entry in entries if entry.fields[0][0] in set_ids]
        return [entry for entry in entries if entry not in sets], sets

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

    def compute_inclusion_proof(self, index, start, end):
        """Return the concatenated sibling hashes of `rows[index]` in `rows[start:end]`."""
        if end - start == 1:
            return b""
        middle = start + 2 ** ((end - start - 1).bit_length() - 1)
        own, sibling = sorted([(start, middle), (middle, end)], reverse=index >= middle)
        return self.compute_inclusion_proof(index, *own) + self.compute_root(*sibling)

    def get_election_key(self):
        return self.list_accepted("election_opened")[0].fields[0]

    def compute_amendments_digest(self, size):
        digest = self.manifest_digest
        for entry in self.list_accepted("amended", "postal_marked"):
            if entry.index < size:
                digest = hash_fields("amendments", digest, self.rows[entry.index][0][1:])
        return digest

    def compute_prefix_digest(self, size):
        """Return the digest of the election key and the amendments among `rows[:size]`."""
        digest = self.compute_amendments_digest(size)
        return hash_fields("ledger-prefix", self.get_election_key(), digest)

    def count_members(self):
        kinds = [entry.fields[1] for entry in self.list_accepted("amended")]
        return self.manifest["roll_size"] + kinds.count("add") - kinds.count("remove")

    def compute_decision_digest(self, entry):
        unsigned_record = msgpack.encode([entry.tag, *entry.fields[:-1], b""])
        return hash_fields("decision", self.manifest_digest, unsigned_record)

    def compute_recovery_digest(self, size):
        """Return the recovery digest of `rows[:size]`."""
        digest, reported_digests = b"", []
        for entry in (entry for entry in self.entries[:size] if entry.is_accepted):
            if entry.tag == "rollback_reported":
                reported_digests.append(decode_reported_checkpoint(entry)["recovery_digest"])
            elif entry.tag == "recovered":
                term, index, _, nonce = entry.fields
                digest = hash_fields("recoveries", digest, term, index, nonce, *reported_digests)
                reported_digests = []
        return digest

    def is_signed_by_officer(self, entry, domain):
        *fields, signature = entry.fields
        if entry.tag == "postal_marked":
            *fields, signature, voter_indexes = entry.fields
            fields.append(msgpack.encode(voter_indexes))
        digest = hash_fields(domain, self.manifest_digest, *fields)
        return is_signature_valid(b64decode(self.manifest["officer_key"]), digest, signature)

    def count_signers(self, signatures, domain, *fields):
        """Return how many distinct servers validly signed the hash of `domain` and `fields`."""
        digest = hash_fields(domain, self.manifest_digest, *fields)
        return len({index for index, item in signatures if self.is_signed_by(index, digest, item)})

    def is_signed_by(self, server_index, digest, signature):
        if server_index >= self.server_count:  # A malicious server's frame can name any index.
            return False
        key = b64decode(self.manifest["servers"][server_index]["signing_key"])
        return is_signature_valid(key, digest, signature)

    def has_checkpoint_quorum(self, checkpoint):
        """Return whether as many servers signed `checkpoint` as its kind requires."""
        cold_start_quorum = max(self.quorum, ceil(3 * self.server_count / 4))
        quorums = (self.quorum, cold_start_quorum, self.server_count, self.quorum)
        signatures = struct.iter_unpack(">H64s", checkpoint["signatures"])
        names = ("term", "size", "root", "kind", "next_size", "next_root")
        fields = [*(checkpoint[name] for name in names), checkpoint.get("recovery_digest", b"")]
        return self.count_signers(signatures, "certificate", *fields) >= quorums[checkpoint["kind"]]

    def count_statement_signers(self, entry):
        """Count the valid statements of `entry`."""
        *fields, statements = entry.fields
        return self.count_signers(statements, "statement", msgpack.encode([entry.tag, *fields, []]))
