"""The files that docs/architecture.md names exist."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_each_named_source_file_exists():
    names = set(re.findall(r"`([\w/]+\.py)`", (ROOT / "docs/architecture.md").read_text()))
    paths = [path.as_posix() for path in (ROOT / "src/ruvera").rglob("*.py")]
    assert len(names) > 20
    assert [name for name in names if not any(path.endswith(f"/{name}") for path in paths)] == []
