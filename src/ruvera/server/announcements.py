"""What each server says about its own deployment. It is only displayed, so a lie is harmless."""

from importlib.metadata import version
from typing import Annotated

from msgspec import Meta

from ruvera.runtime import Runtime
from ruvera.serialization import Record, encode
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.tls import BrowserCertificate


class Announcement(Record, frozen=True, tag="announcement"):
    """A server's release, and the Unix times between which its browser certificate is valid."""

    version: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{1,40}\Z")]
    certificate_expires_at_s: int | None = None
    certificate_starts_at_s: int | None = None


class Announcements:
    """Holds the latest announcement of each server in `by_server`."""

    def __init__(self, runtime: Runtime, transport: PeerTransport) -> None:
        self.by_server: dict[int, Announcement] = {}
        self._transport = transport
        self._version = version("ruvera-tally")
        runtime.subscribe(Announcement, self.by_server.__setitem__)

    def publish_announcement(self, certificate: BrowserCertificate | None) -> None:
        """Send this server's announcement to each peer, now and whenever it reconnects."""
        validity = (certificate.expires_at_s, certificate.starts_at_s) if certificate else ()
        announcement = Announcement(self._version, *validity)
        self.by_server[self._transport.server_index] = announcement
        self._transport.set_initial_frame(encode(announcement))
