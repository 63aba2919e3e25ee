"""The rule of the entry that proves which voters the abort of a cluster would expose."""

from ruvera.election.entries import ExposureProved, Rejection, Verdict
from ruvera.ledger.state import ElectionState
from ruvera.protocol.frames import Certificate, Roster
from ruvera.protocol.roster import verify_certificate, verify_members
from ruvera.serialization import Decoder

_decode_roster = Decoder[Roster](Roster, "roster").decode
_decode_certificate = Decoder[Certificate](Certificate, "certificate").decode


def judge_exposure_proved(state: ElectionState, entry: ExposureProved) -> Verdict:
    """Accept a cluster's first proof, and its first one with a certificate."""
    open_cluster = state.open_clusters.get(entry.cluster_id)
    if open_cluster is None:
        return Verdict(Rejection.CLUSTER_NOT_OPEN)
    has_roster = open_cluster.proved_voters is not None
    if open_cluster.is_set_proved or (has_roster and not entry.certificate):
        return Verdict(Rejection.DUPLICATE)
    roster = _decode_roster(entry.roster)
    cluster = verify_members(state.manifest, roster, 0)
    positions = cluster.positions
    if entry.certificate:
        certificate = _decode_certificate(entry.certificate)
        if certificate.macs or certificate.permits:  # They are unverified, and could pad the entry.
            return Verdict(Rejection.VERIFICATION_FAILED)
        if open_cluster.has_unproved_surplus(item.header.voter_index for item in roster.members):
            return Verdict(Rejection.VERIFICATION_FAILED)
        verify_certificate(cluster, certificate)
        positions = certificate.positions
    voters = tuple(roster.members[position - 1].header.voter_index for position in positions)
    if (cluster.cluster_id, voters) != (entry.cluster_id, entry.voter_indexes):
        return Verdict(Rejection.VERIFICATION_FAILED)
    return Verdict()
