"""The evidence, of versions 1 to 3, that a subtotal is the sum of its members' valid ballots."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Annotated

from msgspec import Meta

from ruvera.archive.cluster import (
    SIZE_LIMIT,
    Cluster,
    JoinHeader,
    MemberSignatures,
    Position,
    get_commitment_digest_size,
)
from ruvera.archive.entries import SubtotalCommitted
from ruvera.archive.proofs import ProofVerifier
from ruvera.crypto.elgamal import (
    Ciphertext,
    decode_ciphertexts,
    encode_ciphertexts,
    sum_ciphertexts,
)
from ruvera.crypto.group import Point, decode_points, sum_points
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.sharing import interpolate_points
from ruvera.crypto.signing import verify_signature
from ruvera.election.electorate import Electorate
from ruvera.election.entries import Subtotal
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Record, Signature

_LATEST_VERSION = 3
_BallotPart = Annotated[bytes, Meta(max_length=1024)]


class _Ballot(Record, frozen=True):
    commitments: _BallotPart
    validity_proof: _BallotPart
    sealed_share: _BallotPart
    sealed_share_proof: _BallotPart


class _Dealer(Record, frozen=True):
    position: Position
    ballot: _Ballot
    coefficients_digest: Bytes32
    signature: Signature


class Draft(Record, frozen=True):
    """The roster and the set. Only members used the summed coefficient `commitments`."""

    version: int
    nonce: Bytes32
    headers: Annotated[tuple[JoinHeader, ...], SIZE_LIMIT]
    dealers: Annotated[tuple[_Dealer, ...], SIZE_LIMIT]
    commitments: bytes


class _Release(Record, frozen=True):
    position: Position
    ciphertexts: bytes
    proof: bytes


class _Completion(Record, frozen=True):
    confirmations: MemberSignatures
    releases: Annotated[tuple[_Release, ...], SIZE_LIMIT]


decode_draft = Decoder[Draft](Draft, "evidence draft").decode
_decode_completion = Decoder[_Completion](_Completion, "evidence completion").decode
decode_evidence = Decoder[tuple[bytes, bytes]](tuple[bytes, bytes], "evidence").decode


def verify_evidence_digests(entry: SubtotalCommitted, evidence: bytes) -> None:
    """Require the parts that `entry` names. An entry of version 1 names only the draft."""
    draft, completion = decode_evidence(evidence)
    has_completion = entry.completion_digest in (None, hash_fields("completion", completion))
    if not has_completion or hash_fields("draft", draft) != entry.subtotal.draft_digest:
        raise VerificationError("it does not have the digests in the ledger")


def verify_confirmed_set(
    manifest: Manifest, evidence: bytes
) -> tuple[Cluster, Draft, Sequence[_Release]]:
    """Require a valid set that its cluster confirmed. The returned parts are not yet verified."""
    draft_data, completion_data = decode_evidence(evidence)
    draft, completion = decode_draft(draft_data), _decode_completion(completion_data)
    if not manifest.version <= draft.version <= _LATEST_VERSION:
        raise VerificationError(
            f"it has version {draft.version}, expected {manifest.version} to {_LATEST_VERSION}"
        )
    cluster = Cluster(manifest, draft.nonce, draft.headers)
    positions = [dealer.position for dealer in draft.dealers]
    cluster.verify_set(positions, is_version_1=draft.version == 1)
    cluster.verify_confirmations(positions, completion.confirmations)
    return cluster, draft, completion.releases


def verify_evidence(
    electorate: Electorate, key: bytes, subtotal: Subtotal, evidence: bytes
) -> None:
    """Require that `evidence` is valid under the election `key`, and yields exactly `subtotal`."""
    manifest = electorate.amendments.manifest
    cluster, draft, releases = verify_confirmed_set(manifest, evidence)
    voters = tuple(cluster.voters[dealer.position - 1] for dealer in draft.dealers)
    for header, join_id in zip(cluster.headers, cluster.join_ids, strict=True):
        voter, signature = header.voter_index, header.signature
        with name_faulty_part(f"join of voter {voter}"):
            # A join with a withdrawn code keeps its position in the roster, but not in the set.
            if voter in voters:
                voter_key = electorate.get_public_key(voter)
            else:
                voter_key = electorate.find_signing_key(voter, join_id, signature)
            verify_signature(voter_key, join_id, signature)
    ballots = [_verify_dealer(manifest, key, cluster, dealer) for dealer in draft.dealers]
    totals = _interpolate_releases(manifest, key, cluster, releases)
    for slot, shared_sum in enumerate(totals):
        totals[slot] = sum_ciphertexts([shared_sum, *(shares[slot] for _, shares in ballots)])
        if totals[slot].commitment != sum_points([points[slot] for points, _ in ballots]):
            raise VerificationError("the releases do not add up to the ballot commitments")
    digest_size = get_commitment_digest_size(manifest)
    expected = Subtotal(
        cluster.cluster_id,
        voters,
        b"".join(
            hash_fields("commitment", item.ballot.commitments)[:digest_size]
            for item in draft.dealers
        ),
        encode_ciphertexts(totals),
        hash_fields("draft", decode_evidence(evidence)[0]),
    )
    for name in Subtotal.__struct_fields__:
        if getattr(subtotal, name) != getattr(expected, name):
            raise VerificationError(f"the subtotal and its evidence differ in {name}")


@contextmanager
def name_faulty_part(description: str) -> Iterator[None]:
    """Prefix the message of a VerificationError with `description`."""
    try:
        yield
    except VerificationError as error:
        raise VerificationError(f"{description}: {error}") from error


def _verify_dealer(
    manifest: Manifest, key: bytes, cluster: Cluster, dealer: _Dealer
) -> tuple[Sequence[Point], Sequence[Ciphertext]]:
    """Return the commitment and the sealed share of each slot of a valid ballot."""
    header, ballot = cluster.headers[dealer.position - 1], dealer.ballot
    context = hash_fields("ballot-context", manifest.digest, header.voter_index, header.signing_key)
    verifier = ProofVerifier(key, context, manifest.version)
    proofs = (ballot.validity_proof, ballot.sealed_share_proof) if manifest.version >= 3 else ()
    with name_faulty_part(f"ballot of voter {header.voter_index}"):
        if (
            hash_fields("ballot", ballot.commitments, ballot.sealed_share, *proofs)
            != header.ballot_digest
        ):
            raise VerificationError("the digest differs from the signed ballot_digest")
        commitments = decode_points(ballot.commitments, manifest.slot_count)
        sealed_share = decode_ciphertexts(ballot.sealed_share, manifest.slot_count)
        verifier.verify_ballot(commitments, ballot.validity_proof)
        verifier.verify_sealed(sealed_share, ballot.sealed_share_proof)
    with name_faulty_part(f"deal of position {dealer.position}"):
        digest = hash_fields(
            "deal", cluster.cluster_id, dealer.position, dealer.coefficients_digest
        )
        verify_signature(header.signing_key, digest, dealer.signature)
    return commitments, sealed_share


def _interpolate_releases(
    manifest: Manifest, key: bytes, cluster: Cluster, releases: Sequence[_Release]
) -> list[Ciphertext]:
    """Return, for each slot, the shared sum in exactly a threshold of valid `releases`."""
    positions = tuple(release.position for release in releases)
    cluster.verify_positions(positions)
    if len(releases) != cluster.threshold:
        raise VerificationError(
            f"evidence has {len(releases)} releases, expected {cluster.threshold}"
        )
    partial_sums = []
    for release in releases:
        context = hash_fields("release-context", cluster.cluster_id, release.position)
        with name_faulty_part(f"release of position {release.position}"):
            partial_sums.append(decode_ciphertexts(release.ciphertexts, manifest.slot_count))
            ProofVerifier(key, context, manifest.version).verify_sealed(
                partial_sums[-1], release.proof
            )
    return [
        Ciphertext(*(interpolate_points(positions, half) for half in zip(*slot, strict=True)))
        for slot in zip(*partial_sums, strict=True)
    ]
