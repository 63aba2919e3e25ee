import asyncio
import json
import signal
import socket
import sys
from contextlib import AsyncExitStack, suppress

import msgspec
import pytest
from aiohttp import web

from ruvera.api.responses import LedgerEntry, LedgerPage, StatusResponse
from ruvera.audit.export import export_record
from ruvera.audit.verify import verify_record
from ruvera.client.api import ApiClient, ApiError, MissingEvidenceError, UnreachableError
from ruvera.client.failover import HEDGE_DELAY_S
from ruvera.election.files import encode_json_document
from ruvera.election.manifest import encode_manifest
from ruvera.election.result import build_result
from ruvera.errors import InputError
from tests.end_to_end.commands import run_ruvera
from tests.server.support import TIMEOUT_S, wait_until
from tests.support.elections import create_test_election
from tests.support.https import start_https_server
from tests.support.ledgers import LedgerBuilder, sign_checkpoint
from tests.support.records import commit_subtotal, create_evidence

PAGE_SIZE = 4
ROLL_PART_BYTES = 400
MIB = 2**20


class MockApi:
    """Serves a finished election. `statuses[port, resource]` overrides a response's status.

    The next response for each of `false_resources` has a changed byte. The first server that is
    asked for a resource in `faulty_handlers` always answers it with that handler.
    """

    def __init__(self, ports):
        self.election = election = create_test_election(3, 30, ports=[(port, 0) for port in ports])
        self.manifest, self.ports, self.statuses = election.manifest, ports, {}
        self.false_resources, self.should_interrupt_roll, self.roll_offsets = set(), False, []
        self.faulty_handlers, self.faulty_ports = {}, {}
        self.ledger = ledger = LedgerBuilder(election)
        self.bodies = {"/v1/roll": bytes(election.roll.data)}
        ledger.open_election()
        for start in (0, 10, 20):
            votes = [(item, int(start > 0)) for item in election.credentials[start : start + 10]]
            key = ledger.state.election_key
            subtotal, evidence = create_evidence(
                self.manifest, election.roll, key, votes, ledger.rng
            )
            commit_subtotal(ledger, subtotal, evidence)
            self.bodies[f"/v1/evidence/{subtotal.cluster_id.hex()}"] = evidence
        ledger.close_election()
        ledger.decrypt_total()
        result = build_result(self.manifest, ledger.state.tally, self.manifest.roll_size)
        self.bodies["/v1/result"] = msgspec.json.encode(result)
        self.bodies["/v1/checkpoint"] = msgspec.json.encode(ledger.create_checkpoint())

    async def handle_request(self, request):
        port, resource = request.url.port, request.path.split("/")[2]
        if status := self.statuses.get((port, resource)):
            return web.json_response({"error": "error", "message": f"no {resource}"}, status=status)
        handler = self.faulty_handlers.get(resource)
        if handler and self.faulty_ports.setdefault(resource, port) == port:
            return await handler(request)
        if resource == "evidence" and request.path not in self.bodies:
            return web.json_response({"error": "evidence_unreachable", "message": ""}, status=503)
        if resource == "checkpoints":
            return web.json_response({"status": "included"})
        if resource == "ledger":
            return web.Response(body=self._encode_ledger_page(int(request.query["start"])))
        if resource == "status":
            return web.Response(body=self._encode_status(self.ports.index(port)))
        if resource == "roll":
            return await self._send_roll(request, self.bodies[request.path][request.http_range])
        return web.Response(body=self._falsify_once(resource, self.bodies[request.path]))

    def _falsify_once(self, resource, data):
        if resource not in self.false_resources:
            return data
        self.false_resources.remove(resource)
        index = len(data) // 2
        return data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]

    async def _send_roll(self, request, body):
        self.roll_offsets.append(offset := request.http_range.start or 0)
        if not offset or not self.should_interrupt_roll:
            return web.Response(body=self._falsify_once("roll", body), status=206)
        self.should_interrupt_roll = False
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(body))})
        await response.prepare(request)
        await response.write(body[:100])
        await asyncio.sleep(0.1)
        request.transport.close()
        return response

    def _encode_ledger_page(self, start):
        log, end = self.ledger.log, start + PAGE_SIZE
        entries = [LedgerEntry(index, *pair) for index, pair in enumerate(log[start:end], start)]
        entries[0] = LedgerEntry(start, self._falsify_once("ledger", log[start][0]), log[start][1])
        return msgspec.json.encode(LedgerPage(entries, len(log), end if end < len(log) else None))

    def _encode_status(self, server_index):
        status = {item.name: 0 for item in msgspec.structs.fields(StatusResponse) if item.required}
        status.update(server_index=server_index, manifest_digest=self.manifest.digest.hex())
        status.update(is_ready=True, has_quorum=True, phase="decrypted", regions=[], blockers=[])
        return msgspec.json.encode(status)


