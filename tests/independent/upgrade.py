"""Upgrades an election under load: python -m tests.independent.upgrade check RELEASE OUTPUT.

RELEASE is a checkout of release 0.3.0 after `make install`. Its interpreter also runs the commands
`create` and `vote` of this file.
"""

import asyncio
import json
import os
import signal
import subprocess
import time
from base64 import b64decode
from contextlib import ExitStack, contextmanager
from itertools import takewhile
from math import ceil
from pathlib import Path

import click
import msgspec

from ruvera.client.api import ApiClient
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import Credential
from ruvera.election.identity import save_identity
from ruvera.election.manifest import load_manifest
from ruvera.simulator.monitor import try_request
from ruvera.simulator.processes import reserve_port
from tests.support.elections import HOST, create_test_election

CASTS_PER_S = 30
ROLL_SIZE = 3000
OPTION_COUNT = 3
CLOSE_S = 120
GRACE_S = 30
RECEIPTS_PER_PHASE = 300
TIMEOUT_S = 240


@click.group()
def main():
    pass


@main.command("create")
@click.argument("ports", type=json.loads)
def create_election(ports):
    times = {"opens_at_s": int(time.time()), "closes_at_s": int(time.time()) + CLOSE_S}
    election = create_test_election(
        len(ports), ROLL_SIZE, OPTION_COUNT, ports=ports, grace_s=GRACE_S, **times
    )
    election.write(Path("election"))
    for index, identity in enumerate(election.identities):
        save_identity(identity, Path(f"keys/{index}"))
    Path("secrets").write_text(json.dumps([item.secret.hex() for item in election.credentials]))


@main.command("vote")
@click.argument("state_directory", type=click.Path(path_type=Path))
def cast_ballots(state_directory):
    """Cast for each voter without a receipt. An interrupted cast resumes from its stored state."""
    manifest, secrets = load_manifest(Path("election")), json.loads(Path("secrets").read_text())

    async def cast_ballot(index):
        credential = Credential(index, bytes.fromhex(secrets[index]))
        with open_file_store(state_directory, manifest, index) as store:
            result = await VoterClient(manifest, None, credential, store).cast(index % OPTION_COUNT)
        if result.receipt:
            Path(f"{index}.part").write_bytes(msgspec.json.encode(result.receipt))
            Path(f"{index}.part").rename(f"receipts/{index}")

    async def cast_all():
        indexes = (index for index in range(ROLL_SIZE) if not Path(f"receipts/{index}").exists())
        async with asyncio.TaskGroup() as group:
            for index in takewhile(lambda _: time.time() < manifest.closes_at_s, indexes):
                group.create_task(cast_ballot(index))
                await asyncio.sleep(1 / CASTS_PER_S)

    asyncio.run(cast_all())


class Release:
    """Runs the processes of one checkout in the current directory."""

    def __init__(self, checkout):
        self._python = checkout / ".venv/bin/python"
        self._environment = os.environ | {"PYTHONPATH": f"{checkout / 'src'}:{checkout}"}

    def run_python(self, *arguments):
        subprocess.run([self._python, "-P", *arguments], env=self._environment, check=True)

    @contextmanager
    def run_load(self, server_count, state_directory="devices"):
        """Run the first `server_count` servers and the voters, and then kill them all at once."""
        commands = [list_server_arguments("server", index) for index in range(server_count)]
        commands = [[*command, "--listen", HOST] for command in commands]
        commands.append([__file__, "vote", state_directory])
        with Path("processes.log").open("ab") as log:
            options = {"env": self._environment, "stdout": log, "stderr": log}
            processes = [subprocess.Popen([self._python, "-P", *c], **options) for c in commands]
        try:
            yield
        finally:
            statuses = [process.poll() for process in processes]
            for process in processes:
                process.send_signal(signal.SIGKILL)
            for process in processes:
                process.wait()
        if any(statuses):
            raise click.ClickException(f"exit statuses {statuses}; see processes.log")


def list_server_arguments(command, index):
    options = f"--election election --keys keys/{index} --data data/{index}"
    return ["-m", "ruvera", command, *options.split()]


def count_receipts():
    return len(os.listdir("receipts"))


def wait_for_receipts(phase_name):
    start_s, initial_count = time.time(), count_receipts()
    while count_receipts() < initial_count + RECEIPTS_PER_PHASE:
        if time.time() > start_s + TIMEOUT_S:
            raise click.ClickException(f"{phase_name}: {count_receipts() - initial_count} receipts")
        time.sleep(0.05)
    click.echo(f"{phase_name}: {count_receipts()} receipts after {time.time() - start_s:.0f} s")


async def fetch_outcome():
    """Return each server's counts, and the ledger."""
    manifest, all_counts = load_manifest(Path("election")), []
    async with asyncio.timeout(TIMEOUT_S):
        for index in range(manifest.server_count):
            async with ApiClient(manifest, index) as api:
                while (result := await try_request(api.get_result())) is None:
                    await asyncio.sleep(0.5)
                all_counts.append(list(result.counts))
        async with ApiClient(manifest) as api:
            return all_counts, [(row.payload, row.verdict) async for row in api.iterate_ledger()]


def check_outcome(all_counts, rows):
    voters = []
    for payload, verdict in rows:
        tag, *fields = msgspec.msgpack.decode(payload[1:])
        if tag == "subtotal_committed" and msgspec.msgpack.decode(verdict)[0] is None:
            voters += fields[0][1]
    choices = [index % OPTION_COUNT for index in set(voters)]
    expected_counts = [choices.count(option) for option in range(OPTION_COUNT)]
    if any(counts != expected_counts for counts in all_counts) or len(choices) != len(voters):
        raise click.ClickException(f"counts {all_counts}, expected {expected_counts}")
    for path in Path("receipts").iterdir():
        entry = json.loads(path.read_bytes())["entry"]
        row = (b64decode(entry["payload"]), b64decode(entry["verdict"]))
        if int(path.name) not in voters or rows[entry["index"]] != row:
            raise click.ClickException(f"the ledger lacks the ballot of voter {path.name}")
    click.echo(f"pass: {count_receipts()} receipts, {len(voters)} ballots, {expected_counts}")


@main.command("check")
@click.argument("old_checkout", type=click.Path(path_type=Path, exists=True, resolve_path=True))
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option("--servers", "server_count", default=5, show_default=True)
def check_upgrade(old_checkout, output_directory, server_count):
    old, new = Release(old_checkout), Release(Path(__file__).parents[2])
    (output_directory / "receipts").mkdir(parents=True)
    os.chdir(output_directory)
    with ExitStack() as stack:
        ports = [
            [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
            for _ in range(server_count)
        ]
        old.run_python(__file__, "create", json.dumps(ports))
        for index in range(server_count):
            old.run_python(*list_server_arguments("init", index))
        with old.run_load(server_count):
            wait_for_receipts("old release")
        # One server fewer than a cold start needs, so the new release commits nothing.
        # The old client cannot read the device state that the new one writes.
        with new.run_load(ceil(3 * server_count / 4) - 1, "new-devices"):
            time.sleep(15)
        with old.run_load(server_count):
            wait_for_receipts("old release again")
        with new.run_load(server_count):
            wait_for_receipts("new release")
        with new.run_load(server_count):
            outcome = asyncio.run(fetch_outcome())
            new.run_python("-m", "ruvera", "export", "--election", "election", "--output", "record")
    receipt_options = [f"--receipt={path}" for path in Path("receipts").iterdir()]
    new.run_python("-m", "ruvera", "verify", "record", *receipt_options)
    check_outcome(*outcome)


if __name__ == "__main__":
    main()
