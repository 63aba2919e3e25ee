"""`ruvera init` and `ruvera server`."""

import logging
import sys
import time
from pathlib import Path

import click

from ruvera.admin.key_erasure import get_marker_path
from ruvera.election.closing_record import FileKeyDirectoryStore, KeyDirectoryRecord
from ruvera.election.files import write_new_file
from ruvera.errors import InputError, RuveraError
from ruvera.server.logs import configure_logging
from ruvera.server.process import ServerOptions, load_configuration, run_server
from ruvera.server.storage import initialize_data_directory
from ruvera.server.tls import CertificateFiles
from ruvera.server.worker_pool import MAX_DEFAULT_WORKER_COUNT, MAX_WORKER_COUNT

logger = logging.getLogger(__name__)

_EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

election_option = click.option(
    "--election",
    "election_directory",
    required=True,
    type=_EXISTING_DIRECTORY,
    help="Directory with manifest.json and roll.bin.",
)
keys_option = click.option(
    "--keys",
    "key_directory",
    required=True,
    type=_EXISTING_DIRECTORY,
    help="This server's key directory.",
)
data_option = click.option(
    "--data",
    "data_directory",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="This server's data directory. Created if it is missing.",
)


@click.command("init", short_help="Prepare a server's data directory for its first start.")
@election_option
@keys_option
@data_option
def initialize_server(election_directory: Path, key_directory: Path, data_directory: Path) -> None:
    """Prepare a data directory, once, before the election's first start.

    Never run this for a server that lost its disk: start that server with an empty data
    directory, and it catches up from the others.
    """
    options = ServerOptions(election_directory, key_directory, data_directory)
    manifest = load_configuration(options).manifest
    # An initialized directory claims that the server never voted. The keys outlive a lost disk.
    record = FileKeyDirectoryStore(key_directory, manifest.digest).read_record()
    if record != KeyDirectoryRecord():
        raise InputError(
            "this server was already initialized, and has taken part in this election; run "
            "`ruvera server`, which also recovers from an empty data directory"
        )
    marker_path = get_marker_path(key_directory, manifest)
    is_repeated = marker_path.exists()
    # The keys may be a backup from before the first start, so other servers may hold ballots.
    is_late = is_repeated or time.time() >= manifest.opens_at_s
    if not is_repeated:
        write_new_file(marker_path, b"")
    try:
        initialize_data_directory(data_directory, manifest, is_late)
    except BaseException:
        if not is_repeated:
            marker_path.unlink()
        raise
    click.echo(f"Initialized {data_directory}")
    if is_late:
        cause = "This server was initialized before" if is_repeated else "Voting has opened"
        click.echo(f"{cause}, so this directory counts only in a first start of all servers.")


@click.command("server")
@election_option
@keys_option
@data_option
@click.option("--listen", "listen_host", metavar="HOST", help="Address to bind.  [default: all]")
@click.option(
    "--browser-certificate",
    type=_EXISTING_FILE,
    help="Publicly trusted PEM chain, presented to clients that ask for one of its DNS names.",
)
@click.option("--browser-key", type=_EXISTING_FILE, help="PEM key of --browser-certificate.")
@click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    show_default=True,
    help="Lowest level of the JSON log on stderr.",
)
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(0, MAX_WORKER_COUNT),
    help="Processes that verify ballots. Up to 3 more run TLS.  "
    "[default: one for each further core, at most "
    f"{MAX_DEFAULT_WORKER_COUNT}; 0 if servers share the host]",
)
def start_server(
    election_directory: Path,
    key_directory: Path,
    data_directory: Path,
    listen_host: str | None,
    browser_certificate: Path | None,
    browser_key: Path | None,
    log_level: str,
    worker_count: int | None,
) -> None:
    """Run one tally server until SIGTERM or SIGINT."""
    browser_files = None
    if browser_certificate and browser_key:
        browser_files = CertificateFiles(browser_certificate, browser_key)
    elif browser_certificate or browser_key:
        raise click.UsageError("--browser-certificate and --browser-key must be given together")
    options = ServerOptions(
        election_directory,
        key_directory,
        data_directory,
        listen_host,
        browser_files,
        log_level,
        worker_count,
    )
    configure_logging("", log_level)  # The server's name is known only once its files are loaded.
    try:
        run_server(options)
    except (RuveraError, OSError) as error:
        logger.critical("server stopped: %s", error)
        sys.exit(1)
