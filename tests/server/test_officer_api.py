import msgspec
import pytest
from msgspec.structs import replace

from ruvera.client.amendments import AmendmentRejectedError, AmendmentSubmission
from ruvera.client.api import ApiClient
from ruvera.client.electorate_queries import fetch_voted_flags
from ruvera.consensus.replica import Replica
from ruvera.election.amendments import AmendmentKind, AmendmentLog, sign_amendment, sign_resumption
from ruvera.ledger.state import ElectionState
from ruvera.server.responses import ApiError
from ruvera.server.state_reader import StateReader
from tests.server.support import TIMEOUT_S, VOTER_COUNT
from tests.support.amendments import sign_next_amendment
from tests.support.elections import OFFICER_KEY


async def test_only_an_acceptable_amendment_reaches_the_ledger(deployment, monkeypatch):
    async def post_body(data, path="/v1/amendments"):
        async with deployment.session.post(deployment.build_url(path), data=data) as response:
            return response.status, (await response.json())["error"]

    await deployment.open_election()
    manifest = deployment.manifest
    amendment = sign_next_amendment(
        AmendmentLog(manifest), AmendmentKind.ADD, voter_index=VOTER_COUNT, public_key=bytes(32)
    )
    submission = AmendmentSubmission(AmendmentLog(manifest), lambda _: amendment)
    assert await submission.wait_for_commit(TIMEOUT_S, print) == amendment
    assert await post_body(msgspec.json.encode(amendment)) == (409, "wrong_sequence")
    forgery = replace(amendment, sequence=2, voter_index=VOTER_COUNT + 1)
    assert await post_body(msgspec.json.encode(forgery)) == (403, "invalid_amendment")
    for data in (b"", b"{}", b'["\xff"]', b"[" * 1000, b" " * 2000):
        assert (
            await post_body(data) == await post_body(data, "/v1/recovery") == (400, "bad_request")
        )
    resumption = msgspec.json.encode(sign_resumption(manifest, OFFICER_KEY, bytes(32), 1))
    assert await post_body(resumption, "/v1/recovery") == (409, "wrong_phase")
    for module in ("server.officer_api", "client.electorate_queries"):
        monkeypatch.setattr(f"ruvera.{module}.VOTERS_PER_PAGE", 8)
    async with ApiClient(manifest) as api:
        assert await fetch_voted_flags(api, VOTER_COUNT + 1) == bytes(VOTER_COUNT + 1)


async def test_refusal_for_a_deposit_outlasts_that_deposit(deployment, monkeypatch):
    """K790."""
    await deployment.open_election()
    log = AmendmentLog(deployment.manifest)
    amendment = sign_next_amendment(log, AmendmentKind.REVOKE, voter_index=0)
    for has_deposit in (True, False):
        monkeypatch.setattr(ElectionState, "has_deposit", lambda *_, value=has_deposit: value)
        with pytest.raises(AmendmentRejectedError, match="has deposited"):
            await AmendmentSubmission(log, lambda _: amendment).wait_for_commit(TIMEOUT_S, print)
    repetition = sign_next_amendment(log, AmendmentKind.REMOVE, voter_index=0)
    await AmendmentSubmission(log, lambda _: repetition).wait_for_commit(TIMEOUT_S, print)
    assert log.entries == [repetition]


async def test_acceptable_amendment_is_submitted_without_a_read_barrier(deployment, monkeypatch):
    await deployment.open_election()
    await deployment.wait_for_status("/v1/checkpoint")

    async def fail_barrier(*_arguments, **_options):
        raise ApiError(503, "no_quorum", "the read barrier timed out")

    monkeypatch.setattr(StateReader, "fetch_state", fail_barrier)
    monkeypatch.setattr(Replica, "is_live", True)
    manifest = deployment.manifest
    extension = sign_amendment(
        manifest, OFFICER_KEY, 1, AmendmentKind.EXTEND, closes_at_s=manifest.closes_at_s + 60
    )
    url, body = deployment.build_url("/v1/amendments"), msgspec.json.encode(extension)
    async with deployment.session.post(url, data=body) as response:
        assert response.status == 200
