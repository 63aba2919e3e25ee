import ssl
import time
from dataclasses import replace as replace_options

import pytest
import trustme
from msgspec.structs import replace

from ruvera.election.manifest import MANIFEST_FILE, encode_manifest
from ruvera.server.tls import CertificateFiles
from tests.server.conftest import exit_statuses  # noqa: F401
from tests.server.support import Deployment


class BrowserDeployment(Deployment):
    """Servers with browser certificates for `localhost`, in an election that closes in a day."""

    def __init__(self, directory, server_count, authority):
        super().__init__(directory, server_count, trustee_count=4)
        self.directory = directory
        self.authority = authority
        self.update_manifest(
            browser_url="https://localhost:{port}",
            requires_browser_certificates=True,
            closes_at_s=int(time.time()) + 86_400,
        )
        for index in range(server_count):
            self.install_certificate(index, authority.issue_cert("localhost"))

    def update_manifest(self, **fields):
        self.manifest = replace(self.manifest, **fields)
        (self.directory / "election" / MANIFEST_FILE).write_bytes(encode_manifest(self.manifest))

    def install_certificate(self, index, certificate):
        files = None
        if certificate:
            path = self.directory / f"browser-{index}.pem"
            certificate.private_key_and_cert_chain_pem.write_to_path(path)
            files = CertificateFiles(path, path)
        self.options[index] = replace_options(self.options[index], browser_certificate=files)


@pytest.fixture
def server_count():
    return 3


@pytest.fixture
async def deployment(tmp_path, monkeypatch, server_count):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "root.pem")
    variable = ssl.get_default_verify_paths().openssl_cafile_env
    monkeypatch.setenv(variable, str(tmp_path / "root.pem"))
    deployment = BrowserDeployment(tmp_path, server_count, authority)
    yield deployment
    await deployment.close()
