import asyncio
import sqlite3
import time
import zipfile
from contextlib import closing
from io import BytesIO

import aiohttp
import msgspec
import pytest
from aiohttp import web
from prometheus_client.parser import text_string_to_metric_families

from ruvera.api.responses import LedgerPage, RollMembership
from ruvera.audit.export import export_record
from ruvera.audit.verify import verify_record
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf, verify_checkpoint
from ruvera.election.manifest import encode_manifest
from ruvera.election.receipt import decode_receipt, verify_election_key, verify_receipt
from ruvera.election.roll import verify_membership
from ruvera.election.verified_roll import CorruptRollError, PinnedRoll
from ruvera.errors import InputError
from ruvera.node.evidence import fragment_store, store
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.messages import EvidenceResponse
from ruvera.node.evidence.repair import EvidenceRepair
from ruvera.protocol.evidence import decode_evidence
from ruvera.server import views
from ruvera.server.database import DATABASE_FILE_NAME
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.storage import initialize_data_directory
from tests.server.support import wait_until

BALLOT_COUNT = 24
PEER_COUNT = 12
LEDGER_PATHS = [
    *(f"/v1/{name}" for name in ("election-key", "turnout", "ledger", "checkpoint", "subtotals")),
    *(
        f"/v1/{name}"
        for name in ("evidence/" + "0" * 64, "receipts/0", "roll/0", "result", "record")
    ),
]


async def fetch_body(deployment, path, body_type):
    return msgspec.json.decode((await deployment.send_request(path)).body, type=body_type)


async def cast_ballots(deployment):
    """Open the election and cast BALLOT_COUNT ballots, a third of them for option 1."""
    await deployment.open_election()
    await deployment.cast_ballots([int(index % 3 == 0) for index in range(BALLOT_COUNT)])


async def wait_for_results(deployment, monkeypatch):
    """Move the servers' clocks past the close, and return each server's result."""
    closes_at_s = deployment.manifest.closes_at_s
    monkeypatch.setattr(LoopRuntime, "get_wall_time_s", lambda _: time.time() + closes_at_s)
    with deployment.run_trustees():
        indexes = range(deployment.manifest.server_count)
        return [(await deployment.wait_for_result(i)).document for i in indexes]


@pytest.mark.parametrize("server_count", [3])
async def test_server_that_has_not_caught_up_serves_no_ledger_data(deployment):
    await deployment.start_server(0)
    for path in [*LEDGER_PATHS, "/readyz"]:
        response = await deployment.send_request(path)
        assert response.error == (503, "not_ready")
        assert response.headers["Retry-After"] == "1"
    status = (await deployment.send_request("/v1/status")).document
    assert (status["phase"], status["ballot_count"], status["ledger_size"]) == (None, None, None)
    assert status["blockers"]
    assert (await deployment.send_request("/healthz")).status == 200
    assert b"ruvera_stored_ballots" not in (await deployment.send_request("/metrics")).body


async def test_changed_roll_key_stops_the_server(deployment, monkeypatch):
    def raise_error(*_arguments):
        raise CorruptRollError("roll.bin has changed")

    def record_abort(error):
        errors.append(error)
        raise web.HTTPServiceUnavailable

    errors = []
    await deployment.open_election()
    monkeypatch.setattr("ruvera.server.responses.abort_process", record_abort)
    monkeypatch.setattr(PinnedRoll, "_read_block", raise_error)
    await deployment.send_request("/v1/roll/7")
    assert list(map(type, errors)) == [CorruptRollError]


async def test_manifest_key_and_roll_are_served_exactly(deployment):
    await deployment.open_election()
    manifest = deployment.manifest
    verify_election_key(manifest, await fetch_body(deployment, "/v1/election-key", ProvenEntry))
    assert (await deployment.send_request("/v1/manifest")).body == encode_manifest(manifest)
    assert (await deployment.send_request("/v1/roll")).body == deployment.election.roll.data
    membership = await fetch_body(deployment, "/v1/roll/7", RollMembership)
    verify_membership(manifest, 7, membership.public_key, membership.proof)


