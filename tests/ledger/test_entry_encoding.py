"""An entry has one encoding, and stored ledgers of version 4 keep their verdicts."""

from dataclasses import replace

import msgspec
import pytest

from ruvera.audit.result_proof import create_result_proof, verify_result_proof
from ruvera.audit.verify import verify_record
from ruvera.election.entries import Rejection, decode_entry, encode_entry
from ruvera.election.files import encode_json_document
from ruvera.errors import VerificationError
from ruvera.ledger.machine import ElectionMachine
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, build_complete_ledger
from tests.support.records import RecordWriter


def widen_array_header(payload):
    assert 0x90 <= payload[1] <= 0x9F
    return payload[:1] + b"\xdc\x00" + bytes([payload[1] - 0x90]) + payload[2:]


def test_no_other_encoding_of_any_entry_is_admissible_or_accepted():
    ledger = build_complete_ledger(create_test_election(5, 40, 3))
    machine = ElectionMachine(ledger.state.manifest)
    for payload, verdict in ledger.log:
        shortened = payload[:1] + msgspec.msgpack.encode(msgspec.msgpack.decode(payload[1:])[:-1])
        for variant in (widen_array_header(payload), shortened):
            assert not machine.is_admissible(variant)
            assert Rejection.MALFORMED in msgspec.msgpack.decode(machine.append(variant))
            machine.truncate(machine.size - 1)
        assert machine.append(payload, verdict) == verdict


@pytest.mark.parametrize("version", [4, 5])
def test_record_with_another_encoding_of_a_share_yields_a_valid_proof(
    tmp_path, monkeypatch, version
):
    election = create_test_election(3, 10)
    manifest = msgspec.structs.replace(election.manifest, version=version)
    ledger = LedgerBuilder(replace(election, manifest=manifest))
    ledger.open_election()
    ledger.close_election()
    with monkeypatch.context() as patch:
        patch.setattr(
            ledger,
            "append_entry",
            lambda entry: ledger.append_payload(widen_array_header(encode_entry(entry))),
        )
        assert ledger.append_decryption_share(0).is_accepted == (version == 4)
    ledger.append_decryption_share(1)
    ledger.append_decryption_share(2)
    (record_path := tmp_path / "record").mkdir()
    RecordWriter(ledger, {}).write_directory(record_path)
    assert verify_record(record_path).result.counts == (0, 0)
    (tmp_path / "proof.json").write_bytes(encode_json_document(create_result_proof(record_path)))
    assert verify_result_proof(tmp_path / "proof.json").digest == manifest.digest


def test_fault_of_one_listener_interrupts_no_commit():
    ledger = build_complete_ledger(create_test_election(5, 40, 3))
    machine, published = ElectionMachine(ledger.state.manifest), []

    def raise_error(*_arguments):
        raise VerificationError("invalid value")

    machine.subscribe(raise_error)
    machine.subscribe_openings(raise_error)
    machine.subscribe_subtotals(raise_error)
    machine.subscribe_commits(raise_error)
    machine.subscribe(lambda _index, entry, _verdict: published.append(entry))
    for payload, verdict in ledger.log:
        machine.append(payload, verdict)
    machine.commit(machine.size)
    assert published == [decode_entry(payload) for payload, _ in ledger.log]
