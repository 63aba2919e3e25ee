"""Creates the election of a fixture, invites its members, and casts its ballots."""

import asyncio
import csv
import json
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from string import Template

from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import verify_receipt
from ruvera.protocol.device_step import Stage
from tests.compatibility.servers import TRUSTEE_NAMES, format_server_options
from tests.end_to_end.commands import run_ruvera
from tests.support.smtp_server import SmtpServer

SERVER_NAMES = ("north", "east", "south")
CLUSTER_SIZE = 20
OPENING_DELAY = timedelta(seconds=25)


class DeviceStoppedError(Exception):
    """Ends a cast once its stored state has the requested stage."""


def create_election(
    directory: Path,
    member_count: int,
    port: int,
    closes_at: datetime,
    election_file: str,
    key_holders: str = "servers",
) -> None:
    (directory / "public-keys").mkdir(parents=True)
    rows = [f"A{index},Muñoz {index},a{index}@example.org\n" for index in range(member_count)]
    (directory / "members.csv").write_text("member_id,name,email\n" + "".join(rows))
    opens_at = datetime.now(UTC).replace(microsecond=0) + OPENING_DELAY
    times = {"opens_at": opens_at.isoformat(), "closes_at": closes_at.isoformat()}
    (directory / "election.toml").write_text(Template(election_file).substitute(times))
    servers = [
        f'[[servers]]\nname = "{name}"\nregion = "{name}"\nhost = "127.0.0.1"\n'
        f"port = {port + index}\npeer_port = {port + 5 + index}\n"
        for index, name in enumerate(SERVER_NAMES)
    ]
    (directory / "inventory.toml").write_text(
        "".join([f'key_holders = "{key_holders}"\ntrustees = {TRUSTEE_NAMES}\n', *servers])
    )
    outputs = f"--election election --codes codes.csv --expected-count {member_count}"
    run_ruvera(directory, f"roll import members.csv {outputs} --page-url https://example.org/")
    for name in SERVER_NAMES:
        keys = f"test-keys/{name}"
        run_ruvera(directory, f"keys generate --name {name} --host 127.0.0.1 --keys {keys}")
        shutil.copy(directory / keys / "public-keys.json", directory / f"public-keys/{name}.json")
    for name in TRUSTEE_NAMES:
        keys = f"test-keys/{name}"
        run_ruvera(directory, f"trustee generate-keys --name {name} --keys {keys}")
        shutil.copy(directory / keys / "public-keys.json", directory / f"public-keys/{name}.json")
    inputs = "election.toml --inventory inventory.toml --public-keys public-keys"
    run_ruvera(directory, f"manifest create {inputs} --election election")
    shutil.rmtree(directory / "public-keys")
    for name in SERVER_NAMES:
        run_ruvera(directory, f"init {format_server_options(name)}")


def send_invitations(directory: Path, rejected_address: str = "") -> list[str]:
    """Run `ruvera mail send` against a new SMTP server, and return the accepted recipients."""
    server = SmtpServer(security="none")
    server.rcpt_replies[rejected_address].append("550 Unknown user")
    (directory / "mail.toml").write_text(
        f'sender = "vote@example.org"\nhost = "localhost"\nport = {server.port}\n'
        'security = "none"\nmessages_per_second = 100\n'
    )
    try:
        run_ruvera(directory, "mail send invitation --election election --codes codes.csv --yes")
    finally:
        server.stop_server()
    return server.list_recipients()


async def cast_ballots(
    directory: Path,
    manifest: Manifest,
    select_choice: Callable[[int], int | list[list[int]]],
    cluster_stages: list[Stage],
    reserve_size: int = 0,
) -> list[dict]:
    """Stop one cluster at each of `cluster_stages`, and return what each device has stored.

    `reserve_size` further devices cast first, and stop with the proofs of their deposits.
    Without them, the members deposit, and a set counts them after the close.
    """
    with (directory / "codes.csv").open(encoding="utf-8-sig") as stream:
        codes = [row["code"] for row in csv.DictReader(stream)]
    async with ApiClient(manifest) as api, asyncio.timeout(120):
        while True:
            with suppress(ApiError, UnreachableError):
                election_key = await api.get_election_key()
                break
            await asyncio.sleep(0.2)

    async def cast_ballot(row_index: int, is_final: Callable[[CastProgress], object]) -> dict:
        def stop_if_final(progress: CastProgress) -> None:
            if is_final(progress):
                raise DeviceStoppedError

        credential, choice = parse_code(codes[row_index]), select_choice(row_index)
        with open_file_store(directory / "devices", manifest, credential.voter_index) as store:
            client = VoterClient(
                manifest, election_key, credential, store, on_progress=stop_if_final
            )
            with suppress(DeviceStoppedError):
                await client.cast(choice)
        digest = client.device.commitment_digests[-1]
        if receipt := client.device.stored_receipt:
            digest = verify_receipt(manifest, receipt).commitment_digest
        return {
            "member_id": f"A{row_index}",
            "code": codes[row_index],
            "voter_index": credential.voter_index,
            "choice": choice,
            "stage": client.device.stage.value,
            "commitment": digest.hex(),
        }

    async def cast_group(start: int, count: int, is_final: Callable) -> list[dict]:
        return await asyncio.gather(*(cast_ballot(start + i, is_final) for i in range(count)))

    peer_count, peers = len(cluster_stages) * CLUSTER_SIZE, []
    reserve = await cast_group(peer_count, reserve_size, lambda progress: progress.deposit_proof)
    for stage in cluster_stages:
        cluster = await cast_group(len(peers), CLUSTER_SIZE, lambda item, s=stage: item.stage is s)
        assert {voter["stage"] for voter in cluster} == {stage.value}
        peers += cluster
    return peers + reserve


def write_expected_values(directory: Path, manifest: Manifest, voters: list[dict]) -> None:
    (directory / "fingerprint.txt").write_text(manifest.digest.hex() + "\n")
    (directory / "voters.jsonl").write_text("".join(json.dumps(voter) + "\n" for voter in voters))
    for path in [*directory.glob("*.log"), *directory.glob("data/*/*-shm")]:
        path.unlink()


def save_receipt(directory: Path, voters: list[dict]) -> None:
    code = next(voter["code"] for voter in voters if voter["stage"] == Stage.SAVED.value)
    run_ruvera(directory, f"receipt --election election --code {code} --output receipt.json")


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0, unix_time_s - time.time()))
