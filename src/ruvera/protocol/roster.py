"""The rules for a roster, a set and a certificate, which devices, servers and auditors share."""

from collections.abc import Container, Sequence
from itertools import pairwise

from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import unpack_signatures, verify_server_signatures
from ruvera.election.cluster import RosterKeys, compute_cluster_id, verify_member_signatures
from ruvera.election.electorate import Electorate, verify_member_keys
from ruvera.election.limits import (
    MAX_CLUSTER_SIZE,
    MIN_SET_SIZE,
    compute_confirmation_quorum,
    compute_threshold,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_join_id, compute_permit_digest, compute_set_digest
from ruvera.protocol.frames import Certificate, JoinHeader, Roster, RosterMember
from ruvera.protocol.join import verify_join_signature
from ruvera.protocol.reserve_proof import pack_join_keys, verify_reserve_proof
from ruvera.serialization import Decoder, Record

_decode_roster = Decoder[Roster](Roster, "roster").decode


class Cluster(Record, frozen=True):
    """What the steps after the roster need to know about it.

    `threshold` is t, the number of releases that complete the cluster.
    """

    cluster_id: bytes
    keys: RosterKeys
    threshold: int

    @property
    def size(self) -> int:
        """The number of members, n."""
        return len(self.keys.signing_keys)

    @property
    def positions(self) -> tuple[int, ...]:
        """The positions 1 to n."""
        return tuple(range(1, self.size + 1))


def derive_cluster(manifest: Manifest, nonce: bytes, headers: Sequence[JoinHeader]) -> Cluster:
    """Return the cluster of `headers`, if they are enough distinct, unexposed voters."""
    return _hash_roster(manifest, nonce, headers)[0]


def _hash_roster(
    manifest: Manifest, nonce: bytes, headers: Sequence[JoinHeader]
) -> tuple[Cluster, list[bytes]]:
    """Return the result of `derive_cluster` and the join ID of each of `headers`."""
    if not MIN_SET_SIZE <= len(headers) <= MAX_CLUSTER_SIZE:
        raise VerificationError(
            f"roster has {len(headers)} members, expected {MIN_SET_SIZE} to {MAX_CLUSTER_SIZE}"
        )
    if len({header.voter_index for header in headers}) != len(headers):
        raise VerificationError("roster lists a voter twice")
    if any(header.exposure_count for header in headers):
        raise VerificationError("roster lists an exposed voter")
    join_ids = [compute_join_id(manifest.digest, header) for header in headers]
    # An opening's attestations then also cover the signatures that the evidence will hold.
    signatures = b"".join([header.signature for header in headers])
    roster_digest = hash_fields("roster", nonce, b"".join(join_ids), signatures)
    keys = RosterKeys(roster_digest, tuple(header.signing_key for header in headers))
    threshold = compute_threshold(len(headers))
    cluster = Cluster(compute_cluster_id(manifest.digest, keys), keys, threshold)
    return cluster, join_ids


def map_positions(headers: Sequence[JoinHeader]) -> dict[int, int]:
    """Return the position of each voter of a roster."""
    return {header.voter_index: position for position, header in enumerate(headers, 1)}


def build_roster(
    electorate: Electorate, nonce: bytes, headers: Sequence[JoinHeader], reserve_proof: bytes
) -> Roster:
    """Return the roster frame for `headers`."""
    members = tuple(RosterMember(header, find_join_key(electorate, header)) for header in headers)
    return Roster(nonce, members, *electorate.prove_keys(_map_voter_keys(members)), reserve_proof)


def find_join_key(electorate: Electorate, header: JoinHeader) -> bytes:
    """Return the current or superseded key under which to verify the signature of `header`."""
    if not electorate.amendments.get_history(header.voter_index):
        return electorate.roll.get_public_key(header.voter_index)
    join_id = compute_join_id(electorate.amendments.manifest.digest, header)
    return electorate.find_signing_key(header.voter_index, join_id, header.signature)


def _map_voter_keys(members: Sequence[RosterMember]) -> dict[int, bytes]:
    return {member.header.voter_index: member.voter_key for member in members}


def verify_members(manifest: Manifest, roster: Roster, own_position: int) -> Cluster:
    """Return the cluster of `roster`, if every member has a proven key and signed its header.

    The caller has compared the header at `own_position` with the one that it signed itself.
    """
    headers = [member.header for member in roster.members]
    # This rejects a repeated voter index, for which the proof would cover only the last key.
    cluster, join_ids = _hash_roster(manifest, roster.nonce, headers)
    voter_keys = _map_voter_keys(roster.members)
    verify_member_keys(manifest, voter_keys, roster.roll_proof, roster.grants)
    for position, (header, join_id) in enumerate(zip(headers, join_ids, strict=True), 1):
        if position != own_position:
            verify_join_signature(header, join_id, voter_keys[header.voter_index])
    return cluster


def verify_roster_frame(manifest: Manifest, cluster_id: bytes, frame: bytes) -> list[JoinHeader]:
    """Return the headers in `frame`, if it encodes the valid roster of `cluster_id`."""
    roster = _decode_roster(frame)
    if verify_members(manifest, roster, 0).cluster_id != cluster_id:
        raise VerificationError(f"the roster is not that of cluster {cluster_id.hex()}")
    headers = [member.header for member in roster.members]
    # The cluster ID does not cover this proof.
    verify_reserve_proof(manifest, pack_join_keys(headers), roster.reserve_proof)
    return headers


def verify_positions(cluster: Cluster, positions: Sequence[int]) -> None:
    """Verify that `positions` are strictly ascending positions of `cluster`."""
    if any(left >= right for left, right in pairwise((0, *positions, cluster.size + 1))):
        raise VerificationError(
            f"positions {list(positions)} are not strictly ascending within 1 to {cluster.size}"
        )


def verify_set(cluster: Cluster, positions: tuple[int, ...]) -> None:
    """Verify that the sum of the ballots at `positions` may leave the cluster."""
    verify_positions(cluster, positions)
    if len(positions) < MIN_SET_SIZE:
        raise VerificationError(
            f"set has {len(positions)} members, expected at least {MIN_SET_SIZE}"
        )


def verify_certificate(
    cluster: Cluster, certificate: Certificate, authenticated_positions: Container[int] = ()
) -> None:
    """Verify that exactly a confirmation quorum confirmed the valid set in `certificate`.

    `authenticated_positions` are the signers whose MAC of that set the caller has verified.
    """
    verify_set(cluster, certificate.positions)
    quorum = compute_confirmation_quorum(cluster.size)
    _verify_signers(cluster, certificate, quorum, authenticated_positions)


def verify_confirmations(cluster: Cluster, certificate: Certificate) -> None:
    """Verify the t signers that evidence keeps of `certificate`. They authorize no release."""
    verify_set(cluster, certificate.positions)
    _verify_signers(cluster, certificate, cluster.threshold, ())


def _verify_signers(
    cluster: Cluster,
    certificate: Certificate,
    signer_count: int,
    authenticated_positions: Container[int],
) -> None:
    if len(certificate.signatures) != signer_count:
        raise VerificationError(
            f"certificate has {len(certificate.signatures)} signatures, expected {signer_count}"
        )
    digest = compute_set_digest(cluster.cluster_id, certificate.positions)
    verify_member_signatures(
        cluster.keys, digest, certificate.signatures, signer_count, authenticated_positions
    )


def verify_permits(manifest: Manifest, certificate: Certificate) -> None:
    """Verify that an honest server has permitted the release of the set in `certificate`."""
    digest = compute_permit_digest(certificate.cluster_id, certificate.positions)
    permits = unpack_signatures(certificate.permits)
    verify_server_signatures(manifest, digest, permits, manifest.fault_limit + 1)
