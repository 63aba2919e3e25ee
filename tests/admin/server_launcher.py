"""Runs `ruvera` with a wall clock that is ahead by the seconds in the file OFFSET_PATH."""

import time
from pathlib import Path

from ruvera.cli.main import main

OFFSET_PATH = Path("clock-offset")


def set_clock(time_s):
    """Make the Unix time `time_s` the present of all such processes in this directory."""
    temporary_path = OFFSET_PATH.with_suffix(".new")
    temporary_path.write_text(str(time_s - time.time()))
    temporary_path.replace(OFFSET_PATH)


def install_clock_offset():
    """Make `time.time` of this process follow `set_clock`."""
    get_real_time_s = time.time
    time.time = lambda: get_real_time_s() + float(OFFSET_PATH.read_text())


if __name__ == "__main__":
    install_clock_offset()
    main()
