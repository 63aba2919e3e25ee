"""The picows protocol that both ends of a device connection attach to their own TLS transport."""

import logging
from collections.abc import Callable, Mapping

from picows import WSAutoPingStrategy, WSListener, WSUpgradeResponseWithListener

# The public API of picows opens its own sockets. Its client cannot pause between TLS and the
# upgrade, and its server cannot share a port or refuse connections before TLS. pyproject.toml pins
# the version for this import.
from picows.picows import WSProtocol  # type: ignore[attr-defined]

# picows logs a peer's malformed frames as errors. Both ends handle them as a lost connection.
_library_logger = logging.LoggerAdapter(logging.Logger("picows", logging.CRITICAL))


class WebSocketProtocol(WSProtocol):  # type: ignore[misc]
    """A protocol without pings or timeouts. With `authority` it is the client, which requests
    `path` with `headers`."""

    def __init__(
        self,
        create_listener: Callable[..., WSListener | WSUpgradeResponseWithListener],
        max_frame_bytes: int,
        read_buffer_bytes: int,
        authority: str | None = None,
        path: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(
            host_port=authority,
            ws_path=path,
            is_client_side=authority is not None,
            ws_listener_factory=create_listener,
            logger=_library_logger,
            disconnect_on_exception=True,
            websocket_handshake_timeout=None,
            enable_auto_ping=False,
            auto_ping_idle_timeout=0,
            auto_ping_reply_timeout=0,
            auto_ping_strategy=WSAutoPingStrategy.PING_WHEN_IDLE,
            enable_auto_pong=False,
            max_frame_size=max_frame_bytes,
            extra_headers=headers,
            read_buffer_init_size=read_buffer_bytes,
        )
