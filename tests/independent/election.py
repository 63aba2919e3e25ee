"""Runs one election on real processes under load, and records its History."""

import asyncio
import dataclasses
import json
import shutil
import ssl
import sys
import time
import traceback
from base64 import b64decode, b64encode
from contextlib import AsyncExitStack, suppress
from random import Random

import aiohttp
from msgspec.structs import replace

from ruvera.election.identity import save_identity
from ruvera.simulator.processes import reserve_port
from ruvera.trustee.keys import save_trustee_keys
from tests.independent.history import DiskSample, History, Response
from tests.independent.servers import Mirror, Server, Trustee
from tests.independent.voters import Voter, run_voter
from tests.support.elections import HOST, OFFICER_KEY, create_test_election

OPTION_COUNT = 3
ROLL_SIZE = 3000
DROPOUT_SHARE = 0.03
SECOND_DEVICE_SHARE = 0.02
MAX_READING_S = 8
POLL_INTERVAL_S = 0.25
REQUEST_TIMEOUT_S = 3
LEDGER_TIMEOUT_S = 10
# With more servers, each is polled less often, and their ledgers take longer to read.
FULL_RATE_SERVER_COUNT = 17
SAMPLED_DEAL_COUNT = 50
LOST_EVIDENCE_EXIT_STATUS = 3


def list_files_with_shares(history, directory):
    """Return the files under `directory` that have a sampled share, raw or in hexadecimal."""
    frames = [frame for cast in history.casts for frame in cast.frames]
    samples = sorted({frame.sample for frame in frames if frame.tag == "deal"} - {bytes(16)})
    patterns = [
        pattern
        for sample in samples[:SAMPLED_DEAL_COUNT]
        for pattern in (sample, sample.hex().encode())
    ]
    contents = ((path, path.read_bytes()) for path in directory.rglob("*") if path.is_file())
    return [str(path) for path, data in contents if any(item in data for item in patterns)]


