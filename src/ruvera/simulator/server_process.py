"""Control of one server or trustee process of a local cluster."""

import asyncio
import signal
from collections.abc import Sequence
from pathlib import Path

from ruvera.errors import RuveraError
from ruvera.simulator.processes import (
    HEAL_COMMAND,
    PARTITION_COMMAND,
    kill_child,
    send_command,
    signal_child,
    start_child,
)

LOOPBACK_HOST = "127.0.0.1"
_LOG_EXCERPT_LENGTH = 1500
_CRASH_CHECK_INTERVAL_S = 0.2


class ServerProcess:
    """One process across its restarts. A pause or partition persists through a restart."""

    def __init__(
        self,
        module: str,
        election_directory: Path,
        key_directory: Path,
        data_directory: Path,
        log_path: Path,
        *further_arguments: object,
    ) -> None:
        self.key_directory = key_directory
        self.data_directory = data_directory
        self.log_path = log_path
        self._module = module
        self._arguments = (
            election_directory,
            key_directory,
            data_directory,
            LOOPBACK_HOST,
            *further_arguments,
        )
        self._process: asyncio.subprocess.Process | None = None
        self._is_paused = False
        self._is_partitioned = False

    async def start(self) -> None:
        """Start the process, unless it is running."""
        if self._process is not None:
            return
        with self.log_path.open("ab") as log_file:
            self._process = await start_child(self._module, *self._arguments, log_file=log_file)
        self.set_partitioned(self._is_partitioned)
        self.set_paused(self._is_paused)

    async def kill(self) -> None:
        """Send SIGKILL and wait for the process to exit."""
        process, self._process = self._process, None
        if process is not None:
            await kill_child(process)

    def set_paused(self, is_paused: bool) -> None:
        """Send SIGSTOP or SIGCONT."""
        self._is_paused = is_paused
        if self._process is not None:
            signal_child(self._process, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def set_partitioned(self, is_partitioned: bool) -> None:
        """Drop or restore its traffic with servers. Devices can still connect."""
        self._is_partitioned = is_partitioned
        if self._process is not None:
            send_command(self._process, PARTITION_COMMAND if is_partitioned else HEAL_COMMAND)

    def describe_crash(self) -> str | None:
        """Return the exit code and the end of the log if the process has exited by itself."""
        if self._process is None or self._process.returncode is None:
            return None
        excerpt = self.log_path.read_text(errors="replace")[-_LOG_EXCERPT_LENGTH:]
        code = self._process.returncode
        return f"{self.log_path.stem} exited with code {code}; {self.log_path}:\n{excerpt}"


async def watch_for_crashes(processes: Sequence[ServerProcess]) -> None:
    """Run until cancelled, or raise RuveraError when one of `processes` exits by itself."""
    while True:
        for process in processes:
            if description := process.describe_crash():
                raise RuveraError(description)
        await asyncio.sleep(_CRASH_CHECK_INTERVAL_S)
