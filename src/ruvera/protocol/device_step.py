"""What a Device reports to its driver."""

from enum import Enum

from msgspec import Struct

from ruvera.election.manifest import ServerInfo
from ruvera.protocol.frames import DEFAULT_NEXT_FRAME_S, WaitReason
from ruvera.protocol.outcome import CastResult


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

    With `retry_after_s` the driver then disconnects, and tries another server after that delay. It
    also fails over if no frame arrives within `next_frame_s` plus the round trip. With
    `needs_agreement` it first passes other servers' answers to an Open to `handle_look_up`.
    """

    state: bytes | None = None
    frames: tuple[bytes, ...] = ()
    result: CastResult | None = None
    retry_after_s: float | None = None
    next_server: ServerInfo | None = None
    next_frame_s: float = DEFAULT_NEXT_FRAME_S
    wait_reason: WaitReason | None = None
    needs_agreement: bool = False
