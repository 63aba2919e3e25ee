"""A server's keys for one election, kept in a key directory outside its data directory."""

import ipaddress
import re
import ssl
from dataclasses import dataclass, field
from datetime import UTC, datetime
from io import BytesIO, TextIOWrapper
from pathlib import Path
from random import Random

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from nacl.bindings import crypto_core_ed25519_is_valid_point

from ruvera.crypto.group import IDENTITY, SCALAR_SIZE, Point, generate_scalar, multiply_base
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SEED_SIZE, SigningKey
from ruvera.election.files import (
    decode_versioned_json,
    encode_json_document,
    read_bounded_file,
    stage_directory,
    write_new_file,
)
from ruvera.election.manifest import Manifest, ServerInfo, validate_server_name
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Bytes32

IDENTITY_VERSION = 1
SECRET_KEYS_FILE = "secret-keys.json"
PUBLIC_KEYS_FILE = "public-keys.json"
TLS_KEY_FILE = "tls-key.pem"
CERTIFICATE_FILE = "tls-certificate.pem"
# The manifest pins each certificate, so an expiry could only let a wrong clock block an election.
_NOT_VALID_BEFORE = datetime(2000, 1, 1, tzinfo=UTC)
_NOT_VALID_AFTER = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
_HOST_NAME_PATTERN = re.compile(r"(?=[A-Za-z0-9].{0,252}\Z)([A-Za-z0-9_-]{1,63}(\.|\Z))+")


