"""The officer's signed changes to the closing time and the electorate, and their ledger rule."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence
from copy import copy
from enum import StrEnum
from itertools import pairwise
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
# The JSON of one PostalMarked then fits the 16 KiB of an HTTP request.
MAX_MARKS_PER_AMENDMENT = 1500

_Nonce = Annotated[bytes, msgspec.Meta(max_length=NONCE_SIZE)]


class AmendmentKind(StrEnum):
    """REVOKE leaves a member without a key. REMOVE also ends the membership.

    POSTAL, the kind of a PostalMarked, leaves members without a key, and lets them vote on paper.
    """

    EXTEND = "extend"
    REVOKE = "revoke"
    REISSUE = "reissue"
    ADD = "add"
    REMOVE = "remove"
    POSTAL = "postal"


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

    def list_voters(self) -> Sequence[int]:
        """Return the voters whom this amendment changes."""
        return () if self.kind is AmendmentKind.EXTEND else (self.voter_index,)


class PostalMarked(Amended, frozen=True, tag="postal_marked"):
    """An amendment that marks the ascending `voter_indexes`, and is in no member's chain.

    It uses only `nonce` besides. A member's next amendment clears the mark.
    """

    voter_indexes: Annotated[
        tuple[Index, ...], msgspec.Meta(min_length=1, max_length=MAX_MARKS_PER_AMENDMENT)
    ]

    def list_voters(self) -> Sequence[int]:
        """Override Amended."""
        return self.voter_indexes


# The type to decode, since a decoder accepts no subclass by itself.
AnyAmendment = Amended | PostalMarked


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
        *([encode(amendment.voter_indexes)] if isinstance(amendment, PostalMarked) else []),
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


def sign_postal_marks(
    manifest: Manifest, officer_key: SigningKey, sequence: int, voters: Iterable[int], nonce: bytes
) -> Amended:
    """Return the PostalMarked of the distinct `voters`, signed by `officer_key`."""
    marks = PostalMarked(
        0, AmendmentKind.POSTAL, 0, b"", 0, b"", nonce, b"", b"", (*sorted(voters),)
    )
    return resign_amendment(manifest, officer_key, sequence, marks)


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
    if isinstance(amendment, PostalMarked) or kind is AmendmentKind.POSTAL:
        is_well_formed = (
            isinstance(amendment, PostalMarked)
            and (kind, sizes) == (AmendmentKind.POSTAL, (0, NONCE_SIZE))
            and not any((amendment.voter_index, amendment.closes_at_s, amendment.previous_nonce))
            and all(first < second for first, second in pairwise(amendment.voter_indexes))
        )
    elif kind is AmendmentKind.EXTEND:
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
    `keyless_voters` are those, the ones with a revoked code and the `postal_voters`. `digest`
    identifies `entries`. `counts` has the number of marks under POSTAL, once there is one.
    """

    def __init__(self, manifest: Manifest, amendments: Iterable[Amended] = ()) -> None:
        self.manifest = manifest
        self.entries: list[Amended] = []
        self.digest = manifest.digest
        self.keyless_voters: set[int] = set()
        self.postal_voters: set[int] = set()
        self.latest_extension: Amended | None = None
        self.index_count = self.member_count = manifest.roll_size
        self.counts: Counter[AmendmentKind] = Counter(
            {kind: 0 for kind in AmendmentKind if kind is not AmendmentKind.POSTAL}
        )
        self._histories: dict[int, tuple[Amended, ...]] = {}
        self._latest_by_tag: dict[bytes, Amended] = {}
        for amendment in amendments:
            self.append(amendment)

    def __copy__(self) -> "AmendmentLog":
        result = object.__new__(AmendmentLog)
        for name, value in vars(self).items():
            setattr(result, name, copy(value) if isinstance(value, list | set | dict) else value)
        return result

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

    def select_amended_voters(self, voter_indexes: Iterable[int]) -> set[int]:
        """Return those of `voter_indexes` who have a history."""
        return self._histories.keys() & voter_indexes if self._histories else set()

    def find_conflict(self, amendment: Amended) -> AmendmentRejection | None:
        """Return why `amendment` cannot follow the accepted ones, if it cannot."""
        kind, voter_index = amendment.kind, amendment.voter_index
        if amendment.sequence != self.next_sequence:
            return AmendmentRejection.WRONG_SEQUENCE
        if kind is AmendmentKind.EXTEND:
            is_later = amendment.closes_at_s > self.closes_at_s
            return None if is_later else AmendmentRejection.NOT_LATER
        if kind is AmendmentKind.POSTAL:
            are_members = all(map(self.is_member, amendment.list_voters()))
            return None if are_members else AmendmentRejection.NOT_A_MEMBER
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
        chain = [item for item in self.get_history(voter_index) if item.member_tag]
        if chain[-1:] != ([latest] if latest else []):
            return AmendmentRejection.WRONG_PREDECESSOR
        if kind is AmendmentKind.REVOKE and not self.has_key(voter_index):
            return AmendmentRejection.ALREADY_REVOKED
        return None

    def append(self, amendment: Amended) -> None:
        """Apply the accepted `amendment`."""
        self.entries.append(amendment)
        self.digest = hash_fields("amendments", self.digest, encode(amendment))
        if isinstance(amendment, PostalMarked):
            self._mark_voters(amendment)
            return
        self.counts[amendment.kind] += 1
        if amendment.kind is AmendmentKind.EXTEND:
            self.latest_extension = amendment
            return
        voter_index = amendment.voter_index
        self._histories[voter_index] = (*self.get_history(voter_index), amendment)
        self._latest_by_tag[amendment.member_tag] = amendment
        self.postal_voters.discard(voter_index)
        if amendment.public_key:
            self.keyless_voters.discard(voter_index)
        else:
            self.keyless_voters.add(voter_index)
        if amendment.kind is AmendmentKind.ADD:
            self.index_count += 1
            self.member_count += 1
        elif amendment.kind is AmendmentKind.REMOVE:
            self.member_count -= 1

    def _mark_voters(self, marks: PostalMarked) -> None:
        voters, suffix = marks.voter_indexes, (marks,)
        self.counts[marks.kind] += len(voters)
        self.postal_voters.update(voters)
        self.keyless_voters.update(voters)
        # A concatenation with an empty history is `suffix` itself, so it takes no memory.
        self._histories.update([(voter, self.get_history(voter) + suffix) for voter in voters])


