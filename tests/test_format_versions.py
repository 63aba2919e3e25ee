"""The version table of docs/formats.md equals the constants in the source."""

import re
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = ROOT_DIRECTORY / "src/ruvera"


def test_each_version_constant_is_documented_for_its_module():
    rows = [
        line.split(" | ") for line in (ROOT_DIRECTORY / "docs/formats.md").read_text().splitlines()
    ]
    documented = {
        (module, row[1])
        for row in rows
        if len(row) == 4
        for module in re.findall(r"`([\w/]+\.py)`", row[3])
    }
    constants = {
        (str(path.relative_to(SOURCE_DIRECTORY)), version)
        for path in SOURCE_DIRECTORY.rglob("*.py")
        if "archive" not in path.relative_to(SOURCE_DIRECTORY).parts
        for version in re.findall(r"^\w+_VERSION = (\d+)$", path.read_text(), re.MULTILINE)
    }
    assert ("election/manifest.py", "4") in constants
    assert constants - documented == set()
