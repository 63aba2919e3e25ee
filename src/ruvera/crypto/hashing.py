"""Domain-separated hashing with one canonical, injective encoding."""

from hashlib import sha256

DIGEST_SIZE = 32
_DOMAIN_PREFIX = b"ruvera/1/"


def hash_fields(domain: str, *fields: bytes | int) -> bytes:
    """Return the SHA-256 digest of `domain` and `fields`.

    Each is preceded by its length in 4 big-endian bytes. An int is 8 big-endian bytes.
    """
    parts = []
    for field in (_DOMAIN_PREFIX + domain.encode(), *fields):
        data = field.to_bytes(8) if isinstance(field, int) else field
        parts.append(len(data).to_bytes(4))
        parts.append(data)
    return sha256(b"".join(parts)).digest()
