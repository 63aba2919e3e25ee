"""What one malicious server can cause with votes, terms, rounds and acknowledgements."""

from math import inf

import pytest
from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import compute_vote_digest, sign_leader_message
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    ElectionKind,
    VoteReply,
    VoteRequest,
)
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.consensus.vetoes import UNPROVED_VETO_TIMEOUT_S
from ruvera.election.checkpoint import ServerSignature, pack_signatures
from ruvera.election.entries import TermStarted, encode_entry
from tests.support.malicious_replica import Attack, sign_checkpoint
from tests.support.replicas import ReplicaCluster, start_cluster


def build_round(context, **fields):
    """Return a heartbeat with `fields` changed, signed with the key of `context`."""
    log = context.log
    append = Append(
        context.term, 1e6, log.size, log.get_root(log.size), (), log.size, context.live_servers, ()
    )
    return sign_leader_message(context.manifest, context.signing_key, replace(append, **fields))


def build_authority(cluster, term, kind, voters):
    digest = compute_vote_digest(cluster.manifest, term, kind)
    signatures = [ServerSignature(i, cluster.signing_keys[i].sign(digest)) for i in voters]
    return messages.Authority(kind, pack_signatures(signatures))


def request_vote(cluster, candidate, voter, kind=ElectionKind.MEMBERS, **fields):
    """Return whether `voter` grants a request in which the candidate's status has `fields`."""
    status = cluster.get_replica(voter)._election._voter.build_status()
    term = status.term + 1 + (candidate - status.term - 1) % len(cluster.indexes)
    replies = cluster.record_messages(VoteReply)
    request = VoteRequest(7, replace(status, **{"term": term, **fields}), kind, b"")
    cluster.deliver_message(candidate, voter, request)
    cluster.world.run_for(0.02)
    return any(reply.request_id == 7 for _, _, reply in replies)


def isolate_follower(cluster):
    """Return a leaderless member, and another follower."""
    voter, candidate, *_ = cluster.list_followers()
    cluster.world.isolate_servers([voter])
    cluster.world.run_for(2)
    return voter, candidate


@pytest.mark.parametrize(
    ("signed_term_offset", "kind", "voter_count", "is_followed"),
    [
        (0, None, 0, False),
        (0, ElectionKind.MEMBERS, 4, False),
        (8, ElectionKind.MEMBERS, 5, False),
        (0, ElectionKind.COLD_START, 5, False),
        (0, ElectionKind.MEMBERS, 5, True),
        (0, ElectionKind.COLD_START, 6, True),
    ],
)
def test_leader_is_followed_only_with_a_quorum_of_votes_for_its_term(
    signed_term_offset, kind, voter_count, is_followed
):
    cluster = start_cluster(8)
    liar, victim, *_ = cluster.list_followers()
    term = 80 + liar
    authority = None
    if kind is not None:
        authority = build_authority(cluster, term + signed_term_offset, kind, range(voter_count))
    append = build_round(cluster.get_context(liar), term=term, authority=authority)
    cluster.deliver_message(liar, victim, append)
    assert (cluster.get_replica(victim).term == term) == is_followed
    assert (cluster.get_replica(victim).leader_index == liar) == is_followed


@pytest.mark.parametrize("is_relayed", [False, True])
def test_follower_cannot_send_a_round_in_the_name_of_the_leader(is_relayed):
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    message = build_round(cluster.get_context(liar), payloads=(b"forged",))
    if is_relayed:
        message = messages.RelayRequest(messages.RelayGroup(victim, (victim,), 1), (), message)
    cluster.deliver_message(liar, victim, message)
    cluster.world.run_for(0.01)
    assert b"forged" not in cluster.hosts[victim].program.accepted


def test_follower_cannot_announce_a_checkpoint_in_the_name_of_the_leader():
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    commit = sign_checkpoint(cluster.get_context(liar), 1, bytes(32), {})
    cluster.deliver_message(liar, victim, commit)
    assert cluster.get_replica(victim).is_live


def test_replayed_heartbeat_does_not_keep_a_failed_leader_alive():
    cluster = start_cluster(5)
    rounds, followers = cluster.record_messages(Append), cluster.list_followers()
    cluster.world.run_for(1)
    cluster.crash_servers([cluster.find_leader()])
    heartbeat = rounds[-1][2]
    for _ in range(15):
        cluster.hosts[followers[0]].runtime.broadcast(followers, heartbeat)
        cluster.world.run_for(0.2)
    assert cluster.find_leader() is not None


