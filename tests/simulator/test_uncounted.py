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
from tests.simulator.reports import SERVERS, USAGE, create_fleet_report, create_record

HUNG_SERVERS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K46: servers that hang are like paused ones"
)


def create_refusal(voter_index, reason):
    history = {"outcome": "vote_again", "reason": reason, "cluster_id": None, "finish_s": 271}
    return replace(create_record(voter_index, **history), ballot=None)


def is_permitted(output_directory, records, servers=None, *fault_arguments):
    shards = [build_device_report(records[index::2], [USAGE]) for index in range(2)]
    devices = merge_device_reports(shards)
    summary = write_summary(output_directory, devices, servers, [], *fault_arguments)
    return not select_unpermitted_causes(summary["uncounted_by_cause"])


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
    [(10, {}), (1, {"deposited": 9}), (0, {"deposited": 10})],
)
def test_ten_uncounted_deposits_have_no_permitted_cause(counted_count, expected_causes):
    fields = {"cast_s": 1, "deposit_s": 3, "vanished": True, "outcome": "vanished"}
    records = [create_record(index, **fields, cluster_id=None) for index in range(10)]
    devices = build_device_report(records, [], range(counted_count))
    assert count_causes(devices, None, (), None) == expected_causes
    assert devices.stay_histogram == {2000: 10}


@pytest.mark.parametrize(
    ("ballot_count", "proven_count", "ledger_count", "expected_causes"),
    [
        (0, 9, 9, {"too_few_voters": 9}),
        (0, 5, 9, {"too_few_voters": 9}),
        (0, 9, 10, {"deposited": 9, "recorded": 1}),
        (24_575, 9, 287, {"deposited": 9, "recorded": 278}),
        (200, 1, 1, {"deposited": 1}),
        (200, 0, 1, {"recorded": 1}),
        (200, 1, 0, {"deposited": 1}),
    ],
)
def test_uncounted_deposit_is_permitted_only_if_under_ten_members_voted(
    ballot_count, proven_count, ledger_count, expected_causes
):
    """K713: a run with 24,575 ballots and 287 uncounted deposits passed."""
    fields = {"cast_s": 1, "deposit_s": 3, "vanished": True, "outcome": "vanished"}
    records = [create_record(index, **fields, cluster_id=None) for index in range(proven_count)]
    servers = replace(SERVERS, ballot_count=ballot_count, uncounted_deposit_count=ledger_count)
    causes = count_causes(build_device_report(records, []), servers, (), None)
    assert causes == expected_causes
    assert bool(select_unpermitted_causes(causes)) == (ballot_count + ledger_count >= 10)
