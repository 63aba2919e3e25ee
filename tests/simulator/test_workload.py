"""Parsing and generation of traces and faults."""

from collections import Counter
from random import Random
from statistics import mean, median, quantiles, variance

import pytest
from msgspec.structs import replace

from ruvera.errors import InputError
from ruvera.simulator.schedule import compute_start_times_s
from ruvera.simulator.trace_generator import TrafficProfile, generate_trace, parse_rate_step
from ruvera.simulator.workload import (
    Fault,
    TraceRow,
    parse_shard,
    read_faults,
    read_trace,
    write_rows,
)

TRACE_HEADER = "arrival_s,voter_index,region,choice,rtt_ms,vanish_at,return_after_s,behavior\n"


def generate_rows(*steps: str, **profile_fields) -> list[TraceRow]:
    profile = TrafficProfile(**profile_fields)
    return generate_trace([parse_rate_step(step) for step in steps], profile, Random(1))


def test_shards_partition_a_written_trace(tmp_path):
    rows, path = generate_rows("6000:2", dropout_share=0.5), tmp_path / "trace.csv"
    with path.open("w") as file:
        write_rows(file, TraceRow, rows)
    assert path.read_text().startswith(f"{TRACE_HEADER.strip()},reading_s,leave_after_s\n")
    shards = [read_trace(path, parse_shard(f"{index}/3")) for index in range(3)]
    assert sorted(item for shard in shards for item in shard.items()) == list(enumerate(rows))


def test_cold_trace_differs_only_in_the_reading_times():
    rows = generate_rows("60000:5")
    assert 14 < median(row.reading_s for row in rows) < 16
    assert [replace(row, reading_s=None) for row in rows] == generate_rows("60000:5", is_cold=True)


def test_slow_share_adds_round_trips_of_1_to_3_s():
    rows = generate_rows("60000:5", slow_share=0.2)
    assert 0.18 < mean(1000 <= row.rtt_ms <= 3000 for row in rows) < 0.22


def test_ballots_opened_before_voting_are_spread_over_the_lead_time():
    row = replace(generate_rows("60:1")[0], arrival_s=10)
    rows = [replace(row, reading_s=reading_s) for reading_s in (90, 80, 70, 10.5, 4, None)]
    assert compute_start_times_s(rows, lead_s=4) == [-4, -3, -2, -0.5, 6, 10]


def test_trace_accepts_spreadsheet_formatting(tmp_path):
    path = tmp_path / "trace.csv"
    path.write_text(f"\ufeff{TRACE_HEADER}\r\n.5, 7,1,1,1e2,0,0,honest\r\n", encoding="utf-8")
    assert read_trace(path) == {
        0: TraceRow(
            arrival_s=0.5,
            voter_index=7,
            region=1,
            choice=1,
            rtt_ms=100,
            vanish_at=0,
            return_after_s=0,
        )
    }


@pytest.mark.parametrize(
    "text",
    [
        "at_s;duration_s;action;target\n1.5;2;Kill;leader\n;;;\n",
        "AT_S\tDuration S\taction\ttarget\n  \n1.5\t2\tkill\tleader\n",
        "Rehearsal,,,\ncomment,at_s,duration_s,action,target,\nfirst,1.5,2,kill,leader\n",
    ],
)
def test_faults_saved_by_a_spreadsheet_give_the_same_rows(tmp_path, text):
    (tmp_path / "faults.csv").write_text(text)
    assert read_faults(tmp_path / "faults.csv", 5) == [Fault(1.5, 2, "kill", "leader")]


@pytest.mark.parametrize(
    ("data", "expected_message"),
    [
        (b"at_s,duration_s,target\n", "the header lacks action"),
        (b"Title\nat_s;duration_s;action;target\n1,200;2;kill;leader", "line 3: at_s is '1,200'"),
        (b"at_s,duration_s,action,target\n1,2,stop,leader", "expected one of kill, pause"),
        ("at_s".encode("utf-16"), "is not UTF-8"),
        pytest.param(b"x" * 100_000, "line 1 exceeds", id="long-line"),
    ],
)
def test_invalid_fault_file_names_the_cause(tmp_path, data, expected_message):
    (tmp_path / "faults.csv").write_bytes(data)
    with pytest.raises(InputError, match=expected_message):
        read_faults(tmp_path / "faults.csv", 5)


