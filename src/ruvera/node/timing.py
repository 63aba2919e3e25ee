"""The base time constants of a server, the values derived from them, and their required order."""

from itertools import pairwise

from ruvera.consensus.liveness import LIVE_TIMEOUT_S
from ruvera.errors import InvariantError
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.protocol.frames import MAX_RECONNECT_DELAY_S

# A timer of this length fires after the event loop has written the messages that are queued.
FLUSH_DELAY_S = 0.002
# The resolution of the services' timers.
TICK_INTERVAL_S = 0.1
# Above a round trip between any two regions plus an fsync. A later reply counts as lost.
PEER_TIMEOUT_S = 1.0
# The longest wait for a device's reply. It covers three round trips of the slowest device.
DEVICE_TIMEOUT_S = 10.0
# Within this time of a cast, the voter has a receipt or is told to vote again.
CAST_DEADLINE_S = 300.0

# The time that the leader needs to notice a failed server.
FAILURE_DETECTION_S = LIVE_TIMEOUT_S
# A server probes the link to a peer whose reply has taken this long.
PROBE_DELAY_S = PEER_TIMEOUT_S / 2
# A lobby that fills no roster in this time hands its voters to the root lobby.
HANDOVER_DELAY_S = PEER_TIMEOUT_S / 2
# A roster whose ClusterOpened is not committed after this time is lost.
ROSTER_TIMEOUT_S = FAILURE_DETECTION_S + PEER_TIMEOUT_S
# A claim leaves its roster the time for that commit.
CLAIM_TIMEOUT_S = ROSTER_TIMEOUT_S - PEER_TIMEOUT_S
TICKET_REFRESH_INTERVAL_S = 2 * FAILURE_DETECTION_S
# A ticket outlives one lost refresh.
TICKET_LIFETIME_S = 2 * (TICKET_REFRESH_INTERVAL_S + PEER_TIMEOUT_S)
# The root lobby moves after this time, so a server that ignores tickets only delays them.
ROOT_TURN_S = MAX_RECONNECT_DELAY_S + 2 * DEVICE_TIMEOUT_S
ROUND_TIMEOUT_S = CAST_DEADLINE_S / 5
# The last deposits wait for the end of the grace, so sets open sooner this long before the close.
CLOSING_PERIOD_S = ROUND_TIMEOUT_S
# A device that gets its seat later may give up during the round, and so stall its cluster.
LAST_SEAT_WAIT_S = CAST_TIMEOUT_S - DEVICE_TIMEOUT_S


def verify_ascending(*durations_s: float) -> None:
    """Raise InvariantError unless `durations_s` are strictly ascending."""
    for index, (previous_s, duration_s) in enumerate(pairwise(durations_s), 1):
        if duration_s <= previous_s:
            raise InvariantError(
                f"durations_s[{index}] is {duration_s} s, expected over {previous_s} s"
            )


verify_ascending(
    TICK_INTERVAL_S,
    HANDOVER_DELAY_S,
    PEER_TIMEOUT_S,
    FAILURE_DETECTION_S,
    ROSTER_TIMEOUT_S,
    TICKET_REFRESH_INTERVAL_S,
    TICKET_LIFETIME_S,
    DEVICE_TIMEOUT_S,
    ROOT_TURN_S,
    CLOSING_PERIOD_S,
    LAST_SEAT_WAIT_S,
    CAST_DEADLINE_S,
)
