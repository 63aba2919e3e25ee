"""The tickets and the hold that a root lobby passes to its successor."""

import pytest
from msgspec.structs import replace
from ruvera.node.lobby.rule_driver import MAX_COMPANION_COUNT
from ruvera.node.lobby.seating import WaitingVoter

from ruvera.crypto.ballot import SealedBallot, compute_ballot_sizes
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.lobby.messages import SubmitTickets, Ticket
from ruvera.node.lobby.tickets import MAX_TICKET_COUNT
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.frames import PresenceProof
from ruvera.protocol.sizes import compute_max_join_bytes
from ruvera.serialization import encode
from ruvera.server.peer_connection import MAX_PEER_FRAME_BYTES
from tests.simulation.observers import record_messages
from tests.simulation.test_ticket_claims import get_root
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


@pytest.mark.parametrize(
    ("questions", "min_count"), [(YES_NO, MAX_COMPANION_COUNT), (LARGEST, 3 * MAX_CLUSTER_SIZE)]
)
def test_handover_of_a_full_lobby_fits_into_a_peer_frame(
    election, monkeypatch, questions, min_count
):
    ticket = create_ticket(election, 0)
    manifest = replace(election.manifest, questions=questions)
    sizes = compute_ballot_sizes(manifest.layout.constraints)
    join = replace(ticket.join, ballot=SealedBallot(*map(bytes, sizes)))
    join_bytes = compute_max_join_bytes(manifest)
    monkeypatch.setattr("ruvera.node.lobby.lobby.compute_max_join_bytes", lambda _: join_bytes)
    ticket = replace(ticket, presence=PresenceProof(bytes(32), bytes(64)))
    host = election.world.hosts[(get_root(election) + 1) % 5]
    lobby, now_s = host.program.lobby, host.runtime.get_monotonic_s()
    for index in range(MAX_TICKET_COUNT):
        item = replace(ticket, join=replace(join, header=replace(join.header, voter_index=index)))
        lobby._pool.voters[index] = WaitingVoter(item, 1, 0, 0, now_s, now_s, now_s, now_s + 8)
    handovers = record_messages(election, SubmitTickets, lambda _: True)
    lobby._hand_over_voters(list(lobby._pool.voters.values()), now_s)
    election.world.run_for(0.5)
    [(_, _, message)] = handovers
    size = len(encode(message))
    assert size <= MAX_PEER_FRAME_BYTES
    assert len(message.tickets) > min_count
