"""A device's deposit, which runs beside its attempts: none, then sent, then proven.

The device sends it by its own timer, since an overloaded gateway's timers are late.

A cast has at most one deposit. It is persisted before it is sent. Only its kind can change, from
fallback to exclusive, since a recovery may drop the reserve. The proof is not persisted, since a
recovery may drop its entry while the device is away. It is withdrawn when a gateway lacks the
deposit, since the ledger can also delete one.

A peer cluster counts the cast instead of a recorded deposit only if the cast names that deposit as
its own or as an older one. See journal/decisions/order-of-casts.md.
"""

from dataclasses import dataclass
from math import inf
from random import Random

from ruvera.crypto.channel import EXCHANGE_KEY_SIZE
from ruvera.crypto.group import Point, decode_scalars
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.deposit_proof import ProvenDeposit, verify_deposit_proof
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CastClock
from ruvera.protocol.deposit import (
    compute_deposit_digest,
    create_deposit,
    split_deposit,
    upgrade_deposit,
)
from ruvera.protocol.device_state import Attempt, DeviceState, StateCipher
from ruvera.protocol.device_step import Step
from ruvera.protocol.digests import compute_commitment_digest
from ruvera.protocol.frames import DepositKind, WaitReason
from ruvera.protocol.join import get_ballot_key
from ruvera.protocol.outcome import build_deposit_message
from ruvera.protocol.reserve_proof import CERTIFICATE_JOIN_KEYS, verify_reserve_proof
from ruvera.protocol.server_claims import ServerClaims
from ruvera.serialization import encode

# Ten exclusive deposits precede any roster, and a roster needs twelve other members. With such a
# roll, a fallback gains nothing, and a gateway's request for one could only leave a set short:
# the proof of the reserve does not cover the deposits that its accomplices void.
SMALL_ROLL_SIZE = 2 * MIN_SET_SIZE + 1
# The age of a cast at its deposit. Most clusters have ended a response time after the first value.
# The second leaves the servers half of a second, so that the proof arrives within 3 s.
CLUSTER_DURATION_S = 2.0
LATEST_DEPOSIT_S = 2.5
# A lobby's request for an exclusive deposit must still come first.
EARLIEST_DEPOSIT_S = 1.5
# Besides the response time, for an answer to the Hello that decides which deposit is sent.
HELLO_ANSWER_TIMEOUT_S = 0.25
# A member who stays this long is promised to be counted.
MIN_STAY_S = 3.0


@dataclass(frozen=True, slots=True)
class DepositProof:
    """The ledger holds the voter's deposit `digest`, so the member may leave. It is no receipt.

    `is_sole_ballot` is false if an earlier ballot with this code may count instead of this cast's.
    `cast_duration_s` is the time from the cast until the device verified the proof.
    `is_own` is true for this cast's deposit, and `is_final` for one that nothing can replace.
    """

    digest: bytes
    is_sole_ballot: bool
    cast_duration_s: float
    is_own: bool
    is_final: bool

    @property
    def message(self) -> str:
        """What the member is told."""
        return build_deposit_message(self.is_sole_ballot, self.is_final and not self.is_own)


