"""JSON response bodies of the endpoints for amendments and the helpdesk."""

from enum import IntEnum

from msgspec import Struct

from ruvera.election.amendments import AnyAmendment
from ruvera.election.checkpoint import ProvenEntry
from ruvera.serialization import Bytes32, Signature

# One page takes a few milliseconds of the event loop.
VOTERS_PER_PAGE = 32_768
ABANDONMENT_PATH = "/v1/abandonment"


class AmendmentPage(Struct, frozen=True):
    """GET /v1/amendments. `last_entry` proves the commit of the page's last amendment."""

    amendments: list[AnyAmendment]
    total_count: int
    last_entry: ProvenEntry | None


class PastRecovery(Struct, frozen=True):
    """One recovery in the ledger, which `amendment_count` amendments precede."""

    recovery_id: Bytes32
    amendment_count: int


class AwaitedRecovery(Struct, frozen=True):
    """GET /v1/recovery: the recovery that awaits the officer. `digest` is None if none does."""

    digest: Bytes32 | None = None
    recoveries: tuple[PastRecovery, ...] = ()


class AbandonmentStatus(Struct, frozen=True):
    """GET /v1/abandonment: whether the close waits for the trustees of `waiting_count` deposits."""

    is_close_blocked: bool
    waiting_count: int
    recovery_digest: bytes


class AbandonmentConsent(Struct, frozen=True):
    """POST /v1/abandonment: the officer's signature on `compute_abandonment_digest`."""

    signature: Signature


class VotedFlag(IntEnum):
    """A set may still count the last deposit of a DEPOSITED voter, but not of an UNCOUNTED one.

    The ledger lists a deposit of a MISSING voter, but the server has not found its shares.
    """

    NONE = 0
    COUNTED = 1
    DEPOSITED = 2
    UNCOUNTED = 3
    MISSING = 4


class VotedPage(Struct, frozen=True):
    """GET /v1/voted. Byte i of `flags` is the VotedFlag of voter `start + i`."""

    flags: bytes
