"""Domain-separated hashing with one canonical, injective encoding."""

import struct
from functools import cache
from hashlib import sha256
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _hashlib import HASH

DIGEST_SIZE = 32
_DOMAIN_PREFIX = b"ruvera/1/"
_pack_length = struct.Struct(">I").pack
_pack_integer = struct.Struct(">IQ").pack


def hash_fields(domain: str, *fields: bytes | int) -> bytes:
    """Return the SHA-256 digest of `domain` and `fields`.

    Each is preceded by its length in 4 big-endian bytes. An int is 8 big-endian bytes.
    """
    state = _hash_domain(domain).copy()
    for field in fields:
        # A failing `isinstance` costs more than the comparison of the type.
        if type(field) is not bytes and isinstance(field, int):
            state.update(_pack_integer(8, field))
        else:
            state.update(_pack_length(len(field)))
            state.update(field)
    return state.digest()


@cache
def _hash_domain(domain: str) -> "HASH":
    data = _DOMAIN_PREFIX + domain.encode()
    return sha256(_pack_length(len(data)) + data)
