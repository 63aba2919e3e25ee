"""The state machine of a voter's device, from the opened ballot to the verified receipt."""

from collections.abc import Callable
from copy import copy
from random import Random

from msgspec import structs

from ruvera.crypto.ballot import PreparedBallot
from ruvera.crypto.commitments import Opening
from ruvera.crypto.group import Point
from ruvera.crypto.signing import SigningKey
from ruvera.crypto.vector_sharing import PreparedPolynomial
from ruvera.election.ballot_layout import Choice
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import (
    Receipt,
    verify_proven_entry,
)
from ruvera.errors import InputError, InvariantError, VerificationError
from ruvera.protocol import frames
from ruvera.protocol.attempts import create_attempt, create_seat, split_ballot
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S, CastClock
from ruvera.protocol.decline import decline_roster
from ruvera.protocol.depositor import Depositor, DepositProof
from ruvera.protocol.device_state import Attempt, Seat, StateCipher, load_device_state
from ruvera.protocol.device_step import Stage, Step
from ruvera.protocol.digests import (
    compute_commitment_digest,
    compute_gateway_digest,
)
from ruvera.protocol.exclusion import is_exposed_by, may_be_gateway_fault
from ruvera.protocol.frames import DEFAULT_NEXT_FRAME_S, WaitReason
from ruvera.protocol.join import PreparedJoin, get_ballot_key, prepare_join
from ruvera.protocol.member import Member
from ruvera.protocol.outcome import build_result
from ruvera.protocol.reserve_proof import verify_overload_proof
from ruvera.protocol.roster import derive_cluster
from ruvera.protocol.server_claims import ServerClaims
from ruvera.protocol.shares import ShareExchange, prepare_polynomial
from ruvera.protocol.status_tracker import StatusTracker
from ruvera.protocol.welcome import (
    BallotStatus,
)
from ruvera.serialization import encode

# An overloaded gateway's heartbeats are late, and a failover would only add to the load.
QUEUED_SLACK_S = 5.0
# In a proven overload, the rest of the grace and of the cast's time is left to a second gateway.
PROVEN_WAIT_SHARE = 2 / 3


