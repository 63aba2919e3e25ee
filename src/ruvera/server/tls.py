"""TLS 1.3 contexts for the peer port and the public port."""

import logging
import ssl
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from ruvera.api.responses import CertificateDefect
from ruvera.crypto.tls import KEY_EXCHANGE_CURVE
from ruvera.election.files import read_bounded_file
from ruvera.election.identity import CERTIFICATE_FILE, TLS_KEY_FILE
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

logger = logging.getLogger(__name__)

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME. The status compares the validity period with the clock.
_NO_CHECK_TIME_FLAG = 0x200000


class CertificateFiles(NamedTuple):
    """A PEM certificate chain and its unencrypted private key."""

    certificate_path: Path
    key_path: Path


class PeerContexts(NamedTuple):
    """Contexts that present this server's certificate and trust only the manifest's."""

    server: ssl.SSLContext
    client: ssl.SSLContext
    indexes_by_certificate: dict[bytes, int]  # by DER encoding


def create_peer_contexts(manifest: Manifest, key_directory: Path) -> PeerContexts:
    """Return the mutual-TLS contexts. The transport matches each certificate to its server."""
    files = _get_identity_files(key_directory)
    certificates = [server.certificate for server in manifest.servers]
    contexts = PeerContexts(
        _create_context(ssl.PROTOCOL_TLS_SERVER, files),
        _create_context(ssl.PROTOCOL_TLS_CLIENT, files),
        {ssl.PEM_cert_to_DER_cert(block): index for index, block in enumerate(certificates)},
    )
    for context in (contexts.server, contexts.client):
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata="".join(certificates))
    contexts.client.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    return contexts


class BrowserCertificate:
    """The publicly trusted certificate, which can be replaced while the server runs.

    `browser_host` is the name that browsers ask for, or empty if it is unknown.
    """

    def __init__(self, files: CertificateFiles, manifest_host: str, browser_host: str = "") -> None:
        self._files, self._browser_host = files, browser_host
        self._pinned_name = manifest_host.lower().removesuffix(".")
        self.load_files()

    def load_files(self) -> None:
        """Use the files' content for new connections, or raise InputError and change nothing."""
        path = self._files.certificate_path
        try:
            data = read_bounded_file(path, "certificate")
            context = _create_context(ssl.PROTOCOL_TLS_SERVER, self._files)
            certificate = x509.load_pem_x509_certificate(data)
            names = _get_dns_names(certificate) - {self._pinned_name}
        except (OSError, ValueError) as error:
            raise InputError(f"cannot read browser certificate {path}: {error}") from error
        if not names:
            raise InputError(
                f"browser certificate {path} needs a DNS name other than "
                f"{self._pinned_name}, for which the manifest pins this server's own certificate"
            )
        self._context, self._names = context, names
        self.defect: CertificateDefect | None = None
        chain = [certificate]
        try:
            chain = _build_trusted_chain(context)
        except ssl.SSLError as error:
            logger.error("browser certificate %s is not trusted: %s", path, error)
            self.defect = "untrusted"
        if self._browser_host and not self._has_name(self._browser_host):
            logger.error("browser certificate %s lacks the name %s", path, self._browser_host)
            self.defect = "wrong_name"
        self.starts_at_s = int(max(item.not_valid_before_utc for item in chain).timestamp())
        self.expires_at_s = int(min(item.not_valid_after_utc for item in chain).timestamp())

    def select_context(
        self, connection: ssl.SSLObject, name: str | None, _: ssl.SSLContext
    ) -> None:
        """Present this certificate on `connection` if it covers the server name `name`."""
        name = (name or self._pinned_name).lower().removesuffix(".")
        if name != self._pinned_name and self._has_name(name):
            connection.context = self._context

    def _has_name(self, name: str) -> bool:
        return not self._names.isdisjoint({name, "*." + name.partition(".")[2]})


def _build_trusted_chain(server_context: ssl.SSLContext) -> list[x509.Certificate]:
    """Return the chain to one of the system's authorities, at any time, or raise SSLError."""
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.load_default_certs()
    client_context.check_hostname = False
    client_context.verify_flags |= _NO_CHECK_TIME_FLAG
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    # In TLS 1.3, the server's first flight has the chain.
    for endpoint in (client, server, client):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    # SSLObject has this method only from Python 3.13 on.
    chain = client._sslobj.get_verified_chain()  # type: ignore[attr-defined]
    return [x509.load_pem_x509_certificate(item.public_bytes().encode()) for item in chain]


def create_public_context(
    key_directory: Path, browser_certificate: BrowserCertificate | None
) -> ssl.SSLContext:
    """Return the context for devices and the HTTP API.

    Clients that pin the manifest connect to its host, or send no server name. A client that asks
    for a DNS name of `browser_certificate` gets that certificate instead.
    """
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, _get_identity_files(key_directory))
    if browser_certificate is not None:
        context.sni_callback = browser_certificate.select_context
    return context


def _get_identity_files(key_directory: Path) -> CertificateFiles:
    return CertificateFiles(key_directory / CERTIFICATE_FILE, key_directory / TLS_KEY_FILE)


def _create_context(protocol: "ssl._SSLMethod", files: CertificateFiles) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Select aiofastnet's engine on the ssl module. Its direct OpenSSL engine crashes in an SNI
    # callback, and needs a writable temporary directory to read a peer's certificate.
    context._aiofastnet_force_fallback_ssl = True  # type: ignore[attr-defined]
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0  # A device connects once, so a session ticket is wasted work.
    try:
        # The empty password turns an encrypted key into an error instead of a terminal prompt.
        context.load_cert_chain(files.certificate_path, files.key_path, password="")
    except OSError as error:
        raise InputError(
            f"cannot load certificate {files.certificate_path} with the unencrypted key "
            f"{files.key_path}: {error}"
        ) from error
    return context


def _get_dns_names(certificate: x509.Certificate) -> set[str]:
    return {
        name.lower()
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    }
