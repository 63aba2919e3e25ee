"""The output directory and progress messages of a run."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

FLEET_REPORT_FILE = "report.json.gz"
_OUTPUT_NAMES = (
    "history.jsonl",
    "subtotals.jsonl",
    "results.json",
    "summary.json",
    "latency_series.csv",
    "record",
    FLEET_REPORT_FILE,
)
_PROGRESS_INTERVAL_S = 2
_MAX_SILENCE_S = 20


def create_output_directory(output_directory: Path) -> None:
    """Create `output_directory`, or raise InputError if it holds the output of another run."""
    output_directory.mkdir(parents=True, exist_ok=True)
    for name in _OUTPUT_NAMES:
        if (output_directory / name).exists():
            raise InputError(f"{output_directory / name} exists; choose another output directory")


@dataclass(frozen=True, slots=True)
class ProgressLog:
    """Prints messages with the time since the opening of `manifest`."""

    manifest: Manifest
    print_line: Callable[[str], None]

    def print_event(self, message: str) -> None:
        """Print one message."""
        self.print_line(f"{time.time() - self.manifest.opens_at_s:6.1f} s  {message}")

    async def print_periodically(self, describe_progress: Callable[[], str]) -> None:
        """Print the progress whenever it has changed, until cancelled."""
        await asyncio.sleep(self.manifest.opens_at_s - time.time())
        previous_message, previous_s = "", 0.0
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            message = f"{describe_progress()}; voting is {self._describe_period()}"
            if message != previous_message or time.time() - previous_s >= _MAX_SILENCE_S:
                self.print_event(message)
                previous_message, previous_s = message, time.time()

    def _describe_period(self) -> str:
        after_close_s = time.time() - self.manifest.closes_at_s
        if after_close_s < 0:
            return "open"
        return "in its grace" if after_close_s < self.manifest.grace_s else "closed"