def test_restarted_server_does_not_follow_a_replayed_term():
    cluster = ReplicaCluster(5)
    rounds = cluster.record_messages(Append)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    liar, victim, *_ = cluster.list_followers()
    cluster.world.isolate_servers([victim])
    cluster.restart_servers([victim])
    cluster.world.run_for(0.1)
    assert rounds[0][2].authority is not None
    cluster.deliver_message(liar, victim, rounds[0][2])
    assert cluster.get_replica(victim).leader_index is None


@pytest.mark.parametrize(
    "fields",
    [
        {"live_servers": (0, 1, 5)},
        {"live_servers": (1, 1, 1)},
        {"lagging_servers": (2, 1)},
        {"payloads": (b"entry", *[bytes(MAX_PAYLOAD_BYTES)] * 4)},
        {"payloads": (b"entry",) * 20_000},
        {"payloads": (b"entry", encode_entry(TermStarted(2**30, 0)))},
    ],
    ids=["unknown", "repeated", "unsorted", "bytes", "entries", "later_term"],
)
def test_malformed_round_of_the_leader_is_dropped(fields):
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    append = build_round(cluster.get_context(leader), **{"payloads": (b"entry",), **fields})
    cluster.deliver_message(leader, victim, append)
    assert b"entry" not in cluster.hosts[victim].program.accepted


def test_log_without_an_entry_of_the_current_term_is_not_signed():
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    term, batches = 50 + liar, cluster.record_messages(AcknowledgementBatch)
    authority = build_authority(cluster, term, ElectionKind.MEMBERS, range(3))
    append = build_round(
        cluster.get_context(liar), term=term, authority=authority, committed_size=0
    )
    cluster.deliver_message(liar, victim, append)
    cluster.world.run_for(0.01)
    assert [b.items[0].signature for _, receiver, b in batches if receiver == liar] == [None]


@pytest.mark.parametrize("servers", [(0, 5), (0, 2, 2), (2, 3)])
def test_relay_refuses_invalid_groups(servers):
    cluster = start_cluster(5)
    leader, rounds = cluster.find_leader(), cluster.record_messages(Append)
    append = build_round(cluster.get_context(leader))
    request = messages.RelayRequest(messages.RelayGroup(0, servers, 1), (), append)
    cluster.deliver_message(leader, 0, request)
    assert rounds == []


def record_acknowledgement(cluster, server):
    batches = cluster.record_messages(AcknowledgementBatch)
    cluster.world.run_for(0.3)
    return next(batch for sender, _, batch in batches if sender == server)


def test_forged_acknowledgement_does_not_evict_its_alleged_signer():
    cluster = start_cluster(5)
    leader, (liar, victim, *_) = cluster.find_leader(), cluster.list_followers()
    batch = record_acknowledgement(cluster, victim)
    cluster.get_replica(leader).submit(b"entry")
    cluster.world.run_for(0.0001)
    item = replace(batch.items[0], size=batch.items[0].size + 1, signature=bytes(64))
    cluster.deliver_message(liar, leader, replace(batch, items=(item,)))
    cluster.world.run_for(3)
    assert cluster.get_replica(victim).is_live


def test_acknowledgement_from_the_future_does_not_make_its_sender_the_only_relay():
    cluster = start_cluster(25)
    leader, liar = cluster.find_leader(), cluster.list_followers()[0]
    context = cluster.get_context(liar)
    context.acknowledge_append(leader, build_round(context, sent_at_s=inf))
    requests = cluster.record_messages(messages.RelayRequest)
    cluster.world.run_for(5)
    assert len({receiver for _, receiver, item in requests[20:] if liar in item.group.servers}) > 1


@pytest.mark.parametrize(
    ("is_own", "payloads"),
    [
        (False, (b"x",)),
        (True, (b"x",) * 17),
        (True, (bytes(9000),)),
        (True, (encode_entry(TermStarted(1, 1)),)),
    ],
    ids=["other_server", "count", "size", "reserved"],
)
def test_relay_forwards_only_a_valid_acknowledgement_of_its_sender(is_own, payloads):
    cluster = start_cluster(5)
    liar, relay, other, _ = cluster.list_followers()
    batch = record_acknowledgement(cluster, liar if is_own else other)
    batches = cluster.record_messages(AcknowledgementBatch)
    cluster.deliver_message(liar, relay, replace(batch, payloads=payloads))
    cluster.world.run_for(1)
    assert not any(item.payloads for _, _, item in batches)


