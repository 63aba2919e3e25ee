"""Runs the servers, the trustees and the mirror of a fixture election."""

import fcntl
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from ruvera.client.tls import build_url, get_pinned_context
from ruvera.election.manifest import Manifest, ServerInfo, load_manifest
from tests.end_to_end.commands import start_ruvera, wait_until

TRUSTEE_NAMES = ["anna", "ben"]


def format_server_options(name: str) -> str:
    return f"--election election --keys test-keys/{name} --data data/{name}"


def is_server_ready(server: ServerInfo) -> bool:
    handler = HTTPSHandler(context=get_pinned_context(server.certificate))
    try:
        build_opener(ProxyHandler({}), handler).open(build_url(server, "/readyz"), None, 5).close()
    except OSError:
        return False
    return True


@contextmanager
def start_servers(directory: Path) -> Iterator[Manifest]:
    """Start every server of the election in `directory`, and send SIGKILL on exit."""
    manifest = load_manifest(directory / "election")
    # The manifest fixes the ports, so concurrent test runs on one machine are serialized.
    lock_path = Path(tempfile.gettempdir()) / f"ruvera-port-{manifest.servers[0].port}.lock"
    with ExitStack() as stack:
        fcntl.flock(stack.enter_context(lock_path.open("a")), fcntl.LOCK_EX)
        for server in manifest.servers:
            log = stack.enter_context((directory / f"{server.name}.log").open("a"))
            arguments = f"server {format_server_options(server.name)} --listen {server.host}"
            stack.enter_context(start_ruvera(directory, arguments, log))
        wait_until(lambda: all(map(is_server_ready, manifest.servers)), timeout_s=120)
        yield manifest


@contextmanager
def start_trustees(directory: Path) -> Iterator[None]:
    with ExitStack() as stack:
        for name in TRUSTEE_NAMES:
            log = stack.enter_context((directory / f"{name}.log").open("a"))
            stack.enter_context(
                start_ruvera(directory, f"trustee run {format_server_options(name)}", log)
            )
        yield


@contextmanager
def start_mirror(directory: Path) -> Iterator[None]:
    with (
        (directory / "mirror.log").open("a") as log,
        start_ruvera(directory, "mirror --election election --data data/mirror", log),
    ):
        yield
