"""The secp256k1 group, including the identity element that libsecp256k1 cannot represent.

Calls go to coincurve's cffi module directly, because its classes add a copy and a range check to
each operation. Only `Point.multiply_secret` and `multiply_base` use constant-time curve arithmetic.
"""

import struct
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import compress, repeat
from itertools import count as count_from
from random import Random
from sys import byteorder
from threading import Lock
from typing import Any

from coincurve._libsecp256k1 import ffi, lib  # type: ignore[import-not-found]
from coincurve.context import GLOBAL_CONTEXT

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.table_memory import allocate_table, get_address
from ruvera.errors import InvariantError, VerificationError

ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
# The cube root of 1 modulo ORDER by which libsecp256k1 splits a scalar into two halves.
ENDOMORPHISM_SCALAR = 0x5363AD4CC05C30E0A5261C028812645A122E22EA20816678DF02967C1B23BD72
POINT_SIZE = 65
COMPRESSED_POINT_SIZE = 33
SCALAR_SIZE = 32
# Above the uses of the election key by one ballot with 128 slots in a roster of 50.
MAX_USES_WITHOUT_TABLE = 256

_CONTEXT = GLOBAL_CONTEXT.ctx
_IDENTITY_ENCODING = bytes(POINT_SIZE)
_EVEN_TAG = 2
_UNCOMPRESSED_TAG = 4
_HANDLE_TYPE = ffi.typeof("secp256k1_pubkey *")
_ENCODING_TYPE = ffi.typeof(f"unsigned char[{POINT_SIZE}]")
_SIZE_TYPE = ffi.typeof("size_t *")
_HANDLE_ARRAY_TYPE = ffi.typeof("secp256k1_pubkey *[]")
_ENTRY_SIZE = ffi.sizeof("secp256k1_pubkey")
_ROW_SIZE = 256 * _ENTRY_SIZE
_POINTER = struct.Struct("P")
_ROW_POINTERS = struct.Struct(f"{SCALAR_SIZE}P")
# A table's digit d stands for d + 1, since the identity can be no entry.
_DIGIT_OFFSETS = int.from_bytes(b"\x01" * SCALAR_SIZE)
_table_lock = Lock()

# A cffi `secp256k1_pubkey *` that is never modified once shared, or None for the identity.
_Handle = Any


