"""Measures event loop lag, and refuses the connections that the process cannot afford."""

import socket
import struct
import sys
from collections.abc import Callable

from ruvera.node.gateway.gateway import Gateway
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.runtime import Runtime, compute_tick_delay_s
from ruvera.server.busy_time import BusyTimeMeter
from ruvera.server.client_hello import ClientKind, classify_client
from ruvera.server.sockets import LISTEN_BACKLOG, AcceptDecision

# The other descriptors stay free for peer connections and files.
PUBLIC_DESCRIPTOR_SHARE = 0.75
# After a cold start, the retries of all waiting devices would take most of the replay's CPU time.
REPLAY_HANDSHAKES_PER_S = 100
# A device opens a second connection after 1 s. Without this limit, a long accept queue would spend
# every handshake on a connection that its client has replaced.
# See journal/decisions/admission-queue.md.
MAX_ACCEPT_DELAY_S = 0.6
# A throttled server saves the tokens of devices for this time.
THROTTLE_WINDOW_S = MAX_ACCEPT_DELAY_S / 2
UNTHROTTLED_RATE = LISTEN_BACKLOG / THROTTLE_WINDOW_S
# For each tick, which doubles the rate in a second. Thousands of refused devices still retry.
THROTTLE_RELEASE_FACTOR = 2**TICK_INTERVAL_S
# Each kind of reader has this share of the devices' rate, so that no kind can starve another.
READER_RATE_SHARE = 0.25
READER_BURST_WINDOW_S = 10.0

# The field tcpi_last_data_recv of Linux's struct tcp_info.
_LAST_DATA_RECEIVED_MS = struct.Struct("52xI")


def get_accept_delay_s(tcp_socket: socket.socket) -> float:
    """Return how long ago the client of `tcp_socket` connected or sent data, or 0 if unknown."""
    if sys.platform != "linux":
        return 0.0
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_RECEIVED_MS.size)
    return float(_LAST_DATA_RECEIVED_MS.unpack(data)[0] / 1000)


class AdmissionControl:
    """Decides which connections to the public port get a TLS handshake.

    The gateway queues casts, and limits the rate of handshakes once its queue is long.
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
        self._handshake_tokens = float(REPLAY_HANDSHAKES_PER_S)
        self._throttle_rate = UNTHROTTLED_RATE
        self._throttle_tokens = dict.fromkeys(ClientKind, UNTHROTTLED_RATE)
        self._schedule_sample()

    def admit_connection(self, tcp_socket: socket.socket) -> AcceptDecision:
        """Return whether, and with which priority, to serve the newly accepted `tcp_socket`."""
        kind = classify_client(tcp_socket)
        # POSIX assigns the lowest free descriptor, so its number is a count of open ones.
        has_descriptor = tcp_socket.fileno() < PUBLIC_DESCRIPTOR_SHARE * self._descriptor_limit
        if not has_descriptor or not self.admit_client(
            kind, lambda: get_accept_delay_s(tcp_socket)
        ):
            self.refused_count += 1
            return AcceptDecision.REFUSE
        return AcceptDecision.START if kind is ClientKind.DEVICE else AcceptDecision.DEFER

    def admit_client(self, kind: ClientKind, get_delay_s: Callable[[], float]) -> bool:
        """Take the tokens for a client that connected `get_delay_s()` ago, and return success."""
        is_replaying = self._gateway.should_prioritize_replay
        if self._throttle_tokens[kind] <= 0:
            if kind is ClientKind.DEVICE:
                self._gateway.record_refusal()
            return False
        if is_replaying and self._handshake_tokens < 1:
            return False
        # A reader tries each server only once, so its connection is never stale.
        if kind is ClientKind.DEVICE and get_delay_s() > MAX_ACCEPT_DELAY_S:
            return False
        self._handshake_tokens -= is_replaying
        self._throttle_tokens[kind] -= 1
        return True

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
        self._throttle_rate = rate = min(
            self._gateway.get_max_connection_rate(),
            THROTTLE_RELEASE_FACTOR * self._throttle_rate,
            UNTHROTTLED_RATE,
        )
        for kind, token_count in self._throttle_tokens.items():
            kind_rate, window_s = (
                (rate, max(THROTTLE_WINDOW_S, elapsed_s))
                if kind is ClientKind.DEVICE
                else (READER_RATE_SHARE * rate, READER_BURST_WINDOW_S)
            )
            self._throttle_tokens[kind] = min(
                token_count + elapsed_s * kind_rate, window_s * kind_rate
            )
        self._handshake_tokens = min(
            self._handshake_tokens + elapsed_s * REPLAY_HANDSHAKES_PER_S,
            REPLAY_HANDSHAKES_PER_S,
        )
