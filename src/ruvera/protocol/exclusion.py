"""What the ledger entry that ends a seat shows about its ballot and its gateway."""

from ruvera.election.cluster import verify_dissolve_proof
from ruvera.election.entries import ClusterAborted, Entry, Recovered, SubtotalCommitted
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.device_state import Seat
from ruvera.protocol.frames import Certificate
from ruvera.protocol.roster import verify_confirmations


def is_exposed_by(
    manifest: Manifest, voter_index: int, seat: Seat, entry: Entry, certificate: Certificate | None
) -> bool:
    """Return False only if clustermates' signatures prove that no sum has the ballot of `seat`.

    The ledger's verdict is not enough, because privacy must hold against a majority of servers.
    Raise VerificationError if `entry` does not end the seat.
    """
    cluster = seat.cluster
    match entry:
        case ClusterAborted() if entry.cluster_id == cluster.cluster_id:
            # Accomplices can sign a dissolve and still complete the sum. Its honest releasers are
            # then in no later peer sum, so no difference of sums isolates a ballot.
            if entry.dissolve_proof is None or seat.has_released:
                return True
            try:
                verify_dissolve_proof(manifest, entry.cluster_id, entry.dissolve_proof)
            except VerificationError:
                return True
            return False
        case Recovered():
            # It aborts every cluster. An old one only makes the device deposit a fallback.
            return True
        case SubtotalCommitted(subtotal=subtotal) if (
            subtotal.cluster_id == cluster.cluster_id and voter_index not in subtotal.voter_indexes
        ):
            if certificate is not None:
                verify_confirmations(cluster, certificate)
            positions = seat.certified_positions or (certificate.positions if certificate else None)
            return positions is None or seat.position in positions
    raise VerificationError("the ledger entry does not exclude this voter")


def may_be_gateway_fault(voter_index: int, entry: Entry) -> bool:
    """Return whether `entry`, which ends the seat, omits the voter or names it as absent."""
    if isinstance(entry, ClusterAborted):
        return voter_index in entry.absent_voters
    return not isinstance(entry, Recovered)
