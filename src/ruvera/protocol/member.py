"""A device's answers to its coordinator after the deal: confirm, release or dissolve."""

from msgspec import Struct

from ruvera.crypto.group import encode_scalars
from ruvera.crypto.signing import SigningKey
from ruvera.election.cluster import MemberSignature, compute_dissolve_digest
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.confirmation_macs import authenticate_signers, compute_macs
from ruvera.protocol.device_state import Seat
from ruvera.protocol.digests import compute_set_digest
from ruvera.protocol.frames import (
    Certificate,
    ClusterReply,
    Complaint,
    Confirm,
    Dissolve,
    DissolveRequest,
    Poll,
    Progress,
    Proposal,
    Release,
)
from ruvera.protocol.roster import verify_certificate, verify_permits, verify_set
from ruvera.protocol.shares import InvalidShareError, ShareExchange


class Member(Struct, frozen=True):
    """Updates `seat` and returns replies. The caller persists `seat` before it sends a reply."""

    manifest: Manifest
    seat: Seat
    exchange: ShareExchange
    signing_key: SigningKey

    def answer_request(
        self, request: Proposal | Certificate | Poll | DissolveRequest
    ) -> ClusterReply | None:
        """Return the reply to `request`, if it has one."""
        match request:
            case Proposal():
                return self.confirm_set(request)
            case Certificate():
                return self.release_sum(request)
            case Poll():
                return self.describe_progress()
            case DissolveRequest():
                return self.dissolve_cluster()

    def confirm_set(self, proposal: Proposal) -> Confirm | Complaint | Dissolve:
        """Check `proposal` and sign its set. A member signs one set for a cluster, which has it."""
        seat = self.seat
        if seat.has_dissolved:
            return self._sign_dissolve()
        if seat.confirmed_positions is None:
            verify_set(seat.cluster, proposal.positions)
            if seat.position not in proposal.positions:
                raise VerificationError(f"the proposed set omits position {seat.position}")
            try:
                shares = self.exchange.decrypt_shares(proposal)
            except InvalidShareError:
                return Complaint(proposal.cluster_id)
            partial_sum = self.exchange.sum_shares(shares)
            if not self.exchange.matches_commitments(partial_sum, proposal.commitments):
                return Complaint(proposal.cluster_id)
            seat.confirmed_positions = proposal.positions
            seat.partial_sum = encode_scalars(partial_sum)
        elif seat.confirmed_positions != proposal.positions:
            raise VerificationError("the server proposed a second set for one cluster")
        macs = compute_macs(seat, proposal.positions)
        return Confirm(proposal.cluster_id, self._sign_set(proposal.positions), macs)

    def release_sum(self, certificate: Certificate) -> Release | Dissolve | None:
        """Release the partial sum, if this member confirmed the set and has not dissolved."""
        seat = self.seat
        verify_certificate(seat.cluster, certificate, authenticate_signers(seat, certificate))
        if {seat.confirmed_positions, seat.certified_positions} - {None, certificate.positions}:
            raise VerificationError("the server certified a second set for one cluster")
        seat.certified_positions = certificate.positions
        if seat.has_dissolved:
            return self._sign_dissolve()
        if seat.confirmed_positions is None:
            return None
        verify_permits(self.manifest, certificate)
        seat.has_released = True
        seat.certificate_signatures = seat.certificate_signatures or certificate.signatures
        return Release(certificate.cluster_id, seat.partial_sum)

    def describe_progress(self) -> Progress | Dissolve:
        """Return what a successor needs to finish or dissolve the cluster."""
        seat = self.seat
        if seat.has_dissolved:
            return self._sign_dissolve()
        positions = seat.confirmed_positions
        confirmation = None if positions is None else self._sign_set(positions)
        cluster, signatures = seat.cluster, seat.certificate_signatures
        return Progress(
            cluster.cluster_id, cluster.size, confirmation, seat.has_released, signatures
        )

    def dissolve_cluster(self) -> Progress | Dissolve:
        """Promise never to release. A member that has released says so instead."""
        self.seat.has_dissolved = not self.seat.has_released
        return self.describe_progress()

    def _sign_set(self, positions: tuple[int, ...]) -> bytes:
        return self.signing_key.sign(compute_set_digest(self.seat.cluster.cluster_id, positions))

    def _sign_dissolve(self) -> Dissolve:
        cluster = self.seat.cluster
        signature = self.signing_key.sign(compute_dissolve_digest(cluster.cluster_id))
        return Dissolve(
            cluster.cluster_id, cluster.keys, MemberSignature(self.seat.position, signature)
        )
