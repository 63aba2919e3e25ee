"""A leader cannot block voting by keeping servers from being live."""

import pytest

from ruvera.node.lifecycle.live_list_monitor import NotLive
from tests.simulation.harness.attack_scenarios import FIRST_LEADER, ScriptedElection, falsify_rounds
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts

LIVE_LISTS = {
    "only_the_leader": lambda _: [FIRST_LEADER],
    "all_but_the_receiver": lambda receiver: sorted(set(range(5)) - {receiver}),
    "rounds_to_one_follower": lambda receiver: [FIRST_LEADER] if receiver == 0 else None,
}


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("name", LIVE_LISTS)
def test_leader_that_lets_too_few_servers_be_live_is_deposed(name, is_open):
    with ScriptedElection() as election:
        if is_open:
            election.wait_until_open()
            election.world.run_for(5)
        falsify_rounds(election, LIVE_LISTS[name])
        election.world.run_for(30)
        election.wait_until_open(30)
        wait_for_receipts(election, election.add_devices(20), timeout_s=60)
        assert election.find_leader() != FIRST_LEADER


@pytest.mark.parametrize("name", LIVE_LISTS)
def test_leader_that_lets_too_few_servers_be_live_is_deposed_on_slow_disks(name):
    with ScriptedElection() as election:
        election.wait_until_open()
        for host in election.world.hosts:
            host.extra_fsync_s = 2
        election.world.run_for(10)
        assert election.find_leader() == FIRST_LEADER
        falsify_rounds(election, LIVE_LISTS[name])
        election.wait_until(
            lambda: election.find_leader() not in (None, FIRST_LEADER), 90, "another leader"
        )


@pytest.mark.parametrize(("fsync_s", "seed"), [(2, 1), (3, 0), (3, 1), (3, 2)])
def test_first_leader_after_a_cold_start_on_slow_disks_is_not_deposed(fsync_s, seed):
    with SimulatedElection(seed, 5) as election:
        election.wait_until_open()
        for host in election.world.hosts:
            host.crash()
            host.extra_fsync_s = fsync_s
        for host in election.world.hosts:
            host.start()
        election.wait_until(lambda: election.find_leader() is not None, 30, "a leader")
        replicas = [node.context.replica for node in election.list_honest_nodes()]
        term = election.world.hosts[election.find_leader()].program.context.replica.term
        election.world.run_for(70)
        assert {(replica.term, replica.is_live) for replica in replicas} == {(term, True)}


def test_false_reports_beside_a_server_that_is_not_live_depose_nobody():
    with ScriptedElection() as election:
        election.wait_until_open()
        world, term = election.world, election.context.replica.term
        world.block_links([2], [FIRST_LEADER])
        for _ in range(60):
            world.hosts[3].runtime.broadcast(range(5), NotLive())
            world.run_for(1)
        assert {node.context.replica.term for node in election.list_honest_nodes()} == {term}


def test_leader_whose_link_cannot_carry_its_heartbeats_is_replaced():
    with SimulatedElection(0, 8) as election:
        election.wait_until_open()
        world = election.world
        host = world.hosts[election.find_leader()]
        host.uplink_bytes_per_s, host.uplink_free_s = 5000, world.now_s + 0.5
        world.run_until(lambda: election.find_leader() not in (None, host.index), 180)
        world.run_for(30)
        assert sum(node.context.replica.is_live for node in election.list_honest_nodes()) >= 7
