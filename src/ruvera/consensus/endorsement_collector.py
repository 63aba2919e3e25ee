"""The leader's side of endorsements: it asks for them, and knows which entries are checked."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from ruvera.consensus.authentication import aggregate_macs, compute_content_digest, hash_append
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.endorsement import uses_endorsers
from ruvera.consensus.messages import (
    ROUND_MAC_SIZE,
    Append,
    Endorsement,
    EndorsementRequest,
    SignaturePreview,
)
from ruvera.consensus.submission_queue import SubmissionQueue
from ruvera.consensus.surge import SurgeEndorsers
from ruvera.election.checkpoint import (
    Checkpoint,
    ServerSignature,
    pack_signatures,
    verify_server_signature,
)
from ruvera.errors import VerificationError

# The round then leaves unendorsed.
ENDORSEMENT_TIMEOUT_S = 0.15
# A large batch shows a load under which endorsers lag, and which 200 verifications would worsen.
ENDORSEMENT_TIMEOUT_PER_ENTRY_S = 0.005
MAX_ENDORSEMENT_TIMEOUT_S = 0.75
# Outside a surge, f + 1 servers are asked first, and f - 1 more after this share of the timeout.
HEDGE_TIMEOUT_SHARE = 0.2
# After such a late round, all 2f are asked at once for this long.
HEDGE_DURATION_S = 2.0
# Endorsers get this share of a quorum's signatures early, while the farthest are under way.
PREVIEW_SHARE = 0.8


class Batch(NamedTuple):
    """The content of a round, with admissible `payloads` and either f `endorsements` or None."""

    certificate: Checkpoint | None
    payloads: tuple[bytes, ...]
    endorsements: bytes | None = None
    content_digest: bytes = b""
    endorser_macs: Sequence[bytes] = ()


@dataclass(slots=True)
class _Request:
    batch: Batch
    required_count: int
    on_finished: Callable[[Batch], None]
    replies: dict[int, Endorsement] = field(default_factory=dict)


class EndorsementCollector:
    """Has one request outstanding at a time. `list_candidates` returns the fastest peers first."""

    def __init__(
        self,
        context: ReplicaContext,
        queue: SubmissionQueue,
        list_candidates: Callable[[], list[int]],
    ) -> None:
        self._context = context
        self._queue = queue
        self._list_candidates = list_candidates
        self._surge = SurgeEndorsers(context)
        self._request: _Request | None = None
        self._previewed_endorsers: Sequence[int] = ()
        self._hedge_until_s = -inf
        self._macs_size = ROUND_MAC_SIZE * context.manifest.server_count

    def admit_payload(self, payload: bytes) -> bool:
        """Return whether to queue `payload`. The caller must then queue it."""
        return self._surge.admit_payload(payload)

    def resume_surge(self, candidates: Sequence[int]) -> None:
        """Continue the previous leader's surge, if there was one, with the first `candidates`.

        Every pending entry is submitted again at once, before its rate could be measured.
        """
        context = self._context
        if context.surge_endorsers and uses_endorsers(context.manifest):
            self._surge.start_surge(candidates)
        context.surge_endorsers = self._surge.servers

    def update_surge(self, now_s: float) -> None:
        """Start or end a surge, and replace those of its endorsers that have failed."""
        context, surge = self._context, self._surge
        if uses_endorsers(context.manifest) and context.manifest.fault_limit:
            candidates = self._list_candidates() if surge.update_surge(now_s) else []
            surge.select_servers(candidates, context.lagging_servers)
            context.surge_endorsers = surge.servers

    def send_preview(self, certificate: Checkpoint) -> None:
        """Send endorsers the incomplete `certificate`, and ask the same ones next."""
        self._previewed_endorsers = self._select_endorsers(())
        self._context.runtime.broadcast(self._previewed_endorsers, SignaturePreview(certificate))
        self._surge.send_preview()

    def request_endorsements(
        self,
        certificate: Checkpoint | None,
        payloads: tuple[bytes, ...],
        on_finished: Callable[[Batch], None],
    ) -> None:
        """Pass `on_finished` the round, without inadmissible `payloads`. It may be at once."""
        runtime, manifest, surge = self._context.runtime, self._context.manifest, self._surge
        batch = Batch(certificate, payloads)
        if not uses_endorsers(manifest) or manifest.fault_limit == 0:
            on_finished(batch._replace(endorsements=b"") if uses_endorsers(manifest) else batch)
            return
        endorsers, self._previewed_endorsers = self._select_endorsers(self._previewed_endorsers), ()
        references = dict(zip(payloads, surge.take_preview_numbers(payloads), strict=True))
        if not surge.is_delegating:
            batch = self._check_payloads(batch)
        if len(endorsers) < manifest.fault_limit:
            on_finished(self._check_payloads(batch))
            return
        digest = compute_content_digest(manifest, certificate, batch.payloads)
        required_count = manifest.fault_limit + surge.needs_checks(batch.payloads)
        request = _Request(batch._replace(content_digest=digest), required_count, on_finished)
        self._request = request
        message = EndorsementRequest(certificate, tuple([references[x] for x in batch.payloads]))
        runtime.broadcast(endorsers, message)
        timeout_s = ENDORSEMENT_TIMEOUT_S + ENDORSEMENT_TIMEOUT_PER_ENTRY_S * len(payloads)
        timeout_s = min(timeout_s, MAX_ENDORSEMENT_TIMEOUT_S)

        def hedge_request() -> None:
            if request is self._request:
                self._hedge_until_s = self._context.clock.get_time_s() + HEDGE_DURATION_S
                servers = [*dict.fromkeys([*endorsers, *self._select_endorsers(())])]
                runtime.broadcast(servers[len(endorsers) : 2 * manifest.fault_limit], message)
                remaining_s = (1 - HEDGE_TIMEOUT_SHARE) * timeout_s
                runtime.call_later(remaining_s, lambda: self._expire_request(request))

        runtime.call_later(HEDGE_TIMEOUT_SHARE * timeout_s, hedge_request)

    def handle_endorsement(self, sender: int, message: Endorsement) -> None:
        """Count `message` if it answers the outstanding request."""
        context, request = self._context, self._request
        is_peer = sender != context.server_index
        if request is None or message.digest != request.batch.content_digest or not is_peer:
            return
        if len(message.macs) != self._macs_size:
            raise VerificationError(
                f"an endorsement has {len(message.macs)} bytes of MACs, expected {self._macs_size}"
            )
        verify_server_signature(context.manifest, sender, message.digest, message.signature)
        request.replies[sender] = message
        if len(request.replies) == request.required_count:
            self._request = None
            self._surge.record_endorsed_payloads(request.batch.payloads)
            replies = list(request.replies.items())[: context.manifest.fault_limit]
            endorsements = pack_signatures(ServerSignature(i, x.signature) for i, x in replies)
            macs = [item.macs for _, item in replies]
            request.on_finished(
                request.batch._replace(endorsements=endorsements, endorser_macs=macs)
            )

    def attach_macs(self, append: Append, batch: Batch) -> Append:
        """Return the signed `append` of `batch` with the aggregate MACs, if it is endorsed."""
        if not batch.endorser_macs:
            return append
        digest = hash_append(batch.content_digest, append)
        macs = [self._context.peer_keys.compute_round_macs(digest), *batch.endorser_macs]
        return replace(append, macs=aggregate_macs(macs, self._macs_size))

    def _select_endorsers(self, previewed: Sequence[int]) -> Sequence[int]:
        """Return one server more than required or, after a late round, f more."""
        fault_limit = self._context.manifest.fault_limit
        is_hedging = self._context.clock.get_time_s() < self._hedge_until_s
        count = 2 * fault_limit if is_hedging else fault_limit + 1
        return self._surge.servers or previewed or self._list_candidates()[:count]

    def _check_payloads(self, batch: Batch) -> Batch:
        inadmissible = self._surge.find_inadmissible_payloads(batch.payloads)
        self._queue.release_payloads(inadmissible)
        return batch._replace(payloads=tuple([x for x in batch.payloads if x not in inadmissible]))

    def _expire_request(self, request: _Request) -> None:
        if request is self._request:
            self._request = None
            request.on_finished(self._check_payloads(request.batch))
