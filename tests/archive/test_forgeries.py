"""Forgeries of what the releases really stored, in each format of proofs and evidence."""

import json
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ruvera.archive.evidence import verify_evidence
from ruvera.archive.manifest import decode_manifest
from ruvera.archive.proofs import ProofVerifier
from ruvera.archive.receipt import Checkpoint, load_receipt, verify_checkpoint, verify_receipt
from ruvera.archive.replay import RecordReplay
from ruvera.audit.record_reader import open_record_files
from ruvera.audit.verify import verify_record
from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import decode_points
from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import pack_signatures
from ruvera.errors import VerificationError
from tests.compatibility.fixtures import ARCHIVED_RELEASES, extract_election, run_command
from tests.support.elections import create_test_election
from tests.support.ledgers import sign_as_servers

for_each_release = pytest.mark.parametrize("release", ARCHIVED_RELEASES)


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def replay_fixture(release):
    """Return the replay of the release's record, and its only subtotal with the evidence."""
    extract_election(release, "closed")
    with open_record_files(Path("record")) as files:
        replay = RecordReplay(files, None)
        [item] = replay.replay_entries()
    return replay, item


def invert_bit(data, offset=-1):
    changed = bytearray(data)
    changed[offset] ^= 1
    return bytes(changed)


def generate_changes(value):
    """Yield `value` with one leaf changed, or one list shortened. Of a long list, only the last."""
    if isinstance(value, bytes):
        yield invert_bit(value)
    elif isinstance(value, int):
        yield value + 1
    else:
        yield value[:-1]
        for index in range(len(value))[-1 if len(value) >= 10 else 0 :]:
            for item in generate_changes(value[index]):
                yield [*value[:index], item, *value[index + 1 :]]


@for_each_release
def test_evidence_with_any_changed_field_is_rejected_although_the_ledger_names_it(release):
    replay, item = replay_fixture(release)
    draft, completion = map(msgpack.decode, msgpack.decode(item.evidence))

    def verify_parts(draft, completion):
        parts = [msgpack.encode(draft), msgpack.encode(completion)]
        subtotal = replace(item.entry.subtotal, draft_digest=hash_fields("draft", parts[0]))
        verify_evidence(
            replay.electorate, replay.state.election_key, subtotal, msgpack.encode(parts)
        )

    verify_parts(draft, completion)
    version, *fields, commitments = draft  # Only the members used the commitments.
    forgeries = [
        ([version, *changed, commitments], completion) for changed in generate_changes(fields)
    ]
    forgeries += [
        ([other, *fields, commitments], completion) for other in (replay.manifest.version - 1, 4)
    ]
    forgeries += [(draft, changed) for changed in generate_changes(completion)]
    assert len(forgeries) > 30
    for parts in forgeries:
        with pytest.raises(VerificationError):
            verify_parts(*parts)


@for_each_release
def test_ballot_proofs_are_checked_by_themselves(release):
    replay, item = replay_fixture(release)
    _, _, headers, [(position, ballot, *_), *_], _ = msgpack.decode(
        msgpack.decode(item.evidence)[0]
    )
    voter_index, _, signing_key, *_ = headers[position - 1]
    context = hash_fields("ballot-context", replay.manifest.digest, voter_index, signing_key)
    key, version = replay.state.election_key, replay.manifest.version
    for method, statement, proof in (
        (ProofVerifier.verify_ballot, decode_points(ballot[0], 2), ballot[1]),
        (ProofVerifier.verify_sealed, decode_ciphertexts(ballot[2], 2), ballot[3]),
    ):
        verifier = ProofVerifier(key, context, version)
        method(verifier, statement, proof)
        forgeries = [
            (verifier, statement, invert_bit(proof, offset)) for offset in range(15, len(proof), 16)
        ]
        forgeries += [
            (verifier, statement[::-1], proof),
            (ProofVerifier(key, b"other", version), statement, proof),
        ]
        if version < 3:
            forgeries.append((ProofVerifier(key, context, 3), statement, proof))
        for arguments in forgeries:
            with pytest.raises(VerificationError):
                method(*arguments)


