"""The WebSocket upgrade request, which may carry the first frame to save one round trip."""

from base64 import b64decode, b64encode

from ruvera.errors import VerificationError

HELLO_HEADER = "Ruvera-Hello"
# A browser cannot set headers. It sends the same value, percent-encoded, in this query parameter.
FRAME_PARAMETER = "frame"
# A larger Hello, of a ballot with over about 18 slots, follows the upgrade as a message.
MAX_HELLO_BYTES = 4096


def encode_hello_header(hello: bytes) -> str:
    """Return the value of HELLO_HEADER for the encoded frame `hello`."""
    return b64encode(hello).decode()


def decode_hello_header(value: str) -> bytes:
    """Return the encoded frame in the header `value`, or raise VerificationError."""
    try:
        hello = b64decode(value, validate=True)
    except ValueError as error:
        raise VerificationError(f"the {HELLO_HEADER} header is not valid base64") from error
    if len(hello) > MAX_HELLO_BYTES:
        raise VerificationError(
            f"the {HELLO_HEADER} header holds {len(hello)} bytes, the limit is {MAX_HELLO_BYTES}"
        )
    return hello
