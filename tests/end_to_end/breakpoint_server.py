"""A server entry point whose coordinator stops its own process at one protocol step.

The test writes the step's name to the file BREAKPOINT_FILE in the cluster directory. The first
coordinator to reach that step renames the file to HIT_PREFIX + its server index, then stops.
"""

import asyncio
import os
import signal
import sys
from pathlib import Path

from ruvera.node.round import Round, Stage
from ruvera.simulator import server_main

BREAKPOINT_FILE = "breakpoint"
HIT_PREFIX = "breakpoint-hit-"

# Step name: (stage class, whether the stage's messages are sent before the process stops).
COORDINATOR_STEPS = {
    "roster-sealed": ("Dealing", False),
    "roster-sent": ("Dealing", True),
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

    def enter_stage_and_stop(self: Round, stage: Stage) -> None:
        try:
            stage_name, is_after_send = COORDINATOR_STEPS[path.read_text()]
            if is_hit := type(stage).__name__ == stage_name:
                path.rename(cluster_directory / f"{HIT_PREFIX}{self.context.runtime.server_index}")
        except FileNotFoundError:
            is_hit = False
        if is_hit and not is_after_send:
            os.kill(os.getpid(), signal.SIGSTOP)
        enter_stage(self, stage)
        if is_hit and is_after_send:
            asyncio.get_running_loop().call_later(0.005, os.kill, os.getpid(), signal.SIGSTOP)

    Round.enter_stage = enter_stage_and_stop


if __name__ == "__main__":
    install_breakpoint(Path(sys.argv[1]).parent)
    server_main.main()
