"""A server entry point with which a test decides who shares a peer cluster, and when.

No fallback of a cast that may take a seat is recorded, and the reserve is never replaced. A lobby
seats all its voters together, once ROSTER_SIZE wait and none has arrived for IDLE_S.
"""

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.deposits import reserve_history
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.gateway.gateway import Gateway
from ruvera.node.lobby import exclusive_requests, lobby, placement
from ruvera.node.lobby.traffic import ROSTER_SIZE
from ruvera.simulator import server_main
from ruvera.simulator.local_cluster import LocalCluster

DAY_S = 86_400.0
IDLE_S = 1.0


class PeerCluster(LocalCluster):
    server_module = "tests.end_to_end.peer_server"


def install_lobby_rules():
    seat_voters, handle_deposit = lobby.Lobby._seat_voters, CastDeposit.handle_deposit

    def handle_urgent_deposit(self, deposit):
        if deposit.public.is_exclusive or not self.may_take_seat():
            handle_deposit(self, deposit)

    def seat_voters_if_idle(self, now_s):
        if all(now_s - item.arrived_s >= IDLE_S for item in self._waiting.values()):
            seat_voters(self, now_s)

    lobby.Lobby._seat_voters = seat_voters_if_idle
    lobby.MIN_ROSTER_SIZE = ROSTER_SIZE
    placement.ROSTER_SIZE = placement.LARGE_ROSTER_SIZE = MAX_CLUSTER_SIZE
    CastDeposit.handle_deposit = handle_urgent_deposit
    Gateway.handle_late_deposit = lambda *_: None
    exclusive_requests.EARLIEST_DEPOSIT_S = DAY_S
    reserve_history.TURNOVER_AGE_S = reserve_history.CLOSING_TURNOVER_AGE_S = DAY_S
    exclusive_requests.SLOW_DEVICE_EXTRA_COUNT = 0


if __name__ == "__main__":
    install_lobby_rules()
    server_main.main()
