"""Which servers must hold the evidence of a committed subtotal."""

from collections.abc import Collection, Sequence

from ruvera.election.entries import SubtotalCommitted
from ruvera.election.limits import compute_holder_count
from ruvera.election.manifest import Manifest

# Evidence then survives the loss of every disk in two regions.
MIN_REGION_COUNT = 3


def find_substitutes(
    holders: Sequence[int], live_servers: Collection[int], server_count: int
) -> dict[int, int]:
    """Return for each holder that is not live the next live server that has no copy yet."""
    substitutes: dict[int, int] = {}
    for holder in holders:
        if holder in live_servers:
            continue
        for offset in range(1, server_count):
            server = (holder + offset) % server_count
            if server in live_servers and server not in (*holders, *substitutes.values()):
                substitutes[holder] = server
                break
    return substitutes


class HolderDirectory:
    """Derives the holders from the manifest and the entry, so all servers agree on them."""

    def __init__(self, manifest: Manifest) -> None:
        self._regions = [server.region for server in manifest.servers]
        self._holder_count = compute_holder_count(manifest)
        self._servers_outside: dict[frozenset[int], list[int]] = {}

    def find_backup(self, entry: SubtotalCommitted) -> int | None:
        """Return the server that copies the evidence of `entry` into a further region, if any.

        It does so after the commit, so that no receipt waits for a distant region.
        """
        regions = frozenset(map(self._regions.__getitem__, entry.holders))
        if len(regions) >= MIN_REGION_COUNT:
            return None
        if regions not in self._servers_outside:
            self._servers_outside[regions] = [
                server for server, region in enumerate(self._regions) if region not in regions
            ]
        servers = self._servers_outside[regions]
        return (
            servers[int.from_bytes(entry.subtotal.cluster_id) % len(servers)] if servers else None
        )

    def list_holders(self, entry: SubtotalCommitted) -> tuple[int, ...]:
        """Return the holders that `entry` names, their backup, and others if those are too few."""
        backup = self.find_backup(entry)
        holders = entry.holders if backup is None else (*entry.holders, backup)
        server = int.from_bytes(entry.subtotal.cluster_id)
        while len(holders) < self._holder_count:
            server = (server + 1) % len(self._regions)
            holders += () if server in holders else (server,)
        return holders
