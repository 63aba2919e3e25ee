"""Supplies the public parts of an open set's deposits to servers that have lost them."""

import asyncio
import logging
from collections.abc import Set

from ruvera.api.trustee_messages import DEPOSIT_BATCH_BYTES
from ruvera.election.manifest import ServerInfo
from ruvera.ledger.state import ElectionState
from ruvera.protocol.frames import PublicDeposit
from ruvera.serialization import encode
from ruvera.text.count_format import format_count
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.deposit_copy import read_stored_share

logger = logging.getLogger(__name__)

UPLOAD_INTERVAL_S = 5.0


async def upload_deposits_forever(context: TrusteeContext, state: ElectionState) -> None:
    """Ask each server what it lacks, while a set stays open for over UPLOAD_INTERVAL_S."""
    while True:
        set_ids = set(state.deposits.open_sets)
        await asyncio.sleep(UPLOAD_INTERVAL_S)
        digests = {
            deposit.digest
            for set_id, open_set in state.deposits.open_sets.items()
            if set_id in set_ids
            for deposit in open_set.members
        }
        if digests:
            await asyncio.gather(
                *(_upload_deposits(context, server, digests) for server in context.manifest.servers)
            )


async def _upload_deposits(
    context: TrusteeContext, server: ServerInfo, digests: Set[bytes]
) -> None:
    """Send one batch of those of `digests` that `server` demands."""
    publics: list[PublicDeposit] = []
    byte_count = 0
    try:
        for digest in await context.network.exchange_public_deposits(server, ()):
            if digest in digests and (item := read_stored_share(context.storage, digest)):
                publics.append(item.public)
                if (byte_count := byte_count + len(encode(item.public))) >= DEPOSIT_BATCH_BYTES:
                    break
        if publics:
            await context.network.exchange_public_deposits(server, publics)
    except OSError as error:
        # The status already shows a server that is merely unreachable.
        if publics:
            deposits, cause = format_count(len(publics), "deposit"), str(error) or "timeout"
            logger.warning("the upload of %s to server %s failed: %s", deposits, server.name, cause)
