"""The constant part of a cast."""

from ruvera.node.timing import LAST_SEAT_WAIT_S
from ruvera.protocol.frames import Hello


class Arrival:
    """An authenticated Hello. Times are monotonic.

    `started_s` rests on the device's own statement of its wait. From `last_seat_s`, a seat would
    endanger the cluster, even for a new arrival.
    """

    __slots__ = ("arrived_s", "hello", "join_id", "last_seat_s", "started_s", "voter_index")

    def __init__(self, hello: Hello, join_id: bytes, now_s: float) -> None:
        self.hello = hello
        self.join_id = join_id
        self.voter_index = hello.join.header.voter_index
        self.arrived_s = now_s
        self.started_s = now_s - min(hello.earlier_wait_ms / 1000, LAST_SEAT_WAIT_S)
        self.last_seat_s = self.started_s + LAST_SEAT_WAIT_S
