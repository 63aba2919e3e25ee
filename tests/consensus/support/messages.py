"""Builds the messages of rounds and elections."""

from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.messages import (
    Append,
    VoteReply,
    VoteRequest,
)
from ruvera.election.checkpoint import QuorumKind
from tests.support.malicious_replica import forge_view


def build_round(context, **fields):
    """Return a heartbeat with `fields` changed, signed with the key of `context`."""
    log = context.log
    append = Append(
        context.term,
        1e6,
        log.size,
        log.get_root(log.size),
        (),
        0,
        log.size,
        context.live_servers,
        (),
    )
    return sign_append(context.manifest, context.signing_key, replace(append, **fields))


def build_view(cluster, leader, term, kind, voters):
    cluster.voters_by_term[term].update(voters)
    signing_keys = {index: cluster.signing_keys[index] for index in voters}
    return forge_view(cluster.manifest, signing_keys, term, kind, cluster.get_context(leader))


def request_vote(cluster, candidate, voter, kind=QuorumKind.MEMBERS, **fields):
    """Return whether `voter` grants a request in which the candidate's status has `fields`."""
    status = cluster.get_replica(voter)._view_change._policy.build_status()
    term = status.term + 1 + (candidate - status.term - 1) % len(cluster.indexes)
    replies = cluster.record_messages(VoteReply)
    request = VoteRequest(7, replace(status, **{"term": term, **fields}), kind, b"")
    cluster.deliver_message(candidate, voter, request)
    cluster.world.run_for(0.02)
    return any(reply.request_id == 7 for _, _, reply in replies)
