import asyncio

import msgspec

from ruvera.api.officer_responses import AmendmentPage
from ruvera.client.amendments import AmendmentSubmission
from ruvera.client.api import ApiClient
from ruvera.election.amendments import AmendmentKind, AmendmentLog, sign_amendment
from tests.support.elections import OFFICER_KEY, create_test_election
from tests.support.ledgers import LedgerBuilder


async def test_returned_servers_are_asked_again_while_another_stays_silent(monkeypatch):
    ledger, refusing_names = LedgerBuilder(create_test_election(5, 10)), set()

    async def request_value(_api, request, parse, server):
        if server == ledger.manifest.servers[0]:
            await asyncio.Event().wait()
        if server.name not in refusing_names:
            refusing_names.add(server.name)
            raise ConnectionRefusedError
        if request.body:
            ledger.append_entry(amendment)
            return {}
        page = ledger.state.amendments.entries[int(request.path.partition("=")[2]) :]
        proof = ledger.prove_entry(0) if page else None
        return parse(msgspec.json.encode(AmendmentPage(page, len(page), proof)))

    monkeypatch.setattr(ApiClient, "_request_value", request_value)
    monkeypatch.setattr("ruvera.client.failover.HEDGE_DELAY_S", 0.01)
    for name in ("READ_TIMEOUT_S", "ATTEMPT_TIMEOUT_S"):
        monkeypatch.setattr(f"ruvera.client.amendments.{name}", 0.5, raising=False)
    amendment = sign_amendment(
        ledger.manifest, OFFICER_KEY, 1, AmendmentKind.EXTEND, closes_at_s=5_000_000_000
    )
    submission = AmendmentSubmission(AmendmentLog(ledger.manifest), lambda _: amendment)
    # An ApiClient's default timeout would outlast this one.
    assert await submission.wait_for_commit(25, print) == amendment


async def test_slow_read_asks_each_server_once(monkeypatch):
    manifest, queried_names = create_test_election(5, 10).manifest, []
    first_answer, other_answers = asyncio.Event(), asyncio.Event()

    async def request_value(_api, _request, _parse, server):
        queried_names.append(server.name)
        if len(queried_names) == manifest.server_count:
            first_answer.set()
        await (first_answer if server == manifest.servers[0] else other_answers).wait()
        return server.name

    def find_agreed_value(bodies):
        other_answers.set()
        return bodies if len(bodies) == 2 else None

    monkeypatch.setattr(ApiClient, "_request_value", request_value)
    monkeypatch.setattr("ruvera.client.failover.HEDGE_DELAY_S", 0.01)
    async with ApiClient(manifest) as api:
        await api.fetch_agreed_value("/v1/recovery", str, print, find_agreed_value)
    assert len(queried_names) == manifest.server_count
