"""Amendments that name no member tag, their ledger rule, and the officer's history of them."""

from pathlib import Path
from typing import Annotated

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import PUBLIC_KEY_SIZE, verify_signature
from ruvera.election.amendments import MAX_CLOSES_AT_S, Amended, AmendmentKind, AmendmentLog
from ruvera.election.files import decode_versioned_json, read_bounded_file
from ruvera.election.manifest import MAX_ROLL_SIZE, Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Index, Record, Signature

_HISTORY_VERSION = 2
_MAX_HISTORY_BYTES = 2**30


class StoredAmendment(Record, frozen=True, tag="amended"):
    """The officer's amendment number `sequence`. An unused field is 0 or empty."""

    sequence: Index
    kind: AmendmentKind
    voter_index: Index
    public_key: Annotated[bytes, msgspec.Meta(max_length=PUBLIC_KEY_SIZE)]
    closes_at_s: Annotated[int, msgspec.Meta(ge=0, le=MAX_CLOSES_AT_S)]
    signature: Signature

    def __post_init__(self) -> None:
        if self.kind is AmendmentKind.POSTAL:
            raise ValueError("no earlier release has the kind 'postal'")

    def convert(self) -> Amended:
        """Return the same change in today's type, under which its signature is not valid."""
        return Amended(
            **msgspec.structs.asdict(self), member_tag=b"", nonce=b"", previous_nonce=b""
        )


class _StoredHistory(msgspec.Struct, frozen=True):
    dropped: list[StoredAmendment] = []
    superseded: list[StoredAmendment] = []


def verify_amendment(manifest: Manifest, amendment: StoredAmendment) -> None:
    """Raise VerificationError unless `amendment` is well formed and the officer signed it."""
    sequence, kind, voter_index, public_key, closes_at_s, signature = msgspec.structs.astuple(
        amendment
    )
    key_size = PUBLIC_KEY_SIZE if kind in (AmendmentKind.REISSUE, AmendmentKind.ADD) else 0
    unused_value = voter_index if kind is AmendmentKind.EXTEND else closes_at_s
    if manifest.officer_key is None or len(public_key) != key_size or unused_value:
        raise VerificationError(f"amendment {sequence} is malformed, or there is no officer_key")
    fields = (sequence, kind.encode(), voter_index, public_key, closes_at_s)
    verify_signature(
        manifest.officer_key, hash_fields("amendment", manifest.digest, *fields), signature
    )


def find_conflict(log: AmendmentLog, amendment: StoredAmendment) -> str | None:
    """Return the rejection of an `amendment` that cannot follow those of `log`."""
    kind, voter_index = amendment.kind, amendment.voter_index
    if amendment.sequence != log.next_sequence:
        return "wrong_sequence"
    if kind is AmendmentKind.EXTEND:
        return None if amendment.closes_at_s > log.closes_at_s else "not_later"
    if kind is AmendmentKind.ADD:
        return None if voter_index == log.index_count < MAX_ROLL_SIZE else "not_next_index"
    if not log.is_member(voter_index):
        return "not_a_member"
    is_revoked = kind is AmendmentKind.REVOKE and not log.has_key(voter_index)
    return "already_revoked" if is_revoked else None


def read_lost_amendments(directory: Path, manifest: Manifest) -> list[Amended]:
    """Return the superseded and the dropped amendments of the officer's history in `directory`."""
    path = directory / f"amendments-{manifest.digest.hex()[:16]}.json"
    if not path.exists():
        return []
    data = read_bounded_file(path, "amendment history", _MAX_HISTORY_BYTES)
    history = decode_versioned_json(data, _StoredHistory, _HISTORY_VERSION, str(path))
    return [item.convert() for item in (*history.superseded, *history.dropped)]
