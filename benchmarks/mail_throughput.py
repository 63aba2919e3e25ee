"""Times `ruvera mail send invitation` with three tally servers and aiosmtpd, all on loopback.

    python -m benchmarks.mail_throughput --members 20000 --members 200000

The command uses STARTTLS with a verified certificate, and fsync. Each run checks that every member
got exactly one message, with that member's code. The target is 1,000 messages a second.
"""

import os
import shutil
import subprocess
import sys
import time
from binascii import a2b_qp
from collections.abc import Iterator
from contextlib import ExitStack, chdir, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import click

from ruvera.admin.codes_file import CodesFile
from ruvera.election.manifest import load_manifest
from ruvera.simulator.processes import reserve_port
from tests.compatibility.servers import format_server_options, is_server_ready
from tests.end_to_end.commands import wait_until
from tests.support.smtp_server import SmtpServer

HOST = "127.0.0.1"
RUVERA = [sys.executable, "-m", "ruvera"]
TRUSTEE_NAMES = ["anna", "ben"]
OPTIONS = "--election election --codes codes.csv"
TIMEOUT_S = 1200
_FIRST_NAMES = ("Amara", "Björn", "Dolores", "Émile", "Łukasz", "Maria-Theresia", "伟")
_LANGUAGES = ("en",) * 6 + ("de", "de", "fr", "es", "sv", "")
# The kernel carries a parent's peak memory over to its child's ru_maxrss, but not to VmHWM.
_MEASURED_MAIN = """
import atexit, pathlib
from ruvera.cli.main import main
status = pathlib.Path("/proc/self/status")
atexit.register(lambda: pathlib.Path("status.txt").write_text(status.read_text()))
main()
"""


def run_command(arguments: str) -> None:
    subprocess.run([*RUVERA, *arguments.split()], check=True, stdout=subprocess.DEVNULL)


def import_members(member_count: int) -> None:
    rng = Random()
    with open("members.csv", "w", encoding="utf-8") as stream:
        stream.write("member_id,name,email,language\n")
        for number in range(member_count):
            name = f"{rng.choice(_FIRST_NAMES)} {rng.randbytes(rng.randint(2, 9)).hex()}"
            stream.write(f"M{number},{name},m{number}@example.org,{rng.choice(_LANGUAGES)}\n")
    run_command(
        f"roll import members.csv {OPTIONS} --expected-count {member_count} --eligible all "
        "--page-url https://vote.example.org/"
    )


@contextmanager
def run_tally_servers() -> Iterator[None]:
    names, now = ["s0", "s1", "s2"], datetime.now(UTC).replace(microsecond=0)
    inventory = f'key_holders = "servers"\ntrustees = {TRUSTEE_NAMES}\n'
    Path("public").mkdir()
    for name in TRUSTEE_NAMES:
        run_command(f"trustee generate-keys --name {name} --keys test-keys/{name}")
        shutil.copy(f"test-keys/{name}/public-keys.json", f"public/{name}.json")
    with ExitStack() as stack:
        for name in names:
            ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
            inventory += f'[[servers]]\nname = "{name}"\nregion = "one"\nhost = "{HOST}"\n'
            inventory += f"port = {ports[0]}\npeer_port = {ports[1]}\n"
            run_command(f"keys generate --name {name} --host {HOST} --keys test-keys/{name}")
            shutil.copy(f"test-keys/{name}/public-keys.json", f"public/{name}.json")
        Path("inventory.toml").write_text(inventory)
        Path("election.toml").write_text(
            'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\n'
            f"opens_at = {now.isoformat()}\ncloses_at = {(now + timedelta(1)).isoformat()}\n"
        )
        run_command(
            "manifest create election.toml --inventory inventory.toml --public-keys public "
            "--election election"
        )
        for name in names:
            run_command(f"init {format_server_options(name)}")
            arguments = f"server {format_server_options(name)} --listen {HOST}".split()
            process = subprocess.Popen([*RUVERA, *arguments], stderr=subprocess.DEVNULL)
            stack.callback(stack.enter_context(process).kill)
        servers = load_manifest(Path("election")).servers
        wait_until(lambda: all(map(is_server_ready, servers)), 120)
        yield


def check_messages(server: SmtpServer) -> None:
    codes = {row.member.email: row.code for row in CodesFile(Path("codes.csv")).iterate_rows()}
    if server.list_recipients() != sorted(codes):
        raise RuntimeError("the recipients are not exactly the members")
    for envelope in server.envelopes:
        if codes[envelope.rcpt_tos[0]].encode() not in a2b_qp(envelope.original_content):
            raise RuntimeError(f"the message to {envelope.rcpt_tos} lacks its code")


def measure_mailing(member_count: int, connection_count: int) -> str:
    for directory in Path().glob("mail-*"):
        shutil.rmtree(directory)
    server = SmtpServer()
    server.authority.cert_pem.write_to_path("ca.pem")
    Path("mail.toml").write_text(
        f'sender = "Federation <vote@example.org>"\nhost = "{HOST}"\nport = {server.port}\n'
        f'ca_file = "ca.pem"\nlanguage_column = "language"\nmessages_per_second = 100000\n'
        f"connection_count = {connection_count}\n"
    )
    arguments = f"mail send invitation --yes {OPTIONS}".split()
    command = [sys.executable, "-c", _MEASURED_MAIN, *arguments]
    start_time_s, start_cpu_s = time.monotonic(), sum(os.times()[2:4])
    try:
        subprocess.run(command, check=True, capture_output=True, timeout=TIMEOUT_S)
    finally:
        server.stop_server()
    duration_s, cpu_s = time.monotonic() - start_time_s, sum(os.times()[2:4]) - start_cpu_s
    check_messages(server)
    peak_kib = int(Path("status.txt").read_text().partition("VmHWM:")[2].split()[0])
    return (
        f"{member_count:,} members: {member_count / duration_s:,.0f} messages/s, "
        f"{cpu_s / member_count * 1000:.2f} ms of CPU each, peak memory {peak_kib / 1024:.0f} MiB"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option(
    "--members",
    "member_counts",
    type=click.IntRange(10, 500_000),
    multiple=True,
    default=[20_000, 200_000],
)
@click.option("--connections", "connection_count", type=click.IntRange(1, 64), default=32)
@click.option("--repeats", "repeat_count", type=click.IntRange(1, 10), default=3)
def main(member_counts: list[int], connection_count: int, repeat_count: int) -> None:
    for member_count in member_counts:
        with TemporaryDirectory() as directory, chdir(directory):
            import_members(member_count)
            with run_tally_servers():
                for _ in range(repeat_count):
                    click.echo(measure_mailing(member_count, connection_count))


if __name__ == "__main__":
    main()
