"""Erasure-coded evidence under faults. Times are virtual."""

from contextlib import contextmanager
from traceback import walk_stack

import pytest
from msgspec.structs import replace

from ruvera.election.segment_entries import SegmentEncoded
from ruvera.node.evidence import segment_schedule
from ruvera.node.evidence.repair import RESCAN_DELAY_S
from ruvera.node.evidence.segment_checker import CACHE_TIMEOUT_S
from ruvera.node.evidence.segment_messages import CheckSegment, FragmentResponse, SegmentChecked
from ruvera.protocol.evidence import Evidence, verify_evidence
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.protocol.fragment_table import build_fragment_write, read_fragment
from ruvera.protocol.fragments import ErasureCode
from ruvera.runtime import DeleteRange, Table, execute_job
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.operators import Operators
from tests.support.evidence_store import DELETE_ALL_EVIDENCE, fetch_evidence, has_valid_copy

MAX_CODING_DELAY_S = 10


@contextmanager
def open_election(server_count):
    with SimulatedElection(seed=0, server_count=server_count) as election:
        election.wait_until_open()
        yield election


@pytest.fixture
def election():
    with open_election(17) as election:
        yield election


def commit_subtotals(election, cluster_count=1):
    devices = election.add_devices(20 * cluster_count, rtt_ms=70, region=0)
    wait_for_receipts(election, devices, timeout_s=60)


def read_stored_fragment(election, host, segment):
    return read_fragment(host.disk, ErasureCode(election.manifest), segment.root)


def wait_for_fragments(election, timeout_s=MAX_CODING_DELAY_S):
    """Return the segments, once they cover all subtotals and each running server has its part."""

    def is_complete():
        segments = list_entries(election, SegmentEncoded)
        return sum(item.subtotal_count for item in segments) == len(
            election.ledger.subtotals
        ) and all(
            len(host.program.context.state.segments.ledger_indexes) == len(segments)
            and all(read_stored_fragment(election, host, item) for item in segments)
            for host in election.world.hosts
            if host.is_running
        )

    election.wait_until(is_complete, timeout_s, "fragment on every server")
    return list_entries(election, SegmentEncoded)


def delete_full_copies(election, entries=None):
    for entry in entries or election.ledger.subtotals:
        key = entry.subtotal.cluster_id
        for host in election.world.hosts:
            host.disk.write([DeleteRange(Table.EVIDENCE, key, key + b"\xff")])


def verify_all_evidence(election, server):
    key, electorate = election.fetch_election_key(), election.configuration.electorate
    assert election.ledger.subtotals
    for entry in election.ledger.subtotals:
        evidence = fetch_evidence(election, server, entry)
        verify_evidence(election.manifest, key, entry.subtotal, evidence, electorate)


def rewrite_messages(election, message_type, rewrite):
    """Send `rewrite(sender, message)` instead of each message, or nothing if that is None."""
    world, forgeries = election.world, []

    def filter_message(sender, receiver, message):
        if not isinstance(message, message_type) or message in forgeries:
            return True
        if (forgery := rewrite(sender, message)) not in (None, message):
            forgeries.append(forgery)
            world.schedule(0, world.hosts[sender].runtime.send, receiver, forgery)
        return forgery == message

    world.message_filters.append(filter_message)
    return forgeries


@pytest.mark.parametrize("server_count", [1, 2, 3, 5, 17])
def test_fragments_alone_restore_the_evidence(server_count):
    with open_election(server_count) as election:
        commit_subtotals(election)
        election.world.run_for(2)
        codings = [node.erasure_coding for node in election.list_honest_nodes()]
        assert all(1 < item.get_backlog_age_s() < 3 for item in codings)
        wait_for_fragments(election, MAX_CODING_DELAY_S - 2)
        election.world.run_for(0.5)
        assert all(item.get_backlog_age_s() == 0 for item in codings)
        delete_full_copies(election)
        verify_all_evidence(election, 0)


