"""Servers that consent to a recovery first fetch the most advanced reachable log."""

from copy import deepcopy

import pytest
from msgspec.structs import replace

from ruvera.consensus.branches import prove_commit
from ruvera.consensus.catch_up import MIN_PROVED_VERDICTS
from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import (
    Append,
    FetchReply,
    FetchRequest,
    Lock,
    LockOffer,
    LogRecord,
    PreVoteRequest,
    RelayRequest,
)
from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.consensus.startup.lock_transfer import INITIAL_POLL_COUNT, POLL_INTERVAL_S
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    compute_checkpoint_digest,
    hash_ledger_leaf,
)
from tests.consensus.support.faults import use_small_limits
from tests.consensus.support.forks import lock_one_follower
from tests.consensus.support.lost_disks import (
    EMPTY,
    HOLDER,
    LOST,
    RESTORED,
    STALE,
    STALL_TIMEOUT_S,
    drop_messages,
    lose_disks,
)
from tests.consensus.support.messages import request_vote
from tests.consensus.support.recoveries import drop_commit, list_recoveries
from tests.support.branch_choice import CHOICE_PREFIX, NAMES_ROOT
from tests.support.malicious_replica import sign_statement
from tests.support.replicas import start_cluster

MAX_TRANSFER_DELAY_S = 20
TRUNCATION_COUNT = 4


@use_small_limits()
def test_recovery_keeps_the_commits_of_a_server_without_consent():
    cluster = lose_disks(payload_count=100)
    size = len(cluster.committed)
    cluster.recover_servers(STALE)
    cluster.wait_until_converged(timeout_s=20)
    [(index, _)] = list_recoveries(cluster)
    assert index == size + 1


def test_recovery_keeps_entries_that_only_one_server_has_locked():
    cluster = start_cluster(8)
    holder, *others = cluster.list_followers()
    lock_one_follower(cluster, holder)
    cluster.crash_servers(others)
    for index in others[1:5]:
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers(others[:5])
    cluster.wait_until_converged(timeout_s=20)
    assert b"locked" in cluster.committed_indexes


def test_server_grants_no_vote_until_it_has_fetched_the_offered_lock():
    cluster = lose_disks()
    drop_messages(cluster, PreVoteRequest)
    voter, heal_links = EMPTY[0], cluster.world.block_links([HOLDER], EMPTY)
    cluster.recover_servers([voter])
    cluster.world.run_for(COLD_START_DELAY_S - 2 * POLL_INTERVAL_S)
    assert not request_vote(cluster, HOLDER, voter, QuorumKind.RECOVERY)
    allow_replies = drop_messages(cluster, FetchReply)
    heal_links()
    cluster.world.run_for(3 * POLL_INTERVAL_S)
    assert not request_vote(cluster, HOLDER, voter, QuorumKind.RECOVERY)
    allow_replies()
    cluster.world.run_for(POLL_INTERVAL_S + 0.2)
    assert request_vote(cluster, HOLDER, voter, QuorumKind.RECOVERY)
    assert (
        cluster.get_context(voter).safety.lock.rank == cluster.get_context(HOLDER).safety.lock.rank
    )


@use_small_limits()
def test_leader_that_replaces_fetched_entries_uses_up_no_transfer_of_their_source():
    cluster, voter, truncated_sizes = lose_disks(payload_count=100), EMPTY[0], []
    drop_messages(cluster, PreVoteRequest)

    def truncate_log(_sender, receiver, message):
        """Have the effect of a round that conflicts with the uncommitted slices."""
        log = cluster.get_context(voter).log
        is_slice = receiver == voter and isinstance(message, FetchReply)
        is_due = len(truncated_sizes) < TRUNCATION_COUNT and log.size > log.committed_size
        if is_slice and is_due:
            truncated_sizes.append(log.size)
            log.truncate(log.committed_size)
        return True

    cluster.recover_servers([voter])
    cluster.world.message_filters.append(truncate_log)
    cluster.world.run_for(MAX_TRANSFER_DELAY_S)
    assert len(truncated_sizes) == TRUNCATION_COUNT
    assert (
        cluster.get_context(voter).safety.lock.rank == cluster.get_context(HOLDER).safety.lock.rank
    )


def shorten_slice(log, reply):
    first_index, end_index = reply.request.first_index, reply.request.end_index
    proof = log.tree.prove_slice(first_index, first_index + 1, end_index)
    return FetchReply(reply.request, reply.records[:1], proof)


def forge_payloads(_log, reply):
    return replace(reply, records=tuple(replace(item, payload=b"x") for item in reply.records))


def forge_checkpoint(_log, reply):
    return replace(reply, checkpoint=reply.checkpoint and replace(reply.checkpoint, signatures=b""))


