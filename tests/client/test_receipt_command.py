"""What `ruvera receipt` says after a reissue or a recovery, against scripted servers."""

import asyncio

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import format_code
from ruvera.election.receipt import encode_receipt
from ruvera.server.api_types import ErrorResponse, RollMembership
from tests.client import test_api
from tests.client.test_commands import run_command
from tests.support.clusters import LocalVoter, create_receipt, grant_code

ledger, responses = test_api.ledger, test_api.responses


@pytest.fixture
def run_receipt(ledger, tmp_path):
    ledger.election.write(tmp_path / "election")
    return lambda *options: asyncio.to_thread(
        run_command, tmp_path / "election", "receipt", *options
    )


def write_receipt(ledger, path):
    ledger.count_ballots(range(10))
    path.write_bytes(encode_receipt(create_receipt(ledger, 0)))
    return create_receipt(ledger, 0)


@pytest.mark.parametrize("has_file", [False, True])
async def test_replaced_code_gets_no_receipt(ledger, responses, run_receipt, tmp_path, has_file):
    voter, path = LocalVoter(ledger, 0), tmp_path / "receipt.json"
    grant = grant_code(voter, AmendmentKind.REISSUE)
    receipt = write_receipt(ledger, path)
    for credential, exit_code in [(ledger.election.credentials[0], 1), (voter.credential, 0)]:
        responses[:] = [(200, receipt), (200, RollMembership(grant.public_key, b"", (grant,)))]
        result = await run_receipt(*[path] * has_file, "--code", format_code(credential))
        assert (result.exit_code, "has been replaced" in result.stderr) == (exit_code, exit_code)


@pytest.mark.parametrize(
    ("denial_count", "exit_code", "message"),
    [(1, 0, "The ledger counts the ballot"), (2, 1, "not in the count")],
)
async def test_file_is_compared_with_the_ledger(
    ledger, responses, run_receipt, tmp_path, denial_count, exit_code, message
):
    responses += [(404, ErrorResponse("no_receipt", ""))] * denial_count
    responses.append((200, write_receipt(ledger, tmp_path / "receipt.json")))
    result = await run_receipt(tmp_path / "receipt.json")
    assert result.exit_code == exit_code and message in result.stderr