@pytest.mark.parametrize("has_lost_region", [False, True])
def test_any_quorum_restores_the_evidence_although_f_of_it_send_corrupt_fragments(has_lost_region):
    with open_election(25) as election:
        manifest, hosts = election.manifest, election.world.hosts
        down_hosts = [host for host in hosts if has_lost_region and host.region == 3]
        for host in down_hosts:
            election.crash_server(host.index)
        election.world.run_for(5)
        commit_subtotals(election, 2)
        segments = wait_for_fragments(election)
        assert {item.absent_servers for item in segments} == {tuple(h.index for h in down_hosts)}
        for host in down_hosts:
            host.start()
        election.world.run_for(10)
        delete_full_copies(election)
        holders = [host for host in hosts if host not in down_hosts]
        lost_count = manifest.server_count - manifest.quorum
        for host in holders[:lost_count]:
            host.disk.write([DELETE_ALL_EVIDENCE])
        liars = {host.index for host in holders[lost_count:][: manifest.fault_limit]}

        def corrupt_fragment(sender, message):
            if sender not in liars or message.fragment is None:
                return message
            data = bytes(len(message.fragment.data))
            return replace(message, fragment=replace(message.fragment, data=data))

        forgeries = rewrite_messages(election, FragmentResponse, corrupt_fragment)
        verify_all_evidence(election, holders[-1].index)
        assert forgeries


def test_replacing_every_disk_in_turn_restores_the_fragments():
    with open_election(9) as election:
        commit_subtotals(election, 2)
        wait_for_fragments(election)
        election.world.run_for(CACHE_TIMEOUT_S + RESCAN_DELAY_S)
        for host in election.world.hosts:
            delete_full_copies(election)
            election.crash_server(host.index)
            host.wipe_disk()
            host.start()
            coding = host.program.erasure_coding
            election.wait_until(lambda coding=coding: coding.is_restored, 60, "readiness")
            wait_for_fragments(election, 0)
        delete_full_copies(election)
        verify_all_evidence(election, 0)


@pytest.mark.parametrize("is_encoded", [False, True])
def test_loss_of_all_copies_loses_evidence_only_before_the_encoding(election, is_encoded):
    commit_subtotals(election)
    [entry] = election.ledger.subtotals
    election.world.run_for(MAX_CODING_DELAY_S if is_encoded else 1)
    assert bool(list_entries(election, SegmentEncoded)) == is_encoded
    hosts = [host for host in election.world.hosts if has_valid_copy(host, entry)]
    assert len(hosts) <= election.manifest.server_count - election.manifest.quorum
    for host in hosts:
        election.crash_server(host.index)
        host.wipe_disk()
    for host in hosts:
        host.start()
    election.world.run_for(2 * RESCAN_DELAY_S)
    assert (fetch_evidence(election, 0, entry) is not None) == is_encoded
    for node in election.list_honest_nodes():
        assert all(map(node.build_receipt, entry.subtotal.voter_indexes))
        assert (node.erasure_coding.get_backlog_age_s() > RESCAN_DELAY_S) != is_encoded
    assert all(bool(host.program.evidence_repair.missing_clusters) != is_encoded for host in hosts)


def test_neighbors_of_lost_evidence_get_new_segments_that_survive_a_wiped_disk(election):
    commit_subtotals(election, 6)
    [segment], hosts = wait_for_fragments(election), election.world.hosts
    election.world.run_for(CACHE_TIMEOUT_S + RESCAN_DELAY_S)
    entries = list(election.ledger.subtotals)
    delete_full_copies(election, [lost_entry := entries.pop(1)])
    key = build_fragment_write(segment.root, None).key
    for host in hosts:
        host.disk.write([DeleteRange(Table.EVIDENCE, key, key)])
    for host in hosts[:2]:
        election.crash_server(host.index)
        host.wipe_disk()
        host.start()
        election.world.run_for(2 * RESCAN_DELAY_S)
        assert host.program.erasure_coding.is_restored
    replacements = list_entries(election, SegmentEncoded)[1:]
    assert sorted(map(list, (item.ordinals for item in replacements))) == [
        [0],
        list(segment.ordinals[2:]),
    ]
    assert all(read_stored_fragment(election, h, item) for h in hosts for item in replacements)
    delete_full_copies(election)
    assert all(fetch_evidence(election, 0, entry) for entry in entries)
    assert fetch_evidence(election, 0, lost_entry) is None