@pytest.fixture
async def api(tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0,))
    monkeypatch.setattr("ruvera.audit.export._ROLL_PART_BYTES", ROLL_PART_BYTES)
    async with AsyncExitStack() as exit_stack:
        listeners = [
            exit_stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)
        ]
        api = MockApi([listener.getsockname()[1] for listener in listeners])
        for listener, identity in zip(listeners, api.election.identities, strict=True):
            runner = await start_https_server(
                listener, identity, tmp_path, api.handle_request, api.election.manifest.digest
            )
            exit_stack.push_async_callback(runner.cleanup)
        yield api


async def test_export_fails_over_when_no_server_has_every_part(api, tmp_path):
    for serving_port, resource in zip(api.ports, ("roll", "ledger", "evidence"), strict=True):
        api.statuses |= {(port, resource): 503 for port in api.ports if port != serving_port}
    await export_record(api.manifest, tmp_path / "record")
    assert verify_record(tmp_path / "record").result.counts == (10, 20)


@pytest.mark.parametrize(
    ("resource", "status", "error_type", "message"),
    [
        ("evidence", 503, UnreachableError, r"evidence of cluster \w+ .* indexes \[0, 1\]"),
        ("result", 409, ApiError, "no result"),
    ],
)
async def test_failed_export_leaves_no_output(api, tmp_path, resource, status, error_type, message):
    api.statuses = {(port, resource): status for port in api.ports}
    with pytest.raises(error_type, match=message):
        await export_record(api.manifest, tmp_path / "record")
    assert not (tmp_path / "record").exists()


async def test_export_without_result_does_not_request_it(api, tmp_path):
    api.statuses = {(port, "result"): 409 for port in api.ports}
    await export_record(api.manifest, tmp_path / "record", include_result=False)
    assert len((tmp_path / "record/evidence.jsonl").read_bytes().splitlines()) == 3
    assert not (tmp_path / "record/result.json").exists()


async def test_export_refuses_a_directory_with_files(api, tmp_path):
    with pytest.raises(InputError, match="is not empty"):
        await export_record(api.manifest, tmp_path)


@pytest.mark.parametrize("resource", ["roll", "ledger", "evidence"])
async def test_export_replaces_a_false_part(api, tmp_path, resource):
    api.false_resources = {resource}
    await export_record(api.manifest, tmp_path / "record")
    assert not api.false_resources
    assert verify_record(tmp_path / "record").result.counts == (10, 20)


async def test_export_resumes_an_interrupted_roll(api, tmp_path):
    api.should_interrupt_roll = True
    await export_record(api.manifest, tmp_path / "record")
    assert api.roll_offsets[:3] == [0, ROLL_PART_BYTES, ROLL_PART_BYTES]
    assert api.roll_offsets.count(0) == 1
    assert verify_record(tmp_path / "record").result.counts == (10, 20)


async def test_export_waits_while_every_server_is_busy(api, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0.01,) * 1000)
    api.statuses = {(port, "ledger"): 503 for port in api.ports}
    export = asyncio.create_task(export_record(api.manifest, tmp_path / "record"))
    await wait_until(lambda: "Retrying" in caplog.text)
    api.statuses = {}
    await export
    assert verify_record(tmp_path / "record").result.counts == (10, 20)


async def export_despite_fault(api, tmp_path, monkeypatch, resource, handler):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0,) * 30)
    api.faulty_handlers[resource] = handler
    assert not await asyncio.wait_for(export_record(api.manifest, tmp_path / "record"), TIMEOUT_S)
    assert verify_record(tmp_path / "record").result.counts == (10, 20)


def create_stream_handler(chunk, chunk_count, delay_s):
    async def send_stream(request):
        response = web.StreamResponse(status=206 if "Range" in request.headers else 200)
        await response.prepare(request)
        with suppress(ConnectionError):
            for _ in range(chunk_count):
                await response.write(chunk)
                send_stream.sent_bytes += len(chunk)
                await asyncio.sleep(delay_s)
        return response

    send_stream.sent_bytes = 0
    return send_stream


