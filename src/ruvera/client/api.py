"""A typed client of the public HTTP API."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus
from io import BytesIO
from random import SystemRandom
from typing import BinaryIO, Self, TypeVar

import aiohttp
import msgspec

from ruvera.api.responses import (
    MANIFEST_HEADER,
    MAX_PAGE_LIMIT,
    ErrorResponse,
    LedgerEntry,
    LedgerPage,
    ResultResponse,
    RollMembership,
    StatusResponse,
    StoredSubtotal,
    SubtotalPage,
    TurnoutResponse,
)
from ruvera.client.failover import UnreachableError, cancel_tasks, run_hedged
from ruvera.client.http_resolver import HttpResolver
from ruvera.client.progress import limit_stall, record_progress
from ruvera.client.tls import build_url, get_pinned_context
from ruvera.crypto.group import Point
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, verify_checkpoint
from ruvera.election.credentials import Credential
from ruvera.election.electorate import verify_member_keys
from ruvera.election.entries import SubtotalCommitted
from ruvera.election.limits import MAX_EVIDENCE_BYTES
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.election.receipt import Receipt, verify_election_key, verify_receipt
from ruvera.election.result import ElectionResult, build_result
from ruvera.errors import InputError, RuveraError, VerificationError
from ruvera.protocol.evidence import decode_evidence, has_committed_digests
from ruvera.text.control_characters import remove_control_characters

__all__ = ["ApiClient", "ApiError", "MissingEvidenceError", "UnreachableError", "verify_result"]

T = TypeVar("T")
V = TypeVar("V")
PageT = TypeVar("PageT", LedgerPage, SubtotalPage)

DEFAULT_TIMEOUT_S = 30.0
MAX_RESPONSE_BYTES = 64 * 2**20
_MAX_ERROR_BYTES = 2**16
_MAX_QUOTED_FAILURE_COUNT = 3
_STATUS_PATH = "/v1/status"
# A query with a small response reaches 255 servers within DEFAULT_TIMEOUT_S.
_QUERY_BATCH_FACTOR = 2


class ApiError(RuveraError):
    """A final refusal. `status` is the HTTP status and `code` the API's error code."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code


class MissingEvidenceError(ApiError, UnreachableError):
    """The servers agree that they obtained no copy of a subtotal's evidence.

    `silent_servers` are the unverified indexes of those that did not answer their searches.
    """

    def __init__(
        self, status: int, code: str, message: str, silent_servers: Iterable[int] = ()
    ) -> None:
        super().__init__(status, code, message)
        self.silent_servers = set(silent_servers)


@dataclass(frozen=True, slots=True)
class _Request:
    """A `body` makes it a POST. `max_bytes` replaces MAX_RESPONSE_BYTES.

    If `is_download`, the response may be large, and only its stall times out.
    """

    path: str
    body: bytes | None = None
    byte_range: str | None = None
    max_bytes: int | None = None
    expects_continue: bool = False
    is_download: bool = False


@dataclass(frozen=True, slots=True)
class _Responders:
    """The servers that have answered one query, and the number of refusals by error code."""

    names: set[str] = field(default_factory=set)
    refusal_counts: Counter[str] = field(default_factory=Counter)
    silent_servers: set[int] = field(default_factory=set)


