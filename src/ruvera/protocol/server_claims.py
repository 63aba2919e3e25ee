"""When a device believes what servers claim without a proof: once an honest one is among them."""

from collections import defaultdict

from ruvera.election.manifest import Manifest
from ruvera.election.receipt import ReceiptDetails
from ruvera.errors import VerificationError
from ruvera.protocol.device_state import DeviceState
from ruvera.protocol.frames import Period, RefusalReason, Refused
from ruvera.protocol.welcome import verify_period

# A cast has time for this many connections.
MAX_MISMATCH_COUNT = 16
# From an honest server, each of these shows that no cluster or set can still count the ballot.
_REFUSALS_AFTER_DEAL = (RefusalReason.WRONG_CODE, RefusalReason.POSTAL, RefusalReason.CLOSED)
# An honest server that still runs another election or release sends these.
_MISMATCH_REFUSALS = (
    RefusalReason.WRONG_ELECTION,
    RefusalReason.UNSUPPORTED_VERSION,
    RefusalReason.MALFORMED_FRAME,
)

# A refusal, a receipt, a deposit's digest, a closing time, or None for the lack of a receipt.
Claim = RefusalReason | ReceiptDetails | bytes | float | None


class ServerClaims:
    """The names of the servers that have made each claim."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._server_names = defaultdict[Claim, set[str]](set)

    def __contains__(self, claim: Claim) -> bool:
        return claim in self._server_names

    def clear(self) -> None:
        """Forget every claim."""
        self._server_names.clear()

    def discard_claim(self, claim: Claim) -> None:
        """Forget the servers that have made `claim`."""
        self._server_names.pop(claim, None)

    def confirm_proof(self, claim: ReceiptDetails | bytes, server_name: str) -> bool:
        """Count a server's proof of an entry, and return whether f + 1 servers have sent it."""
        return self._count_claim(claim, server_name) > self._manifest.fault_limit

    def confirm_denial(self, claim: RefusalReason | float | None, server_name: str) -> bool:
        """Count a server's claim that has no proof, and return whether enough servers agree."""
        manifest = self._manifest
        required_count = self._get_required_denial_count()
        if claim in _MISMATCH_REFUSALS:
            # The cast can succeed while a quorum runs this election.
            blocking_count = manifest.server_count - manifest.quorum + 1
            required_count = max(required_count, min(blocking_count, MAX_MISMATCH_COUNT))
        return self._count_claim(claim, server_name) >= required_count

    def _get_required_denial_count(self) -> int:
        return min(max(2, self._manifest.fault_limit + 1), self._manifest.server_count)

    def _count_claim(self, claim: Claim, server_name: str) -> int:
        self._server_names[claim].add(server_name)
        return len(self._server_names[claim])


def verify_refusal(
    manifest: Manifest, state: DeviceState, frame: Refused, closes_at_s: float
) -> None:
    """Verify that an honest server could send `frame` to a device in `state`."""
    is_seated = state.attempt is not None and state.attempt.seat is not None
    if (is_seated or state.deposit_count) and frame.reason not in _REFUSALS_AFTER_DEAL:
        action = "deal" if is_seated else "deposit"
        raise VerificationError(f"unproven refusal after the {action}: {frame.reason.value}")
    is_closed = verify_period(manifest, frame.entry, closes_at_s) is Period.CLOSED
    if frame.reason is RefusalReason.CLOSED and not is_closed:
        raise VerificationError("unproven refusal: no ledger entry ends the grace")
