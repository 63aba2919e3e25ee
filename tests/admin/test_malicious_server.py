"""The officer's queries against five scripted HTTPS servers. Server 0 is asked first, and lies."""

import asyncio
import socket
from functools import partial
from random import Random

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import asdict, replace

from ruvera.api.officer_responses import AmendmentPage, VotedPage
from ruvera.api.responses import ErrorResponse, ResultResponse, RollMembership, StatusResponse
from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.electorate_queries import fetch_amendments, fetch_voted_flags
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import generate_credential
from ruvera.election.electorate import Electorate
from ruvera.election.result import Tally, build_result
from tests.support.amendments import append_amendment, sign_next_amendment
from tests.support.clusters import create_open_ledger, create_receipt
from tests.support.elections import ELECTION_ID, HOST
from tests.support.https import start_https_server
from tests.support.ledgers import LedgerBuilder, sign_checkpoint

NOT_READY = ErrorResponse("not_ready", "")
NO_RECEIPT = ErrorResponse("no_receipt", "")
NO_RESULT = ErrorResponse("not_available", "")
ERROR_STATUSES = {"not_ready": 503, "no_receipt": 404, "not_available": 409}


@pytest.fixture
def bodies():
    """The response bodies by path and then server index. Any other request gets NOT_READY."""
    return {}


@pytest.fixture
async def ledger(tmp_path, bodies, monkeypatch):
    async def handle_request(server_index, request):
        body = dict(enumerate(bodies.get(request.path_qs, ()))).get(server_index, NOT_READY)
        status = ERROR_STATUSES[body.error] if isinstance(body, ErrorResponse) else 200
        return web.Response(status=status, body=msgspec.json.encode(body))

    monkeypatch.setattr("ruvera.client.api.SystemRandom.sample", lambda _, items, _k: list(items))
    listeners = [socket.create_server((HOST, 0)) for _ in range(5)]
    ledger = create_open_ledger(5, ports=[(item.getsockname()[1], 0) for item in listeners])
    ledger.election.write(tmp_path / "election")
    servers = [
        await start_https_server(
            listeners[index],
            identity,
            tmp_path,
            partial(handle_request, index),
            ledger.manifest.digest,
        )
        for index, identity in enumerate(ledger.election.identities)
    ]
    yield ledger
    for server in servers:
        await server.cleanup()


def build_result_response(ledger, counts):
    result = build_result(ledger.manifest, Tally(sum(counts), (counts,)), ledger.manifest.roll_size)
    return ResultResponse(**asdict(result), grace_ended_at_s=60, grace_ballot_count=3)


async def test_result_needs_agreement_and_no_status(ledger, bodies, run_command):
    result = build_result_response(ledger, [4, 6])
    false_counts = build_result_response(ledger, [6, 4])
    for false_body in (false_counts, replace(result, grace_ballot_count=9), NO_RESULT):
        bodies["/v1/result"] = [false_body, NOT_READY, result, result]
        output = (await asyncio.to_thread(run_command, "result --election election")).stdout
        assert (
            result.outcome.summary in output and "closing time: 3" in output and "60.0%" in output
        )
    bodies["/v1/result"] = [false_counts, result]
    error = (await asyncio.to_thread(run_command, "result --election election", 1)).stderr
    assert "2 servers must agree" in error
    await asyncio.to_thread(run_command, "result --election election --server 1")


@pytest.mark.parametrize(
    ("first_counts", "exit_code", "message"),
    [([4, 6], 0, "5 of 5 servers"), ([5, 5], 1, "[5, 5] on server-0")],
)
async def test_result_compares_all_servers(
    ledger, bodies, run_command, first_counts, exit_code, message
):
    all_counts = [first_counts] + [[4, 6]] * 4
    bodies["/v1/result"] = [build_result_response(ledger, counts) for counts in all_counts]
    result = await asyncio.to_thread(
        run_command, "result --election election --all-servers", exit_code
    )
    assert message in result.stderr and ("60.0%" in result.stdout) == (exit_code == 0)


async def test_comparison_of_all_servers_fails_on_an_invalid_result(ledger, bodies, run_command):
    result = build_result_response(ledger, [4, 6])
    bodies["/v1/result"] = [replace(result, counts=(6, 4))] + [result] * 4
    output = await asyncio.to_thread(run_command, "result --election election --all-servers", 1)
    assert "[6, 4] on server-0" in output.stderr


