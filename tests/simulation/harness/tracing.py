"""A log of one simulated election on virtual time, for debugging a seed."""

import logging
import sys

from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.election import SimulatedElection

logger = logging.getLogger(__name__)


def enable_tracing(election: SimulatedElection) -> None:
    """Print the faults, commits, frames and product logs of `election`. The run is unchanged."""

    def add_virtual_time(record: logging.LogRecord) -> bool:
        record.virtual_s = election.world.now_s
        return True

    handler = logging.StreamHandler(sys.stdout)
    handler.addFilter(add_virtual_time)
    log_format = "%(virtual_s)8.3f %(module)s: %(message)s"
    logging.basicConfig(level=logging.INFO, format=log_format, handlers=[handler], force=True)
    election.frame_observers.insert(0, _log_frame)


def _log_frame(socket: DeviceSocket, frame: Frame) -> None:
    voter = socket.hello and socket.hello.join.header.voter_index
    detail = getattr(frame, "reason", None) or (getattr(frame, "cluster_id", None) or b"")[:3].hex()
    name = type(frame).__name__
    logger.info("voter %s server %d %s %s", voter, socket.host.index, name, detail)
