"""A malicious leader can neither drop held receipts in a recovery, nor record a second one."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from ruvera.consensus import messages
from ruvera.consensus.authentication import sign_append
from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.consensus.startup.lock_transfer import INITIAL_POLL_COUNT, POLL_INTERVAL_S
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election import entries
from ruvera.election.checkpoint import QuorumKind
from ruvera.serialization import encode
from tests.simulation.harness.attack_scenarios import FIRST_LEADER, ScriptedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.operators import Operators
from tests.support.branch_choice import CHOICE_PREFIX, parse_branches
from tests.support.malicious_archive import CertifiedBranch

# Each test needs receipts for all 20 devices, whose round trips are random.
pytestmark = pytest.mark.usefixtures("full_rosters")


def test_former_leader_cannot_use_up_the_lock_transfers_of_an_honest_server():
    with ScriptedElection() as election:
        operators, world = Operators(election), election.world
        election.wait_until_open()
        world.run_for(1)
        holder = 2  # The only honest server of its region.
        hosts = [host for host in election.list_honest_hosts() if host.index != holder]
        snapshots = {host: host.disk.create_snapshot() for host in hosts}
        election.leader.archive_lock()
        base, devices = election.branches[-1], election.add_devices(20, region=3)
        wait_for_receipts(election, devices)
        world.run_for(5)
        view, runtime = election.leader.take_over().view, world.hosts[FIRST_LEADER].runtime
        heartbeat = messages.Append(view.term, 0, 0, view.base.root, (), 0, 0, (), (), view)
        status = replace(election.context.replica._view_change._policy.build_status(), lock_term=0)

        def deliver_heartbeat(receiver):
            append = replace(heartbeat, sent_at_s=world.now_s)
            append = sign_append(election.manifest, election.context.identity.signing_key, append)
            handle_message = world.hosts[receiver].runtime.handle_message
            handle_message(FIRST_LEADER, append.__struct_config__.tag, encode(append))

        def interrupt_transfer(sender, receiver, message):
            """Lead from just after each poll, which is periodic, until its replies have arrived."""
            if isinstance(message, messages.LockRequest) and receiver == FIRST_LEADER:
                world.schedule(0.01, deliver_heartbeat, sender)
                world.schedule(0.1, runtime.send, sender, messages.PreVoteRequest(0, status))
            return True

        world.message_filters.append(interrupt_transfer)
        for host, snapshot in snapshots.items():
            host.restore_disk(snapshot)
        operators.recover_ledger()
        world.run_for(COLD_START_DELAY_S)
        transfers = [host.program.context.replica._view_change.lock_transfer for host in snapshots]
        with suppress(TimeoutError):
            world.run_until(lambda: not any(item.is_pending for item in transfers), 60, 0.01)
        # The other three are no quorum while `holder` follows the former leader.
        world.message_filters[-1] = lambda sender, *rest: (
            sender != holder or interrupt_transfer(sender, *rest)
        )
        world.run_for(COLD_START_DELAY_S + 0.5)
        world.message_filters.pop()
        proposer = election.run_steps(election.leader.start_term(base, QuorumKind.RECOVERY))
        if election.run_round(proposer) and election.run_round(proposer):
            election.run_steps(election.leader.send_round(proposer, election.peers))
            world.run_for(1)
        states = [node.context.state for node in election.list_honest_nodes()]
        assert all(state.ballot_count == len(devices) for state in states if state.recoveries)
        election.crash_server(FIRST_LEADER)
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        assert election.get_state().ballot_count == len(devices)


def test_leader_cannot_record_a_second_recovery_behind_a_rejected_term_started():
    with ScriptedElection() as election:
        operators, leader = Operators(election), election.leader
        election.wait_until_open()
        election.world.run_for(1)
        leader.take_over()
        base = election.branches[-1]
        election.consent_to_recovery(operators)
        # The voters sign a Recovered entry for whichever index the candidate states.
        padded = base.branch.copy_prefix(base.lock.size)
        padded.append_payloads(election.manifest, [b"padding"] * 20)
        certificate = replace(base.certificate, next_size=padded.size)
        unused = election.run_steps(
            leader.start_term(CertifiedBranch(certificate, padded), QuorumKind.RECOVERY)
        )
        proposer = election.run_steps(leader.start_term(base, QuorumKind.RECOVERY))
        _, *payloads = [payload for payload, _ in proposer.branch.pairs[base.lock.size :]]
        started = (
            b"\x01"
            + entries.encode_entry(entries.TermStarted(proposer.view.term, FIRST_LEADER))[1:]
        )
        payloads = [started, *payloads, *[b"padding"] * (20 - len(payloads))]
        proposer.branch = base.branch.copy_prefix(base.lock.size)
        election.run_round(proposer, [*payloads, unused.branch.pairs[padded.size + 1][0]])
        election.run_round(proposer)
        election.run_steps(leader.send_round(proposer, election.peers))
        election.world.run_for(1)
        election.crash_server(FIRST_LEADER)
        election.wait_until_open(60)
        assert len(election.get_state().recoveries) <= 1


def test_former_leader_cannot_hide_a_lock_by_replacing_its_entries():
    with ScriptedElection() as election:
        operators, world, leader = Operators(election), election.world, election.leader
        election.wait_until_open()
        world.run_for(1)
        holder, *hosts = election.list_honest_hosts()
        snapshots = {host: host.disk.create_snapshot() for host in hosts}
        devices = election.add_devices(20, region=3)
        wait_for_receipts(election, devices)
        view = leader.take_over().view
        for host, snapshot in snapshots.items():
            host.restore_disk(snapshot)
        operators.recover_ledger()
        # `holder` follows a leader only after these polls, and no peer may have its lock by then.
        world.message_filters.append(lambda _, __, item: type(item) is not messages.LockRequest)
        world.run_for((INITIAL_POLL_COUNT + 1) * POLL_INTERVAL_S + 0.3)
        # The restart has lost the last commit, so the subtotal is only locked.
        log = holder.program.context.replica._context.log
        size, root = log.committed_size, log.get_root(log.committed_size)
        append = messages.Append(view.term, 0, size, root, (b"other",), 0, 0, (), (), view)
        leader._send_append(append, [holder.index])
        world.run_for(0.1)
        assert not log.has_prefix(log.lock.size, log.lock.root)
        world.message_filters.pop()
        world.message_filters.append(lambda _, __, item: type(item) is not messages.PreVoteRequest)
        world.run_for(COLD_START_DELAY_S + 1)
        base = next(item for item in reversed(election.branches) if item.lock.size <= size)
        proposer = election.run_steps(leader.start_term(base, QuorumKind.RECOVERY))
        assert not election.run_round(proposer)
        world.message_filters.pop()
        election.crash_server(FIRST_LEADER)
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        assert election.get_state().ballot_count == len(devices)


@pytest.mark.parametrize("source", ["fetch", "backup"])
def test_former_leader_cannot_resume_a_dropped_log(source):
    with ScriptedElection() as election:
        operators, world = Operators(election), election.world
        election.wait_until_open()
        world.run_for(1)
        hosts = election.list_honest_hosts()[1:]
        snapshots = {host: host.disk.create_snapshot() for host in world.hosts}
        wait_for_receipts(election, election.add_devices(20, region=3))
        world.run_for(5)
        election.leader.archive_lock()
        dropped = election.branches[-1]
        dropped_snapshots = {host: host.disk.create_snapshot() for host in hosts}
        candidates = {FIRST_LEADER}
        world.message_filters.append(
            lambda sender, _, item: (
                sender in candidates or not isinstance(item, messages.PreVoteRequest)
            )
        )
        for host, snapshot in snapshots.items():
            host.restore_disk(snapshot)
        record_recovery_consent(
            world.hosts[FIRST_LEADER].disk, election.manifest, are_trustees_waived=True
        )
        world.hosts[FIRST_LEADER].start()
        operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        devices = election.add_devices(20, region=3)
        wait_for_receipts(election, devices)
        world.run_for(5)
        assert election.get_state().ballot_count == len(devices)

        leader = election.leader = election.attackers[FIRST_LEADER].leader
        view, size = leader.take_over().view, dropped.certificate.size
        candidates.clear()
        for host in hosts:
            host.restore_disk((snapshots if source == "fetch" else dropped_snapshots)[host])
        operators.recover_ledger()

        def serve_dropped_log(sender, _receiver, request):
            """Answer any peer's request, which the leader's heartbeat determines."""
            if not isinstance(request, messages.FetchRequest) or request.end_root != root:
                return True
            pairs = dropped.branch.pairs[request.first_index : size]
            records = tuple(messages.LogRecord(0, *pair) for pair in pairs)
            proof = dropped.prove_slice(request.first_index, size)
            verdict_proof = messages.VerdictProof(dropped.certificate, proof)
            reply = messages.FetchReply(request, records, proof, verdict_proof)
            leader._runtime.send(sender, replace(reply, checkpoint=dropped.certificate))
            return True

        world.message_filters.insert(0, serve_dropped_log)
        root = dropped.certificate.root
        heartbeat = messages.Append(view.term, 0, size, root, (), 0, size, (), (), view)
        for _ in range(50):
            leader._send_append(heartbeat, [host.index for host in hosts])
            world.run_for(0.1)
        world.run_for(4 * COLD_START_DELAY_S)
        proposer = election.run_steps(leader.start_term(dropped, QuorumKind.RECOVERY))
        assert not election.run_round(proposer)
        world.message_filters.pop()
        election.crash_server(FIRST_LEADER)
        if source == "backup":
            for host in hosts:
                blocker = host.program.context.replica.describe_blocker()
                assert blocker.startswith(CHOICE_PREFIX)
                own_holder = f"server {election.manifest.servers[host.index].name}"
                branches = parse_branches(blocker)
                others = [item for item in branches if own_holder not in item.holders]
                assert [item.ballot_count for item in others] == [len(devices)]
                host.wipe_disk()
            operators.recover_ledger()
        election.wait_until(lambda: not election.ledger.is_recovering, 60, "recovery")
        assert election.get_state().ballot_count == len(devices)
