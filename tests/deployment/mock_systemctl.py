"""A `systemctl` that runs a unit's last ExecStart, with the clock of `server_launcher`.

The units and their state files are in the directory MOCK_UNIT_DIRECTORY.
"""

import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

LAUNCHER_PATH = Path(__file__).parents[1] / "admin/server_launcher.py"


def start_unit(path):
    lines = path.with_suffix(".service").read_text().splitlines()
    arguments = shlex.split([line for line in lines if line.startswith("ExecStart=")][-1])[1:]
    with path.with_suffix(".log").open("a") as log:
        process = subprocess.Popen(
            [sys.executable, LAUNCHER_PATH, *arguments],
            cwd=path.parents[1],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    path.with_suffix(".pid").write_text(str(process.pid))


def stop_unit(path):
    os.kill(int(path.with_suffix(".pid").read_text()), signal.SIGTERM)
    path.with_suffix(".pid").unlink()


def run_command(command, name="none", *_options):
    path = Path(os.environ["MOCK_UNIT_DIRECTORY"], name)
    match command:
        case "show":
            state = "active" if path.with_suffix(".pid").exists() else "inactive"
            print(f"LoadState=loaded\nActiveState={state}")
        case "is-enabled":
            is_enabled = path.with_suffix(".enabled").exists()
            print("enabled" if is_enabled else "disabled")
            sys.exit(not is_enabled)
        case "enable":
            path.with_suffix(".enabled").touch()
        case "disable":
            path.with_suffix(".enabled").unlink()
        case "start":
            start_unit(path)
        case "stop":
            stop_unit(path)
        case "daemon-reload":
            pass
        case _:
            sys.exit(f"unexpected command {command}")


if __name__ == "__main__":
    run_command(*sys.argv[1:])
