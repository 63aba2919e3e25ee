"""One malicious gateway requests a fallback wherever an exclusive deposit is due."""

from collections import Counter

import pytest

from ruvera.errors import VerificationError
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.reserve_prover import ReserveStatement
from ruvera.protocol.reserve_proof import verify_reserve_proof
from tests.simulation.harness import election as election_module
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.uncounted_voters import classify_voters
from tests.support.clusters import sign_reserve

VOTER_COUNT = 12


class UncountedDepositsError(Exception):
    """The result lacks the ballots of members who had the proof of a deposit."""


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


@pytest.mark.parametrize("roll_size", [21, 40])
def test_members_are_counted_although_their_gateway_requests_fallbacks(monkeypatch, roll_size):
    create_configuration = election_module._create_configuration.__wrapped__
    monkeypatch.setattr(election_module, "_create_configuration", create_configuration)
    monkeypatch.setattr(election_module, "ROLL_SIZE", roll_size)
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        election.schedule_close(600)
        host = corrupt_gateway(election, monkeypatch)
        for index in range(VOTER_COUNT):
            election.wait_for_devices(election.add_leaving_devices(1, region=1 + index % 2))
        assert host.program.gateway.deposit_request_count > VOTER_COUNT - 10
        assert all(device.deposit_s for device in election.devices)
        election.schedule_close()
        election.wait_until(lambda: election.get_state().closed_index, 120, "close")
        assert election.get_state().ballot_count == VOTER_COUNT


def vote_after_a_spent_reserve(election, monkeypatch, honest_count):
    """Let `honest_count` members use an honest gateway, and VOTER_COUNT the malicious one."""
    election.wait_for_devices(election.add_leaving_devices(10))
    election.wait_until(lambda: election.get_state().ballot_count == 10, 30, "set")
    election.schedule_close(600)
    host = corrupt_gateway(election, monkeypatch)
    for region in [2] * honest_count + [1] * VOTER_COUNT:
        election.wait_for_devices(election.add_leaving_devices(1, region=region, rtt_ms=70.0))
    assert all(device.deposit_s for device in election.devices)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 120, "result")
    election.malicious_servers = frozenset([host.index])
    return Counter(classify_voters(election).values())


def test_ten_members_on_honest_gateways_replace_a_spent_reserve(monkeypatch):
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        assert vote_after_a_spent_reserve(election, monkeypatch, 10) == {"counted": 32}


@pytest.mark.xfail(
    strict=True, raises=UncountedDepositsError, reason="K294: a reserve proof does not expire"
)
def test_members_are_counted_although_their_gateway_has_the_proof_of_a_spent_reserve(monkeypatch):
    with StandingElection(0, 5) as election:
        election.wait_until_open()
        outcomes = vote_after_a_spent_reserve(election, monkeypatch, 9)
        if outcomes == {"counted": 10, "stale_reserve_proof": 21}:
            raise UncountedDepositsError
        assert outcomes == {"counted": 31}


def list_proofs(election):
    return [node.context.reserve.proof for node in election.list_honest_nodes()]


def test_no_server_signs_before_ten_deposits_are_exclusive(standing_election):
    election = standing_election
    statements = record_messages(election, ReserveStatement)
    election.wait_for_devices(election.add_leaving_devices(9))
    assert not statements and not any(list_proofs(election))
    election.wait_for_devices(election.add_leaving_devices(1))
    for proof in list_proofs(election):
        verify_reserve_proof(election.manifest, proof)
    statements.clear()
    election.world.run_for(10)
    assert not statements


def test_restarted_servers_prove_the_reserve_despite_lost_statements(election):
    resume_s = election.world.now_s + 20
    record_messages(election, ReserveStatement, lambda _: election.world.now_s < resume_s)
    for host in election.world.hosts:
        election.crash_server(host.index)
        host.start()
    election.world.run_for(19)
    assert not any(list_proofs(election))
    election.world.run_for(3)
    assert all(list_proofs(election))
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70), timeout_s=5)


def test_server_without_a_proof_adopts_only_a_valid_one(standing_election):
    election = standing_election
    reserve = election.world.hosts[0].program.context.reserve
    with pytest.raises(VerificationError):
        reserve.adopt_proof(sign_reserve(election.configuration, [1]))
    assert not reserve.proof
    reserve.adopt_proof(proof := sign_reserve(election.configuration))
    assert reserve.proof == proof
