"""Seeded mutations of bytes, and of the MessagePack or JSON values that they encode."""

from contextlib import suppress
from random import Random

import msgspec

from ruvera.crypto.group import BASE, ORDER

_BOUNDARY_INTEGERS = (-(2**63), -1, 0, 1, 9, 10, 50, 51, 255, 256, 2**24, 2**31 - 1, 2**64 - 1)
_BOUNDARY_VALUES = (None, True, "", "\x00", b"", [], {}, [[]], 0.5, 1e308, float("nan"))
_BOUNDARY_BYTES = (
    bytes(65),  # the identity
    BASE.encode(),
    ORDER.to_bytes(32),
    b"\xff" * 4,
    b"\x91" * 5000,  # deep nesting
    b'{"unknown":' + b"[" * 5000,
    b"9" * 5000,
    # MessagePack headers of a binary, an extension, a string, an array and a map of 2**31 items.
    *(bytes([tag, 0x7F, 0xFF, 0xFF, 0xFF]) for tag in (0xC6, 0xC9, 0xDB, 0xDD, 0xDF)),
)


def mutate_input(data: bytes, rng: Random) -> bytes:
    """Return a mutation of `data` that usually keeps its syntax, to reach the checks behind it."""
    if rng.random() < 0.7:
        for codec in (msgspec.json, msgspec.msgpack):
            with suppress(msgspec.DecodeError, UnicodeDecodeError):
                return codec.encode(mutate_value(codec.decode(data), rng))
    for _ in range(rng.choice((1, 1, 1, 4))):
        data = mutate_bytes(data, rng)
    return data


def mutate_bytes(data: bytes, rng: Random) -> bytes:
    """Return `data` with one range overwritten, inserted, repeated or removed."""
    start = rng.choice((0, *(rng.randint(0, len(data)),) * 4))
    end = rng.randint(start, len(data))
    chunk = rng.choice(_BOUNDARY_BYTES) if rng.random() < 0.5 else rng.randbytes(1)
    match rng.randrange(6):
        case 0:
            return data[:start]
        case 1:
            return data[:start] + data[end:]
        case 2:
            return data[:end] + data[start:]
        case 3:
            return data[:start] + chunk + data[start:]
        case _:
            return data[:start] + chunk + data[start + len(chunk) :]


def mutate_value(value: object, rng: Random) -> object:
    """Return `value` with one nested item replaced. Containers are modified."""
    if rng.random() < 0.05:
        return rng.choice(_BOUNDARY_VALUES + _BOUNDARY_INTEGERS)
    match value:
        case bool():
            return not value
        case int():
            return rng.choice((value ^ 1, value ^ 2, *_BOUNDARY_INTEGERS))
        case bytes():
            return mutate_input(value, rng)
        case str():
            return mutate_bytes(value.encode(), rng).decode("latin-1")
        case [_, *_] if rng.random() < 0.15:
            return rng.choice((value[1:], value[::-1], value * 6, rng.choices(value, k=len(value))))
        case list() | dict() if value:
            key = rng.randrange(len(value)) if isinstance(value, list) else rng.choice(list(value))
            value[key] = mutate_value(value[key], rng)
            return value
        case _:
            return rng.choice((*_BOUNDARY_VALUES, rng.randbytes(32), [0], [2**31 - 1]))
