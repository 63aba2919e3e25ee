"""Signatures on votes, views, rounds and endorsements, and MACs on acknowledgements."""

from hashlib import blake2b

import nacl.signing
from msgspec.structs import replace
from nacl.public import Box

from ruvera.consensus.messages import MAC_SIZE, Acknowledgement, Append, View, Vote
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
    """Return `append` with a signature on all its other fields."""
    content_digest = compute_content_digest(manifest, append.certificate, append.payloads)
    return replace(append, signature=signing_key.sign(_hash_append(content_digest, append)))


def verify_append(manifest: Manifest, append: Append) -> bytes:
    """Require that the owner of `append.term` signed `append`, and return its content digest."""
    content_digest = compute_content_digest(manifest, append.certificate, append.payloads)
    owner = append.term % manifest.server_count
    verify_server_signature(manifest, owner, _hash_append(content_digest, append), append.signature)
    return content_digest


def _hash_append(content_digest: bytes, append: Append) -> bytes:
    header = replace(append, certificate=None, payloads=(), signature=b"")
    return hash_fields("append", content_digest, encode(header))


class PeerKeys:
    """A MAC key for each peer, by Diffie-Hellman between the two servers' signing keys.

    The leader receives n acknowledgements in each round, too many for a signature on each.
    """

    def __init__(self, manifest: Manifest, signing_key: SigningKey) -> None:
        self._manifest = manifest
        self._secret_key = nacl.signing.SigningKey(signing_key.seed).to_curve25519_private_key()
        self._keys: dict[int, bytes] = {}

    def compute_mac(self, peer: int, term: int, item: Acknowledgement) -> bytes:
        """Return the MAC of `term` and of all other fields of `item`, under the key of `peer`."""
        if peer not in self._keys:
            secret = self._derive_secret(self._manifest.servers[peer].signing_key)
            self._keys[peer] = hash_fields("ledger-mac-key", self._manifest.digest, secret)
        data = encode((term, replace(item, mac=b"")))
        return blake2b(data, key=self._keys[peer], digest_size=MAC_SIZE).digest()

    def _derive_secret(self, signing_key: bytes) -> bytes:
        peer_key = nacl.signing.VerifyKey(signing_key).to_curve25519_public_key()
        return Box(self._secret_key, peer_key).shared_key()
