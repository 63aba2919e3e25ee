"""Fuzz targets. Each is a generator that processes one mutated input for each item it yields.

A target suppresses only the exception that its parser documents, so any other one is a finding.
"""

import asyncio
import operator
from collections.abc import Iterator
from contextlib import suppress
from functools import reduce
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from ruvera.audit.verify import verify_record
from ruvera.election.credentials import format_code, parse_code
from ruvera.election.entries import decode_verdict
from ruvera.election.manifest import decode_manifest, encode_manifest
from ruvera.election.receipt import decode_receipt, encode_receipt, verify_receipt
from ruvera.errors import InputError, RuveraError, VerificationError
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.gateway.session import Session
from ruvera.protocol import frames
from ruvera.protocol.evidence import (
    Evidence,
    compute_draft_digest,
    decode_evidence,
    verify_evidence,
)
from ruvera.protocol.fragments import ErasureCode, decode_fragment
from ruvera.protocol.join import sign_header
from ruvera.runtime import PutLogValue, ReplaceRecords
from ruvera.serialization import Decoder, encode
from ruvera.server.log_file import PAGE_BYTES, CorruptLogError
from ruvera.server.peer_connection import LENGTH_PREFIX, PeerConnection
from tests.fuzz.deposit_targets import DEPOSIT_TARGETS
from tests.fuzz.mutation import mutate_bytes, mutate_input
from tests.simulation.harness.disk import Disk, MemoryFile
from tests.simulation.harness.election import SimulatedElection
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    start_voters,
)
from tests.support.elections import ELECTION_ID, create_test_election
from tests.support.ledgers import build_complete_ledger
from tests.support.questions import BOUNDED
from tests.support.records import RecordWriter


def create_decrypted_cluster() -> ScriptedCluster:
    cluster = ScriptedCluster(start_voters(create_open_ledger(option_count=3), range(11)))
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    cluster.receipt = create_receipt(cluster.ledger, 0)
    cluster.ledger.close_election()
    cluster.ledger.decrypt_total()
    return cluster


def fuzz_server_frames(rng: Random) -> Iterator[None]:
    """Give a device each kind of frame, in the state that expects it and in every other."""
    corpus = []

    class RecordingVoter(LocalVoter):
        def deliver_frame(self, frame):
            corpus.append((self.state, frame))
            return super().deliver_frame(frame)

    ledger = create_open_ledger(questions=BOUNDED)
    voters = start_voters(ledger, [0], RecordingVoter) + start_voters(ledger, range(1, 11))
    dissolved = ScriptedCluster(voters)
    dissolved.collect_deals()
    dissolved.broadcast_frame(frames.Poll(dissolved.cluster_id))
    for frame in (
        frames.DepositRequest(is_exclusive=False),
        frames.Waiting(1000, True),
        frames.RetryAfter(1000),
        frames.Refused(frames.RefusalReason.WRONG_CODE),
    ):
        corpus.append((voters[0].state, frame))
    dissolved.abort_cluster(dissolved.collect_dissolves())
    cluster = ScriptedCluster(voters)
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    voters[0].deliver_frame(frames.Counted(create_receipt(ledger, 0)))
    while True:
        state, frame = rng.choice(corpus)
        voters[0].state = state if rng.random() < 0.7 else rng.choice(corpus)[0]
        with suppress(VerificationError):
            voters[0].load_device().handle_frame(mutate_input(encode(frame), rng))
        yield


def fuzz_device_frames(rng: Random) -> Iterator[None]:
    """Mutate the frames of live clusters, so that they reach gateway, lobby and coordinator."""
    mutated_frames = []

    def handle_frame(session, data, handle_original=Session.handle_frame):
        if rng.random() < 0.25:
            data = mutate_input(data, rng)
            mutated_frames.append(data)
            with suppress(VerificationError, IndexError):
                data = sign_hello(election, data)
        handle_original(session, data)

    with patch.object(Session, "handle_frame", handle_frame):
        while True:
            with SimulatedElection(rng.getrandbits(32), server_count=3) as election:
                # The privacy monitor assumes that every frame arrives as the device sent it.
                election.frame_observers.remove(election.privacy.check_frame)
                election.add_devices(150, spread_s=10)
                for _ in range(900):
                    election.world.run_for(0.1)
                    yield from (None for _ in mutated_frames)
                    mutated_frames.clear()


