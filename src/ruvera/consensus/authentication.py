"""Signatures on votes, views, rounds and endorsements, and MACs between pairs of servers."""

from collections.abc import Iterable
from functools import reduce
from hashlib import blake2b
from hmac import compare_digest
from operator import xor

import nacl.signing
from msgspec.structs import replace
from nacl.public import Box

from ruvera.consensus.messages import MAC_SIZE, ROUND_MAC_SIZE, Acknowledgement, Append, View, Vote
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import (
    Checkpoint,
    QuorumKind,
    verify_checkpoint,
    verify_server_signature,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import encode


def compute_vote_digest(manifest: Manifest, term: int, kind: QuorumKind, vote: Vote) -> bytes:
    """Return the message that a server signs to vote for the owner of `term`."""
    unsigned_vote = encode(replace(vote, signature=b""))
    return hash_fields("view-vote", manifest.digest, term, kind, unsigned_vote)


def verify_vote(manifest: Manifest, term: int, kind: QuorumKind, vote: Vote) -> None:
    """Require that `vote.server` signed `vote`."""
    digest = compute_vote_digest(manifest, term, kind, vote)
    verify_server_signature(manifest, vote.server, digest, vote.signature)


def verify_view_signatures(manifest: Manifest, view: View) -> None:
    """Require valid signatures on the votes and on the base of `view`."""
    if len({vote.server for vote in view.votes}) != len(view.votes):
        raise VerificationError(f"the view of term {view.term} has two votes of one server")
    for vote in view.votes:
        verify_vote(manifest, view.term, view.kind, vote)
    if view.base.certificate is not None:
        verify_checkpoint(manifest, view.base.certificate)


def compute_content_digest(
    manifest: Manifest, certificate: Checkpoint | None, payloads: tuple[bytes, ...]
) -> bytes:
    """Return the message that an endorser signs."""
    return hash_fields("endorsement", manifest.digest, encode((certificate, payloads)))


def sign_append(manifest: Manifest, signing_key: SigningKey, append: Append) -> Append:
    """Return `append` with a signature on all its other fields but `macs`."""
    content_digest = compute_content_digest(manifest, append.certificate, append.payloads)
    return replace(append, signature=signing_key.sign(hash_append(content_digest, append)))


def verify_append(manifest: Manifest, append: Append, content_digest: bytes) -> None:
    """Require that the owner of `append.term` signed `append`, which has `content_digest`."""
    owner, digest = append.term % manifest.server_count, hash_append(content_digest, append)
    verify_server_signature(manifest, owner, digest, append.signature)


def hash_append(content_digest: bytes, append: Append) -> bytes:
    """Return the message that the leader signs."""
    header = replace(append, certificate=None, payloads=(), signature=b"", macs=b"")
    return hash_fields("append", content_digest, encode(header))


def aggregate_macs(macs: Iterable[bytes], size: int) -> bytes:
    """Return the XOR of `macs`, each of which has `size` bytes."""
    return reduce(xor, map(int.from_bytes, macs), 0).to_bytes(size)


class PeerKeys:
    """A MAC key for each peer, by Diffie-Hellman between the two servers' signing keys.

    The leader receives n acknowledgements in each round, too many for a signature on each.

    The f + 1 signers of an endorsed round also compute a MAC for every receiver. The round carries
    only their XOR, an aggregate MAC (Katz and Lindell, 2008), which nobody can compute without the
    key of each signer. A malicious signer can spoil it, so a receiver then checks the signatures.
    """

    def __init__(self, manifest: Manifest, signing_key: SigningKey, server_index: int) -> None:
        self._manifest = manifest
        self._server_index = server_index
        self._secret_key = nacl.signing.SigningKey(signing_key.seed).to_curve25519_private_key()
        self._keys: dict[int, bytes] = {}

    def compute_mac(self, peer: int, term: int, item: Acknowledgement) -> bytes:
        """Return the MAC of `term` and of all other fields of `item`, under the key of `peer`."""
        data = encode((term, replace(item, mac=b"")))
        return blake2b(data, key=self._get_key(peer), digest_size=MAC_SIZE).digest()

    def compute_round_macs(self, digest: bytes) -> bytes:
        """Return this server's MAC of `digest` for each server, in the order of their indexes."""
        data, receivers = (
            self._server_index.to_bytes(2) + digest,
            range(self._manifest.server_count),
        )
        return b"".join([self._compute_round_mac(peer, data) for peer in receivers])

    def has_round_mac(self, macs: bytes, digests: dict[int, bytes]) -> bool:
        """Return whether this server's part of `macs` aggregates each signer's of its digest."""
        expected = [self._compute_round_mac(i, i.to_bytes(2) + x) for i, x in digests.items()]
        offset = self._server_index * ROUND_MAC_SIZE
        own_mac = macs[offset : offset + ROUND_MAC_SIZE]
        return compare_digest(own_mac, aggregate_macs(expected, ROUND_MAC_SIZE))

    def _compute_round_mac(self, peer: int, data: bytes) -> bytes:
        # BLAKE2 separates digest sizes, so no such MAC is valid for an acknowledgement.
        return blake2b(data, key=self._get_key(peer), digest_size=ROUND_MAC_SIZE).digest()

    def _get_key(self, peer: int) -> bytes:
        if peer not in self._keys:
            secret = self._derive_secret(self._manifest.servers[peer].signing_key)
            self._keys[peer] = hash_fields("ledger-mac-key", self._manifest.digest, secret)
        return self._keys[peer]

    def _derive_secret(self, signing_key: bytes) -> bytes:
        peer_key = nacl.signing.VerifyKey(signing_key).to_curve25519_public_key()
        return Box(self._secret_key, peer_key).shared_key()
