"""Writes the fixtures of a release: python -m tests.compatibility.generate OUTPUT_DIRECTORY."""

import asyncio
import csv
import json
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import verify_receipt
from ruvera.page.translation import ENGLISH_FILE
from ruvera.protocol.device_step import Stage
from tests.compatibility.servers import format_server_options, start_servers
from tests.end_to_end.commands import run_ruvera, start_ruvera
from tests.end_to_end.deposits import RESERVE_SIZE

SERVER_NAMES = ("north", "east", "south")
TRUSTEE_NAMES = ["anna", "ben"]
CLUSTER_SIZE = 20
OPTION_COUNT = 3
OPENING_DELAY = timedelta(seconds=25)
ELECTION_FILE = """question = "¿Instalar paneles solares? <b>Test election</b>"
options = ["Sí", "No"]
blank_option = "En blanco"
motion_option = "Sí"
tie = "pass"
quorum_percent = 20
grace_s = 30
opens_at = {opens_at}
closes_at = {closes_at}
"""


class DeviceStoppedError(Exception):
    """Ends a cast once its stored state has the requested stage."""


def create_election(directory: Path, member_count: int, port: int, closes_at: datetime) -> None:
    (directory / "public-keys").mkdir(parents=True)
    rows = [f"A{index},Muñoz {index}\n" for index in range(member_count)]
    (directory / "members.csv").write_text("member_id,name\n" + "".join(rows))
    opens_at = datetime.now(UTC).replace(microsecond=0) + OPENING_DELAY
    times = {"opens_at": opens_at.isoformat(), "closes_at": closes_at.isoformat()}
    (directory / "election.toml").write_text(ELECTION_FILE.format(**times))
    servers = [
        f'[[servers]]\nname = "{name}"\nregion = "{name}"\nhost = "127.0.0.1"\n'
        f"port = {port + index}\npeer_port = {port + 5 + index}\n"
        for index, name in enumerate(SERVER_NAMES)
    ]
    (directory / "inventory.toml").write_text(
        "".join([f'key_holders = "servers"\ntrustees = {TRUSTEE_NAMES}\n', *servers])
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


@contextmanager
def start_trustees(directory: Path) -> Iterator[None]:
    with ExitStack() as stack:
        for name in TRUSTEE_NAMES:
            log = stack.enter_context((directory / f"{name}.log").open("a"))
            stack.enter_context(
                start_ruvera(directory, f"trustee run {format_server_options(name)}", log)
            )
        yield


async def cast_ballots(
    directory: Path, manifest: Manifest, cluster_stages: list[Stage], reserve_size: int = 0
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

        credential, choice = parse_code(codes[row_index]), row_index % OPTION_COUNT
        with open_file_store(directory / "devices", manifest, credential.voter_index) as store:
            client = VoterClient(
                manifest, election_key, credential, store, on_progress=stop_if_final
            )
            with suppress(DeviceStoppedError):
                await client.cast(((choice,),))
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


def generate_closed_election(directory: Path) -> None:
    closes_at = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=45)
    create_election(directory, CLUSTER_SIZE + 5, 21410, closes_at)
    with start_servers(directory) as manifest, start_trustees(directory):
        sleep_until(manifest.opens_at_s)
        voters = asyncio.run(cast_ballots(directory, manifest, [Stage.SAVED]))
        save_receipt(directory, voters)
        sleep_until(manifest.closes_at_s + manifest.grace_s + 10)
        run_ruvera(directory, "export --election election --output record")
    write_expected_values(directory, manifest, voters)


def generate_open_election(directory: Path) -> None:
    stages = [Stage.SAVED, Stage.RELEASED, Stage.CONFIRMED, Stage.DEALT]
    member_count = len(stages) * CLUSTER_SIZE + RESERVE_SIZE
    create_election(directory, member_count, 21420, datetime(2200, 1, 1, tzinfo=UTC))
    with start_servers(directory) as manifest, start_trustees(directory):
        sleep_until(manifest.opens_at_s)
        voters = asyncio.run(cast_ballots(directory, manifest, stages, RESERVE_SIZE))
        save_receipt(directory, voters)
    write_expected_values(directory, manifest, voters)


def main() -> None:
    output_directory = Path(sys.argv[1])
    output_directory.mkdir()
    (output_directory / "translation.json").write_bytes(ENGLISH_FILE.read_bytes())
    for name, generate in (("closed", generate_closed_election), ("open", generate_open_election)):
        with tempfile.TemporaryDirectory() as directory:
            generate(Path(directory))
            shutil.make_archive(str(output_directory / f"{name}-election"), "xztar", directory)


if __name__ == "__main__":
    main()
