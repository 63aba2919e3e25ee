"""Backups of the servers' disks."""


class Backup:
    """The data and key directories of all servers."""

    def __init__(self, cluster):
        cluster.world.run_for(5)
        self.cluster, self.size = cluster, len(cluster.committed)
        self.disks = [host.disk.create_snapshot() for host in cluster.hosts]
        self.records = [store.record for store in cluster.key_stores]

    def restore_servers(self, servers, with_keys=False):
        for index in servers:
            self.cluster.hosts[index].restore_disk(self.disks[index])
            if with_keys:
                self.cluster.key_stores[index].record = self.records[index]
