"""Which servers must hold the evidence of a committed subtotal."""

from collections.abc import Collection, Iterator

from ruvera.election.entries import SubtotalCommitted
from ruvera.election.limits import compute_holder_count
from ruvera.election.manifest import Manifest

# Evidence then survives the loss of every disk in two regions.
MIN_REGION_COUNT = 3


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

    def list_current_holders(
        self, entry: SubtotalCommitted, lost_servers: Collection[int]
    ) -> list[int]:
        """Return the holders of `entry`, with a substitute for each one in `lost_servers`.

        A substitute is in a region without a copy, until the copies span MIN_REGION_COUNT regions.
        """
        original_holders = self.list_holders(entry)
        holders = [server for server in original_holders if server not in lost_servers]
        for needs_new_region in (True, False):
            for server in self._iterate_candidates(entry.subtotal.cluster_id):
                if len(holders) == len(original_holders):
                    return holders
                if server in lost_servers or server in holders:
                    continue
                regions = {self._regions[holder] for holder in holders}
                is_redundant = len(regions) < MIN_REGION_COUNT and self._regions[server] in regions
                if not (needs_new_region and is_redundant):
                    holders.append(server)
        return holders

    def _iterate_candidates(self, cluster_id: bytes) -> Iterator[int]:
        """Yield every server at least once, in an order that spreads the clusters evenly."""
        remaining_digits = int.from_bytes(cluster_id)
        while remaining_digits:
            remaining_digits, server = divmod(remaining_digits, len(self._regions))
            yield server
        yield from range(len(self._regions))
