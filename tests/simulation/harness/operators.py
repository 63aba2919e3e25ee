"""What the operators and the officer do after a loss of disks, as their guides say."""

import logging

from ruvera.consensus.branches import prove_commit, select_latest_commit
from ruvera.consensus.errors import ForkError
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.election.entries import encode_entry
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import Disk, Host
from tests.support.branch_choice import CHOICE_PREFIX, parse_branches
from tests.support.ledgers import create_resumption

logger = logging.getLogger(__name__)

TICK_INTERVAL_S = 2
# Twice the longest wait of a cold start.
RECOVERY_DELAY_S = 120
CHOICE_DELAY_S = 30


class Operators:
    """They back up each honest disk once it has the election key, and recover only if they must."""

    def __init__(self, election: MaliciousElection, are_trustees_waived: bool = True) -> None:
        self._are_trustees_waived = are_trustees_waived
        self._election, self._world, self._rng = election, election.world, election.rng
        self._hosts = election.list_honest_hosts()
        self._backups: dict[Host, dict[float, Disk]] = {host: {} for host in self._hosts}  # by time
        # Each restored key directory counts against f.
        restored_count = election.manifest.fault_limit - len(election.malicious_servers)
        self._restored_servers = [
            item.index for item in self._rng.sample(self._hosts, restored_count)
        ]
        self._last_complete_s = 0.0  # the last time at which no honest disk was empty
        self._kept_root: bytes | None = None
        self._last_unblocked_s = 0.0  # the last time at which no server asked for a choice
        self._world.expected_exits += (ForkError,)
        self._world.schedule(TICK_INTERVAL_S, self._handle_tick)

    @property
    def has_backups(self) -> bool:
        """Whether each honest server has one."""
        return all(self._backups.values())

    def restore_key_directories(self) -> None:
        """Restart as many servers as f allows with a key directory from before the close."""
        for index in self._restored_servers:
            logger.info("restoring the key directory of server %d", index)
            self._election.fault_names.append("restore_key_directory")
            self._election.crash_server(index)
            self._election.key_stores[index].record = KeyDirectoryRecord()
            self._world.hosts[index].start()

    def lose_disks(self) -> None:
        """Replace any disks with backups or with empty ones, and recover.

        Every quorum keeps one honest disk with the election key.
        """
        election, rng = self._election, self._rng
        election.fault_names.append("lose_disks")
        max_empty_count = election.manifest.quorum - len(election.malicious_servers) - 1
        empty_hosts = rng.sample(self._hosts, rng.randint(0, max_empty_count))
        restore_probability = rng.choice([0.3, 0.7, 1])
        for host in self._hosts:
            has_key = host.program and host.program.context.state.election_key
            election.crash_server(host.index)
            if host in empty_hosts:
                logger.info("wiping the disk of server %d", host.index)
                host.wipe_disk()
            elif rng.random() < restore_probability or not has_key:
                logger.info("restoring the disk of server %d", host.index)
                host.restore_disk(rng.choice(list(self._backups[host].values())))
        self.recover_ledger()

    def restore_backups(self, latest_time_s: float) -> None:
        """Replace each disk with its last backup until `latest_time_s`, and recover."""
        self._election.fault_names.append("restore_backups")
        for host, backups in self._backups.items():
            self._election.crash_server(host.index)
            host.restore_disk(backups[max(time_s for time_s in backups if time_s <= latest_time_s)])
        self.recover_ledger()

    def recover_ledger(self, kept_root: bytes | None = None) -> None:
        """Run `ruvera recover` on every honest server."""
        logger.info("the operators consent to a recovery")
        self._election.fault_names.append("recover_ledger")
        # A named root continues the recovery, which must still keep the honest disks' commits.
        if kept_root is None or not self._election.ledger.is_recovering:
            self._election.ledger.start_recovery()
        self._last_complete_s = self._last_unblocked_s = self._world.now_s
        self._kept_root = kept_root
        for host in self._hosts:
            self._election.crash_server(host.index)
            self._record_consent(host)
        for host in self._hosts:
            host.start()

    def _record_consent(self, host: Host) -> None:
        """A malicious server may never answer whether it has the lost commits."""
        election = self._election
        may_discard_commits = bool(election.malicious_servers or self._kept_root)
        record_recovery_consent(
            host.disk,
            election.manifest,
            may_discard_commits,
            self._are_trustees_waived,
            self._kept_root,
        )

    def _handle_tick(self) -> None:
        self._world.schedule(TICK_INTERVAL_S, self._handle_tick)
        ledger, nodes = self._election.ledger, self._election.list_honest_nodes()
        for host in self._world.hosts:
            if ForkError in map(type, host.exit_errors):
                self._replace_halted_server(host)
        live_hosts = [h for h in self._hosts if h.is_running and h.program.context.replica.is_live]
        for host in live_hosts:
            context = host.program.context
            if context.state.election_key is not None:
                self._backups[host][self._world.now_s] = host.disk.create_snapshot()
            if context.state.unconfirmed_recovery is not None:
                context.replica.submit(encode_entry(create_resumption(context.state)))
        if ledger.is_recovering and live_hosts == self._hosts:
            logger.info("the recovery is finished")
            ledger.finish_recovery(max(nodes, key=lambda node: node.context.state.size))
        self._choose_branch_if_asked()
        # With an empty disk, a cold start needs the votes of the malicious servers.
        if all(node.context.replica._context.safety.has_data for node in nodes):
            self._last_complete_s = self._world.now_s
        elif self._world.now_s - self._last_complete_s > RECOVERY_DELAY_S:
            self.recover_ledger()

    def _choose_branch_if_asked(self) -> None:
        """Keep the trustees' branch unless they are waived, and else the latest honest server's."""
        replicas = {x: x.program.context.replica for x in self._hosts if x.is_running}
        blockers = {host: item.describe_blocker() or "" for host, item in replicas.items()}
        blockers = {host: text for host, text in blockers.items() if text.startswith(CHOICE_PREFIX)}
        if not blockers:
            self._last_unblocked_s = self._world.now_s
        if self._world.now_s - self._last_unblocked_s < CHOICE_DELAY_S:
            return
        commits = [c for item in replicas.values() if (c := prove_commit(item._context.log, 0))]
        latest_root = select_latest_commit(commits).checkpoint.root if commits else None
        branch = max(
            (item for text in blockers.values() for item in parse_branches(text)),
            key=lambda item: (
                item.has_holder("trustee") and not self._are_trustees_waived,
                item.root == latest_root,
                item.size,
            ),
        )
        logger.info("the operators keep %s", branch)
        self._election.fault_names.append("keep_branch")
        for host, text in blockers.items():
            if branch.root == self._kept_root and "lacks the root" in text:
                self._election.crash_server(host.index)
                host.wipe_disk()
        self.recover_ledger(branch.root)

    def _replace_halted_server(self, host: Host) -> None:
        ledger = self._election.ledger
        may_halt = ledger.is_recovering or host.index in ledger.servers_with_dropped_commits
        if host in self._hosts and not may_halt:
            raise ViolationError("P1", f"server {host.index} halted outside a recovery")
        logger.info("server %d has halted, and gets an empty disk", host.index)
        host.exit_errors.clear()
        ledger.servers_with_dropped_commits.discard(host.index)
        host.wipe_disk()
        if host in self._hosts:
            self._record_consent(host)
        host.start()
