"""What clients sent and received in one scenario. Times are the harness's Unix seconds."""

from typing import Any

from msgspec import Struct


class Frame(Struct):
    """A device's frame. `positions` is a certificate's set, or the voter's own in a roster.

    `sample` is the join key of a hello or a deposit, a confirm's signature, or 16 bytes of a deal's
    encrypted shares. `reserve_proof` and `join_keys` are those of a roster or a certificate.
    `entry` is the proven entry of a `deposited`.
    """

    time_s: float
    server_name: str
    is_sent: bool
    tag: str
    cluster_id: bytes | None = None
    positions: list[int] = []
    sample: bytes = b""
    exposure_count: int = 0
    is_exclusive: bool = False
    reserve_proof: bytes = b""
    join_keys: bytes = b""
    entry: dict[str, Any] | None = None


class Cast(Struct):
    """One call of `VoterClient.cast`. `is_entitled` means that the voter must end up counted.

    `choice` has the selected option indexes of each question.
    """

    voter_index: int
    public_key: bytes
    choice: list[list[int]]
    is_entitled: bool
    has_true_clock: bool
    began_s: float
    cast_s: float = 0.0
    ended_s: float = 0.0
    reason: str = "unfinished"
    commitment_digests: list[bytes] = []
    receipt: dict[str, Any] | None = None
    frames: list[Frame] = []

    @property
    def has_deposit_proof(self) -> bool:
        return any(frame.tag == "deposited" for frame in self.frames)


class Response(Struct):
    """An HTTP response of the server process that started at `process_start_s`."""

    time_s: float
    server_index: int
    process_start_s: float
    path: str
    status: int
    body: dict[str, Any]


class DiskSample(Struct):
    """The concatenated log rows of each data directory, read when no server was running."""

    time_s: float
    logs: list[bytes]


class History(Struct):
    """The input of every check. `ledgers` holds each honest server's (payload, verdict) pairs.

    `destroyed_evidence` has the rolled-back servers for each cluster ID of which they had the only
    copies. `evidence` is the exported one, and `lost_evidence` has the cluster IDs without any.
    `dropped_ledger` is the ledger before a recovery from the older log rows in `restored_logs`.
    `earlier_live_times_s` are the times of that ledger's responses.
    `fragments` has the fragment rows, by root, of each honest server that ran until the end.
    `postal_voters` were reported as marked, and the officer entered the totals of `paper_choices`.
    """

    manifest_json: bytes
    casts: list[Cast] = []
    responses: list[Response] = []
    disk_samples: list[DiskSample] = []
    ledgers: dict[int, list[tuple[bytes, bytes]]] = {}
    amendment_signatures: list[bytes] = []
    closing_records: list[tuple[int, dict[str, Any]]] = []
    files_with_shares: list[str] = []
    restored_servers: set[int] = set()
    malicious_servers: set[int] = set()
    faults: list[tuple[float, str]] = []
    destroyed_evidence: dict[bytes, list[int]] = {}
    evidence: dict[bytes, bytes] = {}
    lost_evidence: set[bytes] = set()
    dropped_ledger: list[tuple[bytes, bytes]] = []
    restored_logs: list[bytes] = []
    earlier_live_times_s: list[float] = []
    fragments: dict[int, dict[bytes, bytes]] = {}
    postal_voters: set[int] = set()
    paper_choices: list[list[list[int]]] = []
    cancellation_reason: str | None = None
    certificate: dict[str, Any] = {}
    verify_output: str = ""
    failures: list[str] = []
