"""JSON response bodies of the public HTTP API. Bytes are base64; see docs/http-api.md."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import CheckpointStatus
from ruvera.election.paper import PaperReport
from ruvera.election.result import ElectionResult

# A certificate may serve several elections, so each response has the hexadecimal manifest digest.
MANIFEST_HEADER = "Ruvera-Manifest"
DEFAULT_PAGE_LIMIT = 100
MAX_PAGE_LIMIT = 1000
MIN_REFRESH_INTERVAL_S = 5.0
CHECKPOINT_REPORT_PATH = "/v1/checkpoints"
# The JSON of a checkpoint with the signatures of 1,000 servers.
MAX_CHECKPOINT_BYTES = 88 * 2**10
CANCELLED_CODE = "cancelled"
CANCELLED_MESSAGE = "the election is cancelled, so no ballot is counted and there is no result"
ROLLBACK_CODE = "rollback"
ROLLBACK_MESSAGE = (
    "the servers have lost committed entries, which may include receipted ballots. Voting and the "
    "close wait for a recovery: start every mirror and trustee, stop all servers, put back any "
    "newer data directories, run `ruvera recover` on each, and start them. `ruvera status` then "
    "lists the branches to choose from"
)
# The conditions under which browsers reject a server.
CERTIFICATE_BLOCKER_CODES = (
    "certificate_expired",
    "certificate_not_yet_valid",
    "certificate_missing",
    "certificate_untrusted",
    "certificate_wrong_name",
)

CertificateDefect = Literal["missing", "untrusted", "wrong_name"]
PhaseName = Literal["key_generation", "open", "closed", "decrypted", "cancelled"]
PeriodName = Literal["before_opening", "open", "grace", "closed"]
# Up to the year 6325, so that a client can format any server's time.
UnixSeconds = Annotated[float, Meta(ge=0, le=2**37)]


class ErrorResponse(Struct, frozen=True, omit_defaults=True):
    """Body of every response with a status of 400 or above. `error` is a stable code.

    `silent_servers` are the indexes of those that did not answer a search for evidence.
    """

    error: str
    message: str
    silent_servers: tuple[int, ...] = ()


class ServerStatus(Struct, frozen=True):
    """One server as the leader reports it. The version and certificate are its own statement."""

    index: int
    name: str
    is_live: bool
    is_lagging: bool = False
    version: str | None = None
    certificate_expires_at_s: int | None = None
    is_certificate_expired: bool = False
    is_certificate_not_yet_valid: bool = False
    is_suspended: bool = False
    certificate_defect: CertificateDefect | None = None


class RegionStatus(Struct, frozen=True):
    """The servers of one region."""

    name: str
    server_count: int
    live_server_count: int
    servers: list[ServerStatus]


class Condition(Struct, frozen=True):
    """A blocker or a warning: a stable `code`, and an English `message` for operators."""

    code: str
    message: str
    required_server_count: int | None = None


class DepositStatus(Struct, frozen=True):
    """`waiting_count` deposits are pending or in open sets, and sets have counted `counted_count`.

    The pending ones fill no set without `missing_ballot_count` more exclusive deposits.
    `awaited_trustees` are the names of those whose check, confirmation or release is needed.
    `uncounted_count` also includes the voters of voided, unusable and abandoned deposits.
    """

    waiting_count: int
    needs_more_ballots: bool
    missing_ballot_count: int
    awaited_trustees: list[str]
    open_set_count: int
    counted_count: int
    uncounted_count: int
    is_abandoned: bool


class CancellationStatus(Struct, frozen=True):
    """The officer's request, and how many servers' operators have approved it."""

    reason: str
    approval_count: int


class StatusResponse(Struct, frozen=True):
    """GET /v1/status. Fields from the ledger are None or empty until `is_ready`."""

    server_index: int
    manifest_digest: str
    time_s: UnixSeconds
    opens_at_s: UnixSeconds
    closes_at_s: UnixSeconds
    is_ready: bool
    phase: PhaseName | None
    ballot_count: int | None
    roll_size: int
    ledger_size: int | None
    term: int
    leader_index: int | None
    server_count: int
    live_server_count: int
    majority: int
    has_quorum: bool
    regions: list[RegionStatus]
    blockers: list[str]
    blocker_details: list[Condition] = []
    warnings: list[Condition] = []
    version: str | None = None
    period: PeriodName | None = None
    grace_s: float | None = None
    remaining_grace_s: float | None = None
    grace_ended_at_s: UnixSeconds | None = None
    grace_ballot_count: int | None = None
    electorate_size: int | None = None
    amendment_counts: dict[str, int] = {}
    recovery_count: int | None = None
    good_key_share_count: int | None = None
    queued_device_count: int = 0
    wait_reasons: list[str] = []
    refresh_after_s: float = MIN_REFRESH_INTERVAL_S
    quorum: int | None = None
    election_time_s: UnixSeconds | None = None
    max_grace_end_s: UnixSeconds | None = None
    is_officer_waived: bool = False
    rollback_count: int | None = None
    deposits: DepositStatus | None = None
    awaited_key_trustees: list[str] = []
    paper: PaperReport | None = None
    cancellation: CancellationStatus | None = None

    def list_servers(self) -> list[ServerStatus]:
        """Return the servers of all regions, in order of index."""
        servers = (server for region in self.regions for server in region.servers)
        return sorted(servers, key=lambda server: server.index)


class TurnoutSample(Struct, frozen=True):
    """The number of stored ballots at Unix time `time_s`."""

    time_s: int
    ballot_count: int


class TurnoutResponse(Struct, frozen=True):
    """GET /v1/turnout. `samples` are in time order and end with the current count."""

    ballot_count: int
    roll_size: int
    samples: list[TurnoutSample]


class RollMembership(Struct, frozen=True):
    """GET /v1/roll/{voter_index}: a voter's current key, with a Merkle proof or a grant."""

    public_key: bytes
    proof: bytes
    grants: tuple[Amended, ...] = ()


class ResultResponse(ElectionResult, frozen=True):
    """GET /v1/result. An election that closed under release 0.2.0 or earlier had no grace."""

    grace_ended_at_s: UnixSeconds | None = None
    max_grace_end_s: UnixSeconds | None = None
    grace_ballot_count: int = 0
    rollback_count: int = 0
    uncounted_deposit_count: int = 0
    paper: PaperReport | None = None


class CheckpointResponse(Struct, frozen=True, omit_defaults=True):
    """POST /v1/checkpoints. An included checkpoint that has the close gets its `closed_root`."""

    status: CheckpointStatus
    closed_root: bytes = b""


class LedgerEntry(Struct, frozen=True):
    """A committed entry and its verdict, exactly as the ledger's Merkle tree hashes them."""

    index: int
    payload: bytes
    verdict: bytes


class LedgerPage(Struct, frozen=True):
    """GET /v1/ledger. A page may be shorter than `limit`; `next_start` is None on the last."""

    entries: list[LedgerEntry]
    total_count: int
    next_start: int | None


class StoredSubtotal(Struct, frozen=True):
    """An accepted subtotal. `cluster_id` and the digests in `commitments` are hexadecimal."""

    ledger_index: int
    cluster_id: str
    voter_indexes: list[int]
    commitments: list[str]
    ciphertexts: bytes
    kind: Literal["peer", "set"] = "peer"


class SubtotalPage(Struct, frozen=True):
    """GET /v1/subtotals. `start` counts subtotals; `next_start` is None on the last page."""

    subtotals: list[StoredSubtotal]
    total_count: int
    next_start: int | None
