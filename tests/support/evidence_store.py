"""Stores, fetches and deletes evidence on simulated servers."""

from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.evidence.repair import HOLDER_LOSS_TIMEOUT_S, RESCAN_DELAY_S
from ruvera.protocol.evidence import has_committed_digests
from ruvera.runtime import DeleteRange, Table
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.support.ledgers import add_signature

REPAIR_TIME_S = HOLDER_LOSS_TIMEOUT_S + RESCAN_DELAY_S
CLUSTER_ID = b"c" * 32
DELETE_ALL_EVIDENCE = DeleteRange(Table.EVIDENCE, b"", b"\xff" * 80)


def commit_subtotal(election):
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70, region=0), timeout_s=60)
    election.world.run_for(1)
    return election.ledger.subtotals[0]


def submit_entry(election, server, entry):
    election.world.hosts[server].program.context.replica.submit(encode_entry(entry))
    election.world.run_for(1)


def open_cluster(election, coordinator, cluster_id=CLUSTER_ID):
    voters = tuple(range(100 + 20 * coordinator, 120 + 20 * coordinator))
    entry = ClusterOpened(cluster_id, coordinator, voters, (0, 1, 2))
    submit_entry(election, coordinator, add_signature(election.configuration, entry, coordinator))
    assert cluster_id in election.get_state().open_clusters


def has_valid_copy(host, entry):
    stored = read_evidence(host.disk, entry.subtotal.cluster_id)
    return stored.is_complete and has_committed_digests(entry, stored.draft, stored.completion)


def fetch_evidence(election, server, entry):
    results = []
    election.world.hosts[server].program.evidence.fetch(entry, results.append)
    election.wait_until(lambda: results, 30, "result of the fetch")
    return results[0]


def restart_without_evidence(election, server):
    host = election.world.hosts[server]
    host.crash()
    host.disk.write([DELETE_ALL_EVIDENCE])
    host.start()
    election.world.run_for(25)
    return host.program.evidence_repair
