"""Test vectors that the Python client and the voter page must both satisfy.

After a change to a format, run `python -m tests.page.vectors` and port the change to web/.
"""

from pathlib import Path

from msgspec.structs import replace

from ruvera.crypto.group import BASE, VALUE_GENERATOR
from ruvera.crypto.merkle import MerkleTree, hash_leaf, iterate_proof_nodes
from ruvera.election.checkpoint import (
    QuorumKind,
)
from ruvera.election.credentials import format_code, format_link
from ruvera.election.files import encode_json_document
from ruvera.election.manifest import encode_manifest
from ruvera.election.receipt import Receipt, encode_receipt
from ruvera.page.site import pin_manifest
from ruvera.protocol.digests import compute_gateway_digest
from tests.page.ballot_vectors import generate_ballot_vectors
from tests.page.deposit_vectors import generate_deposit_vectors
from tests.page.device_vectors import generate_device_vectors
from tests.page.election_key_vectors import generate_election_key_vectors
from tests.support.clusters import create_open_ledger, create_receipt
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import LedgerBuilder, sign_checkpoint

VECTORS_PATH = Path(__file__).with_name("vectors.json")


def generate_code_vectors(ledger: LedgerBuilder) -> list[dict]:
    credential = ledger.election.credentials[1]
    code = format_code(credential)
    valid_texts = [
        code,
        code.lower().replace("-", ""),
        f" {code.replace('-', ' ')}\n",
        code.replace("-", "\u2013"),
        code.replace("0", "o").replace("1", "l"),
        format_link("https://vote.example.org/", code),
    ]
    invalid_texts = {
        "": "length",
        code[:-1]: "length",
        code + "0": "length",
        "U" + code[1:]: "character",
        "\u00d1" + code[1:]: "character",
        "2" + code[1:]: "checksum",
    }
    public_key = credential.derive_signing_key(ELECTION_ID).public_key
    return [{"text": text, "voterIndex": 1, "publicKey": public_key} for text in valid_texts] + [
        {"text": text, "defect": defect} for text, defect in invalid_texts.items()
    ]


def generate_point_vectors() -> list[dict]:
    base = BASE.encode()
    cases = [
        ("base", base, True),
        ("identity", bytes(65), True),
        ("compressed", b"\x02" + base[1:33], False),
        ("hybrid", b"\x06" + base[1:], False),
        ("off the curve", base[:-1] + b"\x00", False),
        ("zero coordinates", b"\x04" + bytes(64), False),
    ]
    return [{"name": name, "data": data, "isValid": is_valid} for name, data, is_valid in cases]


def generate_merkle_vectors() -> list[dict]:
    tree = MerkleTree(hash_leaf(bytes([index])) for index in range(11))
    return [
        {
            "root": tree.get_root(size),
            "proofs": [tree.prove_inclusion(index, size) for index in range(size)],
        }
        for size in (1, 2, 3, 6, 8, 11)
    ]


def generate_multiproof_vectors(hash_size: int) -> list[dict]:
    tree = MerkleTree([hash_leaf(bytes([index]), hash_size) for index in range(11)], hash_size)
    return [
        {
            "size": tree.size,
            "root": tree.get_root(tree.size),
            "indexes": indexes,
            "proof": b"".join(
                tree.get_subtree_root(*node, tree.size)
                for node in iterate_proof_nodes(indexes, tree.size)
            ),
        }
        for indexes in ([10, 0], [4, 5], [9, 3, 10, 6], list(range(11)))
    ]


def generate_receipt_vectors(ledger: LedgerBuilder) -> list[dict]:
    opening_receipt = create_receipt(ledger, 0)
    entry = ledger.count_ballots(range(10))
    receipt = create_receipt(ledger, 0)
    ledger.append_entry(entry)
    signatures = receipt.entry.checkpoint.signatures

    def replace_entry(**changes) -> Receipt:
        return replace(receipt, entry=replace(receipt.entry, **changes))

    def replace_checkpoint(**changes) -> Receipt:
        return replace_entry(checkpoint=replace(receipt.entry.checkpoint, **changes))

    def sign_in_term(term: int, recovery_digest: bytes = b"") -> Receipt:
        size, root = receipt.entry.checkpoint.size, receipt.entry.checkpoint.root
        return replace_entry(
            checkpoint=sign_checkpoint(ledger.election, term, size, root, None, recovery_digest)
        )

    valid_cases = {
        "valid": receipt,
        "highest term": sign_in_term(2**53 - 1),
        "after a recovery": sign_in_term(1, bytes(32)),
    }
    cases = valid_cases | {
        "unknown version": replace(receipt, version=4),
        "earlier version": replace(receipt, version=2),
        "another election": replace(receipt, manifest_digest=bytes(32)),
        "voter outside the subtotal": replace(receipt, voter_index=10),
        "entry that is not a subtotal": opening_receipt,
        "rejected entry": create_receipt(ledger, 0),
        "wrong index": replace_entry(index=0),
        "changed payload": replace_entry(payload=receipt.entry.payload[:-1] + b"\x07"),
        "changed term": replace_checkpoint(term=2),
        "changed kind": replace_checkpoint(kind=QuorumKind.RECOVERY),
        "changed next size": replace_checkpoint(next_size=0),
        "changed recovery digest": replace_checkpoint(recovery_digest=bytes(32)),
        "minority of signatures": replace_checkpoint(signatures=signatures[:66]),
        "duplicate signature": replace_checkpoint(signatures=signatures[:66] * 2),
        "truncated signatures": replace_checkpoint(signatures=signatures + b"\x00"),
        "unknown server": replace_checkpoint(signatures=signatures + b"\x00\x03" + bytes(64)),
    }
    return [
        {"name": name, "file": encode_receipt(case).decode(), "isValid": name in valid_cases}
        for name, case in cases.items()
    ]


def create_ledger() -> LedgerBuilder:
    return create_open_ledger(voter_count=30, option_count=3)


def generate_vectors() -> dict:
    ledger = create_ledger()
    manifest = ledger.manifest
    return {
        "manifestFile": encode_manifest(manifest).decode(),
        "manifest": pin_manifest(manifest, [f"servers/{item.name}" for item in manifest.servers]),
        "valueGenerator": VALUE_GENERATOR.encode(),
        "electionKey": ledger.state.election_key.encode(),
        "gatewayDigests": [
            compute_gateway_digest(manifest.digest, server.name) for server in manifest.servers
        ],
        "codes": generate_code_vectors(ledger),
        "points": generate_point_vectors(),
        "merkleTrees": generate_merkle_vectors(),
        "multiproofs": generate_multiproof_vectors(32) + generate_multiproof_vectors(16),
        "ballots": generate_ballot_vectors(ledger),
        "receipts": generate_receipt_vectors(ledger),
        "device": generate_device_vectors(create_ledger),
        "deposits": generate_deposit_vectors(),
        "openings": generate_election_key_vectors(),
    }


if __name__ == "__main__":
    VECTORS_PATH.write_bytes(encode_json_document(generate_vectors()))
