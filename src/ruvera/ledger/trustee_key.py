"""The ledger's state of the trustees' part of the election key."""

from copy import copy

from ruvera.crypto.threshold import Dealing, JointKey, combine_dealings
from ruvera.election.manifest import Manifest
from ruvera.election.trustee_key_entries import (
    TotalEndorsed,
    TrusteeDecryptionShared,
    TrusteeKeyConfirmed,
    TrusteeKeyDealt,
    TrusteeKeyEntry,
    TrusteeSignature,
    TrusteeSignatures,
)


class TrusteeKeyState:
    """The containers are by trustee index. They stay empty if the servers hold the whole key."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self.dealings: dict[int, Dealing] = {}
        self.key_signatures: dict[int, bytes] = {}
        self.endorsers: set[int] = set()
        self.decryption_shares: dict[int, bytes] = {}

    @property
    def is_confirmed(self) -> bool:
        """Whether the opening waits for no trustee."""
        manifest = self._manifest
        return not manifest.has_trustee_key or len(self.key_signatures) == manifest.trustee_count

    @property
    def is_endorsed(self) -> bool:
        """Whether trustees may publish their decryption shares."""
        return len(self.endorsers) >= self._manifest.trustee_key_threshold

    @property
    def is_decrypted(self) -> bool:
        """Whether servers may publish their decryption shares."""
        return len(self.decryption_shares) >= self._manifest.trustee_key_threshold

    def get_joint_key(self) -> JointKey | None:
        """Return the trustees' part, or None until every trustee has dealt."""
        if not self.dealings or len(self.dealings) < self._manifest.trustee_count:
            return None
        return combine_dealings(tuple(self.dealings.values()))

    def list_key_signatures(self) -> TrusteeSignatures:
        """Return the signatures for the ElectionOpened entry: the first `t` by trustee index."""
        items = sorted(self.key_signatures.items())[: self._manifest.trustee_key_threshold]
        return tuple(TrusteeSignature(*item) for item in items)

    def apply_entry(self, entry: TrusteeKeyEntry) -> None:
        """Apply the accepted `entry`."""
        match entry:
            case TrusteeKeyDealt():
                self.dealings[entry.trustee] = entry.dealing
            case TrusteeKeyConfirmed():
                self.key_signatures[entry.trustee] = entry.signature
            case TotalEndorsed():
                self.endorsers.add(entry.trustee)
            case TrusteeDecryptionShared():
                self.decryption_shares[entry.trustee] = entry.share

    def __copy__(self) -> "TrusteeKeyState":
        result = TrusteeKeyState(self._manifest)
        for name in ("dealings", "key_signatures", "endorsers", "decryption_shares"):
            setattr(result, name, copy(getattr(self, name)))
        return result
