"""Where a command reads who has voted: the servers or, once they have stopped, the record."""

from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Protocol, TypeVar

import click

from ruvera.api.officer_responses import VotedFlag
from ruvera.cli.api_query import query_api
from ruvera.cli.election_format import (
    is_archived,
    select_format,
)
from ruvera.cli.path_types import EXISTING_PATH
from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.electorate_queries import fetch_amendments, fetch_voted_flags
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt

T = TypeVar("T")

record_option = click.option(
    "--record",
    "record_path",
    type=EXISTING_PATH,
    help="Verify the ledger of this election record, and read it instead of the servers'.",
)


class LedgerSource(Protocol):
    """Answers from the committed ledger. Each method raises RuveraError if it cannot."""

    def get_amendments(self) -> AmendmentLog:
        """Return the committed amendments."""

    def get_voted_flags(self, index_count: int, first_index: int = 0) -> bytes:
        """Return the VotedFlag of each voter from `first_index` to `index_count`, exclusive."""

    def get_receipts(self, voter_indexes: Sequence[int]) -> list[Receipt | None]:
        """Return the verified receipt of each voter, or None if it has none."""

    def is_on_roll(self, credential: Credential) -> bool:
        """Return whether `credential` is the current code of a member."""


class _ServerLedger:
    """The LedgerSource of a running election."""

    def __init__(self, manifest: Manifest, server_index: int | None) -> None:
        self._manifest = manifest
        self._server_index = server_index

    def get_amendments(self) -> AmendmentLog:
        log = AmendmentLog(self._manifest)
        self._query_servers(lambda api: fetch_amendments(api, log))
        return log

    def get_voted_flags(self, index_count: int, first_index: int = 0) -> bytes:
        return self._query_servers(lambda api: fetch_voted_flags(api, index_count, first_index))

    def get_receipts(self, voter_indexes: Sequence[int]) -> list[Receipt | None]:
        async def fetch_receipts(api: ApiClient) -> list[Receipt | None]:
            return [await api.get_receipt(index) for index in voter_indexes]

        return self._query_servers(fetch_receipts)

    def is_on_roll(self, credential: Credential) -> bool:
        return self._query_servers(lambda api: api.is_on_roll(credential))

    def _query_servers(self, request: Callable[[ApiClient], Awaitable[T]]) -> T:
        if is_archived(self._manifest):
            raise UnreachableError(
                f"this release queries no server of an election of version "
                f"{self._manifest.version}; pass --record, or use release 0.5.0 while it runs"
            )
        try:
            return query_api(self._manifest, self._server_index, request)
        except UnreachableError as error:
            raise UnreachableError(
                f"{error}. After the count, helpdesk, amend list and receipt work with --record"
            ) from error


def query_deposit_flag(manifest: Manifest, source: LedgerSource, voter_index: int) -> VotedFlag:
    """Return the flag of `voter_index`, or NONE without a query for an archived election."""
    if is_archived(manifest):
        return VotedFlag.NONE
    [flag] = source.get_voted_flags(voter_index + 1, voter_index)
    return VotedFlag(flag)


def open_ledger_source(
    manifest: Manifest, record_path: Path | None = None, server_index: int | None = None
) -> LedgerSource:
    """Return a source that stays open until the running command ends."""
    if record_path is None:
        return _ServerLedger(manifest, server_index)
    if server_index is not None:
        raise click.UsageError("--record and --server are mutually exclusive")
    record_ledger = select_format(manifest).open_record_ledger(record_path, manifest)
    source: LedgerSource = click.get_current_context().with_resource(record_ledger)
    return source
