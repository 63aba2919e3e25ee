"""Signatures on votes and on the leader's messages, and MACs on acknowledgements."""

from hashlib import blake2b
from typing import TypeVar

import nacl.signing
from msgspec.structs import replace
from nacl.public import Box

from ruvera.consensus.messages import (
    MAC_SIZE,
    Acknowledgement,
    Append,
    Authority,
    Commit,
    ElectionKind,
)
from ruvera.consensus.quorum import compute_required_votes
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import (
    unpack_signatures,
    verify_server_signature,
    verify_server_signatures,
)
from ruvera.election.manifest import Manifest
from ruvera.serialization import encode

LeaderMessageT = TypeVar("LeaderMessageT", Append, Commit)


def compute_vote_digest(manifest: Manifest, term: int, kind: ElectionKind) -> bytes:
    """Return the message that a server signs to vote for the owner of `term`."""
    return hash_fields("ledger-vote", manifest.digest, term, kind)


def verify_authority(manifest: Manifest, term: int, authority: Authority) -> None:
    """Require that a quorum of `authority.kind` voted for the owner of `term`."""
    verify_server_signatures(
        manifest,
        compute_vote_digest(manifest, term, authority.kind),
        unpack_signatures(authority.signatures),
        compute_required_votes(manifest, authority.kind),
    )


def sign_leader_message(
    manifest: Manifest, signing_key: SigningKey, message: LeaderMessageT
) -> LeaderMessageT:
    """Return `message` with a signature on all its other fields."""
    return replace(message, signature=signing_key.sign(_hash_leader_message(manifest, message)))


def verify_leader_message(manifest: Manifest, message: Append | Commit) -> None:
    """Require that the owner of `message.term` signed `message`."""
    digest = _hash_leader_message(manifest, message)
    owner = message.term % manifest.server_count
    verify_server_signature(manifest, owner, digest, message.signature)


def _hash_leader_message(manifest: Manifest, message: Append | Commit) -> bytes:
    return hash_fields("ledger-round", manifest.digest, encode(replace(message, signature=b"")))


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
            peer_key = nacl.signing.VerifyKey(self._manifest.servers[peer].signing_key)
            secret = Box(self._secret_key, peer_key.to_curve25519_public_key()).shared_key()
            self._keys[peer] = hash_fields("ledger-mac-key", self._manifest.digest, secret)
        data = encode((term, replace(item, mac=b"")))
        return blake2b(data, key=self._keys[peer], digest_size=MAC_SIZE).digest()
