"""Supplies the ledger's waiting deposits to servers that have lost them."""

import asyncio
import logging
from collections.abc import Iterable

from ruvera.api.trustee_messages import DEPOSIT_BATCH_BYTES
from ruvera.election.manifest import ServerInfo
from ruvera.ledger.state import ElectionState
from ruvera.protocol.frames import Deposit
from ruvera.serialization import encode
from ruvera.text.count_format import format_count
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.deposit_copy import read_stored_deposit

logger = logging.getLogger(__name__)

UPLOAD_INTERVAL_S = 5.0


async def upload_deposits_forever(context: TrusteeContext, state: ElectionState) -> None:
    """Ask each server what it lacks, while any deposit waits. No server delays another."""
    async with asyncio.TaskGroup() as tasks:
        for server in context.manifest.servers:
            tasks.create_task(_serve_server(context, state, server))


async def _serve_server(context: TrusteeContext, state: ElectionState, server: ServerInfo) -> None:
    while True:
        await asyncio.sleep(UPLOAD_INTERVAL_S)
        if state.deposits.waiting_count:
            await _upload_deposits(context, state, server)


async def _upload_deposits(
    context: TrusteeContext, state: ElectionState, server: ServerInfo
) -> None:
    """Send one batch of the deposits that `server` demands."""
    deposits: list[Deposit] = []
    try:
        digests = await context.network.exchange_missing_deposits(server, ())
        if deposits := _read_batch(context, state, digests):
            await context.network.exchange_missing_deposits(server, deposits)
    except OSError as error:
        # The status already shows a server that is merely unreachable.
        if deposits:
            count, cause = format_count(len(deposits), "deposit"), str(error) or "timeout"
            logger.warning("the upload of %s to server %s failed: %s", count, server.name, cause)


def _read_batch(
    context: TrusteeContext, state: ElectionState, digests: Iterable[bytes]
) -> list[Deposit]:
    """Return the stored deposits among `digests`, but none that is counted or dropped."""
    deposits, byte_count = [], 0
    for digest in digests:
        if (deposit := read_stored_deposit(context.storage, digest)) is None:
            continue
        recorded = state.deposits.get_deposit(deposit.public.join.header.voter_index)
        if recorded is not None and recorded.digest == digest:
            deposits.append(deposit)
            if (byte_count := byte_count + len(encode(deposit))) >= DEPOSIT_BATCH_BYTES:
                break
    return deposits
