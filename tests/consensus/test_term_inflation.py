"""A malicious candidate cannot exclude an honest server by raising that server's term."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import PreVoteRequest, TermEcho, VoteRequest
from ruvera.consensus.terms import ECHO_DELAY_S, MAX_STEP_CYCLES
from ruvera.election.checkpoint import QuorumKind
from tests.support.replicas import start_cluster

DISTANT_TERM = 2**30


def inflate_terms(cluster, liars, victims, duration_s, is_within_limit=False):
    """Have `liars` claim a distant term, and request the votes of `victims` in high terms."""
    server_count = len(cluster.indexes)
    for _ in range(round(5 * duration_s)):
        for victim in victims:
            view_change = cluster.get_replica(victim)._view_change
            status = replace(view_change._policy.build_status(), has_leader=False)
            limit = view_change._terms.compute_vote_limit() if is_within_limit else DISTANT_TERM
            for liar in liars:
                term = limit - (limit - liar) % server_count
                for message in (
                    PreVoteRequest(7, replace(status, term=DISTANT_TERM, lock_term=0)),
                    VoteRequest(7, replace(status, term=term), QuorumKind.MEMBERS, b""),
                ):
                    cluster.deliver_message(liar, victim, message)
        cluster.world.run_for(0.2)


@pytest.mark.parametrize("is_within_limit", [False, True])
@pytest.mark.parametrize(("server_count", "victim_count"), [(5, 1), (8, 1), (9, 2)])
def test_victim_follows_the_leader_again_while_the_requests_continue(
    server_count, victim_count, is_within_limit
):
    cluster = start_cluster(server_count)
    followers = cluster.list_followers()
    liars, victims = followers[: cluster.manifest.fault_limit], followers[-victim_count:]
    cluster.world.isolate_servers(victims)
    inflate_terms(cluster, liars, victims, 60, is_within_limit)
    cluster.world.heal_partitions()
    inflate_terms(cluster, liars, victims, 30, is_within_limit)
    cluster.wait_until_converged(timeout_s=0)


@pytest.mark.parametrize("is_within_limit", [False, True])
@pytest.mark.parametrize(("server_count", "victim_count"), [(5, 1), (5, 2), (9, 1), (9, 3)])
def test_bare_quorum_of_honest_servers_commits_while_the_requests_continue(
    server_count, victim_count, is_within_limit
):
    cluster = start_cluster(server_count)
    servers, manifest = [cluster.find_leader(), *cluster.list_followers()], cluster.manifest
    cluster.crash_servers(servers[: -manifest.quorum])
    size = len(cluster.committed)
    liars, victims = servers[: manifest.fault_limit], servers[-victim_count:]
    inflate_terms(cluster, liars, victims, 15, is_within_limit)
    assert len(cluster.committed) > size


@pytest.mark.parametrize(("sender_count", "echo_count"), [(2, 0), (3, 6)])
def test_all_servers_echo_a_term_exactly_if_an_honest_one_may_have(sender_count, echo_count):
    cluster = start_cluster(9)
    echoes = cluster.record_messages(TermEcho)
    cluster.crash_servers(range(3))
    for receiver in range(3, 9):
        for sender in range(sender_count):
            cluster.deliver_message(sender, receiver, TermEcho(1000))
    assert len({sender for sender, _, _ in echoes}) == echo_count


def test_ordinary_failover_needs_no_echo():
    cluster = start_cluster(9)
    echoes = cluster.record_messages(TermEcho)
    cluster.crash_servers([cluster.find_leader()])
    cluster.world.run_for(5)
    cluster.commit_payloads()
    assert not echoes


def test_asking_each_server_in_turn_uses_up_terms_no_faster():
    cluster = start_cluster(8)
    liar, echoes = cluster.find_leader(), cluster.record_messages(TermEcho)
    start_s = cluster.world.now_s
    for victim in cluster.list_followers() * 15:
        cluster.deliver_message(liar, victim, TermEcho(DISTANT_TERM))
        inflate_terms(cluster, [liar], [victim], 0.2)
    step_count = 1 + (cluster.world.now_s - start_s) / ECHO_DELAY_S
    assert 0 < max(echo.term for _, _, echo in echoes) <= step_count * 2 * MAX_STEP_CYCLES * 8


def test_terms_have_53_bits():
    cluster, high_term = start_cluster(5), 2**53 - 1000
    for index in cluster.indexes:
        cluster.get_context(index).enter_term(high_term)
    cluster.world.run_for(20)
    cluster.commit_payloads()
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)
    context = cluster.get_context(0)
    assert context.log.get_last_term(context.log.size) == context.log.checkpoint.term > high_term
