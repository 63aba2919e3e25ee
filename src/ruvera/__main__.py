"""Runs the `ruvera` command as `python -m ruvera`."""

from ruvera.cli.main import main

if __name__ == "__main__":
    main(prog_name="ruvera")