@pytest.mark.parametrize("is_neighbor_lost", [False, True])
def test_replacement_is_attested_only_next_to_lost_evidence(election, is_neighbor_lost):
    requests = record_messages(election, CheckSegment)
    commit_subtotals(election, 3)
    [segment], hosts = wait_for_fragments(election), election.world.hosts
    evidence = requests[0][2].evidence[:-1]
    root = ErasureCode(election.manifest).encode_segment(evidence, 0).root
    entry = SegmentEncoded(b"", 0, segment.subtotal_count - 1, (), root, is_replacement=True)
    delete_full_copies(election)
    for host in hosts if is_neighbor_lost else ():
        host.disk.write([DELETE_ALL_EVIDENCE])
    attestations = record_messages(election, SegmentChecked)
    hosts[0].runtime.send(1, CheckSegment(entry, evidence))
    election.world.run_for(5)
    assert len(attestations) == is_neighbor_lost


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K690: the event loop encodes each segment"
)
def test_bare_quorum_encodes_a_segment_only_in_jobs(election, monkeypatch):
    """With 200 servers, the largest set's fragments then have 400 MB."""
    encode_segment, inline_encodings = ErasureCode.encode_segment, []

    def record_encoding(code, evidence, absent_count):
        if all(frame.f_code is not execute_job.__code__ for frame, _ in walk_stack(None)):
            inline_encodings.append(absent_count)
        return encode_segment(code, evidence, absent_count)

    monkeypatch.setattr(ErasureCode, "encode_segment", record_encoding)
    absent_servers = tuple(range(election.manifest.quorum, election.manifest.server_count))
    for index in absent_servers:
        election.crash_server(index)
    election.world.run_for(5)
    commit_subtotals(election)
    assert [item.absent_servers for item in wait_for_fragments(election)] == [absent_servers]
    if inline_encodings:
        pytest.fail(f"the event loops ran {len(inline_encodings)} encodings")


def test_corrupt_stored_fragment_is_replaced_after_a_request(election):
    commit_subtotals(election)
    [segment], host = wait_for_fragments(election), election.world.hosts[3]
    election.world.run_for(CACHE_TIMEOUT_S + RESCAN_DELAY_S)
    fragment = replace(read_stored_fragment(election, host, segment), data=b"corrupt")
    host.disk.write([build_fragment_write(segment.root, fragment)])
    delete_full_copies(election)
    verify_all_evidence(election, 0)
    wait_for_fragments(election)


def forge_request(election, request, fault):
    entry, code = request.entry, ErasureCode(election.manifest)
    if fault == "false_root":
        return replace(request, entry=replace(entry, root=bytes(32)))
    if fault == "false_evidence":
        evidence = (Evidence(b"draft", b"completion"),) * entry.subtotal_count
        return CheckSegment(replace(entry, root=code.encode_segment(evidence, 0).root), evidence)
    if fault == "false_absences":
        root = code.encode_segment(request.evidence, 5).root
        return replace(request, entry=replace(entry, absent_servers=tuple(range(5)), root=root))
    return None


