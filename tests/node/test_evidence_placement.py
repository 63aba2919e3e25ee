"""The holders of a large region's clusters, their submitter and their backup. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import Submit
from ruvera.election.entries import SubtotalCommitted, try_decode_entry
from ruvera.election.limits import compute_max_subtotal_bytes
from ruvera.node.evidence import repair
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.node.evidence.messages import (
    AttestationCopy,
    EvidenceRequest,
    EvidenceStored,
    StoreEvidence,
)
from ruvera.node.evidence.repair import RESCAN_DELAY_S
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.node.evidence.segment_messages import FragmentRequest
from ruvera.node.lobby import placement
from ruvera.node.probes import RegionReply
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.observers import record_messages
from tests.support.evidence_store import (
    CLUSTER_ID,
    fetch_evidence,
    has_valid_copy,
    open_cluster,
)

REGION_COUNT = 4


@pytest.fixture
def election(monkeypatch):
    """An election with five attesters, whose regions of six servers count as large."""
    monkeypatch.setattr(placement, "MIN_SURGE_REGION_SIZE", 4)
    with SimulatedElection(seed=0, server_count=24) as election:
        election.wait_until_open()
        yield election


def commit_subtotal(election, region_offset=1):
    """Return the entry of a cluster in the region `region_offset` after the leader's."""
    region = (election.find_leader() + region_offset) % REGION_COUNT
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70, region=region), timeout_s=30)
    election.world.run_for(1)
    [entry] = election.ledger.subtotals
    return entry


def list_region_offsets(election, servers):
    return sorted((server - election.find_leader()) % REGION_COUNT for server in servers)


def list_subtotal_submissions(submits):
    return [
        (sender, message.payload)
        for sender, _, message in submits
        if isinstance(try_decode_entry(message.payload), SubtotalCommitted)
    ]


def test_holder_in_the_leaders_region_submits_the_coordinators_entry_first(election):
    submits = record_messages(election, Submit)
    entry = commit_subtotal(election)
    assert list_region_offsets(election, entry.holders) == [0, 0, 1, 1, 1]
    (submitter, payload), (coordinator, retry) = list_subtotal_submissions(submits)
    assert list_region_offsets(election, [submitter]) == [0]
    assert list_region_offsets(election, [coordinator]) == [1]
    assert payload == retry
    assert sum(isinstance(item, SubtotalCommitted) for _, item, _ in election.ledger.entries) == 1


def test_leaders_region_uses_the_region_that_answers_its_probes_first(election):
    leader = election.find_leader()
    election.world.message_filters.append(
        lambda sender, _, message: (
            not isinstance(message, RegionReply) or (sender - leader) % REGION_COUNT == 2
        )
    )
    copies = record_messages(election, AttestationCopy)
    entry = commit_subtotal(election, region_offset=0)
    assert list_region_offsets(election, entry.holders) == [0, 0, 0, 2, 2]
    assert copies == []


def test_surging_region_spreads_its_attesters(election, monkeypatch):
    monkeypatch.setattr(placement.Placement, "is_surging", lambda _: True)
    assert list_region_offsets(election, commit_subtotal(election).holders).count(1) == 1


def test_evidence_survives_the_loss_of_both_of_its_holders_regions(election):
    entry, hosts = commit_subtotal(election), election.world.hosts
    [backup] = [
        host.index
        for host in hosts
        if host.index not in entry.holders and has_valid_copy(host, entry)
    ]
    assert list_region_offsets(election, [backup])[0] in (2, 3)
    for host in hosts:
        if host.region in {hosts[holder].region for holder in entry.holders}:
            host.crash()
    assert fetch_evidence(election, (backup + REGION_COUNT) % len(hosts), entry) is not None


def wait_for_backups(election):
    hosts, entries = election.world.hosts, election.ledger.subtotals
    find_backup = HolderDirectory(hosts[0].program.context.manifest).find_backup
    election.wait_until(
        lambda: all(has_valid_copy(hosts[find_backup(item)], item) for item in entries),
        repair.RESCAN_DELAY_S + 5,
        "backup of every subtotal",
    )


def test_backup_whose_search_fails_in_a_partition_is_made_later(election, caplog):
    election.world.run_for(repair.RESCAN_DELAY_S + 5)  # The scans after the start are over.
    filters = election.world.message_filters
    filters.append(
        lambda _sender, _receiver, message: (
            not isinstance(message, EvidenceRequest | FragmentRequest)
        )
    )
    commit_subtotal(election)
    election.wait_until(lambda: "no server sent" in caplog.text, 20, "failed search")
    filters.pop()
    wait_for_backups(election)


