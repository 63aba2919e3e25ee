"""The routes of the public, read-only HTTP API. docs/http-api.md describes each."""

import asyncio
import re
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from functools import partial

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from ruvera.api.responses import (
    CANCELLED_CODE,
    CANCELLED_MESSAGE,
    CERTIFICATE_BLOCKER_CODES,
    DEFAULT_PAGE_LIMIT,
    MAX_PAGE_LIMIT,
    ROLLBACK_CODE,
    ResultResponse,
    RollMembership,
)
from ruvera.api.trustee_messages import CONTACTS_PATH
from ruvera.api.turnout import build_turnout
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.manifest import encode_manifest
from ruvera.election.receipt import encode_receipt
from ruvera.election.record import generate_archive, generate_record
from ruvera.election.result import Tally, build_result
from ruvera.election.roll import ROLL_FILE
from ruvera.errors import VerificationError
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.node import TallyNode
from ruvera.server import views
from ruvera.server.abandonment_api import AbandonmentHandlers
from ruvera.server.checkpoint_api import CheckpointHandlers
from ruvera.server.decision_api import DecisionHandlers
from ruvera.server.downloads import (
    Download,
    EvidenceReader,
    NodeRecordSource,
    create_range_download,
)
from ruvera.server.mirror_api import MirrorHandlers
from ruvera.server.officer_api import OfficerHandlers
from ruvera.server.reader_budget import BUDGET_KEY, ReaderBudget
from ruvera.server.responses import (
    ApiError,
    add_common_headers,
    build_json_response,
    convert_errors,
    parse_integer,
)
from ruvera.server.state_reader import StateReader
from ruvera.server.status import RefreshSchedule, StatusBuilder
from ruvera.server.trustee_api import TrusteeAuthenticator, TrusteeHandlers

# Each holds a ledger page and up to 64 copies of evidence.
MAX_RECORD_DOWNLOADS = 4

_BINARY_CONTENT_TYPE = "application/octet-stream"
_CLUSTER_ID_PATTERN = re.compile(r"[0-9a-fA-F]{64}")


def create_application(
    node: TallyNode, status_builder: StatusBuilder, metrics: CollectorRegistry
) -> web.Application:
    """Return the aiohttp application that serves the API of `node`."""
    reader = StateReader(node)
    handlers = _Handlers(node, reader, status_builder, metrics)
    authenticator = TrusteeAuthenticator(node.context)
    budget = ReaderBudget(
        lambda: not node.context.state.is_finished,
        authenticator.authenticate_request,
    )
    application = web.Application(middlewares=[budget.serve_request, convert_errors])
    application[BUDGET_KEY] = budget
    application.on_response_prepare.append(
        partial(add_common_headers, node.context.manifest.digest)
    )
    application.add_routes(
        [
            web.get("/healthz", handlers.get_health),
            web.get("/readyz", handlers.get_readiness),
            web.get("/metrics", handlers.get_metrics),
            web.get("/v1/manifest", handlers.get_manifest),
            web.get("/v1/status", handlers.get_status),
            web.get("/v1/vote", handlers.refuse_upgrade),
            web.get("/v1/roll", handlers.get_roll, allow_head=False),
            web.get("/v1/roll/{voter_index}", handlers.get_roll_membership),
            web.get("/v1/election-key", handlers.get_election_key),
            web.get("/v1/turnout", handlers.get_turnout),
            web.get("/v1/ledger", handlers.get_ledger),
            web.get("/v1/checkpoint", handlers.get_checkpoint),
            web.get("/v1/subtotals", handlers.get_subtotals),
            web.get("/v1/evidence/{cluster_id}", handlers.get_evidence),
            web.get("/v1/receipts/{voter_index}", handlers.get_receipt),
            web.get("/v1/result", handlers.get_result),
            web.get(CONTACTS_PATH, authenticator.get_contacts),
            web.get("/v1/record", handlers.get_record, allow_head=False),
        ]
    )
    application.add_routes(
        OfficerHandlers(node.context, reader, node.deposits.copier).list_routes()
    )
    application.add_routes(
        CheckpointHandlers(node.lifecycle.rollback_reporter, reader).list_routes()
    )
    application.add_routes(DecisionHandlers(node.context, reader).list_routes())
    application.add_routes(MirrorHandlers(node, reader).list_routes())
    application.add_routes(AbandonmentHandlers(node.deposits.abandonment, reader).list_routes())
    application.add_routes(TrusteeHandlers(node, reader).list_routes())
    return application


