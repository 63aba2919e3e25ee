"""An election on server and trustee processes, set up by the commands in the current directory."""

import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime
from pathlib import Path

from ruvera.cli.api_query import query_api
from ruvera.election.manifest import load_manifest
from ruvera.simulator.processes import reserve_port
from tests.admin import server_launcher
from tests.compatibility.servers import format_server_options, is_server_ready
from tests.end_to_end.commands import wait_until

HOST = "127.0.0.1"
HOUR_S = 3600
TIMEOUT_S = 180
OPTIONS = "--election election --codes codes.csv"
SERVER_NAMES = [f"s{index}" for index in range(5)]
TRUSTEE_NAMES = ["anna", "ben"]


def wait_for_all_servers(manifest, condition):
    def has_condition(server_index):
        return condition(query_api(manifest, server_index, lambda api: api.get_status()))

    wait_until(lambda: all(map(has_condition, range(manifest.server_count))), TIMEOUT_S)


@contextmanager
def run_election(run_command, question_text):
    """Yield the manifest of an open election of the imported roll, which closes in an hour."""

    def start_process(arguments):
        command = [sys.executable, server_launcher.__file__, *arguments.split()]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)

    Path("public").mkdir()
    inventory = f'trustees = {TRUSTEE_NAMES}\nkey_holders = "servers and trustees"\n'
    with ExitStack() as stack:
        for name in TRUSTEE_NAMES:
            run_command(f"trustee generate-keys --name {name} --keys test-keys/{name}")
        for name in SERVER_NAMES:
            ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
            inventory += f'[[servers]]\nname = "{name}"\nregion = "one"\nhost = "{HOST}"\n'
            inventory += f"port = {ports[0]}\npeer_port = {ports[1]}\n"
            run_command(f"keys generate --name {name} --host {HOST} --keys test-keys/{name}")
        for name in SERVER_NAMES + TRUSTEE_NAMES:
            shutil.copy(f"test-keys/{name}/public-keys.json", f"public/{name}.json")
        Path("inventory.toml").write_text(inventory)
        opening, closing = (
            datetime.fromtimestamp(int(time.time() + offset_s), UTC).isoformat()
            for offset_s in (-60, HOUR_S)
        )
        Path("election.toml").write_text(
            f"opens_at = {opening}\ncloses_at = {closing}\n{question_text}"
        )
        run_command(
            "manifest create election.toml --inventory inventory.toml --public-keys public "
            "--election election"
        )
        server_launcher.set_clock(time.time())
        for name in SERVER_NAMES:
            run_command(f"init {format_server_options(name)}")
            start_process(f"server {format_server_options(name)} --listen {HOST}")
        for name in TRUSTEE_NAMES:
            shutil.copytree(f"test-keys/{name}", f"backups/{name}")
            options = f"--election election --keys test-keys/{name} --backup backups/{name}"
            run_command(f"trustee prove-backup {options}")
            start_process(f"trustee run {format_server_options(name)}")
        manifest = load_manifest(Path("election"))
        wait_until(lambda: all(map(is_server_ready, manifest.servers)), TIMEOUT_S)
        wait_for_all_servers(manifest, lambda status: status.period == "open")
        yield manifest


def decrypt_total(run_command, manifest):
    """Confirm the turnout as each trustee, and wait for the result."""
    for name in TRUSTEE_NAMES:
        command = f"trustee confirm-turnout {format_server_options(name)}"
        wait_until(lambda c=command: run_command(c, None, "y\n").exit_code == 0, TIMEOUT_S)
    wait_for_all_servers(manifest, lambda status: status.phase == "decrypted")


def end_grace(manifest):
    """Advance the processes' clocks beyond the longest pause of the grace."""
    server_launcher.set_clock(manifest.closes_at_s + 3 * HOUR_S)
    wait_for_all_servers(manifest, lambda status: status.period == "closed")
