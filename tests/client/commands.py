"""Runs the client's commands."""

from click.testing import CliRunner

from ruvera.cli.main import main


def run_command(directory, name, *arguments, stdin=None):
    environment = {"XDG_CONFIG_HOME": str(directory / "config"), "RUVERA_CODE": None}
    arguments = [name, "--election", str(directory), *map(str, arguments)]
    return CliRunner(env=environment).invoke(main, arguments, stdin, catch_exceptions=False)
