"""Elections with malicious servers: seeded ones, single attacks, and removed rules."""

from functools import partial
from typing import get_args
from unittest.mock import patch

import pytest

from ruvera.consensus.replica import Replica
from ruvera.election.deposit_entries import DepositsRecorded, TrusteeEntry
from ruvera.election.entries import (
    ClusterOpened,
    ConsensusEntry,
    Entry,
    GraceStarted,
    PagePrepared,
    encode_entry,
)
from ruvera.election.segment_entries import SegmentEncoded
from ruvera.ledger.rules.admissibility import verify_admissibility
from ruvera.ledger.state import ElectionState
from ruvera.node.lobby.placement import Placement
from tests.simulation.harness import random_attacks
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    FOLLOWER,
    GRACE_S,
    create_election,
    start_steady_traffic,
)
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.planted_trust_bugs import PLANTED_TRUST_BUGS
from tests.simulation.harness.scenarios import assert_counted
from tests.simulation.harness.violations import ViolationError
from tests.support import malicious_server
from tests.support.malicious_replica import Attack
from tests.support.malicious_server import ServerAttack


def run_attack(server, *attacks):
    with create_election(server, *attacks) as election:
        election.wait_until_open(60)
        election.world.run_for(5)
        wait_for_receipts_or_deposits(election, election.add_devices(24, region=3))
        finish_election(election, timeout_s=120)


def run_split_across_close():
    """The malicious server signs for both sides of a partition, each a majority with it."""
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        heal_split = election.fork_ledger({2, 3})
        election.world.run_for(5)
        devices = election.add_devices(22, region=1) + election.add_devices(22, region=2)
        election.schedule_close(delay_s=10)
        election.world.run_for(2 * GRACE_S)
        heal_split()
        wait_for_receipts_or_deposits(election, devices)
        finish_election(election, timeout_s=120)


def run_opening_without_three_servers():
    with create_election(FOLLOWER, ServerAttack.WITHHOLD_RESULT, server_count=8) as election:
        election.world.run_until(lambda: election.world.hosts[2].program.context.replica.is_live, 1)
        election.world.isolate_servers([5, 6, 7])
        election.world.run_for(10)
        election.world.heal_partitions()
        election.wait_until_open()


def run_duplicate_process():
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        world, peers = election.world, set()
        election.duplicate_process(2, peers, world.hosts[2].disk.create_snapshot())
        world.run_for(3)
        peers.update({FIRST_LEADER, 3})
        world.run_for(10)
        assert world.duplicates[2][0].exit_errors


SCENARIOS = {
    "adopt_fetched_verdicts": (
        partial(run_attack, FIRST_LEADER, ServerAttack.FORGE_VERDICTS),
        "verdicts",
    ),
    "follow_unelected_leader": (
        partial(run_attack, FOLLOWER, ServerAttack.FORGE_AUTHORITY),
        "authority",
    ),
    "accept_f_attesters": (
        partial(run_attack, FOLLOWER, ServerAttack.FORGE_SUBTOTALS),
        "attestation",
    ),
    "commit_with_majority": (run_split_across_close, "P1"),
    "keep_censoring_leader": (partial(run_attack, FIRST_LEADER, Attack.CENSOR), "liveness"),
    "abort_without_consent": (
        partial(run_attack, FOLLOWER, ServerAttack.FORGE_TRANSITIONS),
        "censorship",
    ),
    "open_with_majority": (run_opening_without_three_servers, "opening"),
    "keep_superseded_process": (run_duplicate_process, "identity"),
}


@pytest.mark.parametrize("seed", range(12))
def test_claims_hold_under_random_attacks(seed, monkeypatch):
    def finish_and_record_counts(election, timeout_s):
        finish_election(election, timeout_s)
        counts.extend(election.get_state().counts)

    counts = []
    monkeypatch.setattr(random_attacks, "finish_election", finish_and_record_counts)
    with random_attacks.create_election(seed) as election:
        random_attacks.run_election(election)
        assert election.fault_names and sum(counts) >= random_attacks.MIN_BALLOT_COUNT
        # After the result, a run may lose the disks that hold it, but never gets another.
        assert election.get_state().counts in (tuple(counts), None)


@pytest.mark.parametrize("name", PLANTED_TRUST_BUGS)
def test_attack_succeeds_only_without_its_rule(name):
    run_scenario, promise = SCENARIOS[name]
    run_scenario()
    with PLANTED_TRUST_BUGS[name](), pytest.raises(ViolationError, match=f"^{promise}: "):
        run_scenario()


NO_CLUSTER = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K947: the first 24 members all deposit"
)