@pytest.mark.parametrize("resource", ["roll", "ledger", "evidence", "checkpoint"])
async def test_export_leaves_a_server_that_sends_slowly(api, tmp_path, monkeypatch, resource):
    handler = create_stream_handler(b" ", 1000, 0.1)
    await export_despite_fault(api, tmp_path, monkeypatch, resource, handler)


@pytest.mark.parametrize("missing_entry_count", [1, 5])
async def test_export_replaces_a_checkpoint_from_before_the_result(
    api, tmp_path, monkeypatch, missing_entry_count
):
    size = len(api.ledger.log) - missing_entry_count
    checkpoint = sign_checkpoint(api.election, 1, size, api.ledger.tree.get_root(size))

    async def send_checkpoint(_request):
        return web.Response(body=msgspec.json.encode(checkpoint))

    await export_despite_fault(api, tmp_path, monkeypatch, "checkpoint", send_checkpoint)


@pytest.mark.parametrize("resource", ["roll", "evidence"])
async def test_export_stops_reading_an_oversized_part(api, tmp_path, monkeypatch, resource):
    handler = create_stream_handler(bytes(MIB), 200, 0)
    await export_despite_fault(api, tmp_path, monkeypatch, resource, handler)
    assert 0 < handler.sent_bytes < 100 * MIB


@pytest.mark.parametrize(
    ("entry_count", "payload_bytes", "delay_s"), [(0, 0, 0), (1, 1, 0.3), (1, 2 * MIB, 0)]
)
async def test_export_leaves_a_server_with_empty_slow_or_oversized_ledger_pages(
    api, tmp_path, monkeypatch, entry_count, payload_bytes, delay_s
):
    monkeypatch.setattr("ruvera.audit.export._MIN_RATE_WINDOW_S", 0.1)
    monkeypatch.setattr("ruvera.audit.export._BASE_LEDGER_BYTES", MIB)
    # A fixed order makes the number of requests to the faulty server exact.
    monkeypatch.setattr(ApiClient, "shuffle_servers", ApiClient.rotate_servers)
    starts = []

    async def send_page(request):
        starts.append(start := int(request.query["start"]))
        await asyncio.sleep(delay_s)
        payload, verdict = api.ledger.log[start]
        entries = [LedgerEntry(start, payload.ljust(payload_bytes), verdict)] * entry_count
        return web.Response(body=msgspec.json.encode(LedgerPage(entries, 99, start + entry_count)))

    await export_despite_fault(api, tmp_path, monkeypatch, "ledger", send_page)
    assert starts == [0]


async def test_only_a_declaration_marks_evidence_as_lost(api, tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0.01,) * 10**5)
    monkeypatch.setattr("ruvera.election.record.MISSING_EVIDENCE_WAIT_S", 0.1)
    path = [path for path in api.bodies if "evidence" in path][1]
    del api.bodies[path]
    with pytest.raises(InputError, match=rf"(?s)cluster {path[-64:]}.*--declare-lost 1"):
        await asyncio.wait_for(export_record(api.manifest, tmp_path / "record"), TIMEOUT_S)
    assert not (tmp_path / "record").exists()
    export = export_record(api.manifest, tmp_path / "record", declared_lost_count=1)
    [entry] = await asyncio.wait_for(export, TIMEOUT_S)
    assert path.endswith(entry.subtotal.cluster_id.hex())
    lines = (tmp_path / "record/evidence.jsonl").read_bytes().splitlines()
    assert [bool(msgspec.json.decode(line)["evidence"]) for line in lines] == [True, False, True]


async def test_export_waits_for_a_holder_that_restarts(api, tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0.01,) * 1000)
    bodies = api.bodies
    api.bodies = {path: body for path, body in bodies.items() if "evidence" not in path}
    export = asyncio.create_task(export_record(api.manifest, tmp_path / "record"))
    await wait_until(lambda: "Retrying" in caplog.text)
    api.bodies = bodies
    assert not await export


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
async def test_export_can_be_repeated_after_a_signal(api, tmp_path, signal_number):
    manifest_path, output_directory = tmp_path / "manifest.json", tmp_path / "record"
    manifest_path.write_bytes(encode_manifest(api.manifest))
    api.statuses = {(port, "evidence"): 503 for port in api.ports}
    arguments = ["export", "--election", manifest_path, "--output", output_directory]
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "ruvera", *arguments)
    try:
        await wait_until(lambda: any(output_directory.glob("*/ledger.jsonl")))
    finally:
        process.send_signal(signal_number)
        await process.wait()
    assert output_directory.exists() == (signal_number == signal.SIGKILL)
    api.statuses = {}
    await export_record(api.manifest, output_directory)
    assert all(path.is_file() for path in output_directory.iterdir())
    assert verify_record(output_directory).result.counts == (10, 20)