class _Handlers:
    """Ledger data is read only after a check of `reader`, so a stale server never answers."""

    def __init__(
        self,
        node: TallyNode,
        reader: StateReader,
        status_builder: StatusBuilder,
        metrics: CollectorRegistry,
    ) -> None:
        self._node = node
        self._reader = reader
        self._metrics = metrics
        self._manifest = node.context.manifest
        self._manifest_json = encode_manifest(self._manifest)
        self._roll = node.context.roll
        self._evidence_reader = EvidenceReader(node)
        self._status_builder = status_builder
        self._refresh_schedule = RefreshSchedule()
        self._record_slots = asyncio.Semaphore(MAX_RECORD_DOWNLOADS)

    async def get_health(self, _: web.Request) -> web.Response:
        return build_json_response({"status": "ok"})

    async def refuse_upgrade(self, _: web.Request) -> web.Response:
        """RequestRouter takes every valid upgrade, and leaves the others to the readers' budget."""
        message = "expected a WebSocket upgrade as the first request, with a valid frame or none"
        raise ApiError(400, "bad_request", message)

    async def get_readiness(self, _: web.Request) -> web.Response:
        if not self._get_ready_context().replica.is_live:
            raise self._reader.build_error(
                503, "no_quorum", "this server has no contact with a quorum"
            )
        for blocker in self._status_builder.build_status().blocker_details:
            if blocker.code in (ROLLBACK_CODE, *CERTIFICATE_BLOCKER_CODES):
                raise ApiError(503, blocker.code, blocker.message)
        # Operators wait for this endpoint before they replace the next disk.
        node = self._node
        stores = (node.evidence_repair, node.erasure_coding, node.deposits.copier)
        if not all(store.is_restored for store in stores):
            raise self._reader.build_error(
                503, "not_ready", "this server is restoring its evidence"
            )
        return build_json_response({"status": "ok"})

    async def get_metrics(self, _: web.Request) -> web.Response:
        headers = {"Content-Type": CONTENT_TYPE_LATEST}
        return web.Response(body=generate_latest(self._metrics), headers=headers)

    async def get_manifest(self, _: web.Request) -> web.Response:
        return web.Response(body=self._manifest_json, content_type="application/json")

    async def get_status(self, _: web.Request) -> web.Response:
        delay_s = self._refresh_schedule.assign_delay_s(asyncio.get_running_loop().time())
        status = self._status_builder.build_status()
        return build_json_response(msgspec.structs.replace(status, refresh_after_s=delay_s))

    async def get_roll(self, request: web.Request) -> Download:
        return create_range_download(request, ROLL_FILE, _BINARY_CONTENT_TYPE, self._roll.data)

    async def get_roll_membership(self, request: web.Request) -> web.Response:
        index = await self._parse_voter_index(request)
        await self._wait_until_voter_is_current(index)
        electorate = self._node.context.electorate
        try:
            key = electorate.get_public_key(index)
        except VerificationError as error:
            raise ApiError(404, "not_on_roll", str(error)) from error
        return build_json_response(RollMembership(key, *electorate.prove_keys({index: key})))

    async def get_election_key(self, _: web.Request) -> web.Response:
        context = self._get_ready_context()
        if context.state.opened_index is None:
            await self._reader.fetch_state()
        if context.state.opened_index is None:
            raise self._reader.build_error(
                409, "not_available", "the election key is not generated yet"
            )
        return build_json_response(context.replica.prove_entry(context.state.opened_index))

    async def get_turnout(self, _: web.Request) -> web.Response:
        state = self._get_ready_context().state
        return build_json_response(build_turnout(state.manifest, state.turnout))

    async def get_ledger(self, request: web.Request) -> web.Response:
        return self._build_page_response(request, views.build_ledger_page)

    async def get_checkpoint(self, _: web.Request) -> web.Response:
        return build_json_response(self._get_checkpoint())

    async def get_subtotals(self, request: web.Request) -> web.Response:
        return self._build_page_response(request, views.build_subtotal_page)

    async def get_evidence(self, request: web.Request) -> web.Response:
        cluster_id = request.match_info["cluster_id"]
        if not _CLUSTER_ID_PATTERN.fullmatch(cluster_id):
            raise ApiError(400, "bad_request", "cluster_id must be 64 hexadecimal digits")
        context = self._get_ready_context()
        if context.state.get_cluster_end_index(bytes.fromhex(cluster_id)) is None:
            await self._reader.fetch_voter_state()
        end_index = context.state.get_cluster_end_index(bytes.fromhex(cluster_id))
        entry = context.read_subtotal_entry(end_index)
        if entry is None:
            raise ApiError(404, "no_subtotal", f"no subtotal is stored for cluster {cluster_id}")
        evidence = await self._evidence_reader.fetch_evidence(entry)
        return web.Response(body=evidence, content_type=_BINARY_CONTENT_TYPE)

    async def get_receipt(self, request: web.Request) -> web.Response:
        voter_index = await self._parse_voter_index(request)
        await self._wait_until_voter_is_current(voter_index)
        self._check_is_not_cancelled()
        if receipt := self._node.build_receipt(voter_index):
            return build_json_response(msgspec.Raw(encode_receipt(receipt)))
        raise ApiError(404, "no_receipt", f"no ballot is stored for voter {voter_index}")

    async def get_result(self, _: web.Request) -> web.Response:
        tally, state = await self._fetch_tally(), self._node.context.state
        result = build_result(self._manifest, tally, state.amendments.member_count)
        response = ResultResponse(
            **msgspec.structs.asdict(result),
            grace_ended_at_s=state.grace_ended_at_s,
            max_grace_end_s=state.max_grace_end_s,
            grace_ballot_count=state.grace_ballot_count,
            rollback_count=len(state.rollbacks),
            uncounted_deposit_count=state.deposits.uncounted_count,
            paper=state.report_paper(),
        )
        return build_json_response(response)

    async def get_record(self, _: web.Request) -> Download:
        is_cancelled = self._reader.get_ready_state().phase is Phase.CANCELLED
        tally = None if is_cancelled else await self._fetch_tally()
        checkpoint = self._get_checkpoint()
        if self._record_slots.locked():
            raise ApiError(503, "busy", f"{MAX_RECORD_DOWNLOADS} downloads are already running")
        source = NodeRecordSource(self._node, self._evidence_reader)
        record = generate_record(self._manifest, self._roll, checkpoint, tally, source)
        chunks = self._hold_record_slot(generate_archive(record))
        return Download("record.zip", "application/zip", chunks)

    async def _hold_record_slot(
        self, chunks: AsyncGenerator[bytes, None]
    ) -> AsyncGenerator[bytes, None]:
        async with self._record_slots, aclosing(chunks):
            async for chunk in chunks:
                yield chunk

    def _build_page_response(
        self, request: web.Request, build_page: Callable[[NodeContext, int, int], object]
    ) -> web.Response:
        return build_json_response(build_page(self._get_ready_context(), *_parse_page(request)))

    def _get_ready_context(self) -> NodeContext:
        self._reader.get_ready_state()
        return self._node.context

    def _get_checkpoint(self) -> Checkpoint:
        checkpoint = self._get_ready_context().replica.checkpoint
        if checkpoint is None:
            raise self._reader.build_error(409, "not_available", "the ledger has no checkpoint yet")
        return checkpoint

    def _check_is_not_cancelled(self) -> None:
        if (reason := self._node.context.state.cancellation_reason) is not None:
            raise ApiError(409, CANCELLED_CODE, f"{CANCELLED_MESSAGE}: {reason}")

    async def _fetch_tally(self) -> Tally:
        tally = self._reader.get_ready_state().tally
        self._check_is_not_cancelled()
        # No unknown commit can bring the closing time forward.
        if tally is None and self._node.clock.get_time_until_close_s() <= 0:
            tally = (await self._reader.fetch_state()).tally
        if tally is None:
            message = "there is no result until the election is closed and its total is decrypted"
            raise self._reader.build_error(409, "not_available", message)
        return tally

    async def _wait_until_voter_is_current(self, voter_index: int) -> None:
        """Only a recovery changes the key or the receipt of a counted voter."""
        if self._node.context.state.get_receipt_index(voter_index) is None:
            await self._reader.fetch_voter_state()
        if self._node.context.state.get_receipt_index(voter_index) is not None:
            await self._reader.confirm_branch()

    async def _parse_voter_index(self, request: web.Request) -> int:
        voter_index = parse_integer("voter_index", request.match_info["voter_index"])
        index_count = self._reader.get_ready_state().amendments.index_count
        if voter_index >= index_count:
            index_count = (await self._reader.fetch_voter_state()).amendments.index_count
        if voter_index >= index_count:
            message = f"voter {voter_index} is outside the roll of {index_count} voters"
            raise ApiError(404, "not_on_roll", message)
        return voter_index


def _parse_page(request: web.Request) -> tuple[int, int]:
    limit_text = request.query.get("limit", str(DEFAULT_PAGE_LIMIT))
    return (
        parse_integer("start", request.query.get("start", "0")),
        parse_integer("limit", limit_text, 1, MAX_PAGE_LIMIT),
    )
