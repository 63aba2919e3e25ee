"""Creation and verification of a join."""

from collections.abc import Mapping, Sequence
from random import Random
from typing import NamedTuple

from msgspec.structs import astuple, replace

from ruvera.crypto.ballot import (
    InvalidBallotError,
    PreparedBallot,
    SealedBallot,
    compute_ballot_sizes,
    verify_ballots,
)
from ruvera.crypto.channel import ExchangeKey, verify_exchange_key
from ruvera.crypto.commitments import CommitmentKey, get_commitment_key
from ruvera.crypto.group import Point
from ruvera.crypto.signing import SigningKey, verify_signature
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import (
    compute_ballot_context,
    compute_ballot_digest,
    compute_gateway_digest,
    compute_join_id,
)
from ruvera.protocol.frames import Join, JoinHeader

NO_JOINS: Mapping[Join, Point] = {}


class PreparedJoin(NamedTuple):
    """The parts of one join that do not depend on the choice. Use it for one join only."""

    signing_key: SigningKey
    exchange_key: ExchangeKey
    ballot: PreparedBallot


def get_ballot_key(manifest: Manifest, election_key: Point) -> CommitmentKey:
    """Return the generators of the election's ballot commitments."""
    return get_commitment_key(election_key, manifest.layout.witness_size)


def prepare_join(
    manifest: Manifest,
    election_key: Point,
    voter_index: int,
    rng: Random,
    ballot_class: type[PreparedBallot] = PreparedBallot,
) -> PreparedJoin:
    """Return fresh keys and a fresh pad for one join of `voter_index`."""
    signing_key, exchange_key = SigningKey(rng.randbytes(32)), ExchangeKey(rng.randbytes(32))
    context = compute_ballot_context(manifest.digest, voter_index, signing_key.public_key)
    key = get_ballot_key(manifest, election_key)
    ballot = ballot_class(key, manifest.layout.constraints, context, rng)
    return PreparedJoin(signing_key, exchange_key, ballot)


def sign_header(manifest: Manifest, header: JoinHeader, voter_key: SigningKey) -> JoinHeader:
    """Return `header` with the signature of `voter_key`."""
    return replace(header, signature=voter_key.sign(compute_join_id(manifest.digest, header)))


def verify_header(manifest: Manifest, header: JoinHeader, voter_key: bytes) -> bytes:
    """Verify that `voter_key` signed `header`, and return the join ID."""
    join_id = compute_join_id(manifest.digest, header)
    verify_join_signature(header, join_id, voter_key)
    return join_id


def verify_join_signature(header: JoinHeader, join_id: bytes, voter_key: bytes) -> None:
    """Verify that `voter_key` signed `header`, whose `join_id` the caller has computed."""
    try:
        verify_signature(voter_key, join_id, header.signature)
    except VerificationError as error:
        raise VerificationError(f"join of voter {header.voter_index}: {error}") from error


def verify_gateway_signature(
    manifest: Manifest, header: JoinHeader, gateway: int, signature: bytes
) -> None:
    """Verify that the device of `header` made a Hello's `signature` for the server `gateway`."""
    digest = compute_gateway_digest(manifest.digest, manifest.servers[gateway].name)
    verify_signature(header.signing_key, digest, signature)


def is_ballot_of_header(manifest: Manifest, header: JoinHeader, ballot: SealedBallot) -> bool:
    """Return whether `header` names `ballot`, and it has the election's sizes.

    Servers hold and forward such a ballot without verifying its proofs.
    """
    sizes = compute_ballot_sizes(manifest.layout.constraints)
    has_sizes = tuple(map(len, astuple(ballot))) == sizes
    return has_sizes and compute_ballot_digest(ballot) == header.ballot_digest


def verify_sealed_ballot(
    manifest: Manifest, election_key: Point, header: JoinHeader, ballot: SealedBallot
) -> Point:
    """Verify that `ballot` belongs to `header` and is valid. Return its remainder's commitment."""
    return verify_sealed_ballots(manifest, election_key, [Join(header, ballot)])[0]


def verify_sealed_ballots(
    manifest: Manifest, election_key: Point, joins: Sequence[Join]
) -> list[Point]:
    """Run `verify_sealed_ballot` for each of `joins`, as one batch."""
    items = []
    try:
        for index, join in enumerate(joins):
            header = join.header
            if compute_ballot_digest(join.ballot) != header.ballot_digest:
                raise InvalidBallotError(index, "the digest differs from the signed ballot_digest")
            context = compute_ballot_context(
                manifest.digest, header.voter_index, header.signing_key
            )
            items.append((context, join.ballot))
        key = get_ballot_key(manifest, election_key)
        return verify_ballots(key, manifest.layout.constraints, items)
    except InvalidBallotError as error:
        voter_index = joins[error.index].header.voter_index
        raise VerificationError(f"ballot of voter {voter_index}: {error}") from error


def verify_join_contents(manifest: Manifest, election_key: Point, join: Join) -> Point:
    """Verify the exchange key and the ballot of `join`. Return its remainder's commitment."""
    verify_exchange_key(join.header.exchange_key)
    return verify_sealed_ballot(manifest, election_key, join.header, join.ballot)