async def test_comparison_of_all_servers_needs_agreement(ledger, bodies, run_command):
    bodies["/v1/result"] = [build_result_response(ledger, [6, 4])] + [NO_RESULT] * 4
    result = await asyncio.to_thread(run_command, "result --election election --all-servers", 1)
    assert "2 servers must agree" in result.stderr and result.stdout == ""


async def test_lack_of_agreement_names_the_failure_of_another_server(ledger, bodies):
    bodies["/v1/result"] = [build_result_response(ledger, [4, 6])] + [NOT_READY] * 4
    async with ApiClient(ledger.manifest) as api:
        with pytest.raises(UnreachableError, match=r"2 servers must agree.*last failure: server"):
            await api.get_result()


async def test_one_server_cannot_present_a_replaced_key_as_current(ledger, bodies):
    def build_membership():
        electorate = Electorate(ledger.election.roll, ledger.state.amendments)
        key = electorate.get_public_key(3)
        return RollMembership(key, *electorate.prove_keys({3: key}))

    old_membership, new_credential = build_membership(), generate_credential(3, Random(0))
    new_key = new_credential.derive_signing_key(ELECTION_ID).public_key
    append_amendment(ledger, "reissue", voter_index=3, public_key=new_key)
    bodies["/v1/roll/3"] = [old_membership] + [build_membership()] * 2
    for credential in (new_credential, ledger.election.credentials[3]):
        async with ApiClient(ledger.manifest) as api:
            assert await api.is_on_roll(credential) == (credential is new_credential)


async def test_one_server_cannot_deny_a_receipt(ledger, bodies):
    ledger.count_ballots(range(10))
    receipt = create_receipt(ledger, 3)
    bodies["/v1/receipts/3"] = [NO_RECEIPT, receipt, receipt]
    bodies["/v1/receipts/4"] = [NO_RECEIPT]
    bodies["/v1/receipts/20"] = [NO_RECEIPT, NOT_READY, NO_RECEIPT]
    async with ApiClient(ledger.manifest) as api:
        assert await api.get_receipt(3) == receipt
        assert await api.get_receipt(20) is None
        with pytest.raises(UnreachableError, match="2 servers must agree"):
            await api.get_receipt(4)


async def test_look_up_fails_if_one_server_denies_the_receipt_and_one_has_it(ledger, bodies):
    """The limit K37: a receipt needs f + 1 servers."""
    ledger.count_ballots(range(10))
    receipt = create_receipt(ledger, 3)
    bodies["/v1/receipts/3"] = [NO_RECEIPT, NOT_READY, receipt]
    async with ApiClient(ledger.manifest) as api:
        with pytest.raises(UnreachableError):
            await api.get_receipt(3)


async def test_one_server_cannot_present_a_dropped_receipt(ledger, bodies, run_command):
    dropped_ledger = LedgerBuilder(ledger.election)
    dropped_ledger.open_election()
    dropped_ledger.count_ballots(range(10))
    ledger.count_ballots(range(4, 14))
    receipt = create_receipt(ledger, 4)
    bodies["/v1/receipts/3"] = [create_receipt(dropped_ledger, 3), NO_RECEIPT, NO_RECEIPT]
    bodies["/v1/receipts/4"] = [create_receipt(dropped_ledger, 4), receipt, receipt]
    bodies["/v1/voted?start=3"] = [VotedPage(bytes(1))] * 3
    result = await asyncio.to_thread(run_command, "receipt --election election --voter 3", 1)
    assert "no saved ballot" in result.stderr
    async with ApiClient(ledger.manifest) as api:
        assert await api.get_receipt(4) == receipt


@pytest.mark.parametrize("false_size_offset", [-2, 2], ids=["old", "dropped"])
async def test_one_server_cannot_choose_the_checkpoint_of_an_export(
    ledger, bodies, false_size_offset
):
    checkpoint = ledger.create_checkpoint()
    size = checkpoint.size + false_size_offset
    false_checkpoint = sign_checkpoint(ledger.election, 1, size, bytes(32))
    bodies["/v1/checkpoint"] = [false_checkpoint, checkpoint, checkpoint]
    async with ApiClient(ledger.manifest) as api:
        assert await api.get_checkpoint() == checkpoint


@pytest.mark.parametrize("false_flags", [b"\1\1\1", b"\0\0\1", b"\0\2\1", b"\1"])
async def test_each_voted_flag_is_an_honest_servers(ledger, bodies, false_flags):
    # Voter 2 is counted between the requests to servers 1 and 2.
    all_flags = [false_flags, b"\1\0\0", b"\1\0\1", b"\1\0\1\0", b"\1\0\1"]
    bodies["/v1/voted?start=0"] = list(map(VotedPage, all_flags))
    async with ApiClient(ledger.manifest) as api:
        assert await fetch_voted_flags(api, 3) == b"\1\0\1"