class Point:
    """An immutable group element. Obtain one from `Point.decode` or from arithmetic."""

    __slots__ = ("_encoding", "_handle")

    def __init__(self, handle: _Handle, encoding: bytes | None = None) -> None:
        self._handle = handle
        self._encoding = encoding

    @staticmethod
    def decode(data: bytes) -> "Point":
        """Return the point with the canonical encoding `data`, or raise VerificationError."""
        if len(data) != POINT_SIZE:
            raise VerificationError(f"point has {len(data)} bytes, expected {POINT_SIZE}")
        data = bytes(data)
        if data == _IDENTITY_ENCODING:
            return IDENTITY
        # libsecp256k1 also parses the hybrid tags 6 and 7, which would be second encodings.
        handle = _parse_sec1(data) if data[0] == _UNCOMPRESSED_TAG else None
        if handle is None:
            raise VerificationError("point is not an uncompressed secp256k1 point")
        return Point(handle, data)

    @staticmethod
    def decode_compressed(data: bytes) -> "Point":
        """Invert `encode_compressed`, or raise VerificationError."""
        if data == bytes(COMPRESSED_POINT_SIZE):
            return IDENTITY
        if len(data) != COMPRESSED_POINT_SIZE or (handle := _parse_sec1(data)) is None:
            raise VerificationError("point is not a compressed secp256k1 point")
        return Point(handle)

    def encode_compressed(self) -> bytes:
        """Return the compressed SEC1 encoding, or 33 zero bytes for the identity."""
        encoding = self.encode()
        tag = 0 if self._handle is None else _EVEN_TAG + encoding[-1] % 2
        return bytes([tag]) + encoding[1:COMPRESSED_POINT_SIZE]

    def encode(self) -> bytes:
        """Return the uncompressed SEC1 encoding, or 65 zero bytes for the identity."""
        if self._encoding is None:
            output = ffi.new(_ENCODING_TYPE)
            size = ffi.new(_SIZE_TYPE, POINT_SIZE)
            lib.secp256k1_ec_pubkey_serialize(
                _CONTEXT, output, size, self._handle, lib.SECP256K1_EC_UNCOMPRESSED
            )
            self._encoding = bytes(ffi.buffer(output))
        return self._encoding

    def multiply_secret(self, scalar: int) -> "Point":
        """Return `self * scalar` by constant-time curve arithmetic, for a long-lived `scalar`."""
        scalar %= ORDER
        if scalar == 0 or self._handle is None:
            return IDENTITY
        output = ffi.new(_ENCODING_TYPE)
        secret = scalar.to_bytes(SCALAR_SIZE)
        if not lib.secp256k1_ecdh(_CONTEXT, output, self._handle, secret, _copy_point, ffi.NULL):
            raise InvariantError("secp256k1_ecdh rejected a reduced, nonzero scalar")
        return Point.decode(bytes(ffi.buffer(output)))

    def __mul__(self, scalar: int) -> "Point":
        scalar %= ORDER
        if scalar == 0 or self._handle is None:
            return IDENTITY
        if scalar == 1:
            return self
        handle = ffi.new(_HANDLE_TYPE, self._handle[0])
        if not lib.secp256k1_ec_pubkey_tweak_mul(_CONTEXT, handle, scalar.to_bytes(SCALAR_SIZE)):
            raise InvariantError("secp256k1_ec_pubkey_tweak_mul rejected a reduced, nonzero scalar")
        return Point(handle)

    def __neg__(self) -> "Point":
        if self._handle is None:
            return self
        handle = ffi.new(_HANDLE_TYPE, self._handle[0])
        lib.secp256k1_ec_pubkey_negate(_CONTEXT, handle)
        return Point(handle)

    def __add__(self, other: "Point") -> "Point":
        return sum_points((self, other))

    def __sub__(self, other: "Point") -> "Point":
        return sum_points((self, -other))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Point) and self.encode() == other.encode()

    def __hash__(self) -> int:
        return hash(self.encode())

    def __reduce__(self) -> tuple[Any, ...]:
        return Point.decode, (self.encode(),)

    def __repr__(self) -> str:
        return f"Point({self.encode().hex()})"


IDENTITY = Point(None, _IDENTITY_ENCODING)


def _write_coordinates(output: Any, x: Any, y: Any, _user_data: Any) -> int:
    """Replace the hash function of ECDH, so that it returns the point itself."""
    output[0] = _UNCOMPRESSED_TAG
    ffi.memmove(output + 1, x, SCALAR_SIZE)
    ffi.memmove(output + 1 + SCALAR_SIZE, y, SCALAR_SIZE)
    return 1


_copy_point = ffi.callback("secp256k1_ecdh_hash_function", _write_coordinates)


def _parse_sec1(data: bytes) -> _Handle:
    handle = ffi.new(_HANDLE_TYPE)
    return handle if lib.secp256k1_ec_pubkey_parse(_CONTEXT, handle, data, len(data)) else None


def _sum_handles(handles: Sequence[_Handle]) -> Point:
    if not handles:
        return IDENTITY
    total = ffi.new(_HANDLE_TYPE)
    # The call fails only when the sum is the identity.
    is_finite = lib.secp256k1_ec_pubkey_combine(_CONTEXT, total, handles, len(handles))
    return Point(total) if is_finite else IDENTITY


def sum_points(points: Iterable[Point]) -> Point:
    """Return the sum of `points`, with one field inversion in total."""
    return _sum_handles([point._handle for point in points if point._handle is not None])


