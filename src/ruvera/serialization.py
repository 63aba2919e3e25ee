"""MessagePack encoding of every binary wire and storage format."""

from typing import Annotated, Any, Generic, TypeVar

import msgspec

from ruvera.errors import VerificationError

T = TypeVar("T")

Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
Index = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
# Malicious candidates can advance the term by thousands a second. JavaScript is exact below 2**53.
Term = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]


class Record(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """An immutable value, encoded as an array of its tag (if any) and its fields in order."""


encode = msgspec.msgpack.Encoder().encode


class Decoder(Generic[T]):
    """Decodes and validates one type, or one tagged union, from untrusted bytes."""

    def __init__(self, value_type: Any, description: str) -> None:
        self._decoder: msgspec.msgpack.Decoder[T] = msgspec.msgpack.Decoder(value_type)
        self._description = description

    def decode(self, data: bytes | memoryview) -> T:
        """Return the value in `data`, or raise VerificationError."""
        try:
            return self._decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise VerificationError(f"malformed {self._description}: {error}") from error
