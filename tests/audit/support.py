"""Commands and edits that the tests of records share."""

import json
from contextlib import contextmanager

from click.testing import CliRunner

from ruvera.cli.main import main


@contextmanager
def edit_lines(path):
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    yield lines
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def run_command(*arguments, stdin=None):
    return CliRunner().invoke(main, list(map(str, arguments)), stdin, catch_exceptions=False)
