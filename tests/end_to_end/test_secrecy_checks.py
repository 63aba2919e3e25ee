"""`ruvera simulate` fails a run whose servers leak, although their count is right."""

import asyncio
from base64 import b64encode

import pytest
from msgspec.structs import replace

from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.secrecy_checks import check_share_storage
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.workload import TraceRow
from tests.end_to_end.harness import extend_python_path
from tests.simulator.reports import create_record


def test_logged_shares_and_an_early_decryption_share_fail_the_run(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "server_module", "tests.end_to_end.leaking_server")
    rows = {
        index: TraceRow(arrival_s=0, voter_index=index, region=0, choice=index % 2, rtt_ms=10)
        for index in range(32)
    }
    options = SimulationOptions(server_count=1, rows=rows, output_directory=tmp_path / "run")
    with extend_python_path():
        result = asyncio.run(Simulation(options, print).run())
    assert result.summary["broken_promises"] == ["P2", "P5"]


@pytest.mark.parametrize(
    "encode_share",
    [
        bytes,
        pytest.param(
            b64encode,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="K46: only two encodings in files are found",
            ),
        ),
    ],
)
def test_stored_share_is_found(tmp_path, encode_share):
    records = [replace(create_record(0), share_sample=bytes(range(1, 17)))]
    (tmp_path / "data").write_bytes(b"row" + encode_share(records[0].share_sample))
    assert [item.promise for item in check_share_storage(records, tmp_path)] == ["P2"]
