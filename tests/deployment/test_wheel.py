"""The wheel holds every file of the package, and the monitoring files that it links to."""

from pathlib import Path
from zipfile import ZipFile

from hatchling.builders.wheel import WheelBuilder

ROOT = Path(__file__).parents[2]


def test_wheel_has_every_source_and_data_file(tmp_path):
    (wheel_path,) = WheelBuilder(str(ROOT)).build(directory=str(tmp_path), versions=["standard"])
    expected = {
        path.relative_to(ROOT / "src").as_posix(): path.read_bytes()
        for path in (ROOT / "src/ruvera").rglob("*")
        if not path.is_dir() and "__pycache__" not in path.parts
    }
    assert "ruvera/page/static/voter.js" in expected
    with ZipFile(wheel_path) as wheel:
        names = [name for name in wheel.namelist() if name.startswith("ruvera/")]
        assert sorted(names) == sorted(expected)
        assert [name for name in names if wheel.read(name) != expected[name]] == []
