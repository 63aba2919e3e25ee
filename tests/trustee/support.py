"""Ballots, snapshots and restarts of a simulated election."""

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.entries import encode_entry
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.support.ledgers import create_resumption

BALLOT_COUNT = 20


class Snapshot:
    """The data and key directories of all servers."""

    def __init__(self, election):
        self._election = election
        self._disks = [host.disk.create_snapshot() for host in election.world.hosts]
        self._records = [store.record for store in election.key_stores]

    def restore_servers(self, with_keys):
        """Stop all servers, and replace their directories."""
        election = self._election
        for host in election.world.hosts:
            election.crash_server(host.index)
            host.restore_disk(self._disks[host.index])
            if with_keys:
                election.key_stores[host.index].record = self._records[host.index]


def cast_ballots(election):
    wait_for_receipts(election, election.add_devices(BALLOT_COUNT, rtt_ms=70), timeout_s=120)
    election.world.run_for(2)


def start_servers(election, indexes=None):
    for host in election.world.hosts:
        if indexes is None or host.index in indexes:
            host.start()


def recover_servers(
    election, indexes=None, may_discard_commits=False, timeout_s=60, kept_root=None
):
    """Restart the servers with consent, and have the officer resume."""
    election.ledger.start_recovery()
    for host in election.world.hosts:
        if indexes is None or host.index in indexes:
            election.crash_server(host.index)
            record_recovery_consent(
                host.disk,
                election.manifest,
                may_discard_commits,
                are_trustees_waived=True,
                kept_root=kept_root,
            )
    start_servers(election, indexes)
    election.wait_until_open(timeout_s)
    node = election.list_honest_nodes()[0]
    election.ledger.finish_recovery(node)
    node.context.replica.submit(encode_entry(create_resumption(node.context.state)))
    election.world.run_for(2)


def measure_start_s(election, timeout_s=120):
    start_s = election.world.now_s
    start_servers(election)
    election.wait_until_open(timeout_s)
    return election.world.now_s - start_s


def crash_servers(election):
    for host in election.world.hosts:
        election.crash_server(host.index)


def roll_back_silently(election, snapshot):
    """Restore both directories while no mirror answers, which no server can detect."""
    snapshot.restore_servers(with_keys=True)
    election.ledger.start_recovery()
    measure_start_s(election)
    election.ledger.finish_recovery(election.list_honest_nodes()[0])
