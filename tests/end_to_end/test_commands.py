"""The demo, simulate, cluster and fleet commands on real processes."""

import json
import sys
import time
from collections import Counter
from contextlib import ExitStack

import pytest

from ruvera.election.manifest import load_manifest
from ruvera.server.storage import initialize_data_directory
from ruvera.simulator.processes import reserve_port
from tests.end_to_end.commands import (
    list_process_ids,
    run_ruvera,
    start_ruvera,
    wait_for_output,
    wait_until,
)

SUMMARY_FIGURES = (
    "receipt_count",
    "ballots_per_minute",
    "latency_p50_s",
    "latency_p99_s",
    "latency_max_s",
    "server_cpu_ms_per_ballot",
    "device_cpu_ms_per_ballot",
    "frames_per_ballot",
    "bytes_per_ballot",
    "server_max_rss_mb",
)


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_demo_writes_a_consistent_history_and_a_verifiable_record(tmp_path):
    output = run_ruvera(tmp_path, "demo --voters 150 --output run")
    assert list_process_ids(tmp_path) == []
    histories = read_json_lines(tmp_path / "run/history.jsonl")
    assert [history["row_index"] for history in histories] == list(range(151))
    choices = {digest: item["choice"] for item in histories for digest in item["commitments"]}
    subtotals = read_json_lines(tmp_path / "run/subtotals.jsonl")
    counts = Counter(choices[digest] for item in subtotals for digest in item["commitments"])
    assert json.loads((tmp_path / "run/results.json").read_text()) == [
        {"server": index, "counts": [counts[0], counts[1]]} for index in range(5)
    ]
    assert output.count(f"No {counts[0]}, Yes {counts[1]}") == 5
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert all(summary[name] > 0 for name in SUMMARY_FIGURES)
    assert summary["honest_connected_without_receipt_count"] == 0
    assert "The lone ballot is counted" in output
    run_ruvera(tmp_path, "verify run/record")
    assert "exists" in run_ruvera(tmp_path, "demo --output run", expected_exit_code=1)


@pytest.mark.skipif(sys.platform != "linux", reason="lists processes through /proc")
def test_sigkill_of_the_driver_leaves_no_process(tmp_path):
    run_ruvera(tmp_path, "trace --voters 30 --output trace.csv")
    (tmp_path / "faults.csv").write_text("at_s,duration_s,action,target\n0,60,pause,server:1\n")
    arguments = "simulate --servers 3 --trace trace.csv --faults faults.csv --output run"
    with start_ruvera(tmp_path, arguments) as driver:
        assert any("devices finished" in line for line in driver.stdout)
        assert len(list_process_ids(tmp_path)) >= 5
    wait_until(lambda: not list_process_ids(tmp_path))


def test_cluster_runs_in_the_background_until_stopped(tmp_path):
    run_ruvera(tmp_path, "cluster start --servers 3 --voters 12")
    try:
        assert len((tmp_path / "ruvera-cluster/codes.csv").read_text().splitlines()) == 13
        run_ruvera(tmp_path, "status --election ruvera-cluster/election")
        assert "not empty" in run_ruvera(tmp_path, "cluster start", expected_exit_code=1)
    finally:
        assert "has stopped" in run_ruvera(tmp_path, "cluster stop")
    wait_until(lambda: not list_process_ids(tmp_path))
    assert "not running" in run_ruvera(tmp_path, "cluster stop")


def test_fleet_of_two_shards_merges_to_an_exact_count(tmp_path):
    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_port("127.0.0.1")).getsockname()[1] for _ in range(6)]
        hosts = [f"127.0.0.1,{index},{ports.pop()},{ports.pop()}\n" for index in range(3)]
        (tmp_path / "hosts.csv").write_text("host,region,port,peer_port\n" + "".join(hosts))
        run_ruvera(tmp_path, "fleet prepare --hosts hosts.csv --roll-size 80 --output prepared")
        (tmp_path / "prepared/roll.bin").unlink()
        run_ruvera(tmp_path, "fleet roll --prepared prepared")
        profile = "--dropouts 0.1 --returns 0 --repeaters 0.1 --repeats 1"
        run_ruvera(tmp_path, f"trace --step 2400:2 {profile} --output trace.csv")
        times = f"--opens-at {int(time.time())} --close-s 30 --grace-s 15"
        run_ruvera(tmp_path, f"fleet stamp --prepared prepared {times} --output election")
        for index in range(3):
            options = f"--election election --keys prepared/keys/{index} --data data-{index}"
            manifest = load_manifest(tmp_path / "election")
            initialize_data_directory(tmp_path / f"data-{index}", manifest)
            log = stack.enter_context((tmp_path / f"server-{index}.log").open("w"))
            stack.enter_context(start_ruvera(tmp_path, f"server {options} --listen 127.0.0.1", log))
        roles = ["fleet observe", *(f"simulate --trace trace.csv --shard {i}/2" for i in range(2))]
        processes = [
            stack.enter_context(
                start_ruvera(tmp_path, f"{role} --election election --output reports/{index}")
            )
            for index, role in enumerate(roles)
        ]
        for process in processes:
            wait_for_output(process)
    output = run_ruvera(tmp_path, "fleet merge reports --output merged")
    assert output.count(" held: ") == 8
    assert "P2 held: no commitment repeats (the servers' files were not read)\n" in output
    summary = json.loads((tmp_path / "merged/summary.json").read_text())
    assert summary["device_count"] == len((tmp_path / "trace.csv").read_text().splitlines()) - 1
    assert summary["stored_ballot_count"] >= summary["receipt_count"] >= 60
    assert 0 < summary["peer_share"] < 1