class PublicIdentity(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The public half of an identity, which the operator sends to the officer."""

    version: int
    signing_key: Bytes32
    exchange_key: bytes
    certificate: str

    def build_server_info(
        self, name: str, region: int, host: str, port: int, peer_port: int
    ) -> ServerInfo:
        """Return the manifest's description of the server with this identity."""
        keys = (self.signing_key, self.exchange_key, self.certificate)
        return ServerInfo(name, region, host, port, peer_port, *keys)


@dataclass(frozen=True, slots=True)
class ServerIdentity:
    """A server's secret keys. `exchange_key` is a secp256k1 scalar; the TLS values are PEM."""

    signing_key: SigningKey
    exchange_key: int = field(repr=False)
    tls_key: str = field(repr=False)
    certificate: str

    @property
    def public(self) -> PublicIdentity:
        """The public half of this identity."""
        exchange_key = multiply_base(self.exchange_key).encode()
        return PublicIdentity(
            IDENTITY_VERSION, self.signing_key.public_key, exchange_key, self.certificate
        )


class _SecretKeys(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: int
    signing_seed: Bytes32
    exchange_key: Bytes32


def generate_identity(name: str, host: str, rng: Random) -> ServerIdentity:
    """Return fresh keys for the server `name`, with a self-signed certificate for `host`."""
    validate_server_name(name)
    curve = ec.SECP256R1()
    tls_key = ec.derive_private_key(rng.randrange(1, curve.group_order), curve)
    tls_key_pem = tls_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return ServerIdentity(
        signing_key=SigningKey(rng.randbytes(SEED_SIZE)),
        exchange_key=generate_scalar(rng),
        tls_key=tls_key_pem.decode(),
        certificate=_create_certificate(name, host, tls_key, rng),
    )


def save_identity(identity: ServerIdentity, key_directory: Path) -> None:
    """Write `identity` to `key_directory`, which must be missing or empty."""
    secret_keys = _SecretKeys(
        IDENTITY_VERSION, identity.signing_key.seed, identity.exchange_key.to_bytes(SCALAR_SIZE)
    )
    with stage_directory(key_directory) as directory:
        secret_document = encode_json_document(secret_keys)
        write_new_file(directory / SECRET_KEYS_FILE, secret_document, is_private=True)
        write_new_file(directory / TLS_KEY_FILE, identity.tls_key.encode(), is_private=True)
        write_new_file(directory / CERTIFICATE_FILE, identity.certificate.encode())
        write_new_file(directory / PUBLIC_KEYS_FILE, encode_json_document(identity.public))


def load_identity(key_directory: Path) -> ServerIdentity:
    """Read the identity that `save_identity` wrote to `key_directory`."""
    path = key_directory / SECRET_KEYS_FILE
    data = read_bounded_file(path, "key file")
    secret_keys = decode_versioned_json(data, _SecretKeys, IDENTITY_VERSION, str(path))
    return ServerIdentity(
        signing_key=SigningKey(secret_keys.signing_seed),
        exchange_key=int.from_bytes(secret_keys.exchange_key),
        tls_key=_read_pem_file(key_directory / TLS_KEY_FILE),
        certificate=_read_pem_file(key_directory / CERTIFICATE_FILE),
    )


def find_server_index(manifest: Manifest, identity: ServerIdentity) -> int:
    """Return the index of `identity` in `manifest.servers`, or raise InputError."""
    public = identity.public
    for index, server in enumerate(manifest.servers):
        if (server.signing_key, server.exchange_key, server.certificate) == (
            public.signing_key,
            public.exchange_key,
            public.certificate,
        ):
            return index
    raise InputError("the key directory does not belong to any server of this manifest")


def load_server_certificate(name: str, keys: PublicIdentity | ServerInfo) -> x509.Certificate:
    """Return the certificate of the server `name`, or raise InputError if `keys` are unusable."""
    try:
        exchange_key = Point.decode(keys.exchange_key)
        certificate = x509.load_pem_x509_certificate(keys.certificate.encode())
        subject = certificate.subject.rfc4514_string()
    except (VerificationError, ValueError, x509.InvalidVersion) as error:
        raise InputError(str(error)) from error
    if exchange_key == IDENTITY:
        raise InputError("exchange_key is the identity element")
    # A key with a small-order component can sign, but peers cannot derive a MAC key from it.
    if not crypto_core_ed25519_is_valid_point(keys.signing_key):
        raise InputError("signing_key is not a point of Ed25519's prime-order subgroup")
    # Peers trust every PEM block, and OpenSSL selects a trusted certificate by its subject. A
    # second block with another server's subject would make that server's handshakes fail.
    if keys.certificate != certificate.public_bytes(serialization.Encoding.PEM).decode():
        raise InputError("certificate must be exactly one PEM block, as `keys generate` writes it")
    try:
        ssl.create_default_context(cadata=keys.certificate)
    except ssl.SSLError as error:
        raise InputError(f"OpenSSL cannot load the certificate: {error}") from error
    if subject != f"CN={name}":
        raise InputError(f"keys were generated for {subject!r}, not for the name {name!r}")
    return certificate


def validate_server_keys(manifest: Manifest) -> None:
    """Raise InputError if a server's keys are unusable."""
    for server in manifest.servers:
        try:
            load_server_certificate(server.name, server)
        except InputError as error:
            raise InputError(f"server {server.name} of the manifest: {error}") from error


def compute_key_fingerprint(server: PublicIdentity | ServerInfo) -> str:
    """Return a 128-bit hexadecimal digest of the public keys, for people to compare."""
    keys = (server.signing_key, server.exchange_key, server.certificate.encode())
    return hash_fields("key-fingerprint", *keys)[:16].hex()


def encode_host_name(host: str) -> x509.GeneralName:
    """Return `host` as a certificate's subject alternative name, or raise InputError."""
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        # A numeric last label makes the host a mistyped IPv4 address, not a DNS name.
        if not _HOST_NAME_PATTERN.fullmatch(host) or host.rpartition(".")[2].isdigit():
            raise InputError(f"host {host!r} is not a DNS name or an IP address") from None
        return x509.DNSName(host.lower())


def _create_certificate(
    name: str, host: str, tls_key: ec.EllipticCurvePrivateKey, rng: Random
) -> str:
    public_key = tls_key.public_key()
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    certificate = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(subject)
        .public_key(public_key)
        .serial_number(rng.randrange(1, 2**127))
        .not_valid_before(_NOT_VALID_BEFORE)
        .not_valid_after(_NOT_VALID_AFTER)
        # Peers trust this certificate directly, so it must not be able to issue others.
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName([encode_host_name(host)]), critical=False)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        # RFC 6979 signing makes the manifest digest a function of `rng` alone.
        .sign(tls_key, hashes.SHA256(), ecdsa_deterministic=True)
    )
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _read_pem_file(path: Path) -> str:
    return TextIOWrapper(BytesIO(read_bounded_file(path, "PEM file")), "ascii", "replace").read()
