"""Entry point of a local cluster's server: the production server behind a partitionable link."""

import sys
import threading
from pathlib import Path

from ruvera.errors import RuveraError
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.process import ServerOptions, run_server
from ruvera.simulator.processes import watch_partition_commands

_partitioned = threading.Event()


class PartitionableTransport(PeerTransport):
    """Silently drops all frames to and from other servers during a partition."""

    def send(self, receiver_index: int, payload: bytes) -> None:
        if not _partitioned.is_set():
            super().send(receiver_index, payload)

    def deliver(self, sender_index: int, payload: memoryview) -> None:
        if not _partitioned.is_set():
            super().deliver(sender_index, payload)


def main() -> None:
    """Run a server. The arguments are its election, key and data directories, host and workers."""
    watch_partition_commands(_partitioned)
    election_directory, key_directory, data_directory = map(Path, sys.argv[1:4])
    options = ServerOptions(
        election_directory,
        key_directory,
        data_directory,
        sys.argv[4],
        worker_count=int(sys.argv[5]),
    )
    try:
        run_server(options, transport_class=PartitionableTransport)
    except (RuveraError, OSError) as error:
        sys.exit(f"Error: {error}")


if __name__ == "__main__":
    main()
