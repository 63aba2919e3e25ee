"""A server entry point whose lobby forms only rosters of the largest size."""

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.lobby import lobby
from ruvera.simulator import server_main
from tests.end_to_end.peer_server import install_lobby_rules

if __name__ == "__main__":
    install_lobby_rules()
    lobby.MIN_ROSTER_SIZE = MAX_CLUSTER_SIZE
    server_main.main()