def test_backup_that_catches_up_on_more_subtotals_than_it_fetches_at_once_copies_all(
    election, monkeypatch
):
    monkeypatch.setattr(repair, "MAX_CONCURRENT_FETCH_COUNT", 1)
    world, leader = election.world, election.find_leader()
    world.run_for(repair.RESCAN_DELAY_S + 5)
    world.isolate_servers(range((leader + 2) % REGION_COUNT, len(world.hosts), REGION_COUNT))
    world.run_for(5)
    region = (leader + 1) % REGION_COUNT
    wait_for_receipts(election, election.add_devices(200, rtt_ms=70, region=region), timeout_s=30)
    world.heal_partitions()
    wait_for_backups(election)


@pytest.mark.parametrize("attestation", [None, bytes(64)], ids=["lost", "forged"])
def test_coordinator_submits_without_delay_if_the_submitter_cannot(election, attestation):
    world = election.world

    def replace_copy(sender, receiver, message):
        if not isinstance(message, AttestationCopy) or message.attestation == attestation:
            return True
        if attestation is not None:
            forgery = replace(message, attestation=attestation)
            world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        return False

    world.message_filters.append(replace_copy)
    submits, stores = record_messages(election, Submit), record_messages(election, StoreEvidence)
    commit_subtotal(election)
    assert [sender for sender, _ in list_subtotal_submissions(submits)] == [stores[0][0]]
    assert len(stores) == 2 * 5


def test_attester_ignores_a_submitter_that_is_no_holder(election):
    world = election.world

    def replace_submitter(sender, receiver, message):
        if not isinstance(message, StoreEvidence) or message.submitter in (None, 999):
            return True
        forgery = replace(message, submitter=999)
        world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        return False

    world.message_filters.append(replace_submitter)
    copies = record_messages(election, AttestationCopy)
    commit_subtotal(election)
    assert [message.entry is not None for _, _, message in copies] == [True]


def test_no_subtotal_is_submitted_before_every_holder_has_its_completion_on_disk(election):
    def check_submission(sender, _receiver, message):
        entry = try_decode_entry(message.payload) if isinstance(message, Submit) else None
        if isinstance(entry, SubtotalCommitted):
            assert all(has_valid_copy(election.world.hosts[item], entry) for item in entry.holders)
        if isinstance(message, StoreEvidence) and message.completion and not slow_hosts:
            slow_hosts.append(election.world.hosts[sender])
            slow_hosts[0].extra_fsync_s = 0.2
        return True

    slow_hosts = []
    election.world.message_filters.append(check_submission)
    commit_subtotal(election)
    assert slow_hosts


def test_spare_holders_that_replace_a_silent_region_attest_without_a_second_retry(election):
    times_s = []

    def drop_replies_of_leaders_region(sender, _receiver, message):
        if isinstance(message, StoreEvidence):
            times_s.append(election.world.now_s)
        is_reply = isinstance(message, EvidenceStored | AttestationCopy)
        return not is_reply or list_region_offsets(election, [sender]) != [0]

    election.world.message_filters.append(drop_replies_of_leaders_region)
    commit_subtotal(election)
    assert len(set(times_s)) == 3  # The draft, its retry, and the completion.


def test_submitter_keeps_nothing_from_other_servers_or_of_an_oversized_entry(election):
    entry = commit_subtotal(election)
    open_cluster(election, coordinator=1)
    hosts, oversized = (
        election.world.hosts,
        replace(entry, holders=(1,) * compute_max_subtotal_bytes(election.manifest)),
    )
    hosts[3].runtime.send(0, AttestationCopy(CLUSTER_ID, bytes(64), entry))
    hosts[1].runtime.send(3, AttestationCopy(CLUSTER_ID, bytes(64), entry))
    hosts[1].runtime.send(0, AttestationCopy(CLUSTER_ID, bytes(64), oversized))
    election.world.run_for(0.5)
    assert not any(node.submitter._submissions for node in election.list_honest_nodes())


@pytest.mark.parametrize("false_holders", [(), (1, 2)], ids=["too_few", "false"])
def test_coordinator_cannot_keep_the_evidence_on_its_attesters(monkeypatch, false_holders):
    attesters, create_entry = [3, 7, 0], EvidenceReplication._create_entry

    def create_false_entry(replication, subtotal, holders, signers):
        return create_entry(replication, subtotal, {*holders, *false_holders}, signers)

    monkeypatch.setattr(placement.Placement, "select_coordinator", lambda *_: attesters[0])
    monkeypatch.setattr(placement.Placement, "select_first_holders", lambda *_: attesters[1:])
    monkeypatch.setattr("ruvera.node.evidence.replication.compute_holder_count", lambda _: 3)
    monkeypatch.setattr(EvidenceReplication, "_create_entry", create_false_entry)
    with MaliciousElection(0, 8, attesters[:1], ()) as election:
        election.wait_until_open()
        election.world.run_for(2 * RESCAN_DELAY_S)
        entry = commit_subtotal(election)
        hosts = [host for host in election.world.hosts if has_valid_copy(host, entry)]
    assert len(hosts) >= 5
    assert len({host.region for host in hosts}) >= 3
