import asyncio
import gc
import socket
import ssl
from contextlib import closing
from random import Random

import pytest

from ruvera.client.tls import get_pinned_context
from ruvera.election.identity import (
    CERTIFICATE_FILE,
    TLS_KEY_FILE,
    generate_identity,
    save_identity,
)
from ruvera.errors import InputError
from ruvera.server.logs import log_loop_exception
from ruvera.server.sockets import TlsListener, create_listening_socket
from ruvera.server.tls import (
    BrowserCertificate,
    CertificateFiles,
    create_peer_contexts,
    create_public_context,
)
from tests.server.support import TIMEOUT_S, wait_for_disconnect
from tests.support.elections import HOST, create_test_election

PINNED_NAME, BROWSER_NAME = "pinned.test", "browser.test"


@pytest.fixture
def files(tmp_path):
    for name in (PINNED_NAME, BROWSER_NAME):
        save_identity(generate_identity(name, name, Random(name)), tmp_path / name)
    return {
        path.name: CertificateFiles(path / CERTIFICATE_FILE, path / TLS_KEY_FILE)
        for path in tmp_path.iterdir()
    }


@pytest.fixture
async def port(tmp_path, files):
    certificate = BrowserCertificate(files[BROWSER_NAME], PINNED_NAME)
    context = create_public_context(tmp_path / PINNED_NAME, certificate)
    listening_socket = create_listening_socket(HOST, 0)
    with closing(TlsListener(listening_socket, context, asyncio.Protocol)):
        yield listening_socket.getsockname()[1]


async def fetch_certificate(port, server_name, maximum_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = maximum_version
    _, writer = await asyncio.open_connection(HOST, port, ssl=context, server_hostname=server_name)
    certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.transport.abort()
    return ssl.DER_cert_to_PEM_cert(certificate)


@pytest.mark.parametrize(
    ("server_name", "expected_name"),
    [
        ("", PINNED_NAME),
        (PINNED_NAME, PINNED_NAME),
        ("other.test", PINNED_NAME),
        (BROWSER_NAME.upper(), BROWSER_NAME),
    ],
)
async def test_server_name_selects_the_certificate(port, files, server_name, expected_name):
    expected = files[expected_name].certificate_path.read_text()
    assert await fetch_certificate(port, server_name) == expected


@pytest.mark.parametrize("host", [PINNED_NAME, f"{PINNED_NAME}."])
@pytest.mark.parametrize("suffix", ["", "."])
async def test_trailing_dot_does_not_change_the_certificate(
    tmp_path, files, monkeypatch, host, suffix
):
    monkeypatch.setattr("ruvera.server.tls._get_dns_names", lambda _: {"*.test"})
    certificate = BrowserCertificate(files[BROWSER_NAME], host)
    context = create_public_context(tmp_path / PINNED_NAME, certificate)
    listening_socket = create_listening_socket(HOST, 0)
    with closing(TlsListener(listening_socket, context, asyncio.Protocol)):
        for name in (PINNED_NAME, BROWSER_NAME):
            actual = await fetch_certificate(listening_socket.getsockname()[1], name + suffix)
            assert actual == files[name].certificate_path.read_text()


async def test_tls_1_2_is_refused(port):
    with pytest.raises(OSError):
        await fetch_certificate(port, "", ssl.TLSVersion.TLSv1_2)


async def test_port_in_use_is_named(port):
    with pytest.raises(InputError, match=f"cannot listen on port {port}"):
        create_listening_socket(HOST, port)


def test_browser_certificate_with_another_key_is_refused(files):
    mismatched_files = files[BROWSER_NAME]._replace(key_path=files[PINNED_NAME].key_path)
    with pytest.raises(InputError, match="cannot load certificate"):
        BrowserCertificate(mismatched_files, PINNED_NAME)


def test_browser_certificate_for_the_pinned_name_only_is_refused(files):
    with pytest.raises(InputError, match="needs a DNS name other than"):
        BrowserCertificate(files[BROWSER_NAME], BROWSER_NAME)


async def test_silent_connections_do_not_keep_a_client_out(tmp_path, files):
    context = create_public_context(tmp_path / PINNED_NAME, None)
    listening_socket = create_listening_socket(HOST, 0)
    port = listening_socket.getsockname()[1]
    with closing(
        TlsListener(listening_socket, context, asyncio.Protocol, max_pending_handshakes=1)
    ):
        reader, writer = await asyncio.open_connection(HOST, port)
        assert await fetch_certificate(port, "") == files[PINNED_NAME].certificate_path.read_text()
        await wait_for_disconnect(reader, writer)


@pytest.mark.parametrize("data", [b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"])
async def test_failed_handshake_is_freed_without_a_garbage_collection(
    tmp_path, files, data, request
):
    class TrackedProtocol(asyncio.Protocol):
        def __del__(self):
            freed.set()

    freed = asyncio.Event()
    asyncio.get_running_loop().set_exception_handler(log_loop_exception)
    gc.disable()
    request.addfinalizer(gc.enable)
    context = create_public_context(tmp_path / PINNED_NAME, None)
    listening_socket = create_listening_socket(HOST, 0)
    with closing(TlsListener(listening_socket, context, TrackedProtocol)):
        with socket.create_connection(listening_socket.getsockname()) as client:
            client.sendall(data)
        await asyncio.wait_for(freed.wait(), TIMEOUT_S)


def test_devices_and_peers_offer_only_p256_whatever_the_system_prefers(tmp_path, files):
    manifest = create_test_election(1, 1).manifest
    # Extension 10 of 4 bytes: a list of 2 bytes with the group 23.
    supported_groups = bytes.fromhex("000a 0004 0002 0017")
    for context in (
        get_pinned_context(manifest.servers[0].certificate),
        create_peer_contexts(manifest, tmp_path / PINNED_NAME).client,
    ):
        client_hello = ssl.MemoryBIO()
        with pytest.raises(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), client_hello).do_handshake()
        assert supported_groups in client_hello.read()
