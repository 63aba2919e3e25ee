"""`ruvera mirror`: keep a copy of the ledger and the evidence outside the tally servers."""

import asyncio
import logging
import signal
import time
from contextlib import closing, suppress
from pathlib import Path
from random import SystemRandom

import click
import msgspec

from ruvera.cli.client_support import manifest_option, print_line
from ruvera.cli.path_types import DIRECTORY
from ruvera.election.files import encode_json_document, replace_file
from ruvera.election.manifest import Manifest
from ruvera.server.database import Database
from ruvera.server.storage import GroupCommitStorage
from ruvera.text.count_format import format_count
from ruvera.trustee.http_network import open_http_network
from ruvera.trustee.mirror import Mirror, MirrorStatus

STATUS_FILE = "status.json"
STATUS_INTERVAL_S = 1.0
PRINT_INTERVAL_S = 10.0


@click.command("mirror")
@manifest_option
@click.option(
    "--data",
    "data_directory",
    required=True,
    type=DIRECTORY,
    help="Directory for the copy. It is created if it is missing.",
)
def run_mirror(manifest: Manifest, data_directory: Path) -> None:
    """Keep a copy of the ledger and the evidence, from which the servers repair a loss.

    Run it away from the servers, until the record is exported. It needs no key and no open port.
    """
    logging.basicConfig(format="%(message)s")
    logging.getLogger("ruvera").setLevel(logging.INFO)
    try:
        asyncio.run(_run_until_signal(manifest, data_directory))
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _run_until_signal(manifest: Manifest, data_directory: Path) -> None:
    with (
        closing(Database(data_directory, manifest.digest)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        async with open_http_network(manifest) as network, asyncio.TaskGroup() as group:
            mirror = Mirror(manifest, storage, network, SystemRandom())
            tasks = [
                group.create_task(mirror.run_forever()),
                group.create_task(_publish_status(mirror, manifest, data_directory)),
            ]
            stop_requested = asyncio.Event()
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
            await stop_requested.wait()
            for task in tasks:
                task.cancel()


async def _publish_status(mirror: Mirror, manifest: Manifest, data_directory: Path) -> None:
    """Rewrite the status file every second, and print each change at a limited rate."""
    printed_status, next_print_s = None, 0.0
    while True:
        await asyncio.sleep(STATUS_INTERVAL_S)
        if not mirror.is_loaded:
            continue
        status = mirror.get_status()
        document = {"time_s": int(time.time()), **msgspec.structs.asdict(status)}
        data = encode_json_document(document)
        await asyncio.to_thread(replace_file, data_directory / STATUS_FILE, data)
        if status != printed_status and time.monotonic() >= next_print_s:
            printed_status, next_print_s = status, time.monotonic() + PRINT_INTERVAL_S
            with suppress(OSError):  # A closed terminal must not end the mirror.
                await asyncio.to_thread(print_line, _describe_status(status, manifest))


def _describe_status(status: MirrorStatus, manifest: Manifest) -> str:
    evidence_count = status.subtotal_count - status.missing_evidence_count
    sentences = [
        f"Holding {format_count(status.ledger_size, 'entry')} with "
        f"{format_count(status.ballot_count, 'ballot')}"
        f"{' and the result' if status.has_result else ''}, and the evidence of "
        f"{evidence_count:,} of {format_count(status.subtotal_count, 'subtotal')}.",
        f"{status.reachable_server_count} of {manifest.server_count} servers are reachable.",
    ]
    if status.dropped_entry_count:
        entries = format_count(status.dropped_entry_count, "entry")
        sentences.append(f"Also keeping {entries} that a recovery dropped.")
    if status.problem:
        sentences.append(
            f"{'Stopped' if status.is_stopped else 'Not following'}: {status.problem}."
        )
    return " ".join(sentences)
