"""A reason for an uncounted voter passes only if the record of the run confirms it."""

import pytest
from msgspec.structs import replace

from ruvera.simulator.fleet_report import ObserverReport, ShardReport, merge_fleet_reports
from ruvera.simulator.report import (
    InjectedFault,
    ResourceSample,
    build_device_report,
    merge_device_reports,
)
from ruvera.simulator.summary import write_summary
from ruvera.simulator.uncounted import count_causes, select_unpermitted_causes
from ruvera.simulator.workload import Shard
from tests.simulator.test_reports import SERVERS, USAGE, create_fleet_report, create_record

HUNG_SERVERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K46: servers that hang are like paused ones"
)


def create_refusal(voter_index, reason="too_few_voters", **fields):
    history = {"outcome": "vote_again", "reason": reason, "cluster_id": None, "finish_s": 271}
    return replace(create_record(voter_index, **history), ballot=None, **fields)


def create_later_receipts(voter_count):
    return [create_record(100 + index, cast_s=50, finish_s=52) for index in range(voter_count)]


def is_permitted(output_directory, records, servers=None, *fault_arguments):
    shards = [build_device_report(records[index::2], [USAGE]) for index in range(2)]
    devices = merge_device_reports(shards)
    summary = write_summary(output_directory, devices, servers, [], *fault_arguments)
    return not select_unpermitted_causes(summary["uncounted_by_cause"])


def test_ten_voters_who_waited_together_are_not_too_few(tmp_path):
    refusals = list(map(create_refusal, range(10)))
    assert is_permitted(tmp_path, refusals[:9] * 2)
    assert not is_permitted(tmp_path, refusals)


def test_ten_later_receipts_refute_too_few_voters(tmp_path):
    assert is_permitted(tmp_path, [create_refusal(0), *create_later_receipts(9)])
    assert not is_permitted(tmp_path, [create_refusal(0), *create_later_receipts(10)])
    refusal = create_refusal(0, last_exclusion_s=60)
    assert is_permitted(tmp_path, [refusal, *create_later_receipts(10)])


def test_exposed_voters_are_excused_only_without_companions(tmp_path):
    refusals = [create_refusal(index, exposure_count=1) for index in range(15)]
    assert is_permitted(tmp_path, refusals)
    records = refusals + create_later_receipts(12)
    assert not is_permitted(tmp_path, records)
    counted = [replace(create_record(index), exposure_count=1) for index in (20, 21, 22)]
    assert is_permitted(tmp_path, records + counted)


def test_exposed_needs_two_sums(tmp_path):
    assert not is_permitted(tmp_path, [create_refusal(0, "exposed")])
    assert is_permitted(tmp_path, [create_refusal(0, "exposed", exposure_count=2)])


@pytest.mark.parametrize(
    ("reason", "failed_servers", "fault_end_s", "is_expected"),
    [
        ("no_receipt", [0, 1], 290, True),
        ("closed", [0, 1], 290, False),
        ("no_receipt", [0], 290, False),
        ("no_receipt", [0, 1], 20, False),
    ],
)
def test_lost_majority_needs_a_timeout_and_faults_that_leave_no_quorum(
    tmp_path, reason, failed_servers, fault_end_s, is_expected
):
    samples = [ResourceSample(time_s, 0, 0, not 10 < time_s < 300) for time_s in range(310)]
    servers = replace(SERVERS, samples=[samples] * 5)
    faults = [InjectedFault("kill", failed_servers, 10, fault_end_s)]
    assert is_permitted(tmp_path, [create_refusal(0, reason)], servers, faults, 4) == is_expected


@pytest.mark.parametrize(
    ("silent_count", "expected_cause"),
    [
        (0, "no_receipt"),
        (1, "no_receipt"),
        (2, "lost_majority"),
        pytest.param(5, "no_receipt", marks=HUNG_SERVERS),
    ],
)
def test_merge_excuses_an_outage_only_if_the_observer_reached_no_quorum(
    tmp_path, silent_count, expected_cause
):
    samples = [ResourceSample(time_s, 0, 0, not 10 < time_s < 300) for time_s in range(310)]
    silent_samples = [sample for sample in samples if sample.is_leader]
    servers = replace(
        SERVERS,
        samples=[silent_samples] * silent_count + [samples] * (5 - silent_count),
        results=SERVERS.results[:1] * 5,
    )
    devices = build_device_report([create_refusal(0, "no_receipt")], [USAGE])
    contents = (ObserverReport(servers, 4), ShardReport(Shard(0, 1), devices, {}))
    reports = [create_fleet_report([], content) for content in contents]
    assert merge_fleet_reports(reports, tmp_path)["uncounted_by_cause"] == {expected_cause: 1}


@pytest.mark.parametrize(
    ("counted_count", "expected_causes"),
    [(10, {}), (1, {"too_few_voters": 9}), (0, {"deposited": 10})],
)
def test_ten_uncounted_deposits_have_no_permitted_cause(counted_count, expected_causes):
    fields = {"cast_s": 1, "deposit_s": 3, "vanished": True, "outcome": "vanished"}
    records = [create_record(index, **fields, cluster_id=None) for index in range(10)]
    devices = build_device_report(records, [], range(counted_count))
    assert count_causes(devices, None, (), None) == expected_causes
    assert devices.stay_histogram == {2000: 10}