def test_vote_leaves_only_after_its_term_is_durable():
    cluster = start_cluster(5)
    voter, candidate = isolate_follower(cluster)
    replies = cluster.record_messages(VoteReply)
    cluster.hosts[voter].extra_fsync_s = 0.5
    assert not request_vote(cluster, candidate, voter)
    cluster.world.run_for(0.5)
    assert [reply.request_id for _, _, reply in replies] == [7]


def test_vote_is_refused_unless_every_condition_holds():
    cluster = start_cluster(5)
    voter, candidate = isolate_follower(cluster)
    assert not request_vote(cluster, voter, candidate)  # This one has a leader.
    assert not request_vote(cluster, candidate, voter, size=1)
    assert not request_vote(cluster, candidate, voter, term=50 + candidate + 1)
    assert not request_vote(cluster, candidate, voter, ElectionKind.RECOVERY)
    assert request_vote(cluster, candidate, voter)
    assert not request_vote(cluster, candidate, voter, term=cluster.get_replica(voter).term)
    cluster.restart_servers([voter])
    cluster.world.run_for(0.1)
    assert not request_vote(cluster, candidate, voter)
    assert request_vote(cluster, candidate, voter, ElectionKind.COLD_START)


def test_voter_in_a_cold_start_does_not_acknowledge_a_leader_elected_by_fewer_votes():
    cluster = start_cluster(5)
    voter, liar = isolate_follower(cluster)
    cluster.restart_servers([voter])
    cluster.world.run_for(0.1)
    assert request_vote(cluster, liar, voter, ElectionKind.COLD_START)
    term = cluster.get_replica(voter).term
    authority = build_authority(cluster, term, ElectionKind.MEMBERS, range(3))
    append = build_round(cluster.get_context(liar), term=term, authority=authority)
    cluster.deliver_message(liar, voter, append)
    assert not cluster.get_context(voter).may_acknowledge


@pytest.mark.parametrize("vote", [None, messages.Vote(bytes(64), None, None)])
def test_vote_without_a_valid_signature_is_not_counted(vote):
    cluster = start_cluster(3)
    cluster.rewrite_messages(VoteReply, lambda _, reply: replace(reply, vote=reply.vote and vote))
    cluster.crash_servers([cluster.find_leader()])
    rounds = cluster.record_messages(Append)
    cluster.world.run_for(10)
    assert rounds == []


def test_one_candidate_cannot_inflate_the_term_or_collect_votes_without_limit():
    cluster = start_cluster(5)
    voter, liar = isolate_follower(cluster)
    for _ in range(100):
        assert not request_vote(cluster, liar, voter, term=5 * 400_000_000 + liar)
    assert 0 < cluster.get_replica(voter).term < 1000


def test_server_in_a_much_later_term_can_follow_the_leader_again():
    cluster = start_cluster(5)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    cluster.get_context(follower).observe_term(200 + follower)
    cluster.world.run_for(5)
    cluster.wait_until_converged(timeout_s=0)
    assert cluster.find_leader() == leader


def test_claims_of_a_later_term_cause_ever_fewer_elections():
    cluster = start_cluster(5)
    leader, liar = cluster.find_leader(), cluster.list_followers()[0]
    for _ in range(600):
        cluster.deliver_message(liar, leader, AcknowledgementBatch(2**31 - 1, ()))
        cluster.world.run_for(0.1)
    assert len({checkpoint.term for checkpoint in cluster.checkpoints}) <= 7
    assert cluster.find_leader() == leader and cluster.get_replica(leader).term < 1000


def test_claims_of_several_servers_do_not_exhaust_the_votes_for_the_leader():
    cluster = start_cluster(21)
    leader, liars = cluster.find_leader(), cluster.list_followers()[:4]
    for liar in liars * 25:
        cluster.deliver_message(liar, leader, AcknowledgementBatch(2**31 - 1, ()))
        cluster.world.run_for(0.3)
        assert cluster.find_leader() == leader


