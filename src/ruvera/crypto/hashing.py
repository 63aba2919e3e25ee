"""Domain-separated hashing with one canonical, injective encoding."""

import struct
from functools import cache
from hashlib import sha256

DIGEST_SIZE = 32
_DOMAIN_PREFIX = b"ruvera/1/"
_pack_length = struct.Struct(">I").pack
_pack_integer = struct.Struct(">IQ").pack


def hash_fields(domain: str, *fields: bytes | int) -> bytes:
    """Return the SHA-256 digest of `domain` and `fields`.

    Each is preceded by its length in 4 big-endian bytes. An int is 8 big-endian bytes.
    """
    data = _encode_domain(domain)
    for field in fields:
        data += (
            _pack_integer(8, field) if isinstance(field, int) else _pack_length(len(field)) + field
        )
    return sha256(data).digest()


@cache
def _encode_domain(domain: str) -> bytes:
    data = _DOMAIN_PREFIX + domain.encode()
    return _pack_length(len(data)) + data
