"""The refusal of a client that speaks another wire version."""

from typing import Literal

import msgspec

from ruvera.errors import VerificationError
from ruvera.protocol.frames import PROTOCOL_VERSION, RefusalReason
from ruvera.serialization import Decoder, encode

# The Refused frame of version 1. A client rejects a frame that has a field of a later version.
VERSION_REFUSAL_FRAME = encode(["refused", RefusalReason.UNSUPPORTED_VERSION])


class _FirstFrame(msgspec.Struct, array_like=True):
    tag: Literal["open", "hello"]
    version: int


_decode_first_frame = Decoder[_FirstFrame](_FirstFrame, "first frame").decode


def is_other_version(first_frame: bytes) -> bool:
    """Return whether `first_frame` is an Open or Hello of an unsupported version, in any layout."""
    try:
        return _decode_first_frame(first_frame).version != PROTOCOL_VERSION
    except VerificationError:
        return False
