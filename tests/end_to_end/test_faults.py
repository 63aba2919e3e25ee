"""Short forms of the scenarios in benchmarks/fault_scenarios.py."""

import pytest
from msgspec.structs import replace

from ruvera.simulator.workload import Fault
from tests.end_to_end.harness import Scenario, run_scenario
from tests.end_to_end.traces import create_burst, create_load, create_repeats

MALICIOUS_ROWS = [
    replace(row, voter_index=300 + row.voter_index, behavior=behavior)
    for row, behavior in zip(
        create_burst(3), ["invalid_ballot", "bad_shares", "bad_partial_sum"], strict=True
    )
]

SCENARIOS = {
    "leader-faults": Scenario(
        rows=create_load(300, 15),
        faults=[
            Fault(2, 2, "kill", "leader"),
            Fault(6, 3, "pause", "leader"),
            Fault(10, 3, "partition", "region:0"),
        ],
        close_s=22,
    ),
    "disk-loss-and-cold-start": Scenario(
        rows=create_load(300, 18),
        faults=[
            Fault(4, 0, "wipe", "server:1"),
            Fault(4, 0, "rollback", "server:2"),
            Fault(11, 0, "kill", "random:5"),
        ],
        close_s=28,
    ),
    "leader-killed-across-close": Scenario(
        rows=create_load(100, 4), faults=[Fault(9.5, 4, "kill", "leader")], close_s=10
    ),
    "thirty-voters-lose-their-coordinator": Scenario(
        rows=create_burst(30),
        faults=[Fault(0, 5, "kill", "leader")],
        coordinator_step="certificate-sent",
    ),
    "hostile-devices": Scenario(
        rows=create_load(300, 8, dropout_share=0.1) + MALICIOUS_ROWS + create_repeats(303, 100, 4)
    ),
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_promises_hold_and_honest_voters_get_receipts(tmp_path, name):
    result = run_scenario(SCENARIOS[name], tmp_path)
    assert result.list_failures() == []
    assert len(result.summary["faults"]) == len(SCENARIOS[name].faults)
