"""What a device creates in one attempt: its join, and for a roster its seat and deal."""

from collections.abc import Callable
from random import Random

from ruvera.crypto.ballot import SealedBallot, decode_remainder_commitment
from ruvera.crypto.channel import EXCHANGE_KEY_SIZE, ExchangeKey
from ruvera.crypto.commitments import Opening
from ruvera.crypto.group import Point, decode_scalars, encode_points, encode_scalars
from ruvera.crypto.signing import SigningKey
from ruvera.crypto.vector_sharing import PreparedPolynomial
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device_state import Attempt, DeviceState, Seat, StateCipher
from ruvera.protocol.digests import (
    compute_ballot_digest,
    compute_coefficients_digest,
    compute_deal_digest,
    compute_shares_digest,
)
from ruvera.protocol.join import PreparedJoin, get_ballot_key, sign_header
from ruvera.protocol.pair_keys import derive_pair_keys, derive_pair_secrets
from ruvera.protocol.reserve_proof import pack_join_keys, verify_reserve_proof
from ruvera.protocol.roster import verify_members
from ruvera.protocol.shares import ShareExchange


def create_attempt(
    manifest: Manifest,
    voter_key: SigningKey,
    cipher: StateCipher,
    state: DeviceState,
    prepared: PreparedJoin,
    slots: bytes,
) -> Attempt:
    """Return a new join of `slots`. A current seat counts as an exposure."""
    ballot, remainder = prepared.ballot.seal_slots(slots)
    header = frames.JoinHeader(
        voter_index=state.voter_index,
        attempt=state.attempt_count,
        signing_key=prepared.signing_key.public_key,
        exchange_key=prepared.exchange_key.public_key,
        exposure_count=state.exposure_count + (state.attempt is not None),
        ballot_digest=compute_ballot_digest(ballot),
        signature=b"",
    )
    join = frames.Join(sign_header(manifest, header, voter_key), ballot)
    secrets = cipher.encrypt(prepared.exchange_key.seed + encode_scalars(remainder))
    return Attempt(join, prepared.signing_key.seed, secrets)


def create_seat(
    manifest: Manifest,
    election_key: Point,
    attempt: Attempt,
    signing_key: SigningKey,
    cipher: StateCipher,
    roster: frames.Roster,
    split_remainder: Callable[[ShareExchange, Opening], tuple[bytes, list[Opening]]],
    rng: Random,
) -> Seat:
    """Verify `roster`, and return the seat of the undealt `attempt` with its signed deal."""
    headers = [member.header for member in roster.members]
    if attempt.join.header not in headers:
        raise VerificationError("the roster does not contain this device's join")
    position = headers.index(attempt.join.header) + 1
    cluster = verify_members(manifest, roster, position)
    verify_reserve_proof(manifest, pack_join_keys(headers), roster.reserve_proof)
    secrets = cipher.decrypt(attempt.encrypted_secrets)
    exchange_key = ExchangeKey(secrets[:EXCHANGE_KEY_SIZE])
    pair_secrets = derive_pair_secrets(exchange_key, headers, position, rng)
    pair_keys = derive_pair_keys(pair_secrets, cluster.cluster_id, position)
    key = get_ballot_key(manifest, election_key)
    exchange = ShareExchange(manifest, key, cluster, position, pair_keys)
    remainder = decode_scalars(secrets[EXCHANGE_KEY_SIZE:], key.opening_size)
    commitments, shares = split_remainder(exchange, remainder)
    ciphertexts = exchange.encrypt_shares(shares, pair_secrets)
    shares_digest = compute_shares_digest(ciphertexts)
    digest = compute_deal_digest(
        cluster.cluster_id, position, compute_coefficients_digest(commitments, shares_digest)
    )
    signature = signing_key.sign(digest)
    deal = frames.Deal(cluster.cluster_id, commitments, ciphertexts, signature)
    return Seat(cluster, position, pair_keys, deal)


def split_ballot(
    exchange: ShareExchange,
    ballot: SealedBallot,
    remainder: Opening,
    polynomial: PreparedPolynomial | None,
    rng: Random,
) -> tuple[bytes, list[Opening]]:
    """Return the commitments and the shares. Without `polynomial`, the coefficients are new."""
    cluster = exchange.cluster
    polynomial = polynomial or PreparedPolynomial(exchange.key, cluster.threshold, rng)
    commitment = decode_remainder_commitment(exchange.manifest.layout.constraints, ballot)
    commitments, shares = polynomial.split_remainder(
        remainder, commitment, cluster.size, cluster.threshold
    )
    return encode_points(commitments), shares
