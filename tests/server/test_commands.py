import asyncio
import json
import os
import resource
import shutil
import signal
import socket
import sys
from contextlib import closing
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from importlib.metadata import version
from types import SimpleNamespace

import aiohttp
import pytest
from click.testing import CliRunner
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec import structs

from ruvera.cli.main import main
from ruvera.consensus.store import LedgerStore
from ruvera.election.checkpoint import Checkpoint, QuorumKind
from ruvera.election.closing_record import FileKeyDirectoryStore
from ruvera.election.manifest import MANIFEST_FILE, encode_manifest
from ruvera.election.roll import ROLL_FILE
from ruvera.errors import InputError
from ruvera.node.evidence.repair import EvidenceRepair
from ruvera.node.lifecycle import officer_waiver
from ruvera.runtime import Table
from ruvera.server.database import DATABASE_FILE_NAME
from ruvera.server.process import load_configuration
from ruvera.server.storage import BlockingStorage
from tests.server.support import TIMEOUT_S, wait_for_disconnect
from tests.support.elections import HOST, create_test_election

BROWSER_NAME = "browser.test"


def build_arguments(command, options):
    return [
        command,
        f"--election={options.election_directory}",
        f"--keys={options.key_directory}",
        f"--data={options.data_directory}",
    ]


def run_init(options):
    result = CliRunner().invoke(main, build_arguments("init", options), catch_exceptions=False)
    return result.output


@pytest.fixture
async def start_process(deployment):
    processes = []

    async def start_process(*options, **keywords):
        arguments = [
            *build_arguments("server", deployment.options[0]),
            f"--listen={HOST}",
            *options,
        ]
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "ruvera", *arguments, stderr=asyncio.subprocess.PIPE, **keywords
        )
        processes.append(process)
        return process

    yield start_process
    for process in processes:
        if process.returncode is None:
            process.kill()
            await process.communicate()


async def wait_for_exit(process):
    _, output = await asyncio.wait_for(process.communicate(), TIMEOUT_S)
    return process.returncode, output.decode()


async def test_server_locks_its_directory_stops_on_a_signal_and_restarts(deployment, start_process):
    assert "Initialized" in run_init(deployment.options[0])
    key_payloads = set()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        process = await start_process()
        key_payloads.add((await deployment.wait_for_status("/v1/election-key")).document["payload"])
        for port in (deployment.manifest.servers[0].port, deployment.manifest.servers[0].peer_port):
            for data in (b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"):
                with socket.create_connection((HOST, port)) as failed_handshake:
                    failed_handshake.sendall(data)
        reader, writer = await deployment.open_stream()
        writer.write(b"\0\r\n\r\n")
        await wait_for_disconnect(reader, writer)
        assert "in use by another process" in (await wait_for_exit(await start_process()))[1]
        async with deployment.session.ws_connect(deployment.build_url("/v1/vote")):
            process.send_signal(signal_number)
            exit_status, output = await wait_for_exit(process)
        assert exit_status == 0
        assert {json.loads(line)["level"] for line in output.splitlines()} == {"info"}, output
    assert len(key_payloads) == 1


async def test_corrupt_database_stops_the_server_with_one_line(deployment, start_process):
    run_init(deployment.options[0])
    (deployment.options[0].data_directory / DATABASE_FILE_NAME).write_bytes(b"x" * 8192)
    exit_status, output = await wait_for_exit(await start_process())
    assert (exit_status, output.count("\n")) == (1, 1)
    record = json.loads(output)
    assert record["level"] == "critical" and "is corrupt" in record["message"]


async def test_missing_roll_stops_the_server_with_a_json_line(deployment, start_process):
    (deployment.options[0].election_directory / ROLL_FILE).unlink()
    exit_status, output = await wait_for_exit(await start_process())
    record = json.loads(output)
    assert (exit_status, record["level"]) == (1, "critical") and ROLL_FILE in record["message"]


async def test_failed_write_stops_the_server_and_a_restart_recovers(deployment, start_process):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (33_000, 33_000))

    run_init(deployment.options[0])
    environment = {**os.environ, "PYTHONDONTWRITEBYTECODE": "1"}
    process = await start_process(preexec_fn=limit_file_size, env=environment)
    exit_status, output = await wait_for_exit(process)
    assert exit_status == 1
    assert "check the disk's free space" in json.loads(output.splitlines()[-1])["message"]
    await start_process()
    await deployment.wait_for_status("/v1/election-key")