def sign_hello(election: SimulatedElection, data: bytes) -> bytes:
    """Sign a mutated join, as a malicious member of the roll can."""
    frame = frames.decode_device_frame(data)
    if not isinstance(frame, frames.Hello):
        return data
    credential = election.configuration.credentials[frame.join.header.voter_index]
    header = sign_header(
        election.manifest, frame.join.header, credential.derive_signing_key(ELECTION_ID)
    )
    return encode(replace(frame, join=replace(frame.join, header=header)))


def record_peer_messages() -> dict[type, bytes]:
    messages = {}
    with SimulatedElection(seed=0, server_count=9) as election:
        election.world.message_filters.append(
            lambda _sender, _receiver, message: messages.setdefault(type(message), encode(message))
        )
        election.wait_until_open()
        election.start_trustees()
        election.add_devices(25)
        election.world.run_for(10)
        election.world.hosts[election.find_leader()].wipe_disk()
        for host in election.world.hosts:
            host.start()
        election.world.run_for(30)
    return messages


def fuzz_peer_messages(rng: Random) -> Iterator[None]:
    """Feed the peer framing and message decoder a stream that is split at a random offset."""
    messages = record_peer_messages()
    decoder = Decoder(reduce(operator.or_, messages), "peer message")

    def decode_message(_sender, payload):
        with suppress(VerificationError):
            decoder.decode(payload)

    async def feed_connection():
        owner = SimpleNamespace(
            identify_peer=lambda _: 0,
            register_connection=lambda *_: None,
            unregister_connection=lambda *_: None,
            deliver=decode_message,
        )
        connection, stream = PeerConnection(owner, bytes(32), None), bytearray()
        # Both sides send the same handshake, so the connection's own output starts the stream.
        connection.connection_made(
            SimpleNamespace(write=stream.extend, abort=lambda: None, get_extra_info=str)
        )
        for message in rng.choices(list(messages.values()), k=3):
            payload = mutate_input(message, rng)
            stream += LENGTH_PREFIX.pack(len(payload)) + payload
        data = mutate_bytes(bytes(stream), rng) if rng.random() < 0.3 else bytes(stream)
        offset = rng.randint(0, len(data))
        connection.data_received(data[:offset])
        connection.data_received(data[offset:])
        connection.connection_lost(None)

    with asyncio.Runner() as runner:
        while True:
            yield runner.run(feed_connection())


def fuzz_entries(rng: Random) -> Iterator[None]:
    """Append mutations of each entry type in the state that accepts the original."""
    ledger = build_complete_ledger(create_test_election(5, 40, option_count=3))
    while True:
        machine = ElectionMachine(ledger.manifest)
        for index, (payload, verdict) in enumerate(ledger.log):
            for _ in range(30):
                version = payload[:1] if rng.random() < 0.95 else b""
                decode_verdict(machine.append(version + mutate_input(payload[1:], rng)))
                # An accepted mutation must not make the entries after it raise either.
                for later_payload, _ in ledger.log[index + 1 : index + 3]:
                    machine.append(later_payload)
                machine.truncate(index)
                yield
            assert machine.append(payload) == verdict
            machine.commit(index + 1)


def fuzz_evidence(rng: Random) -> Iterator[None]:
    """Verify mutated evidence against a subtotal that names the mutated draft."""
    ledger = create_open_ledger(questions=BOUNDED)
    cluster = ScriptedCluster(start_voters(ledger, range(10)))
    cluster.assemble_subtotal()
    key, electorate = ledger.state.election_key, ledger.election.electorate
    while True:
        evidence = mutate_input(cluster.evidence, rng)
        with suppress(VerificationError):
            digest = compute_draft_digest(decode_evidence(evidence).draft)
            subtotal = replace(cluster.subtotal, draft_digest=digest)
            verify_evidence(ledger.manifest, key, subtotal, evidence, electorate)
        yield


