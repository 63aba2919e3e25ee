"""The tickets that a lobby forwards to the root."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.ballot import SealedBallot, compute_ballot_sizes
from ruvera.node.lobby.lobby import MAX_BATCH_SIZE
from ruvera.node.lobby.messages import SubmitTickets, Ticket
from ruvera.protocol.digests import compute_join_id
from ruvera.serialization import encode
from ruvera.server.peer_connection import MAX_PEER_FRAME_BYTES
from tests.simulation.harness.scenarios import get_root
from tests.support.questions import LARGEST, YES_NO


def create_ticket(election, voter_index):
    join = election.create_hello(voter_index).join
    return Ticket(join, compute_join_id(election.manifest.digest, join.header), 1, 70, 0)


def test_ticket_that_fails_verification_drops_no_other_ticket(election):
    """A join under a reissued code fails like this at a root that lacks the amendment."""
    first, *others = (create_ticket(election, voter_index) for voter_index in range(6))
    header = replace(first.join.header, signature=bytes(64))
    tickets = (replace(first, join=replace(first.join, header=header)), *others)
    root, hosts = get_root(election), election.world.hosts
    hosts[(root + 1) % 5].runtime.send(root, SubmitTickets(tickets))
    election.world.run_for(0.5)
    assert hosts[root].program.lobby.voter_count == 5


@pytest.mark.parametrize("questions", [YES_NO, LARGEST])
def test_batch_of_tickets_fits_into_a_peer_frame(election, questions):
    ticket = create_ticket(election, 0)
    manifest = replace(election.manifest, questions=questions)
    sizes = compute_ballot_sizes(manifest.layout.constraints)
    join = replace(ticket.join, ballot=SealedBallot(*map(bytes, sizes)))
    assert (
        len(encode(SubmitTickets((replace(ticket, join=join),) * MAX_BATCH_SIZE)))
        <= MAX_PEER_FRAME_BYTES
    )
