"""A round's aggregate MACs replace its signatures only if f + 1 servers made them."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.authentication import aggregate_macs, compute_content_digest, hash_append
from ruvera.consensus.messages import ROUND_MAC_SIZE, Append, Endorsement
from ruvera.crypto.signing import VerifyingKey
from ruvera.election.checkpoint import ServerSignature, pack_signatures
from tests.support.replicas import start_cluster

SERVER_COUNT = 25


@pytest.fixture
def cluster():
    return start_cluster(SERVER_COUNT)


def build_round(cluster, named_endorsers, mac_signers, endorsed_payload=b"entry"):
    """Return a round with invalid signatures, and with the MACs of `mac_signers`."""
    leader = cluster.find_leader()
    context = cluster.get_context(leader)
    size, root = context.log.size, context.log.get_root(context.log.size)
    append = Append(context.term, 1e6, size, root, (b"entry",), 0, size, context.live_servers, ())
    signatures = pack_signatures(ServerSignature(i, bytes(64)) for i in named_endorsers)
    append = replace(append, endorsements=signatures, signature=bytes(64))
    round_digest = hash_append(compute_content_digest(cluster.manifest, None, (b"entry",)), append)
    endorsed_digest = compute_content_digest(cluster.manifest, None, (endorsed_payload,))
    macs = [
        cluster.get_context(signer).peer_keys.compute_round_macs(
            round_digest if signer == leader else endorsed_digest
        )
        for signer in mac_signers
    ]
    return replace(append, macs=aggregate_macs(macs, ROUND_MAC_SIZE * SERVER_COUNT))


@pytest.mark.parametrize(
    "fault",
    [
        None,
        "no_leader",
        "missing_endorser",
        "too_few",
        "duplicate",
        "leader_endorses",
        "unknown_server",
        "other_content",
        "other_header",
        "other_receiver",
    ],
)
def test_round_needs_the_macs_of_the_leader_and_of_f_others(cluster, fault):
    leader, (receiver, *others) = cluster.find_leader(), cluster.list_followers()
    named_endorsers = {
        "too_few": others[:3],
        "duplicate": [*others[:3], others[0]],
        "leader_endorses": [*others[:3], leader],
        "unknown_server": [*others[:3], SERVER_COUNT],
    }.get(fault, others[:4])
    signers = {leader, *named_endorsers} - {SERVER_COUNT}
    signers.discard({"no_leader": leader, "missing_endorser": others[0]}.get(fault))
    payload = b"other" if fault == "other_content" else b"entry"
    append = build_round(cluster, named_endorsers, signers, payload)
    if fault == "other_header":
        append = replace(append, sent_at_s=2e6)
    elif fault == "other_receiver":
        append = replace(append, macs=append.macs[ROUND_MAC_SIZE:] + append.macs[:ROUND_MAC_SIZE])
    cluster.deliver_message(leader, receiver, append)
    assert (b"entry" in cluster.hosts[receiver].program.accepted) == (fault is None)


def count_verifications(cluster, monkeypatch):
    """Return how many signatures a follower checks in the last endorsed round of a commit."""
    rounds = cluster.record_messages(Append)
    cluster.commit_payloads()
    cluster.wait_until_converged(timeout_s=0.2)
    sender, receiver, append = [item for item in rounds if item[2].endorsements][-1]
    calls = []
    monkeypatch.setattr(VerifyingKey, "verify", lambda *arguments: calls.append(arguments))
    cluster.deliver_message(sender, receiver, append)
    return len(calls)


def test_follower_checks_no_signature_of_an_endorsed_round(cluster, monkeypatch):
    assert count_verifications(cluster, monkeypatch) == 0


def test_followers_check_the_signatures_if_an_endorser_spoils_the_macs(cluster, monkeypatch):
    cluster.rewrite_messages(Endorsement, lambda _, item: replace(item, macs=bytes(len(item.macs))))
    assert count_verifications(cluster, monkeypatch) == cluster.manifest.fault_limit + 1
