"""The frames for clients of other wire versions: version 4 is served, and any other refused."""

from typing import Literal

import msgspec

from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.frames import (
    PROTOCOL_VERSION,
    Certificate,
    Excluded,
    RefusalReason,
    decode_server_frame,
)
from ruvera.protocol.roster import verify_permits
from ruvera.serialization import Decoder, encode

SUPPORTED_VERSIONS = (4, PROTOCOL_VERSION)

# The Refused frame of version 1. A client rejects a frame that has a field of a later version.
VERSION_REFUSAL_FRAME = encode(["refused", RefusalReason.UNSUPPORTED_VERSION])


class _FirstFrame(msgspec.Struct, array_like=True):
    tag: Literal["open", "hello"]
    version: int


_decode_first_frame = Decoder[_FirstFrame](_FirstFrame, "first frame").decode


def is_other_version(first_frame: bytes) -> bool:
    """Return whether `first_frame` is an Open or Hello of an unsupported version, in any layout."""
    try:
        return _decode_first_frame(first_frame).version not in SUPPORTED_VERSIONS
    except VerificationError:
        return False


def convert_request(manifest: Manifest, data: bytes, version: int, has_released: bool) -> bytes:
    """Return a coordinator's frame `data` in the wire `version`.

    Verify the permits that `version` omits, unless the device has stated `has_released`.
    """
    frame = None if version == PROTOCOL_VERSION else decode_server_frame(data)
    if not isinstance(frame, Certificate):
        return data
    if not has_released:
        verify_permits(manifest, frame)
    return encode_for_version(frame, version)


def encode_for_version(frame: Certificate | Excluded, version: int) -> bytes:
    """Return `frame` in the wire `version`. A certificate of version 4 has no `permits`."""
    return encode(frame if version == PROTOCOL_VERSION else _omit_permits(frame))


def _omit_permits(frame: Certificate | Excluded) -> tuple[object, ...]:
    *fields, last_field = msgspec.structs.astuple(frame)
    if isinstance(frame, Excluded):
        fields.append(last_field and _omit_permits(last_field))
    return frame.__struct_config__.tag, *fields