@pytest.mark.parametrize("fault", ["silent", "false_root", "false_evidence", "false_absences"])
def test_faulty_encoder_gets_no_attestation_and_costs_one_attempt(election, fault):
    encoders = []

    def rewrite_request(sender, request):
        encoders.append(sender)
        return forge_request(election, request, fault) if sender == encoders[0] else request

    rewrite_messages(election, CheckSegment, rewrite_request)
    attestations = record_messages(election, SegmentChecked)
    commit_subtotals(election)
    wait_for_fragments(election)
    assert attestations and all(receiver != encoders[0] for _, receiver, _ in attestations)
    delete_full_copies(election)
    verify_all_evidence(election, 0)


@pytest.mark.parametrize("attestation", [None, bytes(64)], ids=["silent", "forged"])
def test_f_faulty_checkers_are_replaced(election, attestation):
    checkers = []

    def rewrite_reply(sender, message):
        checkers.append(sender)
        if sender not in checkers[: election.manifest.fault_limit]:
            return message
        return attestation and replace(message, attestation=attestation)

    rewrite_messages(election, SegmentChecked, rewrite_reply)
    commit_subtotals(election)
    [segment] = wait_for_fragments(election)
    signers = {item.server_index for item in segment.attestations}
    assert signers.isdisjoint(checkers[: election.manifest.fault_limit])


def test_servers_encode_their_own_fragments_if_no_attester_sends_one(election):
    record_messages(election, FragmentResponse, should_drop=lambda _: True)
    commit_subtotals(election)
    wait_for_fragments(election, 20)


def test_segments_follow_the_blocks_and_lost_evidence_delays_no_other(monkeypatch):
    monkeypatch.setattr(segment_schedule, "compute_block_size", lambda _: 4)
    with open_election(9) as election:
        commit_subtotals(election)
        delete_full_copies(election)
        commit_subtotals(election, 12)
        election.world.run_for(MAX_CODING_DELAY_S)
        subtotal_count = len(election.ledger.subtotals)
        assert election.get_state().segments.list_gaps(subtotal_count) == [range(1)]
        segments = list_entries(election, SegmentEncoded)
        assert {range(1, 4), range(4, 8)} <= {item.ordinals for item in segments}
        assert election.list_honest_nodes()[0].erasure_coding.get_backlog_age_s() > 10


def test_mirror_copies_the_evidence_after_every_full_copy_is_lost(election):
    commit_subtotals(election, 3)
    wait_for_fragments(election)
    election.world.run_for(2 * RESCAN_DELAY_S)
    delete_full_copies(election)
    with SimulatedMirror(election.world, election.manifest) as mirror:
        mirror.wait_until_current()
        for entry in election.ledger.subtotals:
            digests = (entry.subtotal.draft_digest, entry.completion_digest)
            assert all(read_evidence_parts(mirror.host.disk, entry.subtotal.cluster_id, *digests))


def test_clusters_and_sets_verify_after_a_recovery_with_fragments_alone():
    with MaliciousElection(0, 17, [], []) as election:
        operators = Operators(election)
        election.wait_until_open()
        commit_subtotals(election)
        wait_for_fragments(election)
        [entry], manifest = election.ledger.subtotals, election.manifest
        hosts = sorted(election.world.hosts, key=lambda host: not has_valid_copy(host, entry))
        for host in hosts:
            election.crash_server(host.index)
        for host in hosts[: manifest.server_count - manifest.quorum + 1]:
            host.wipe_disk()
        assert not any(has_valid_copy(host, entry) for host in hosts)
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 300, "recovery")
        finish_election(election)
        wait_for_fragments(election, 60)
        delete_full_copies(election)
        assert election.list_set_voters()
        verify_all_evidence(election, 0)


def test_server_on_a_copy_of_another_directory_restores_its_own_fragment():
    """K796."""
    with open_election(5) as election:
        commit_subtotals(election)
        segment, hosts = wait_for_fragments(election)[0], election.world.hosts
        election.crash_server(1)
        hosts[1].restore_disk(hosts[0].disk.create_snapshot())
        hosts[1].start()
        election.world.run_for(20)
        indexes = [read_stored_fragment(election, host, segment).index for host in hosts]
        assert indexes == list(range(5))
