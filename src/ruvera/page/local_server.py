"""Serves the site on loopback, for a demo or a rehearsal.

Browsers treat http://127.0.0.1 as a secure context but cannot pin a self-signed certificate. This
server therefore relays their requests, and authenticates each tally server as the client does.
"""

import asyncio
import mimetypes
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

import aiohttp
from aiohttp import web

from ruvera.api.responses import CHECKPOINT_REPORT_PATH, MANIFEST_HEADER
from ruvera.client.tls import build_url, get_pinned_context
from ruvera.client.transport import VOTE_PATH, Connection, open_websocket
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import VerificationError
from ruvera.page.site import INDEX_FILE, build_site
from ruvera.page.translation import Translation
from ruvera.protocol.sizes import compute_max_device_frame_bytes
from ruvera.protocol.upgrade import FRAME_PARAMETER, decode_hello_header

_HOST = "127.0.0.1"
_UPSTREAM_TIMEOUT_S = 30.0
_SHUTDOWN_TIMEOUT_S = 0.2
_RELAYED_HEADERS = ("Content-Type", "Content-Disposition", MANIFEST_HEADER)
_PAGE_HEADERS = {
    "Cache-Control": "no-store",
    # A browser ignores this directive in the page's own policy.
    "Content-Security-Policy": "frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}
# A tally server's response must never run as a document in the origin of the voter page.
_API_HEADERS = {**_PAGE_HEADERS, "Content-Security-Policy": "default-src 'none'; sandbox"}


@asynccontextmanager
async def serve_local_site(
    manifest: Manifest, port: int = 0, translations: Sequence[Translation] = ()
) -> AsyncIterator[str]:
    """Serve the site of `manifest` on `port`, or on a free port if it is 0, and yield its URL."""
    timeout = aiohttp.ClientTimeout(connect=_UPSTREAM_TIMEOUT_S, sock_read=_UPSTREAM_TIMEOUT_S)
    async with aiohttp.ClientSession(timeout=timeout) as session:
        handlers = _Handlers(manifest, translations, session)
        application = web.Application()
        application.add_routes(
            [
                web.get("/servers/{index}" + VOTE_PATH, handlers.relay_websocket),
                web.get("/servers/{index}/v1/{path:[a-z0-9/-]+}", handlers.relay_request),
                web.post("/servers/{index}" + CHECKPOINT_REPORT_PATH, handlers.relay_request),
                web.get("/{name:[^/]*}", handlers.get_file),
            ]
        )
        runner = web.AppRunner(
            application,
            access_log=None,
            handler_cancellation=True,
            shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
        )
        await runner.setup()
        try:
            await web.TCPSite(runner, _HOST, port).start()
            yield f"http://{_HOST}:{runner.addresses[0][1]}/"
        finally:
            await runner.cleanup()


class _Handlers:
    def __init__(
        self,
        manifest: Manifest,
        translations: Sequence[Translation],
        session: aiohttp.ClientSession,
    ) -> None:
        self._servers = {str(index): server for index, server in enumerate(manifest.servers)}
        server_urls = [f"servers/{index}" for index in self._servers]
        self._files = build_site(manifest, server_urls, translations)
        self._session = session
        self._max_frame_bytes = compute_max_device_frame_bytes(manifest)

    async def get_file(self, request: web.Request) -> web.Response:
        name = request.match_info["name"] or INDEX_FILE
        if name not in self._files:
            raise web.HTTPNotFound
        content_type, _ = mimetypes.guess_type(name)
        return web.Response(
            body=self._files[name],
            content_type=content_type,
            charset="utf-8",
            headers=_PAGE_HEADERS,
        )

    async def relay_request(self, request: web.Request) -> web.StreamResponse:
        server = self._get_server(request)
        url = build_url(
            server, request.path.removeprefix(f"/servers/{request.match_info['index']}")
        )
        try:
            body = await request.read() or None
            context = get_pinned_context(server.certificate)
            upstream = await self._session.request(
                request.method,
                url,
                params=request.query,
                data=body,
                ssl=context,
                allow_redirects=False,
            )
        except (aiohttp.ClientError, OSError) as error:
            raise web.HTTPBadGateway(text=f"server {server.name} is unreachable") from error
        async with upstream:
            headers = {
                name: upstream.headers[name]
                for name in _RELAYED_HEADERS
                if name in upstream.headers
            }
            response = web.StreamResponse(status=upstream.status, headers=headers | _API_HEADERS)
            try:
                await response.prepare(request)
                async for chunk in upstream.content.iter_any():
                    await response.write(chunk)
            except (aiohttp.ClientError, OSError):
                # A normal end of the response would make a truncated download look complete.
                if request.transport is not None:
                    request.transport.abort()
            return response

    async def relay_websocket(self, request: web.Request) -> web.StreamResponse:
        server = self._get_server(request)
        browser = web.WebSocketResponse(compress=False, max_msg_size=self._max_frame_bytes + 1)
        # Browsers run one handshake at a time for each address, so waiting for an unresponsive
        # server first would block the failover to the others.
        try:
            await browser.prepare(request)
        except ConnectionError:  # The browser has abandoned the handshake.
            return web.Response(status=400)
        with suppress(OSError, VerificationError):
            async with asyncio.timeout(_UPSTREAM_TIMEOUT_S):
                gateway = await open_websocket(server)
            downstream = asyncio.create_task(_relay_server_frames(gateway, browser))
            try:
                if first_frame := request.query.get(FRAME_PARAMETER):
                    await gateway.send(decode_hello_header(first_frame))
                while (message := await browser.receive()).type is aiohttp.WSMsgType.BINARY:
                    await gateway.send(message.data)
            finally:
                downstream.cancel()
                await gateway.close()
        return browser

    def _get_server(self, request: web.Request) -> ServerInfo:
        server = self._servers.get(request.match_info["index"])
        if server is None:
            raise web.HTTPNotFound
        return server


async def _relay_server_frames(gateway: Connection, browser: web.WebSocketResponse) -> None:
    with suppress(OSError):
        while True:
            await browser.send_bytes(await gateway.receive())
    await browser.close()
