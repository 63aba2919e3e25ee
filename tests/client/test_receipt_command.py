"""What `ruvera receipt` says after a reissue or a recovery, against scripted servers."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock

import pytest

from ruvera.api.responses import CANCELLED_CODE, ErrorResponse, RollMembership
from ruvera.client.api import ApiClient
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import VoterClient
from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import format_code
from ruvera.election.receipt import encode_receipt, verify_receipt
from ruvera.protocol.device_state import decode_device_state
from ruvera.protocol.frames import Counted
from ruvera.serialization import encode
from tests.client.commands import run_command
from tests.client.mock_network import MockConnection
from tests.support.clusters import LocalVoter, create_receipt, create_welcome, grant_code
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.records import RecordWriter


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


@pytest.mark.parametrize(
    ("denial_count", "exit_code", "message"),
    [(1, 0, "saved and counts"), (2, 3, "not in the count")],
)
async def test_resume_saves_no_receipt_that_the_ledger_lacks(
    ledger, responses, tmp_path, monkeypatch, denial_count, exit_code, message
):
    async def open_connection(_server):
        return MockConnection([welcome], 0)

    directory, path = tmp_path / "election", tmp_path / "output.json"
    ledger.election.write(directory)
    voter, welcome = LocalVoter(ledger, 0), create_welcome(ledger)
    receipt = write_receipt(ledger, tmp_path / "receipt.json")
    voter.deliver_frame(Counted(receipt))
    with open_file_store(directory / "config/ruvera", ledger.manifest, 0) as store:
        store.save(voter.state)
    # The client's rollback report would consume one of `responses`.
    create_client = partial(VoterClient, connector=open_connection, reporter=AsyncMock())
    monkeypatch.setattr("ruvera.cli.vote.VoterClient", create_client)
    monkeypatch.setattr(ApiClient, "is_on_roll", AsyncMock(return_value=True))
    responses += [(404, ErrorResponse("no_receipt", ""))] * denial_count + [(200, receipt)]
    options = ["--code", format_code(ledger.election.credentials[0]), "--resume", "--output", path]
    result = await asyncio.to_thread(run_command, directory, "vote", *options)
    assert (result.exit_code, path.exists()) == (exit_code, exit_code == 0)
    assert message in result.output


async def test_code_is_not_ignored_beside_a_voter_index(ledger, responses, run_receipt, tmp_path):
    responses.append((200, write_receipt(ledger, tmp_path / "receipt.json")))
    result = await run_receipt("--voter", 0, "--code", format_code(ledger.election.credentials[1]))
    assert result.exit_code == 2 and "mutually exclusive" in result.stderr


async def test_file_of_a_dropped_addition_is_not_in_the_count(
    ledger, responses, run_receipt, tmp_path
):
    write_receipt(ledger, tmp_path / "receipt.json")
    responses += [(404, ErrorResponse("not_on_roll", ""))] * 2
    result = await run_receipt(tmp_path / "receipt.json")
    assert result.exit_code == 1 and "not in the count" in result.stderr


def test_record_does_not_advise_voting_again(tmp_path):
    election = create_test_election(3, 10)
    dropped, final = LedgerBuilder(election), LedgerBuilder(election)
    for item in (dropped, final):
        item.open_election()
    write_receipt(dropped, tmp_path / "receipt.json")
    assert final.append_recovery(range(3)).is_accepted and final.resume_voting().is_accepted
    final.close_election()
    final.decrypt_total()
    RecordWriter(final, {}).write_directory(tmp_path)
    result = run_command(tmp_path, "receipt", tmp_path / "receipt.json", "--record", tmp_path)
    assert result.exit_code == 1 and "not in the count" in result.stderr
    assert "The count is final" in result.stderr and "Vote again" not in result.stderr


@pytest.mark.parametrize("is_decrypted", [False, True])
def test_record_without_a_result_does_not_vouch_for_an_unchecked_receipt(tmp_path, is_decrypted):
    election = create_test_election(3, 10)
    dropped, final = LedgerBuilder(election), LedgerBuilder(election)
    for item in (dropped, final):
        item.open_election()
    write_receipt(dropped, tmp_path / "receipt.json")
    if is_decrypted:
        final.close_election()
        final.decrypt_total()
    RecordWriter(final, {}).write_directory(tmp_path)
    (tmp_path / "result.json").unlink(missing_ok=True)
    result = run_command(tmp_path, "receipt", tmp_path / "receipt.json", "--record", tmp_path)
    assert result.exit_code == 1 and "no faulty item" not in result.stderr
    assert ("missing result.json" if is_decrypted else "has no result") in result.stderr


def store_cast(ledger, directory):
    """Store an interrupted cast of voter 0, and return its state."""
    voter = LocalVoter(ledger, 0)
    voter.cast_ballot(0)
    with open_file_store(directory / "election/config/ruvera", ledger.manifest, 0) as store:
        store.save(voter.state)
    return decode_device_state(voter.state), store


@pytest.mark.parametrize("is_own_ballot", [True, False])
async def test_receipt_names_the_last_cast_and_erases_its_choice(
    ledger, responses, run_receipt, tmp_path, is_own_ballot
):
    state, store = store_cast(ledger, tmp_path)
    receipt = write_receipt(ledger, tmp_path / "receipt.json")
    if is_own_ballot:
        state.cast_digests += (verify_receipt(ledger.manifest, receipt).commitment_digest,)
        with open_file_store(store.path.parents[1], ledger.manifest, 0) as open_store:
            open_store.save(encode(state))
    responses.append((409, ErrorResponse("not_available", "")))
    for _ in range(2):
        responses.append((200, receipt))
        output = (await run_receipt("--voter", 0)).stdout
        assert ("Your ballot is saved" in output) == is_own_ballot != ("does not count" in output)
        state = decode_device_state(store.load())
        assert not state.encrypted_choice and state.attempt is None


@pytest.mark.parametrize("code", ["not_available", CANCELLED_CODE])
async def test_choice_without_a_receipt_is_erased_only_after_the_election(
    ledger, responses, run_receipt, tmp_path, code
):
    _, store = store_cast(ledger, tmp_path)
    responses += [(409, ErrorResponse(code, ""))] * 2
    assert (await run_receipt("--voter", 0)).exit_code == 1
    assert bool(decode_device_state(store.load()).encrypted_choice) == (code != CANCELLED_CODE)