def fuzz_fragments(rng: Random) -> Iterator[None]:
    """Decode a segment with one fragment mutated. If its proof holds, the evidence is unchanged."""
    code = ErasureCode(create_test_election(server_count=8, voter_count=20).manifest)
    evidence = [Evidence(rng.randbytes(100), rng.randbytes(20)) for _ in range(2)]
    root, fragments = code.encode_segment(evidence, 0)
    while True:
        original, *others = rng.sample(list(fragments), fragments[0].threshold)
        with suppress(VerificationError):
            fragment = decode_fragment(mutate_input(encode(original), rng))
            code.verify_fragment(fragment, root)
            assert fragment == original and code.decode_segment([fragment, *others]) == evidence
        # A data directory can hold any data under a root of its own.
        with suppress(VerificationError):
            data = mutate_bytes(original.data, rng)
            code.decode_segment([replace(original, data=data), *others])
        yield


def fuzz_voter_inputs(rng: Random) -> Iterator[None]:
    """Parse a manifest, a receipt file, a voting code and a device state."""
    cluster = create_decrypted_cluster()
    manifest, voter = cluster.ledger.manifest, cluster.members[1]
    code, state = format_code(cluster.ledger.election.credentials[0]), voter.state
    while True:
        with suppress(InputError):
            decode_manifest(mutate_input(encode_manifest(manifest), rng))
        with suppress(RuveraError):
            receipt = decode_receipt(mutate_input(encode_receipt(cluster.receipt), rng))
            assert verify_receipt(manifest, receipt).cluster_id == cluster.cluster_id
        with suppress(InputError):
            parse_code(mutate_bytes(code.encode(), rng).decode("latin-1"))
        with suppress(RuveraError):
            voter.state = mutate_input(state, rng)
            voter.load_device()
        yield


def fuzz_records(rng: Random) -> Iterator[None]:
    """Verify a record with one file mutated. If it is accepted, its result must be the true one."""
    cluster = create_decrypted_cluster()
    writer = RecordWriter(cluster.ledger, {cluster.cluster_id: cluster.evidence})
    with TemporaryDirectory() as root:
        directory, archive = Path(root, "record"), Path(root, "record.zip")
        writer.write_directory(directory)
        writer.write_archive(archive)
        expected = verify_record(directory).result
        while True:
            record = rng.choice((directory, archive))
            path = archive if record == archive else rng.choice(sorted(directory.iterdir()))
            original = path.read_bytes()
            lines = original.split(b"\n") if path.suffix == ".jsonl" else [original]
            line_index = rng.randrange(len(lines))
            lines[line_index] = mutate_input(lines[line_index], rng)
            path.write_bytes(b"\n".join(lines))
            with suppress(VerificationError):
                assert verify_record(record).result == expected
            path.write_bytes(original)
            yield


def fuzz_log_files(rng: Random) -> Iterator[None]:
    """Recover a mutated log file, and a mutated frame that has a valid checksum."""
    records = [rng.randbytes(100), rng.randbytes(5000), b""]
    while True:
        disk = Disk()
        for index, record in enumerate(records):
            disk.write([ReplaceRecords(index, [record]), PutLogValue(b"lock", record)])
        data, start = disk.log_file.read(), rng.randrange(6) * PAGE_BYTES
        page = mutate_bytes(data[start : start + 64], rng)
        mutated_file = MemoryFile(data[:start] + page + data[start + len(page) :])
        with suppress(CorruptLogError):
            assert disk.create_snapshot(mutated_file).read_records(0, 10) == records
        disk._log._file.append_frame(mutate_input(encode((2, records, {b"lock": b""})), rng))
        with suppress(CorruptLogError):
            disk.create_snapshot().read_records(0, 10)
        yield


TARGETS = {
    "server-frames": fuzz_server_frames,
    "device-frames": fuzz_device_frames,
    "peer-messages": fuzz_peer_messages,
    "entries": fuzz_entries,
    "evidence": fuzz_evidence,
    "fragments": fuzz_fragments,
    "voter-inputs": fuzz_voter_inputs,
    "records": fuzz_records,
    "log-files": fuzz_log_files,
    **DEPOSIT_TARGETS,
}
