"""The scenarios' attacks at random times, among crashes, old disks, partitions and recoveries."""

from collections import deque

from ruvera.consensus.messages import Append, Submit
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from tests.consensus.delegation.false_replies import FalseReplies
from tests.consensus.delegation.monitor import SERVER_COUNT, MonitoredCluster
from tests.consensus.delegation.round_forgery import CONTENT_FAULTS, FIELD_CHANGES, RoundForger
from tests.consensus.support.faults import FaultInjector, run_fault_phase, use_small_limits
from tests.support.malicious_replica import Attack
from tests.support.replicas import INADMISSIBLE_PREFIX

ATTACK_INTERVAL_S = 0.25
RECOVERY_PROBABILITY = 0.03


class RandomAttacker(FaultInjector):
    """Checks no progress, since its servers may depose every leader."""

    def __init__(self, cluster):
        super().__init__(cluster)
        manifest = cluster.manifest
        cold_start_quorum = count_required_signers(manifest, QuorumKind.COLD_START)
        overlap = manifest.quorum + cold_start_quorum - manifest.server_count
        self.max_stale_count = overlap - manifest.fault_limit - 1
        self._forger = RoundForger(cluster)
        self._honest_rounds = deque(maxlen=200)
        FalseReplies(cluster)
        cluster.world.message_filters.append(self._record_round)

    def inject_fault(self):
        self.cluster.check_confirmations()
        if self.rng.random() < RECOVERY_PROBABILITY:
            # All servers consent, so this recovery drops no commit.
            self.cluster.recover_servers(self.cluster.indexes)
            self.cluster.event_counts["recoveries"] += 1
        else:
            super().inject_fault()
            self.cluster.event_counts["faults"] += 1

    def _record_round(self, sender, _receiver, message):
        attacks = self.cluster.attacks
        is_honest_round = (
            isinstance(message, Append)
            and sender not in attacks
            and message.term % SERVER_COUNT not in attacks
        )
        if is_honest_round:
            self._honest_rounds.append(message)
        return True

    def run_attacks(self):
        """Attack a random honest server, now and after each ATTACK_INTERVAL_S."""
        cluster, rng = self.cluster, self.rng
        cluster.world.schedule(ATTACK_INTERVAL_S, self.run_attacks)
        cluster.check_confirmations()
        servers = [item for item in cluster.list_honest_servers() if item.replica.is_ready]
        if len(servers) < 2:
            return
        server, endorser = rng.sample(servers, 2)
        leader = server.context.term_owner
        server.replica._barrier.add_branch_callback(lambda _: None, is_live=True)
        if self._honest_rounds:
            append, field = rng.choice(self._honest_rounds), rng.choice(list(FIELD_CHANGES))
            self._forger.relay_changed_round(server.index, append, field)
        if leader not in cluster.attacks:
            if cluster.hosts[leader].is_running and rng.random() < 0.1:
                payload = INADMISSIBLE_PREFIX + cluster.create_payload()
                cluster.deliver_message(min(cluster.attacks), leader, Submit(payload))
        elif rng.random() < 0.2:
            self._forger.send_invalid_rounds(
                server.index, endorser.index, rng.choice(CONTENT_FAULTS)
            )
        elif rng.random() < 0.2:
            payload, has_macs = cluster.create_payload(), rng.random() < 0.5
            self._forger.send_valid_round(server.index, endorser.index, payload, has_macs)


@use_small_limits()
def run_random_attacks(seed):
    """With an even `seed`, the first leader is malicious."""
    cluster = MonitoredCluster(seed)
    rng, first_leader = cluster.world.rng, 1
    others = rng.sample([i for i in cluster.indexes if i != first_leader], SERVER_COUNT - 1)
    candidates = others if seed % 2 else [first_leader, *others]
    cluster.attacks = {index: set() for index in candidates[: cluster.manifest.fault_limit]}
    attacker = RandomAttacker(cluster)
    # Faults before the first commit could prevent every round, and with it every attack.
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    for attacks in cluster.attacks.values():
        attacks.update(attack for attack in Attack if rng.random() < 0.2)
    cluster.world.schedule(0.0, attacker.run_attacks)
    run_fault_phase(cluster, attacker)
    cluster.world.run_for(5)
    cluster.event_counts["committed entries"] = len(cluster.committed)
    return cluster
