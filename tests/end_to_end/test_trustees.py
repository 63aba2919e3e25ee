"""Members who never overlap deposit, leave and are counted, on real processes."""

import asyncio
import json
import signal
import time
from contextlib import ExitStack

from ruvera.client.api import ApiClient
from ruvera.simulator.monitor import retry_request
from ruvera.simulator.workload import Fault, TraceRow, write_rows
from tests.admin.server_launcher import set_clock
from tests.end_to_end.commands import run_ruvera, start_ruvera, wait_for_output
from tests.end_to_end.deposits import deposit_ballot
from tests.end_to_end.faulty_server import FaultyCluster
from tests.end_to_end.harness import extend_python_path

VOTER_COUNT = 10
VOTING_PERIOD_S = 3600
TIMEOUT_S = 180


async def wait_for_completion(status_path):
    async with asyncio.timeout(TIMEOUT_S):
        while not (status_path.exists() and json.loads(status_path.read_text())["is_complete"]):
            await asyncio.sleep(0.2)


async def test_three_trustees_count_all_deposits_after_the_close(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_clock(time.time())
    with extend_python_path(), ExitStack() as stack:
        async with FaultyCluster(tmp_path, 3, 2 * VOTER_COUNT) as cluster:
            await cluster.start(time.time(), time.time() + VOTING_PERIOD_S)
            for trustee in cluster.trustees:
                await trustee.kill()
            await cluster.wait_until_open()
            for voter_index in range(VOTER_COUNT):
                credential = cluster.get_credential(voter_index)
                await deposit_ballot(cluster.manifest, credential, int(voter_index < 7))
            assert "is deposited" in run_ruvera(
                tmp_path, "receipt --election election --voter 0", 1
            )
            set_clock(time.time() + 3 * VOTING_PERIOD_S)
            command = "trustee run --election election --keys prepared/trustee-keys/{0} --data t{0}"
            trustees = [
                stack.enter_context(start_ruvera(tmp_path, command.format(index)))
                for index in (0, 2, 3)
            ]
            await wait_for_completion(tmp_path / "t0/status.json")
            async with ApiClient(cluster.manifest) as api:
                await retry_request(api.get_result, TIMEOUT_S, 0.2)
                assert all([await api.get_receipt(index) for index in range(VOTER_COUNT)])
            run_ruvera(tmp_path, "export --election election --output record")
            trustees[0].send_signal(signal.SIGTERM)
            assert "Complete: the election is closed with 10 ballots" in wait_for_output(
                trustees[0]
            )
    assert f"{VOTER_COUNT} ballots" in run_ruvera(tmp_path, "verify record")
    run_ruvera(tmp_path, "keys prove-result --record record --output proof.json")
    run_ruvera(tmp_path, "trustee erase-keys --keys prepared/trustee-keys/0 --proof proof.json")
    remaining_names = {path.name for path in tmp_path.glob("prepared/trustee-keys/0/*")}
    [marker_path] = tmp_path.glob("prepared/trustee-keys/0/initialized-*")
    assert marker_path.read_bytes() == b""
    assert remaining_names == {"public-keys.json", "roll-digest", marker_path.name}


def test_simulation_counts_members_who_leave_while_trustees_fail(tmp_path):
    rows = [
        TraceRow(
            arrival_s=index / 2,
            voter_index=index,
            region=0,
            choice=index % 3,
            rtt_ms=50,
            leave_after_s=10,
        )
        for index in range(VOTER_COUNT + 1)
    ]
    faults = [
        Fault(2, 1, "wipe", "trustee:0"),
        Fault(4, 1, "rollback", "trustee:1"),
        Fault(1, 6, "partition", "trustee:2"),
        Fault(1, 2, "pause", "trustee:3"),
        Fault(4, 2, "kill", "trustee:3"),
    ]
    for name, row_type, items in ("trace", TraceRow, rows), ("faults", Fault, faults):
        with (tmp_path / f"{name}.csv").open("w") as file:
            write_rows(file, row_type, items)
    run_ruvera(
        tmp_path,
        "simulate --servers 3 --trustees 4 --trace trace.csv --faults faults.csv --roll-size 30 "
        "--close-s 8 --grace-s 10 --output run",
    )
    histories, (subtotal,) = (
        list(map(json.loads, (tmp_path / f"run/{name}.jsonl").read_text().splitlines()))
        for name in ("history", "subtotals")
    )
    assert all(item["vanished"] and item["deposit_s"] > item["cast_s"] for item in histories)
    assert (subtotal["kind"], len(subtotal["voter_indexes"])) == ("set", len(rows))
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert summary["peer_share"] == 0 and summary["stay_p99_s"] > 0
    assert sorted(item["trustees"] for item in summary["faults"]) == [[0], [1], [2], [3], [3]]
