"""Measures event loop lag, and refuses the connections that the process cannot afford."""

import socket
from collections.abc import Callable
from math import inf

from ruvera.node.gateway.gateway import Gateway
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.node.token_bucket import TokenBucket
from ruvera.runtime import Runtime, compute_tick_delay_s
from ruvera.server.busy_time import BusyTimeMeter
from ruvera.server.client_hello import ClientKind, classify_client
from ruvera.server.sockets import AcceptDecision

# The other descriptors stay free for peer connections and files.
PUBLIC_DESCRIPTOR_SHARE = 0.75
# After a cold start, the retries of all waiting devices would take most of the replay's CPU time.
REPLAY_HANDSHAKES_PER_S = 100

_DECISIONS = {
    ClientKind.DEVICE: AcceptDecision.START,
    ClientKind.FIREFOX: AcceptDecision.START,
    ClientKind.BROWSER_READER: AcceptDecision.DEFER_BROWSER,
    ClientKind.OTHER_READER: AcceptDecision.DEFER,
}


def compute_session_limit(descriptor_limit: int, server_count: int) -> int:
    """Return the sessions that leave descriptors below PUBLIC_DESCRIPTOR_SHARE for new clients.

    The gateway must evict an open page before the listener refuses a cast or a reader.
    """
    peer_descriptor_count = 2 * server_count
    return max(descriptor_limit - peer_descriptor_count, 0) // 2


class AdmissionControl:
    """Decides which connections to the public port get a TLS handshake.

    The gateway queues casts, and limits the devices' handshakes only if it cannot keep them.
    That limit never applies to readers, which the listener serves one at a time.
    There is no limit per address, because many voters share one behind a carrier's NAT.
    """

    def __init__(
        self,
        runtime: Runtime,
        gateway: Gateway,
        descriptor_limit: int,
        get_job_delay_s: Callable[[], float] = lambda: 0.0,
        get_busy_time_s: Callable[[], float] | None = None,
    ) -> None:
        self._get_job_delay_s = get_job_delay_s
        self.refused_count = 0
        self._runtime = runtime
        self._gateway = gateway
        self._descriptor_limit = descriptor_limit
        self._last_sample_s = runtime.get_monotonic_s()
        self._get_busy_time_s = get_busy_time_s or BusyTimeMeter().measure_busy_time_s
        self._replay_bucket = TokenBucket(runtime, PEER_TIMEOUT_S, lambda: REPLAY_HANDSHAKES_PER_S)
        self._device_buckets = {
            kind: TokenBucket(runtime, PEER_TIMEOUT_S, self._get_device_rate)
            for kind, decision in _DECISIONS.items()
            if decision is AcceptDecision.START
        }
        self._schedule_sample()

    def admit_connection(self, tcp_socket: socket.socket) -> AcceptDecision:
        """Return whether, and with which priority, to serve the newly accepted `tcp_socket`."""
        kind = classify_client(tcp_socket)
        # POSIX assigns the lowest free descriptor, so its number is a count of open ones.
        has_descriptor = tcp_socket.fileno() < PUBLIC_DESCRIPTOR_SHARE * self._descriptor_limit
        is_admitted = has_descriptor and self.admit_client(kind)
        return _DECISIONS[kind] if is_admitted else AcceptDecision.REFUSE

    def admit_client(self, kind: ClientKind) -> bool:
        """Take the tokens for a client of `kind`, and return success."""
        bucket = self._device_buckets.get(kind)
        if bucket is not None and self._get_device_rate() < inf and not bucket.take_token():
            return False
        return not self._gateway.should_prioritize_replay or self._replay_bucket.take_token()

    def record_refusal(self) -> None:
        """Count a connection that the listener has closed before its handshake."""
        self.refused_count += 1

    def _get_device_rate(self) -> float:
        return self._gateway.get_max_connection_rate()

    def _schedule_sample(self) -> None:
        delay_s = compute_tick_delay_s(self._runtime, TICK_INTERVAL_S)
        self._runtime.call_later(delay_s, lambda: self._sample_lag(delay_s))

    def _sample_lag(self, delay_s: float) -> None:
        elapsed_s = self._runtime.get_monotonic_s() - self._last_sample_s
        self._last_sample_s += elapsed_s
        self._schedule_sample()
        # The queue of the workers delays voters as the queue of the event loop does.
        self._gateway.load.record_lag(max(elapsed_s - delay_s, self._get_job_delay_s()))
        self._gateway.load.sample_cpu(self._get_busy_time_s)
