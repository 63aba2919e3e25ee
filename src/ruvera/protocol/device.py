"""The state machine of a voter's device, from the cast to the verified receipt."""

from enum import Enum
from random import Random

from msgspec import Struct

from ruvera.crypto.channel import ExchangeKey
from ruvera.crypto.elgamal import Opening
from ruvera.crypto.group import Point
from ruvera.crypto.signing import SigningKey
from ruvera.election.cluster import verify_dissolve_proof
from ruvera.election.credentials import Credential
from ruvera.election.entries import ClusterAborted, ElectionClosed, SubtotalCommitted
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt, verify_proven_entry, verify_receipt
from ruvera.errors import InputError, InvariantError, VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device_state import Attempt, Seat, load_device_state
from ruvera.protocol.digests import (
    compute_ballot_context,
    compute_ballot_digest,
    compute_coefficients_digest,
    compute_commitment_digest,
    compute_deal_digest,
)
from ruvera.protocol.frames import DEFAULT_NEXT_FRAME_S
from ruvera.protocol.join import seal_ballot, sign_header
from ruvera.protocol.member import Member
from ruvera.protocol.outcome import CastResult, build_result
from ruvera.protocol.roster import Cluster, derive_cluster, verify_certificate, verify_members
from ruvera.protocol.shares import (
    ShareExchange,
    decode_openings,
    derive_pair_secrets,
    encode_openings,
)
from ruvera.serialization import encode

# One server's clock may be wrong, so a second server has to repeat these refusals.
_CLOCK_REFUSALS = (frames.RefusalReason.NOT_OPEN, frames.RefusalReason.CLOSED)


class Stage(Enum):
    """How far the current attempt has come."""

    IDLE = "idle"
    JOINED = "joined"
    DEALT = "dealt"
    CONFIRMED = "confirmed"
    RELEASED = "released"
    SAVED = "saved"


class Step(Struct, frozen=True):
    """The driver's next actions, in order: persist `state`, send `frames`, report `result`.

    With `retry_after_s` the driver disconnects and tries another server after that delay. It also
    fails over if no frame arrives within `next_frame_s` plus the round trip.
    """

    state: bytes | None = None
    frames: tuple[bytes, ...] = ()
    result: CastResult | None = None
    retry_after_s: float | None = None
    next_frame_s: float = DEFAULT_NEXT_FRAME_S


