"""Summary figures, and the merge of a fleet's reports."""

from collections import Counter

import pytest
from click.exceptions import Exit
from msgspec.structs import replace

from ruvera.cli.simulation_support import exit_on_failure
from ruvera.errors import InputError
from ruvera.simulator.fleet_report import (
    FleetReport,
    ObserverReport,
    ShardReport,
    merge_fleet_reports,
)
from ruvera.simulator.history import ServerResult
from ruvera.simulator.report import (
    ResourceSample,
    build_device_report,
)
from ruvera.simulator.summary import write_summary
from ruvera.simulator.workload import Shard
from tests.simulator.reports import (
    SERVERS,
    USAGE,
    create_fleet_report,
    create_record,
)

RECORDS = [create_record(index, finish_s=1.01 + index / 100) for index in range(200)]


def create_fleet_reports(stored_records=RECORDS) -> list[FleetReport]:
    reports = [create_fleet_report(stored_records, ObserverReport(SERVERS))]
    for index in range(3):
        records = RECORDS[index::3]
        choices = Counter(record.history.choice for record in records)
        content = ShardReport(Shard(index, 3), build_device_report(records, [USAGE]), choices)
        reports.append(create_fleet_report(records, content))
    return reports


def test_merged_summary_equals_the_summary_of_all_devices(tmp_path):
    expected = write_summary(tmp_path, build_device_report(RECORDS, [USAGE] * 3), SERVERS, [])
    assert merge_fleet_reports(create_fleet_reports(), tmp_path / "merged") == expected
    assert [expected[f"latency_{name}_s"] for name in ("p50", "p99", "max")] == [1, 1.98, 2]
    assert (expected["server_cpu_ms_per_ballot"], expected["ballots_per_minute"]) == (10, 6000)


def test_latency_counts_vote_again_as_300_s_and_omits_dropouts_and_malicious_devices(tmp_path):
    records = [
        create_record(0, outcome="vote_again"),
        create_record(1, vanished=True, finish_s=900),
        create_record(2, behavior="bad_shares", finish_s=900),
    ]
    summary = write_summary(tmp_path, build_device_report(records, [USAGE]), None, [])
    assert (summary["latency_p50_s"], summary["latency_max_s"]) == (300, 300)


def test_summary_names_the_connection_mode_and_the_slow_devices_latency(tmp_path):
    summary = write_summary(tmp_path, build_device_report(RECORDS, [USAGE]), None, [])
    assert (summary["connection_mode"], summary["slow_device_latency_p99_s"]) == ("open", 0.1)
    records = [replace(RECORDS[0], is_cold=True), *RECORDS[1:]]
    summary = write_summary(tmp_path, build_device_report(records, [USAGE]), None, [])
    assert (summary["connection_mode"], summary["latency_p999_s"]) == ("mixed", 2)


def summarize_refusal(tmp_path, reason, cast_s=1, leaderless_times_s=()):
    record = create_record(
        0, outcome="closed", reason=reason, cluster_id=None, cast_s=cast_s, finish_s=cast_s + 29
    )
    samples = [
        ResourceSample(time_s, 0, 0, time_s not in leaderless_times_s) for time_s in range(99)
    ]
    devices = build_device_report([record], [USAGE])
    return write_summary(tmp_path, devices, replace(SERVERS, samples=[samples]), [])


@pytest.mark.parametrize("leaderless_times_s", [(), range(28, 33), range(40, 80)])
def test_refused_timely_voter_counts_as_300_s_and_fails_the_run(tmp_path, leaderless_times_s):
    summary = summarize_refusal(tmp_path, "closed", leaderless_times_s=leaderless_times_s)
    assert (summary["uncounted_by_cause"], summary["latency_max_s"]) == ({"closed": 1}, 300)
    with pytest.raises(Exit):
        exit_on_failure(summary)


@pytest.mark.parametrize(
    ("arguments", "expected_causes"),
    [
        (("too_few_voters",), {"too_few_voters": 1}),
        (("closed", 200), {}),
        (("no_receipt", 1, range(10, 50)), {"lost_majority": 1}),
    ],
)
def test_permitted_cause_or_late_cast_does_not_fail_the_run(tmp_path, arguments, expected_causes):
    summary = summarize_refusal(tmp_path, *arguments)
    assert summary["uncounted_by_cause"] == expected_causes
    exit_on_failure(summary)


@pytest.mark.parametrize(
    ("counts", "leader_end_s", "expected_cause"),
    [
        (None, 1, "lost_majority"),
        (None, 20, "lost_majority"),
        (None, 99, "no_receipt"),
        ([1, 1], 20, "no_receipt"),
    ],
)
def test_outage_that_never_ends_is_a_lost_majority(tmp_path, counts, leader_end_s, expected_cause):
    record = create_record(
        0, outcome="vote_again", reason="no_receipt", cluster_id=None, finish_s=30
    )
    samples = [ResourceSample(time_s, 0, 0, True) for time_s in range(leader_end_s)]
    servers = replace(SERVERS, samples=[samples], results=[ServerResult(0, counts)])
    summary = write_summary(tmp_path, build_device_report([record], [USAGE]), servers, [])
    assert summary["uncounted_by_cause"] == {expected_cause: 1}


def test_device_that_the_driver_started_after_the_grace_does_not_fail_the_run(tmp_path):
    record = create_record(0, outcome="closed", reason="closed", cluster_id=None)
    devices = build_device_report([replace(record, is_started_after_grace=True)], [USAGE])
    summary = write_summary(tmp_path, devices, SERVERS, [])
    assert summary["uncounted_by_cause"] == {"driver_late": 1}
    exit_on_failure(summary)


def test_merge_detects_one_replaced_ballot(tmp_path):
    reports = create_fleet_reports([create_record(0, commitments=["other"]), *RECORDS[1:]])
    assert merge_fleet_reports(reports, tmp_path)["broken_promises"] == ["P1", "P7"]


def test_merge_refuses_a_missing_shard(tmp_path):
    with pytest.raises(InputError, match=r"missing: \['2/3'\]"):
        merge_fleet_reports(create_fleet_reports()[:-1], tmp_path)
