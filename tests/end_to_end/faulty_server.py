"""A server entry point with the fault that the file `fault-INDEX` of its cluster names."""

import sys
import time
from pathlib import Path

from ruvera.node.node import TallyNode
from ruvera.server import process
from ruvera.server.database import Database
from ruvera.simulator import server_main
from ruvera.simulator.local_cluster import LocalCluster
from tests.admin.server_launcher import install_clock_offset
from tests.support.malicious_replica import Attack, MaliciousRuntime

SLOW_FSYNC_S = 2.5


class FaultyCluster(LocalCluster):
    server_module = "tests.end_to_end.faulty_server"

    def set_fault(self, server_index: int, fault: str) -> None:
        """Make a running server "malicious", or give it a "slow_disk"."""
        (self.directory / f"fault-{server_index}").write_text(fault)


def install_faults(fault_path: Path) -> None:
    commit = Database.commit

    def has_fault(fault: str) -> bool:
        return fault_path.exists() and fault_path.read_text() == fault

    def commit_slowly(database: Database) -> None:
        time.sleep(SLOW_FSYNC_S * has_fault("slow_disk"))
        commit(database)

    def create_node(runtime, *arguments) -> TallyNode:
        runtime = MaliciousRuntime(runtime, set())
        node = TallyNode(runtime, *arguments)
        runtime.attach_replica(node.context.replica)

        def poll_fault() -> None:
            if has_fault("malicious"):
                runtime.attacks.update(Attack)
            else:
                runtime.call_later(0.1, poll_fault)

        poll_fault()
        return node

    Database.commit, process.TallyNode = commit_slowly, create_node


if __name__ == "__main__":
    data_directory = Path(sys.argv[3])
    install_faults(data_directory.parents[1] / f"fault-{data_directory.name}")
    install_clock_offset()
    server_main.main()
