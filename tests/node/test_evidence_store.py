"""What a malicious peer can and cannot do to the evidence of honest servers. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.entries import ClusterAborted
from ruvera.errors import VerificationError
from ruvera.node.evidence import store
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.evidence.fetcher import Search
from ruvera.node.evidence.messages import EvidenceResponse, EvidenceStored, StoreEvidence
from ruvera.node.evidence.segment_messages import FragmentResponse
from ruvera.protocol import frames
from ruvera.protocol.evidence import decode_evidence
from ruvera.protocol.sizes import compute_max_roster_bytes
from ruvera.runtime import Put, Table
from ruvera.serialization import encode
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.support.amendments import sign_next_amendment
from tests.support.evidence_store import (
    CLUSTER_ID,
    DELETE_ALL_EVIDENCE,
    commit_subtotal,
    fetch_evidence,
    has_valid_copy,
    open_cluster,
    restart_without_evidence,
    submit_entry,
)
from tests.support.ledgers import create_subtotal


@pytest.fixture
def server_count():
    return 9


@pytest.fixture
def election(server_count):
    with SimulatedElection(seed=0, server_count=server_count) as election:
        election.wait_until_open()
        yield election


def send_messages(election, sender, *messages):
    """Send `messages` to server 0, and return the evidence that it has stored afterwards."""
    for message in messages:
        election.world.hosts[sender].runtime.send(0, message)
    election.world.run_for(0.5)
    values = election.world.hosts[0].disk.list_values(Table.EVIDENCE)
    deposits = {encode(item.frame) for item in election.deposits.deposits.values()}
    return [value for value in values if value not in deposits]


def record_acknowledgements(election):
    acknowledgements = []

    def record_message(_sender, _receiver, message):
        if isinstance(message, EvidenceStored):
            acknowledgements.append(message)
        return True

    election.world.message_filters.append(record_message)
    return acknowledgements


def test_no_subtotal_is_attested_with_a_voter_whose_key_can_still_change(election):
    open_cluster(election, 1)
    context = election.world.hosts[0].program.context
    voters = context.state.open_clusters[CLUSTER_ID].reserved_voters
    subtotal = create_subtotal(
        context.manifest, context.state.election_key, CLUSTER_ID, voters, [0], election.rng
    )
    assert store.attest_subtotal(context, subtotal, bytes(32))
    for fields in ({"voter_indexes": (*voters, 0)}, {"cluster_id": bytes(32)}):
        with pytest.raises(VerificationError, match="does not reserve"):
            store.attest_subtotal(context, replace(subtotal, **fields), bytes(32))


@pytest.mark.parametrize("server_count", [5, 17])
def test_more_than_f_attesters_have_the_evidence_on_disk_when_they_attest(election):

    def check_acknowledgement(sender, _receiver, message):
        if isinstance(message, EvidenceStored):
            disk, digests = (
                election.world.hosts[sender].disk,
                (message.draft_digest, message.completion_digest),
            )
            stored = read_evidence(disk, message.cluster_id, *digests)
            assert stored.draft and (stored.completion or not message.is_complete)
        return True

    election.world.message_filters.append(check_acknowledgement)
    entry = commit_subtotal(election)
    attesters = {item.server_index for item in entry.attestations}
    assert len(attesters) > election.manifest.fault_limit and attesters <= set(entry.holders)
    for host in election.world.hosts:
        assert has_valid_copy(host, entry) == (host.index in entry.holders)


def test_only_the_coordinator_of_an_open_cluster_can_store(election):
    assert send_messages(election, 1, StoreEvidence(CLUSTER_ID, b"early", None, False)) == []
    assert send_messages(election, 2, StoreEvidence(CLUSTER_ID, b"false", None, False)) == []
    open_cluster(election, coordinator=1)
    assert send_messages(election, 2, StoreEvidence(CLUSTER_ID, b"a", b"b", False)) == [b"early"]


def test_completion_is_not_acknowledged_after_its_draft_was_rejected(election):
    open_cluster(election, coordinator=1)
    acknowledgements = record_acknowledgements(election)
    send_messages(election, 1, StoreEvidence(CLUSTER_ID, b"invalid", None, True))
    assert send_messages(election, 1, StoreEvidence(CLUSTER_ID, None, b"completion", False)) == []
    assert acknowledgements == []


def test_sender_exhausts_only_its_own_limit_and_an_abort_frees_it(election, monkeypatch):
    monkeypatch.setattr("ruvera.ledger.suspensions.SUSPENSION_SCORE", 100)
    monkeypatch.setattr(store, "MAX_OPEN_DRAFT_COUNT", 3)
    monkeypatch.setattr(
        store, "PART_OVERHEAD_BYTES", compute_max_roster_bytes(election.manifest) - 1
    )
    open_cluster(election, coordinator=1)
    messages = [StoreEvidence(CLUSTER_ID, bytes([index]), None, False) for index in range(20)]
    assert len(send_messages(election, 1, *messages)) == 3
    open_cluster(election, 2, b"2" * 32)
    assert b"x" in send_messages(election, 2, StoreEvidence(b"2" * 32, b"x", None, False))
    submit_entry(election, 1, ClusterAborted(CLUSTER_ID))
    submit_entry(election, 2, ClusterAborted(b"2" * 32))
    election.wait_until(lambda: not election.get_state().open_clusters, 300, "aborts")
    open_cluster(election, 1, b"3" * 32)
    assert send_messages(election, 1, StoreEvidence(b"3" * 32, b"y", None, False)) == [b"y"]


def test_coordinator_cannot_overwrite_acknowledged_evidence(election):
    world, overwritten_servers = election.world, set()

    def send_other_evidence(sender, receiver, message):
        is_complete = isinstance(message, EvidenceStored) and message.is_complete
        if is_complete and sender not in overwritten_servers:
            overwritten_servers.add(sender)
            forgery = StoreEvidence(message.cluster_id, b"draft", b"completion", False)
            world.schedule(0, world.hosts[receiver].runtime.send, sender, forgery)
        return True

    world.message_filters.append(send_other_evidence)
    entry = commit_subtotal(election)
    for holder in entry.holders:
        assert has_valid_copy(world.hosts[holder], entry)
        assert b"draft" not in world.hosts[holder].disk.list_values(Table.EVIDENCE)


def test_invalid_completion_is_not_attested(election):
    world = election.world

    def replace_completion(sender, receiver, message):
        if not isinstance(message, StoreEvidence) or message.completion in (None, b"invalid"):
            return True
        forgery = replace(message, completion=b"invalid")
        world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        return False

    acknowledgements = record_acknowledgements(election)
    world.message_filters.append(replace_completion)
    election.add_devices(20, rtt_ms=70, region=0)
    world.run_for(10)
    assert any(item.is_complete for item in acknowledgements)
    assert not any(item.attestation for item in acknowledgements)
    assert not election.ledger.subtotals


@pytest.mark.parametrize("fault", ["lost", "other_draft", "other_sender"])
def test_certificate_waits_until_the_draft_is_durable_on_a_second_server(election, fault):
    world, certificates, targets, forged_cluster_ids = election.world, [], set(), []

    def replace_acknowledgement(sender, receiver, message):
        if isinstance(message, StoreEvidence):
            targets.add(receiver)
        if not isinstance(message, EvidenceStored) or sender == receiver:
            return True
        if sender not in targets or message.draft_digest == bytes(32):
            return True
        if fault == "other_draft":
            forgery = replace(message, draft_digest=bytes(32))
            world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        if fault == "other_sender" and not forged_cluster_ids:
            for index in set(range(len(world.hosts))) - targets:
                world.schedule(0, world.hosts[index].runtime.send, receiver, message)
        forged_cluster_ids.append(message.cluster_id)
        return False

    def record_certificate(_socket, frame):
        if isinstance(frame, frames.Certificate):
            certificates.append(frame)

    world.message_filters.append(replace_acknowledgement)
    election.frame_observers.append(record_certificate)
    devices = election.add_devices(20, rtt_ms=70, region=0)
    election.wait_until(lambda: forged_cluster_ids, 30, "acknowledgement")
    world.run_for(3)
    assert certificates == []
    world.message_filters.remove(replace_acknowledgement)
    wait_for_receipts(election, devices)
    assert certificates


def test_fetch_skips_holders_with_a_false_completion(election):
    entry = commit_subtotal(election)
    cluster_id, hosts = entry.subtotal.cluster_id, election.world.hosts
    expected = read_evidence(hosts[entry.holders[0]].disk, cluster_id)
    for holder in entry.holders[:-1]:
        key = cluster_id + b"/2" + entry.completion_digest
        hosts[holder].disk.write([Put(Table.EVIDENCE, key, expected.completion[:-1] + b"?")])
    evidence = fetch_evidence(election, entry.holders[0], entry)
    assert decode_evidence(evidence).completion == expected.completion


def test_copy_that_a_request_finds_missing_is_fetched_again(election):
    entry = commit_subtotal(election)
    election.world.run_for(40)  # Both scans after the start have ended.
    host = election.world.hosts[entry.holders[0]]
    host.disk.write([DELETE_ALL_EVIDENCE])
    assert fetch_evidence(election, host.index, entry)
    election.wait_until(lambda: has_valid_copy(host, entry), 5, "restored copy")


def test_evidence_that_is_lost_everywhere_is_reported_and_does_not_block_readiness(election):
    entry = commit_subtotal(election)
    for host in election.world.hosts:
        host.disk.write([DELETE_ALL_EVIDENCE])
    repair = restart_without_evidence(election, entry.holders[0])
    assert repair.is_restored and repair.missing_clusters == {entry.subtotal.cluster_id}


def test_readiness_waits_while_live_holders_do_not_answer(election):
    entry = commit_subtotal(election)
    filters = election.world.message_filters
    filters.append(
        lambda _sender, _receiver, message: (
            not isinstance(message, EvidenceResponse | FragmentResponse)
        )
    )
    repair = restart_without_evidence(election, entry.holders[0])
    assert not repair.is_restored
    filters.pop()
    election.wait_until(lambda: repair.is_restored, 60, "restored evidence")
    assert has_valid_copy(election.world.hosts[entry.holders[0]], entry)
    assert not repair.missing_clusters


def test_lost_copy_is_restored_while_the_ledger_has_no_quorum(election):
    entry = commit_subtotal(election)
    election.world.run_for(5)
    for host in election.world.hosts:
        if host.index not in entry.holders[:2]:
            election.crash_server(host.index)
    repair = restart_without_evidence(election, entry.holders[0])
    host = election.world.hosts[entry.holders[0]]
    election.wait_until(lambda: has_valid_copy(host, entry), 30, "restored copy")
    assert not repair.is_restored


@pytest.mark.parametrize("server_count", [17])
@pytest.mark.parametrize("attestation", [None, bytes(64)])
def test_f_holders_that_withhold_or_forge_attestations_are_replaced(election, attestation):
    world, malicious_servers = election.world, set()

    def replace_attestation(sender, receiver, message):
        if not isinstance(message, EvidenceStored) or message.attestation in (None, attestation):
            return True
        if len(malicious_servers) < election.manifest.fault_limit:
            malicious_servers.add(sender)
        if sender in malicious_servers:
            forgery = replace(message, attestation=attestation)
            world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        return sender not in malicious_servers

    world.message_filters.append(replace_attestation)
    entry = commit_subtotal(election)
    assert len(malicious_servers) == 4 and not election.list_exposed_voters()
    assert malicious_servers.isdisjoint(item.server_index for item in entry.attestations)


def test_draft_with_a_withdrawn_key_is_refused(election):
    entry = commit_subtotal(election)
    host, cluster_id = election.world.hosts[entry.holders[0]], entry.subtotal.cluster_id
    context, draft = host.program.context, read_evidence(host.disk, cluster_id).draft
    store.verify_cluster_draft(context, cluster_id, draft)
    voter = entry.subtotal.voter_indexes[0]
    amendment = sign_next_amendment(
        AmendmentLog(election.manifest), AmendmentKind.REVOKE, voter_index=voter
    )
    context.state.amendments.append(amendment)
    with pytest.raises(VerificationError, match="withdrawn"):
        store.verify_cluster_draft(context, cluster_id, draft)


def test_acknowledgement_of_the_draft_alone_does_not_make_a_holder(election):
    world, incomplete_servers = election.world, []

    def remove_completion(sender, receiver, message):
        is_complete = isinstance(message, EvidenceStored) and message.is_complete
        if not is_complete or sender == receiver or incomplete_servers[:1] not in ([], [sender]):
            return True
        incomplete_servers.append(sender)
        incomplete = replace(message, completion_digest=None, attestation=None)
        world.schedule(0, world.hosts[sender].runtime.send, receiver, incomplete)
        return False

    world.message_filters.append(remove_completion)
    entry = commit_subtotal(election)
    assert incomplete_servers[0] not in entry.holders


def test_search_examines_one_response_from_each_server_that_it_asked(election):
    responses = []
    search = Search(CLUSTER_ID, [1, 2], responses.append, lambda: None)
    election.world.hosts[2].pause()
    election.world.hosts[0].program.evidence.start_search(search)
    for sender in (3, 1):
        send_messages(election, sender, *[EvidenceResponse(CLUSTER_ID, b"false", None)] * 5)
    assert responses == [EvidenceResponse(CLUSTER_ID, None, None)]