def forge_verdict_proof(log, reply):
    checkpoint = replace(log.checkpoint, signatures=b"")
    return replace(reply, verdict_proof=replace(reply.verdict_proof, checkpoint=checkpoint))


@pytest.mark.parametrize(
    "lie", [None, shorten_slice, forge_payloads, forge_checkpoint, forge_verdict_proof, "offer"]
)
def test_peer_that_does_not_prove_its_offer_delays_the_recovery_for_a_bounded_time(lie):
    cluster = lose_disks(payload_count=MIN_PROVED_VERDICTS)
    log = cluster.get_context(HOLDER).log
    del cluster.committed[log.committed_size - MIN_PROVED_VERDICTS :]
    cluster.dropped_branch_servers = {HOLDER}

    def filter_message(sender, _receiver, message):
        is_transfer = isinstance(message, LockOffer) or (lie and isinstance(message, FetchReply))
        return sender != HOLDER or bool(is_transfer)

    def forge_offer(sender, offer):
        if sender != HOLDER:
            return offer
        lock = replace(offer.lock, certificate=replace(offer.lock.certificate, signatures=b""))
        commit = replace(offer.commit, checkpoint=replace(offer.commit.checkpoint, signatures=b""))
        return LockOffer(lock, commit)

    cluster.world.message_filters.append(filter_message)
    if lie == "offer":
        cluster.rewrite_messages(LockOffer, forge_offer)
    elif lie:
        cluster.rewrite_messages(
            FetchReply, lambda i, reply: lie(log, reply) if i == HOLDER else reply
        )
    cluster.recover_servers(STALE, may_discard_commits=lie == "offer")
    timeout_s = MAX_TRANSFER_DELAY_S + 10
    if lie != "offer":  # Its certificate is valid, so only the operators can give the entries up.
        cluster.world.run_for(2 * STALL_TIMEOUT_S)
        assert not list_recoveries(cluster)
        cluster.recover_servers(STALE, may_discard_commits=True)
        timeout_s = STALL_TIMEOUT_S + 10
    cluster.world.run_until(lambda: list_recoveries(cluster), timeout_s)
    assert not any(payload.startswith((b"payload", b"x")) for payload, _ in cluster.committed)


@pytest.mark.parametrize("replaces_commit", [False, True])
def test_fetched_lock_ends_a_campaign_and_never_replaces_a_commit(replaces_commit):
    cluster, source, term = lose_disks(), LOST[0], 100
    cluster.recover_servers([HOLDER])
    cluster.world.run_for(INITIAL_POLL_COUNT * POLL_INTERVAL_S + 0.1)
    replica, context = cluster.get_replica(HOLDER), cluster.get_context(HOLDER)
    tree, index = deepcopy(context.log.tree), context.log.committed_size - replaces_commit
    record, commits = LogRecord(term, b"other", b"accepted"), replica.read_entries(0, 100)
    tree.truncate(index)
    tree.append(hash_ledger_leaf(record.payload, record.verdict))
    root = tree.get_root(index + 1)
    statement = Checkpoint(term, 0, EMPTY_ROOT, b"", QuorumKind.MEMBERS, index + 1, root)
    digest = compute_checkpoint_digest(cluster.manifest.digest, statement)
    signatures = {server: key.sign(digest) for server, key in enumerate(cluster.signing_keys)}
    requests = cluster.record_messages(FetchRequest)
    offer = LockOffer(Lock(term, index + 1, root, sign_statement(context, statement, signatures)))
    cluster.deliver_message(source, HOLDER, offer)
    cluster.world.run_until(lambda: requests, 2 * POLL_INTERVAL_S)
    replica._view_change.start_pre_vote(is_overdue=True)
    reply = FetchReply(requests[0][2], (record,), tree.prove_slice(index, index + 1, index + 1))
    cluster.deliver_message(source, HOLDER, reply)
    assert replica.read_entries(0, 100) == commits
    if not replaces_commit:
        assert (
            context.safety.lock.rank == (term, index + 1) and replica._view_change._campaign is None
        )
        assert replica.term == term


def test_server_whose_leader_withheld_the_commit_of_the_recovery_gets_it_from_a_peer():
    """The others have used their consent, and without that commit its disk counts as empty."""
    cluster = lose_disks()
    victim, servers = EMPTY[0], [HOLDER, *RESTORED, *EMPTY[:2]]
    cluster.crash_servers([HOLDER])

    def filter_message(sender, receiver, message):
        message = message.message if isinstance(message, RelayRequest) else message
        if isinstance(message, Append) and message.committed_size:
            return receiver != victim
        return sender != victim or not isinstance(message, PreVoteRequest)

    cluster.world.message_filters.append(filter_message)
    cluster.recover_servers(servers)
    cluster.world.run_until(lambda: list_recoveries(cluster), 20)
    cluster.world.run_for(0.2)
    leader = cluster.find_leader()
    cluster.world.block_links([leader], servers)
    assert not cluster.get_replica(victim).is_ready
    cluster.world.run_until(lambda: cluster.get_replica(victim).is_ready, 5)


