"""Forges rounds with the keys of the malicious servers, and with what honest servers send them."""

from itertools import product

from msgspec.structs import replace

from ruvera.consensus.authentication import (
    PeerKeys,
    aggregate_macs,
    compute_content_digest,
    hash_append,
    sign_append,
)
from ruvera.consensus.messages import (
    ROUND_MAC_SIZE,
    Append,
    Endorsement,
    EndorsementRequest,
    PayloadPreview,
    RelayGroup,
    RelayRequest,
    SignaturePreview,
    View,
)
from ruvera.consensus.safety import FIRST_LOCK
from ruvera.consensus.suspicion import Suspicions
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    ServerSignature,
    compute_checkpoint_digest,
    pack_signatures,
    unpack_signatures,
)
from tests.consensus.delegation.monitor import SERVER_COUNT
from tests.support.replicas import INADMISSIBLE_PREFIX

INVALID_SIGNATURE = bytes(64)
CONTENT_FAULTS = (
    "inadmissible_payload",
    "too_few_signatures",
    "duplicate_signatures",
    "invalid_signatures",
    "signatures_of_other_statement",
)
# For each field that the leader authenticates, a different value that is still well-formed.
FIELD_CHANGES = {
    "term": lambda term: term + SERVER_COUNT,
    "sent_at_s": lambda time_s: time_s + 1000,
    "previous_size": lambda size: size + 1,
    "previous_root": lambda root: root[::-1],
    "payloads": lambda payloads: (*payloads, INADMISSIBLE_PREFIX),
    "round_number": lambda number: number + 1,
    "committed_size": lambda size: size + 1,
    "live_servers": lambda servers: servers[1:] if servers else (0,),
    "lagging_servers": lambda servers: servers[1:] if servers else (0,),
    "view": lambda _: View(0, QuorumKind.MEMBERS, FIRST_LOCK, ()),
    "certificate": lambda _: Checkpoint(0, 0, bytes(32), b"", QuorumKind.MEMBERS),
    "endorsements": lambda endorsements: b"" if endorsements is None else None,
    "passive_servers": lambda servers: servers[1:] if servers else (0,),
    "is_quorum_stalled": lambda is_stalled: not is_stalled,
    "surge_endorsers": lambda servers: servers[1:] if servers else (0,),
}


