"""Offers a mirror's copy to every server, and uploads what a server lacks."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from ruvera.api.evidence_batches import collect_batch, read_cluster_evidence
from ruvera.api.mirror_messages import ClusterEvidence, MirrorDemand, MirrorUpload
from ruvera.consensus.branches import summarize_copy
from ruvera.consensus.mirror_slices import build_slice
from ruvera.consensus.startup.trustee_offers import TrusteeSignature, compute_offer_digest
from ruvera.crypto.hashing import hash_fields
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.runtime import Storage
from ruvera.trustee.ledger_copy import LedgerCopy
from ruvera.trustee.network import MirrorNetwork

logger = logging.getLogger(__name__)

# A restarted server waits 15 s, which covers this interval, a timeout and a retry.
IDLE_INTERVAL_S = 5.0
RETRY_INTERVAL_S = 1.0
UPLOAD_SLICE_BYTES = 128 * 2**10
# A server that hangs must free its slot well within the 60 s for which the others await entries.
SLICE_TIMEOUT_S = 20.0

# Signs a digest with a trustee's key.
OfferSigner = Callable[[bytes], TrusteeSignature]


class ServerRepair:
    """Each server has its own task, so that none delays another's."""

    def __init__(
        self,
        manifest: Manifest,
        ledger: LedgerCopy,
        storage: Storage,
        network: MirrorNetwork,
        sign_offer: OfferSigner | None,
    ) -> None:
        # The servers that answered the last request, and so know that this mirror exists.
        self.reachable_servers: set[str] = set()
        self._manifest = manifest
        self._ledger = ledger
        self._storage = storage
        self._network = network
        self._sign_offer = sign_offer
        # One of this many servers is honest, and the others fetch the entries from it.
        self._ledger_slots = asyncio.Semaphore(manifest.fault_limit + 1)

    async def serve_forever(self) -> None:
        """Answer the servers' demands until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for server in self._manifest.servers:
                tasks.create_task(self._serve_server(server))

    async def _serve_server(self, server: ServerInfo) -> None:
        token = hash_fields("mirror-token", self._ledger.metadata.secret, server.name.encode())
        while True:
            try:
                demand = await self._network.fetch_demand(server, token)
            except OSError:
                self.reachable_servers.discard(server.name)
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            self.reachable_servers.add(server.name)
            is_needed = demand.needs_checkpoint or demand.cluster_ids
            with suppress(OSError):  # Also if `server` no longer needs an upload.
                if demand.needs_checkpoint:
                    await self._upload_ledger(server, token, demand.nonce)
                await self._upload_evidence(server, token, demand)
            await asyncio.sleep(RETRY_INTERVAL_S if is_needed else IDLE_INTERVAL_S)

    async def _upload_ledger(self, server: ServerInfo, token: bytes, nonce: bytes) -> None:
        """Show the checkpoint, and then send the entries that are demanded."""
        log = self._ledger.log
        offer = self._build_offer(token)
        if nonce and self._sign_offer is not None:
            digest = compute_offer_digest(self._manifest.digest, nonce, offer.ledger_slice)
            offer = replace(offer, trustee_signature=self._sign_offer(digest))
        if await self._send_slice(server, offer) is None:
            return
        async with self._ledger_slots:
            # `server` may have fetched entries from its peers meanwhile.
            start, min_start = await self._send_slice(server, offer), 0
            while start is not None and min_start <= start < log.committed_size:
                logger.info("uploading the entries from %d on to server %s", start, server.name)
                item = build_slice(log, start, UPLOAD_SLICE_BYTES)
                min_start = start + 1 if item is None else item.end_index
                upload = MirrorUpload(token, item, summary=summarize_copy(log))
                start = await self._send_slice(server, upload)

    async def _send_slice(self, server: ServerInfo, upload: MirrorUpload) -> int | None:
        """Return the index from which `server` then demands entries, if any."""
        async with asyncio.timeout(SLICE_TIMEOUT_S):
            return (await self._network.send_upload(server, upload)).first_index

    async def _upload_evidence(
        self, server: ServerInfo, token: bytes, demand: MirrorDemand
    ) -> None:
        """Send each demanded copy once. An offer of the ledger that is due comes first."""
        sent_ids: set[bytes] = set()
        while evidence := collect_batch(
            read_cluster_evidence(self._storage, cluster_id)
            for cluster_id in demand.cluster_ids
            if cluster_id not in sent_ids
        ):
            logger.info("uploading the evidence of %d clusters to %s", len(evidence), server.name)
            sent_ids.update(item.cluster_id for item in evidence)
            demand = await self._network.send_upload(server, self._build_offer(token, evidence))
            if demand.needs_checkpoint:
                return

    def _build_offer(
        self, token: bytes, evidence: tuple[ClusterEvidence, ...] = ()
    ) -> MirrorUpload:
        """Return an upload with the checkpoint and its last entry."""
        log = self._ledger.log
        last_slice = build_slice(log, log.committed_size)
        return MirrorUpload(token, last_slice, evidence, summary=summarize_copy(log))
