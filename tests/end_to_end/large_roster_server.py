"""A server entry point whose lobby forms only rosters of the largest size."""

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.lobby import placement, seating
from ruvera.simulator import server_main

if __name__ == "__main__":
    placement.ROSTER_SIZE = placement.LARGE_ROSTER_SIZE = seating.ROSTER_SIZE = MAX_CLUSTER_SIZE
    server_main.main()
