"""One server, mirror or trustee process on the loopback interface, and its faults."""

import asyncio
import json
import shutil
import signal
import sqlite3
import time
import zlib
from contextlib import closing

import msgspec

from ruvera.simulator.processes import kill_child, send_command, signal_child, start_child
from tests.support.elections import HOST

FRAGMENT_PREFIX = b"stored-fragment/1/"


class Server:
    """A data directory and its current process. `settings` persist through a restart."""

    def __init__(self, index, port, directory, history):
        self.index = index
        self.port = port
        self.directory = directory
        self.key_directory = directory / "keys"
        self.data_directory = directory / "data"
        self.process = None
        self.process_start_s = 0.0
        self.settings = {
            "dropped_peers": [],
            "refused_peers": [],
            "behaviors": [],
            "clock_offset_s": 0,
            "ports": {},
        }
        self._history = history

    @property
    def is_running(self):
        return self.process is not None and self.process.returncode is None

    async def start(self):
        self._record_fault("start")
        self.process_start_s = time.time()
        with (self.directory / "server.log").open("ab") as log_file:
            self.process = await start_child(*self._build_command(), log_file=log_file)

    async def kill(self):
        """Send SIGKILL. Record a failure if the process has exited by itself."""
        process, self.process = self.process, None
        if process is not None:
            self._record_fault("kill")
            if process.returncode is not None:
                failure = f"{self.directory.name} exited with status {process.returncode}"
                self._history.failures.append(failure)
            await kill_child(process)

    async def pause(self, duration_s):
        self._record_fault("pause")
        signal_child(self.process, signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        signal_child(self.process, signal.SIGCONT)
        self._record_fault("resume")

    def update_settings(self, **settings):
        self._record_fault(json.dumps(settings))
        self.settings.update(settings)
        if settings.get("behaviors"):
            self._history.malicious_servers.add(self.index)
        if self.is_running:
            send_command(self.process, json.dumps(settings))

    async def back_up_disk(self):
        """Copy the data and key directories while the process is stopped."""
        signal_child(self.process, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        for directory in (self.data_directory, self.key_directory):
            shutil.copytree(directory, directory.with_suffix(".backup"))
        signal_child(self.process, signal.SIGCONT)

    async def wipe_disk(self):
        await self.kill()
        self._record_fault("wipe")
        shutil.rmtree(self.data_directory)

    async def restore_backup(self):
        await self.kill()
        self._record_fault("restore")
        self._history.restored_servers.add(self.index)
        for directory in (self.data_directory, self.key_directory):
            shutil.rmtree(directory)
            shutil.copytree(directory.with_suffix(".backup"), directory)

    def read_log_rows(self):
        """Return the stored records, concatenated, by the rules of docs/formats.md."""
        rows = self._query_database("SELECT value FROM log ORDER BY key")
        if not rows:
            return b""
        (_, salt, _, _), *blocks = map(msgspec.msgpack.decode, rows)
        records = [record for block in blocks for record in block]
        data, offset = (self.data_directory / "tally.log").read_bytes(), 8192
        while data.startswith(salt, offset):
            end = offset + 24 + int.from_bytes(data[offset + 20 : offset + 24])
            if zlib.crc32(data[offset:end]) != int.from_bytes(data[end : end + 4]):
                break
            first_index, frame_records, _ = msgspec.msgpack.decode(data[offset + 24 : end])
            records[first_index:] = frame_records
            offset = (end + 4 + 4095) // 4096 * 4096
        return b"".join(records)

    def list_evidence_clusters(self):
        """Return the IDs of the clusters whose draft and completion are both stored."""
        prefixes = self._query_database("SELECT substr(key, 1, 34) FROM evidence")
        drafts, completions = (
            {key[:32] for key in prefixes if key.endswith(suffix)} for suffix in (b"/1", b"/2")
        )
        return drafts & completions

    def read_fragments(self):
        """Map each segment's root to the value of its fragment row."""
        rows = self._query_database("SELECT CAST(key || value AS BLOB) FROM evidence")
        rows = [
            row.removeprefix(FRAGMENT_PREFIX) for row in rows if row.startswith(FRAGMENT_PREFIX)
        ]
        return {row[:32]: row[32:] for row in rows}

    def read_closing_records(self):
        return [
            json.loads(path.read_bytes()) for path in self.key_directory.glob("election-*.json")
        ]

    def _build_command(self):
        directories = (self.directory.parent / "election", self.key_directory, self.data_directory)
        return "tests.independent.server_main", *directories, HOST, json.dumps(self.settings)

    def _query_database(self, query):
        """Return the one column of `query`. It opens a copy, since SQLite would recover the WAL."""
        if not self.data_directory.exists():
            return []
        copy = shutil.copytree(self.data_directory, self.directory / "sample")
        with closing(sqlite3.connect(copy / "tally.sqlite")) as database:
            values = [value for (value,) in database.execute(query)]
        shutil.rmtree(copy)
        return values

    def _record_fault(self, description):
        self._history.faults.append((time.time(), f"{self.directory.name}: {description}"))


class Mirror(Server):
    """`ruvera mirror`. Its key directory stays empty."""

    def __init__(self, directory, history):
        super().__init__(-1, None, directory, history)
        self.key_directory.mkdir(parents=True)

    async def wait_for_status(self, min_ledger_size=0, **expected_fields):
        """Return the first status with `expected_fields` that is written after this call."""
        path = self.data_directory / "status.json"
        path.unlink(missing_ok=True)
        while True:
            await asyncio.sleep(0.1)
            if path.exists():
                status = json.loads(path.read_bytes())
                is_expected = expected_fields.items() <= status.items()
                if is_expected and status["ledger_size"] >= min_ledger_size:
                    return status

    def _build_command(self):
        options = ("--election", self.directory.parent / "election", "--data", self.data_directory)
        return "tests.independent.mirror_main", "mirror", *options


class Trustee(Server):
    """`ruvera trustee run`."""

    def __init__(self, directory, history):
        super().__init__(-1, None, directory, history)

    def _build_command(self):
        options = ("--election", self.directory.parent / "election", "--data", self.data_directory)
        return (
            "tests.independent.mirror_main",
            "trustee",
            "run",
            *options,
            "--keys",
            self.key_directory,
        )
