"""The order in which servers become candidates, which all of them compute alike."""

from collections import Counter

from ruvera.consensus.context import ReplicaContext


def list_successors(context: ReplicaContext) -> list[int]:
    """Return all servers, the live ones first.

    Regions alternate, with the last leader's at the end of each cycle, since it may have failed
    as a whole. Before the first election, that is the region of server 0.
    """
    live_servers = set(context.live_servers)
    leader_region = context.get_region(context.term_owner)
    counts: Counter[tuple[bool, int]] = Counter()
    keys = []
    for index, server in enumerate(context.manifest.servers):
        is_suspect = index not in live_servers
        counts[is_suspect, server.region] += 1
        cycle = counts[is_suspect, server.region]
        keys.append((is_suspect, cycle, server.region == leader_region, index))
    return sorted(range(len(keys)), key=keys.__getitem__)