class ApiClient:
    """An async context manager that queries server `server_index`, or else any available server.

    A server that is not ready, or whose response fails verification, counts as unavailable. A
    refusal or a result has no proof, and a recovery may have dropped a receipt, so
    `required_agreement_count` servers must give those: one more than may be malicious, or only
    server `server_index`. Each method raises UnreachableError if too few servers are available, or
    if a response takes more than `timeout_s`. Evidence, the roll and pages may take longer while
    they keep arriving.
    """

    def __init__(
        self,
        manifest: Manifest,
        server_index: int | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        if server_index is None:
            self._servers = SystemRandom().sample(manifest.servers, manifest.server_count)
        elif 0 <= server_index < manifest.server_count:
            self._servers = [manifest.servers[server_index]]
        else:
            raise InputError(
                f"server_index is {server_index}, expected 0 to {manifest.server_count - 1}"
            )
        self.required_agreement_count = min(manifest.fault_limit + 1, len(self._servers))
        self._manifest = manifest
        self._timeout_s = timeout_s

    async def __aenter__(self) -> Self:
        timeout = aiohttp.ClientTimeout(sock_read=self._timeout_s)
        connector = aiohttp.TCPConnector(resolver=HttpResolver(), limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=timeout)
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self._session.close()

    async def get_status(self) -> StatusResponse:
        """Return one server's view of the election, whether or not that server is ready."""

        def parse_status(data: bytes) -> StatusResponse:
            status = _decode_json(data, StatusResponse)
            if status.manifest_digest != self._manifest.digest.hex():
                raise VerificationError("it runs an election with another manifest")
            return status

        async def request_status(server: ServerInfo) -> StatusResponse:
            try:
                return await self._request_value(_Request(_STATUS_PATH), parse_status, server)
            except ApiError as error:  # No honest server refuses this request.
                raise ConnectionError(str(error)) from error

        return await self._run_request(
            request_status, _Responders(), batch_factor=_QUERY_BATCH_FACTOR
        )

    async def get_turnout(self) -> TurnoutResponse:
        """Return the number of stored ballots over time."""
        return await self.fetch_json("/v1/turnout", TurnoutResponse)

    async def get_election_key(self) -> Point:
        """Return the verified election key. Raises ApiError during key generation."""
        return await self._fetch_value(
            _Request("/v1/election-key"),
            lambda data: verify_election_key(self._manifest, _decode_json(data, ProvenEntry)),
        )

    async def get_checkpoint(self) -> Checkpoint:
        """Return a verified checkpoint whose size lies between those of two honest servers.

        An old checkpoint verifies too, and so does a longer one that a recovery has dropped.
        """

        def find_median(checkpoints: list[Checkpoint]) -> Checkpoint | None:
            for candidate in reversed(checkpoints):
                # Another root of the same size contradicts `candidate`.
                sizes = [
                    item.size
                    for item in checkpoints
                    if item.size != candidate.size or item.root == candidate.root
                ]
                lower_count = sum(size <= candidate.size for size in sizes)
                upper_count = sum(size >= candidate.size for size in sizes)
                if min(lower_count, upper_count) >= self.required_agreement_count:
                    return candidate
            return None

        return await self.fetch_agreed_value(
            "/v1/checkpoint", Checkpoint, partial(verify_checkpoint, self._manifest), find_median
        )

    async def is_on_roll(self, credential: Credential) -> bool:
        """Return whether the roll has the key of `credential`. Only its voter index is sent."""
        voter_index = credential.voter_index

        def check_membership(member: RollMembership) -> None:
            keys = {voter_index: member.public_key}
            verify_member_keys(self._manifest, keys, member.proof, member.grants)

        # The proof of a replaced key verifies too.
        def find_agreed_key(members: list[RollMembership]) -> bytes | None:
            keys = [member.public_key for member in members]
            return keys[-1] if keys.count(keys[-1]) >= self.required_agreement_count else None

        try:
            public_key = await self.fetch_agreed_value(
                f"/v1/roll/{voter_index}", RollMembership, check_membership, find_agreed_key
            )
        except ApiError as error:
            if error.code == "not_on_roll":
                return False
            raise
        return public_key == credential.derive_signing_key(self._manifest.election_id).public_key

    async def get_receipt(self, voter_index: int) -> Receipt | None:
        """Return the verified receipt of `voter_index`, or None if the servers have none."""

        def check_receipt(receipt: Receipt) -> None:
            if receipt.voter_index != voter_index:
                raise VerificationError(f"it sent the receipt of voter {receipt.voter_index}")
            verify_receipt(self._manifest, receipt)

        def find_agreed_receipt(receipts: list[Receipt]) -> Receipt | None:
            entries = [(receipt.entry.index, receipt.entry.payload) for receipt in receipts]
            is_agreed = entries.count(entries[-1]) >= self.required_agreement_count
            return receipts[-1] if is_agreed else None

        path = f"/v1/receipts/{voter_index}"
        try:
            return await self.fetch_agreed_value(path, Receipt, check_receipt, find_agreed_receipt)
        except ApiError as error:
            if error.code == "no_receipt":
                return None
            raise

    async def get_result(self) -> ElectionResult:
        """Return the result. Raises ApiError before decryption. Only the record proves counts."""
        response = await self.get_result_response()
        return build_result(self._manifest, response.tally, response.member_count)

    async def get_result_response(self) -> ResultResponse:
        """Return the result of `get_result`, with the end of the grace and its ballot count."""

        def find_agreed_result(results: list[ResultResponse]) -> ResultResponse | None:
            is_agreed = results.count(results[-1]) >= self.required_agreement_count
            return results[-1] if is_agreed else None

        return await self.fetch_agreed_value(
            "/v1/result", ResultResponse, partial(verify_result, self._manifest), find_agreed_result
        )

    async def get_evidence(self, cluster_id: bytes) -> bytes:
        """Return the evidence of a subtotal, for `ruvera.protocol.evidence.verify_evidence`."""
        return await self.get_bytes(f"/v1/evidence/{cluster_id.hex()}")

    async def get_committed_evidence(self, entry: SubtotalCommitted) -> bytes:
        """Return the evidence with the digests in `entry`, or raise MissingEvidenceError."""

        def check_evidence(data: bytes) -> bytes:
            parts = decode_evidence(data)
            if not has_committed_digests(entry, parts.draft, parts.completion):
                raise VerificationError("its evidence does not have the digests in the ledger")
            return data

        path = f"/v1/evidence/{entry.subtotal.cluster_id.hex()}"
        request = _Request(path, max_bytes=MAX_EVIDENCE_BYTES, is_download=True)
        try:
            return await self._fetch_value(request, check_evidence)
        except MissingEvidenceError:
            # This client may reach a holder that is cut off from the other servers.
            servers = enumerate(self._manifest.servers)
            others = {server.name for index, server in servers if index not in entry.holders}
            with suppress(ApiError, UnreachableError):
                send_request = partial(self._request_value, request, check_evidence)
                return await self._run_request(send_request, _Responders(others))
            raise

    async def iterate_subtotals(self, start: int = 0) -> AsyncIterator[StoredSubtotal]:
        """Yield the stored subtotals in ledger order, after skipping `start` of them."""
        async for page in self._iterate_pages("/v1/subtotals", SubtotalPage, start):
            for subtotal in page.subtotals:
                yield subtotal

    async def iterate_ledger(self, start: int = 0) -> AsyncIterator[LedgerEntry]:
        """Yield the committed ledger entries from index `start` on."""
        async for page in self._iterate_pages("/v1/ledger", LedgerPage, start):
            for entry in page.entries:
                yield entry

    async def get_bytes(self, path: str) -> bytes:
        """Return the response body of `path`, of at most MAX_RESPONSE_BYTES."""
        return await self._fetch_value(_Request(path, is_download=True), bytes)

    async def get_roll_part(self, offset: int, size: int) -> bytes:
        """Return exactly `size` unverified bytes of the roll file, from `offset` on."""

        def check_size(data: bytes) -> bytes:
            if len(data) != size:
                raise VerificationError(f"it sent {len(data)} bytes of the roll, expected {size}")
            return data

        request = _Request(
            "/v1/roll", byte_range=f"{offset}-{offset + size - 1}", max_bytes=size, is_download=True
        )
        return await self._fetch_value(request, check_size)

    async def download(self, path: str, stream: BinaryIO, offset: int = 0) -> None:
        """Write the response body of `path`, of any size, to `stream`.

        An `offset` resumes an interrupted download of the roll, from any server.
        """
        request = _Request(path, byte_range=f"{offset}-" if offset else None)
        response = await self._run_request(
            partial(self._open_response, request), _Responders(), _close_response
        )
        async with response:
            try:
                async for chunk in response.content.iter_any():
                    stream.write(chunk)
            except aiohttp.ClientError as error:
                self.rotate_servers()
                raise UnreachableError(f"download of {path} was interrupted: {error}") from error

    def rotate_servers(self) -> None:
        """Give the server that answered last the lowest priority."""
        self._servers.append(self._servers.pop(0))

    def shuffle_servers(self) -> None:
        """Choose new priorities, after a fault that cannot be attributed to one server."""
        SystemRandom().shuffle(self._servers)

    async def fetch_json(self, path: str, body_type: type[T], request_body: object = None) -> T:
        """Return the decoded response. A `request_body` makes it a POST, which may be repeated."""
        body = None if request_body is None else msgspec.json.encode(request_body)
        return await self._fetch_value(
            _Request(path, body), partial(_decode_json, body_type=body_type)
        )

    async def upload_json(self, path: str, request_body: object) -> None:
        """POST `request_body`, which may exceed the usual limit, once a server admits it."""
        request = _Request(path, msgspec.json.encode(request_body), expects_continue=True)
        await self._fetch_value(request, bytes)

    async def fetch_agreed_value(
        self,
        path: str,
        body_type: type[T],
        check_body: Callable[[T], None],
        find_agreed_value: Callable[[list[T]], V | None],
        request_body: object = None,
    ) -> V:
        """Query further servers until `find_agreed_value` returns a value for the bodies so far.

        `check_body` raises VerificationError to exclude a body. A `request_body` makes it a POST.
        """
        encoded_body = None if request_body is None else msgspec.json.encode(request_body)

        def parse_body(data: bytes) -> T:
            body = _decode_json(data, body_type)
            check_body(body)
            return body

        def start_request(server: ServerInfo) -> None:
            request = self._request_value(_Request(path, encoded_body), parse_body, server)
            tasks[server.name] = asyncio.ensure_future(request)

        async def fetch_body(server: ServerInfo) -> T:
            """A hedged request continues, so that slow read barriers do not run in sequence."""
            if server.name not in tasks:
                start_request(server)
            await asyncio.wait([tasks[server.name]])
            return tasks.pop(server.name).result()

        tasks: dict[str, asyncio.Future[T]] = {}
        bodies: list[T] = []
        responders = _Responders()
        try:
            # An agreement needs at least these, and each takes seconds in an overload.
            for server in self._servers[: self.required_agreement_count]:
                start_request(server)
            while True:
                bodies.append(
                    await self._run_request(
                        fetch_body, responders, batch_factor=_QUERY_BATCH_FACTOR
                    )
                )
                if (value := find_agreed_value(bodies)) is not None:
                    return value
        finally:
            await cancel_tasks(list(tasks.values()), None)

    async def _iterate_pages(
        self, path: str, page_type: type[PageT], start: int
    ) -> AsyncIterator[PageT]:
        next_start: int | None = start
        while next_start is not None:
            request = _Request(
                f"{path}?start={next_start}&limit={MAX_PAGE_LIMIT}", is_download=True
            )
            page = await self._fetch_value(request, partial(_decode_page, page_type, next_start))
            yield page
            next_start = page.next_start

    async def _fetch_value(self, request: _Request, parse: Callable[[bytes], T]) -> T:
        return await self._run_request(partial(self._request_value, request, parse), _Responders())

    async def _request_value(
        self, request: _Request, parse: Callable[[bytes], T], server: ServerInfo
    ) -> T:
        response = await self._open_response(request, server)
        return parse(
            await read_body(response, request.max_bytes or MAX_RESPONSE_BYTES, request.is_download)
        )

    async def _run_request(
        self,
        request: Callable[[ServerInfo], Awaitable[T]],
        responders: _Responders,
        discard: Callable[[T], Awaitable[None]] | None = None,
        batch_factor: int = 1,
    ) -> T:
        """Return the response of a server that is not among `responders`, and add it to them."""
        queried_names: set[str] = set()
        failures: list[str] = []

        async def query_server(server: ServerInfo) -> tuple[ServerInfo, T]:
            queried_names.add(server.name)
            try:
                return server, await request(server)
            except ApiError as error:
                responders.names.add(server.name)
                responders.refusal_counts[error.code] += 1
                if isinstance(error, MissingEvidenceError):
                    # One malicious server must not hide that another was silent.
                    responders.silent_servers.update(error.silent_servers)
                    error.silent_servers = responders.silent_servers
                if responders.refusal_counts[error.code] >= self.required_agreement_count:
                    raise
                raise ConnectionError(f"server {server.name}: {error}") from error
            except aiohttp.ClientConnectorError as error:
                location = f"server {server.name} at {server.host}:{server.port}"
                raise ConnectionError(f"{location}: {describe_connect_error(error)}") from error
            except (aiohttp.ClientError, VerificationError, ConnectionError, UnicodeError) as error:
                raise ConnectionError(f"server {server.name}: {error}") from error

        async def record_failure(server: ServerInfo) -> tuple[ServerInfo, T]:
            try:
                return await query_server(server)
            except ConnectionError as error:
                failures.append(str(error))
                raise

        async def discard_response(response: tuple[ServerInfo, T]) -> None:
            if discard is not None:
                await discard(response[1])

        servers = [server for server in self._servers if server.name not in responders.names]
        try:
            async with limit_stall(self._timeout_s):
                server, value = await run_hedged(
                    servers, record_failure, discard_response, batch_factor=batch_factor
                )
        except TimeoutError:
            raise UnreachableError(_describe_timeout(self._timeout_s, failures)) from None
        except UnreachableError as error:
            if not responders.names or isinstance(error, MissingEvidenceError):
                raise
            raise UnreachableError(
                f"{self.required_agreement_count} servers must agree, but the only valid responses "
                f"are from {', '.join(sorted(responders.names))}; of the others, {error}"
            ) from error
        responders.names.add(server.name)
        # Asking the same server first reuses its connection and keeps pages consistent.
        self._servers.sort(key=lambda other: (other is not server, other.name in queried_names))
        return value

    async def _open_response(self, request: _Request, server: ServerInfo) -> aiohttp.ClientResponse:
        url = build_url(server, request.path)
        context = get_pinned_context(server.certificate)
        headers = {"Range": f"bytes={request.byte_range}"} if request.byte_range else None
        method = "GET" if request.body is None else "POST"
        response = await self._session.request(
            method,
            url,
            data=request.body,
            headers=headers,
            ssl=context,
            allow_redirects=False,
            expect100=request.expects_continue,
        )
        status = response.status
        # A status has the digest in its body, also that of a server that awaits its upgrade.
        digest = response.headers.get(MANIFEST_HEADER)
        if digest != self._manifest.digest.hex() and request.path != _STATUS_PATH:
            response.close()
            raise VerificationError(
                "it runs an election with another manifest"
                if digest
                else f"its response with status {status} lacks the header {MANIFEST_HEADER}; "
                "it may run a release before 0.5.0"
            )
        if status == (HTTPStatus.PARTIAL_CONTENT if request.byte_range else HTTPStatus.OK):
            return response
        body = _decode_json(await read_body(response, _MAX_ERROR_BYTES), ErrorResponse)
        message = remove_control_characters(body.message)
        if body.error == "evidence_unreachable":
            raise MissingEvidenceError(status, body.error, message, body.silent_servers)
        if status >= HTTPStatus.INTERNAL_SERVER_ERROR or status == HTTPStatus.TOO_MANY_REQUESTS:
            raise ConnectionError(message)
        raise ApiError(status, body.error, message)


def verify_result(manifest: Manifest, result: ResultResponse) -> None:
    """Verify that every derived field of `result` follows from `manifest` and its counts."""
    expected = build_result(manifest, result.tally, result.member_count)
    if result != msgspec.structs.replace(result, **msgspec.structs.asdict(expected)):
        raise VerificationError("the result does not follow from the manifest and counts")


def _describe_timeout(timeout_s: float, failures: list[str]) -> str:
    if not failures:
        return f"no server answered within {timeout_s:g} s"
    causes = "; ".join(failures[-_MAX_QUOTED_FAILURE_COUNT:])
    return f"no valid response arrived within {timeout_s:g} s; last failures: {causes}"


def describe_connect_error(error: aiohttp.ClientConnectorError) -> str:
    """Return the cause of `error`, without the library's description of its TLS context."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        return "its certificate is not the one in the manifest"
    if isinstance(error.os_error, ConnectionRefusedError):
        return "connection refused"
    return str(error.os_error) or type(error.os_error).__name__


async def read_body(
    response: aiohttp.ClientResponse, max_bytes: int, is_download: bool = False
) -> bytes:
    """Return the body of `response`. If `is_download`, its progress extends the timeouts."""
    body = BytesIO()
    async with response:
        async for chunk in response.content.iter_any():
            body.write(chunk)
            if is_download:
                record_progress(len(chunk))
            if body.tell() > max_bytes:
                raise VerificationError(f"response is larger than {max_bytes} bytes")
    return body.getvalue()


async def _close_response(response: aiohttp.ClientResponse) -> None:
    response.close()


def _decode_page(page_type: type[PageT], start: int, data: bytes) -> PageT:
    page = _decode_json(data, page_type)
    item_count = len(page.entries if isinstance(page, LedgerPage) else page.subtotals)
    if page.next_start is not None and not start < page.next_start == start + item_count:
        raise VerificationError(
            f"its page has start {start}, {item_count} items and next_start {page.next_start}"
        )
    return page


def _decode_json(data: bytes, body_type: type[T]) -> T:
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"malformed {body_type.__name__}: {error}") from error