async def test_second_init_is_refused_even_after_the_disk_is_lost(deployment, start_process):
    options = deployment.options[0]
    run_init(options)
    assert "already initialized" in run_init(options)
    process = await start_process()
    await deployment.wait_for_status("/v1/election-key")
    process.terminate()
    await wait_for_exit(process)
    shutil.rmtree(options.data_directory)
    assert "already initialized" in run_init(options)
    assert not options.data_directory.exists()


@pytest.mark.parametrize("has_opened", [False, True])
async def test_repeated_or_late_init_needs_all_servers_at_the_first_start(
    deployment, monkeypatch, has_opened
):
    options, manifest = deployment.options[0], load_configuration(deployment.options[0]).manifest
    now_s = manifest.opens_at_s + (1 if has_opened else -1)
    monkeypatch.setattr("ruvera.cli.server.time", SimpleNamespace(time=lambda: now_s))
    for is_late in (has_opened, True):
        assert ("first start of all servers" in run_init(options)) == is_late
        with closing(BlockingStorage(options.data_directory, manifest.digest)) as storage:
            store = LedgerStore(storage)
            assert store.read_metadata(manifest).has_data
            assert store.read_provenance().is_initialized_late == is_late
        shutil.rmtree(options.data_directory)


async def test_keys_inside_the_data_directory_are_refused(deployment, tmp_path):
    assert "must be outside" in run_init(replace(deployment.options[0], data_directory=tmp_path))


async def test_files_of_another_election_are_refused(deployment, tmp_path):
    options, other_directory = deployment.options[0], tmp_path / "other"
    create_test_election(1, 5, seed=1).write(other_directory)
    assert "does not belong" in run_init(replace(options, election_directory=other_directory))
    shutil.copy(other_directory / ROLL_FILE, options.election_directory)
    assert "but the manifest expects" in run_init(options)
    assert not options.data_directory.exists()


async def test_second_pem_block_is_refused(deployment):
    options, manifest = deployment.options[0], deployment.manifest
    peer = create_test_election(2, 5, seed=1).manifest.servers[1]
    certificate = peer.certificate + manifest.servers[0].certificate
    servers = (*manifest.servers, structs.replace(peer, region=0, certificate=certificate))
    manifest = structs.replace(manifest, servers=servers)
    (options.election_directory / MANIFEST_FILE).write_bytes(encode_manifest(manifest))
    with pytest.raises(InputError, match=f"{peer.name} .* exactly one PEM block"):
        load_configuration(options)


async def test_recover_stores_only_its_latest_waiver_consent(deployment):
    options = deployment.options[0]
    run_init(options)
    for flags, expected_value in ((["--without-officer"], b"\1"), ([], b"\0")):
        CliRunner().invoke(main, [*build_arguments("recover", options), "--yes", *flags])
        with closing(
            BlockingStorage(options.data_directory, deployment.manifest.digest)
        ) as storage:
            assert storage.get(Table.METADATA, officer_waiver.STORAGE_KEY) == expected_value


async def test_recover_warns_of_a_new_directory_and_of_a_close_that_it_lacks(deployment):
    options, manifest = deployment.options[0], deployment.manifest
    store = FileKeyDirectoryStore(options.key_directory, manifest.digest)
    store.update_record(
        lambda record: record.sign_root(
            bytes(32), Checkpoint(1, 9, bytes(32), b"", QuorumKind.MEMBERS)
        )
    )
    for is_first in (True, False):
        flags = ["--discard-unavailable-commits", "--without-trustees"] * is_first
        result = CliRunner().invoke(main, [*build_arguments("recover", options), "--yes", *flags])
        assert ("holds no ledger" in result.output) == is_first
        assert "has the first 9 entries, there will be no result" in result.output
        with closing(BlockingStorage(options.data_directory, manifest.digest)) as storage:
            assert LedgerStore(storage).read_discard_consent() == is_first
            assert LedgerStore(storage).read_trustee_waiver() == is_first


