"""The officer's signed changes to the closing time and the electorate, and their ledger rule."""

from collections import Counter
from collections.abc import Iterable
from enum import StrEnum
from typing import Annotated, Protocol

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import PUBLIC_KEY_SIZE, SigningKey, verify_signature
from ruvera.election.manifest import MAX_ROLL_SIZE, Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Index, Record, Signature, encode

# 3000-01-01, which every date library can format.
MAX_CLOSES_AT_S = 32_503_680_000
NONCE_SIZE = MEMBER_TAG_SIZE = 16

_Nonce = Annotated[bytes, msgspec.Meta(max_length=NONCE_SIZE)]


class AmendmentKind(StrEnum):
    """REVOKE leaves a member without a key. REMOVE also ends the membership."""

    EXTEND = "extend"
    REVOKE = "revoke"
    REISSUE = "reissue"
    ADD = "add"
    REMOVE = "remove"


class AmendmentRejection(StrEnum):
    """Why a validly signed amendment has no effect. The values are hashed into the ledger."""

    WRONG_SEQUENCE = "wrong_sequence"
    GRACE_ENDED = "grace_ended"
    NOT_LATER = "not_later"
    NOT_NEXT_INDEX = "not_next_index"
    WRONG_PREDECESSOR = "wrong_predecessor"
    ALREADY_A_MEMBER = "already_a_member"
    NOT_A_MEMBER = "not_a_member"
    ALREADY_REVOKED = "already_revoked"
    VOTER_COUNTED = "voter_counted"
    VOTER_RESERVED = "voter_reserved"
    VOTER_DEPOSITED = "voter_deposited"


class Amended(Record, frozen=True, tag="amended"):
    """The officer's amendment number `sequence`, counted from 1.

    EXTEND uses only `closes_at_s`, and the other kinds all other fields. Only REISSUE and ADD,
    which are called grants, have a `public_key`. An unused field is 0 or empty.

    `member_tag` is a keyed hash of the member's ID. `nonce` identifies the amendment, also when it
    is restored under another `sequence`. `previous_nonce` is that of the member's last amendment.
    """

    sequence: Index
    kind: AmendmentKind
    voter_index: Index
    public_key: Annotated[bytes, msgspec.Meta(max_length=PUBLIC_KEY_SIZE)]
    closes_at_s: Annotated[int, msgspec.Meta(ge=0, le=MAX_CLOSES_AT_S)]
    member_tag: Annotated[bytes, msgspec.Meta(max_length=MEMBER_TAG_SIZE)]
    nonce: _Nonce
    previous_nonce: _Nonce
    signature: Signature


class VotingResumed(Record, frozen=True, tag="voting_resumed"):
    """The officer's statement that, after one recovery, `amendment_count` amendments are all."""

    recovery_digest: Bytes32
    amendment_count: Index
    signature: Signature


def compute_resumption_digest(manifest_digest: bytes, entry: VotingResumed) -> bytes:
    """Return the message that the officer signs."""
    fields = (entry.recovery_digest, entry.amendment_count)
    return hash_fields("voting-resumed", manifest_digest, *fields)


def sign_resumption(
    manifest: Manifest, officer_key: SigningKey, recovery_digest: bytes, amendment_count: int
) -> VotingResumed:
    """Return the entry that ends the wait after the recovery with `recovery_digest`."""
    entry = VotingResumed(recovery_digest, amendment_count, b"")
    signature = officer_key.sign(compute_resumption_digest(manifest.digest, entry))
    return msgspec.structs.replace(entry, signature=signature)


def compute_amendment_digest(manifest_digest: bytes, amendment: Amended) -> bytes:
    """Return the message that the officer signs."""
    return hash_fields(
        "amendment",
        manifest_digest,
        amendment.sequence,
        amendment.kind.encode(),
        amendment.voter_index,
        amendment.public_key,
        amendment.closes_at_s,
        amendment.member_tag,
        amendment.nonce,
        amendment.previous_nonce,
    )


