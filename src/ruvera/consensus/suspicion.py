"""The servers that this server has seen misbehave as leaders."""

from math import inf

from ruvera.consensus.clock import ActiveClock

# Long enough for servers that detect one fault at different times to elect another leader.
IGNORE_DURATION_S = 6.0
# For each tolerated malicious server, so that they cannot succeed each other in a cycle.
VOTE_BAN_DURATION_S = 30.0


class Suspicions:
    """Suspicion expires, since an honest leader behind a faulty network can cause it too."""

    def __init__(self, clock: ActiveClock, fault_limit: int) -> None:
        self._clock = clock
        self._ban_duration_s = VOTE_BAN_DURATION_S * max(fault_limit, 1)
        self._suspected_at_s: dict[int, float] = {}

    def add_server(self, server: int) -> None:
        """Suspect `server` from now on."""
        self._suspected_at_s[server] = self._clock.get_time_s()

    def is_ignored(self, server: int) -> bool:
        """Return whether the rounds of `server` must be dropped."""
        return server in self._suspected_at_s and self._get_age_s(server) < IGNORE_DURATION_S

    def is_banned(self, server: int) -> bool:
        """Return whether `server` must get no vote."""
        return self._get_age_s(server) < self._ban_duration_s

    def _get_age_s(self, server: int) -> float:
        return self._clock.get_time_s() - self._suspected_at_s.get(server, -inf)
