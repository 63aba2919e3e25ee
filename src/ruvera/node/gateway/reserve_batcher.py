"""Collects one proof of the reserve for several casts, since in an overload each cast needs one."""

from collections.abc import Callable, Collection
from functools import partial
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.gateway.cast import Cast
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol.frames import DepositRequest
from ruvera.protocol.reserve_proof import pack_join_keys

# Each device receives the 36 bytes of every join of its batch.
MAX_BATCH_SIZE = 20
BATCH_INTERVAL_S = TICK_INTERVAL_S / 2


class ReserveBatcher:
    """Calls `on_request` with each cast that gets a proof, and its request for a fallback."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        on_request: Callable[[Cast, DepositRequest], None],
    ) -> None:
        self._context = context
        self._placement = placement
        self._on_request = on_request
        self._casts: list[Cast] = []
        self._last_batch_s = -inf

    def add_cast(self, cast: Cast) -> None:
        """Add `cast` to a batch that starts after this event, and within BATCH_INTERVAL_S."""
        runtime = self._context.runtime
        if not self._casts:
            delay_s = self._last_batch_s + BATCH_INTERVAL_S - runtime.get_monotonic_s()
            runtime.call_later(max(delay_s, 0.0), self._start_batches)
        self._casts.append(cast)

    def _start_batches(self) -> None:
        casts, self._casts = self._casts, []
        self._last_batch_s = self._context.runtime.get_monotonic_s()
        for start in range(0, len(casts), MAX_BATCH_SIZE):
            batch = casts[start : start + MAX_BATCH_SIZE]
            join_keys = pack_join_keys(cast.hello.join.header for cast in batch)
            on_proof = partial(self._handle_proof, batch, join_keys)
            self._context.reserve.collect_proof(join_keys, self._select_signers, on_proof)

    def _select_signers(self, count: int, excluded: Collection[int]) -> list[int]:
        """Spare the leader, whose lag delays every voter."""
        leader = self._context.replica.leader_index
        return self._placement.select_nearest_servers(
            count, excluded if leader is None else {leader, *excluded}
        )

    def _handle_proof(self, casts: list[Cast], join_keys: bytes, proof: bytes) -> None:
        request = DepositRequest(False, proof, join_keys)
        for cast in casts:
            self._on_request(cast, request)
