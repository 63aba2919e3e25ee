"""A gateway's lies to one device, built from the malicious servers' archive."""

from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any, get_args

from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.receipt import RECEIPT_VERSION, Receipt
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.support.malicious_archive import Archive
from tests.support.malicious_replica import mutate_value

FINAL_FRAME_TYPES = (frames.Counted, frames.Excluded, frames.Refused)
ENDING_ENTRY_TYPES = (
    *(entries.SubtotalCommitted, entries.ClusterAborted),
    *(entries.GraceStarted, entries.GraceEnded, entries.ElectionClosed),
)
RECENT_ENTRY_COUNT = 60
HEARTBEAT = frames.Waiting(next_frame_ms=2000, is_reply_required=False)
HEARTBEAT_INTERVAL_S = 1.0
# A receipt that is due this shortly before the closing time may be withheld until the close.
WITHHOLDING_WINDOW_S = 10


class LyingSession:
    """Stands between `connection` and the production session that `open_session` returns."""

    def __init__(
        self, context: NodeContext, archive: Archive, connection: Any, open_session: Callable
    ) -> None:
        self._context, self._archive, self._connection = context, archive, connection
        self._rng = Random(context.runtime.rng.getrandbits(64))
        self._lie_probability = self._rng.choice([0, 0.05, 0.3])
        self._voter_index, self._cluster_id = 0, bytes(32)
        self._is_withholding = False
        self._session = open_session(self)

    @property
    def is_seated(self) -> bool:
        return self._session.is_seated

    def handle_frame(self, data: bytes) -> None:
        frame = frames.decode_device_frame(data)
        if isinstance(frame, frames.Open):
            self._voter_index = frame.voter_index
        elif isinstance(frame, frames.Hello):
            self._voter_index = frame.join.header.voter_index
        self._cluster_id = getattr(frame, "cluster_id", None) or self._cluster_id
        self._session.handle_frame(data)

    def handle_disconnect(self) -> None:
        self._is_withholding = False
        self._session.handle_disconnect()

    def send(self, data: bytes) -> None:
        frame, rng, context = frames.decode_server_frame(data), self._rng, self._context
        if not isinstance(frame, frames.Waiting):
            self._archive.add_record(frame)
        is_final = isinstance(frame, FINAL_FRAME_TYPES)
        remaining_s = context.state.closes_at_s - context.runtime.get_wall_time_s()
        if rng.random() >= (0.7 if is_final else self._lie_probability):
            self._connection.send(data)
        elif isinstance(frame, frames.Counted) and remaining_s < WITHHOLDING_WINDOW_S:
            self._is_withholding = True
            self._withhold_until_close(frame)
        else:
            self._send_lie(frame)

    def close(self) -> None:
        if not self._is_withholding:
            self._connection.close()

    def _withhold_until_close(self, frame: frames.Counted) -> None:
        if not self._is_withholding:
            return
        if self._context.state.counts is None:
            self._connection.send(encode(HEARTBEAT))
            self._context.runtime.call_later(
                HEARTBEAT_INTERVAL_S, lambda: self._withhold_until_close(frame)
            )
        else:
            self._send_lie(frame)
            self._connection.close()

    def _send_lie(self, truth: frames.ServerFrame) -> None:
        rng, archive = self._rng, self._archive
        lies = [
            mutate_value(truth, rng),
            archive.substitute_field(rng, truth),
            archive.select_record(rng, get_args(frames.ServerFrame)) or truth,
            frames.Refused(rng.choice(list(frames.RefusalReason))),
            frames.DepositRequest(is_exclusive=rng.random() < 0.5),
        ]
        if proven := self._prove_ending_entry():
            lies += [
                *[frames.Excluded(self._cluster_id, proven, None)] * 2,
                *[frames.Refused(frames.RefusalReason.CLOSED, proven)] * 2,
                frames.Counted(self._build_receipt(proven)),
            ]
            if isinstance(truth, frames.Welcome):
                lies += [replace(truth, receipt=None, grace_entry=proven)] * 4
        data = encode(rng.choice(lies))
        with suppress(VerificationError):  # The parser's tests cover frames that do not decode.
            frames.decode_server_frame(data)
            self._connection.send(data)

    def _build_receipt(self, proven: ProvenEntry) -> Receipt:
        return Receipt(RECEIPT_VERSION, self._context.manifest.digest, self._voter_index, proven)

    def _prove_ending_entry(self) -> ProvenEntry | None:
        """Prove an entry of any branch, even a dropped one, and preferably of this cluster."""
        if not self._archive.branches:
            return None
        certified = self._archive.select_branch(self._rng)
        pairs = list(enumerate(certified.branch.pairs))[-RECENT_ENTRY_COUNT:]
        payloads = {
            index: payload
            for index, (payload, _) in pairs
            if isinstance(entries.try_decode_entry(payload), ENDING_ENTRY_TYPES)
        }
        own_indexes = [index for index, payload in payloads.items() if self._cluster_id in payload]
        indexes = self._rng.choice([own_indexes, list(payloads), list(payloads)[-1:]])
        return certified.prove_entry(self._rng.choice(indexes)) if indexes else None
