"""`ruvera simulate` fails a run whose servers leak, although their count is right."""

import asyncio

from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.workload import TraceRow
from tests.end_to_end.harness import extend_python_path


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