@pytest.mark.parametrize("later_count", [pytest.param(0, marks=NO_CLUSTER), 20])
@patch.multiple(malicious_server, MESSAGE_INTERVAL_S=0.02, ENTRY_INTERVAL_S=0.1)
def test_every_message_and_entry_type_is_forged(monkeypatch, later_count):
    def record_submission(replica, payload):
        genuine_payloads.add(payload)
        submit(replica, payload)

    # The forger sends its entries without this method.
    genuine_payloads, submit = set(), Replica.submit
    monkeypatch.setattr(Replica, "submit", record_submission)
    with create_election(FOLLOWER, Attack.FORGE, Attack.REPLAY) as election:
        devices = election.add_devices(24)
        election.world.run_for(20)
        wait_for_receipts_or_deposits(election, devices)
        # All of `devices` may have deposited, and only a genuine opening can be replayed.
        if later_count:
            wait_for_receipts_or_deposits(election, election.add_devices(later_count))
        attacker = election.attackers[FOLLOWER]

        def submit_false_entries(entry_types):
            """The attacker's own random choice of types can omit any of them."""
            for entry_type in sorted(entry_types, key=lambda item: item.__name__):
                attacker._submit_entry(attacker._select_false_record([entry_type]))

        counts = election.coalition.counts
        while missing_types := [x for x in get_args(Entry) if not counts[Attack.FORGE, x]]:
            submit_false_entries(missing_types)
        finish_election(election, timeout_s=300)
        forged_types = {key for attack, key in election.coalition.counts if attack is Attack.FORGE}
        forged_tags = {item.__struct_config__.tag for item in forged_types}
        assert forged_tags >= election.world.hosts[2].runtime._handlers.keys()
        assert forged_types.issuperset(get_args(Entry))

        expected_types = set(get_args(Entry)) - set(get_args(ConsensusEntry))
        # A forger lacks their signatures, so an honest leader refuses them before the ledger.
        inadmissible_types = {
            DepositsRecorded,
            PagePrepared,
            SegmentEncoded,
            *get_args(TrusteeEntry),
        }
        expected_types -= inadmissible_types

        def has_rejected_every_type():
            rejected = {type(item[1]) for item in election.ledger.entries if item[2].rejection}
            submit_false_entries(expected_types - rejected)
            return rejected >= expected_types

        accepted_types = {type(x[1]) for x in election.ledger.entries if not x[2].rejection}
        if ClusterOpened not in accepted_types:
            pytest.fail("the ledger has no opening to replay")
        # Only a replay gets a subtotal past an honest leader, and many forgeries do not decode.
        election.wait_until(has_rejected_every_type, 60, "a rejected entry of every type")
        for _, entry, _ in election.ledger.entries:
            if type(entry) in inadmissible_types:
                verify_admissibility(election.manifest, entry)
                # This holds even if `verify_admissibility` accepts a forgery.
                assert encode_entry(entry) in genuine_payloads


def test_split_after_the_result_stops_no_server_and_changes_no_result():
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20))
        finish_election(election)
        counts, hosts = election.get_state().counts, election.list_honest_hosts()
        heal_split = election.fork_ledger({2, 3})
        for host in hosts:
            host.program.context.replica.submit(encode_entry(GraceStarted(host.index)))
        election.world.run_for(10)
        heal_split()
        election.world.run_for(60)
        finish_election(election)
        assert all(host.program.context.state.counts == counts for host in hosts)


def run_steady_traffic(election, duration_s):
    """Require that one cast counts the voters of the first 20 s of `duration_s`."""
    assert_counted(election, start_steady_traffic(election, duration_s))


@pytest.mark.parametrize(
    "attack",
    [
        ServerAttack.INVENT_CLUSTERS,
        ServerAttack.DISSOLVE_CLUSTERS,
        ServerAttack.STALL_CLUSTERS,
        ServerAttack.DROP_TICKETS,
        ServerAttack.SEAT_TWICE,
    ],
)
def test_voters_are_counted_despite_a_malicious_follower(attack):
    with create_election(FOLLOWER) as election:
        election.wait_until_open()
        root = election.list_honest_nodes()[0].lobby._placement.get_root_lobby()
    with create_election(root, attack) as election:
        run_steady_traffic(election, 240)


def test_leader_that_invents_clusters_reserves_no_voter_in_another_servers_name():
    with create_election(FIRST_LEADER, ServerAttack.INVENT_CLUSTERS) as election:
        run_steady_traffic(election, 240)
        verdicts = [
            verdict
            for _, entry, verdict in election.ledger.entries
            if isinstance(entry, ClusterOpened)
            and entry.coordinator != FIRST_LEADER
            and entry.cluster_id not in election.privacy.clusters
        ]
        assert verdicts and not any(verdict.is_accepted for verdict in verdicts)


def test_leader_that_spoils_clusters_is_deposed():
    attacks, timeout_s = (ServerAttack.SEIZE_CLUSTERS, ServerAttack.DISSOLVE_CLUSTERS), 130
    with create_election(FIRST_LEADER, *attacks) as election:
        leaders = []
        election.world.schedule(timeout_s, lambda: leaders.append(election.find_leader()))
        devices = start_steady_traffic(election, 240)
        election.world.run_until(lambda: leaders, timeout_s)
        assert leaders[0] not in (None, FIRST_LEADER)
        assert_counted(election, devices)


def test_successor_finishes_the_stalled_cluster_of_a_suspended_coordinator():
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        with patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER):
            devices = election.add_devices(20)
            election.wait_until(lambda: election.get_state().open_clusters, 60, "cluster")
        with patch.object(ElectionState, "suspended_servers", frozenset({FOLLOWER})):
            wait_for_receipts(election, devices, timeout_s=20)
