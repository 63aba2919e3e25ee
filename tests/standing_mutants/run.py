"""Plants each bug of `mutants.toml` in a copy of the product, and requires that its test fails.

Usage: python -m tests.standing_mutants.run [NAME ...]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import pytest

ROOT_DIRECTORY = Path(__file__).parents[2]
PACKAGE_DIRECTORY = ROOT_DIRECTORY / "src" / "ruvera"


class Mutant(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Replaces `original` in the module at `path`. `test` is a pytest node ID below `tests/`."""

    path: str
    original: str
    replacement: str
    test: str

    def build_source(self) -> str:
        """Return the mutated module, or raise ValueError unless `original` occurs exactly once."""
        source = (PACKAGE_DIRECTORY / self.path).read_text()
        if (count := source.count(self.original)) != 1:
            raise ValueError(f"{self.path} has {count} occurrences of {self.original!r}")
        return source.replace(self.original, self.replacement)


MUTANTS = msgspec.toml.decode(
    Path(__file__).with_name("mutants.toml").read_bytes(), type=dict[str, Mutant]
)


def find_failure(mutant: Mutant) -> str | None:
    """Return pytest's summary line of the first test that fails with `mutant`, if any."""
    with TemporaryDirectory() as directory:
        package_directory = shutil.copytree(PACKAGE_DIRECTORY, Path(directory, "ruvera"))
        (package_directory / mutant.path).write_text(mutant.build_source())
        process = subprocess.run(
            [sys.executable, "-m", "pytest", "-qx", "--tb=no", f"tests/{mutant.test}"],
            cwd=ROOT_DIRECTORY,
            env=os.environ | {"PYTHONPATH": directory, "COLUMNS": "300"},
            capture_output=True,
            text=True,
        )
    if process.returncode not in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
        raise RuntimeError(f"pytest could not run {mutant.test}:\n{process.stdout}{process.stderr}")
    match = re.search("^FAILED (.*)", process.stdout, re.MULTILINE)
    return match and match[1]


def main() -> int:
    """Print one line for each mutant. Return 1 if any survived."""
    parser = argparse.ArgumentParser(description="Run the test of each planted bug.")
    parser.add_argument("names", nargs="*", default=list(MUTANTS))
    parser.add_argument("--processes", type=int, default=4)
    options, survivor_count = parser.parse_args(), 0
    # A test that fails without a mutant would catch every one.
    node_ids = sorted({f"tests/{MUTANTS[name].test}" for name in options.names})
    subprocess.run(
        [sys.executable, "-m", "pytest", "-q", *node_ids], cwd=ROOT_DIRECTORY, check=True
    )
    with ThreadPoolExecutor(options.processes) as executor:
        failures = executor.map(find_failure, [MUTANTS[name] for name in options.names])
        for name, failure in zip(options.names, failures, strict=True):
            print(f"{name}: {failure or 'SURVIVED'}", flush=True)
            survivor_count += failure is None
    print(f"{survivor_count} of {len(options.names)} mutants survived")
    return int(survivor_count > 0)


if __name__ == "__main__":
    sys.exit(main())