@pytest.mark.parametrize("has_consent", [False, True])
def test_dropped_commit_halts_a_consenting_server_on_the_proofs_of_f_plus_one(has_consent):
    cluster, survivors, (server, *_), _ = drop_commit()
    cluster.recover_servers(survivors, may_discard_commits=True)
    cluster.wait_until_live(timeout_s=20)
    leader = cluster.find_leader()
    prover, *others = (index for index in survivors if index != leader)
    cluster.world.expected_exits = (ForkError,)
    cluster.world.block_links([server], others)
    heal_link = cluster.world.block_links([server], [prover])
    host = cluster.hosts[server]
    if has_consent:
        record_recovery_consent(host.disk, cluster.manifest, are_trustees_waived=True)
    host.start()
    cluster.world.run_for(20)
    assert "a later commit contradicts" in cluster.get_replica(server).describe_blocker()
    heal_link()
    cluster.world.run_for(20)
    assert host.is_running != has_consent


def recover_from_backups(has_later_terms):
    """Return a recovered cluster, in which only the stopped LOST[-1] has the dropped branch."""
    cluster, survivors = start_cluster(8), list(range(LOST[-1]))
    backups = {index: cluster.hosts[index].disk.create_snapshot() for index in survivors[:5]}
    size = len(cluster.committed)
    for _ in range(4 * has_later_terms):
        leader = cluster.find_leader()
        cluster.crash_servers([leader])
        cluster.world.run_for(4)
        cluster.start_servers([leader])
        cluster.wait_until_converged(timeout_s=30)
    for _ in range(3):  # A stored checkpoint may omit the last round.
        cluster.commit_payloads()
    cluster.wait_until_converged()
    cluster.world.run_for(1)
    dropped_term = cluster.get_replica(LOST[-1]).term
    cluster.crash_servers(cluster.indexes)
    del cluster.committed[size:]
    cluster.dropped_branch_servers = {LOST[-1]}
    for index, backup in backups.items():
        cluster.hosts[index].restore_disk(backup)
    for index in survivors[5:]:
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers(survivors, may_discard_commits=True)
    cluster.wait_until_converged(timeout_s=40)
    cluster.commit_payloads(3)
    cluster.wait_until_converged()
    cluster.world.run_for(1)
    assert dropped_term < cluster.get_replica(HOLDER).term
    return cluster


@pytest.mark.parametrize("names_root", NAMES_ROOT)
@pytest.mark.parametrize("has_later_terms", [False, True])
def test_second_recovery_does_not_resume_the_branch_that_the_first_dropped(
    has_later_terms, names_root
):
    cluster, attacker = recover_from_backups(has_later_terms), LOST[-1]
    size, survivors = len(cluster.committed), list(range(attacker))
    cluster.crash_servers(survivors)
    for index in survivors[1:]:
        cluster.hosts[index].wipe_disk()
    cluster.world.message_filters.append(
        lambda sender, _, message: sender != attacker or isinstance(message, FetchReply)
    )
    cluster.start_servers([attacker])
    cluster.recover_servers([HOLDER])
    cluster.world.run_for(1)
    log = cluster.get_context(attacker).log
    offer = LockOffer(log.lock, prove_commit(log, attacker))

    def repeat_offer():
        for _ in range(1000):
            cluster.world.run_for(POLL_INTERVAL_S / 100)
            for index in survivors:
                cluster.deliver_message(attacker, index, offer)

    cluster.recover_servers(survivors[1:])
    repeat_offer()
    if names_root:
        # The first recovery never saw that branch, so it may have begun later (K810).
        cluster.world.run_for(MAX_TRANSFER_DELAY_S)
        kept_root = cluster.get_replica(HOLDER).checkpoint.root
        for index in survivors:
            assert cluster.get_replica(index).checkpoint.root == kept_root
            assert cluster.get_replica(index).describe_blocker().startswith(CHOICE_PREFIX)
        cluster.recover_servers(survivors, kept_root=kept_root)
        repeat_offer()
    cluster.crash_servers([attacker])
    cluster.wait_until_converged(timeout_s=MAX_TRANSFER_DELAY_S)
    assert list_recoveries(cluster)[-1][0] == size + 1
