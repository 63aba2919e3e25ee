"""Options and output that several commands share."""

from collections.abc import Callable
from pathlib import Path

import click
from click.decorators import FC

from ruvera.election.files import encode_json_document
from ruvera.election.manifest import Manifest, load_current_manifest
from ruvera.text.control_characters import remove_control_characters
from ruvera.text.time_format import format_time as format_time

_ELECTION_DIRECTORY_KEY = "ruvera.election_directory"


def create_manifest_option(load: Callable[[Path], Manifest]) -> Callable[[FC], FC]:
    """Return the option --election, whose value is `load` of its path."""

    def load_option(context: click.Context, _parameter: click.Parameter, path: Path) -> Manifest:
        context.meta[_ELECTION_DIRECTORY_KEY] = path if path.is_dir() else path.parent
        return load(path)

    return click.option(
        "--election",
        "manifest",
        required=True,
        type=click.Path(exists=True, path_type=Path),
        is_eager=True,  # The callback of --server reads the manifest.
        callback=load_option,
        help="Election directory, or the path of its manifest.json.",
    )


# Click uses 1 for an error and 2 for wrong usage.
DEFECT_EXIT_CODE = 3

manifest_option = create_manifest_option(load_current_manifest)
code_option = click.option(
    "--code",
    envvar="RUVERA_CODE",
    show_envvar=True,
    help="Voting code or personal link. Omit it to get a prompt, which keeps the code out of "
    "the shell history and the process list.",
)
state_option = click.option(
    "--state",
    "state_directory",
    type=click.Path(file_okay=False, path_type=Path),
    default=lambda: click.get_app_dir("ruvera"),
    show_default="~/.config/ruvera",
    help="Directory of the device state.",
)
json_option = click.option("--json", "use_json", is_flag=True, help="Print JSON.")


def get_election_directory() -> Path:
    """Return the directory of the manifest that the running command's --election names."""
    return Path(click.get_current_context().meta[_ELECTION_DIRECTORY_KEY])


def prompt_code() -> str:
    """Read a voting code without echo."""
    code: str = click.prompt("Voting code", hide_input=True, err=True)
    return code


def print_line(text: str, *, err: bool = False) -> None:
    """Print `text`, which may contain a server's or an officer's words, as one line."""
    click.echo(remove_control_characters(text), err=err)


def print_json(document: object) -> None:
    """Print `document` as indented JSON."""
    click.echo(encode_json_document(document), nl=False)