@pytest.fixture
def trusted_path(tmp_path, monkeypatch):
    """The path of a certificate file whose content the system trusts."""
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "browser.pem"))
    return tmp_path / "browser.pem"


def write_browser_certificate(path, remaining_days):
    """Write a certificate for BROWSER_NAME and its key to `path`, and return the former as DER."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=browser")
    expiry = datetime.now(UTC) + timedelta(remaining_days)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, expiry - timedelta(90), expiry)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(BROWSER_NAME)]), critical=False)
        .sign(key, hashes.SHA256())
    )
    key_text = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    path.write_bytes(certificate.public_bytes(Encoding.PEM) + key_text)
    return certificate.public_bytes(Encoding.DER)


async def wait_for_conditions(deployment, index, expected_blockers, expected_warnings):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            status = (await deployment.wait_for_status("/v1/status", index)).document
            codes = [
                [item["code"] for item in status[key]] for key in ("blocker_details", "warnings")
            ]
            if codes == [expected_blockers, expected_warnings]:
                return
            await asyncio.sleep(0.05)


async def run_status(deployment, *options):
    arguments = ["status", f"--election={deployment.options[0].election_directory}", *options]
    return await asyncio.to_thread(CliRunner().invoke, main, arguments, catch_exceptions=False)


@pytest.mark.parametrize("server_count", [3])
@pytest.mark.parametrize(
    ("initial_days", "code", "text"),
    [
        (-1, "certificate_expired", "certificate has expired"),
        (91, "certificate_not_yet_valid", "certificate is not yet valid"),
    ],
)
async def test_invalid_certificate_blocks_until_sighup_loads_a_valid_one(
    deployment, start_process, trusted_path, initial_days, code, text
):
    path = trusted_path
    write_browser_certificate(path, initial_days)
    await deployment.open_election()
    await deployment.stop_server(0)
    process = await start_process(f"--browser-certificate={path}", f"--browser-key={path}")
    await wait_for_conditions(deployment, 0, [code], [])
    await wait_for_conditions(deployment, 1, [], [code])
    assert (await deployment.send_request("/readyz")).error == (503, code)
    for options in (["--server=0"], ["--server=1"], ["--json"]):
        result = await run_status(deployment, *options)
        assert result.exit_code == 3 and text in result.stdout

    for remaining_days, expected_warnings in ((5, ["certificate_expiring"]), (60, [])):
        certificate = write_browser_certificate(path, remaining_days)
        process.send_signal(signal.SIGHUP)
        await wait_for_conditions(deployment, 1, [], expected_warnings)
        await deployment.wait_for_status("/readyz")
    result = await run_status(deployment, "--server=1")
    assert result.exit_code == 0 and f"Versions: {version('ruvera-tally')} on 3" in result.stdout

    path.write_text("incomplete")
    process.send_signal(signal.SIGHUP)
    await asyncio.wait_for(process.stderr.readuntil(b"keeping the previous"), TIMEOUT_S)
    fingerprint = aiohttp.Fingerprint(sha256(certificate).digest())
    url = deployment.build_url("/readyz")
    async with deployment.session.get(url, ssl=fingerprint, server_hostname=BROWSER_NAME) as reply:
        assert reply.status == 200


@pytest.mark.parametrize("server_count", [3])
async def test_status_without_a_majority_fails_and_calls_no_server_live(deployment):
    await deployment.open_election()
    await deployment.stop_server(1)
    await deployment.stop_server(2)
    await wait_for_conditions(deployment, 0, ["no_majority"], [])
    result = await run_status(deployment)
    assert result.exit_code == 3 and "Blocked:" in result.stdout
    assert "Quorum:   no" in result.stdout and "are live" not in result.stdout
    assert b"ruvera_live_servers" not in (await deployment.send_request("/metrics")).body


async def test_malformed_requests_put_no_client_data_in_the_log(deployment, start_process):
    process = await start_process("--log-level=debug")
    await deployment.wait_for_status("/healthz")
    for path in (b"/v1/receipts/7654321", b"/v1/roll", b"/v1/vote", b"/\xff7654321", b"//[7654321"):
        for name in (b"Expect", b"Range", b"Host", b"Upgrade", b"Content-Length", b"\xff"):
            reader, writer = await deployment.open_stream()
            writer.write(b"GET %s HTTP/1.1\r\nHost: a\r\n%s: \xff7654321\r\n" % (path, name))
            writer.write(b"Connection: close\r\n\r\n")
            await wait_for_disconnect(reader, writer)
    process.terminate()
    exit_status, output = await wait_for_exit(process)
    assert exit_status == 0 and HOST not in output and "7654321" not in output


@pytest.mark.skipif(sys.platform != "linux", reason="reads the flag with prctl")
async def test_server_process_is_not_dumpable(deployment):
    script = (
        "import atexit, ctypes, os; from ruvera.cli.main import main; PR_GET_DUMPABLE = 3\n"
        "atexit.register(lambda: os._exit(10 + ctypes.CDLL(None).prctl(PR_GET_DUMPABLE))); main()"
    )
    arguments = [*build_arguments("server", deployment.options[0]), f"--listen={HOST}"]
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", script, *arguments)
    try:
        await deployment.wait_for_status("/healthz")
    finally:
        process.terminate()
    assert await process.wait() == 10


@pytest.mark.parametrize("offset", [16 + 9 * 32, 16 + 30 * 32], ids=["key", "tree"])
async def test_roll_with_a_flipped_bit_is_refused(deployment, offset):
    options = deployment.options[0]
    path = options.election_directory / ROLL_FILE
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)
    assert f"{path} is damaged" in run_init(options)
    with pytest.raises(InputError, match="is damaged"):
        load_configuration(options)
    result = CliRunner().invoke(main, ["manifest", "show", f"--election={path.parent}"])
    assert result.exit_code == 1 and f"{path} is damaged" in result.stderr


@pytest.mark.parametrize("server_count", [3])
async def test_every_server_warns_of_evidence_that_one_holder_lacks(deployment, monkeypatch):
    repairs, start_repair = [], EvidenceRepair.start
    monkeypatch.setattr(
        EvidenceRepair, "start", lambda repair: (repairs.append(repair), start_repair(repair))
    )
    await deployment.open_election()
    repairs[0].missing_clusters.add(bytes(32))
    await wait_for_conditions(deployment, 1, [], ["evidence_missing"])
    repairs[0].missing_clusters.clear()
    await wait_for_conditions(deployment, 1, [], [])


@pytest.mark.parametrize("server_count", [3])
async def test_status_without_a_quorum_states_no_closing_time_as_current(deployment):
    await deployment.open_election()
    await deployment.stop_server(1)
    await deployment.stop_server(2)
    await wait_for_conditions(deployment, 0, ["no_majority"], [])
    assert "may be out of date" in (await run_status(deployment)).stdout
    await deployment.stop_server(0)
    await deployment.start_server(0)
    assert "UTC to an unknown time" in (await run_status(deployment)).stdout


@pytest.mark.parametrize("server_count", [3])
async def test_invalid_certificate_of_a_stopped_server_is_no_blocker(
    deployment, start_process, trusted_path
):
    path = trusted_path
    write_browser_certificate(path, -1)
    await deployment.open_election()
    await deployment.stop_server(0)
    process = await start_process(f"--browser-certificate={path}", f"--browser-key={path}")
    await wait_for_conditions(deployment, 1, [], ["certificate_expired"])
    process.kill()
    await wait_for_conditions(deployment, 1, [], ["no_margin"])
    assert (await run_status(deployment, "--server=1")).exit_code == 0


async def test_server_without_pyeclib_refuses_to_start(deployment):
    program = "import sys; sys.modules['pyeclib'] = None; from ruvera.cli.main import main; main()"
    arguments = build_arguments("server", deployment.options[0])
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, *arguments, stderr=asyncio.subprocess.PIPE
    )
    try:
        _, error = await asyncio.wait_for(process.communicate(), TIMEOUT_S)
    finally:
        if process.returncode is None:
            process.kill()
    assert process.returncode == 1 and b"needs the package pyeclib" in error
