"""A server whose certificate browsers would reject is not ready, and says why."""

import ssl
from dataclasses import replace as replace_options
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec.structs import replace

from ruvera.election.manifest import MANIFEST_FILE, encode_manifest
from ruvera.server.storage import initialize_data_directory
from ruvera.server.tls import CertificateFiles


def issue_certificate(name, issuer=None, is_authority=False):
    """Return a certificate for the DNS name `name` and its key. `issuer` is such a pair."""
    key, subject = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string(f"CN={name}"),
    )
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    validity = [datetime.now(UTC) + timedelta(days) for days in (-1, 60)]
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


ROOT = issue_certificate("root.test", is_authority=True)
INTERMEDIATE = issue_certificate("intermediate.test", ROOT, is_authority=True)
NAME = "server-0.tally.test"


@pytest.mark.parametrize(
    ("chain", "expected_code"),
    [
        ([], "certificate_missing"),
        ([issue_certificate(NAME)], "certificate_untrusted"),
        ([issue_certificate(NAME, INTERMEDIATE)], "certificate_untrusted"),
        ([issue_certificate("server-1.tally.test", ROOT)], "certificate_wrong_name"),
        ([issue_certificate(NAME, INTERMEDIATE), INTERMEDIATE], None),
        ([issue_certificate("*.tally.test", ROOT)], None),
    ],
)
async def test_readiness_requires_a_certificate_that_browsers_accept(
    deployment, tmp_path, monkeypatch, chain, expected_code
):
    root_path = write_chain(tmp_path / "root.pem", ROOT).certificate_path
    monkeypatch.setenv(ssl.get_default_verify_paths().openssl_cafile_env, str(root_path))
    manifest = replace(
        deployment.manifest,
        browser_url="https://{name}.tally.test",
        requires_browser_certificates=True,
    )
    files = write_chain(tmp_path / "browser.pem", *chain) if chain else None
    options = replace_options(deployment.options[0], browser_certificate=files)
    deployment.options[0] = options
    (options.election_directory / MANIFEST_FILE).write_bytes(encode_manifest(manifest))
    initialize_data_directory(options.data_directory, manifest)
    await deployment.start_server(0)
    await deployment.wait_for_status("/v1/election-key")
    if expected_code is None:
        await deployment.wait_for_status("/readyz")
    else:
        assert (await deployment.send_request("/readyz")).error == (503, expected_code)
    blockers = (await deployment.send_request("/v1/status")).document["blocker_details"]
    assert [item["code"] for item in blockers] == [expected_code] * bool(expected_code)