def sign_amendment(
    manifest: Manifest,
    officer_key: SigningKey,
    sequence: int,
    kind: AmendmentKind,
    *,
    voter_index: int = 0,
    public_key: bytes = b"",
    closes_at_s: int = 0,
    member_tag: bytes = b"",
    nonce: bytes = b"",
    previous_nonce: bytes = b"",
) -> Amended:
    """Return the amendment with these fields, signed by `officer_key`."""
    fields = (voter_index, public_key, closes_at_s, member_tag, nonce, previous_nonce)
    return resign_amendment(manifest, officer_key, sequence, Amended(0, kind, *fields, b""))


def resign_amendment(
    manifest: Manifest, officer_key: SigningKey, sequence: int, amendment: Amended
) -> Amended:
    """Return the change of `amendment`, signed as the amendment number `sequence`."""
    amendment = msgspec.structs.replace(amendment, sequence=sequence)
    signature = officer_key.sign(compute_amendment_digest(manifest.digest, amendment))
    return msgspec.structs.replace(amendment, signature=signature)


def verify_amendment(manifest: Manifest, amendment: Amended) -> None:
    """Raise VerificationError unless `amendment` is well formed and the officer signed it."""
    if manifest.officer_key is None:
        raise VerificationError("the manifest has no officer_key, so it allows no amendment")
    kind = amendment.kind
    key_size = PUBLIC_KEY_SIZE if kind in (AmendmentKind.REISSUE, AmendmentKind.ADD) else 0
    sizes = (len(amendment.member_tag), len(amendment.nonce))
    if kind is AmendmentKind.EXTEND:
        is_well_formed = not any((amendment.voter_index, amendment.previous_nonce, *sizes))
    else:
        is_well_formed = sizes == (MEMBER_TAG_SIZE, NONCE_SIZE) and not amendment.closes_at_s
    if len(amendment.public_key) != key_size or not is_well_formed:
        raise VerificationError(f"the fields of amendment {amendment.sequence} do not fit {kind}")
    digest = compute_amendment_digest(manifest.digest, amendment)
    try:
        verify_signature(manifest.officer_key, digest, amendment.signature)
    except VerificationError as error:
        raise VerificationError(f"amendment {amendment.sequence}: {error}") from error


def verify_extension(manifest: Manifest, extension: Amended | None) -> float:
    """Return the closing time under `extension`, or the manifest's if it is None."""
    if extension is None:
        return manifest.closes_at_s
    verify_amendment(manifest, extension)
    if extension.closes_at_s <= manifest.closes_at_s:
        raise VerificationError(f"amendment {extension.sequence} does not extend the closing time")
    return extension.closes_at_s


