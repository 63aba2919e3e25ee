"""Server authentication: only the certificate that the manifest pins is accepted."""

import ssl
from functools import lru_cache

from ruvera.crypto.tls import KEY_EXCHANGE_CURVE, WEBSOCKET_ALPN_PROTOCOL
from ruvera.election.manifest import MAX_SERVER_COUNT, ServerInfo

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which `ssl` has no name.
_VERIFY_NO_CHECK_TIME = 0x200000


def format_authority(server: ServerInfo) -> str:
    """Return the host and port of `server` as they appear in a URL."""
    host = f"[{server.host}]" if ":" in server.host else server.host
    return f"{host}:{server.port}"


def build_url(server: ServerInfo, path: str) -> str:
    """Return the HTTPS URL of `path` on `server`."""
    return f"https://{format_authority(server)}{path}"


@lru_cache(maxsize=2 * MAX_SERVER_COUNT)
def get_pinned_context(certificate: str, is_websocket: bool = False) -> ssl.SSLContext:
    """Return a TLS context that trusts only the PEM `certificate`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    if is_websocket:
        context.set_alpn_protocols([WEBSOCKET_ALPN_PROTOCOL])
    # The only trusted certificate identifies the server, whatever its address or this clock.
    context.check_hostname = False
    context.verify_flags |= _VERIFY_NO_CHECK_TIME
    try:
        context.load_verify_locations(cadata=certificate)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ConnectionError(f"cannot load the manifest's certificate: {error}") from error
    return context
