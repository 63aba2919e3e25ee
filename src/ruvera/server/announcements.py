"""What each server says about its own deployment. It is only displayed, so a lie is harmless."""

from collections.abc import Sized
from importlib.metadata import version
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from ruvera.api.responses import CertificateDefect
from ruvera.runtime import Runtime, call_periodically
from ruvera.serialization import Index, Record, encode
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.tls import BrowserCertificate

UPDATE_INTERVAL_S = 1.0


class Announcement(Record, frozen=True, tag="announcement"):
    """A server's release, its browser certificate's state, and the evidence it lacks."""

    version: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{1,40}\Z")]
    certificate_expires_at_s: int | None = None
    certificate_starts_at_s: int | None = None
    certificate_defect: CertificateDefect | None = None
    missing_evidence_count: Index = 0


class Announcements:
    """Holds the latest announcement of each server in `by_server`."""

    def __init__(self, runtime: Runtime, transport: PeerTransport, missing_clusters: Sized) -> None:
        self.by_server: dict[int, Announcement] = {}
        self._transport = transport
        self._version = version("ruvera-tally")
        runtime.subscribe(Announcement, self.by_server.__setitem__)
        self._missing_clusters = missing_clusters
        call_periodically(runtime, UPDATE_INTERVAL_S, self._update_missing_count)

    def publish_announcement(
        self, certificate: BrowserCertificate | None, is_required: bool = False
    ) -> None:
        """Send this server's announcement to each peer, now and whenever it reconnects."""
        if certificate is None:
            defect: CertificateDefect | None = "missing" if is_required else None
            self._send_announcement(Announcement(self._version, certificate_defect=defect))
        else:
            fields = (certificate.expires_at_s, certificate.starts_at_s, certificate.defect)
            self._send_announcement(Announcement(self._version, *fields))

    def _update_missing_count(self) -> None:
        announcement = self.by_server.get(self._transport.server_index)
        if announcement and announcement.missing_evidence_count != len(self._missing_clusters):
            self._send_announcement(announcement)

    def _send_announcement(self, announcement: Announcement) -> None:
        announcement = replace(announcement, missing_evidence_count=len(self._missing_clusters))
        self.by_server[self._transport.server_index] = announcement
        self._transport.set_initial_frame(encode(announcement))
