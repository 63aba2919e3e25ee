"""A loopback HTTPS server whose responses a test defines."""

import socket
import ssl
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from ruvera.api.responses import MANIFEST_HEADER
from ruvera.election.identity import ServerIdentity


async def start_https_server(
    listener: socket.socket,
    identity: ServerIdentity,
    directory: Path,
    handler: Handler,
    manifest_digest: bytes = b"",
) -> web.BaseRunner:
    """Serve `handler` on `listener` with the certificate of `identity`, until `cleanup()`."""

    async def handle_request(request):
        response = await handler(request)
        if manifest_digest:
            response.headers.setdefault(MANIFEST_HEADER, manifest_digest.hex())
        return response

    key_path = directory / f"tls-{listener.fileno()}.pem"
    key_path.write_text(identity.tls_key + identity.certificate)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(key_path)
    runner = web.ServerRunner(web.Server(handle_request), shutdown_timeout=0.01)
    await runner.setup()
    await web.SockSite(runner, listener, ssl_context=context).start()
    return runner
