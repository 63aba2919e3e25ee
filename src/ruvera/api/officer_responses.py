"""JSON response bodies of the endpoints for amendments and the helpdesk."""

from enum import IntEnum

from msgspec import Struct

from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import ProvenEntry
from ruvera.serialization import Bytes32

# One page takes a few milliseconds of the event loop.
VOTERS_PER_PAGE = 32_768


class AmendmentPage(Struct, frozen=True):
    """GET /v1/amendments. `last_entry` proves the commit of the page's last amendment."""

    amendments: list[Amended]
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


class VotedFlag(IntEnum):
    """DEPOSITED means that the voter has a deposit that a set may still count."""

    NONE = 0
    COUNTED = 1
    DEPOSITED = 2


class VotedPage(Struct, frozen=True):
    """GET /v1/voted. Byte i of `flags` is the VotedFlag of voter `start + i`."""

    flags: bytes
