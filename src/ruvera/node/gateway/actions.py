"""What a Cast asks of its gateway. CastDriver performs each list of actions in order."""

from dataclasses import dataclass

from ruvera.protocol.frames import Deposit, DepositRequest, RefusalReason
from ruvera.serialization import Record


@dataclass(slots=True)
class SendFrame:
    """Send the encoded frame `data` to the device."""

    data: bytes


@dataclass(slots=True)
class SendMessage:
    """Send `message` to `server`."""

    server: int
    message: Record


@dataclass(slots=True)
class ProbeServer:
    """Test the link to `server`."""

    server: int


@dataclass(slots=True)
class RequestAdoption:
    """Have a server adopt the cluster, which the ledger does not know, to dissolve it."""

    cluster_id: bytes


@dataclass(slots=True)
class SetDeadline:
    """Call `Cast.advance` no later than one tick after the monotonic time `due_s`."""

    due_s: float


@dataclass(slots=True)
class RequestDeposit:
    """Send the device `request`."""

    request: DepositRequest


@dataclass(slots=True)
class DeferDeposit:
    """Keep the unverified `deposit` in the backlog."""

    deposit: Deposit


@dataclass(slots=True)
class RecordDeposit:
    """Verify and record `deposit` now."""

    deposit: Deposit


@dataclass(slots=True)
class SendExclusion:
    """Prove to the device that the entry `end_index` has ended the cluster without its voter."""

    cluster_id: bytes
    end_index: int


@dataclass(slots=True)
class Redirect:
    """End the session, and send the device to `server`, or to any other, after `delay_s`."""

    delay_s: float = 0.0
    server: int | None = None


@dataclass(slots=True)
class Refuse:
    """End the session for `reason`."""

    reason: RefusalReason


Action = (
    SendFrame
    | SendMessage
    | ProbeServer
    | RequestAdoption
    | SetDeadline
    | RequestDeposit
    | DeferDeposit
    | RecordDeposit
    | SendExclusion
    | Redirect
    | Refuse
)
