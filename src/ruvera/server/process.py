"""Assembles one tally server and runs it until SIGTERM or SIGINT."""

import asyncio
import logging
import signal
from collections.abc import Callable
from contextlib import AsyncExitStack, closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import uvloop

from ruvera.election.browser_urls import list_browser_hosts
from ruvera.election.election_id import check_election_id, record_opening
from ruvera.election.identity import (
    ServerIdentity,
    find_server_index,
    load_identity,
    validate_server_keys,
)
from ruvera.election.manifest import Manifest, load_current_manifest
from ruvera.election.roll import Roll
from ruvera.election.verified_roll import open_verified_roll
from ruvera.errors import InputError
from ruvera.net.descriptor_limit import raise_descriptor_limit
from ruvera.node.node import TallyNode
from ruvera.protocol.fragments import check_erasure_coding
from ruvera.server.admission import (
    PUBLIC_DESCRIPTOR_SHARE,
    AdmissionControl,
    compute_session_limit,
)
from ruvera.server.announcements import Announcements
from ruvera.server.core_dumps import disable_core_dumps
from ruvera.server.database import Database
from ruvera.server.fatal import call_or_abort
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.http_api import create_application
from ruvera.server.huge_pages import start_heap_collapsing
from ruvera.server.key_directory_store import BackgroundKeyDirectoryStore
from ruvera.server.logs import configure_logging, log_loop_exception
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.metrics import ServerCollector
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.public_port import serve_public_port
from ruvera.server.sockets import create_listening_socket
from ruvera.server.status import StatusBuilder
from ruvera.server.storage import GroupCommitStorage
from ruvera.server.tls import (
    BrowserCertificate,
    CertificateFiles,
    create_peer_contexts,
    create_public_context,
)
from ruvera.server.tls_worker_messages import TlsWorkerSettings
from ruvera.server.tls_worker_pool import TlsWorkerPool, compute_tls_worker_count
from ruvera.server.worker_pool import compute_default_worker_count

logger = logging.getLogger(__name__)

_OPENING_POLL_INTERVAL_S = 0.2


@dataclass(frozen=True, slots=True)
class ServerOptions:
    """The options of `ruvera server`.

    A `listen_host` of None means every address, and a `worker_count` of None the default.
    """

    election_directory: Path
    key_directory: Path
    data_directory: Path
    listen_host: str | None = None
    browser_certificate: CertificateFiles | None = None
    log_level: str = "info"
    worker_count: int | None = None


@dataclass(frozen=True, slots=True)
class ServerConfiguration:
    """The content of the election and key directories, checked against each other."""

    manifest: Manifest
    roll: Roll
    identity: ServerIdentity
    server_index: int


def load_configuration(options: ServerOptions) -> ServerConfiguration:
    """Read the directories in `options`, or raise InputError. Only a cache is written."""
    if options.key_directory.resolve().is_relative_to(options.data_directory.resolve()):
        raise InputError(
            f"key directory {options.key_directory} must be outside data directory "
            f"{options.data_directory}, so that the keys survive the loss of the data"
        )
    manifest = load_current_manifest(options.election_directory)
    validate_server_keys(manifest)
    identity = load_identity(options.key_directory)
    roll = open_verified_roll(manifest, options.election_directory, options.key_directory)
    check_election_id(options.key_directory, manifest)
    return ServerConfiguration(manifest, roll, identity, find_server_index(manifest, identity))


def run_server(
    options: ServerOptions, transport_class: type[PeerTransport] = PeerTransport
) -> None:
    """Run a tally server in this process, and return after SIGTERM or SIGINT."""
    disable_core_dumps()
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the event loop handles it.
    check_erasure_coding()
    configuration = load_configuration(options)
    server = configuration.manifest.servers[configuration.server_index]
    configure_logging(server.name, options.log_level)
    reduce_collection_pauses()
    start_heap_collapsing()
    uvloop.run(_serve_until_signal(options, configuration, transport_class))
    logger.info("server stopped")