class AmendableState(Protocol):
    """The part of the ledger's state that decides on an amendment."""

    @property
    def amendments(self) -> AmendmentLog: ...

    @property
    def grace_ended_index(self) -> int | None: ...

    @property
    def refused_amendments(self) -> Container[Amended]: ...

    def get_receipt_index(self, voter_index: int) -> int | None: ...

    def get_reserving_cluster(self, voter_index: int) -> bytes | None: ...

    def has_deposit(self, voter_index: int) -> bool: ...


def is_uncommitted_refusal(
    state: AmendableState, amendment: Amended, rejection: str | None
) -> bool:
    """Return whether `rejection` is final only once the ledger has it, as a rejected entry.

    The trustees can delete a deposit, after which anyone could submit `amendment` again.
    """
    return (
        rejection == AmendmentRejection.VOTER_DEPOSITED
        and not state.amendments.manifest.has_version_4_rules
        and amendment not in state.refused_amendments
    )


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
    voters = amendment.list_voters()
    if any(state.get_receipt_index(voter) is not None for voter in voters):
        return AmendmentRejection.VOTER_COUNTED
    if amendment in state.refused_amendments or any(map(state.has_deposit, voters)):
        return AmendmentRejection.VOTER_DEPOSITED
    if any(map(state.get_reserving_cluster, voters)):
        return AmendmentRejection.VOTER_RESERVED
    return None
