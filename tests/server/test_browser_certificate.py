"""A server whose certificate browsers would reject is not ready, and says why."""

import ssl
from dataclasses import replace as replace_options

import pytest
from msgspec.structs import replace

from ruvera.election.manifest import MANIFEST_FILE, encode_manifest
from ruvera.server.storage import initialize_data_directory
from tests.server.certificates import issue_certificate, write_chain

ROOT = issue_certificate("root.test", is_authority=True)
INTERMEDIATE = issue_certificate("intermediate.test", ROOT, is_authority=True)
EXPIRED = issue_certificate("expired.test", ROOT, is_authority=True, validity_days=(-9, -1))
NAME = "server-0.tally.test"


@pytest.mark.parametrize(
    ("chain", "expected_code"),
    [
        ([], "certificate_missing"),
        ([issue_certificate(NAME)], "certificate_untrusted"),
        ([issue_certificate(NAME, INTERMEDIATE)], "certificate_untrusted"),
        ([issue_certificate("server-1.tally.test", ROOT)], "certificate_wrong_name"),
        ([issue_certificate(NAME, INTERMEDIATE), INTERMEDIATE], None),
        ([issue_certificate(NAME, EXPIRED), EXPIRED], "certificate_expired"),
        ([issue_certificate(NAME, INTERMEDIATE), INTERMEDIATE, EXPIRED], None),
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