def build_superior_pre_vote(cluster, server):
    status = cluster.get_replica(server)._election._voter.build_status()
    return messages.PreVoteRequest(1, replace(status, last_term=2**30))


def test_incessant_candidate_that_never_leads_does_not_prevent_an_election():
    cluster = start_cluster(5)
    liar, *honest_servers = cluster.list_followers()
    cluster.crash_servers([cluster.find_leader(), liar])
    size = len(cluster.committed)

    def request_votes():
        for voter in honest_servers:
            cluster.deliver_message(liar, voter, build_superior_pre_vote(cluster, voter))
            request_vote(cluster, liar, voter, last_term=2**30)
        return len(cluster.committed) > size

    cluster.world.run_until(request_votes, timeout_s=20)


def test_candidate_gives_up_its_campaign_for_another_only_once():
    cluster = start_cluster(5)
    liar, candidate, *_ = cluster.list_followers()
    cluster.crash_servers([cluster.find_leader(), liar])

    def interrupt_campaign(sender, receiver, message):
        if not isinstance(message, messages.PreVoteRequest):
            return True
        request = build_superior_pre_vote(cluster, sender)
        cluster.world.schedule(0.0001, cluster.deliver_message, liar, sender, request)
        return sender == candidate

    cluster.world.message_filters.append(interrupt_campaign)
    cluster.world.run_until(lambda: cluster.find_leader() == candidate, timeout_s=20)


@pytest.mark.parametrize(("liar_count", "is_resumed"), [(1, True), (2, False)])
def test_unproved_vetoes_of_at_most_f_servers_expire(liar_count, is_resumed):
    cluster = ReplicaCluster(8)
    cluster.attacks = {index: {Attack.USURP} for index in range(liar_count)}
    cluster.world.message_filters.append(
        lambda sender, _, message: sender >= liar_count or isinstance(message, VoteReply)
    )
    cluster.start_servers(cluster.indexes)
    forged = replace(sign_checkpoint(cluster.get_context(0), 9, bytes(32), {}).checkpoint, term=9)
    cluster.rewrite_messages(VoteReply, lambda _, reply: replace(reply, checkpoint=forged))
    cluster.world.run_for(UNPROVED_VETO_TIMEOUT_S)
    assert not cluster.committed
    cluster.world.run_for(30)
    assert bool(cluster.committed) == is_resumed


def test_checkpoint_that_the_candidate_holds_proves_no_veto():
    cluster = start_cluster(8)
    checkpoint = cluster.get_replica(0).checkpoint
    cluster.attacks = {0: {Attack.USURP}}
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != 0 or isinstance(message, VoteReply)
    )
    cluster.rewrite_messages(VoteReply, lambda _, reply: replace(reply, checkpoint=checkpoint))
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_honest_servers_agree(UNPROVED_VETO_TIMEOUT_S + 30)


def test_veto_with_a_checkpoint_never_expires():
    cluster = start_cluster(8)
    holder, followers = cluster.find_leader(), cluster.list_followers()
    snapshots = {index: cluster.hosts[index].disk.create_snapshot() for index in followers}
    cluster.commit_payloads()
    cluster.world.run_for(5)
    for index, snapshot in snapshots.items():
        cluster.hosts[index].restore_disk(snapshot)
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != holder or isinstance(message, VoteReply)
    )
    rounds = cluster.record_messages(Append)
    cluster.restart_servers(cluster.indexes)
    cluster.world.run_for(3 * UNPROVED_VETO_TIMEOUT_S)
    assert rounds == []


@pytest.mark.parametrize("withheld", ["vote", "signature"])
def test_cold_start_replaces_a_majority_of_members_that_needs_a_malicious_one(withheld):
    cluster = start_cluster(5)
    liar, _, *restarted = cluster.list_followers()

    def withhold_message(sender, _, message):
        if sender != liar:
            return True
        return withheld != "vote" or (isinstance(message, VoteReply) and message.vote is None)

    context = cluster.get_context(liar)
    acknowledge_append = context.acknowledge_append
    context.acknowledge_append = lambda receiver, append: acknowledge_append(
        receiver, replace(append, previous_size=1, payloads=())
    )
    cluster.world.message_filters.append(withhold_message)
    cluster.restart_servers(restarted)
    cluster.world.run_until(lambda: all(cluster.get_replica(i).is_live for i in restarted), 60)
