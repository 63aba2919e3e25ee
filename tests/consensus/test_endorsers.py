"""Endorsers spare the followers a round's signatures, but only if one of them is honest."""

import pytest
from msgspec.structs import replace

from ruvera.consensus import follower
from ruvera.consensus.authentication import compute_content_digest
from ruvera.consensus.endorsement_collector import ENDORSEMENT_TIMEOUT_S, HEDGE_DURATION_S
from ruvera.consensus.messages import Append, Endorsement, EndorsementRequest, SignaturePreview
from ruvera.crypto.signing import VerifyingKey
from ruvera.election.checkpoint import ServerSignature, pack_signatures, unpack_signatures
from tests.consensus.support.messages import build_round
from tests.support.replicas import INADMISSIBLE_PREFIX, start_cluster


@pytest.fixture
def cluster():
    return start_cluster(25)


@pytest.fixture
def verifications(cluster, monkeypatch):
    """The certificates that followers verify for themselves."""
    certificates, verify_checkpoint = [], follower.verify_checkpoint

    def record_verification(manifest, certificate):
        certificates.append(certificate)
        verify_checkpoint(manifest, certificate)

    monkeypatch.setattr(follower, "verify_checkpoint", record_verification)
    return certificates


def test_followers_verify_no_endorsed_certificate(cluster, verifications):
    requests = cluster.record_messages(EndorsementRequest)
    cluster.commit_payloads()
    cluster.wait_until_converged(timeout_s=0.1)
    assert verifications == []
    assert len(requests) == 3 * (cluster.manifest.fault_limit + 1)


def test_further_endorsers_replace_two_silent_ones_until_the_rounds_are_prompt(
    cluster, verifications
):
    requests, silent = cluster.record_messages(EndorsementRequest), set()

    def drop_two_endorsers(sender, _receiver, message):
        if isinstance(message, Endorsement) and len(silent) < 2:
            silent.add(sender)
        return not isinstance(message, Endorsement) or sender not in silent

    cluster.world.message_filters.append(drop_two_endorsers)
    cluster.commit_payloads()
    cluster.wait_until_converged()
    assert verifications == [] and len(requests) == 3 * 2 * cluster.manifest.fault_limit
    cluster.world.message_filters.pop()
    cluster.world.run_for(HEDGE_DURATION_S)
    requests.clear()
    cluster.commit_payloads()
    cluster.wait_until_converged()
    assert len(requests) == 3 * (cluster.manifest.fault_limit + 1)


def test_followers_verify_for_themselves_after_a_timeout(cluster, verifications):
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, Endorsement))
    cluster.commit_payloads(timeout_s=2 * ENDORSEMENT_TIMEOUT_S + 0.3)
    cluster.wait_until_converged()
    assert len(verifications) == 2 * len(cluster.list_followers())


def test_large_batch_waits_longer_for_its_endorsers_and_heartbeats_continue(cluster, verifications):
    leader, term = cluster.find_leader(), cluster.get_replica(0).term
    for _ in range(200):
        cluster.get_replica(leader).submit(cluster.create_payload())
    requests, rounds = cluster.record_messages(EndorsementRequest), cluster.record_messages(Append)
    cluster.world.run_until(lambda: requests, 1, poll_interval_s=1e-5)
    endorsers = [cluster.hosts[receiver] for _, receiver, _ in requests]
    for host in endorsers:
        host.pause()
    cluster.world.run_for(0.7)
    assert rounds and not any(append.payloads for _, _, append in rounds)
    for host in endorsers:
        host.resume()
    cluster.world.run_for(1)
    cluster.wait_until_converged(timeout_s=0)
    assert verifications == [] and cluster.get_replica(leader).term == term


@pytest.mark.parametrize("fault", [None, "too_few", "leader", "other_content"])
def test_round_needs_f_endorsements_beside_the_leader(cluster, fault):
    leader, (victim, *others) = cluster.find_leader(), cluster.list_followers()
    signers = {"too_few": others[:3], "leader": [leader, *others[:3]]}.get(fault, others[:4])
    payloads = (b"other",) if fault == "other_content" else (b"entry",)
    digest = compute_content_digest(cluster.manifest, None, payloads)
    signatures = [ServerSignature(i, cluster.signing_keys[i].sign(digest)) for i in signers]
    fields = {"payloads": (b"entry",), "endorsements": pack_signatures(signatures)}
    cluster.deliver_message(leader, victim, build_round(cluster.get_context(leader), **fields))
    assert (b"entry" in cluster.hosts[victim].program.accepted) == (fault is None)


@pytest.mark.parametrize("fault", [None, "certificate", "payload", "sender"])
def test_endorser_signs_only_valid_content_for_its_leader(cluster, fault):
    leader, (endorser, other, *_) = cluster.find_leader(), cluster.list_followers()
    certificate = cluster.get_replica(leader).checkpoint
    request = EndorsementRequest(
        replace(certificate, next_size=1000) if fault == "certificate" else certificate,
        (b"entry", INADMISSIBLE_PREFIX if fault == "payload" else b"other"),
    )
    replies = cluster.record_messages(Endorsement)
    cluster.deliver_message(other if fault == "sender" else leader, endorser, request)
    assert len(replies) == (fault is None)


def test_endorsers_verify_most_signatures_before_the_certificate_exists(cluster, monkeypatch):
    previews = cluster.record_messages(SignaturePreview)
    requests = cluster.record_messages(EndorsementRequest)
    cluster.commit_payloads()
    (leader, endorser, preview), (_, _, request) = previews[-1], requests[-1]
    assert [item[1] for item in previews[-5:]] == [item[1] for item in requests[-5:]]
    cluster.deliver_message(leader, endorser, preview)
    signatures = []
    monkeypatch.setattr(VerifyingKey, "verify", lambda *arguments: signatures.append(arguments))
    cluster.deliver_message(leader, endorser, request)
    assert 0 < len(signatures) <= 0.2 * cluster.manifest.quorum


@pytest.mark.parametrize("fault", ["other_statement", "invalid_signature"])
def test_preview_vouches_only_for_valid_signatures_on_its_statement(cluster, fault):
    leader, endorser = cluster.find_leader(), cluster.list_followers()[0]
    previewed = cluster.get_replica(leader).checkpoint
    certificate = replace(previewed, next_size=1000)
    if fault == "invalid_signature":
        first, *others = unpack_signatures(previewed.signatures)
        signatures = pack_signatures([replace(first, signature=others[0].signature), *others])
        previewed = certificate = replace(previewed, signatures=signatures)
    replies = cluster.record_messages(Endorsement)
    cluster.deliver_message(leader, endorser, SignaturePreview(previewed))
    cluster.deliver_message(leader, endorser, EndorsementRequest(certificate, ()))
    assert replies == []


def test_leader_appends_no_inadmissible_entry(cluster):
    for replica in cluster.list_replicas():
        replica.submit(INADMISSIBLE_PREFIX)
    cluster.world.run_for(1)
    assert INADMISSIBLE_PREFIX not in cluster.committed_indexes
