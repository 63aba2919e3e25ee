"""Server actions that provoke the rules which honest, timely servers never exercise."""

from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature
from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    Entry,
    compute_subtotal_digest,
    encode_entry,
)
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.protocol import frames
from ruvera.protocol.collectors import DealCollector
from ruvera.serialization import Record, encode
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.election import SimulatedElection
from tests.support.ledgers import add_signature, add_statements


def propose_second_set(election: SimulatedElection) -> None:
    """Send the next device that confirms a set the same set without one other member."""
    proposals: dict[DeviceSocket, frames.Proposal] = {}

    def observe_frame(socket: DeviceSocket, frame: Frame) -> None:
        if isinstance(frame, frames.Proposal):
            proposals[socket] = frame
        elif isinstance(frame, frames.Confirm) and socket in proposals:
            election.frame_observers.remove(observe_frame)
            socket.send_to_device(encode(_remove_other_member(election, socket, proposals[socket])))

    election.frame_observers.append(observe_frame)


def abort_released_cluster(election: SimulatedElection) -> None:
    """Let an abort overtake the next subtotal, which exposes every member of its cluster."""
    is_done = False

    def observe_message(_sender: int, _receiver: int, message: Record) -> bool:
        nonlocal is_done
        if not is_done and isinstance(message, EvidenceStored) and message.is_complete:
            is_done = True
            entry = ClusterAborted(message.cluster_id)
            entry = add_statements(election.configuration, entry, None)
            election.world.schedule(0, _submit_entries, election, entry)
        return True

    election.world.message_filters.append(observe_message)


def resubmit_counted_ballots(election: SimulatedElection) -> None:
    """Submit the last stored subtotal again, validly attested, under a new cluster ID."""
    entry, cluster_id = election.ledger.subtotals[-1], election.rng.randbytes(32)
    subtotal = replace(entry.subtotal, cluster_id=cluster_id)
    digest = compute_subtotal_digest(
        election.manifest.digest, subtotal, entry.completion_digest, entry.prefix_digest
    )
    identities = election.configuration.identities
    attestations = tuple(
        ServerSignature(item.server_index, identities[item.server_index].signing_key.sign(digest))
        for item in entry.attestations
    )
    opening = ClusterOpened(cluster_id, entry.holders[0], subtotal.voter_indexes, entry.holders)
    _submit_entries(
        election,
        add_signature(election.configuration, opening, opening.coordinator),
        replace(entry, subtotal=subtotal, attestations=attestations),
        add_statements(election.configuration, ClusterAborted(cluster_id), None),
    )


def _submit_entries(election: SimulatedElection, *entries: Entry) -> None:
    for node in election.world.list_programs():
        for entry in entries if node.context.replica.is_leader else ():
            node.context.replica.submit(encode_entry(entry))


def _remove_other_member(
    election: SimulatedElection, socket: DeviceSocket, proposal: frames.Proposal
) -> frames.Proposal:
    cluster = election.privacy.clusters[proposal.cluster_id]
    headers = [member.header for member in cluster.roster.members]
    joins = [election.privacy.joins[header] for header in headers]
    deals = DealCollector(election.manifest, cluster.roster.nonce, joins)
    receiver = headers.index(socket.hello.join.header) + 1
    removed_position = next(item for item in proposal.positions if item != receiver)
    positions = tuple(item for item in proposal.positions if item != removed_position)
    for position in positions:
        deals.add_deal(position, cluster.deals[headers[position - 1].voter_index])
    return deals.build_proposal(deals.build_draft(positions), receiver)
