"""A malicious gateway and its voters send tickets that would spoil every roster that has them."""

import pytest
from msgspec.structs import replace

from ruvera.node.lobby.messages import StartCluster, SubmitTickets, Ticket
from ruvera.protocol.digests import compute_ballot_digest, compute_join_id
from ruvera.protocol.join import sign_header
from tests.simulation.harness.final_checks import wait_for_receipts_or_deposits
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.scenarios import assert_counted
from tests.support.elections import ELECTION_ID

MALICIOUS_SERVER = 3
VOTER = 1000


@pytest.fixture
def election():
    with MaliciousElection(0, 5, [MALICIOUS_SERVER], ()) as election:
        election.wait_until_open()
        election.world.run_for(5)
        yield election


def create_ticket(election, header_fields, ballot_fields):
    join, manifest = election.create_hello(VOTER).join, election.manifest
    voter_key = election.configuration.credentials[VOTER].derive_signing_key(ELECTION_ID)
    ballot = replace(join.ballot, **ballot_fields)
    header = replace(join.header, ballot_digest=compute_ballot_digest(ballot))
    header = sign_header(manifest, replace(header, **header_fields), voter_key)
    join = replace(join, header=header, ballot=ballot)
    return Ticket(join, compute_join_id(manifest.digest, header), MALICIOUS_SERVER, 70, 0)


@pytest.mark.parametrize(
    ("header_fields", "ballot_fields", "is_seated"),
    [
        pytest.param({}, {}, True, id="valid"),
        pytest.param({"exchange_key": bytes(32)}, {}, False, id="small_order_key"),
        pytest.param({"ballot_digest": bytes(32)}, {}, False, id="unsigned_ballot"),
        *(
            pytest.param({}, {name: bytes(2**16)}, False, id=f"oversized_{name}")
            for name in ("commitment", "validity_proof", "sealed_pad", "pad_proof")
        ),
    ],
)
def test_lobby_seats_no_ticket_that_would_spoil_its_roster(
    election, header_fields, ballot_fields, is_seated
):
    ticket = create_ticket(election, header_fields, ballot_fields)
    root = election.list_honest_nodes()[0].placement.get_root_lobby()
    assert root != MALICIOUS_SERVER
    rosters = record_messages(election, StartCluster)
    election.world.hosts[MALICIOUS_SERVER].runtime.send(root, SubmitTickets((ticket,)))
    wait_for_receipts_or_deposits(election, election.add_devices(40), timeout_s=30)
    assert (
        any(ticket.join == item.join for *_, roster in rosters for item in roster.tickets)
        == is_seated
    )
    assert_counted(election, election.devices, timeout_s=0)
