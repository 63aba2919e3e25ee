"""Entry point of a local cluster's trustee: the production trustee behind a partitionable link."""

import sys
import threading
from pathlib import Path
from random import SystemRandom

from ruvera.election.manifest import load_manifest
from ruvera.election.roll import Roll
from ruvera.errors import RuveraError
from ruvera.server.storage import open_storage
from ruvera.simulator.processes import exit_with_parent
from ruvera.simulator.server_process import PARTITION_COMMAND
from ruvera.trustee.keys import load_trustee_keys
from ruvera.trustee.process import run_service
from ruvera.trustee.status import describe_trustee_status
from ruvera.trustee.trustee import Trustee


def main() -> None:
    """Run a trustee. The arguments are its election, key and data directories."""


if __name__ == "__main__":
    main()
