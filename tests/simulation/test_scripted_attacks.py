"""Whole elections under the attacks that broke release 0.3.0, each with its scripted adversary."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind
from ruvera.election.checkpoint import QuorumKind
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.election.credentials import generate_credential
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.simulation.harness.attack_scenarios import FIRST_LEADER, GRACE_S, ScriptedElection
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.scenarios import submit_amendment
from tests.simulation.harness.violations import ViolationError
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import corrupt_key_share

ACCEPTED_VERDICT = entries.encode_verdict(entries.Verdict())
RESULT_TIMEOUT_S = 300


def create_padding(count):
    return [b"padding %d" % index for index in range(count)]


def splice_counted_subtotal(election, receivers=None):
    """Certify a subtotal at a later index, count it in the next term, and splice the first copy."""
    election.wait_until_open()
    subtotal = election.withhold_subtotal(choice=1)
    proposer = election.leader.take_over()
    base, payloads = election.branches[-1], [election.sign_reassignment(subtotal), subtotal]
    assert election.run_round(proposer, [*create_padding(6), *payloads])
    dropped_pairs = proposer.branch.pairs
    assert [verdict for _, verdict in dropped_pairs[-2:]] == [ACCEPTED_VERDICT] * 2

    proposer = election.run_steps(election.leader.start_term(base))
    gap_size = len(dropped_pairs) - 2 - proposer.branch.size
    assert election.run_round(proposer, [subtotal, *create_padding(gap_size - 1)])
    is_signed = election.splice_pairs(proposer, dropped_pairs[-2:], receivers)
    election.run_round(proposer)
    election.run_round(proposer)
    return is_signed


def run_double_count():
    with ScriptedElection() as election:
        assert not splice_counted_subtotal(election)
        election.finish_voting()


def test_verdicts_of_a_dropped_branch_count_no_subtotal_twice():
    run_double_count()


def test_double_count_succeeds_if_verdict_proofs_are_not_checked():
    with (
        patch("ruvera.consensus.catch_up.verify_slice", lambda *_: True),
        pytest.raises(ViolationError, match=r"^verdicts: .* after the same entries"),
    ):
        run_double_count()


def test_close_after_another_prefix_decrypts_no_second_total():
    with ScriptedElection() as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, region=3))
        [subtotal] = map(entries.encode_entry, list_entries(election, entries.SubtotalCommitted))
        payloads = election.withhold_entries(entries.ElectionClosed)
        election.schedule_close()
        election.world.run_until(lambda: payloads, 2 * GRACE_S)
        first_proposer = election.leader.take_over()
        second_proposer, closing = first_proposer.create_copy(), payloads[entries.ElectionClosed]
        # The close commits for three servers. The fourth gets it after a second subtotal.
        assert election.run_round(first_proposer, [*create_padding(2), closing], [0, 2, 4])
        assert election.run_round(first_proposer, receivers=[0, 2, 4])
        election.run_round(first_proposer, receivers=[0, 4])
        forged_payloads = [election.sign_reassignment(subtotal), subtotal, closing]
        pairs = [(payload, ACCEPTED_VERDICT) for payload in forged_payloads]
        assert not election.splice_pairs(second_proposer, pairs, [2, 3])
        election.run_round(second_proposer, receivers=[2, 3])
        election.run_round(second_proposer, receivers=[2, 3])
        election.leader.hand_back()
        finish_election(election, RESULT_TIMEOUT_S)
        assert len({store.record.decrypted_root for store in election.key_stores} - {None}) == 1


def test_partition_during_key_generation_commits_one_election_key():
    with ScriptedElection() as election:
        key_generation = election.attacker.node.lifecycle.key_generation
        create_dealing = key_generation._create_dealing

        # The dealing is invalid only for the dealer, which can so replace itself at any time.
        def create_revocable_dealing():
            dealing = corrupt_key_share(create_dealing().dealing, FIRST_LEADER)
            return election.attacker._sign_record(entries.KeyDealt(FIRST_LEADER, dealing, b""))

        key_generation._create_dealing = create_revocable_dealing
        payloads = election.withhold_entries(entries.DealerAccused, entries.ElectionOpened)
        election.world.run_until(lambda: len(payloads) == 2, 30)
        opened_proposer = election.leader.take_over()
        accused_proposer = opened_proposer.create_copy()
        for proposer, entry_type, side in (
            (opened_proposer, entries.ElectionOpened, [2, 3]),
            (accused_proposer, entries.DealerAccused, [0, 4]),
        ):
            assert not election.run_round(proposer, [payloads[entry_type]], side)
            assert proposer.branch.pairs[-1][1] == ACCEPTED_VERDICT
            for _ in range(2):
                election.run_steps(election.leader.send_round(proposer, side))
        election.world.run_for(0.3)
        assert all(node.context.state.election_key is None for node in election.list_honest_nodes())
        election.finish_voting()


def test_subtotal_of_a_dropped_branch_counts_no_replaced_code():
    with ScriptedElection() as election:
        operators = Operators(election)
        election.wait_until_open()
        election.world.run_for(1)
        snapshots = {host: host.disk.create_snapshot() for host in election.list_honest_hosts()}
        base, subtotal = election.branches[-1], election.withhold_subtotal()
        [opening] = list_entries(election, entries.ClusterOpened)
        election.leader.take_over()
        election.silence_devices(election.devices)
        # Only a recovery can drop the opening, which reserves the voter against an amendment.
        for host, snapshot in snapshots.items():
            host.restore_disk(snapshot)
        election.consent_to_recovery(operators)
        proposer = election.run_steps(election.leader.start_term(base, QuorumKind.RECOVERY))
        assert all(election.run_round(proposer) for _ in range(2))
        election.run_round(proposer)
        election.crash_server(FIRST_LEADER)
        election.world.run_for(10)

        voter_index = opening.voter_indexes[0]
        key = (
            generate_credential(voter_index, election.rng)
            .derive_signing_key(ELECTION_ID)
            .public_key
        )
        submit_amendment(election, AmendmentKind.REISSUE, voter_index=voter_index, public_key=key)
        for payload in (entries.encode_entry(opening), subtotal):
            election.world.run_for(1)
            election.list_honest_nodes()[0].context.replica.submit(payload)
        election.world.run_for(1)
        assert list_entries(election, entries.ClusterOpened) == [opening]
        assert election.ledger.entries[-1][1] == entries.decode_entry(subtotal)
        wait_for_receipts_or_deposits(election, election.add_devices(20, rtt_ms=70))
        finish_election(election, RESULT_TIMEOUT_S)
        assert election.get_state().get_receipt_index(voter_index) is None


def test_certificate_without_a_quorum_binds_no_server_to_a_closing_root():
    with ScriptedElection(9, (FIRST_LEADER, 2)) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, region=3))
        election.schedule_close(1)
        payloads = election.withhold_entries(entries.GraceEnded)
        election.world.run_until(lambda: payloads, 2 * GRACE_S)
        proposer = election.leader.take_over()
        # Three honest servers and the two malicious ones are one short of a quorum.
        assert not election.run_round(proposer, payloads.values(), [0, 3, 4])
        statement = proposer.certificate
        proposer.certificate = replace(
            statement, size=statement.next_size, root=statement.next_root
        )
        election.run_steps(election.leader.send_round(proposer, election.peers))
        election.world.run_for(0.2)
        assert not any(store.record.root for store in election.key_stores)
        for index in election.malicious_servers:
            election.crash_server(index)
        finish_election(election, RESULT_TIMEOUT_S)


@pytest.mark.parametrize("sides", [([0, 2], [3, 4]), ([0, 2, 3], [2, 3, 4])])
def test_two_recoveries_by_one_leader_yield_one_total(sides):
    with ScriptedElection() as election:
        operators = Operators(election)
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20, region=3))
        election.world.run_for(5)
        election.leader.take_over()
        base = election.branches[-1]
        election.consent_to_recovery(operators)
        is_committed = []
        for side in sides:
            proposer = election.run_steps(election.leader.start_term(base, QuorumKind.RECOVERY))
            run_round = partial(election.run_round, proposer, receivers=side)
            is_committed.append(run_round() and run_round())
            election.run_steps(election.leader.send_round(proposer, side[:1]))
        assert is_committed == [len(sides[0]) + 1 >= election.manifest.quorum, False]
        election.finish_voting()


@pytest.mark.parametrize("is_delayed", [False, True])
@pytest.mark.parametrize("kind", [QuorumKind.RECOVERY, QuorumKind.COLD_START])
def test_leader_of_a_recovery_drops_no_receipt_that_a_reachable_server_holds(kind, is_delayed):
    with ScriptedElection() as election:
        operators = Operators(election)
        election.wait_until_open()
        election.world.run_for(1)
        snapshots = {host: host.disk.create_snapshot() for host in election.list_honest_hosts()[1:]}
        election.leader.archive_lock()
        base, devices = election.branches[-1], election.add_devices(20, region=3)
        wait_for_receipts(election, devices)
        election.leader.take_over()
        for host, snapshot in snapshots.items():
            host.restore_disk(snapshot)
        if is_delayed:
            election.consent_to_recovery(operators)
        else:
            operators.recover_ledger()
            election.world.run_for(0.1)
        # The three restored servers and the leader are a quorum.
        proposer = election.run_steps(election.leader.start_term(base, kind))
        assert not election.run_round(proposer)
        election.crash_server(FIRST_LEADER)
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        assert election.get_state().ballot_count == len(devices)


@pytest.mark.parametrize("starts_own_term", [False, True])
def test_entries_after_an_honest_servers_term_started_are_charged_to_their_leader(starts_own_term):
    with ScriptedElection() as election:
        election.wait_until_open()
        election.world.run_for(1)
        election.leader.take_over()
        proposer = election.run_steps(election.leader.start_term(election.branches[-1]))
        proposer.branch = proposer.branch.copy_prefix(proposer.sent_size)
        honest_start = entries.TermStarted(proposer.view.term - 1, FIRST_LEADER - 1)
        own_start = entries.encode_entry(entries.TermStarted(proposer.view.term, FIRST_LEADER))
        payloads = [entries.encode_entry(honest_start), b"forgery", *[own_start] * starts_own_term]
        assert not election.run_round(proposer, payloads)
        election.finish_voting()
        assert honest_start not in list_entries(election, entries.TermStarted)


def test_dropped_commit_of_a_higher_term_halts_no_recovered_server():
    with ScriptedElection() as election:
        operators = Operators(election)
        election.wait_until_open()
        election.world.run_for(1)
        snapshots = {host: host.disk.create_snapshot() for host in election.list_honest_hosts()}
        election.leader.take_over()
        election.leader._term = 50
        proposer = election.run_steps(election.leader.start_term(election.branches[-1]))
        assert all(election.run_round(proposer) for _ in range(2))
        dropped = election.branches[-1]
        # Restored disks and key directories lack those terms, so the recovery uses a lower one.
        for host, snapshot in snapshots.items():
            election.key_stores[host.index].record = KeyDirectoryRecord()
            host.restore_disk(snapshot)
        election.crash_server(FIRST_LEADER)
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
        replicas = [node.context.replica for node in election.list_honest_nodes()]
        assert all(replica.checkpoint.term < dropped.certificate.term for replica in replicas)
        election.world.hosts[FIRST_LEADER].start()
        proof = dropped.prove_commit(dropped.certificate.size - 1)
        election.world.hosts[FIRST_LEADER].runtime.broadcast(election.peers, proof)
        election.world.run_for(1)
        assert not any(host.exit_errors for host in election.list_honest_hosts())
        finish_election(election, RESULT_TIMEOUT_S)


def run_view_below_withheld_commit():
    with ScriptedElection() as election:
        election.wait_until_open()
        election.world.run_for(1)
        proposer, base = election.leader.take_over(), election.branches[-1]
        assert election.run_round(proposer, [b"withheld"]) and election.run_round(proposer)
        proposer = election.run_steps(election.leader.start_term(base))
        replies = election.leader._vote_replies[proposer.view.term].values()
        proposer.view = replace(proposer.view, votes=tuple(reply.vote for reply in replies))
        for _ in range(2):
            election.run_round(proposer)
        election.finish_voting()


def test_withheld_commit_is_dropped_only_if_a_view_may_ignore_higher_votes():
    run_view_below_withheld_commit()
    with (
        patch("ruvera.consensus.safety.is_valid_view", lambda *_: True),
        pytest.raises(ViolationError, match=r"^P1: a commit of term \d+ was dropped"),
    ):
        run_view_below_withheld_commit()


def run_refusals_after_release():
    with ScriptedElection() as election:
        election.wait_until_open()
        devices = election.add_devices(20, region=FIRST_LEADER)
        send_to_device = DeviceSocket.send_to_device

        def replace_receipt(socket, data):
            is_receipt = isinstance(frames.decode_server_frame(data), frames.Counted)
            if is_receipt and socket.host.index == FIRST_LEADER:
                data = encode(frames.Refused(frames.RefusalReason.NOT_OPEN))
            send_to_device(socket, data)

        with patch.object(DeviceSocket, "send_to_device", replace_receipt):
            election.wait_for_devices(devices)
        election.cast_again(device for device in devices if not device.has_receipt)
        finish_election(election)


def test_counted_voter_is_told_not_saved_only_if_a_device_accepts_refusals_after_its_deal():
    run_refusals_after_release()
    with (
        patch("ruvera.protocol.server_claims._REFUSALS_AFTER_DEAL", tuple(frames.RefusalReason)),
        patch("ruvera.protocol.server_claims.ServerClaims._get_required_denial_count", lambda _: 1),
        pytest.raises(ViolationError, match=r"^outcome: "),
    ):
        run_refusals_after_release()
