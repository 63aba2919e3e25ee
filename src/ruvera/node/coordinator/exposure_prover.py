"""A coordinator's proof of which voters the abort of its cluster would expose."""

from functools import cached_property

from ruvera.election.entries import ExposureProved, encode_entry
from ruvera.node.context import NodeContext
from ruvera.node.submission import RetryingSubmitter
from ruvera.protocol.evidence import Draft
from ruvera.protocol.frames import Certificate
from ruvera.protocol.roster import build_roster
from ruvera.serialization import encode


class ExposureProver:
    """Proves the roster of `draft` or, with a `certificate`, its set."""

    def __init__(
        self,
        context: NodeContext,
        cluster_id: bytes,
        draft: Draft,
        certificate: Certificate | None = None,
    ) -> None:
        self._context = context
        self._cluster_id = cluster_id
        self._draft = draft
        self._certificate = certificate
        self._submitter = RetryingSubmitter(context)

    def submit_if_needed(self) -> None:
        """Submit the proof if an abort would miss its voters, or count a voter outside them."""
        state = self._context.state
        cluster = state.open_clusters.get(self._cluster_id)
        if cluster is None or cluster.is_set_proved or self._context.manifest.trustees:
            return
        if self._certificate is None:
            is_covered = state.is_exposure_covered(self._cluster_id)
            is_needed = not is_covered or cluster.has_unproved_surplus(self._voters)
        else:
            is_needed = not set(cluster.reserved_voters).issubset(self._voters)
        if is_needed:
            self._submitter.submit_if_due(self._payload)

    @cached_property
    def _voters(self) -> tuple[int, ...]:
        voters = tuple(header.voter_index for header in self._draft.headers)
        if self._certificate is None:
            return voters
        return tuple(voters[position - 1] for position in self._certificate.positions)

    @cached_property
    def _payload(self) -> bytes:
        roster = build_roster(self._context.electorate, self._draft.nonce, self._draft.headers)
        certificate = b"" if self._certificate is None else encode(self._certificate)
        return encode_entry(
            ExposureProved(self._cluster_id, self._voters, encode(roster), certificate)
        )
