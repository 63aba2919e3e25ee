"""In a surge, stable endorsers check the entries in place of the leader."""

from collections import Counter

import pytest

from ruvera.consensus.messages import Endorsement, EndorsementRequest, PayloadPreview
from tests.consensus.support.surges import get_endorsers, run_surge
from tests.support.replicas import INADMISSIBLE_PREFIX, Server, start_cluster


def wait_until_committed(cluster, payloads):
    cluster.world.run_until(lambda: all(x in cluster.committed_indexes for x in payloads), 3)


@pytest.fixture
def cluster():
    cluster = start_cluster(25)
    assert get_endorsers(cluster) == ()
    run_surge(cluster, 1.5)
    return cluster


@pytest.fixture
def check_counts(monkeypatch):
    """By server and payload, the checks other than those of the monitor in `Server.append`."""
    counts, is_admissible, append = Counter(), Server.is_admissible, Server.append

    def count_check(server, payload):
        counts[server.index, payload] += 1
        return is_admissible(server, payload)

    def append_uncounted(server, *arguments):
        with monkeypatch.context() as context:
            context.setattr(Server, "is_admissible", is_admissible)
            return append(server, *arguments)

    monkeypatch.setattr(Server, "is_admissible", count_check)
    monkeypatch.setattr(Server, "append", append_uncounted)
    return counts


def test_only_the_same_endorsers_check_each_entry_and_mostly_before_its_round(
    cluster, check_counts
):
    endorsers, requests = get_endorsers(cluster), cluster.record_messages(EndorsementRequest)
    assert len(endorsers) == 2 * cluster.manifest.fault_limit + 1
    payloads = run_surge(cluster, 0.6)
    assert {replica.surge_endorsers for replica in cluster.list_replicas()} == {endorsers}
    wait_until_committed(cluster, payloads)
    assert {server for server, _ in check_counts} == set(endorsers)
    assert {check_counts[server, item] for server in endorsers for item in payloads} == {1}
    types = Counter(type(item) for _, _, request in requests for item in request.payloads)
    assert types[int] > types[bytes]
    cluster.world.run_for(4)
    assert {replica.surge_endorsers for replica in cluster.list_replicas()} == {()}


def test_inadmissible_entries_are_dropped_and_delay_only_one_round(cluster):
    leader = cluster.get_replica(cluster.find_leader())
    term, payloads = leader.term, []
    for index in range(12):
        leader.submit(INADMISSIBLE_PREFIX + bytes([index]))
        payloads += run_surge(cluster, 0.1)
    cluster.world.run_for(0.5)
    assert all(item in cluster.committed_indexes for item in payloads)
    assert not any(item.startswith(INADMISSIBLE_PREFIX) for item in cluster.committed_indexes)
    assert leader.term == term


def test_f_endorsements_do_not_replace_the_checks_of_the_leader(cluster, check_counts):
    leader, endorsers = cluster.find_leader(), get_endorsers(cluster)
    answering_servers = endorsers[: cluster.manifest.fault_limit]
    cluster.world.message_filters.append(
        lambda sender, _, item: not isinstance(item, Endorsement) or sender in answering_servers
    )
    payloads = run_surge(cluster, 0.1)
    wait_until_committed(cluster, payloads)
    assert {check_counts[leader, item] for item in payloads} == {1}


def test_entries_commit_although_all_previews_are_lost(cluster):
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, PayloadPreview))
    wait_until_committed(cluster, run_surge(cluster, 0.3))


def test_failed_endorsers_are_replaced_and_the_others_stay(cluster):
    endorsers = get_endorsers(cluster)
    cluster.crash_servers(endorsers[:5])
    payloads = run_surge(cluster, 1.8)
    assert len(get_endorsers(cluster)) == len(endorsers)
    assert set(get_endorsers(cluster)) & set(endorsers) == set(endorsers[5:])
    wait_until_committed(cluster, payloads)


@pytest.mark.parametrize("fault", [None, "inadmissible", "sender", "number", "reused"])
def test_endorser_signs_a_number_only_for_an_admissible_preview_of_its_leader(fault):
    cluster = start_cluster(25)
    leader, (endorser, other, *_) = cluster.find_leader(), cluster.list_followers()
    preview = PayloadPreview(
        7, (b"entry", INADMISSIBLE_PREFIX if fault == "inadmissible" else b"x")
    )
    cluster.deliver_message(other if fault == "sender" else leader, endorser, preview)
    request = EndorsementRequest(None, (7, 9 if fault == "number" else 8))
    if fault == "reused":
        cluster.deliver_message(leader, endorser, request)
    replies = cluster.record_messages(Endorsement)
    cluster.deliver_message(leader, endorser, request)
    assert len(replies) == (fault is None)


def test_new_leader_continues_the_surge_from_its_first_round(cluster, check_counts):
    previous_leader = cluster.find_leader()
    cluster.crash_servers([previous_leader])
    cluster.world.run_until(lambda: cluster.find_leader() is not None, 3, 0.002)
    leader, endorsers = cluster.find_leader(), get_endorsers(cluster)
    assert len(endorsers) == 2 * cluster.manifest.fault_limit + 1
    assert {previous_leader, leader}.isdisjoint(endorsers)
    payloads = run_surge(cluster, 0.2)
    wait_until_committed(cluster, payloads)
    assert not any(check_counts[leader, item] for item in payloads)
    cluster.world.run_for(4)
    assert get_endorsers(cluster) == ()