class Depositor:
    """Updates `state`, which the caller persists before it sends `state.deposit`."""

    def __init__(
        self,
        manifest: Manifest,
        state: DeviceState,
        cipher: StateCipher,
        clock: CastClock,
        claims: ServerClaims,
        rng: Random,
    ) -> None:
        self.proof: DepositProof | None = None
        self.is_proof_due = False  # From each Hello until its gateway proves a deposit.
        self._manifest = manifest
        self._state = state
        self._cipher = cipher
        self._clock = clock
        self._claims = claims
        self._rng = rng
        self._deposited_at_s = -inf
        # Whether a gateway's ledger has lacked a deposit of the voter after the cast began.
        self._is_cast_first = False
        self._has_certificate = False
        # The age of the cast at which the deposit is due, and the one sent since the latest Hello.
        self._due_s = inf
        self._sent_deposit: frames.Deposit | None = None
        # After a deposit, the device would accept fewer refusals.
        self._is_refused = False

    @property
    def may_deal(self) -> bool:
        """Whether the device may take a new seat. A ballot has at most one peer sum."""
        state = self._state
        return not state.is_exclusive and not state.exposure_count

    @property
    def kind(self) -> DepositKind | None:
        """What a Hello states."""
        if self._state.is_exclusive:
            return DepositKind.EXCLUSIVE
        return None if self._state.deposit is None else DepositKind.FALLBACK

    @property
    def needs_certificate(self) -> bool:
        """Whether a reserve certificate would make the cast's deposit a fallback."""
        state = self._state
        is_seated = state.attempt is not None and state.attempt.seat is not None
        is_undecided = state.deposit is None and self.may_deal and not is_seated
        is_small_roll = self._manifest.roll_size <= SMALL_ROLL_SIZE
        return is_undecided and not is_small_roll and not self._has_certificate

    def start_cast(self, has_voting_opened: bool) -> None:
        """Forget what gateways have said during an earlier cast. An early one counts as refused."""
        self.proof, self._is_cast_first, self._is_refused = None, False, not has_voting_opened
        self.stop_timer()

    def accept_certificate(self, certificate: bytes) -> None:
        """Verify the reserve's `certificate`, unless it is empty or the device has one."""
        if certificate and not self._has_certificate:
            verify_reserve_proof(self._manifest, CERTIFICATE_JOIN_KEYS, certificate)
            self._has_certificate = True

    def start_timer(self, response_time_s: float) -> None:
        """Schedule the deposit for the gateway that now gets a Hello."""
        due_s = min(CLUSTER_DURATION_S + response_time_s, LATEST_DEPOSIT_S - response_time_s)
        self._due_s = max(due_s, EARLIEST_DEPOSIT_S) if self._state.deposit is None else 0.0
        if self.needs_certificate or self._state.earlier_deposit is not None:
            duration_s = self._clock.get_cast_duration_s()
            answer_s = duration_s + response_time_s + HELLO_ANSWER_TIMEOUT_S
            if duration_s < MIN_STAY_S:  # A slow handshake makes the response time seconds long.
                answer_s = min(answer_s, LATEST_DEPOSIT_S)
            self._due_s = max(self._due_s, answer_s)
        self._sent_deposit = None

    def stop_timer(self) -> None:
        """Send no unrequested deposit until the next Hello."""
        self._due_s = inf

    def get_delay_s(self) -> float | None:
        """Return the time until the deposit is due, or None if the gateway needs none."""
        is_sent = self._sent_deposit is not None
        if self._due_s == inf or is_sent or self.proof is not None or self._is_refused:
            return None
        return max(self._due_s - self._clock.get_cast_duration_s(), 0.0)

    def encode_unsent(self, deposit: frames.Deposit) -> tuple[bytes, ...]:
        """Return the frame of `deposit`, unless it was the last one sent since the Hello."""
        is_sent, self._sent_deposit = deposit == self._sent_deposit, deposit
        return () if is_sent else (encode(deposit),)

    def list_deposit_digests(self) -> tuple[bytes, ...]:
        """Return the `deposit_digests` of a Hello."""
        state = self._state
        preceding = state.preceding_deposit_digest or self._compute_digest(state.earlier_deposit)
        return tuple(filter(None, (self._compute_digest(state.deposit), preceding)))

    def record_preceding_deposit(self, listed: frames.ListedDeposit) -> bool:
        """Record `listed` if it is older than the cast. Return whether a new Hello must name it.

        The age has grown since the gateway stated it, so no delay makes an older cast seem newer.
        """
        if not self.may_deal or listed.digest in self.list_deposit_digests():
            return False
        if self._is_cast_first or listed.age_ms <= 1000 * self._clock.get_max_choice_age_s():
            return False
        self._state.preceding_deposit_digest = listed.digest
        return True

    def find_deposit(self, digest: bytes) -> frames.Deposit | None:
        """Return the stored deposit with `digest`, if any."""
        deposits = (self._state.deposit, self._state.earlier_deposit)
        return next((item for item in deposits if self._compute_digest(item) == digest), None)

    def is_exclusive_due(self, attempt: Attempt, is_requested: bool) -> bool:
        """Return whether a first deposit of `attempt` is exclusive."""
        if attempt.seat is not None or attempt.join.header.exposure_count:
            return False
        is_small_roll = self._manifest.roll_size <= SMALL_ROLL_SIZE
        is_certified = self._has_certificate
        return is_requested or self._state.is_exclusive or is_small_roll or not is_certified

    def store_deposit(self, election_key: Point, attempt: Attempt, is_exclusive: bool) -> None:
        """Make the cast's deposit from the undealt `attempt`, under a new polynomial."""
        manifest, state, join = self._manifest, self._state, attempt.join
        remainder = decode_scalars(
            self._cipher.decrypt(attempt.encrypted_secrets)[EXCHANGE_KEY_SIZE:],
            get_ballot_key(manifest, election_key).opening_size,
        )
        commitments, shares = split_deposit(manifest, election_key, join, remainder, self._rng)
        signing_key = SigningKey(attempt.signing_seed)
        state.deposit = create_deposit(
            manifest, join, signing_key, commitments, shares, is_exclusive, self._rng
        )
        state.deposit_count += 1
        state.is_exclusive |= is_exclusive
        self._deposited_at_s = self._clock.wall_clock()
        self._claims.clear()  # An earlier refusal says nothing about this deposit.

    def upgrade_fallback(self, attempt: Attempt) -> bool:
        """Make the stored fallback exclusive if `attempt` could still deal. Return if it did."""
        state, deposit = self._state, self._state.deposit
        is_undealt = self.may_deal and attempt.seat is None
        if deposit is None or deposit.public.join != attempt.join or not is_undealt:
            return False
        state.deposit = upgrade_deposit(self._manifest, deposit, SigningKey(attempt.signing_seed))
        state.is_exclusive = True
        self._deposited_at_s = self._clock.wall_clock()
        return True

    def handle_proof(self, frame: frames.Deposited, gateway_name: str) -> Step:
        """Process the gateway's proof of the voter's deposit."""
        self.is_proof_due = False
        proven = verify_deposit_proof(self._manifest, frame.entry, self._state.voter_index)
        is_confirmed = self._confirm_deposit(proven, gateway_name)
        if self.record_preceding_deposit(frames.ListedDeposit(proven.digest, frame.age_ms)):
            return Step(encode(self._state), retry_after_s=0.0)
        if not is_confirmed:
            return Step(retry_after_s=0.0, needs_agreement=True)
        if self._is_own_deposit(proven.digest):
            self._state.earlier_deposit = None  # The ledger has one deposit of a voter.
        return Step(encode(self._state))

    def confirm_entry(self, entry: ProvenEntry, server_name: str) -> bool:
        """Count one server's proof, and set `proof` if the ledger has recently held its deposit.

        Return whether it has. A proof that a recovery has dropped still verifies, but that of a
        recent deposit is new.
        """
        proven = verify_deposit_proof(self._manifest, entry, self._state.voter_index)
        return self._confirm_deposit(proven, server_name)

    def _confirm_deposit(self, proven: ProvenDeposit, server_name: str) -> bool:
        if self.proof is not None and self.proof.digest == proven.digest:
            return True
        is_own = self._is_own_deposit(proven.digest)
        is_new = is_own and self._clock.is_recent(self._deposited_at_s)
        if not is_new and not self._claims.confirm_proof(proven.digest, server_name):
            return False
        is_sole_ballot = is_own and not self._has_other_ballot(proven)
        duration_s = self._clock.get_cast_duration_s()
        self.proof = DepositProof(
            proven.digest, is_sole_ballot, duration_s, is_own, proven.is_final
        )
        return True

    def withdraw_denied_proof(self, frame: frames.ServerFrame) -> None:
        """Forget `proof` if `frame` shows that its gateway lacks the deposit.

        A refusal also suspends the timer, until a gateway accepts the cast.
        """
        is_accepted = isinstance(frame, frames.Waiting) and frame.reason is not WaitReason.OUTAGE
        if is_accepted or isinstance(frame, frames.Refused | frames.Roster):
            self._is_refused = isinstance(frame, frames.Refused)
        if isinstance(frame, frames.DepositRequest):
            self._is_cast_first |= frame.listed_deposit is None
        elif isinstance(frame, frames.Waiting):
            self._is_cast_first |= self._is_denial(frame)
        if self.proof is not None and self._is_denial(frame):
            # One server suffices, since the member only stays until f + 1 prove it again.
            self._claims.discard_claim(self.proof.digest)
            self.proof, self._sent_deposit, self._deposited_at_s = None, None, -inf

    def _is_own_deposit(self, digest: bytes) -> bool:
        """Return whether `digest` is that of this cast's deposit."""
        return digest == self._compute_digest(self._state.deposit)

    def _compute_digest(self, deposit: frames.Deposit | None) -> bytes | None:
        if deposit is None:
            return None
        return compute_deposit_digest(self._manifest.digest, deposit.public)

    def _is_denial(self, frame: frames.ServerFrame) -> bool:
        """Return whether a gateway that has the voter's deposit would not have sent `frame`."""
        match frame:
            case frames.Welcome():
                return frame.deposit_entry is None and frame.receipt is None
            case frames.Waiting(reason=WaitReason.QUEUED):
                # A Hello that states a deposit gets a DepositRequest instead.
                return self.is_proof_due and self.kind is None
            case frames.Waiting():
                return self.is_proof_due and frame.reason in (WaitReason.LOBBY, WaitReason.CLUSTER)
        return isinstance(frame, frames.DepositRequest | frames.Refused)

    def _has_other_ballot(self, proven: ProvenDeposit) -> bool:
        """Return whether an earlier deposit, or a seat that is not this cast's, may be counted."""
        state, attempt = self._state, self._state.attempt
        if state.deposit_count > 1:
            return True
        # Another device's cast may follow the deposit, and still precede the repeated choice.
        if state.is_deposit_reused and not proven.is_final:
            return True
        if attempt is None or attempt.seat is None:
            return proven.cluster_id is not None
        is_earlier_seat = compute_commitment_digest(attempt.join.ballot) not in state.cast_digests
        return is_earlier_seat or proven.cluster_id not in (None, attempt.seat.cluster.cluster_id)