async def test_bad_requests_get_json_errors_that_any_origin_can_read(deployment):
    await deployment.open_election()
    expected_errors = {
        "/v1/ledger?start=-1": (400, "bad_request"),
        "/v1/ledger?start=" + "9" * 5000: (400, "bad_request"),
        "/v1/ledger?limit=0": (400, "bad_request"),
        "/v1/subtotals?limit=1001": (400, "bad_request"),
        "/v1/subtotals?start=\u0663": (400, "bad_request"),
        "/v1/evidence/xyz": (400, "bad_request"),
        "/v1/evidence/" + "0" * 64: (404, "no_subtotal"),
        "/v1/receipts/one": (400, "bad_request"),
        "/v1/receipts/0": (404, "no_receipt"),
        "/v1/receipts/30": (404, "not_on_roll"),
        "/v1/roll/30": (404, "not_on_roll"),
        "/v2/status": (404, "not_found"),
    }
    for path, expected in expected_errors.items():
        response = await deployment.send_request(path)
        assert response.error == expected, path
        assert response.headers["Access-Control-Allow-Origin"] == "*"
    response = await deployment.send_request("/v1/status", method="POST")
    assert response.error == (405, "method_not_allowed")


@pytest.mark.parametrize("max_page_bytes", [1, views.MAX_PAGE_BYTES])
async def test_ledger_pages_hash_to_the_checkpoint(deployment, monkeypatch, max_page_bytes):
    monkeypatch.setattr(views, "MAX_PAGE_BYTES", max_page_bytes)
    await deployment.open_election()
    checkpoint = await fetch_body(deployment, "/v1/checkpoint", Checkpoint)
    verify_checkpoint(deployment.manifest, checkpoint)
    entries, start = [], 0
    while start is not None:
        page = await fetch_body(deployment, f"/v1/ledger?start={start}&limit=2", LedgerPage)
        assert 1 <= len(page.entries) <= min(2, max_page_bytes)
        entries += page.entries
        start = page.next_start
    tree = MerkleTree(hash_ledger_leaf(entry.payload, entry.verdict) for entry in entries)
    assert tree.get_root(checkpoint.size) == checkpoint.root
    page = await fetch_body(deployment, "/v1/ledger?start=9999", LedgerPage)
    assert (page.entries, page.next_start) == ([], None)
    assert page.total_count - len(entries) in (0, 1)  # A tick may have followed.


