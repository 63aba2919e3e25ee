"""Runs a mirror or a trustee as a process that publishes its status."""

import asyncio
import logging
import signal
import time
from collections.abc import Callable
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    AsyncExitStack,
    ExitStack,
    suppress,
)
from pathlib import Path
from random import SystemRandom
from typing import Protocol, TypeVar

import msgspec

from ruvera.api.trustee_messages import create_token
from ruvera.election.files import encode_json_document, read_bounded_file, replace_file
from ruvera.election.manifest import Manifest
from ruvera.election.parallel import get_core_count
from ruvera.election.verified_roll import open_verified_roll
from ruvera.errors import InputError
from ruvera.net.descriptor_limit import raise_descriptor_limit
from ruvera.runtime import Storage
from ruvera.trustee.admissibility_workers import open_prevalidator
from ruvera.trustee.evidence_verifier import BatchRunner
from ruvera.trustee.http_network import HttpNetwork, open_http_network
from ruvera.trustee.key_holder import KeyEnvironment
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.key_status import TurnoutReport
from ruvera.trustee.keys import find_trustee_index, load_trustee_keys
from ruvera.trustee.status import TrusteeStatus, describe_trustee_status
from ruvera.trustee.trustee import Trustee
from ruvera.trustee.verification_workers import (
    EVIDENCE_NICENESS,
    VerificationWorkers,
    create_batch_function,
)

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
    storage_context: AbstractContextManager[Storage],
    network_context: AbstractAsyncContextManager[HttpNetwork],
    create_service: Callable[[Storage, HttpNetwork], Service[StatusT_co]],
    data_directory: Path,
    describe_status: Callable[[StatusT_co], str],
    print_line: Callable[[str], None],
) -> None:
    """Run until SIGTERM or SIGINT, or raise the service's first error."""

    async def run_until_signal() -> None:
        async with AsyncExitStack() as stack:
            storage = stack.enter_context(storage_context)
            network = await stack.enter_async_context(network_context)
            group = await stack.enter_async_context(asyncio.TaskGroup())
            service = create_service(storage, network)
            tasks = [
                group.create_task(service.run_forever()),
                group.create_task(
                    _publish_status(service, data_directory, describe_status, print_line)
                ),
            ]
            stop_requested = asyncio.Event()
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
            await stop_requested.wait()
            for task in tasks:
                task.cancel()
            if service.is_loaded:
                with suppress(OSError):
                    print_line(describe_status(service.get_status()))

    raise_descriptor_limit()
    logging.basicConfig(format="%(message)s")
    logging.getLogger("ruvera").setLevel(logging.INFO)
    try:
        asyncio.run(run_until_signal())
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


def run_trustee_process(
    manifest: Manifest,
    election_directory: Path,
    key_directory: Path,
    data_directory: Path,
    storage_context: AbstractContextManager[Storage],
    print_line: Callable[[str], None],
    network_class: type[HttpNetwork] = HttpNetwork,
) -> None:
    """Run the trustee of `key_directory`. `storage_context` opens `data_directory`."""
    identity = load_trustee_keys(key_directory)
    index = find_trustee_index(manifest, identity)
    roll = open_verified_roll(manifest, election_directory, key_directory)
    tokens = {
        server.name: create_token(manifest, server, index, identity.signing_key)
        for server in manifest.servers
    }
    key_environment, resources = None, ExitStack()
    if manifest.has_trustee_key:
        record_file = KeyRecordFile(manifest, key_directory)
        function = create_batch_function(manifest, election_directory, key_directory)
        workers = VerificationWorkers(function, get_core_count(), EVIDENCE_NICENESS)
        resources.callback(workers.close)
        runner = BatchRunner(workers.run_batch, 2 * get_core_count())
        key_environment = KeyEnvironment(record_file, runner, time.time)
    name = manifest.trustees[index].name
    print_line(f"Trustee {name}. Manifest fingerprint: {manifest.digest.hex()}")
    with resources, open_prevalidator(manifest) as prevalidate:
        run_service(
            storage_context,
            open_http_network(manifest, tokens, network_class),
            lambda storage, network: Trustee(
                manifest,
                roll,
                identity,
                storage,
                network,
                SystemRandom(),
                key_environment,
                prevalidate,
            ),
            data_directory,
            lambda status: describe_trustee_status(status, manifest),
            print_line,
        )


def read_turnout_report(manifest: Manifest, data_directory: Path) -> TurnoutReport:
    """Return the total that the trustee of `data_directory` has verified, or raise InputError."""
    path = data_directory / STATUS_FILE
    try:
        status = msgspec.json.decode(read_bounded_file(path, "status file"), type=TrusteeStatus)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise InputError(
            f"{path} is not a trustee's status file; give the --data of `ruvera trustee run`"
        ) from error
    if status.key is None or status.key.turnout is None or status.mirror.is_stopped:
        raise InputError(
            "no turnout waits for your confirmation. `ruvera trustee run` last reported: "
            f"{describe_trustee_status(status, manifest)}"
        )
    if status.key.turnout.manifest_digest != manifest.digest.hex():
        raise InputError(f"{data_directory} is the data directory of another election")
    return status.key.turnout


async def _publish_status(
    service: Service[StatusT_co],
    data_directory: Path,
    describe_status: Callable[[StatusT_co], str],
    print_line: Callable[[str], None],
) -> None:
    """Rewrite the status file every second, and print each change at a limited rate."""
    printed_line, next_print_s = None, 0.0
    while True:
        await asyncio.sleep(STATUS_INTERVAL_S)
        if not service.is_loaded:
            continue
        status = service.get_status()
        document = {"time_s": int(time.time()), **msgspec.structs.asdict(status)}
        data = encode_json_document(document)
        await asyncio.to_thread(replace_file, data_directory / STATUS_FILE, data)
        if (line := describe_status(status)) != printed_line and time.monotonic() >= next_print_s:
            printed_line, next_print_s = line, time.monotonic() + PRINT_INTERVAL_S
            with suppress(OSError):  # A closed terminal must not end the process.
                await asyncio.to_thread(print_line, line)
