"""Elections without server faults, on real processes."""

import json
import time

import pytest
from msgspec.structs import replace

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.simulator.election_setup import derive_credential
from ruvera.simulator.local_cluster import LocalCluster
from tests.end_to_end.deposits import RESERVE_SIZE
from tests.end_to_end.harness import Scenario, run_scenario
from tests.end_to_end.peer_server import PeerCluster
from tests.end_to_end.traces import create_burst


@pytest.mark.parametrize("voter_count", [10, 21, 26, 51])
def test_every_voter_of_a_burst_gets_a_receipt(tmp_path, voter_count):
    result = run_scenario(Scenario(rows=create_burst(voter_count), server_count=3), tmp_path)
    assert result.list_failures() == []
    assert result.summary["receipt_count"] == voter_count


def test_nine_depositors_are_told_of_the_close_and_no_ballot_is_stored(tmp_path):
    result = run_scenario(Scenario(rows=create_burst(9), server_count=3), tmp_path)
    assert result.summary["outcomes"] == {"closed": 9}
    assert all(history.deposit_s for history in result.histories)
    assert result.summary["uncounted_by_cause"] == {"too_few_voters": 9}
    assert (result.summary["stored_ballot_count"], result.summary["violations"]) == (0, [])


def test_dropout_at_any_frame_costs_clustermates_no_second_attempt(tmp_path):
    rows = create_burst(40 + RESERVE_SIZE)
    rows[:40] = [replace(row, arrival_s=3, rtt_ms=200) for row in rows[:40]]
    rows[:8] = [replace(row, vanish_at=index / 8) for index, row in enumerate(rows[:8])]
    rows[7] = replace(rows[7], return_after_s=1)
    result = run_scenario(Scenario(rows=rows, server_count=3, cluster_class=PeerCluster), tmp_path)
    assert result.list_failures() == []
    assert [item.outcome for item in result.histories] == ["vanished"] * 7 + ["receipt"] * 45
    # A seated device's timer may seal one further ballot, for its fallback.
    assert all(len(history.commitments) <= 2 for history in result.histories)
    subtotals = map(json.loads, (tmp_path / "subtotals.jsonl").read_text().splitlines())
    counted = {digest for subtotal in subtotals for digest in subtotal["commitments"]}
    assert all(history.commitments[0] in counted for history in result.histories[7:])
    assert counted <= {history.commitments[0] for history in result.histories}


def test_double_invalid_and_late_votes_get_their_own_outcomes(tmp_path):
    rows = create_burst(22)
    rows[20] = replace(rows[20], behavior="invalid_ballot")
    rows[21] = replace(rows[21], arrival_s=8)
    rows.append(replace(rows[0], choice=1 - rows[0].choice))
    result = run_scenario(Scenario(rows=rows, server_count=3, close_s=6), tmp_path)
    expected_reasons = {"saved": 20, "already_voted": 1, "invalid_ballot": 1, "too_late": 1}
    assert result.summary["reasons"] == expected_reasons
    assert (result.summary["stored_ballot_count"], result.summary["violations"]) == (20, [])


@pytest.mark.parametrize(
    ("open_delay_s", "code_seed", "expected_reason"), [(3000, 0, "not_open"), (0, 1, "wrong_code")]
)
async def test_early_vote_and_wrong_code_get_their_own_errors(
    tmp_path, open_delay_s, code_seed, expected_reason
):
    async with LocalCluster(tmp_path, server_count=3, roll_size=10) as cluster:
        await cluster.start(time.time() + open_delay_s, time.time() + 3600)
        await cluster.wait_until_open()
        async with ApiClient(cluster.manifest) as api:
            election_key = await api.get_election_key()
        credential = derive_credential(code_seed, 0)
        client = VoterClient(cluster.manifest, election_key, credential, MemoryStateStore())
        assert (await client.cast(1)).reason == expected_reason


def test_start_is_repeated_after_a_missed_opening_time(tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.simulator.simulation.estimate_startup_s", lambda *_: 0.0)
    lines = []
    result = run_scenario(Scenario(rows=create_burst(12), server_count=3), tmp_path, lines.append)
    assert "Start-up took longer than planned." in lines
    assert result.list_failures() == []
