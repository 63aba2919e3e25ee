"""The TLS key exchange that clients and peers offer."""

import ssl
from contextlib import suppress


def prefer_x25519(context: ssl.SSLContext) -> None:
    """Make the client `context` offer an X25519 key share, if this Python can select one.

    The default follows the system's OpenSSL configuration, and P-384 costs 3 ms a side.
    """
    # Python 3.11.2 (Debian 12) rejects the name; `context` then keeps the default groups.
    with suppress(ssl.SSLError):
        context.set_ecdh_curve("X25519")
