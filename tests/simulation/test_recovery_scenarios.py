"""What a recovery can and cannot do to an election's amendments and total. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.election.credentials import generate_credential
from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.lifecycle.officer_waiver import record_waiver_consent
from ruvera.protocol.frames import Refused, Welcome
from ruvera.protocol.join import sign_header
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.scenarios import (
    recover_quorum,
)
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import create_resumption


@pytest.fixture
def election():
    with SimulatedElection(seed=0, server_count=8) as election:
        election.wait_until_open()
        yield election


def test_voters_wait_for_the_officer_and_then_get_receipts_from_one_deal(election):
    recover_quorum(election)
    devices = election.add_devices(20)
    election.world.run_for(60)
    assert not list_entries(election, ClusterOpened) and not election.privacy.clusters
    replica = election.world.hosts[0].program.context.replica
    replica.submit(encode_entry(create_resumption(election.get_state())))
    wait_for_receipts(election, devices, timeout_s=60)
    assert not list_entries(election, ClusterAborted)
    assert len(list_entries(election, ClusterOpened)) == len(election.privacy.clusters) == 1
    assert {len(device.commitment_digests) for device in devices} == {1}
    assert election.get_state().deposits.recorded_count == RESERVE_SIZE


@pytest.mark.parametrize("first_frame", ["open", "hello"])
def test_code_whose_grant_may_be_dropped_is_not_refused_before_the_officer_resumes(
    election, first_frame
):
    signing_key = generate_credential(0, election.rng).derive_signing_key(ELECTION_ID)
    hello = election.create_hello(0)
    header = sign_header(election.manifest, hello.join.header, signing_key)
    frame = {
        "open": replace(create_open(election, 0), voter_key=signing_key.public_key),
        "hello": replace(hello, join=replace(hello.join, header=header)),
    }[first_frame]
    recover_quorum(election)
    election.world.run_for(5)
    device = RawDevice(election, 0, frame)
    election.world.run_for(4)
    assert not any(isinstance(item, Refused | Welcome) for item in device.received)
    assert device.is_redirected


def test_voters_who_wait_for_a_waived_officer_are_told_that_voting_has_closed():
    with SimulatedElection(seed=0, server_count=8, grace_s=30) as election:
        election.wait_until_open()
        for host in election.world.hosts:
            record_waiver_consent(host.disk, True)
        recover_quorum(election)
        election.world.run_for(2)
        assert "has waived" in election.world.hosts[0].program.lifecycle.describe_blocker()
        election.schedule_close(25)
        election.world.run_for(10)
        devices = election.add_devices(20)
        election.wait_until(lambda: all(device.result for device in devices), 280, "outcomes")
        assert {device.result.reason for device in devices} == {"closed"}
