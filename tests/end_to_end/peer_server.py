"""A server entry point that keeps a device in the lobby until a full roster waits.

A cast gets no deposit for its age, as in an overload, and the reserve is never replaced.
"""

from math import inf

from ruvera.node.gateway import cast_deposits
from ruvera.node.lobby import exclusive_requests, lobby
from ruvera.simulator import server_main
from ruvera.simulator.local_cluster import LocalCluster

DAY_S = 86_400.0


class PeerCluster(LocalCluster):
    server_module = "tests.end_to_end.peer_server"


if __name__ == "__main__":
    cast_deposits.REQUEST_DELAY_S = exclusive_requests.MAX_CAST_AGE_S = DAY_S
    exclusive_requests.TURNOVER_AGE_S = exclusive_requests.CLOSING_TURNOVER_AGE_S = DAY_S
    exclusive_requests.SLOW_DEVICE_EXTRA_COUNT = 0
    lobby.ROSTER_WAIT_S = inf
    server_main.main()
