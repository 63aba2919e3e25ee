"""One malicious gateway solicits a fallback wherever an exclusive deposit is due."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.consensus.messages import Append
from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.deposits import holder, recorder
from ruvera.node.deposits.verification import is_fallback_refused
from ruvera.node.gateway import deposit_backlog
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.reserve_prover import ReserveRequest, ReserveStatement
from ruvera.node.routing import Envelope
from ruvera.protocol.frames import Deposit
from ruvera.protocol.reserve_proof import pack_join_keys, verify_reserve_proof
from tests.simulation.harness import election as election_module
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.observers import record_frames, record_messages
from tests.simulation.harness.recovery_steps import (
    add_depositors,
    create_snapshots,
    recover_from_snapshots,
)
from tests.simulation.harness.reserves import delete_reserve
from tests.simulation.harness.scenarios import MissedConditionError, expect_missed_condition
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.uncounted_voters import UNEXPLAINED, classify_voters

VOTER_COUNT = 12


def corrupt_gateway(election, monkeypatch):
    """Let the only server of region 1 request no exclusive deposit, and return its host."""
    (host,) = (host for host in election.world.hosts if host.region == 1)
    may_be_exclusive = CastDeposit._may_be_exclusive
    monkeypatch.setattr(
        CastDeposit,
        "_may_be_exclusive",
        lambda deposit: deposit._context is not host.program.context and may_be_exclusive(deposit),
    )
    return host


def replay_certificate(host, monkeypatch):
    """Let `host` keep sending its certificate, and send and attest every fallback."""
    certifier = host.program.gateway._certifier
    monkeypatch.setattr(certifier, "_has_reserve", lambda: True)
    for module in deposit_backlog, recorder, holder:
        monkeypatch.setattr(
            module,
            "is_fallback_refused",
            lambda context, public: (
                context is not host.program.context and is_fallback_refused(context, public)
            ),
        )


@pytest.mark.parametrize("roll_size", [21, 40])
def test_members_are_counted_although_their_gateway_requests_fallbacks(monkeypatch, roll_size):
    create_configuration = election_module._create_configuration.__wrapped__
    monkeypatch.setattr(election_module, "_create_configuration", create_configuration)
    monkeypatch.setattr(election_module, "ROLL_SIZE", roll_size)
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        election.schedule_close(600)
        host = corrupt_gateway(election, monkeypatch)
        records = []
        election.frame_observers.append(lambda socket, frame: records.append((socket.host, frame)))
        for index in range(VOTER_COUNT):
            election.wait_for_devices(election.add_leaving_devices(1, region=1 + index % 2))
        depositing_hosts = [host for host, frame in records if isinstance(frame, Deposit)]
        assert depositing_hosts.count(host) > VOTER_COUNT - 10
        assert all(device.deposit_s for device in election.devices)
        election.schedule_close()
        election.wait_until(lambda: election.get_state().closed_index, 120, "close")
        assert election.get_state().ballot_count == VOTER_COUNT


def vote_after_a_spent_reserve(election, monkeypatch, honest_count, is_replayed=False):
    """Let `honest_count` members use an honest gateway, and VOTER_COUNT the malicious one."""
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE))
    delete_reserve(election)
    election.schedule_close(600)
    host = corrupt_gateway(election, monkeypatch)
    if is_replayed:
        replay_certificate(host, monkeypatch)
    for region in [2] * honest_count + [1] * VOTER_COUNT:
        election.wait_for_devices(election.add_leaving_devices(1, region=region, rtt_ms=70.0))
    if unproven_count := sum(not device.deposit_s for device in election.devices):
        pytest.fail(f"{unproven_count} members left without a proof")
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 120, "result")
    election.malicious_servers = frozenset([host.index])
    causes = classify_voters(election)
    # No promise covers `delete_reserve`, in which all trustees report valid deposits as unusable.
    assert [causes.pop(voter) for voter in range(RESERVE_SIZE)] == [UNEXPLAINED] * RESERVE_SIZE
    return Counter(causes.values())


def test_ten_members_on_honest_gateways_replace_a_spent_reserve(monkeypatch):
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        assert vote_after_a_spent_reserve(election, monkeypatch, 10) == {"counted": 22}


REPLAYED_CERTIFICATE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K946: a certificate outlasts its reserve"
)


@pytest.mark.parametrize("is_replayed", [False, pytest.param(True, marks=REPLAYED_CERTIFICATE)])
def test_members_are_counted_although_their_gateway_has_the_proof_of_a_spent_reserve(
    monkeypatch, is_replayed
):
    """K294: none of the 21 later members was counted."""
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        assert vote_after_a_spent_reserve(election, monkeypatch, 9, is_replayed) == {"counted": 21}


def test_replayed_certificate_yields_no_proof_without_a_reserve(standing_election, monkeypatch):
    """The members stay until they have a proof, which takes another gateway and an upgrade."""
    election = standing_election
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE))
    delete_reserve(election)
    election.schedule_close(600)
    replay_certificate(corrupt_gateway(election, monkeypatch), monkeypatch)
    deposits = record_frames(election, Deposit)
    with restrict_gateways(election, [x.index for x in election.world.hosts if x.region == 1]):
        devices = election.add_devices(VOTER_COUNT, region=1, rtt_ms=70.0)
        election.world.run_for(15)
    assert [deposit.public.is_exclusive for deposit in deposits] == [False] * VOTER_COUNT
    assert not election.get_state().deposits.pending and not any(x.deposit_s for x in devices)
    election.wait_until(lambda: all(device.deposit_s for device in devices), 60, "proofs")
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 120, "result")
    assert election.get_state().ballot_count == VOTER_COUNT


def collect_proofs(election, voter_index=1000):
    """Let each server collect a proof for a join of `voter_index`, and return how many got one."""
    join_keys, proofs = pack_join_keys([election.create_hello(voter_index).join.header]), []
    for node in election.list_honest_nodes():
        select_servers = node.placement.select_nearest_servers
        node.context.reserve.collect_proof(join_keys, select_servers, proofs.append)
    election.world.run_for(3)
    for proof in proofs:
        verify_reserve_proof(election.manifest, join_keys, proof)
    return len(proofs)


@pytest.mark.parametrize(
    "awaits_all_commits",
    [True, pytest.param(False, marks=expect_missed_condition("K850: two servers commit later"))],
)
def test_servers_sign_only_while_twelve_deposits_are_exclusive(
    standing_election, awaits_all_commits
):
    election = standing_election
    statements = record_messages(election, ReserveStatement)
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE - 1))
    assert collect_proofs(election) == 0 and not statements
    election.wait_for_devices(election.add_leaving_devices(1))
    assert collect_proofs(election) == 5
    delete_reserve(election)
    # `delete_reserve` returns at the first server's commit, and each server signs by its own.
    states = [node.context.state for node in election.list_honest_nodes()]
    if awaits_all_commits:
        election.wait_until(lambda: not any(item.deposits.pending for item in states), 1, "commits")
    statements.clear()
    if collect_proofs(election) or statements:
        raise MissedConditionError("a server has signed for the deleted reserve")


def test_servers_sign_without_a_reserve_for_a_voter_who_has_deposited(standing_election):
    election = standing_election
    (device,) = election.add_leaving_devices(1)
    election.wait_for_devices([device])
    assert collect_proofs(election, device.row.voter_index) == 5


def test_server_without_a_recent_ledger_does_not_sign(election):
    election.world.run_for(1)  # The servers collect their certificates.
    statements = record_messages(election, ReserveStatement)
    for index in range(2, 5):
        election.crash_server(index)
    election.world.run_for(MAX_CONTACT_GAP_S + 5)
    request = ReserveRequest(pack_join_keys([election.create_hello(0).join.header]))
    for index in range(2):
        election.world.hosts[index].runtime.send(1 - index, request)
    election.world.run_for(1)
    assert not statements


def test_no_server_signs_for_a_reserve_whose_shares_are_lost(standing_election):
    """K611: the ledger still has the deposits, so every server signed."""
    election = standing_election
    election.schedule_close(600)
    for trustee in election.trustees:
        trustee.crash()
    add_depositors(election, 12)
    election.world.run_for(10)
    for node in election.list_honest_nodes():
        node.deposits.table.erase_all()
    election.world.run_for(1)
    recover_from_snapshots(election, create_snapshots(election))
    election.world.run_for(30)
    assert election.get_state().deposits.pending.exclusive_count == 12
    assert collect_proofs(election) == 0


def test_follower_that_gets_only_an_old_heartbeat_does_not_sign(standing_election):
    """K610: a leader kept the signer's ledger stale."""
    election, world = standing_election, standing_election.world
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE))
    leader = election.find_leader()
    follower, heartbeats, replays = (leader + 2) % 5, [], set()
    key, runtime = (
        election.configuration.identities[leader].signing_key,
        world.hosts[leader].runtime,
    )

    def replay_heartbeat(_sender, receiver, message):
        if receiver != follower or not isinstance(message, Append) or message in replays:
            return True
        if not message.payloads:
            heartbeats.append(message)
        if len(heartbeats) <= 5:
            return True
        append = sign_append(
            election.manifest, key, replace(heartbeats[4], sent_at_s=message.sent_at_s)
        )
        replays.add(append)
        world.schedule(0, runtime.send, follower, append)
        return False

    world.message_filters.append(replay_heartbeat)
    world.run_for(5)
    delete_reserve(election)
    world.run_for(2 * MAX_CONTACT_GAP_S)
    statements = record_messages(election, ReserveStatement)
    runtime.send(
        follower, ReserveRequest(pack_join_keys([election.create_hello(1000).join.header]))
    )
    world.run_for(10)
    assert not statements


def test_roster_gets_its_proof_despite_lost_statements(election):
    statements = record_messages(election, ReserveStatement, lambda _: len(statements) <= 3)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70), timeout_s=5)
    assert len(statements) > 3


@pytest.mark.parametrize("is_lost", [False, True])
def test_member_deposits_within_three_seconds_with_or_without_a_proof(election, is_lost):
    record_messages(election, ReserveStatement | Envelope, lambda _: is_lost)
    (device,) = election.add_devices(1, rtt_ms=70.0, reading_s=5)
    election.wait_until(lambda: device.deposit_s, 20, "deposit")
    assert device.deposit_s - device.row.arrival_s < 3
    assert election.get_state().deposits.get_deposit(device.row.voter_index).is_exclusive == is_lost
