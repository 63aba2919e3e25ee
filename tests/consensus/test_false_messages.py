"""What one malicious server can cause with votes, terms, rounds and acknowledgements."""

from math import inf

import pytest
from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.campaign import compute_consent_digest
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    VoteReply,
)
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.consensus.rejoin import compute_recovery_nonce
from ruvera.consensus.view_change import HIGHER_LOCK_WAIT_S
from ruvera.election.checkpoint import QuorumKind, ServerSignature
from ruvera.election.entries import Recovered, Rejoined, TermStarted, encode_entry
from ruvera.election.limits import compute_max_subtotal_bytes
from tests.consensus.support.messages import build_round, build_view, request_vote
from tests.support.malicious_replica import Attack
from tests.support.replicas import ReplicaCluster, get_election, start_cluster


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
        (0, QuorumKind.MEMBERS, 4, False),
        (8, QuorumKind.MEMBERS, 5, False),
        (0, QuorumKind.COLD_START, 5, False),
        (0, QuorumKind.MEMBERS, 5, True),
        (0, QuorumKind.COLD_START, 6, True),
    ],
)
def test_leader_is_followed_only_with_a_quorum_of_votes_for_its_term(
    signed_term_offset, kind, voter_count, is_followed
):
    cluster = start_cluster(8)
    liar, victim, *_ = cluster.list_followers()
    term = 80 + liar
    view = None
    if kind is not None:
        view = build_view(cluster, liar, term + signed_term_offset, kind, range(voter_count))
        view = replace(view, term=term)
    append = build_round(cluster.get_context(liar), term=term, view=view)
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
    assert rounds[0][2].view is not None
    cluster.deliver_message(liar, victim, rounds[0][2])
    assert cluster.get_replica(victim).leader_index is None


@pytest.mark.parametrize(
    "fields",
    [
        {"live_servers": (0, 1, 5)},
        {"live_servers": (1, 1, 1)},
        {"lagging_servers": (2, 1)},
        {"payloads": (b"entry", *[bytes(MAX_PAYLOAD_BYTES)] * 4)},
        {"payloads": (b"entry", bytes(MAX_PAYLOAD_BYTES + 1))},
        {"payloads": (b"entry",) * 20_000},
        {"payloads": (b"entry", encode_entry(TermStarted(2**30, 0)))},
    ],
    ids=["unknown", "repeated", "unsorted", "bytes", "entry_size", "entries", "later_term"],
)
def test_malformed_round_of_the_leader_is_dropped(fields):
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    append = build_round(cluster.get_context(leader), **{"payloads": (b"entry",), **fields})
    cluster.deliver_message(leader, victim, append)
    assert b"entry" not in cluster.hosts[victim].program.accepted


