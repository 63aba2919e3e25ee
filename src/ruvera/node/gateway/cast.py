"""One authenticated Hello on a gateway, from its arrival until its attempt ends."""

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.node.gateway.session import Session
from ruvera.node.timing import LAST_SEAT_WAIT_S
from ruvera.protocol.frames import Hello


class Cast:
    """Times are monotonic. `started_s` rests on the device's own statement of its wait."""

    __slots__ = (
        "arrived_s",
        "dealt_cluster_id",
        "hello",
        "join_id",
        "session",
        "started_s",
        "voter_index",
    )

    def __init__(self, session: Session, hello: Hello, join_id: bytes, now_s: float) -> None:
        self.session = session
        self.hello = hello
        self.join_id = join_id
        self.voter_index = hello.join.header.voter_index
        self.dealt_cluster_id: bytes | None = None
        self.arrived_s = now_s
        self.started_s = now_s - min(hello.earlier_wait_ms / 1000, LAST_SEAT_WAIT_S)

    @property
    def last_seat_s(self) -> float:
        """The time from which a seat would endanger the cluster, even for a new arrival."""
        return self.started_s + LAST_SEAT_WAIT_S

    def has_new_deal(self, cluster_id: bytes, now_s: float) -> bool:
        """Return whether the device first dealt in `cluster_id` too recently for any recovery."""
        is_new = self.hello.cluster_id is None and now_s - self.arrived_s < MAX_CONTACT_GAP_S
        return is_new and self.dealt_cluster_id == cluster_id
