"""The primary servers, which take the devices and the roles while the load allows it.

A server that handles many ballots needs less CPU time for each. Devices and servers derive the
primaries from the manifest and the time. Any server can take a role, so a wrong clock is harmless.
"""

from collections.abc import Sequence
from math import ceil
from typing import TypeVar

from ruvera.election.manifest import Manifest

T = TypeVar("T")

# At the planned peak, each of the busiest region's primaries then uses about 40% of a core.
PRIMARY_COUNT = 32
# Much longer than a page stays open, so that few devices are on the previous turn's primaries.
PRIMARY_TURN_S = 300


def count_regional_primaries(manifest: Manifest) -> int:
    """Return the number of primaries in each region that has enough servers."""
    region_count = len({server.region for server in manifest.servers})
    return ceil(max(PRIMARY_COUNT, 3 * manifest.fault_limit + 1) / region_count)


def rotate_servers(servers: Sequence[T], primary_count: int, time_s: float) -> list[T]:
    """Return a region's `servers`, starting with its primaries at the Unix time `time_s`."""
    offset = int(time_s // PRIMARY_TURN_S) * primary_count % len(servers)
    return [*servers[offset:], *servers[:offset]] if len(servers) > primary_count else [*servers]
