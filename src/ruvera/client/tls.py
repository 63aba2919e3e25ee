"""Server authentication: the certificate in the manifest, or a public one for the host name."""

import ssl
from collections.abc import Awaitable, Callable
from functools import cache, lru_cache
from typing import TypeVar

from ruvera.election.manifest import MAX_SERVER_COUNT, ServerInfo

T = TypeVar("T")


def format_authority(server: ServerInfo) -> str:
    """Return the host and port of `server` as they appear in a URL."""
    host = f"[{server.host}]" if ":" in server.host else server.host
    return f"{host}:{server.port}"


def build_url(server: ServerInfo, path: str) -> str:
    """Return the HTTPS URL of `path` on `server`."""
    return f"https://{format_authority(server)}{path}"


async def connect_authenticated(
    server: ServerInfo, connect: Callable[[ssl.SSLContext], Awaitable[T]]
) -> T:
    """Return the result of `connect` with a TLS context that authenticates `server`.

    A reverse proxy presents a publicly trusted certificate instead of the pinned one.
    """
    try:
        return await connect(get_pinned_context(server.certificate))
    except ssl.SSLCertVerificationError:
        return await connect(_get_public_context())


@lru_cache(maxsize=MAX_SERVER_COUNT)
def get_pinned_context(certificate: str) -> ssl.SSLContext:
    """Return a TLS context that trusts only the PEM `certificate`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The default key share follows the system's OpenSSL configuration; P-384 costs 3 ms a side.
    context.set_ecdh_curve("X25519")
    # The only trusted certificate identifies the server, whatever its address.
    context.check_hostname = False
    context.load_verify_locations(cadata=certificate)
    return context


@cache
def _get_public_context() -> ssl.SSLContext:
    return ssl.create_default_context()
