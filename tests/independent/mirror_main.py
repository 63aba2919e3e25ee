"""`ruvera`, with the arguments of this process, until its parent exits."""

import runpy

from ruvera.simulator.processes import exit_with_parent

if __name__ == "__main__":
    exit_with_parent(lambda _line: None)
    runpy.run_module("ruvera", run_name="__main__")
