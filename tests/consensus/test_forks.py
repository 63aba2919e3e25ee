"""A malicious leader cannot fork the ledger, and cannot make an honest server halt."""

from itertools import product

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import ForkError
from ruvera.consensus.safety import Prefix, build_statement
from ruvera.consensus.store import LedgerStore
from ruvera.election.checkpoint import QuorumKind
from ruvera.election.entries import TermStarted, encode_entry
from tests.consensus.support.faults import use_small_limits
from tests.consensus.support.forks import list_commit_proofs, lock_one_follower
from tests.consensus.support.messages import build_round, build_view
from tests.support.malicious_replica import sign_statement
from tests.support.replicas import start_cluster, start_cluster_with_malicious_leader


@use_small_limits()
@pytest.mark.parametrize("deceived_count", [1, 2, 3])
@pytest.mark.parametrize("server_count", [5, 6, 9])
def test_at_most_one_of_two_branches_commits(server_count, deceived_count):
    cluster = start_cluster_with_malicious_leader(server_count)
    cluster.commit_payloads(40)
    cluster.world.run_for(1)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    deceived_servers = followers[: server_count // 2 + deceived_count - 2]
    cluster.hosts[leader].program.runtime.equivocate(deceived_servers, b"branch")
    cluster.world.run_for(0.7)
    cluster.crash_servers([leader])
    cluster.wait_until_honest_servers_agree(timeout_s=30)
    cluster.commit_payloads()
    assert not {b"branch", b"not branch"} <= set(cluster.committed_indexes)


def test_certificate_without_a_quorum_commits_nothing_and_deposes_its_leader():
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    context, log = cluster.get_context(leader), cluster.get_context(victim).log
    cluster.deliver_message(leader, victim, build_round(context, payloads=(b"unreplicated",)))
    prefix = Prefix(log.size, log.get_root(log.size))
    prepared = build_statement(context.safety.view, prefix, log.checkpoint, log)
    certificate = sign_statement(
        context, build_statement(context.safety.view, prefix, prepared, log), {}
    )
    fields = {"previous_size": prefix.size, "previous_root": prefix.root}
    cluster.deliver_message(leader, victim, build_round(context, certificate=certificate, **fields))
    assert cluster.get_replica(victim).committed_size == len(cluster.committed)
    assert cluster.get_replica(victim).leader_index is None


def test_leader_that_contradicts_its_own_round_is_not_followed():
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    for payload in (b"first", b"second"):
        append = build_round(cluster.get_context(leader), payloads=(payload,))
        cluster.deliver_message(leader, victim, append)
    assert cluster.hosts[victim].program.entries[-1][0] == b"first"
    assert cluster.get_replica(victim).leader_index is None


@use_small_limits()
@pytest.mark.parametrize("is_restarted", [False, True])
def test_server_keeps_the_entries_of_its_lock_when_a_leader_replaces_them(is_restarted):
    """Otherwise nobody could ever lead with its vote, which the quorum needs here."""
    cluster = start_cluster(5)
    old_leader, (holder, liar, *others) = cluster.find_leader(), cluster.list_followers()
    lock_one_follower(cluster, holder)
    term = 50 + liar
    view = build_view(cluster, liar, term, QuorumKind.MEMBERS, [old_leader, liar, *others])
    append = build_round(
        cluster.get_context(liar),
        term=term,
        view=view,
        previous_size=view.base.size,
        previous_root=view.base.root,
        payloads=(encode_entry(TermStarted(term, liar)),),
    )
    for server in (holder, *others):
        cluster.deliver_message(liar, server, append)
        assert b"locked" not in cluster.hosts[server].program.accepted
    cluster.world.run_for(0.05)
    if is_restarted:
        cluster.restart_servers([holder])
    cluster.world.run_until(lambda: b"locked" in cluster.committed_indexes, timeout_s=30)
    cluster.wait_until_converged()
    assert LedgerStore(cluster.hosts[holder].disk).read_lock().replaced_records == ()


def test_new_leader_submits_its_unprepared_entries_again():
    cluster = start_cluster(5)
    leader = cluster.find_leader()
    cluster.world.block_links(cluster.list_followers(), [leader])
    cluster.get_replica(leader).submit(b"unprepared")
    cluster.world.run_for(0.1)
    cluster.crash_servers([leader])
    cluster.world.run_until(lambda: b"unprepared" in cluster.committed_indexes, timeout_s=3)


def test_only_a_valid_and_contradicting_commit_of_a_later_term_halts_a_server():
    cluster, other_cluster = start_cluster(5), start_cluster(5, seed=1)
    victim = cluster.list_followers()[0]
    peers = cluster.get_context(victim).peers
    cluster.world.isolate_servers([victim])
    cluster.get_context(cluster.find_leader()).enter_term(20)
    cluster.world.run_for(5)
    own_log, other_log = (
        cluster.get_context(cluster.find_leader()).log,
        other_cluster.get_context(0).log,
    )
    assert own_log.checkpoint.term > cluster.get_replica(victim).checkpoint.term
    for log, checkpoint in [
        (own_log, own_log.checkpoint),
        (other_log, other_log.checkpoint),
        (other_log, replace(other_log.checkpoint, term=99)),
    ]:
        for proof, sender in product(list_commit_proofs(log, checkpoint), peers):
            cluster.deliver_message(sender, victim, proof)
    other_cluster.restart_servers(other_cluster.indexes)
    other_cluster.wait_until_converged()
    other_log = other_cluster.get_context(0).log
    proof = list_commit_proofs(other_log, other_log.checkpoint)[2]
    for sender in peers[1:] * 2:
        cluster.deliver_message(sender, victim, proof)
    with pytest.raises(ForkError):
        cluster.deliver_message(peers[0], victim, proof)