@pytest.mark.parametrize("server_count", [3])
async def test_election_from_cast_to_verified_record(deployment, tmp_path, monkeypatch):
    await cast_ballots(deployment)
    for index in range(PEER_COUNT):
        receipt = decode_receipt((await deployment.wait_for_status(f"/v1/receipts/{index}")).body)
        details = verify_receipt(deployment.manifest, receipt)
        subtotals = (await deployment.send_request("/v1/subtotals")).document["subtotals"]
        (subtotal,) = [item for item in subtotals if index in item["voter_indexes"]]
        commitment = subtotal["commitments"][subtotal["voter_indexes"].index(index)]
        assert commitment == details.commitment_digest.hex()
    evidence_path = f"/v1/evidence/{details.cluster_id.hex()}"
    copies = {(await deployment.wait_for_status(evidence_path, index)).body for index in range(3)}
    assert len(copies) == 1
    samples = (await deployment.send_request("/v1/turnout")).document["samples"]
    assert (samples[0]["ballot_count"], samples[-1]["ballot_count"]) == (0, PEER_COUNT)
    metrics_text = (await deployment.send_request("/metrics")).body.decode()
    metrics = {item.name: item.samples[0] for item in text_string_to_metric_families(metrics_text)}
    assert metrics["ruvera_stored_ballots"].value == PEER_COUNT
    for path in ("/v1/result", "/v1/record"):
        assert (await deployment.send_request(path)).error == (409, "not_available")

    result, *other_results = await wait_for_results(deployment, monkeypatch)
    assert [item["counts"] for item in (result, *other_results)] == [[16, 8]] * 3
    status = (await deployment.send_request("/v1/status")).document
    assert (
        result["grace_ended_at_s"] == status["grace_ended_at_s"] > deployment.manifest.closes_at_s
    )
    assert (result["grace_ballot_count"], status["period"]) == (24 - PEER_COUNT, "closed")
    assert (status["good_key_share_count"], status["electorate_size"]) == (3, 30)
    (tmp_path / "record.zip").write_bytes((await deployment.send_request("/v1/record")).body)
    report = await asyncio.to_thread(verify_record, tmp_path / "record.zip")
    assert list(report.result.counts) == [16, 8]

    async def download_evidence():
        archive = zipfile.ZipFile(BytesIO((await deployment.send_request("/v1/record")).body))
        assert msgspec.json.decode(archive.read("result.json"))["counts"] == [16, 8]
        lines = archive.read("evidence.jsonl").splitlines()
        return [msgspec.json.decode(line)["evidence"] for line in lines]

    def read_no_evidence(_storage, cluster_id, *_digests):
        return EvidenceResponse(cluster_id, None, None)

    def fail_first_fetch(fetcher, entry, callback):
        monkeypatch.setattr(EvidenceFetcher, "fetch", fetch_evidence)
        return fetch_evidence(fetcher, entry, lambda _: callback(None))

    expected_evidence, fetch_evidence = await download_evidence(), EvidenceFetcher.fetch
    assert expected_evidence
    assert all(expected_evidence)
    monkeypatch.setattr(EvidenceFetcher, "fetch", fail_first_fetch)
    assert await download_evidence() == expected_evidence

    monkeypatch.setattr(store, "read_evidence", read_no_evidence)
    monkeypatch.setattr(fragment_store, "read_fragment", lambda *_: None)
    monkeypatch.setattr("ruvera.election.record.MISSING_EVIDENCE_WAIT_S", 0.1)
    assert (await deployment.send_request(evidence_path)).error == (503, "evidence_unreachable")
    with pytest.raises(aiohttp.ClientError):
        await deployment.send_request("/v1/record")


@pytest.mark.parametrize("server_count", [3])
async def test_record_verifies_without_any_full_copy(deployment, monkeypatch, tmp_path):
    await cast_ballots(deployment)
    await wait_for_results(deployment, monkeypatch)
    async with asyncio.timeout(60):
        for index in range(3):
            metrics = b""
            while b"ruvera_evidence_backlog_seconds 0.0\n" not in metrics:
                await asyncio.sleep(0.5)
                metrics = (await deployment.send_request("/metrics", index)).body
    monkeypatch.setattr(
        store, "read_evidence", lambda _, cluster_id, *__: EvidenceResponse(cluster_id, None, None)
    )
    assert await export_record(deployment.manifest, tmp_path / "record") == []
    report = await asyncio.to_thread(verify_record, tmp_path / "record")
    assert list(report.result.counts) == [16, 8]


