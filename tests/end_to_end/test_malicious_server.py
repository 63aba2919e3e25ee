"""One malicious follower of five, on real processes. This module is also their entry point."""

import sys
from pathlib import Path

from ruvera.node.node import TallyNode
from ruvera.server import process
from ruvera.simulator import server_main
from ruvera.simulator.local_cluster import LocalCluster
from tests.end_to_end.harness import Scenario, run_scenario
from tests.end_to_end.traces import create_load
from tests.support.malicious_server import ALL_ATTACKS, Coalition, MaliciousServer, ServerAttack

MALICIOUS_INDEX = 4
# Invented clusters could reserve this small roll for the whole of its short election.
ATTACKS = set(ALL_ATTACKS) - {ServerAttack.INVENT_CLUSTERS}
VOTER_COUNT = 900


def create_malicious_node(runtime, storage, manifest, roll, identity, closing_store):
    coalition = Coalition({MALICIOUS_INDEX: identity.signing_key}, set())
    arguments = (storage, manifest, roll, identity, closing_store)
    node = MaliciousServer(runtime, coalition, lambda item: TallyNode(item, *arguments)).node
    # A malicious leader could drop receipted entries, which the simulator's checker forbids.
    node.context.replica._election.start_pre_vote = lambda is_overdue: None

    def start_attacks(_index, _entry, _verdict):
        if node.context.state.election_key is not None:
            coalition.attacks.update(ATTACKS)

    node.context.machine.subscribe(start_attacks)
    return node


def test_promises_hold_and_most_voters_get_receipts(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "server_module", "tests.end_to_end.test_malicious_server")
    result = run_scenario(Scenario(rows=create_load(VOTER_COUNT, 45), close_s=50), tmp_path)
    assert result.summary["violations"] == []
    assert sum(item.outcome == "receipt" for item in result.histories) > VOTER_COUNT / 2
    assert any("signature is invalid" in path.read_text() for path in tmp_path.rglob("*.log"))


if __name__ == "__main__":
    if Path(sys.argv[3]).name == str(MALICIOUS_INDEX):
        process.TallyNode = create_malicious_node
    server_main.main()
