"""A server entry point whose lobby forms only rosters of the largest size."""

from math import inf

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.lobby import lobby, placement
from ruvera.simulator import server_main

if __name__ == "__main__":
    placement.ROSTER_SIZE = placement.LARGE_ROSTER_SIZE = MAX_CLUSTER_SIZE
    lobby.ROSTER_WAIT_S = inf
    server_main.main()