def _parse_finite_points(encodings: Sequence[bytes]) -> list[_Handle]:
    """Return a new handle for each of `encodings`, which have 65 bytes, with no Point for each."""
    handles = list(map(ffi.new, repeat(_HANDLE_TYPE, len(encodings))))
    parse = lib.secp256k1_ec_pubkey_parse
    if not all(map(bytes.startswith, encodings, repeat(b"\x04"))) or not all(
        map(parse, repeat(_CONTEXT), handles, encodings, map(len, encodings))
    ):
        raise VerificationError("point is not an uncompressed secp256k1 point")
    return handles


def sum_encoded_points(encodings: Sequence[bytes]) -> Point:
    """Return the sum of the encoded points, or raise VerificationError."""
    items = [item for item in encodings if item != _IDENTITY_ENCODING]
    return _sum_handles(_parse_finite_points(items))


def combine_encoded_points(encodings: Sequence[bytes], scalars: Sequence[int]) -> Point:
    """Return the sum of each encoded point times its reduced scalar, or raise VerificationError."""
    if len(encodings) == len(scalars) == 1:
        return Point.decode(encodings[0]) * scalars[0]
    is_finite = [item != _IDENTITY_ENCODING for item in encodings]
    handles = _parse_finite_points(list(compress(encodings, is_finite)))
    multiply = lib.secp256k1_ec_pubkey_tweak_mul
    # The multiplication is in place, and fails only for the scalar 0.
    products = [
        handle
        for handle, scalar in zip(handles, compress(scalars, is_finite), strict=True)
        if scalar == 1 or multiply(_CONTEXT, handle, scalar.to_bytes(SCALAR_SIZE))
    ]
    return Point(products[0]) if len(products) == 1 else _sum_handles(products)


def multiply_base(scalar: int) -> Point:
    """Return `BASE * scalar`, by libsecp256k1's key generation routine."""
    handle = ffi.new(_HANDLE_TYPE)
    secret = (scalar % ORDER).to_bytes(SCALAR_SIZE)
    return Point(handle) if lib.secp256k1_ec_pubkey_create(_CONTEXT, handle, secret) else IDENTITY


class Generator:
    """A long-lived `point`, with a table: entry d of `rows[i]` is `point * (d + 1) * 256**i`.

    A table costs as much as 1,000 multiplications, so a device that casts one ballot builds none.
    """

    def __init__(self, point: Point) -> None:
        if point == IDENTITY:
            raise VerificationError("the identity cannot be a generator or an election key")
        self.point: Point = point
        self.rows: list[bytes] | list[memoryview] = []
        # Once the table is complete, a C array of the rows' addresses, read as one integer.
        self.row_addresses = 0
        self.use_count = 0

    def add_row(self) -> None:
        """Extend the table, which is complete with SCALAR_SIZE rows."""
        with _table_lock:
            if self.row_addresses:
                return
            row = ffi.new("secp256k1_pubkey[256]")
            row[0] = (self.point * 256 ** len(self.rows))._handle[0]
            for digit in range(1, 256):
                lib.secp256k1_ec_pubkey_combine(_CONTEXT, row + digit, (row, row + digit - 1), 2)
            self.rows = [*map(bytes, self.rows), bytes(ffi.buffer(row))]
            if len(self.rows) == SCALAR_SIZE:
                self._move_rows(allocate_table())

    def _move_rows(self, table: memoryview) -> None:
        table[:] = b"".join(self.rows)
        self.rows = [table[start : start + _ROW_SIZE] for start in range(0, len(table), _ROW_SIZE)]
        addresses = [get_address(ffi.from_buffer(row)) for row in self.rows]
        self.row_addresses = int.from_bytes(_ROW_POINTERS.pack(*addresses), byteorder)


