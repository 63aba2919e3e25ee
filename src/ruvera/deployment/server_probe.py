"""Queries one server through the certificate that the manifest pins."""

import asyncio
import re
import time
from dataclasses import dataclass

from ruvera.api.responses import StatusResponse
from ruvera.api.trustee_messages import CONTACTS_PATH, TrusteeContacts
from ruvera.client.api import ApiClient
from ruvera.deployment.findings import Finding
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError

_PEER_COUNT_PATTERN = re.compile(rb"^ruvera_connected_peers ([0-9]{1,6})\.0$", re.MULTILINE)


@dataclass(frozen=True, slots=True)
class ServerProbe:
    """The server's clock is between `min_offset_s` and `max_offset_s` ahead of the local one."""

    name: str
    status: StatusResponse
    min_offset_s: float
    max_offset_s: float
    connected_peer_count: int
    trustee_contacts: TrusteeContacts


async def probe_server(manifest: Manifest, index: int, timeout_s: float) -> ServerProbe | Finding:
    """Return the answers of server `index`, or the reason why they took over `timeout_s`."""
    name = manifest.servers[index].name
    try:
        async with asyncio.timeout(timeout_s), ApiClient(manifest, index, 2 * timeout_s) as api:
            # This request opens the connection, so that no handshake widens the clock's bounds.
            match = _PEER_COUNT_PATTERN.search(await api.get_bytes("/metrics"))
            sent_at_s = time.time()
            status = await api.get_status()
            offsets_s = (status.time_s - time.time(), status.time_s - sent_at_s)
            contacts = await api.fetch_json(CONTACTS_PATH, TrusteeContacts)
    except TimeoutError:
        message = f"no answer within {timeout_s:g} s; check the machine and its firewall"
        return Finding("server_unreachable", message, (name,))
    except RuveraError as error:
        cause = str(error).removeprefix("no server is available; last failure: ")
        cause = cause.removeprefix(f"server {name} at ").removeprefix(f"server {name}: ")
        return Finding("server_unreachable", cause, (name,))
    return ServerProbe(name, status, *offsets_s, int(match[1]) if match else 0, contacts)
