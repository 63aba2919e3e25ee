"""Writes of a device's state that never block the event loop."""

import asyncio
import logging
from concurrent.futures import Future, wait
from time import monotonic
from weakref import WeakValueDictionary

from ruvera.client.state_store import MemoryStateStore, StateStore
from ruvera.daemon_thread import start_daemon_thread
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.device_state import decode_device_state

logger = logging.getLogger(__name__)

WRITER_THREAD_NAME = "save device state"

# By the `id` of the store. A stalled write of an earlier client must not overwrite a later one.
_last_writes = WeakValueDictionary[int, Future[None]]()


def save_device_state(store: StateStore, state: bytes) -> None:
    """Save `state`. If that fails and would have erased the choice, erase the stored state.

    An empty state loads as that of an exposed device, which never deals.
    """
    try:
        store.save(state)
    except OSError:
        if _has_choice(state) or not _has_choice(store.load()):
            raise
        store.save(b"")
        store.save(state)


def _has_choice(state: bytes | None) -> bool:
    try:
        return state is not None and bool(decode_device_state(state).encrypted_choice)
    except VerificationError:
        return False


class StateWriter:
    """Saves states to `store` in order, one at a time.

    `write_time_s` is the duration of the latest write that has succeeded.
    """

    def __init__(self, store: StateStore) -> None:
        self.write_time_s = 0.0
        self._store = store
        self._last_state = b""
        self._last_write: Future[None] | None = None
        self._reported_write: Future[None] | None = None

    def start_write(self, state: bytes) -> None:
        """Start to save `state`, after all earlier writes to the store."""
        if type(self._store) is MemoryStateStore:  # Unlike a subclass, it cannot block.
            self._store.save(state)
            return
        self._last_state = state
        previous_write = _last_writes.get(id(self._store))

        def save_state() -> None:
            if previous_write is not None:
                wait([previous_write])
                if state is not self._last_state:  # A later write supersedes this one.
                    return
            start_s = monotonic()
            save_device_state(self._store, state)
            self.write_time_s = monotonic() - start_s

        self._last_write = start_daemon_thread(WRITER_THREAD_NAME, save_state)
        _last_writes[id(self._store)] = self._last_write

    async def wait_until_durable(self, timeout_s: float | None = None) -> None:
        """Return once the latest state is durable. Raise RuveraError if that fails or times out."""
        write = self._last_write
        if write and write is self._reported_write and write.done() and write.exception():
            self.start_write(self._last_state)  # The error belongs to an earlier cast.
        if self._last_write is None:
            return
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                while (write := self._last_write) is not None:
                    await asyncio.wrap_future(write)
                    if self._last_write is write:
                        self._last_write = None
        except OSError as error:  # TimeoutError is one.
            cause = f"the write does not finish in {timeout_s:g} s" if timeout.expired() else error
            raise RuveraError(f"cannot save the device state: {cause}") from error

    async def finish_writes(self, timeout_s: float) -> None:
        """Await writes that no frame depends on. An exception would hide a receipt, so it logs."""
        if self._last_write is self._reported_write:
            return
        try:
            await self.wait_until_durable(timeout_s)
        except RuveraError as error:
            logger.warning("%s", error)
        self._reported_write = self._last_write