@pytest.mark.parametrize("server_count", [3])
async def test_record_marks_no_evidence_as_lost_while_its_holders_time_out(
    deployment, monkeypatch, tmp_path
):
    await cast_ballots(deployment)
    await wait_for_results(deployment, monkeypatch)
    subtotal = (await deployment.send_request("/v1/subtotals")).document["subtotals"][0]
    monkeypatch.setattr(fragment_store, "read_fragment", lambda *_: None)
    with monkeypatch.context() as patch:
        patch.setattr("ruvera.node.evidence.fetcher.REQUEST_TIMEOUT_S", 0.05)
        patch.setattr("ruvera.election.record.MISSING_EVIDENCE_WAIT_S", 0)
        patch.setattr("ruvera.audit.export._RETRY_DELAYS_S", (0.5,) * 5)
        # The store sends what it reads, and the fetcher ignores another cluster's response.
        patch.setattr(store, "read_evidence", lambda *_: EvidenceResponse(bytes(32), None, None))
        with pytest.raises(InputError, match=r"(?s)could not be obtained.*did not answer"):
            await export_record(deployment.manifest, tmp_path / "record")
        with pytest.raises(aiohttp.ClientError):
            await deployment.send_request("/v1/record")
        response = await deployment.send_request(f"/v1/evidence/{subtotal['cluster_id']}")
        assert response.error == (503, "evidence_unreachable")
        assert response.document["silent_servers"] == [0, 1, 2]
    assert await export_record(deployment.manifest, tmp_path / "record") == []

    def ignore_requests_on_one_server(storage, cluster_id, *_digests):
        is_silent = storage._database._directory == deployment.options[1].data_directory
        return EvidenceResponse(bytes(32) if is_silent else cluster_id, None, None)

    monkeypatch.setattr("ruvera.node.evidence.fetcher.REQUEST_TIMEOUT_S", 0.5)
    monkeypatch.setattr("ruvera.election.record.MISSING_EVIDENCE_WAIT_S", 0)
    monkeypatch.setattr(store, "read_evidence", ignore_requests_on_one_server)
    with pytest.raises(InputError, match=f"may have it: .*{deployment.manifest.servers[1].name}"):
        await export_record(deployment.manifest, tmp_path / "partial")
    assert await export_record(deployment.manifest, tmp_path / "partial", declared_lost_count=9)


@pytest.mark.parametrize("server_count", [3])
async def test_server_without_a_quorum_neither_confirms_nor_denies_a_ballot(deployment):
    await cast_ballots(deployment)
    await deployment.wait_for_status("/v1/receipts/0")
    await deployment.stop_server(1)
    await deployment.stop_server(2)
    assert (await deployment.wait_for_status("/readyz", status=503)).error == (503, "no_quorum")
    assert (await deployment.send_request("/v1/receipts/0")).error == (503, "no_quorum")
    assert (await deployment.send_request("/v1/roll/0")).error == (503, "no_quorum")
    assert (await deployment.send_request("/v1/receipts/29")).error == (503, "no_quorum")
    assert (await deployment.send_request("/v1/roll/30")).error == (503, "no_quorum")
    assert not (await deployment.send_request("/v1/status")).document["has_quorum"]


async def test_readiness_waits_for_the_evidence_scan(deployment, monkeypatch):
    monkeypatch.setattr(EvidenceRepair, "start", lambda _: None)
    initialize_data_directory(deployment.options[0].data_directory, deployment.manifest)
    await deployment.start_server(0)
    await deployment.wait_for_status("/v1/election-key")
    assert (await deployment.send_request("/readyz")).error == (503, "not_ready")


@pytest.mark.parametrize("server_count", [2])
async def test_corrupt_evidence_is_served_from_a_peer_and_stored_again(deployment):
    await cast_ballots(deployment)
    await deployment.wait_for_status("/v1/receipts/0")
    subtotal = (await deployment.send_request("/v1/subtotals")).document["subtotals"][0]
    path = f"/v1/evidence/{subtotal['cluster_id']}"
    expected = (await deployment.send_request(path)).body
    draft = decode_evidence(expected).draft
    database_path = deployment.options[0].data_directory / DATABASE_FILE_NAME
    with closing(
        sqlite3.connect(database_path, isolation_level=None, check_same_thread=False)
    ) as database:
        statement = "UPDATE evidence SET value = x'00' WHERE value = ?"
        assert (await asyncio.to_thread(database.execute, statement, [draft])).rowcount == 1
        assert (await deployment.send_request(path)).body == expected
        query = "SELECT 1 FROM evidence WHERE value = ?"
        await wait_until(lambda: database.execute(query, [draft]).fetchall())