@for_each_release
def test_receipt_with_any_changed_field_is_rejected(release):
    manifest = replay_fixture(release)[0].manifest
    receipt = load_receipt(Path("receipt.json"))
    entry, checkpoint = receipt.entry, receipt.entry.checkpoint
    checkpoints = [
        replace(checkpoint, term=checkpoint.term + 1),
        replace(checkpoint, signatures=checkpoint.signatures[:66]),
        replace(checkpoint, signatures=invert_bit(checkpoint.signatures)),
        replace(checkpoint, next_size=checkpoint.next_size + 1),
        replace(checkpoint, kind=0 if checkpoint.kind is None else None),
    ]
    entries = [replace(entry, checkpoint=item) for item in checkpoints]
    entries += [
        replace(entry, **{name: invert_bit(getattr(entry, name))})
        for name in ("payload", "verdict", "proof")
    ]
    verify_receipt(manifest, receipt)
    for forged in (
        *(replace(receipt, entry=item) for item in entries),
        replace(receipt, voter_index=25),
        replace(receipt, manifest_digest=bytes(32)),
        replace(receipt, version=3 if checkpoint.kind is None else 1),
    ):
        with pytest.raises(VerificationError):
            verify_receipt(manifest, forged)


@for_each_release
@pytest.mark.parametrize(
    ("name", "change", "message"),
    [
        ("roll.bin", lambda data: invert_bit(data, 20), "roll.bin does not have the keys"),
        ("roll.bin", invert_bit, "roll.bin has a Merkle tree that does not match"),
        ("manifest.json", lambda data: data + b"\n", "manifest was edited"),
        ("manifest.json", lambda data: data.replace(b'"No"', b'"Si"'), "not signed by a quorum"),
        ("result.json", lambda data: data.replace(b"    6\n", b"    5\n"), "count of option 2"),
        (
            "result.json",
            lambda data: data.replace(b"motion passed", b"motion failed"),
            "outcome is",
        ),
    ],
)
def test_changed_file_is_named(release, name, change, message):
    extract_election(release, "closed")
    path = Path("record", name)
    path.write_bytes(change(path.read_bytes()))
    assert message in run_command("verify record", 1).output


def test_lost_evidence_is_reported_and_keeps_the_keys():
    extract_election("release-0.5.0", "closed")
    path = Path("record/evidence.jsonl")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"evidence": ""}) + "\n")
    assert "No other defect was found" in run_command("verify record", 3).output
    for command in ("erase --keys test-keys/north", "prove-result --output proof.json"):
        assert (
            "lacks the evidence of 1 subtotal"
            in run_command(f"keys {command} --record record", 1).output
        )
    with pytest.raises(VerificationError, match="is lost"):
        verify_record(Path("record"))


def test_worker_processes_verify_an_archived_record(monkeypatch):
    extract_election("release-0.1.0", "closed")
    monkeypatch.setattr("ruvera.archive.record.MIN_BALLOTS_PER_PROCESS", 5)
    assert verify_record(Path("record")).result.counts == (7, 7, 6)


def test_before_manifest_version_3_one_server_in_two_majorities_can_prove_two_ledgers():
    """A permanent limit (K17): a larger quorum would void the receipts of those elections."""
    extract_election("release-0.3.0", "closed")
    election = create_test_election(5, 10)
    manifest = decode_manifest(Path("election/manifest.json").read_bytes())
    manifest = replace(
        manifest, servers=election.manifest.servers, region_names=election.manifest.region_names
    )
    for root, signers in (bytes(32), [0, 1, 2]), (b"\1" * 32, [2, 3, 4]):
        digest = hash_fields("checkpoint", manifest.digest, 1, 100, root)
        checkpoint = Checkpoint(
            1, 100, root, pack_signatures(sign_as_servers(election, digest, signers))
        )
        verify_checkpoint(manifest, checkpoint)
        with pytest.raises(VerificationError, match="needs manifest version 1 or 2"):
            verify_checkpoint(replace(manifest, version=3), checkpoint)
