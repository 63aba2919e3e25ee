"""Random faults within the fault model, timed to hit the steps of the protocols."""

import logging
from collections.abc import Callable
from dataclasses import replace

from ruvera.consensus.messages import Append, FetchReply, RejoinRequest, Submit, VoteRequest
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.evidence.messages import EvidenceStored, StoreEvidence
from ruvera.node.lobby.messages import StartCluster
from ruvera.serialization import Record
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import MAX_CLOCK_ERROR_S, MAX_CLOCK_RATE
from tests.simulation.harness.ledger_monitor import PROMISED_HOLDER_COUNT, has_evidence
from tests.simulation.harness.world import Disk, Host

logger = logging.getLogger(__name__)

Revert = Callable[[], None]

TRIGGER_TYPES = (
    *(Append, Submit, VoteRequest, RejoinRequest, FetchReply),
    *(StartCluster, StoreEvidence, EvidenceStored),
)
TRIGGER_TIMEOUT_S = 3.0
# An encoded frame starts with its tag, so this prefix identifies a coordinator's step.
FRAME_TAG_PREFIX_BYTES = 6


class FaultInjector:
    """Injects overlapping faults from `start_faults` until `heal_faults`.

    Crashes, pauses and partitions may hit every server at once. Lost disks and wrong clocks are
    limited, because no protocol survives arbitrarily many of them.
    """

    def __init__(self, election: SimulatedElection) -> None:
        self._election = election
        self._world = election.world
        self._rng = rng = election.rng
        hosts, minority = self._world.hosts, (len(self._world.hosts) - 1) // 2
        # A cold start may proceed without a quarter of the servers, and those together with the
        # stale ones must not include every copy of an entry or of its evidence.
        self._max_stale_count = min(len(hosts) // 2 - len(hosts) // 4, PROMISED_HOLDER_COUNT - 1)
        self._stale_hosts: list[Host] = []
        self._wrong_clock_hosts = rng.sample(hosts, minority)
        self._snapshots = [[host.disk.create_snapshot()] for host in hosts]
        self._reverts: list[Revert] = []
        self._trigger_type: type[Record] | None = None
        self._generation = 0
        self._start_s = 0.0
        self._mean_gap_s = self._coordinator_fault_probability = 0.0
        self._seen_requests: set[tuple[int, bytes, bytes]] = set()
        self._actions: list[Callable[[list[Host]], Revert]] = []
        self._world.message_filters.append(self._observe_message)

    def start_faults(self, mean_gap_s: float) -> None:
        """Start a period of faults of a random subset of the kinds (swarm testing)."""
        self._start_s = self._world.now_s
        actions = self._list_actions()
        self._actions = self._rng.sample(actions, self._rng.randint(2, len(actions)))
        self._mean_gap_s = mean_gap_s
        self._coordinator_fault_probability = self._rng.choice([0, 0.3, 0.6])
        self._schedule_step(self._rng.uniform(0, mean_gap_s / 2), self._arm_trigger)

    def heal_faults(self) -> None:
        """Revert every active fault and inject no more."""
        logger.info("healing all faults")
        self._election.fault_intervals_s.append((self._start_s, self._world.now_s))
        self._generation += 1
        self._coordinator_fault_probability = 0
        self._trigger_type = None
        for revert in list(self._reverts):
            self._revert_fault(revert)

    def _list_actions(self) -> list[Callable[[list[Host]], Revert]]:
        return [
            *(self._crash_hosts, self._pause_hosts, self._partition_hosts, self._wipe_disks),
            *(self._roll_back_disks, self._slow_disks, self._skew_clocks, self._degrade_network),
            *(self._reset_connections, self._cut_follower_links),
        ]

    def _schedule_step(self, delay_s: float, callback: Callable[[], None]) -> None:
        """Schedule `callback`, and cancel the step that was scheduled before."""
        generation = self._generation = self._generation + 1
        self._world.schedule(delay_s, lambda: generation == self._generation and callback())

    def _arm_trigger(self) -> None:
        self._trigger_type = self._rng.choice(TRIGGER_TYPES)
        index = self._rng.randrange(len(self._world.hosts))
        timeout_s = self._rng.uniform(0, TRIGGER_TIMEOUT_S)
        self._schedule_step(timeout_s, lambda: self._inject_fault(index))

    def _observe_message(self, sender: int, receiver: int, message: Record) -> bool:
        rng = self._rng
        if isinstance(message, ForwardRequest):
            request = (sender, message.cluster_id, message.frame[:FRAME_TAG_PREFIX_BYTES])
            if request not in self._seen_requests:
                self._seen_requests.add(request)
                if rng.random() < self._coordinator_fault_probability:
                    self._schedule_fault(sender, max_delay_s=0.4)
        elif type(message) is self._trigger_type:
            is_heartbeat = isinstance(message, Append) and not message.payloads
            if not is_heartbeat and rng.random() < 0.3:
                self._schedule_fault(rng.choice([sender, receiver]), max_delay_s=0.08)
        return True

    def _schedule_fault(self, index: int, max_delay_s: float) -> None:
        self._trigger_type = None
        delay_s = self._rng.choice([0, self._rng.uniform(0, max_delay_s)])
        self._schedule_step(delay_s, lambda: self._inject_fault(index))

    def _inject_fault(self, index: int) -> None:
        rng = self._rng
        self._trigger_type = None
        action, hosts = rng.choice(self._actions), self._select_hosts(self._world.hosts[index])
        duration_s = rng.uniform(0, rng.choice([0.3, 3, 3, 10, 25]))
        name = action.__name__.lstrip("_")
        self._election.fault_names.append(name)
        logger.info("%s %s for %.2f s", name, [host.index for host in hosts], duration_s)
        self._reverts.append(action(hosts))
        self._world.schedule(duration_s, self._revert_fault, self._reverts[-1])
        for host in self._world.hosts:
            self._snapshots[host.index].append(host.disk.create_snapshot())
        self._schedule_step(rng.expovariate(1 / self._mean_gap_s), self._arm_trigger)

    def _revert_fault(self, revert: Revert) -> None:
        if revert in self._reverts:
            self._reverts.remove(revert)
            revert()

    def _select_hosts(self, trigger_host: Host) -> list[Host]:
        hosts, leader = self._world.hosts, self._election.find_leader()
        groups = [
            [trigger_host],
            [trigger_host if leader is None else hosts[leader]],
            [host for host in hosts if host.region == trigger_host.region],
            self._rng.sample(hosts, self._rng.randint(1, len(hosts) - 1)),
            hosts,
        ]
        return self._rng.choices(groups, weights=[10, 3, 3, 3, 1])[0]

    def _crash_hosts(self, hosts: list[Host]) -> Revert:
        is_power_loss = self._rng.random() < 0.5
        for host in hosts:
            self._election.crash_server(host.index, is_power_loss)
            host.clock_rate = self._rng.uniform(2 - MAX_CLOCK_RATE, MAX_CLOCK_RATE)
        return lambda: _apply_to_each(hosts, Host.start)

    def _pause_hosts(self, hosts: list[Host]) -> Revert:
        _apply_to_each(hosts, Host.pause)
        return lambda: _apply_to_each(hosts, Host.resume)

    def _partition_hosts(self, hosts: list[Host]) -> Revert:
        """Block one or both directions between `hosts` and all, or only some, other servers."""
        rng, inside = self._rng, [host.index for host in hosts]
        outside = [host.index for host in self._world.hosts if host not in hosts] or inside
        if rng.random() < 0.3:
            outside = rng.sample(outside, rng.randint(1, len(outside)))
        directions = rng.sample([(inside, outside), (outside, inside)], rng.randint(1, 2))
        reverts = [self._world.block_links(*direction) for direction in directions]
        return lambda: _apply_to_each(reverts, lambda revert: revert())

    def _cut_follower_links(self, hosts: list[Host]) -> Revert:
        """Let `hosts` send only to the leader, so that the ledger shows no fault."""
        leader = self._election.find_leader()
        followers = [host.index for host in self._world.hosts if host.index != leader]
        return self._world.block_links([h.index for h in hosts if h.index != leader], followers)

    def _wipe_disks(self, hosts: list[Host]) -> Revert:
        return self._replace_disks(hosts, lambda host: Disk())

    def _roll_back_disks(self, hosts: list[Host]) -> Revert:
        return self._replace_disks(hosts, lambda h: self._rng.choice(self._snapshots[h.index]))

    def _replace_disks(self, hosts: list[Host], select_disk: Callable[[Host], Disk]) -> Revert:
        """Crash `hosts`, and replace as many of their disks as the fault model allows."""
        stale_hosts = self._select_stale_hosts(hosts)
        revert = self._crash_hosts(hosts)
        for host in stale_hosts:
            logger.info("replacing the disk of server %d", host.index)
            host.restore_disk(select_disk(host))
        return revert

    def _select_stale_hosts(self, hosts: list[Host]) -> list[Host]:
        """Return those of `hosts` that may lose data now, and record that they do."""
        self._stale_hosts = [host for host in self._stale_hosts if not self._has_recovered(host)]
        for host in hosts:
            if host not in self._stale_hosts and len(self._stale_hosts) < self._max_stale_count:
                self._stale_hosts.append(host)
        return [host for host in hosts if host in self._stale_hosts]

    def _has_recovered(self, host: Host) -> bool:
        """Return whether `host` has rejoined and stores all evidence that it acknowledged."""
        if host.program is None or not host.program.context.replica.is_ready:
            return False
        subtotals = self._election.ledger.subtotals
        cluster_ids = [item.subtotal.cluster_id for item in subtotals if host.index in item.holders]
        return all(
            has_evidence(host.disk, cluster_id)
            for cluster_id in (*cluster_ids, *host.program.context.state.open_clusters)
            if any(has_evidence(disk, cluster_id) for disk in host.list_disks())
        )

    def _slow_disks(self, hosts: list[Host]) -> Revert:
        for host in hosts:
            host.extra_fsync_s = self._rng.uniform(0, self._rng.choice([0.2, 3]))
        return lambda: _apply_to_each(hosts, lambda host: setattr(host, "extra_fsync_s", 0.0))

    def _skew_clocks(self, hosts: list[Host]) -> Revert:
        for host in hosts:
            is_wrong = host in self._wrong_clock_hosts
            max_error_s = self._rng.choice([30, 200_000]) if is_wrong else MAX_CLOCK_ERROR_S
            host.clock_offset_s = self._rng.uniform(-max_error_s, max_error_s)
        return lambda: _apply_to_each(hosts, lambda host: setattr(host, "clock_offset_s", 0.0))

    def _degrade_network(self, _hosts: list[Host]) -> Revert:
        def set_probabilities(loss: float, duplicate: float, reorder: float) -> None:
            self._world.conditions = replace(
                self._world.conditions,
                loss_probability=loss,
                duplicate_probability=duplicate,
                reorder_probability=reorder,
                max_reorder_delay_s=self._rng.choice([0.1, 1, 10]),
            )

        set_probabilities(*self._rng.choices([0, 0.02, 0.1, 0.3], k=3))
        return lambda: set_probabilities(0, 0, 0)

    def _reset_connections(self, hosts: list[Host]) -> Revert:
        for socket in self._election.sockets:
            if socket.host in hosts:
                socket.close_server_side()
        return lambda: None


def _apply_to_each(items: list, function: Callable) -> None:
    for item in items:
        function(item)
