"""A key directory serves one manifest for each election ID that has opened."""

import asyncio
import time

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.cli.main import main
from ruvera.client.amendments import AmendmentSubmission
from ruvera.election.amendments import AmendmentLog
from ruvera.election.election_id import get_opening_path, record_opening
from ruvera.election.manifest import MANIFEST_FILE, encode_manifest
from ruvera.errors import InputError
from ruvera.server.process import load_configuration
from ruvera.server.storage import initialize_data_directory
from tests.server.support import TIMEOUT_S
from tests.support.amendments import sign_next_amendment
from tests.support.elections import replace_question


def install_manifest(deployment, manifest):
    deployment.manifest = manifest
    path = deployment.options[0].election_directory / MANIFEST_FILE
    path.write_bytes(encode_manifest(manifest))


async def wait_for_record(deployment):
    path = get_opening_path(deployment.options[0].key_directory, deployment.manifest)
    async with asyncio.timeout(TIMEOUT_S):
        while not path.exists():
            await asyncio.sleep(0.05)


async def test_second_manifest_of_an_opened_election_is_refused(deployment, tmp_path):
    options, manifest = deployment.options[0], deployment.manifest
    await deployment.open_election()
    await wait_for_record(deployment)
    await deployment.stop_server(0)
    install_manifest(deployment, replace_question(manifest, text="Another question?"))
    arguments = ["init", "--election", options.election_directory, "--keys", options.key_directory]
    result = CliRunner().invoke(main, list(map(str, [*arguments, "--data", tmp_path / "new"])))
    assert result.exit_code == 1 and manifest.digest.hex() in result.stderr
    assert not (tmp_path / "new").exists()
    with pytest.raises(InputError, match="already used"):
        await deployment.start_server(0)
    with pytest.raises(InputError, match="already used"):
        record_opening(options.key_directory, deployment.manifest)
    install_manifest(deployment, manifest)
    assert load_configuration(options).manifest == manifest


async def test_manifest_can_be_replaced_before_the_opening_until_a_member_is_amended(deployment):
    options = deployment.options[0]
    manifest = replace(deployment.manifest, opens_at_s=int(time.time()) + 3600)
    other_manifest = replace_question(manifest, text="Another question?")
    install_manifest(deployment, manifest)
    initialize_data_directory(options.data_directory, manifest)
    await deployment.start_server(0)
    await deployment.wait_for_status("/v1/election-key")
    await asyncio.sleep(0.5)
    install_manifest(deployment, other_manifest)
    assert load_configuration(options).manifest == other_manifest
    submission = AmendmentSubmission(
        AmendmentLog(manifest), lambda log: sign_next_amendment(log, "revoke")
    )
    await submission.wait_for_commit(TIMEOUT_S, print)
    await wait_for_record(deployment)
    with pytest.raises(InputError, match="already used"):
        load_configuration(options)
