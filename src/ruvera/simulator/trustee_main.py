"""Entry point of a local cluster's trustee: the production trustee behind a partitionable link."""

import asyncio
import sys
import threading
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from ruvera.election.manifest import ServerInfo, load_manifest
from ruvera.errors import RuveraError
from ruvera.serialization import Decoder
from ruvera.server.storage import open_storage
from ruvera.simulator.processes import watch_partition_commands
from ruvera.simulator.trustee_holder import start_simulated_holder
from ruvera.trustee.http_network import DEMAND_TIMEOUT_S, HttpNetwork
from ruvera.trustee.process import run_trustee_process

T = TypeVar("T")


_partitioned = threading.Event()


class PartitionableNetwork(HttpNetwork):
    """Each request times out during a partition."""

    async def _request(
        self, server: ServerInfo, path: str, decoder: Decoder[T], *args: Any, **kwargs: Any
    ) -> T:
        if _partitioned.is_set():
            await asyncio.sleep(DEMAND_TIMEOUT_S)
            raise TimeoutError
        return await super()._request(server, path, decoder, *args, **kwargs)


def main() -> None:
    """Run a trustee. The arguments are its election, key and data directories."""
    watch_partition_commands(_partitioned)
    election_directory, key_directory, data_directory = map(Path, sys.argv[1:4])
    try:
        manifest = load_manifest(election_directory)
        if manifest.has_trustee_key:
            start_simulated_holder(manifest, key_directory, data_directory)
        run_trustee_process(
            manifest,
            election_directory,
            key_directory,
            data_directory,
            open_storage(data_directory, manifest),
            partial(print, flush=True),
            PartitionableNetwork,
        )
    except (RuveraError, OSError) as error:
        sys.exit(f"Error: {error}")


if __name__ == "__main__":
    main()