@pytest.mark.parametrize(
    ("entries", "kind", "is_signed"),
    [
        (["start", "other"], QuorumKind.MEMBERS, True),
        ([], QuorumKind.MEMBERS, False),
        (["other"], QuorumKind.MEMBERS, False),
        (["other", "start"], QuorumKind.MEMBERS, False),
        (["start", "recovered"], QuorumKind.RECOVERY, True),
        (["start"], QuorumKind.RECOVERY, False),
        (["start", "other"], QuorumKind.RECOVERY, False),
        (["start", "unsigned"], QuorumKind.RECOVERY, False),
        (["start", "replayed"], QuorumKind.RECOVERY, False),
        (["start", "version 2"], QuorumKind.RECOVERY, False),
    ],
)
def test_log_is_signed_only_if_the_first_entries_of_its_term_follow_the_base(
    entries, kind, is_signed
):
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    term, batches = 50 + liar, cluster.record_messages(AcknowledgementBatch)
    view = build_view(cluster, liar, term, kind, cluster.indexes)
    digest = compute_consent_digest(cluster.manifest, term, view.base.size)
    consents = tuple(ServerSignature(i, cluster.signing_keys[i].sign(digest)) for i in range(4))
    recovered = Recovered(term, view.base.size + 1, consents, compute_recovery_nonce(view.votes))
    earlier_nonce = compute_recovery_nonce(replace(vote, nonce=bytes(16)) for vote in view.votes)
    payloads = {
        "start": encode_entry(TermStarted(term, liar)),
        "recovered": encode_entry(recovered),
        "replayed": encode_entry(replace(recovered, nonce=earlier_nonce)),
        "version 2": b"\x02" + encode_entry(recovered)[1:],
        "unsigned": encode_entry(replace(recovered, statements=consents[:3])),
        "other": b"entry",
    }
    fields = {"payloads": tuple(map(payloads.get, entries)), "round_number": 1}
    append = build_round(cluster.get_context(liar), term=term, view=view, **fields)
    cluster.deliver_message(liar, victim, append)
    cluster.world.run_for(0.01)
    signatures = [batch.items[0].signature for _, receiver, batch in batches if receiver == liar]
    assert list(map(bool, signatures)) == [is_signed]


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
    round_number = cluster.get_replica(leader)._leader._round_number
    item = replace(batch.items[0], round_number=round_number, signature=bytes(64))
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
        (True, (bytes(compute_max_subtotal_bytes(get_election(5).manifest) + 1),)),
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
    assert not request_vote(cluster, candidate, voter, lock_size=1)
    assert not request_vote(cluster, candidate, voter, term=50 + candidate + 1)
    assert not request_vote(cluster, candidate, voter, QuorumKind.RECOVERY)
    assert request_vote(cluster, candidate, voter)
    assert not request_vote(cluster, candidate, voter, term=cluster.get_replica(voter).term)
    cluster.restart_servers([voter])
    cluster.world.run_for(0.1)
    assert not request_vote(cluster, candidate, voter)
    assert request_vote(cluster, candidate, voter, QuorumKind.COLD_START)


@pytest.mark.parametrize(
    ("kind", "is_shown", "is_signed"),
    [
        (QuorumKind.COLD_START, True, True),
        (QuorumKind.COLD_START, False, False),
        (QuorumKind.MEMBERS, False, False),
    ],
)
def test_restarted_voter_signs_only_a_cold_start_that_shows_its_vote(kind, is_shown, is_signed):
    cluster = start_cluster(5)
    voter, liar = isolate_follower(cluster)
    previous_nonce = cluster.get_context(voter).nonce
    cluster.restart_servers([voter])
    cluster.world.run_for(0.1)
    replies, context = cluster.record_messages(VoteReply), cluster.get_context(voter)
    assert request_vote(cluster, liar, voter, QuorumKind.COLD_START)
    view = build_view(cluster, liar, context.term, kind, set(cluster.indexes) - {voter})
    if is_shown:
        view = replace(view, votes=(*view.votes, replies[-1][2].vote))
    rejoined = Rejoined(voter, context.nonce, previous_nonce, context.sign_rejoin(previous_nonce))
    payloads = (encode_entry(TermStarted(view.term, liar)), encode_entry(rejoined))
    fields = {"term": view.term, "view": view, "payloads": payloads, "round_number": 1}
    batches = cluster.record_messages(AcknowledgementBatch)
    cluster.deliver_message(liar, voter, build_round(cluster.get_context(liar), **fields))
    cluster.world.run_for(0.01)
    signatures = [batch.items[0].signature for sender, _, batch in batches if sender == voter]
    assert list(map(bool, signatures)) == [is_signed]


@pytest.mark.parametrize("change", [None, {"signature": bytes(64)}, {"lock_size": 0}])
def test_vote_without_a_valid_signature_is_not_counted(change):
    cluster = start_cluster(3)

    def change_vote(_, reply):
        return replace(reply, vote=reply.vote and change and replace(reply.vote, **change))

    cluster.rewrite_messages(VoteReply, change_vote)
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
    cluster.get_context(follower).enter_term(200 + follower)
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