def combine_generators(terms: Iterable[tuple[Generator, int]], addend: Point = IDENTITY) -> Point:
    """Return `addend` plus the sum of `generator * scalar` over `terms`.

    A call adds at most one row to one table, so that none stalls a server's event loop.
    """
    points, frequent_generator = [addend], None
    generators, pointers = [], bytearray()  # `generators` keeps the targets of `pointers` alive.
    for generator, scalar in terms:
        if row_addresses := generator.row_addresses:
            # Two operations on a long integer yield all pointers, with no object for each.
            digits = ((scalar - _DIGIT_OFFSETS) % ORDER).to_bytes(SCALAR_SIZE, "little")
            offsets = int.from_bytes(_ROW_POINTERS.pack(*digits), byteorder) * _ENTRY_SIZE
            pointers += (row_addresses + offsets).to_bytes(_ROW_POINTERS.size, byteorder)
            generators.append(generator)
            continue
        generator.use_count += 1
        if generator.use_count > MAX_USES_WITHOUT_TABLE:
            frequent_generator = generator
        points.append(generator.point.multiply_secret(scalar))
    if frequent_generator is not None:
        frequent_generator.add_row()
    for point in points:
        if point._handle is not None:
            pointers += _POINTER.pack(get_address(point._handle))
    return _sum_handles(ffi.from_buffer(_HANDLE_ARRAY_TYPE, pointers)) if pointers else IDENTITY


def encode_points(points: Iterable[Point]) -> bytes:
    """Return the concatenated encodings of `points`."""
    return b"".join([point.encode() for point in points])


def split_points(data: bytes, count: int) -> tuple[bytes, ...]:
    """Return exactly `count` unvalidated encodings from `data`, or raise VerificationError."""
    return _split_items(data, count, POINT_SIZE, "points")


def decode_points(data: bytes, count: int) -> list[Point]:
    """Return exactly `count` validated points from `data`, or raise VerificationError."""
    return [Point.decode(item) for item in split_points(data, count)]


def encode_scalars(scalars: Iterable[int]) -> bytes:
    """Return each of `scalars`, reduced modulo ORDER, as 32 big-endian bytes."""
    return b"".join([(scalar % ORDER).to_bytes(SCALAR_SIZE) for scalar in scalars])


def decode_scalars(data: bytes, count: int) -> list[int]:
    """Return exactly `count` reduced scalars from `data`, or raise VerificationError."""
    scalars = list(map(int.from_bytes, _split_items(data, count, SCALAR_SIZE, "scalars")))
    if scalars and max(scalars) >= ORDER:
        raise VerificationError("scalar is not less than the group order")
    return scalars


def generate_scalar(rng: Random) -> int:
    """Return a uniformly random nonzero scalar."""
    return generate_scalars(rng, 1)[0]


def generate_scalars(rng: Random, count: int) -> list[int]:
    """Return `count` random nonzero scalars, from one read of `rng`. The bias is below 2**-127."""
    items = _split_items(rng.randbytes(count * SCALAR_SIZE), count, SCALAR_SIZE, "scalars")
    return [1 + int.from_bytes(item, "little") % (ORDER - 1) for item in items]


def _split_items(data: bytes, count: int, item_size: int, description: str) -> tuple[bytes, ...]:
    if len(data) != count * item_size:
        raise VerificationError(
            f"expected {count * item_size} bytes for {count} {description}, got {len(data)}"
        )
    return struct.unpack(f"{item_size}s" * count, data)


@cache
def derive_generator(domain: str, *fields: int) -> Generator:
    """Hash to the curve by try-and-increment, so that nobody knows the discrete logarithm."""
    digests = (hash_fields(domain, *fields, counter) for counter in count_from())
    handles = (_parse_sec1(bytes([_EVEN_TAG]) + digest) for digest in digests)
    return Generator(Point(next(filter(None, handles))))


BASE = multiply_base(1)
VALUE_GENERATOR = derive_generator("value-generator").point
