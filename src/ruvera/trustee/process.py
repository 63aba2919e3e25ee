"""Runs a mirror or a trustee as a process that publishes its status."""

import asyncio
import logging
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, AsyncExitStack, suppress
from pathlib import Path
from typing import Protocol, TypeVar

import msgspec

from ruvera.election.files import encode_json_document, replace_file
from ruvera.election.manifest import Manifest
from ruvera.runtime import Storage
from ruvera.trustee.http_network import HttpNetwork, open_http_network

STATUS_FILE = "status.json"
STATUS_INTERVAL_S = 1.0
PRINT_INTERVAL_S = 10.0

StatusT_co = TypeVar("StatusT_co", bound=msgspec.Struct, covariant=True)


class Service(Protocol[StatusT_co]):
    """A Mirror or a Trustee."""

    @property
    def is_loaded(self) -> bool:
        """Whether `get_status` may be called."""

    async def run_forever(self) -> None:
        """Work until cancelled."""

    def get_status(self) -> StatusT_co:
        """Return the content of the status file."""


def run_service(
    manifest: Manifest,
    storage_context: AbstractContextManager[Storage],
    create_service: Callable[[Storage, HttpNetwork], Service[StatusT_co]],
    data_directory: Path,
    print_status: Callable[[StatusT_co], None],
) -> None:
    """Run until SIGTERM or SIGINT, or raise the service's first error."""

    async def run_until_signal() -> None:
        async with AsyncExitStack() as stack:
            storage = stack.enter_context(storage_context)
            network = await stack.enter_async_context(open_http_network(manifest))
            group = await stack.enter_async_context(asyncio.TaskGroup())
            service = create_service(storage, network)
            tasks = [
                group.create_task(service.run_forever()),
                group.create_task(_publish_status(service, data_directory, print_status)),
            ]
            stop_requested = asyncio.Event()
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
            await stop_requested.wait()
            for task in tasks:
                task.cancel()

    logging.basicConfig(format="%(message)s")
    logging.getLogger("ruvera").setLevel(logging.INFO)
    try:
        asyncio.run(run_until_signal())
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _publish_status(
    service: Service[StatusT_co], data_directory: Path, print_status: Callable[[StatusT_co], None]
) -> None:
    """Rewrite the status file every second, and print each change at a limited rate."""
    printed_status, next_print_s = None, 0.0
    while True:
        await asyncio.sleep(STATUS_INTERVAL_S)
        if not service.is_loaded:
            continue
        status = service.get_status()
        document = {"time_s": int(time.time()), **msgspec.structs.asdict(status)}
        data = encode_json_document(document)
        await asyncio.to_thread(replace_file, data_directory / STATUS_FILE, data)
        if status != printed_status and time.monotonic() >= next_print_s:
            printed_status, next_print_s = status, time.monotonic() + PRINT_INTERVAL_S
            with suppress(OSError):  # A closed terminal must not end the process.
                await asyncio.to_thread(print_status, status)
