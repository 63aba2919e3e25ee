"""K521: a dropped set that no trustee released has no sum, so a later peer sum may overlap it."""

from tests.simulation.harness.scenarios import MissedConditionError, expect_missed_condition
from tests.simulation.run import run_seed


@expect_missed_condition("K850: the set is restored")
def test_member_of_an_unreleased_dropped_set_may_join_a_cluster_on_another_device():
    report = run_seed(44_000_086, scenario_name="trustees")
    assert report.failure is None and report.statistics["fault.without_trustees"]
    if report.statistics["entry.SetRestored.accepted"]:
        raise MissedConditionError("the seed restores its set")
