"""Requests that a browser makes: to the servers' browser URLs, and for the published site."""

import asyncio
import ssl
from collections.abc import Mapping
from http import HTTPStatus
from typing import Self
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp.connector import Connection

from ruvera.api.responses import StatusResponse
from ruvera.client.http_resolver import HttpResolver
from ruvera.deployment.findings import Finding
from ruvera.election.manifest import Manifest
from ruvera.page.site import INDEX_FILE
from ruvera.text.time_format import format_time, load_time_zone

_MAX_STATUS_BYTES = 2**20


class _Response(aiohttp.ClientResponse):
    """Records the certificate's expiry, since aiohttp releases the connection with the body."""

    expires_at_s: float | None = None

    async def start(self, connection: Connection) -> Self:
        if connection.transport and (
            certificate := connection.transport.get_extra_info("peercert")
        ):
            self.expires_at_s = ssl.cert_time_to_seconds(certificate["notAfter"])
        await super().start(connection)
        return self


def create_browser_session(timeout_s: float) -> aiohttp.ClientSession:
    """Return a session that trusts the system's authorities."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_default_certs()
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=context, limit=0, force_close=True, resolver=HttpResolver()
        ),
        timeout=aiohttp.ClientTimeout(total=timeout_s),
        response_class=_Response,
    )


async def check_browser_url(
    session: aiohttp.ClientSession, manifest: Manifest, index: int, url: str
) -> list[Finding]:
    """Check that `url` leads to server `index`, with a certificate that outlasts the vote."""
    subjects = (manifest.servers[index].name,)
    try:
        response, body = await _fetch_body(session, f"{url}/v1/status", _MAX_STATUS_BYTES, False)
        status = msgspec.json.decode(body, type=StatusResponse)
    except (ConnectionError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        return [Finding("browser_url_failed", f"{url}: {error}", subjects)]
    if (status.manifest_digest, status.server_index) != (manifest.digest.hex(), index):
        message = f"{url} leads to another server; correct its DNS record"
        return [Finding("browser_url_wrong_server", message, subjects)]
    return _check_expiry(manifest, status.closes_at_s, response, subjects)


async def check_published_site(
    session: aiohttp.ClientSession, manifest: Manifest, page_url: str, site: Mapping[str, bytes]
) -> list[Finding]:
    """Compare each file of `site` with its copy under `page_url`."""
    base_url = page_url.rstrip("/") + "/"

    async def check_file(url: str, name: str) -> list[Finding]:
        try:
            response, body = await _fetch_body(session, url, len(site[name]) + 1, True)
        except ConnectionError as error:
            return [Finding("page_unreachable", str(error), (url,))]
        if body != site[name]:
            message = (
                "differs from the build; upload the site again, and disable any rewriting by its "
                "host. A modified page can read ballots"
            )
            return [Finding("page_differs", message, (url,))]
        if url != base_url:
            return []
        return _check_expiry(manifest, manifest.closes_at_s, response, (url,))

    # Members' links lead to the directory, for which a host may serve another file.
    names_by_url = {base_url: INDEX_FILE} | {base_url + quote(name): name for name in site}
    results = await asyncio.gather(*(check_file(*item) for item in names_by_url.items()))
    return [finding for findings in results for finding in findings]


def _check_expiry(
    manifest: Manifest, closes_at_s: float, response: object, subjects: tuple[str, ...]
) -> list[Finding]:
    expires_at_s = response.expires_at_s if isinstance(response, _Response) else None
    if expires_at_s is None or expires_at_s > closes_at_s + manifest.grace_s:
        return []
    expiry = format_time(expires_at_s, load_time_zone(manifest.time_zone))
    message = f"the certificate expires {expiry}, before voting ends; renew it"
    return [Finding("certificate_expires_early", message, subjects)]


async def _fetch_body(
    session: aiohttp.ClientSession, url: str, max_bytes: int, allows_redirects: bool
) -> tuple[aiohttp.ClientResponse, bytes]:
    """Return the response and the first `max_bytes` of its body, or raise ConnectionError."""
    try:
        async with session.get(url, allow_redirects=allows_redirects) as response:
            if response.status != HTTPStatus.OK:
                raise ConnectionError(f"the HTTP status is {response.status}")
            if any(item.url.scheme != "https" for item in (*response.history, response)):
                raise ConnectionError("it redirects to a URL without HTTPS")
            try:
                return response, await response.content.readexactly(max_bytes)
            except asyncio.IncompleteReadError as error:
                return response, error.partial
    except TimeoutError:
        raise ConnectionError(f"no answer within {session.timeout.total:g} s") from None
    except aiohttp.ClientConnectorCertificateError as error:
        cause = getattr(error.certificate_error, "verify_message", error.certificate_error)
        raise ConnectionError(f"browsers reject the certificate: {cause}") from error
    except aiohttp.ClientConnectorError as error:
        raise ConnectionError(f"cannot connect: {error.os_error}") from error
    except (aiohttp.ClientError, UnicodeError) as error:
        raise ConnectionError(str(error) or type(error).__name__) from error
