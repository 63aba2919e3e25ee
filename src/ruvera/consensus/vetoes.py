"""Vetoes of a cold start or a recovery by servers that claim a more advanced log.

Any one server may be the last with a committed entry, but a malicious one could claim that forever.
"""

from collections.abc import Mapping

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import VoteReply, VoterStatus
from ruvera.election.checkpoint import is_valid_checkpoint

# The time in which a server must supply the log that it claims, by winning the election itself.
UNPROVED_VETO_TIMEOUT_S = 60.0


class Vetoes:
    """A veto lasts if a checkpoint proves it, or if more servers make it than can be malicious."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._first_veto_s: dict[int, float] = {}

    def reset_timeouts(self) -> None:
        """Forget the vetoes of the past outage."""
        self._first_veto_s.clear()

    def is_vetoed(self, candidate: VoterStatus, replies: Mapping[int, VoteReply]) -> bool:
        """Return whether `replies`, which hold a quorum for `candidate`, also hold a veto."""
        manifest, now_s = self._context.manifest, self._context.clock.get_time_s()
        position = candidate.log_position
        servers = [i for i, reply in replies.items() if reply.status.log_position > position]
        ages_s = [now_s - self._first_veto_s.setdefault(server, now_s) for server in servers]
        checkpoints = [item for server in servers if (item := replies[server].checkpoint)]
        return (
            len(servers) > manifest.fault_limit
            or any(age_s < UNPROVED_VETO_TIMEOUT_S for age_s in ages_s)
            or any(
                (item.term, item.size) > position and is_valid_checkpoint(manifest, item)
                for item in checkpoints
            )
        )