class Election:
    """The interface of a scenario's script, whose times are seconds since `load_start_s`."""

    def __init__(self, scenario, directory, seed):
        self.scenario = scenario
        self.directory = directory
        self.rng = Random(seed)
        self.duplicate_ports = {}
        self._clock_offset_s = 0
        self._time_factor = max(1, scenario.server_count / FULL_RATE_SERVER_COUNT)
        self.load_start_s = round(time.time()) + scenario.startup_s
        self._resources = AsyncExitStack()
        self._voter_tasks, self._observer_tasks = [], []
        secrets = create_test_election(
            scenario.server_count,
            ROLL_SIZE,
            OPTION_COUNT,
            seed,
            opens_at_s=int(time.time()),
            closes_at_s=self.load_start_s + scenario.close_s,
            ports=[self._reserve_ports() for _ in range(scenario.server_count)],
            grace_s=scenario.grace_s,
            questions=scenario.questions,
        )
        if scenario.has_trustee_key:
            manifest = replace(secrets.manifest, has_trustee_key=True)
            secrets = dataclasses.replace(secrets, manifest=manifest)
        secrets.write(directory / "election")
        officer_key = {"version": 1, "officer_seed": b64encode(OFFICER_KEY.seed).decode()}
        (directory / "election-officer-key.json").write_text(json.dumps(officer_key))
        self.manifest = secrets.manifest
        self.credentials = secrets.credentials
        self.unused_credentials = list(secrets.credentials)
        self.history = History((directory / "election" / "manifest.json").read_bytes())
        self.servers = [
            Server(index, server.port, directory / server.name, self.history)
            for index, server in enumerate(self.manifest.servers)
        ]
        self.mirror = Mirror(directory / "mirror", self.history)
        for server, identity in zip(self.servers, secrets.identities, strict=True):
            save_identity(identity, server.key_directory)
            server.settings["has_every_attack"] = server.index == scenario.attacker_index
            server.settings |= scenario.server_settings
        self.trustees = [
            Trustee(directory / item.name, self.history) for item in self.manifest.trustees
        ]
        for trustee, keys in zip(self.trustees, secrets.trustee_identities, strict=True):
            save_trustee_keys(trustee.directory.name, trustee.key_directory, keys)

    async def record_history(self):
        """Run the scenario up to the verified record, and stop every process."""
        async with self._resources:
            certificates = "".join(server.certificate for server in self.manifest.servers)
            session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cadata=certificates)),
                timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S),
            )
            self._session = await self._resources.enter_async_context(session)
            self._resources.push_async_callback(self.kill_all_servers)
            for process in (self.mirror, *self.trustees):
                self._resources.push_async_callback(process.kill)
            timeout_s = self.scenario.timeout_s
            try:
                async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as self._tasks:
                    await self._run_phases()
            except TimeoutError:
                self.history.failures.append(f"unfinished after {timeout_s} s")
            except ExceptionGroup:
                self.history.failures.append(traceback.format_exc())
            final_servers = self._list_honest_servers()
            await asyncio.gather(*map(self.record_ledger, final_servers))
        self.history.closing_records = [
            (server.index, stored)
            for server in self.servers
            if server.index not in self.history.malicious_servers
            for stored in server.read_closing_records()
        ]
        self.history.fragments = {server.index: server.read_fragments() for server in final_servers}
        self.history.files_with_shares = list_files_with_shares(self.history, self.directory)
        return self.history

    def expect_condition(self, is_met, failure):
        if not is_met:
            self.history.failures.append(failure)

    async def sleep_until(self, time_s):
        await asyncio.sleep(self.load_start_s + time_s - time.time())

    def schedule_voter(self, time_s, credential=None, **fields):
        voter = Voter(credential or self.unused_credentials.pop(), **fields)

        async def run_later():
            await self.sleep_until(time_s)
            await run_voter(self, voter)

        self._voter_tasks.append(self._tasks.create_task(run_later()))

    def schedule_load(self, start_s, end_s):
        """Schedule Poisson casts, half of them on a connection that opens earlier."""
        rng, cast_s = self.rng, start_s
        while (cast_s := cast_s + rng.expovariate(self.scenario.casts_per_s)) < end_s:
            credential = self.unused_credentials.pop()
            reading_s = rng.choice([0, min(rng.uniform(0, MAX_READING_S), cast_s - start_s)])
            is_dropout = rng.random() < DROPOUT_SHARE
            tag = rng.choice(["deal", "confirm", "release"]) if is_dropout else None
            self.schedule_voter(cast_s - reading_s, credential, reading_s=reading_s, vanish_tag=tag)
            if rng.random() < SECOND_DEVICE_SHARE:
                self.schedule_voter(cast_s + rng.choice([0, 1, 10]), credential, is_entitled=False)

    def list_voter_tasks(self):
        return list(self._voter_tasks)

    def advance_clocks(self, offset_s):
        """Move the clocks of all servers, and the times of their responses."""
        self._clock_offset_s = offset_s
        for server in self.servers:
            server.update_settings(clock_offset_s=offset_s)

    def count_receipts(self):
        """Return the number of receipted ballots. A second device's receipt repeats one."""
        casts = [cast for cast in self.history.casts if cast.receipt]
        return len({(cast.voter_index, cast.receipt["entry"]["payload"]) for cast in casts})

    async def find_leader(self):
        """Return the leader and the list of the other servers."""
        while True:
            for server in self.servers:
                status = await self.fetch_json(server, "/v1/status")
                if status and status["has_quorum"] and status["leader_index"] == server.index:
                    return server, [other for other in self.servers if other is not server]
            await asyncio.sleep(POLL_INTERVAL_S)

    def drop_frames(self, senders, receivers):
        for sender in senders:
            indexes = [receiver.index for receiver in receivers]
            sender.update_settings(dropped_peers=sender.settings["dropped_peers"] + indexes)

    def partition_servers(self, first_side, second_side):
        self.drop_frames(first_side, second_side)
        self.drop_frames(second_side, first_side)

    def heal_network(self):
        for server in self.servers:
            server.update_settings(dropped_peers=[], refused_peers=[])

    async def start_servers(self, servers):
        for server in servers:
            await server.start()

    async def kill_all_servers(self):
        await asyncio.gather(*(server.kill() for server in self.servers))
        logs = [b""] * self.scenario.server_count
        for server in self.servers:
            logs[server.index] += server.read_log_rows()
        self.history.disk_samples.append(DiskSample(time.time(), logs))

    async def wipe_trustees(self):
        """Restart each trustee with an empty disk, since it would otherwise repair a rollback."""
        await asyncio.gather(*(trustee.wipe_disk() for trustee in self.trustees))
        await self.start_servers(self.trustees)

    async def start_duplicate(self, server):
        """Start and return a second process with the keys of `server` and an empty disk."""
        port, peer_port = self._reserve_ports()
        duplicate = Server(server.index, port, server.directory.with_suffix(".2"), self.history)
        shutil.copytree(server.key_directory, duplicate.key_directory)
        original_peer_port = self.manifest.servers[server.index].peer_port
        duplicate.settings["ports"] = {server.port: port, original_peer_port: peer_port}
        self.duplicate_ports[server.port] = port
        self.servers.append(duplicate)
        await self._start_observed(duplicate)
        return duplicate

    async def run_command(self, *arguments, expected_status=0, input_text=""):
        """Run `ruvera` in `directory`, and return its output."""
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "ruvera", *arguments),
            cwd=self.directory,
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output = (await process.communicate(input_text.encode()))[0].decode()
        self.expect_condition(
            process.returncode == expected_status,
            f"ruvera {arguments[0]} exited with {process.returncode}: {output}",
        )
        return output

    async def run_operator_command(self, server, *arguments):
        directories = ("--keys", server.key_directory, "--data", server.data_directory)
        await self.run_command(*arguments, "--election", "election", *directories)

    async def fetch_json(self, server, path):
        """Record the response. Return its body if the status is 200, and otherwise None."""
        process_start_s = server.process_start_s
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.get(f"https://{HOST}:{server.port}{path}") as response:
                status, body = response.status, await response.json()
            time_s = time.time() + self._clock_offset_s
            record = Response(time_s, server.index, process_start_s, path, status, body)
            self.history.responses.append(record)
            return body if status == 200 else None

    async def send_request(self, server, path, body=None):
        """Return the HTTP status and the bytes of an unrecorded response, or None twice."""
        method, url = "GET" if body is None else "POST", f"https://{HOST}:{server.port}{path}"
        with suppress(aiohttp.ClientError, OSError):
            async with self._session.request(method, url, data=body) as response:
                return response.status, await response.read()
        return None, None

    async def wait_for_json(self, server, path):
        while (body := await self.fetch_json(server, path)) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        return body

    def _reserve_ports(self):
        sockets = [self._resources.enter_context(reserve_port(HOST)) for _ in range(2)]
        return [reservation.getsockname()[1] for reservation in sockets]

    async def _start_observed(self, server):
        await server.start()
        self._observer_tasks.append(self._tasks.create_task(self._observe_server(server)))

    async def _observe_server(self, server):
        """Poll the API, and ask for the last receipt from before the start of the process."""
        while True:
            paths = ["/v1/status", "/v1/result", "/v1/checkpoint"]
            receipts = [
                (cast.ended_s, cast.voter_index)
                for cast in self.history.casts
                if cast.receipt and cast.ended_s < server.process_start_s
            ]
            if receipts:
                paths.append(f"/v1/receipts/{max(receipts)[1]}")
            for path in paths:
                await self.fetch_json(server, path)
                is_starting = time.time() < server.process_start_s + 5
                interval_s = POLL_INTERVAL_S / (10 if is_starting else 1)
                await asyncio.sleep(interval_s * self._time_factor)

    async def _run_phases(self):
        await asyncio.gather(*(self.run_operator_command(item, "init") for item in self.servers))
        for server in self.servers:
            await self._start_observed(server)
        if self.scenario.has_trustee_key:
            await asyncio.gather(*map(self._prove_backup, self.trustees))
        await self.start_servers(self.trustees)
        if self.scenario.has_mirror:
            await self.mirror.start()
            await self.mirror.wait_for_status(reachable_server_count=len(self.servers))
        for server in self.servers:
            await self.wait_for_json(server, "/v1/election-key")
        self.history.faults.append((time.time(), "every server has the election key"))
        self.history.faults.append((self.load_start_s, "load starts"))
        self.schedule_load(0, self.scenario.load_s or self.scenario.close_s)
        await self.scenario.inject_faults(self)
        await asyncio.gather(*self._voter_tasks)
        for server in self._list_honest_servers():
            await self._wait_for_outcome(server)
        for task in self._observer_tasks:
            task.cancel()
        export = ("export", "--election", "election", "--output", "record")
        if lost_count := len(self.history.destroyed_evidence):
            await self.run_command(*export, expected_status=1)
            await self.run_command(*export, "--declare-lost", str(lost_count))
        else:
            await self.run_command(*export)
        lines = (self.directory / "record" / "evidence.jsonl").read_bytes().splitlines()
        self.history.evidence = evidence = {
            bytes.fromhex(item["cluster_id"]): b64decode(item["evidence"])
            for item in map(json.loads, lines)
        }
        self.history.lost_evidence = {key for key, item in evidence.items() if not item}
        status = LOST_EVIDENCE_EXIT_STATUS if self.history.lost_evidence else 0
        self.history.verify_output = await self.run_command(
            "verify", "record", expected_status=status
        )
        await self.run_command("certificate", "record", "--output", "out")
        self.history.certificate = json.loads(
            (self.directory / "out/certificate.json").read_bytes()
        )
        if self.scenario.has_mirror:
            await self._compare_mirror_record()

    async def _prove_backup(self, trustee):
        backup = shutil.copytree(trustee.key_directory, trustee.directory / "key-backup")
        options = ("--election", "election", "--keys", trustee.key_directory, "--backup", backup)
        await self.run_command("trustee", "prove-backup", *options)

    async def _wait_for_outcome(self, server):
        if self.scenario.is_cancelled:
            while (await self.wait_for_json(server, "/v1/status"))["phase"] != "cancelled":
                await asyncio.sleep(POLL_INTERVAL_S)
        else:
            await self.wait_for_json(server, "/v1/result")

    async def _compare_mirror_record(self):
        await self.mirror.wait_for_status(has_result=True, missing_evidence_count=0, problem=None)
        await self.mirror.kill()
        options = ("--election", "election", "--data", self.mirror.data_directory)
        await self.run_command("export", *options, "--output", "mirror-record")
        await self.run_command("verify", "mirror-record")
        for name in ("result.json", "evidence.jsonl"):
            files = {(self.directory / i / name).read_bytes() for i in ("record", "mirror-record")}
            self.expect_condition(len(files) == 1, f"the mirror exports another {name}")

    def _list_honest_servers(self):
        malicious = self.history.malicious_servers
        return [item for item in self.servers if item.is_running and item.index not in malicious]

    async def record_ledger(self, server):
        rows, start = [], 0
        try:
            async with asyncio.timeout(LEDGER_TIMEOUT_S * self._time_factor):
                while start is not None:
                    page = await self.wait_for_json(server, f"/v1/ledger?start={start}&limit=1000")
                    for entry in page["entries"]:
                        rows.append((b64decode(entry["payload"]), b64decode(entry["verdict"])))
                    start = page["next_start"]
            self.history.ledgers[server.index] = rows
        except TimeoutError:
            self.history.failures.append(f"server {server.index} returned no ledger")