async def test_wait_for_missing_evidence_delays_no_other_request(api, tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (3600,))
    monkeypatch.setattr("ruvera.audit.export._MAX_EVIDENCE_REQUESTS", 1)
    requested_entries = set()

    async def report_missing_evidence(_client, entry):
        requested_entries.add(entry)
        raise MissingEvidenceError(503, "evidence_unreachable", "")

    monkeypatch.setattr(ApiClient, "get_committed_evidence", report_missing_evidence)
    export = asyncio.create_task(export_record(api.manifest, tmp_path / "record"))
    await wait_until(lambda: len(requested_entries) == 3)
    export.cancel()
    await asyncio.wait([export])


async def test_export_adds_no_requests_while_the_answers_are_slow(api, tmp_path, monkeypatch):
    get_evidence, pending_entries, pending_counts = ApiClient.get_committed_evidence, [], []

    async def get_evidence_slowly(client, entry):
        pending_entries.append(entry)
        pending_counts.append(len(pending_entries))
        await asyncio.sleep(1.1 * HEDGE_DELAY_S)
        pending_entries.remove(entry)
        return await get_evidence(client, entry)

    monkeypatch.setattr(ApiClient, "get_committed_evidence", get_evidence_slowly)
    assert not await export_record(api.manifest, tmp_path / "record")
    assert max(pending_counts) < len(pending_counts)


@pytest.mark.parametrize(
    ("size_offset", "is_included", "expected_warning"),
    [
        (-2, True, None),
        (-2, False, "have lost committed entries"),
        (5, False, "a rollback is not ruled out"),
    ],
)
async def test_saved_checkpoint_is_compared_with_the_ledger_without_a_quorum(
    api, tmp_path, size_offset, is_included, expected_warning
):
    """K720."""
    api.election.write(tmp_path / "election")
    api.statuses = {(port, "checkpoints"): 503 for port in api.ports}
    size = len(api.ledger.log) + size_offset
    root = api.ledger.tree.get_root(size) if is_included else bytes(32)
    data = encode_json_document(sign_checkpoint(api.election, 1, size, root))
    (path := tmp_path / f"checkpoint-{api.manifest.digest.hex()[:16]}.json").write_bytes(data)
    exit_code = 3 if expected_warning else 0
    for command in ("result", "export --output record"):
        arguments = f"{command} --election election"
        output = await asyncio.to_thread(run_ruvera, tmp_path, arguments, exit_code)
        assert expected_warning in output if expected_warning else "Warning" not in output
    assert path.read_bytes() == data
    for command, code in (("verify record", exit_code), ("certificate record --output out", 0)):
        assert ("may have been rolled back" in run_ruvera(tmp_path, command, code)) != is_included
    certificate = json.loads((tmp_path / "out/certificate.json").read_bytes())
    assert certificate.get("unmatched_checkpoint_size") == (None if is_included else size)
    assert ("rolled back" in (tmp_path / "out/certificate.html").read_text()) != is_included


async def test_checkpoint_is_saved_over_a_slow_link_or_else_a_warning_says_so(api, tmp_path):
    """K770."""

    async def respond_slowly(request):
        await asyncio.sleep(4)
        return web.Response(body=api.bodies[request.path])

    api.election.write(tmp_path / "election")
    api.statuses = {(port, "checkpoints"): 503 for port in api.ports}
    command = "result --election election"
    assert "was not updated" in await asyncio.to_thread(run_ruvera, tmp_path, command)
    api.statuses = {(port, "checkpoint"): 503 for port in api.ports[1:]}
    api.faulty_handlers["checkpoint"] = respond_slowly
    assert "Warning" not in await asyncio.to_thread(run_ruvera, tmp_path, command)
    assert any(tmp_path.glob("checkpoint-*.json"))
