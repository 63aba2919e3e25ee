"""The JSON bodies of /v1/decisions, the route of the paper ballots and of a cancellation."""

from msgspec import Struct

from ruvera.election.decision_entries import CancellationRequested, Reason
from ruvera.election.paper import PaperReport

DECISIONS_PATH = "/v1/decisions"
# The JSON of nine encrypted paper ballots of the largest layout.
MAX_DECISION_BYTES = 384 * 2**10


class DecisionStatus(Struct, frozen=True):
    """GET /v1/decisions. `approvers` and `waivers` are the indexes of the approving servers.

    `online_ballot_count` is None until it is final, so that the servers' responses are equal.
    `paper_digest` is the `compute_decision_digest` of the accepted PaperCounted, or empty.
    """

    is_open: bool
    has_grace_ended: bool
    recovery_digest: bytes
    request_count: int
    request: CancellationRequested | None
    approvers: tuple[int, ...]
    cancellation_reason: Reason | None
    paper: PaperReport | None
    waivers: tuple[int, ...]
    online_ballot_count: int | None
    paper_digest: bytes