class RoundForger:
    """Reads the state of honest servers, but never uses their keys."""

    def __init__(self, cluster):
        self._cluster, self._manifest = cluster, cluster.manifest
        self._signing_keys = {index: cluster.signing_keys[index] for index in cluster.attacks}
        self._peer_keys = {}
        self._replies = cluster.record_messages(Endorsement)

    def send_invalid_rounds(self, receiver, endorser, fault):
        """As the leader of `receiver`, send content with `fault` under every kind of proof."""
        context = self._cluster.get_context(receiver)
        leader, valid_certificate = context.term_owner, context.log.checkpoint
        valid_content = valid_certificate, (b"entry",)
        if fault == "inadmissible_payload":
            is_current = valid_certificate.term == context.term
            valid_content = valid_certificate if is_current else None, (b"entry",)
            content = valid_content[0], (INADMISSIBLE_PREFIX,)
        else:
            content = self._forge_certificate(context, fault), valid_content[1]
        digest = compute_content_digest(self._manifest, *content)
        endorsements = self._create_endorsements(leader, digest)
        honest_replies = self._request_endorsements(leader, endorser, valid_content, content)
        own_reply = self._create_endorsement(leader, digest)
        last_endorsements = [
            *((endorser, reply) for reply in honest_replies),
            *((index, self._forge_endorsement(index, digest)) for index in (endorser, receiver)),
            (SERVER_COUNT, own_reply),
            (leader, own_reply),
            *endorsements[:1],
        ]
        proofs = [[], endorsements, *([*endorsements, item] for item in last_endorsements)]
        for proof, has_macs in product(proofs, (False, True)):
            self._send_round(receiver, content, proof, has_macs)
        self._send_round(receiver, content, None, has_macs=False)

    def send_valid_round(self, receiver, endorser, payload, has_macs):
        """As the leader, send only `receiver` a round with `payload`, which `endorser` endorses."""
        leader, content = self._cluster.get_context(receiver).term_owner, (None, (payload,))
        proof = self._create_endorsements(leader, compute_content_digest(self._manifest, *content))
        for reply in self._request_endorsements(leader, endorser, content, content):
            self._send_round(receiver, content, [*proof, (endorser, reply)], has_macs)

    def relay_changed_round(self, receiver, append, field):
        """As a relay, change `field` of an honest leader's `append`, with each possible MAC."""
        changed = replace(append, **{field: FIELD_CHANGES[field](getattr(append, field))})
        digest = compute_content_digest(self._manifest, changed.certificate, changed.payloads)
        proof = self._create_endorsements(None, digest)
        endorsed = replace(changed, endorsements=_pack_endorsements(proof))
        leader = append.term % SERVER_COUNT
        leader_macs = self._forge_endorsement(leader, hash_append(digest, endorsed)).macs
        relay, group = min(self._signing_keys), RelayGroup(receiver, (receiver,), 1)
        for message in (
            changed,
            replace(changed, macs=b""),
            _attach_macs(endorsed, proof, b""),
            _attach_macs(endorsed, proof, leader_macs),
        ):
            self._cluster.deliver_message(relay, receiver, message)
            self._cluster.deliver_message(relay, receiver, RelayRequest(group, (), message))
        self._cluster.event_counts["changed rounds"] += 8

    def _forge_certificate(self, context, fault):
        """Return a certificate that would commit the whole log of `context`."""
        log, quorum = context.log, self._manifest.quorum
        prefix = log.size, log.get_root(log.size)
        # No honest server signs this recovery digest.
        statement = Checkpoint(context.term, *prefix, b"", QuorumKind.MEMBERS, *prefix, bytes(32))
        digest = compute_checkpoint_digest(self._manifest.digest, statement)
        own = [ServerSignature(i, key.sign(digest)) for i, key in self._signing_keys.items()]
        honest_indexes = [i for i in range(SERVER_COUNT) if i not in self._signing_keys]
        invalid = [ServerSignature(index, INVALID_SIGNATURE) for index in honest_indexes]
        signatures = {
            "too_few_signatures": own,
            "duplicate_signatures": (own * quorum)[:quorum],
            "invalid_signatures": [*own, *invalid][:quorum],
            "signatures_of_other_statement": unpack_signatures(log.checkpoint.signatures),
        }[fault]
        return replace(statement, signatures=pack_signatures(signatures))

    def _request_endorsements(self, leader, endorser, valid_content, content):
        """Return the replies to `valid_content`, and to `content` with and without previews."""
        certificate, payloads = content
        request = EndorsementRequest(*content)
        messages = [EndorsementRequest(*valid_content), request]
        for previewed in (certificate, valid_content[0]):
            if previewed is not None:
                messages += [SignaturePreview(previewed), request]
        messages += [
            PayloadPreview(0, valid_content[1]),
            PayloadPreview(0, payloads),
            EndorsementRequest(certificate, (0,)),
            PayloadPreview(1, valid_content[1]),
            request,
        ]
        self._replies.clear()
        for message in messages:
            self._cluster.deliver_message(leader, endorser, message)
        return list(dict.fromkeys(reply for _, _, reply in self._replies))

    def _create_endorsements(self, leader, digest):
        signers = [index for index in self._signing_keys if index != leader]
        return [(index, self._create_endorsement(index, digest)) for index in signers]

    def _create_endorsement(self, signer, digest):
        macs = self._get_peer_keys(signer, signer).compute_round_macs(digest)
        return Endorsement(digest, self._signing_keys[signer].sign(digest), macs)

    def _forge_endorsement(self, honest_index, digest):
        """Return MACs in the name of `honest_index`, under the keys of a malicious server."""
        peer_keys = self._get_peer_keys(min(self._signing_keys), honest_index)
        return Endorsement(digest, INVALID_SIGNATURE, peer_keys.compute_round_macs(digest))

    def _get_peer_keys(self, owner, claimed_index):
        if (owner, claimed_index) not in self._peer_keys:
            peer_keys = PeerKeys(self._manifest, self._signing_keys[owner], claimed_index)
            self._peer_keys[owner, claimed_index] = peer_keys
        return self._peer_keys[owner, claimed_index]

    def _send_round(self, receiver, content, proof, has_macs):
        context = self._cluster.get_context(receiver)
        leader, log, (certificate, payloads) = context.term_owner, context.log, content
        append = Append(
            context.term,
            0.0,
            log.size,
            log.get_root(log.size),
            payloads,
            round_number=2**30,
            committed_size=log.committed_size,
            live_servers=context.live_servers,
            lagging_servers=(),
            certificate=certificate,
            endorsements=None if proof is None else _pack_endorsements(proof),
        )
        append = sign_append(self._manifest, self._signing_keys[leader], append)
        if has_macs:
            digest = hash_append(compute_content_digest(self._manifest, *content), append)
            leader_macs = self._get_peer_keys(leader, leader).compute_round_macs(digest)
            append = _attach_macs(append, [x for x in proof if x[0] != leader], leader_macs)
        # A suspicion expires, so no property may depend on it.
        context.suspicions = Suspicions(context.clock, self._manifest.fault_limit)
        self._cluster.deliver_message(leader, receiver, append)
        self._cluster.event_counts["forged rounds"] += 1


def _pack_endorsements(proof):
    return pack_signatures(ServerSignature(index, reply.signature) for index, reply in proof)


def _attach_macs(append, proof, leader_macs):
    macs = [leader_macs, *(reply.macs for reply in dict(proof).values())]
    return replace(append, macs=aggregate_macs(macs, ROUND_MAC_SIZE * SERVER_COUNT))
