"""When a session sends a heartbeat, and what the heartbeat announces.

A device fails over when an announced frame is late, so the interval bounds the time that a paused
gateway costs it. See journal/decisions/gateway-failover.md.
"""

from math import inf
from typing import NamedTuple

from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol.frames import DEFAULT_NEXT_FRAME_S, Waiting, WaitReason

# A heartbeat may be late by one tick, and under load by this share of its interval.
LATENESS_SHARE = 0.25
MAX_LATENESS_S = 2 * PEER_TIMEOUT_S
# Until its first heartbeat, an attempt expects each frame within DEFAULT_NEXT_FRAME_S.
DEFAULT_INTERVAL_S = (DEFAULT_NEXT_FRAME_S - TICK_INTERVAL_S) / (1 + LATENESS_SHARE)
# Above most steps of a cluster, so that few casts need a heartbeat.
FAST_INTERVAL_S = 0.4
# A busy gateway saves the packets, and its late timers must not start failovers.
BUSY_INTERVAL_S = 2 * PEER_TIMEOUT_S
MAX_INTERVAL_S = 2 * DEVICE_TIMEOUT_S
# Under the one minute after which many proxies and NATs drop a silent connection.
IDLE_INTERVAL_S = 45.0
# Most devices have a seat by then, and never need to answer a heartbeat.
MIN_WAIT_FOR_REPLY_S = 2 * DEFAULT_INTERVAL_S


class HeartbeatPolicy(NamedTuple):
    """The gateway's condition. `max_interval_s` applies to admitted casts."""

    base_interval_s: float = FAST_INTERVAL_S
    max_interval_s: float = inf
    is_available: bool = True


def compute_next_frame_ms(interval_s: float) -> int:
    """Return the time to announce for a heartbeat that is due in `interval_s`."""
    lateness_s = TICK_INTERVAL_S + min(LATENESS_SHARE * interval_s, MAX_LATENESS_S)
    return round(1000 * (interval_s + lateness_s))


def compute_interval_s(policy: HeartbeatPolicy, reason: WaitReason, waited_s: float) -> float:
    """Return the time to the next heartbeat, by which a failover may lengthen the wait."""
    if reason is WaitReason.QUEUED:
        # A queued device keeps its position in a failover, so it need not notice one early.
        return max(min(waited_s, IDLE_INTERVAL_S), policy.base_interval_s, DEFAULT_INTERVAL_S)
    max_interval_s = min(max(policy.max_interval_s, DEFAULT_INTERVAL_S), MAX_INTERVAL_S)
    return max(min(waited_s / 3, max_interval_s), policy.base_interval_s)


def build_heartbeat(
    policy: HeartbeatPolicy, reason: WaitReason, interval_s: float, is_reply_required: bool
) -> Waiting:
    """Return the heartbeat for `reason`, which announces the next one in `interval_s`."""
    if reason is WaitReason.QUEUED and not policy.is_available:
        reason = WaitReason.OUTAGE
    default_ms = compute_next_frame_ms(policy.base_interval_s)
    return Waiting(compute_next_frame_ms(interval_s), is_reply_required, reason, default_ms)
