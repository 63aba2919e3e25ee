"""The JSON lines of a record's ledger and evidence files.

A ledger line holds its entry once, in readable form, and the verifier rebuilds the signed bytes
from that form. So what an auditor reads is what was verified.
"""

from typing import Annotated, Any

import msgspec

from ruvera.election.amendments import AmendmentKind
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.entries import (
    ENTRY_VERSION,
    decode_verdict,
    encode_entry,
    try_decode_entry,
)
from ruvera.errors import VerificationError
from ruvera.serialization import Index, Record, encode

RAW_ENTRY_TYPE = "raw"
_ENUM_VALUES = frozenset(AmendmentKind)
# The only field whose string is neither hexadecimal nor among _ENUM_VALUES.
_TEXT_FIELD = "reason"


class LedgerLine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One entry and its verdict, with fields in their binary order and bytes in hexadecimal.

    A payload that is not canonical has the `type` "raw" and the one field "payload".
    `leaf_hash` is redundant: it lets the verifier name a changed line.
    """

    index: Index
    type: str
    entry: dict[str, Any]
    verdict: dict[str, Any]
    leaf_hash: str


class EvidenceLine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The evidence (base64) of the accepted subtotal at `ledger_index`."""

    ledger_index: Index
    cluster_id: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
    evidence: bytes


def build_ledger_line(index: int, payload: bytes, verdict: bytes) -> LedgerLine:
    """Return the readable form of the encoded entry and verdict at `index`."""
    entry = try_decode_entry(payload)
    if entry is None or encode_entry(entry) != payload:
        entry_type, fields = RAW_ENTRY_TYPE, {"payload": payload.hex()}
    else:
        entry_type, fields = str(entry.__struct_config__.tag), convert_to_json(entry)
    return LedgerLine(
        index=index,
        type=entry_type,
        entry=fields,
        verdict=convert_verdict_to_json(verdict),
        leaf_hash=hash_ledger_leaf(payload, verdict).hex(),
    )


def restore_ledger_entry(line: LedgerLine) -> tuple[bytes, bytes]:
    """Return the encoded entry and verdict of `line`. The caller checks `line.leaf_hash`."""
    payload, verdict = encode_line_fields(line, ENTRY_VERSION)
    expected_line = build_ledger_line(line.index, payload, verdict)
    if msgspec.structs.replace(expected_line, leaf_hash=line.leaf_hash) != line:
        raise VerificationError("its fields do not match its type")
    return payload, verdict


def encode_line_fields(line: LedgerLine, entry_version: int) -> tuple[bytes, bytes]:
    """Return the payload and the verdict that the values of `line` encode, whatever their names."""
    try:
        if line.type == RAW_ENTRY_TYPE:
            payload = bytes.fromhex(line.entry["payload"])
        else:
            payload = bytes([entry_version]) + encode([line.type, *_convert_from_json(line.entry)])
        rejection, *other_fields = line.verdict.values()
        verdict = encode([rejection, *_convert_from_json(other_fields)])
    except (KeyError, OverflowError, RecursionError, TypeError, ValueError) as error:
        raise VerificationError(f"a field is malformed: {error}") from error
    return payload, verdict


def convert_verdict_to_json(verdict: bytes) -> dict[str, Any]:
    """Return the readable form of the encoded `verdict`, which omits the same empty fields."""
    fields: dict[str, Any] = convert_to_json(decode_verdict(verdict))
    for name in ("members_digest", "conflicts"):
        if fields[name]:
            break
        del fields[name]
    return fields


def convert_to_json(value: Any) -> Any:
    """Return the readable form of an entry, a verdict or one of their fields."""
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, tuple):
        return [item if isinstance(item, int) else convert_to_json(item) for item in value]
    if isinstance(value, Record):
        return {name: convert_to_json(getattr(value, name)) for name in value.__struct_fields__}
    return value


def _convert_from_json(value: Any) -> Any:
    if isinstance(value, str):
        return value if value in _ENUM_VALUES else bytes.fromhex(value)
    if isinstance(value, list):
        return [item if isinstance(item, int) else _convert_from_json(item) for item in value]
    if isinstance(value, dict):
        return [
            item if key == _TEXT_FIELD else _convert_from_json(item) for key, item in value.items()
        ]
    return value