class Device:
    """One voter on one device. Every method that a server's data reaches may raise
    VerificationError, after which the driver connects to another server.
    """

    _ballot_class = PreparedBallot

    def __init__(
        self,
        manifest: Manifest,
        election_key: Point | None,
        credential: Credential,
        stored_state: bytes | None,
        rng: Random,
    ) -> None:
        self._manifest = manifest
        self._voter_key = credential.derive_signing_key(manifest.election_id)
        self._rng = rng
        self._cipher = StateCipher(credential, rng)
        self._state = load_device_state(
            stored_state, manifest, credential.voter_index, self._cipher
        )
        self._prepared_join: PreparedJoin | None = None
        self._signing_key: SigningKey | None = None
        self._prepared_polynomial: PreparedPolynomial | None = None
        self._claims = claims = ServerClaims(manifest)
        self._clock = clock = CastClock(self._state)
        self._depositor = Depositor(manifest, self._state, self._cipher, clock, claims, rng)
        self._tracker = StatusTracker(
            manifest, self._voter_key.public_key, self._state, clock, claims, self._depositor
        )
        self._tracker.election_key = election_key
        self._is_overload_proven = False
        # A join that precedes the cast, so that a gateway may have an old overload proof of it.
        self._earlier_join: frames.Join | None = None
        self._response_time_ms = 0
        self._busy_next_frame_s = 0.0
        self._default_next_frame_s = DEFAULT_NEXT_FRAME_S

    @property
    def gateway_name(self) -> str:
        """The driver sets this to the name of the server with which it exchanges frames."""
        return self._tracker.gateway_name

    @gateway_name.setter
    def gateway_name(self, name: str) -> None:
        self._tracker.gateway_name = name

    @property
    def status(self) -> BallotStatus | None:
        """What the gateways have said since `open`."""
        return self._tracker.status

    @property
    def is_casting(self) -> bool:
        """Whether a cast has started, and is neither suspended nor finished."""
        return self._tracker.is_casting

    @property
    def wall_clock(self) -> Callable[[], float]:
        """Returns Unix seconds."""
        return self._clock.wall_clock

    @wall_clock.setter
    def wall_clock(self, clock: Callable[[], float]) -> None:
        self._clock.wall_clock = clock

    @property
    def timer_clock(self) -> Callable[[], float] | None:
        """The clock of the driver's timeout."""
        return self._clock.timer_clock

    @timer_clock.setter
    def timer_clock(self, clock: Callable[[], float]) -> None:
        self._clock.timer_clock = clock

    @property
    def commitment_digests(self) -> tuple[bytes, ...]:
        """The digest of the ballot commitment of each attempt."""
        return self._state.commitment_digests

    @property
    def cast_digests(self) -> tuple[bytes, ...]:
        """Those of `commitment_digests` that were made for the latest choice."""
        return self._state.cast_digests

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

    @property
    def deposit_proof(self) -> DepositProof | None:
        """The voter's deposit, if it was proven since `open` or `cast`, and not withdrawn."""
        return self._depositor.proof

    @property
    def has_sent_deposit(self) -> bool:
        """Whether any cast has sent a deposit, which may be counted until the election closes."""
        return self._state.deposit_count > 0

    @property
    def stored_receipt(self) -> Receipt | None:
        """The latest receipt of this code. A recovery may have dropped its ballot."""
        return self._tracker.stored_receipt

    @property
    def is_receipt_omitted(self) -> bool:
        """Whether a Welcome has lacked the stored receipt. Its gateway may only be lagging."""
        return None in self._claims

    @property
    def has_failed_cast(self) -> bool:
        """Whether an earlier cast sent a join and ended without a receipt."""
        state = self._state
        has_failed = state.cast_at_s is None and state.receipt is None
        return len(state.commitment_digests) > (0 if has_failed else len(state.cast_digests))

    @property
    def can_build_hello(self) -> bool:
        """Whether a cast has a join to send. Until then, a connection begins with `build_open`."""
        has_join = self._state.attempt is not None and self._tracker.election_key is not None
        return self.is_casting and has_join

    @property
    def is_gateway_busy(self) -> bool:
        """Whether the latest Welcome has stated that."""
        return self._busy_next_frame_s > 0

    def get_cast_duration_s(self) -> float:
        """Return the time since the cast, across restarts, from 0 to CAST_TIMEOUT_S."""
        return self._clock.get_cast_duration_s()

    def get_time_until_grace_end_s(self, clock_lag_s: float = 0.0) -> float:
        """Return how long a deposit can still be recorded, by this clock plus `clock_lag_s`.

        That clock may be slow and the gateway may lie, so the result is at most the grace.
        """
        time_s = self.wall_clock() + clock_lag_s
        return self._manifest.grace_s - max(time_s - self._tracker.closes_at_s, 0.0)

    def get_min_time_until_grace_end_s(self) -> float:
        """Return the least such time that this device's clock or any Welcome implies."""
        return self.get_time_until_grace_end_s(self._clock.get_stated_lag_s())

    def get_proven_wait_s(self) -> float:
        """Return for how much longer a proven overload justifies a queue, which may be negative."""
        available_s = min(self._manifest.grace_s, CAST_TIMEOUT_S) if self._is_overload_proven else 0
        return PROVEN_WAIT_SHARE * available_s - self._clock.get_max_choice_age_s()

    def open(self) -> Step:
        """Record that the voter has opened the ballot. A stored cast is suspended until `cast`."""
        self._tracker.status, self._tracker.is_casting, self._depositor.proof = None, False, None
        self._claims.clear()
        if self._clock.get_begin_time_s() < self._manifest.opens_at_s:
            self._state.began_at_s = self.wall_clock()
        return Step(encode(self._state))

    @property
    def has_stored_choice(self) -> bool:
        """Whether an interrupted cast has left a choice, which `cast(None)` would send."""
        return bool(self._state.encrypted_choice)

    def cast(self, choice: Choice | None) -> Step:
        """Start a cast for `choice`, or resume the stored one if it is None.

        An attempt that has dealt is always resolved first, since it may still be counted. A stored
        receipt needs the servers' confirmation unless it is recent, since a recovery may drop it.
        """
        state = self._state
        slots = None if choice is None else bytes(self._manifest.layout.encode_answers(choice))
        self._claims.clear()  # An earlier refusal may no longer hold.
        self._depositor.start_cast(self._tracker.has_voting_opened())
        if state.receipt is not None and self._clock.is_recent(self._tracker.receipt_at_s):
            if choice is not None:
                state.erase_cast()
                state.cast_digests = ()
            reason = "saved" if state.cast_digests else "already_voted"
            return Step(encode(state), result=build_result(reason, state.receipt))
        has_unfinished_cast = state.attempt is not None or bool(state.encrypted_choice)
        if choice is None and not has_unfinished_cast:
            if (receipt := state.receipt or state.earlier_receipt) is None:
                raise InputError("there is no unfinished ballot to resume; give a choice")
            state.receipt, self._tracker.is_casting = receipt, True
            return Step(retry_after_s=0.0)
        state.archive_receipt()
        if slots is not None and slots != self._decrypt_choice():
            state.erase_cast()
            state.encrypted_choice, state.cast_digests = self._cipher.encrypt(slots), ()
        state.is_deposit_reused |= choice is not None and state.deposit is not None
        self._clock.start_cast(is_resumed=choice is None)
        self._is_overload_proven = False
        self._earlier_join = None if state.attempt is None else state.attempt.join
        self._tracker.is_casting = True
        # Only a Welcome can show whether a voter who began after the closing time is too late.
        if self._clock.has_begun_in_time(self._tracker.closes_at_s):
            self._start_attempt()
        # A gateway that has refused without sending the election key may never update its Welcome.
        is_refused = self._tracker.election_key is None and self.status is not None
        return Step(encode(state), retry_after_s=0.0 if is_refused else None)

    def build_open(self) -> bytes:
        """Return the first frame of a connection without a Hello. It has nothing of the choice."""
        version, digest = frames.PROTOCOL_VERSION, self._manifest.digest
        self._depositor.stop_timer()
        voter_key, has_key = self._voter_key.public_key, self._tracker.election_key is not None
        return encode(frames.Open(version, digest, self._state.voter_index, voter_key, has_key))

    def build_hello(self, response_time_ms: int) -> bytes:
        """Return the frame that starts the attempt on a connection. The coordinator sizes its wait
        for this device's deal by `response_time_ms`."""
        self._response_time_ms, self._depositor.is_proof_due = response_time_ms, True
        attempt, wait_s = self._get_attempt(), self.get_cast_duration_s()
        seated_s = min(wait_s, max(self.wall_clock() - self._tracker.dealt_at_s, 0.0))
        gateway_digest = compute_gateway_digest(self._manifest.digest, self.gateway_name)
        hello = frames.Hello(
            frames.PROTOCOL_VERSION,
            self._manifest.digest,
            attempt.join,
            None if attempt.seat is None else attempt.seat.cluster.cluster_id,
            response_time_ms,
            earlier_wait_ms=round(1000 * wait_s),
            seated_ms=0 if attempt.seat is None else round(1000 * seated_s),
            gateway_signature=self._get_signing_key().sign(gateway_digest),
            deposit_kind=self._depositor.kind,
            deposit_digests=self._depositor.list_deposit_digests(),
            needs_reserve_certificate=self._depositor.needs_certificate,
        )
        self._depositor.start_timer(response_time_ms / 1000)
        return encode(hello)

    def get_deposit_delay_s(self) -> float | None:
        """Return when the driver calls `send_deposit`, or None. Any step can change that."""
        has_ballot = self._state.deposit is not None or self.has_stored_choice
        return self._depositor.get_delay_s() if has_ballot and self.can_build_hello else None

    def send_deposit(self) -> Step:
        """Return the deposit for the gateway of the latest Hello. The frame timeout stays."""
        return self._answer_deposit_request(frames.DepositRequest(is_exclusive=False))

    def start_hello_timer(self, is_after_open: bool) -> float:
        """Return the time within which the gateway answers the Hello that the driver now sends."""
        busy_s = self._busy_next_frame_s if is_after_open else 0.0
        self._default_next_frame_s = busy_s or DEFAULT_NEXT_FRAME_S
        return busy_s if is_after_open else DEFAULT_NEXT_FRAME_S

    def handle_frame(self, data: bytes) -> Step:
        """Process one frame from the gateway."""
        step = self._dispatch_frame(frames.decode_server_frame(data))
        if self._erase_unneeded_choice():
            return structs.replace(step, state=encode(self._state))
        return step

    def _dispatch_frame(self, frame: frames.ServerFrame) -> Step:
        self._depositor.withdraw_denied_proof(frame)
        match frame:
            case frames.Welcome():
                return self._handle_welcome(frame)
            case frames.Counted():
                return self._tracker.handle_receipt(frame.receipt)
            case frames.Waiting() if self._tracker.is_opening_overdue():
                return Step(retry_after_s=0.0)
            case frames.Waiting():
                self._default_next_frame_s = frame.default_next_frame_ms / 1000
                slack_s = QUEUED_SLACK_S if frame.reason is WaitReason.QUEUED else 0.0
                return Step(
                    self.update_cast_time(),
                    frames=(encode(frames.Present()),) if frame.is_reply_required else (),
                    next_frame_s=frame.next_frame_ms / 1000 + slack_s,
                    wait_reason=frame.reason,
                )
            case frames.RetryAfter():
                return self._handle_redirect(frame)
            case frames.Refused():
                return self._tracker.handle_refusal(frame)
        if not self.can_build_hello:
            raise VerificationError("the server sent a cluster's frame before the device's join")
        if isinstance(frame, frames.DepositRequest):
            step = self._answer_deposit_request(frame)
        elif isinstance(frame, frames.ReserveCertified):
            self._depositor.accept_certificate(frame.certificate)
            step = Step()
        elif isinstance(frame, frames.OverloadProven):
            attempt = self._get_attempt()
            verify_overload_proof(self._manifest, attempt.join.header, frame)
            self._is_overload_proven = attempt.join != self._earlier_join
            step = Step(wait_reason=WaitReason.QUEUED)
        elif isinstance(frame, frames.Deposited):
            step = self._depositor.handle_proof(frame, self.gateway_name)
        elif not self._depositor.may_deal:
            step = Step()  # An honest lobby may have seated the join before its deposit.
        elif isinstance(frame, frames.Roster):
            step = self._handle_roster(frame)
        elif isinstance(frame, frames.DeclineRequest):
            reply = decline_roster(self._manifest.digest, self._get_attempt(), frame.keys)
            step = Step(encode(self._state), (encode(reply),))
        else:
            step = self._handle_request(frame)
        return structs.replace(step, next_frame_s=self._default_next_frame_s)

    def handle_look_up(self, data: bytes) -> Step:
        """Process only the receipt or the deposit, if any, in a server's answer to Open.

        Once `deposit_proof` changes, the driver passes its gateway's frame to `handle_frame` again.
        """
        return self._tracker.handle_look_up(frames.decode_server_frame(data))

    def replace_join(self) -> Step:
        """Replace an undealt join after an invalid frame.

        A server that knows the join could send the same frame through every gateway. Holders may
        refuse an unproven fallback, and only its own join can upgrade it, so that is done instead.
        """
        if not self.is_casting or self.stage is not Stage.JOINED or not self.has_stored_choice:
            return Step()
        if self.deposit_proof or not self._depositor.upgrade_fallback(self._get_attempt()):
            self._state.attempt = None
            self._start_attempt()
        return Step(encode(self._state))

    def stop_dealing(self) -> None:
        """Ignore every cluster's frame from now on, and have the next Hello request a deposit."""
        self._state.is_exclusive = True

    def end_cast(self) -> Step:
        """End the cast at the client's own deadline."""
        return self._tracker.end_cast()

    def _get_attempt(self) -> Attempt:
        if self._state.attempt is None:
            raise InvariantError("the device has no cast in progress")
        return self._state.attempt

    def _get_signing_key(self) -> SigningKey:
        """Return the current attempt's key, which is expanded from its seed only once."""
        seed = self._get_attempt().signing_seed
        if self._signing_key is None or self._signing_key.seed != seed:
            self._signing_key = SigningKey(seed)
        return self._signing_key

    def _get_election_key(self) -> Point:
        if self._tracker.election_key is None:
            raise InvariantError("the device has no election key")
        return self._tracker.election_key

    def _decrypt_choice(self) -> bytes | None:
        """Return the value of each slot, if a choice is stored."""
        data = self._state.encrypted_choice
        return self._cipher.decrypt(data) if data else None

    def update_cast_time(self) -> bytes | None:
        """Return the state to persist if the wall clock has stepped during the cast."""
        return encode(self._state) if self.is_casting and self._clock.correct_cast_time() else None

    def _handle_welcome(self, welcome: frames.Welcome) -> Step:
        previous_state = copy(self._state)
        self._depositor.accept_certificate(welcome.reserve_certificate)
        self._busy_next_frame_s = welcome.busy_next_frame_ms / 1000
        if (step := self._tracker.handle_welcome(welcome)) is not None:
            return step
        self._start_attempt()
        return Step(
            None if self._state == previous_state else encode(self._state),
            next_frame_s=welcome.next_frame_ms / 1000,
        )

    def _start_attempt(self) -> None:
        """Create the next join, or as much of it as the election key and the choice allow."""
        state, manifest, election_key = self._state, self._manifest, self._tracker.election_key
        if election_key is None or state.attempt is not None:
            return
        if self._prepared_join is None:
            self._prepared_join = self._prepare_join(election_key)
        if self._prepared_polynomial is None and self._depositor.may_deal:
            self._prepared_polynomial = prepare_polynomial(manifest, election_key, self._rng)
        if not self.is_casting or (slots := self._decrypt_choice()) is None:
            return
        state.attempt = self._create_attempt(election_key, slots)

    def _create_attempt(self, election_key: Point, slots: bytes) -> Attempt:
        state = self._state
        prepared = self._prepared_join or self._prepare_join(election_key)
        self._prepared_join, self._signing_key = None, prepared.signing_key
        attempt = create_attempt(
            self._manifest, self._voter_key, self._cipher, state, prepared, slots
        )
        state.attempt_count += 1
        digest = compute_commitment_digest(attempt.join.ballot)
        self._tracker.sealed_at_s[digest] = self.wall_clock()
        state.cast_digests += (digest,)
        state.commitment_digests += (digest,)
        return attempt

    def _prepare_join(self, election_key: Point) -> PreparedJoin:
        voter_index = self._state.voter_index
        return prepare_join(
            self._manifest, election_key, voter_index, self._rng, self._ballot_class
        )

    def _handle_redirect(self, frame: frames.RetryAfter) -> Step:
        """Deposit before leaving, since the next connection may take longer than the member stays.

        A device that has had no opportunity to get the certificate keeps its chance of a cluster.
        """
        servers, index = self._manifest.servers, frame.server_index
        server = servers[index] if index is not None and index < len(servers) else None
        step, retry_s, delay_s = Step(), frame.delay_ms / 1000, self.get_deposit_delay_s()
        is_uninformed = self._depositor.needs_certificate and self.status is None
        if delay_s is not None and (delay_s <= retry_s or not is_uninformed):
            step = self.send_deposit()
        return structs.replace(step, retry_after_s=retry_s, next_server=server)

    def _answer_deposit_request(self, request: frames.DepositRequest) -> Step:
        state, depositor = self._state, self._depositor
        if (listed := request.listed_deposit) is not None:
            if depositor.record_preceding_deposit(listed):
                return Step(encode(state), retry_after_s=0.0)
            if (deposit := depositor.find_deposit(listed.digest)) is not None:
                return Step(frames=depositor.encode_unsent(deposit))
        if state.deposit is None:
            self._create_deposit(request.is_exclusive)
        elif request.is_exclusive:
            depositor.upgrade_fallback(self._get_attempt())
        if state.deposit is None:
            return Step()
        return Step(encode(state), depositor.encode_unsent(state.deposit))

    def _create_deposit(self, is_exclusive_requested: bool) -> None:
        """Store the cast's deposit, unless the device has dealt and has no choice."""
        attempt, election_key = self._get_attempt(), self._get_election_key()
        is_exclusive = self._depositor.is_exclusive_due(attempt, is_exclusive_requested)
        # The deal has erased the remainder of its join, which may also have an earlier choice.
        if attempt.seat is not None:
            if (slots := self._decrypt_choice()) is None:
                return
            attempt = self._create_attempt(election_key, slots)
        self._depositor.store_deposit(election_key, attempt, is_exclusive)

    def _erase_unneeded_choice(self) -> bool:
        """Erase the choice if the member may leave and no cluster can take it. Return if it did.

        The proof may be of another deposit, which the ledger can still drop, so the cast keeps a
        deposit of its own.
        """
        is_unneeded = self.deposit_proof is not None and not self._depositor.may_deal
        if not (is_unneeded and self.has_stored_choice and self.can_build_hello):
            return False
        if self._state.deposit is None:
            self._create_deposit(is_exclusive_requested=True)
        self._state.encrypted_choice = self._get_attempt().encrypted_secrets = b""
        return True

    def _handle_roster(self, roster: frames.Roster) -> Step:
        attempt = self._get_attempt()
        headers = [member.header for member in roster.members]
        if attempt.seat is not None:
            if attempt.seat.cluster != derive_cluster(self._manifest, roster.nonce, headers):
                raise VerificationError("the server sent a second roster for one join")
            return Step(frames=(encode(attempt.seat.deal),))
        election_key = self._get_election_key()
        seat = create_seat(
            self._manifest,
            election_key,
            attempt,
            self._get_signing_key(),
            self._cipher,
            roster,
            self._split_ballot,
            self._rng,
        )
        attempt.seat, attempt.encrypted_secrets = seat, b""
        self._tracker.dealt_at_s = self.wall_clock()
        self._claims.clear()  # An earlier refusal says nothing about this seat.
        return Step(encode(self._state), (encode(seat.deal),))

    def _split_ballot(
        self, exchange: ShareExchange, remainder: Opening
    ) -> tuple[bytes, list[Opening]]:
        polynomial, self._prepared_polynomial = self._prepared_polynomial, None
        ballot = self._get_attempt().join.ballot
        return split_ballot(exchange, ballot, remainder, polynomial, self._rng)

    def _handle_request(self, request: frames.ClusterRequest) -> Step:
        attempt = self._get_attempt()
        seat = attempt.seat
        if seat is None or request.cluster_id != seat.cluster.cluster_id:
            raise VerificationError("the frame is for a cluster that this device has not dealt in")
        if isinstance(request, frames.Excluded):
            return self._handle_exclusion(seat, request)
        manifest = self._manifest
        key = get_ballot_key(manifest, self._get_election_key())
        exchange = ShareExchange(manifest, key, seat.cluster, seat.position, seat.pair_keys)
        member = Member(manifest, seat, exchange, self._get_signing_key())
        reply = member.answer_request(request)
        return Step(encode(self._state), () if reply is None else (encode(reply),))

    def _handle_exclusion(self, seat: Seat, frame: frames.Excluded) -> Step:
        state, manifest = self._state, self._manifest
        entry = verify_proven_entry(manifest, frame.entry)
        is_exposed = is_exposed_by(manifest, state.voter_index, seat, entry, frame.certificate)
        state.exposure_count += is_exposed
        state.attempt = None
        if not state.encrypted_choice:
            return self._tracker.finish_cast("no_receipt")
        self._start_attempt()
        if may_be_gateway_fault(state.voter_index, entry):
            return Step(encode(state), retry_after_s=0.0)
        self.start_hello_timer(is_after_open=False)
        return Step(encode(state), (self.build_hello(self._response_time_ms),))