def test_interval_between_reelections_shrinks_while_no_later_term_is_claimed(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.view_change.MAX_REELECTION_INTERVAL_S", 16.0)
    cluster = start_cluster(5)
    leader, follower = cluster.find_leader(), cluster.list_followers()[0]
    replica = cluster.get_replica(follower)
    for delay_s in [*6 * [40], 0]:
        cluster.world.run_for(delay_s)
        # A vote for a candidate that then fails has this effect.
        replica._context.enter_term(replica.term + 1)
        cluster.world.run_until(lambda: replica.leader_index == leader and replica.is_live, 5)


def test_claims_of_several_servers_do_not_exhaust_the_votes_for_the_leader():
    cluster = start_cluster(21)
    leader, liars = cluster.find_leader(), cluster.list_followers()[:4]
    for liar in liars * 25:
        cluster.deliver_message(liar, leader, AcknowledgementBatch(2**31 - 1, ()))
        cluster.world.run_for(0.3)
        assert cluster.find_leader() == leader


@pytest.mark.parametrize(
    "max_election_count",
    [
        6,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K31: a claimed term has no proof"
            ),
        ),
    ],
)
def test_claims_of_several_servers_share_one_limit(max_election_count):
    cluster = start_cluster(21)
    leader, liars = cluster.find_leader(), cluster.list_followers()[:4]
    for liar in liars * 50:
        cluster.deliver_message(liar, leader, AcknowledgementBatch(2**31 - 1, ()))
        cluster.world.run_for(0.3)
    assert len({checkpoint.term for checkpoint in cluster.checkpoints}) - 1 <= max_election_count


def build_superior_pre_vote(cluster, server):
    status = cluster.get_replica(server)._view_change._policy.build_status()
    return messages.PreVoteRequest(1, replace(status, lock_term=2**30))


def test_incessant_candidate_that_never_leads_does_not_prevent_an_election():
    cluster = start_cluster(6)
    liar, *honest_servers = cluster.list_followers()
    cluster.crash_servers([cluster.find_leader(), liar])
    size = len(cluster.committed)

    def request_votes():
        for voter in honest_servers:
            cluster.deliver_message(liar, voter, build_superior_pre_vote(cluster, voter))
            request_vote(cluster, liar, voter, lock_term=2**30)
        return len(cluster.committed) > size

    cluster.world.run_until(request_votes, timeout_s=20)


def test_candidate_gives_up_its_campaign_for_another_only_once():
    cluster = start_cluster(6)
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


def test_cold_start_waits_a_bounded_time_for_a_server_that_claims_a_higher_lock():
    cluster = ReplicaCluster(8)
    cluster.attacks = {0: {Attack.USURP}}
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != 0 or isinstance(message, VoteReply)
    )
    cluster.start_servers(cluster.indexes)
    cluster.world.run_for(HIGHER_LOCK_WAIT_S)
    assert not cluster.committed
    cluster.world.run_for(30)
    assert cluster.committed


def test_cold_start_shows_more_votes_than_its_quorum():
    """Otherwise a malicious server that votes first, and then never signs, would block it."""
    cluster = ReplicaCluster(5)
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != 0 or isinstance(message, VoteReply)
    )
    cluster.hosts[4].extra_fsync_s = 0.15
    cluster.start_servers(cluster.indexes)
    cluster.world.run_until(lambda: cluster.committed, timeout_s=5)


@pytest.mark.parametrize("withheld", ["vote", "signature"])
def test_cold_start_replaces_a_quorum_of_members_that_needs_a_malicious_one(withheld):
    cluster = start_cluster(8)
    liar, _, _, _, *restarted = cluster.list_followers()

    def withhold_message(sender, _, message):
        if sender != liar:
            return True
        return withheld != "vote" or (isinstance(message, VoteReply) and message.vote is None)

    context = cluster.get_context(liar)
    acknowledge_append = context.acknowledge_append
    context.acknowledge_append = lambda receiver, append: acknowledge_append(
        receiver, replace(append, round_number=0)
    )
    cluster.world.message_filters.append(withhold_message)
    cluster.restart_servers(restarted)
    cluster.world.run_until(lambda: all(cluster.get_replica(i).is_live for i in restarted), 60)


def test_base_without_a_certificate_is_refused():
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    view = build_view(cluster, liar, 50 + liar, QuorumKind.COLD_START, cluster.indexes)
    for certificate, expected_term in [(None, 1), (view.base.certificate, view.term)]:
        view = replace(view, base=replace(view.base, certificate=certificate))
        append = build_round(cluster.get_context(liar), term=view.term, view=view)
        cluster.deliver_message(liar, victim, append)
        assert cluster.get_replica(victim).term == expected_term
