"""One election whose malicious servers, attacks and other faults all follow from a seed."""

import logging
from random import Random

from ruvera.consensus.messages import PreVoteRequest
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.serialization import Record
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.faults import FaultInjector, Revert
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.ledger_monitor import PROMISED_HOLDER_COUNT
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.random_election import LATE_BURST_SIZE, add_mixed_devices
from tests.simulation.harness.world import Host
from tests.support.malicious_server import ALL_ATTACKS, ServerAttack

logger = logging.getLogger(__name__)

# Each server count with its f and its weight. A seed's cost grows with the count.
# Endorsers are used at 10 and at 14 servers.
SIZES = ((5, 1, 60), (6, 1, 8), (8, 1, 5), (9, 2, 15), (10, 1, 8), (14, 2, 3), (17, 4, 1))
# From 10 servers in a region, holders are chosen near the leader and every region has relays.
LARGE_SIZE = (40, 2)
LARGE_SEED_INTERVAL = 100
# These have many variants, so more seeds use them.
FREQUENT_ATTACKS = (ServerAttack.REUSE, ServerAttack.BRANCH, ServerAttack.LIE_TO_DEVICES)
GRACE_S = 30
# Each malicious server may delay as the leader, as a lobby and as a coordinator in turn.
PROGRESS_TIMEOUT_S = 900
MIN_BALLOT_COUNT = 3 * PROMISED_MIN_SET_SIZE
BURST_INTERVAL_S = 60


class DuplicateInjector(FaultInjector):
    """Also starts second processes: of an honest server by mistake, or of the malicious ones."""

    def __init__(self, election: MaliciousElection) -> None:
        super().__init__(election)
        # One honest holder must keep its copy of the evidence.
        honest_holder_count = PROMISED_HOLDER_COUNT - len(election.malicious_servers)
        # A commit's signers and a cold start's voters must share an honest server with its data.
        manifest = election.manifest
        cold_start_quorum = count_required_signers(manifest, QuorumKind.COLD_START)
        shared_count = manifest.quorum + cold_start_quorum - manifest.server_count
        honest_shared_count = shared_count - len(election.malicious_servers)
        self._max_stale_count = min(
            self._max_stale_count, honest_holder_count - 1, honest_shared_count - 1
        )

    def _list_actions(self) -> list:
        actions = [*super()._list_actions(), self._duplicate_process]
        return [*actions, self.fork_ledger] if self._election.malicious_servers else actions

    def fork_ledger(self, _hosts: list[Host] | None = None) -> Revert:
        election = self._election
        if election.malicious_servers & self._world.duplicates.keys():
            return lambda: None
        servers = [host.index for host in election.list_honest_hosts()]
        return election.fork_ledger(set(self._rng.sample(servers, len(servers) // 2)))

    def _duplicate_process(self, hosts: list[Host]) -> Revert:
        host, rng = hosts[0], self._rng
        is_excluded = host.index in {*self._election.malicious_servers, *self._world.duplicates}
        if is_excluded or not host.is_running or not self._select_stale_hosts([host]):
            return lambda: None
        probability = rng.choice([0, 0.3, 0.6])
        others = [item.index for item in self._world.hosts if item is not host]
        peers = {index for index in others if rng.random() < probability}
        # The first process later returns on some links.
        self._world.schedule(rng.uniform(0, 3), peers.update, rng.sample(others, len(others) // 2))
        disk = rng.choice(self._snapshots[host.index])
        return self._election.duplicate_process(host.index, peers, disk)

    def _has_recovered(self, host: Host) -> bool:
        return host.index not in self._world.duplicates and super()._has_recovered(host)


def create_election(seed: int) -> MaliciousElection:
    """Return the election of `seed`."""
    rng = Random(f"attacks/{seed}")
    [(server_count, fault_limit, _)] = rng.choices(SIZES, [size[2] for size in SIZES])
    if (seed + 1) % LARGE_SEED_INTERVAL == 0:
        server_count, fault_limit = LARGE_SIZE
    servers = rng.sample(range(server_count), server_count)
    if rng.random() < 0.5:
        servers.sort(key=lambda index: index != 1)  # Server 1 is usually the first leader.
    [malicious_count] = rng.choices([0, 1, fault_limit], [1, 2, 9])
    probability = rng.choice([0.05, 0.15, 0.3, 0.6])
    attacks = [attack for attack in ALL_ATTACKS if rng.random() < probability]
    attacks += [attack for attack in FREQUENT_ATTACKS if rng.random() < 0.4]
    if rng.random() < 0.3:  # Other attacks would get the server deposed or suspended first.
        attacks = [rng.choice(FREQUENT_ATTACKS)]
    malicious_servers = servers[:malicious_count]
    return MaliciousElection(seed, server_count, malicious_servers, attacks, GRACE_S, fault_limit)


def run_election(election: MaliciousElection) -> None:
    """Vote and close under faults. Those heal before each liveness check; the attacks never end."""
    rng, world = election.rng, election.world
    names = [attack.name.lower() for attack in ALL_ATTACKS if attack in election.attacks]
    logger.info("servers %s are malicious: %s", sorted(election.malicious_servers), names)
    election.fault_names += names if election.malicious_servers else []
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    world.conditions.max_fsync_s = rng.choice([0.002, 0.02, 0.1])
    election.fills_reserve = False
    if rng.random() < 0.5:
        election.start_trustees()
    injector, operators = DuplicateInjector(election), Operators(election)
    if rng.random() < 0.6:  # Otherwise the faults start during key generation.
        # A leader that attacks from its start is usually deposed before the first ballot.
        delayed_attacks = set(election.attacks) if rng.random() < 0.7 else set()
        election.attacks -= delayed_attacks
        election.wait_until(election.fetch_election_key, PROGRESS_TIMEOUT_S, "election key")
        _elect_malicious_leader(election)
        world.schedule(rng.uniform(0, 2), election.attacks.update, delayed_attacks)
    injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3, 20]))
    add_mixed_devices(election, rng.randint(36, 48), rng.choice([0.2, 6]), may_vote_again=True)
    world.run_for(rng.uniform(5, 20))
    injector.heal_faults()
    election.wait_until(election.fetch_election_key, PROGRESS_TIMEOUT_S, "election key")
    _wait_for_answers(election)
    if rng.random() < 0.2:
        _vote_across_recovery(election, operators)

    if rng.random() < 0.5:
        _elect_malicious_leader(election)
    election.schedule_close(5)
    heal_fork = injector.fork_ledger() if rng.random() < 0.15 else None
    if heal_fork or rng.random() < 0.5:
        add_mixed_devices(election, 36 if heal_fork else rng.randint(12, 24), spread_s=4)
    world.run_for(rng.choice([0, GRACE_S]) + rng.uniform(0, 5))
    injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3]))
    world.run_for(rng.uniform(4, 14))
    injector.heal_faults()
    if rng.random() < 0.5:
        operators.restore_key_directories()
    if heal_fork:
        world.run_for(max(election.close_s + 2 * GRACE_S - world.now_s, 0))
        heal_fork()
    finish_election(election, PROGRESS_TIMEOUT_S)
    election.ledger.check_certificates(election.coalition.archive.branches)
    if rng.random() < 0.1 and operators.has_backups:
        # The key directories restore the close. The monitor permits only one total.
        operators.restore_key_directories()
        operators.lose_disks()
        world.run_for(3 * GRACE_S)
        election.wait_until(lambda: election.get_state().counts, PROGRESS_TIMEOUT_S, "result")


