"""What a device accepts from servers about the election and its voter, and how a cast ends.

Welcomes, refusals and receipts arrive here. A claim without a proof needs several servers.
"""

from dataclasses import replace
from math import inf

from ruvera.crypto.group import Point
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import (
    Receipt,
    ReceiptDetails,
    verify_election_key,
    verify_receipt,
)
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CastClock
from ruvera.protocol.depositor import Depositor
from ruvera.protocol.device_state import DeviceState
from ruvera.protocol.device_step import Step
from ruvera.protocol.frames import Period, RefusalReason
from ruvera.protocol.outcome import build_result
from ruvera.protocol.server_claims import ServerClaims, verify_refusal
from ruvera.protocol.welcome import (
    BallotStatus,
    is_final_close,
    verify_cancellation,
    verify_period,
    verify_welcome,
)
from ruvera.serialization import encode


class StatusTracker:
    """Updates `state`, and returns it in each Step that must be persisted.

    `gateway_name` is the server whose frame is being handled. The `_at_s` times are Unix seconds.
    """

    def __init__(
        self,
        manifest: Manifest,
        voter_key: bytes,
        state: DeviceState,
        clock: CastClock,
        claims: ServerClaims,
        depositor: Depositor,
    ) -> None:
        self.gateway_name = ""
        self.status: BallotStatus | None = None
        self.is_casting = state.cast_at_s is not None
        self.election_key: Point | None = None
        self.closes_at_s: float = manifest.closes_at_s
        self.dealt_at_s = self.receipt_at_s = -inf
        self.sealed_at_s: dict[bytes, float] = {}  # By the digest of the ballot's commitment.
        self._manifest = manifest
        self._voter_key = voter_key
        self._state = state
        self._clock = clock
        self._claims = claims
        self._depositor = depositor

    @property
    def stored_receipt(self) -> Receipt | None:
        """The latest receipt of this code. A recovery may have dropped its ballot."""
        if self._state.receipt_code_digest != self._state.code_digest:
            return None
        return self._state.receipt or self._state.earlier_receipt

    def has_voting_opened(self) -> bool:
        """Return whether voting has opened, by a Welcome or else by this device's clock."""
        if self.status is not None and self.status.refusal is RefusalReason.NOT_OPEN:
            return False
        return self._state.began_in_time or self._clock.wall_clock() >= self._manifest.opens_at_s

    def is_opening_overdue(self) -> bool:
        """Return whether the gateway may be withholding the Welcome that opens the ballot."""
        is_refused = self.status is not None and self.status.refusal is RefusalReason.NOT_OPEN
        return (
            is_refused
            and not self.is_casting
            and self._clock.wall_clock() >= self._manifest.opens_at_s
        )

    def handle_welcome(self, welcome: frames.Welcome) -> Step | None:
        """Return None if `welcome` has only set `status`, so that the device may join."""
        manifest, state = self._manifest, self._state
        closes_at_s = verify_welcome(manifest, state.voter_index, welcome)
        self._clock.record_stated_time(closes_at_s - welcome.time_until_close_ms / 1000)
        if closes_at_s < self.closes_at_s and not self.is_casting:
            # A recovery can drop an extension, but a server can also omit it.
            if not self._claims.confirm_denial(closes_at_s, self.gateway_name):
                return Step(retry_after_s=0.0)
            self._claims.discard_claim(closes_at_s)
            self.closes_at_s = closes_at_s
        self.closes_at_s = max(self.closes_at_s, closes_at_s)
        is_own_key = welcome.voter_key == self._voter_key
        if is_own_key and welcome.receipt is not None:
            return self.handle_receipt(welcome.receipt, welcome.period)
        deposit_entry = welcome.deposit_entry if is_own_key else None
        if deposit_entry is not None and not self._depositor.confirm_entry(
            deposit_entry, self.gateway_name
        ):
            return Step(retry_after_s=0.0, needs_agreement=True)
        if self.election_key is None and welcome.opening_entry is not None:
            self.election_key = verify_election_key(manifest, welcome.opening_entry)
        status = BallotStatus(welcome.period, self.closes_at_s)
        # A join may already hold a seat, so only the answer to its Hello can end it.
        if state.attempt is None or not self.is_casting:
            period = verify_period(manifest, welcome.grace_entry, self.closes_at_s)
            if not is_own_key:
                return self._refuse_if_confirmed(RefusalReason.WRONG_CODE, welcome.period)
            # One server may omit the voter's receipt, or the extension that superseded the grace.
            if period is Period.CLOSED and (
                deposit_entry is None or is_final_close(welcome.grace_entry)
            ):
                return self._refuse_closed(welcome.grace_entry, welcome.period)
            is_late = self._clock.has_begun_late(welcome, self.closes_at_s)
            if is_late and period is Period.GRACE:
                return self._refuse_if_confirmed(RefusalReason.TOO_LATE, welcome.period)
            # Only the refusal needs GraceStarted, which malicious servers can delay.
            if is_late and welcome.period is Period.GRACE and welcome.grace_entry is None:
                return Step(retry_after_s=0.0)
        if self.is_casting and state.receipt is not None:
            is_agreed = self._claims.confirm_denial(None, self.gateway_name)
            return self.end_cast() if is_agreed else Step(retry_after_s=0.0)
        if state.attempt is None and welcome.period is Period.BEFORE_OPENING:
            if not self._confirm_refusal(RefusalReason.NOT_OPEN):
                return Step(retry_after_s=0.0)
            if self.is_casting:
                return self._refuse(RefusalReason.NOT_OPEN, welcome.period)
            status, state.began_at_s = replace(status, refusal=RefusalReason.NOT_OPEN), None
        if self.election_key is None and status.refusal is None:
            return Step(retry_after_s=0.0)
        self.status = status
        state.began_in_time |= welcome.period is not Period.BEFORE_OPENING
        return None

    def handle_refusal(self, frame: frames.Refused) -> Step:
        """End the cast if `frame` is proven or confirmed, and otherwise ask the next server."""
        if frame.reason is RefusalReason.CANCELLED:
            verify_cancellation(self._manifest, frame.entry)
            return self._refuse(frame.reason, Period.CLOSED)
        verify_refusal(self._manifest, self._state, frame, self.closes_at_s)
        if frame.reason is RefusalReason.CLOSED and self._state.deposit_count:
            return self._refuse_closed(frame.entry)
        return self._refuse_if_confirmed(frame.reason)

    def handle_receipt(self, receipt: Receipt, period: Period | None = None) -> Step:
        """End the cast with `receipt` if the ledger has recently held it."""
        state = self._state
        if receipt.voter_index != state.voter_index:
            raise VerificationError(
                f"receipt is for voter {receipt.voter_index}, expected {state.voter_index}"
            )
        details = verify_receipt(self._manifest, receipt)
        if not self._confirm_receipt(details):
            return Step(retry_after_s=0.0, needs_agreement=True)
        digest, self.receipt_at_s = details.commitment_digest, self._clock.wall_clock()
        is_from_this_cast = digest in state.cast_digests
        state.erase_cast()
        state.erase_deposits()
        state.receipt, state.attempt, self.is_casting = receipt, None, False
        state.receipt_code_digest = state.code_digest
        state.cast_digests = (digest,) if is_from_this_cast else ()
        self.status = BallotStatus(period, self.closes_at_s, receipt)
        reason = "saved" if is_from_this_cast else "already_voted"
        return Step(encode(state), result=build_result(reason, receipt))

    def finish_cast(self, reason: str) -> Step:
        """End the cast without a receipt. `reason` is the code of its result."""
        if self._state.receipt is None:
            self._state.erase_cast()
        if reason == RefusalReason.CLOSED.value:
            # No seat can still be counted, but a recovery may reopen voting after its release.
            is_seated = self._state.attempt is not None and self._state.attempt.seat is not None
            self._state.exposure_count += is_seated
            self._state.attempt = None
        self.is_casting = False
        return Step(encode(self._state), result=build_result(reason))

    def end_cast(self) -> Step:
        """End the cast at the client's own deadline."""
        if self._depositor.proof is not None:
            return self.finish_cast("deposited")
        return self.finish_cast("unconfirmed_receipt" if self.stored_receipt else "no_receipt")

    def handle_look_up(self, frame: frames.ServerFrame) -> Step:
        """Process only the receipt or the deposit, if any, in a server's answer to Open."""
        if isinstance(frame, frames.Welcome) and frame.voter_key == self._voter_key:
            if frame.receipt is not None:
                return self.handle_receipt(frame.receipt, frame.period)
            if frame.deposit_entry is not None:
                self._depositor.confirm_entry(frame.deposit_entry, self.gateway_name)
        return Step()

    def _refuse_closed(self, entry: ProvenEntry | None, period: Period | None = None) -> Step:
        if self._state.deposit_count and not is_final_close(entry):
            return Step(retry_after_s=0.0)
        return self._refuse_if_confirmed(RefusalReason.CLOSED, period)

    def _refuse_if_confirmed(self, reason: RefusalReason, period: Period | None = None) -> Step:
        if not self._confirm_refusal(reason):
            return Step(retry_after_s=0.0)
        return self._refuse(reason, period)

    def _confirm_refusal(self, reason: RefusalReason) -> bool:
        """Count one server's refusal, and return whether an honest server is among those."""
        return self._claims.confirm_denial(reason, self.gateway_name) or (
            reason is RefusalReason.NOT_OPEN
            and self._clock.wall_clock() < self._manifest.opens_at_s
        )

    def _confirm_receipt(self, details: ReceiptDetails) -> bool:
        """Count one server's receipt, and return whether the ledger has recently held its entry.

        A receipt that a recovery has dropped still verifies. That of a recent deal is new, and so
        is one with the random commitment of a recently sealed ballot.
        """
        if self._clock.is_recent(self.sealed_at_s.get(details.commitment_digest, -inf)):
            return True
        attempt = self._state.attempt
        seat = None if attempt is None else attempt.seat
        is_recent = self._clock.is_recent(self.dealt_at_s)
        if seat is not None and seat.cluster.cluster_id == details.cluster_id and is_recent:
            return True
        return self._claims.confirm_proof(details, self.gateway_name)

    def _refuse(self, reason: RefusalReason, period: Period | None = None) -> Step:
        self.status = BallotStatus(period, self.closes_at_s, refusal=reason)
        if reason is RefusalReason.NOT_OPEN:
            self._state.began_at_s = None
        elif reason is RefusalReason.TOO_LATE:  # A slow clock must not admit the next cast.
            self._state.began_at_s = max(self._clock.get_begin_time_s(), self.closes_at_s)
        is_final = reason in (RefusalReason.CLOSED, RefusalReason.CANCELLED)
        if is_final:
            self._state.erase_deposits()
        if self.is_casting:
            return self.finish_cast(reason.value)
        is_changed = is_final and self._state.deposit_count > 0
        return Step(encode(self._state) if is_changed else None, result=build_result(reason.value))