@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        ("nan,0,0,0,0,,,honest", "arrival_s"),
        ("0,1.5,0,0,0,,,honest", "voter_index"),
        ("0,99999999999,0,0,0,,,honest", "voter_index"),
        ("0,0,4,0,0,,,honest", "region"),
        ("0,0,0,129,0,,,honest", "choice"),
        ("0,0,0,1|2+,0,,,honest", "choice"),
        ("0,0,0,-1,0,,,honest", "choice"),
        ("0,0,0,0,slow,,,honest", "rtt_ms"),
        ("0,0,0,0,0,2,,honest", "vanish_at"),
        ("0,0,0,0,0,,,unknown", "behavior"),
        ("0,0,0", "expected 8 values"),
    ],
)
def test_invalid_trace_row_names_its_line_and_column(tmp_path, line, expected_message):
    (tmp_path / "trace.csv").write_text(TRACE_HEADER + line)
    with pytest.raises(InputError, match=f"line 2: .*{expected_message}"):
        read_trace(tmp_path / "trace.csv")


@pytest.mark.parametrize("target", ["server:5", "region:4", "random:0", "random:6", "all"])
def test_invalid_fault_target_is_refused(tmp_path, target):
    (tmp_path / "faults.csv").write_text(f"at_s,duration_s,action,target\n1,1,kill,{target}\n")
    with pytest.raises(InputError, match=f"target.*{target}"):
        read_faults(tmp_path / "faults.csv", server_count=5)


def test_generated_traffic_has_the_documented_distribution():
    rows = generate_rows("12000:100", repeat_share=0, malicious_share=0.01)
    assert sorted(row.voter_index for row in rows) == list(range(20_000))
    region_shares = [mean(row.region == region for row in rows) for region in range(4)]
    assert region_shares == pytest.approx([0.4, 0.3, 0.2, 0.1], abs=0.015)
    percentiles = quantiles((row.rtt_ms for row in rows), n=100)
    assert (percentiles[49], percentiles[98]) == pytest.approx((70, 500), rel=0.1)
    assert mean(row.vanish_at is not None for row in rows) == pytest.approx(0.03, abs=0.005)
    assert mean(row.behavior != "honest" for row in rows) == pytest.approx(0.01, abs=0.003)
    arrival_counts = Counter(int(row.arrival_s) for row in rows).values()
    # A Poisson process has a variance equal to its mean.
    assert variance(arrival_counts) > 5 * mean(arrival_counts)


def test_rate_steps_are_exact_and_reproducible():
    rows = generate_rows("600:10", "0:10", "1200:10", repeat_share=0)
    assert Counter(row.arrival_s // 10 for row in rows) == {0: 100, 2: 200}
    assert rows == generate_rows("600:10", "0:10", "1200:10", repeat_share=0)


def test_leavers_change_only_the_departure_times():
    rows = generate_rows("60000:2", leave_share=0.5)
    times_s = [row.leave_after_s for row in rows if row.leave_after_s is not None]
    assert 0.45 < len(times_s) / len(rows) < 0.55
    assert 3 <= min(times_s) < 4 and 55 < max(times_s) <= 60
    assert [replace(row, leave_after_s=None) for row in rows] == generate_rows("60000:2")


def test_fault_may_target_only_an_existing_trustee(tmp_path):
    path = tmp_path / "faults.csv"
    path.write_text("at_s,duration_s,action,target\n1,2,wipe,trustee:3\n")
    assert read_faults(path, 5, trustee_count=4) == [Fault(1, 2, "wipe", "trustee:3")]
    with pytest.raises(InputError, match="trustee:3 is out of range; --trustees is 3"):
        read_faults(path, 5, trustee_count=3)
