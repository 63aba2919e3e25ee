"""Keeps two coordinators from counting on the same waiting device."""

from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.timing import ROSTER_TIMEOUT_S


class TicketLock:
    """Held for one roster, until it is released, times out or its coordinator fails.

    Only a server's first claim takes the lock, so a malicious one blocks the others only once.
    """

    __slots__ = ("_context", "_expires_s", "_former_owners", "_nonce", "_owner")

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._owner: int | None = None
        self._nonce = b""
        self._expires_s = -inf
        self._former_owners: tuple[int, ...] = ()

    def acquire(self, coordinator: int, nonce: bytes) -> bool:
        """Return whether no other roster than that of `coordinator` and `nonce` holds the lock."""
        now_s = self._context.runtime.get_monotonic_s()
        if now_s < self._expires_s and self._owner in self._context.replica.live_servers:
            return (coordinator, nonce) == (self._owner, self._nonce)
        if coordinator not in self._former_owners:
            self._owner, self._nonce, self._expires_s = coordinator, nonce, now_s + ROSTER_TIMEOUT_S
            self._former_owners += (coordinator,)
        return True

    def release(self, coordinator: int, nonce: bytes) -> None:
        """Release the lock if the roster of `coordinator` and `nonce` holds it."""
        if (coordinator, nonce) == (self._owner, self._nonce):
            self._expires_s = -inf
