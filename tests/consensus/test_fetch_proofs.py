"""A server trusts neither the entries, the verdicts nor the checkpoints that it fetches."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.consensus.catch_up import MIN_PROVED_VERDICTS
from ruvera.consensus.messages import FetchReply, FetchRequest, LogRecord, VerdictProof
from ruvera.consensus.payloads import MAX_PAYLOAD_BYTES
from ruvera.consensus.tree import LogTree
from ruvera.crypto.merkle import compute_root
from tests.support.malicious_replica import sign_statement
from tests.support.replicas import Server, start_cluster


def wipe_follower(cluster):
    host = cluster.hosts[cluster.list_followers()[0]]
    host.wipe_disk()
    host.start()
    return host.program


@pytest.mark.parametrize("checkpoint_kind", ["none", "unsigned", "other_root"])
def test_false_verdict_in_the_log_of_the_leader_is_never_adopted(checkpoint_kind):
    cluster = start_cluster(5)
    context, followers = cluster.get_context(cluster.find_leader()), cluster.list_followers()
    log = context.log
    log._machine.append = lambda *_: b"false"
    log.append_records([LogRecord(context.term, b"entry", b"false")])
    context.matched_size = log.size
    checkpoint = {
        "none": None,
        "unsigned": sign_statement(
            context, replace(log.checkpoint, size=log.size, root=log.get_root(log.size)), {}
        ),
        "other_root": log.checkpoint,
    }[checkpoint_kind]
    cluster.rewrite_messages(
        FetchReply,
        lambda _, reply: replace(
            reply, verdict_proof=checkpoint and VerdictProof(checkpoint, reply.proof)
        ),
    )
    replies = cluster.record_messages(FetchReply)
    cluster.world.run_for(1)
    assert any(reply.records for _, _, reply in replies)
    for follower in followers:
        assert (b"entry", b"false") not in cluster.hosts[follower].program.entries


def test_verdicts_under_a_checkpoint_with_another_prefix_are_refused():
    """A slice can be in two logs, and have other verdicts in each."""
    cluster, other_cluster = start_cluster(3), start_cluster(3, seed=1)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.world.block_links(cluster.indexes, [victim])
    for item in (cluster, other_cluster):
        item.commit_payloads(MIN_PROVED_VERDICTS)
    log, other_log = cluster.get_context(leader).log, other_cluster.get_context(leader).log
    size, first_index = log.size, cluster.get_context(victim).log.size
    assert log.read_records(first_index, size) == other_log.read_records(first_index, size)
    request = FetchRequest(first_index, size, log.get_root(size), 0)
    cluster.get_replica(victim)._catch_up._recent_requests.append(request)
    records = tuple(log.read_records(first_index, size))
    for source, expected_size in [(other_log, first_index), (log, size)]:
        proof = VerdictProof(source.checkpoint, source.tree.prove_slice(first_index, size, size))
        reply = FetchReply(request, records, log.tree.prove_slice(first_index, size, size), proof)
        cluster.deliver_message(leader, victim, reply)
        assert cluster.get_context(victim).log.size == expected_size


def test_verdicts_under_a_checkpoint_are_not_computed_again(monkeypatch):
    cluster = start_cluster(3)
    payloads = cluster.commit_payloads(MIN_PROVED_VERDICTS)
    cluster.world.run_for(1)
    judged_payloads, append = set(), Server.append

    def record_judgement(server, payload, known_verdict=None, is_prevalidated=False, get_root=None):
        if known_verdict is None:
            judged_payloads.add(payload)
        return append(server, payload, known_verdict)

    monkeypatch.setattr(Server, "append", record_judgement)
    wipe_follower(cluster)
    cluster.wait_until_converged()
    assert judged_payloads.isdisjoint(payloads)


def test_slice_that_is_not_in_the_log_of_the_leader_is_refused():
    cluster = start_cluster(3)
    forged_record = LogRecord(1, b"forged", b"accepted")
    cluster.rewrite_messages(
        FetchReply, lambda _, reply: replace(reply, records=(*reply.records[:-1], forged_record))
    )
    server = wipe_follower(cluster)
    cluster.world.run_for(3)
    assert server.entries == []
    cluster.world.message_filters.pop()
    cluster.wait_until_converged()


def test_false_terms_of_fetched_records_do_not_advance_the_log():
    cluster = start_cluster(3)
    cluster.rewrite_messages(
        FetchReply,
        lambda _, reply: replace(reply, records=tuple(replace(r, term=999) for r in reply.records)),
    )
    server = wipe_follower(cluster)
    cluster.wait_until_converged()
    log = cluster.get_context(server.index).log
    assert log.get_last_term(log.size) == server.replica.term


def test_fetched_checkpoint_without_a_quorum_commits_nothing():
    cluster = start_cluster(3)

    def remove_signatures(_, reply):
        return replace(
            reply, checkpoint=reply.checkpoint and replace(reply.checkpoint, signatures=b"")
        )

    cluster.rewrite_messages(FetchReply, remove_signatures)
    server = wipe_follower(cluster)
    replies = cluster.record_messages(FetchReply)
    cluster.world.run_for(3)
    assert any(reply.checkpoint for _, _, reply in replies)
    assert server.committed_size == 0


@pytest.mark.parametrize(("first_index", "end_index"), [(0, 1000), (1000, 1000), (3, 1)])
def test_request_outside_the_log_gets_an_empty_reply(first_index, end_index):
    cluster = start_cluster(3)
    replies = cluster.record_messages(FetchReply)
    request = FetchRequest(first_index, end_index, cluster.get_replica(0).get_root(1), 0)
    cluster.deliver_message(1, 0, request)
    assert replies == [(0, 1, FetchReply(request))]


def test_slice_connects_exactly_if_the_prefixes_are_equal():
    size, leaves = 13, [bytes([index]) * 32 for index in range(13)]
    tree = LogTree(leaves)
    for changed_index in range(size):
        other = LogTree([*leaves[:changed_index], b"x" * 32, *leaves[changed_index + 1 :]])
        shorter = LogTree(leaves[:changed_index])
        for first_index in range(size):
            for end_index in range(first_index + 1, size + 1):
                proof = tree.prove_slice(first_index, end_index, size)
                arguments = (leaves[first_index:end_index], size, proof, tree.get_root(size))
                for receiver in (other, shorter):
                    shared_size = receiver.verify_slice(first_index, *arguments)
                    assert shared_size <= changed_index
                    assert (shared_size == first_index) == (first_index <= changed_index)


def test_fetched_checkpoint_of_another_branch_commits_nothing():
    cluster, other_checkpoint = start_cluster(3), start_cluster(3, seed=1).get_replica(0).checkpoint
    cluster.rewrite_messages(
        FetchReply, lambda _, reply: replace(reply, checkpoint=other_checkpoint)
    )
    wipe_follower(cluster)
    cluster.wait_until_converged()


def test_entry_over_the_size_limit_is_not_fetched():
    """No frame, receipt or record could hold it."""
    cluster = start_cluster(5)
    context, payload = cluster.get_context(cluster.find_leader()), bytes(MAX_PAYLOAD_BYTES + 1)
    followers, replies = cluster.list_followers(), cluster.record_messages(FetchReply)
    context.log.append_records([LogRecord(context.term, payload, b"accepted")])
    context.matched_size = context.log.size
    cluster.world.run_for(1)
    assert any(reply.records for _, _, reply in replies)
    assert not any(payload in cluster.hosts[index].program.accepted for index in followers)


def test_cached_roots_follow_batches_and_truncations():
    rng, tree, leaves = Random(0), LogTree(), []
    for _ in range(100):
        del leaves[rng.randint(max(len(leaves) - 5, 0), len(leaves)) :]
        tree.truncate(len(leaves))
        with pytest.raises(IndexError):
            tree.get_root(len(leaves) + 1)
        leaves += [rng.randbytes(32) for _ in range(rng.randint(1, 9))]
        tree.extend(leaves[tree.size :])
        for size in range(max(len(leaves) - 20, 1), len(leaves) + 1):
            assert tree.get_root(size) == compute_root(leaves[:size])