def _vote_across_recovery(election: MaliciousElection, operators: Operators) -> None:
    """Lose disks while clusters are open, and require that voting resumes."""
    rng, ledger = election.rng, election.ledger
    election.wait_until(lambda: operators.has_backups, PROGRESS_TIMEOUT_S, "backup")
    add_mixed_devices(election, rng.randint(20, 30), rng.choice([0.2, 6]), may_vote_again=True)
    election.world.run_for(rng.uniform(0, 8))
    operators.lose_disks()
    election.wait_until(lambda: not ledger.is_recovering, PROGRESS_TIMEOUT_S, "recovery")
    _wait_for_answers(election)


def _elect_malicious_leader(election: MaliciousElection) -> None:
    """Pause an honest leader, and briefly drop the pre-votes of the honest candidates."""
    world, leader = election.world, election.find_leader()
    if not election.malicious_servers or leader is None or leader in election.malicious_servers:
        return

    def filter_campaign(sender: int, _receiver: int, message: Record) -> bool:
        return sender in election.malicious_servers or not isinstance(message, PreVoteRequest)

    world.message_filters.append(filter_campaign)
    world.hosts[leader].pause()
    world.run_for(2)
    world.hosts[leader].resume()
    world.message_filters.remove(filter_campaign)


def _wait_for_answers(election: MaliciousElection) -> None:
    """Require MIN_BALLOT_COUNT ballots, and a receipt or a deposit for each connected voter."""
    world = election.world
    devices = [device for device in election.devices if device.row.behavior == "honest"]
    next_burst_s, next_check_s = world.now_s + 5, 0.0

    def is_served() -> bool:
        nonlocal next_burst_s, next_check_s
        if world.now_s < next_check_s or not election.list_honest_nodes():
            return False
        next_check_s = world.now_s + 1
        waiting_voters = {
            device.row.voter_index
            for device in devices
            if not device.has_receipt and device.deposit_s is None
            if device.finish_s is None or device.result is not None
        }
        state = election.get_state()
        if (
            not waiting_voters
            and state.ballot_count + state.deposits.waiting_count >= MIN_BALLOT_COUNT
        ):
            return True
        if world.now_s >= next_burst_s:
            next_burst_s += BURST_INTERVAL_S
            election.add_devices(LATE_BURST_SIZE, spread_s=0.5, vote_again_after_s=5)
        return False

    election.wait_until(is_served, PROGRESS_TIMEOUT_S, "answer for every voter")
