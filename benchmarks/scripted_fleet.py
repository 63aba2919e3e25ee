"""Answers the mirror routes of many servers from one process, with a ledger that was built before.

Each server has its own port and certificate, and only the copies that the holders' rule gives it.
"""

import asyncio
import ssl
from bisect import bisect_right
from collections import Counter
from contextlib import suppress
from pathlib import Path
from socket import socket
from time import monotonic, process_time

import uvloop
from aiohttp import web

from benchmarks.large_ledger import append_clusters, create_filler_evidence
from ruvera.api import mirror_messages as messages
from ruvera.api.evidence_batches import collect_batch
from ruvera.consensus.catch_up import MAX_FETCH_ENTRIES, limit_record_bytes
from ruvera.consensus.messages import MAX_FETCH_BYTES, LogRecord, ProvedCommit
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.consensus.tree import LogTree
from ruvera.election.identity import CERTIFICATE_FILE, TLS_KEY_FILE, save_identity
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.server.responses import build_binary_response
from tests.support.ledgers import LedgerBuilder

ROUND_INTERVAL_S = 0.1
ROUND_TRIP_S = 0.06


class ScriptedFleet:
    """Commits one of the rounds of `ledger` every ROUND_INTERVAL_S, from `start_s` on."""

    def __init__(self, ledger: LedgerBuilder, cluster_count: int, clusters_per_s: float) -> None:
        self.start_s = 0.0
        self.checkpoints = [ledger.create_checkpoint()]
        self._ledger = ledger
        self._holders: dict[int, tuple[bytes, tuple[int, ...]]] = {}
        self._request_counts = Counter[str]()
        self._append_rounds(cluster_count, max(1, round(clusters_per_s * ROUND_INTERVAL_S)))
        self._sizes = [item.size for item in self.checkpoints]

    def get_commit_time_s(self, ledger_index: int) -> float:
        """Return the monotonic time at which the servers commit `ledger_index`."""
        return self.start_s + ROUND_INTERVAL_S * bisect_right(self._sizes, ledger_index)

    def serve_forever(self, sockets: list[socket], directory: Path, pipe) -> None:
        """Answer each `start_s` from `pipe` with the CPU time and the request counts so far."""
        uvloop.run(self._serve_sockets(sockets, directory, pipe))

    def _append_rounds(self, cluster_count: int, round_size: int) -> None:
        ledger, directory = self._ledger, HolderDirectory(self._ledger.manifest)
        for ordinal, entry in enumerate(append_clusters(ledger, cluster_count), 1):
            holders = directory.list_holders(entry)
            self._holders[len(ledger.log) - 1] = entry.subtotal.cluster_id, holders
            if ordinal % round_size == 0 or ordinal == cluster_count:
                self.checkpoints.append(ledger.create_checkpoint())

    async def _serve_sockets(self, sockets: list[socket], directory: Path, pipe) -> None:
        self._indexes = {item.getsockname()[1]: index for index, item in enumerate(sockets)}
        application = web.Application(middlewares=[self._delay_request])
        application.router.add_get(messages.LEDGER_PATH, self._get_ledger)
        application.router.add_get(messages.EVIDENCE_PATH, self._get_evidence)
        application.router.add_get(messages.DEMAND_PATH, self._get_demand)
        await (runner := web.AppRunner(application, access_log=None)).setup()
        for index, identity in enumerate(self._ledger.election.identities):
            save_identity(identity, keys := directory / f"keys-{index}")
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(keys / CERTIFICATE_FILE, keys / TLS_KEY_FILE)
            await web.SockSite(runner, sockets[index], ssl_context=context).start()
        with suppress(EOFError):
            while (start_s := await asyncio.to_thread(pipe.recv)) is not None:
                self.start_s = start_s
                pipe.send((process_time(), self._request_counts))

    @web.middleware
    async def _delay_request(self, request: web.Request, handler) -> web.Response:
        self._request_counts[request.path.rpartition("/")[2]] += 1
        await asyncio.sleep(ROUND_TRIP_S / 2)
        response = await handler(request)
        await asyncio.sleep(ROUND_TRIP_S / 2)
        return response

    async def _get_ledger(self, request: web.Request) -> web.Response:
        start, ledger = int(request.query["start"]), self._ledger
        delay_s = self.get_commit_time_s(start) - monotonic()
        await asyncio.sleep(min(delay_s, messages.LEDGER_POLL_TIMEOUT_S))
        round_count = max(0, int((monotonic() - self.start_s) / ROUND_INTERVAL_S))
        checkpoint = self.checkpoints[min(round_count, len(self.checkpoints) - 1)]
        first_index = min(start, checkpoint.size - 1)
        pairs = ledger.log[first_index : min(first_index + MAX_FETCH_ENTRIES, checkpoint.size)]
        records = limit_record_bytes([LogRecord(0, *pair) for pair in pairs], MAX_FETCH_BYTES)
        end_index = first_index + len(records := tuple(records))
        proof = LogTree.prove_slice(ledger.tree, first_index, end_index, checkpoint.size)
        inner = self.checkpoints[max(0, bisect_right(self._sizes, end_index) - 1)]
        commit = ProvedCommit(0, checkpoint, ())
        return build_binary_response(LedgerSlice(commit, first_index, records, proof, inner))

    async def _get_evidence(self, request: web.Request) -> web.Response:
        server = self._indexes[request.get_extra_info("sockname")[1]]
        items = (self._holders[int(text)] for text in request.query["indexes"].split(","))
        cluster_ids = [cluster_id for cluster_id, holders in items if server in holders]
        return build_binary_response(collect_batch(map(create_filler_evidence, cluster_ids)))

    async def _get_demand(self, _request: web.Request) -> web.Response:
        return build_binary_response(messages.MirrorDemand(False, None, ()))