class AmendmentLog:
    """The accepted amendments in order, and their effect.

    Voter indexes are less than `index_count`. `member_count` excludes the removed members, and
    `keyless_voters` are those and the ones with a revoked code. `digest` identifies `entries`.
    """

    def __init__(self, manifest: Manifest, amendments: Iterable[Amended] = ()) -> None:
        self.manifest = manifest
        self.entries: list[Amended] = []
        self.digest = manifest.digest
        self.keyless_voters: set[int] = set()
        self.latest_extension: Amended | None = None
        self.index_count = self.member_count = manifest.roll_size
        self.counts: Counter[AmendmentKind] = Counter(dict.fromkeys(AmendmentKind, 0))
        self._histories: dict[int, tuple[Amended, ...]] = {}
        self._latest_by_tag: dict[bytes, Amended] = {}
        for amendment in amendments:
            self.append(amendment)

    def __copy__(self) -> "AmendmentLog":
        return AmendmentLog(self.manifest, self.entries)

    @property
    def closes_at_s(self) -> float:
        """The closing time after all extensions."""
        return (self.latest_extension or self.manifest).closes_at_s

    @property
    def next_sequence(self) -> int:
        """The only sequence number that the ledger accepts next."""
        return len(self.entries) + 1

    def get_history(self, voter_index: int) -> tuple[Amended, ...]:
        """Return the amendments of `voter_index`, oldest first."""
        return self._histories.get(voter_index, ())

    def get_latest(self, member_tag: bytes) -> Amended | None:
        """Return the last amendment of the member with `member_tag`, under any voter index."""
        return self._latest_by_tag.get(member_tag)

    def is_member(self, voter_index: int) -> bool:
        """Return whether `voter_index` exists and was not removed."""
        history = self.get_history(voter_index)
        if history:
            return history[-1].kind is not AmendmentKind.REMOVE
        return voter_index < self.manifest.roll_size

    def has_key(self, voter_index: int) -> bool:
        """Return whether `voter_index` is a member whose code is not revoked."""
        history = self.get_history(voter_index)
        return bool(history[-1].public_key) if history else voter_index < self.manifest.roll_size

    def get_granted_key(self, voter_index: int) -> bytes:
        """Return the voter's current key if an amendment granted it, and otherwise no bytes."""
        history = self.get_history(voter_index)
        return history[-1].public_key if history else b""

    def find_conflict(self, amendment: Amended) -> AmendmentRejection | None:
        """Return why `amendment` cannot follow the accepted ones, if it cannot."""
        kind, voter_index = amendment.kind, amendment.voter_index
        if amendment.sequence != self.next_sequence:
            return AmendmentRejection.WRONG_SEQUENCE
        if kind is AmendmentKind.EXTEND:
            is_later = amendment.closes_at_s > self.closes_at_s
            return None if is_later else AmendmentRejection.NOT_LATER
        latest = self.get_latest(amendment.member_tag)
        if amendment.previous_nonce != (latest.nonce if latest else b""):
            return AmendmentRejection.WRONG_PREDECESSOR
        if kind is AmendmentKind.ADD:
            if latest and latest.kind is not AmendmentKind.REMOVE:
                return AmendmentRejection.ALREADY_A_MEMBER
            is_next = voter_index == self.index_count < MAX_ROLL_SIZE
            return None if is_next else AmendmentRejection.NOT_NEXT_INDEX
        if not self.is_member(voter_index):
            return AmendmentRejection.NOT_A_MEMBER
        # A voter index has one member tag, and a member tag has one voter index at a time.
        if self.get_history(voter_index)[-1:] != ((latest,) if latest else ()):
            return AmendmentRejection.WRONG_PREDECESSOR
        if kind is AmendmentKind.REVOKE and not self.has_key(voter_index):
            return AmendmentRejection.ALREADY_REVOKED
        return None

    def append(self, amendment: Amended) -> None:
        """Apply the accepted `amendment`."""
        self.entries.append(amendment)
        self.digest = hash_fields("amendments", self.digest, encode(amendment))
        self.counts[amendment.kind] += 1
        if amendment.kind is AmendmentKind.EXTEND:
            self.latest_extension = amendment
            return
        voter_index = amendment.voter_index
        self._histories[voter_index] = (*self.get_history(voter_index), amendment)
        self._latest_by_tag[amendment.member_tag] = amendment
        if amendment.public_key:
            self.keyless_voters.discard(voter_index)
        else:
            self.keyless_voters.add(voter_index)
        if amendment.kind is AmendmentKind.ADD:
            self.index_count += 1
            self.member_count += 1
        elif amendment.kind is AmendmentKind.REMOVE:
            self.member_count -= 1


class AmendableState(Protocol):
    """The part of the ledger's state that decides on an amendment."""

    @property
    def amendments(self) -> AmendmentLog: ...

    @property
    def grace_ended_index(self) -> int | None: ...

    def get_receipt_index(self, voter_index: int) -> int | None: ...

    def get_reserving_cluster(self, voter_index: int) -> bytes | None: ...

    def has_deposit(self, voter_index: int) -> bool: ...


def judge_amendment(state: AmendableState, amendment: Amended) -> AmendmentRejection | None:
    """Return why `state` rejects `amendment`, or None. Raise VerificationError for a forgery.

    A voter's key cannot change from the reservation or the deposit on. So the key that is current
    once a cluster or a set is open is the one that its attesters and every later audit check.
    """
    verify_amendment(state.amendments.manifest, amendment)
    if conflict := state.amendments.find_conflict(amendment):
        return conflict
    if state.grace_ended_index is not None:
        return AmendmentRejection.GRACE_ENDED
    if amendment.kind in (AmendmentKind.EXTEND, AmendmentKind.ADD):
        return None
    if state.get_receipt_index(amendment.voter_index) is not None:
        return AmendmentRejection.VOTER_COUNTED
    if state.has_deposit(amendment.voter_index):
        return AmendmentRejection.VOTER_DEPOSITED
    if state.get_reserving_cluster(amendment.voter_index) is not None:
        return AmendmentRejection.VOTER_RESERVED
    return None