class Device:
    """One voter on one device. Every method that a server's data reaches may raise
    VerificationError, after which the driver connects to another server."""

    def __init__(
        self,
        manifest: Manifest,
        election_key: Point,
        credential: Credential,
        stored_state: bytes | None,
        rng: Random,
    ) -> None:
        self._manifest = manifest
        self._election_key = election_key
        self._credential = credential
        self._rng = rng
        self._state = load_device_state(stored_state, manifest.digest, credential.voter_index)
        self._response_time_ms = 0
        self._has_clock_refusal = False
        # Each key expansion costs a scalar multiplication. No other device shares these caches.
        self._signing_key: SigningKey | None = None
        self._exchange_key: ExchangeKey | None = None

    @property
    def commitment_digests(self) -> tuple[bytes, ...]:
        """The digest of the ballot commitment of each attempt."""
        return self._state.commitment_digests

    @property
    def stage(self) -> Stage:
        """How far the current attempt has come."""
        attempt = self._state.attempt
        if attempt is None:
            return Stage.IDLE if self._state.receipt is None else Stage.SAVED
        if attempt.seat is None:
            return Stage.JOINED
        if attempt.seat.has_released:
            return Stage.RELEASED
        return Stage.DEALT if attempt.seat.confirmed_positions is None else Stage.CONFIRMED

    def cast(self, choice: int | None) -> Step:
        """Start a cast for the option index `choice`, or resume the stored one if it is None.

        An attempt that has dealt is always resolved first, since it may still be counted.
        """
        state = self._state
        if choice is not None and not 0 <= choice <= self._manifest.slot_count:
            raise InputError(f"choice is {choice}, expected 0 to {self._manifest.slot_count}")
        if state.receipt is not None:
            reason = "saved" if choice is None and state.cast_digests else "already_voted"
            return Step(result=build_result(reason, state.receipt))
        if choice is None:
            if state.attempt is None:
                raise InputError("there is no unfinished ballot to resume; give a choice")
        elif choice != state.choice:
            state.choice, state.cast_digests = choice, ()
            if state.attempt is None or state.attempt.seat is None:
                self._start_attempt(choice)
        return Step(encode(state))

    def build_hello(self, response_time_ms: int, earlier_wait_ms: int = 0) -> bytes:
        """Return the first frame of a connection. The coordinator sizes its wait for this
        device's deal by `response_time_ms`."""
        self._response_time_ms = response_time_ms
        attempt = self._get_attempt()
        cluster_id = None if attempt.seat is None else attempt.seat.cluster.cluster_id
        hello = frames.Hello(
            frames.PROTOCOL_VERSION,
            self._manifest.digest,
            attempt.join,
            cluster_id,
            response_time_ms,
            self._state.arrival_token,
            earlier_wait_ms,
        )
        return encode(hello)

    def handle_frame(self, data: bytes) -> Step:
        """Process one frame from the gateway."""
        match frame := frames.decode_server_frame(data):
            case frames.Roster():
                return self._handle_roster(frame)
            case frames.Counted():
                return self._handle_receipt(frame.receipt)
            case frames.Waiting():
                replies = (encode(frames.Present()),) if frame.is_reply_required else ()
                return Step(frames=replies, next_frame_s=frame.next_frame_ms / 1000)
            case frames.ArrivalToken():
                self._state.arrival_token = frame
                return Step(encode(self._state))
            case frames.Welcome():
                raise VerificationError("the server sent Welcome without an Open")
            case frames.RetryAfter():
                return Step(retry_after_s=frame.delay_ms / 1000)
            case frames.Refused():
                return self._handle_refusal(frame.reason)
            case _:
                return self._handle_request(frame)

    def give_up(self) -> Step:
        """End the cast at the client's own deadline."""
        return self._finish_cast("no_receipt")

    def _get_attempt(self) -> Attempt:
        if self._state.attempt is None:
            raise InvariantError("the device has no cast in progress")
        return self._state.attempt

    def _get_signing_key(self, seed: bytes) -> SigningKey:
        if self._signing_key is None or self._signing_key.seed != seed:
            self._signing_key = SigningKey(seed)
        return self._signing_key

    def _get_exchange_key(self, seed: bytes) -> ExchangeKey:
        if self._exchange_key is None or self._exchange_key.seed != seed:
            self._exchange_key = ExchangeKey(seed)
        return self._exchange_key

    def _encode_choice(self, choice: int) -> list[int]:
        return [int(choice == slot + 1) for slot in range(self._manifest.slot_count)]

    def _start_attempt(self, choice: int) -> None:
        state, manifest, rng = self._state, self._manifest, self._rng
        signing_seed, exchange_seed = rng.randbytes(32), rng.randbytes(32)
        signing_key = self._get_signing_key(signing_seed).public_key
        context = compute_ballot_context(manifest.digest, state.voter_index, signing_key)
        ballot, remainders = seal_ballot(
            self._election_key, context, self._encode_choice(choice), rng
        )
        header = frames.JoinHeader(
            voter_index=state.voter_index,
            attempt=state.attempt_count,
            signing_key=signing_key,
            exchange_key=self._get_exchange_key(exchange_seed).public_key,
            exposure_count=int(state.is_exposed),
            ballot_digest=compute_ballot_digest(ballot),
            signature=b"",
        )
        header = sign_header(manifest, header, self._credential.derive_signing_key())
        state.attempt = Attempt(
            frames.Join(header, ballot), signing_seed, exchange_seed, encode_openings(remainders)
        )
        state.attempt_count += 1
        digest = compute_commitment_digest(ballot)
        state.cast_digests += (digest,)
        state.commitment_digests += (digest,)

    def _handle_roster(self, roster: frames.Roster) -> Step:
        attempt = self._get_attempt()
        headers = [member.header for member in roster.members]
        if attempt.seat is not None:
            if attempt.seat.cluster != derive_cluster(self._manifest, roster.nonce, headers):
                raise VerificationError("the server sent a second roster for one join")
            return Step(frames=(encode(attempt.seat.deal),))
        if attempt.join.header not in headers:
            raise VerificationError("the roster does not contain this device's join")
        position = headers.index(attempt.join.header) + 1
        cluster = verify_members(self._manifest, roster, position)
        pair_secrets = derive_pair_secrets(
            self._get_exchange_key(attempt.exchange_seed), headers, position, self._rng
        )
        exchange = self._create_exchange(cluster, position, pair_secrets)
        remainders = decode_openings(attempt.remainders, self._manifest.slot_count)
        commitments, shares = self._split_ballot(exchange, remainders)
        digest = compute_deal_digest(
            cluster.cluster_id, position, compute_coefficients_digest(commitments)
        )
        signature = self._get_signing_key(attempt.signing_seed).sign(digest)
        deal = frames.Deal(
            cluster.cluster_id, commitments, exchange.encrypt_shares(shares), signature
        )
        attempt.seat = Seat(cluster, position, pair_secrets, deal)
        attempt.remainders = attempt.exchange_seed = b""
        self._exchange_key = None
        return Step(encode(self._state), (encode(deal),))

    def _split_ballot(
        self, exchange: ShareExchange, remainders: list[Opening]
    ) -> tuple[bytes, list[list[Opening]]]:
        return exchange.split(remainders, self._rng)

    def _create_exchange(
        self, cluster: Cluster, position: int, pair_secrets: tuple[bytes, ...]
    ) -> ShareExchange:
        slot_count = self._manifest.slot_count
        return ShareExchange(self._election_key, slot_count, cluster, position, pair_secrets)

    def _handle_request(self, request: frames.ClusterRequest) -> Step:
        attempt = self._get_attempt()
        seat = attempt.seat
        if seat is None or request.cluster_id != seat.cluster.cluster_id:
            raise VerificationError("the frame is for a cluster that this device has not dealt in")
        exchange = self._create_exchange(seat.cluster, seat.position, seat.pair_secrets)
        member = Member(seat, exchange, self._get_signing_key(attempt.signing_seed), self._rng)
        reply: frames.ClusterReply | None
        match request:
            case frames.Proposal():
                reply = member.confirm_set(request)
            case frames.Certificate():
                reply = member.release_sum(request)
            case frames.DealerCommitments():
                reply = member.report_dealer(request)
            case frames.Poll():
                reply = member.describe_progress()
            case frames.DissolveRequest():
                reply = member.dissolve_cluster()
            case frames.Excluded():
                return self._handle_exclusion(seat, request)
        return Step(encode(self._state), () if reply is None else (encode(reply),))

    def _handle_exclusion(self, seat: Seat, frame: frames.Excluded) -> Step:
        state, cluster = self._state, seat.cluster
        match entry := verify_proven_entry(self._manifest, frame.entry):
            case ElectionClosed():
                state.attempt, state.is_exposed = None, True
                return self._finish_cast("closed")
            case ClusterAborted() if entry.cluster_id == cluster.cluster_id:
                is_exposed = not self._is_dissolved(entry)
            case SubtotalCommitted(subtotal=subtotal) if (
                subtotal.cluster_id == cluster.cluster_id
                and state.voter_index not in subtotal.voter_indexes
            ):
                if frame.certificate is not None:
                    verify_certificate(cluster, frame.certificate)
                certified_set = seat.certified_set or frame.certificate
                is_exposed = certified_set is None or seat.position in certified_set.positions
            case _:
                raise VerificationError("the ledger entry does not exclude this voter")
        state.is_exposed |= is_exposed
        state.attempt = None
        if state.choice is None:
            return self._finish_cast("no_receipt")
        self._start_attempt(state.choice)
        return Step(encode(state), (self.build_hello(self._response_time_ms),))

    def _is_dissolved(self, entry: ClusterAborted) -> bool:
        # The verdict is not enough: privacy must hold against a colluding majority of servers.
        if entry.dissolve_proof is None:
            return False
        try:
            verify_dissolve_proof(self._manifest, entry.cluster_id, entry.dissolve_proof)
        except VerificationError:
            return False
        return True

    def _handle_refusal(self, reason: frames.RefusalReason) -> Step:
        if self._get_attempt().seat is not None:
            # Only a ledger entry can show that a dealt ballot will not be counted.
            raise VerificationError(f"unproven refusal after the deal: {reason.value}")
        if reason in _CLOCK_REFUSALS and not self._has_clock_refusal:
            self._has_clock_refusal = True
            return Step(retry_after_s=0.0)
        return self._finish_cast(reason.value)

    def _handle_receipt(self, receipt: Receipt) -> Step:
        state = self._state
        if receipt.voter_index != state.voter_index:
            raise VerificationError(
                f"receipt is for voter {receipt.voter_index}, expected {state.voter_index}"
            )
        digest = verify_receipt(self._manifest, receipt).commitment_digest
        is_from_this_cast = digest in state.cast_digests
        state.receipt, state.attempt, state.choice = receipt, None, None
        state.cast_digests = (digest,) if is_from_this_cast else ()
        reason = "saved" if is_from_this_cast else "already_voted"
        return Step(encode(state), result=build_result(reason, receipt))

    def _finish_cast(self, reason: str) -> Step:
        """Erase the choice. A dealt attempt stays, but its secrets lack the sealed share."""
        state = self._state
        state.choice, state.cast_digests = None, ()
        if state.attempt is not None and state.attempt.seat is None:
            state.attempt = None
        return Step(encode(state), result=build_result(reason))
