"""The trustees of a test election, as processes on this machine."""

import tempfile
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from ruvera.election.roll import ROLL_FILE
from ruvera.errors import InputError
from ruvera.simulator.election_setup import get_trustee_key_directory, restore_roll
from ruvera.simulator.server_process import ServerProcess


def create_trustee_processes(
    trustee_count: int,
    prepared_directory: Path,
    election_directory: Path,
    data_directory: Path,
    log_directory: Path,
) -> list[ServerProcess]:
    """Return the stopped trustees, each with a subdirectory of `data_directory`."""
    return [
        ServerProcess(
            "ruvera.simulator.trustee_main",
            election_directory,
            get_trustee_key_directory(prepared_directory, index),
            data_directory / f"trustee-{index}",
            log_directory / f"trustee-{index}.log",
        )
        for index in range(trustee_count)
    ]


@asynccontextmanager
async def start_fleet_trustees(
    trustee_count: int, election_directory: Path, seed: int, output_directory: Path
) -> AsyncIterator[list[ServerProcess]]:
    """Run the trustees of a stamped election, whose roll links to the prepared directory."""
    if not trustee_count:
        yield []
        return
    roll_path = election_directory / ROLL_FILE
    prepared_directory = roll_path.resolve().parent
    if not get_trustee_key_directory(prepared_directory, 0).is_dir():
        raise InputError(
            f"{prepared_directory} has no trustee keys; run `ruvera fleet stamp` on this machine, "
            "or run the trustees elsewhere and pass --without-trustees"
        )
    if not roll_path.exists():
        restore_roll(prepared_directory, seed)
    async with AsyncExitStack() as stack:
        data_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=output_directory))
        directories = (prepared_directory, election_directory, Path(data_directory))
        trustees = create_trustee_processes(trustee_count, *directories, output_directory)
        for trustee in trustees:
            stack.push_async_callback(trustee.kill)
            await trustee.start()
        yield trustees
