"""Bounds one class of connections on the public port, so that it cannot displace another."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager


class ConnectionPool:
    """At most `capacity` open transports. A new one evicts the one that has been idle longest."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        # Whether each transport is busy, in the order of the last change.
        self._transports: dict[asyncio.Transport, bool] = {}

    def add_transport(self, transport: asyncio.Transport) -> None:
        """Add the idle `transport`, and abort another if the pool is full."""
        if len(self._transports) >= self._capacity:
            # A closing transport keeps its descriptor until the client answers the TLS shutdown.
            for closing in [item for item in self._transports if item.is_closing()]:
                self.remove_transport(closing)
                closing.abort()
        if len(self._transports) >= self._capacity:
            idle_transports = (item for item, is_busy in self._transports.items() if not is_busy)
            # If all are busy, the latest loses the least work.
            evicted = next(idle_transports, None) or next(reversed(self._transports))
            self.remove_transport(evicted)
            evicted.abort()
        self._transports[transport] = False

    def remove_transport(self, transport: asyncio.Transport) -> None:
        """Stop tracking `transport`, if the pool has it."""
        self._transports.pop(transport, None)

    def mark_progress(self, transport: asyncio.Transport) -> None:
        """Evict the idle `transport` last."""
        self._move_to_end(transport, is_busy=False)

    @contextmanager
    def mark_busy(self, transport: asyncio.Transport | None) -> Iterator[None]:
        """Evict idle transports before `transport` for the duration of the context."""
        self._move_to_end(transport, is_busy=True)
        try:
            yield
        finally:
            self._move_to_end(transport, is_busy=False)

    def _move_to_end(self, transport: asyncio.Transport | None, is_busy: bool) -> None:
        if transport is not None and self._transports.pop(transport, None) is not None:
            self._transports[transport] = is_busy