async def start_components(
    resources: AsyncExitStack,
    options: ServerOptions,
    configuration: ServerConfiguration,
    transport_class: type[PeerTransport],
) -> Callable[[], None]:
    """Start a server on the running event loop. Closing `resources` stops it.

    Returns the function that reloads the browser certificate.
    """
    manifest, server_index = configuration.manifest, configuration.server_index
    server = manifest.servers[server_index]
    descriptor_limit = raise_descriptor_limit()
    peer_contexts = create_peer_contexts(manifest, options.key_directory)
    browser_files = options.browser_certificate
    browser_host = list_browser_hosts(manifest)[server_index]
    certificate = (
        BrowserCertificate(browser_files, server.host, browser_host) if browser_files else None
    )
    public_context = create_public_context(options.key_directory, certificate)

    database = resources.enter_context(closing(Database(options.data_directory, manifest.digest)))
    storage = resources.enter_context(closing(GroupCommitStorage(database)))
    transport = transport_class(manifest, server_index, peer_contexts)
    runtime = resources.enter_context(closing(LoopRuntime(transport)))
    resources.push_async_callback(runtime.worker_pool.stop_workers)
    if (worker_count := options.worker_count) is None:
        worker_count = compute_default_worker_count(manifest, server_index)
    runtime.worker_pool.start_workers(manifest, worker_count)
    key_store = BackgroundKeyDirectoryStore(options.key_directory, manifest.digest)
    resources.callback(key_store.close)
    key_store.register_election()
    node = TallyNode(
        runtime, storage, manifest, configuration.roll, configuration.identity, key_store
    )
    call_or_abort(node.start)
    resources.callback(asyncio.create_task(_await_opening(node, options.key_directory)).cancel)
    announcements = Announcements(runtime, transport, node.evidence_repair.missing_clusters)
    announcements.publish_announcement(certificate, manifest.requires_browser_certificates)
    status_builder = StatusBuilder(node, announcements.by_server)

    peer_socket, public_socket = (
        resources.enter_context(create_listening_socket(options.listen_host, port))
        for port in (server.peer_port, server.port)
    )
    transport.on_disconnect = node.context.replica.handle_disconnect
    transport.start(peer_socket, runtime.dispatch_frame)
    resources.callback(transport.close)
    node.gateway.set_socket_limit(compute_session_limit(descriptor_limit, manifest.server_count))
    admission = AdmissionControl(
        runtime, node.gateway, descriptor_limit, runtime.worker_pool.get_queue_delay_s
    )
    tls_settings = TlsWorkerSettings(
        server.name,
        options.log_level,
        manifest.digest,
        bytes(options.key_directory),
        browser_files and (bytes(browser_files[0]), bytes(browser_files[1])),
        server.host,
        node.gateway.max_frame_bytes,
        node.gateway.max_join_bytes,
        int(PUBLIC_DESCRIPTOR_SHARE * descriptor_limit),
        bytes(options.election_directory),
    )
    tls_workers = TlsWorkerPool(
        tls_settings, compute_tls_worker_count(worker_count), node.context.add_verified_header
    )
    metrics = ServerCollector(
        node, status_builder, transport, storage, admission, (runtime.worker_pool, tls_workers)
    ).create_registry()
    application = create_application(node, status_builder, metrics)
    await resources.enter_async_context(
        serve_public_port(
            public_socket,
            public_context,
            application,
            node.gateway,
            admission,
            node.context.manifest.digest,
            tls_workers,
        )
    )
    logger.info("listening on port %d and peer port %d", server.port, server.peer_port)
    return partial(_reload_certificate, certificate, announcements, tls_workers)


async def _await_opening(node: TallyNode, key_directory: Path) -> None:
    """Bind the election ID to the manifest, once a code may have been used or replaced."""
    while True:
        state = node.context.state
        has_opened = state.opened_index is not None and node.clock.get_time_until_opening_s() <= 0
        if has_opened or any(item.nonce for item in state.amendments.entries):
            break
        await asyncio.sleep(_OPENING_POLL_INTERVAL_S)
    await asyncio.to_thread(call_or_abort, record_opening, key_directory, node.context.manifest)


def _reload_certificate(
    certificate: BrowserCertificate | None, announcements: Announcements, tls_workers: TlsWorkerPool
) -> None:
    if certificate is None:
        logger.info("nothing to reload: the server has no --browser-certificate")
        return
    try:
        certificate.load_files()
    except InputError as error:
        logger.error("keeping the previous browser certificate: %s", error)
        return
    tls_workers.reload_certificate()
    announcements.publish_announcement(certificate)
    logger.info("reloaded the browser certificate")


async def _serve_until_signal(
    options: ServerOptions, configuration: ServerConfiguration, transport_class: type[PeerTransport]
) -> None:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(log_loop_exception)
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, stop_requested.set)
    async with AsyncExitStack() as resources:
        reload_certificate = await start_components(
            resources, options, configuration, transport_class
        )
        loop.add_signal_handler(signal.SIGHUP, reload_certificate)
        await stop_requested.wait()