async def test_one_server_cannot_forge_omit_or_replace_an_amendment(ledger, bodies):
    def build_page(*amendments):
        index = ledger.state.amendment_indexes[len(amendments) - 1]
        return AmendmentPage(list(amendments), len(amendments), ledger.prove_entry(index))

    for voter_index in (1, 2):
        append_amendment(ledger, "revoke", voter_index=voter_index)
    first, second = ledger.state.amendments.entries
    uncommitted = sign_next_amendment(AmendmentLog(ledger.manifest), AmendmentKind.REMOVE)
    forgery = replace(first, voter_index=9)
    bodies["/v1/amendments?start=1"] = [build_page()]
    bodies["/v1/amendments?start=2"] = [build_page()] * 5
    for false_list in ([], [first], [forgery, second], [uncommitted, second], [uncommitted]):
        bodies["/v1/amendments?start=0"] = [build_page(*false_list)] + [
            build_page(first, second)
        ] * 2
        log = AmendmentLog(ledger.manifest)
        async with ApiClient(ledger.manifest) as api:
            await fetch_amendments(api, log)
        assert log.entries == [first, second]


@pytest.mark.parametrize("total_count", [1, 2])
async def test_next_page_is_read_unless_two_servers_state_the_end(ledger, bodies, total_count):
    for voter_index in (1, 2):
        append_amendment(ledger, "revoke", voter_index=voter_index)
    entries = ledger.state.amendments.entries
    first, second = (
        AmendmentPage([entry], total_count, ledger.prove_entry(index))
        for entry, index in zip(entries, ledger.state.amendment_indexes, strict=True)
    )
    bodies["/v1/amendments?start=0"] = [replace(first, total_count=1), first, first]
    bodies["/v1/amendments?start=1"] = [second] * 3
    log = AmendmentLog(ledger.manifest)
    async with ApiClient(ledger.manifest) as api:
        await fetch_amendments(api, log)
    assert log.entries == entries[:total_count]


def build_status_response(ledger):
    manifest = ledger.manifest
    fields = {item.name: 0 for item in msgspec.structs.fields(StatusResponse) if item.required}
    fields |= {"manifest_digest": manifest.digest.hex(), "is_ready": True, "has_quorum": True}
    return StatusResponse(**fields | {"phase": "open", "regions": [], "blockers": []})


@pytest.mark.parametrize(
    "changes",
    [
        {"closes_at_s": 1e300},
        {"grace_ended_at_s": -1e18},
        {"ballot_count": 10**4300 - 1, "electorate_size": -1},
    ],
    ids=["closes_at_s", "grace_ended_at_s", "ballot_count"],
)
async def test_extreme_status_value_does_not_abort_the_command(
    ledger, bodies, run_command, changes
):
    status = build_status_response(ledger)
    bodies["/v1/status"] = [replace(status, **changes), status]
    await asyncio.to_thread(run_command, "status --election election")


async def test_refusal_does_not_end_the_search_for_a_quorum(ledger, bodies, run_command):
    status = build_status_response(ledger)
    bodies["/v1/status"] = [replace(status, has_quorum=False), NO_RESULT, status]
    result = await asyncio.to_thread(run_command, "status --election election")
    assert "Quorum:   yes" in result.stdout


async def test_counts_whose_sum_cannot_be_formatted_are_ignored(ledger, bodies):
    result = build_result_response(ledger, [4, 6])
    for digit_count in (4299, 4300):
        false_result = replace(result, counts=(10**digit_count - 1,) * 2)
        bodies["/v1/result"] = [false_result, result, result]
        async with ApiClient(ledger.manifest) as api:
            assert await api.get_result_response() == result


@pytest.mark.parametrize("malicious_index", range(3))
async def test_dropped_checkpoint_of_the_honest_size_is_not_exported(
    ledger, bodies, malicious_index
):
    checkpoint = ledger.create_checkpoint()
    bodies["/v1/checkpoint"] = [checkpoint, checkpoint]
    dropped_checkpoint = sign_checkpoint(ledger.election, 1, checkpoint.size, bytes(32))
    bodies["/v1/checkpoint"].insert(malicious_index, dropped_checkpoint)
    async with ApiClient(ledger.manifest) as api:
        assert await api.get_checkpoint() == checkpoint
