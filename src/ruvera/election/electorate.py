"""The voters' keys after amendments, and proofs of them for a device that has only the manifest."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from ruvera.crypto.signing import verify_signature
from ruvera.election.amendments import Amended, AmendmentLog, verify_amendment
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll, verify_voter_keys
from ruvera.errors import VerificationError


class KeyProof(NamedTuple):
    """One Merkle multiproof for the keys on the roll, and the officer's grant of each other key."""

    roll_proof: bytes
    grants: tuple[Amended, ...]


class Electorate(NamedTuple):
    """A view of `roll` that follows `amendments` as that log grows."""

    roll: Roll
    amendments: AmendmentLog

    def get_public_key(self, voter_index: int) -> bytes:
        """Return the current key of an untrusted `voter_index`, or raise VerificationError."""
        if not self.amendments.has_key(voter_index):
            raise VerificationError(f"voter {voter_index} is not on the roll, or has no valid code")
        history = self.amendments.get_history(voter_index)
        return history[-1].public_key if history else self.roll.get_public_key(voter_index)

    def find_signing_key(self, voter_index: int, message: bytes, signature: bytes) -> bytes:
        """Return the current or superseded key under which to verify `signature`.

        An amendment can commit while a join waits for its roster. That join keeps its position,
        because the cluster ID covers it, but `is_superseded` keeps its ballot out of the set.
        """
        for amendment in reversed(self.amendments.get_history(voter_index)):
            with suppress(VerificationError):
                verify_signature(amendment.public_key, message, signature)
                return amendment.public_key
        return self.roll.get_public_key(voter_index)

    def is_superseded(self, voter_index: int, message: bytes, signature: bytes) -> bool:
        """Return whether an amendment withdrew the key of a `signature` that was once valid."""
        if not self.amendments.get_history(voter_index):
            return False
        try:
            verify_signature(self.get_public_key(voter_index), message, signature)
        except VerificationError:
            return True
        return False

    def prove_keys(self, public_keys: Mapping[int, bytes]) -> KeyProof:
        """Return the proof of `public_keys`, by voter index, which came from this electorate."""
        grants = {
            voter_index: amendment
            for voter_index, public_key in public_keys.items()
            for amendment in self.amendments.get_history(voter_index)
            if amendment.public_key == public_key
        }
        roll_indexes = public_keys.keys() - grants.keys()
        roll_proof = self.roll.prove_members(roll_indexes) if roll_indexes else b""
        return KeyProof(roll_proof, tuple(grants.values()))


def verify_member_keys(
    manifest: Manifest,
    public_keys: Mapping[int, bytes],
    roll_proof: bytes,
    grants: Sequence[Amended],
) -> None:
    """Raise VerificationError unless the roll or a grant has each of `public_keys`.

    This does not show that a key is still current. Attesters and the verifier check that.
    """
    roll_keys = dict(public_keys)
    for grant in grants:
        if not grant.public_key or roll_keys.pop(grant.voter_index, None) != grant.public_key:
            raise VerificationError(f"amendment {grant.sequence} grants none of the listed keys")
        verify_amendment(manifest, grant)
    if roll_keys:
        verify_voter_keys(manifest, roll_keys, roll_proof)
