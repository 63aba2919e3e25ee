"""TLS 1.3 contexts for the peer port and the public port."""

import ssl
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from ruvera.crypto.tls import prefer_x25519
from ruvera.election.identity import CERTIFICATE_FILE, TLS_KEY_FILE
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError


class CertificateFiles(NamedTuple):
    """A PEM certificate chain and its unencrypted private key."""

    certificate_path: Path
    key_path: Path


class PeerContexts(NamedTuple):
    """Contexts that present this server's certificate and trust only the manifest's."""

    server: ssl.SSLContext
    client: ssl.SSLContext


def create_peer_contexts(manifest: Manifest, key_directory: Path) -> PeerContexts:
    """Return the mutual-TLS contexts. The transport matches each certificate to its server."""
    files = _get_identity_files(key_directory)
    contexts = PeerContexts(
        _create_context(ssl.PROTOCOL_TLS_SERVER, files),
        _create_context(ssl.PROTOCOL_TLS_CLIENT, files),
    )
    certificates = "\n".join(server.certificate for server in manifest.servers)
    for context in contexts:
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(cadata=certificates)
    prefer_x25519(contexts.client)
    return contexts


def create_public_context(
    key_directory: Path, manifest_host: str, browser_files: CertificateFiles | None
) -> ssl.SSLContext:
    """Return the context for devices and the HTTP API.

    Clients that pin the manifest connect to `manifest_host`, or send no server name. A client
    that asks for a DNS name of `browser_files` gets that publicly trusted certificate instead.
    """
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, _get_identity_files(key_directory))
    if browser_files is None:
        return context
    browser_context = _create_context(ssl.PROTOCOL_TLS_SERVER, browser_files)
    pinned_name = manifest_host.lower()
    browser_names = _read_dns_names(browser_files.certificate_path) - {pinned_name}
    if not browser_names:
        raise InputError(
            f"browser certificate {browser_files.certificate_path} needs a DNS name other than "
            f"{manifest_host}, for which the manifest pins this server's own certificate"
        )

    def select_context(connection: ssl.SSLObject, name: str | None, _: ssl.SSLContext) -> None:
        name = (name or pinned_name).lower()
        if name != pinned_name and browser_names & {name, "*." + name.partition(".")[2]}:
            connection.context = browser_context

    context.sni_callback = select_context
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


def _read_dns_names(certificate_path: Path) -> set[str]:
    certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
    return {
        name.lower()
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    }
