"""A server entry point whose coordinator blocks its event loop at one protocol step.

The test writes the step's name to the file BREAKPOINT_FILE in the cluster directory. The first
coordinator to reach that step renames the file to HIT_PREFIX + its server index, then blocks
until the test deletes it.
"""

import asyncio
import sys
import time
from pathlib import Path

from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.simulator import server_main

BREAKPOINT_FILE = "breakpoint"
HIT_PREFIX = "breakpoint-hit-"

# Step name: (stage class, whether the stage's messages are sent before the process stops).
COORDINATOR_STEPS = {
    "roster-sealed": ("CollectingDeals", False),
    "roster-sent": ("CollectingDeals", True),
    "deals-collected": ("Confirming", False),
    "proposal-sent": ("Confirming", True),
    "confirmations-collected": ("Releasing", False),
    "certificate-sent": ("Releasing", True),
    "releases-collected": ("Attesting", False),
    "evidence-attested": ("Ending", False),
    "subtotal-submitted": ("Ending", True),
}


def install_breakpoint(cluster_directory: Path) -> None:
    enter_stage = Round.enter_stage
    path = cluster_directory / BREAKPOINT_FILE
    claimed_path = path.with_suffix(".claimed")

    def block_server(server_index: int) -> None:
        hit_path = claimed_path.rename(cluster_directory / f"{HIT_PREFIX}{server_index}")
        while hit_path.exists():
            time.sleep(0.01)

    def enter_stage_and_stop(self: Round, stage: RoundStage) -> None:
        server_index = self.context.runtime.server_index
        try:
            stage_name, is_after_send = COORDINATOR_STEPS[path.read_text()]
            if is_hit := type(stage).__name__ == stage_name:
                path.rename(claimed_path)
        except FileNotFoundError:
            is_hit = False
        if is_hit and not is_after_send:
            block_server(server_index)
        enter_stage(self, stage)
        if is_hit and is_after_send:
            asyncio.get_running_loop().call_later(0.005, block_server, server_index)

    Round.enter_stage = enter_stage_and_stop


if __name__ == "__main__":
    install_breakpoint(Path(sys.argv[1]).parent)
    server_main.main()
