"""Browser certificates for tests."""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from ruvera.server.tls import CertificateFiles


def issue_certificate(name, issuer=None, is_authority=False, validity_days=(-1, 60)):
    """Return a certificate for the DNS name `name` and its key. `issuer` is such a pair."""
    key, subject = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string(f"CN={name}"),
    )
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    validity = [datetime.now(UTC) + timedelta(days) for days in validity_days]
    builder = (
        x509.CertificateBuilder(issuer_name, subject, key.public_key(), 1, *validity)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
    )
    return builder.sign(issuer_key, hashes.SHA256()), key


def write_chain(path, *chain):
    key_text = chain[0][1].private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    path.write_bytes(b"".join(item.public_bytes(Encoding.PEM) for item, _ in chain) + key_text)
    return CertificateFiles(path, path)
