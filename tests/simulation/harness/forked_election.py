"""Rollbacks that fork the ledger, and operators who follow docs/operator-guide.md#rollback."""

from copy import copy

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.entries import Recovered, encode_entry
from tests.simulation.harness.fork_monitor import (
    Consent,
    check_recovery,
    list_entries,
    read_commits,
    read_copy,
)
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.violations import ViolationError
from tests.support.branch_choice import CHOICE_PREFIX, parse_branches
from tests.support.ledgers import create_resumption

BALLOT_COUNT = 20
GRACE_S = 10
# Over the longest wait of a recovery whose holders all run.
RECOVERY_TIMEOUT_S = 40
TERM_STEP = 50


class ForkedElection(MaliciousElection):
    """Its honest servers have `mirrors`, and `trustees` after `start_trustees`."""

    def __init__(self, seed=0, server_count=5, mirror_count=1):
        super().__init__(seed, server_count, [], [], GRACE_S)
        self.mirrors = [
            self._exit_stack.enter_context(SimulatedMirror(self.world, self.manifest))
            for _ in range(mirror_count)
        ]

    def list_replicas(self):
        return [node.context.replica for node in self.list_honest_nodes()]

    def cast_ballots(self):
        """Count BALLOT_COUNT more ballots in a peer cluster."""
        expected_count = self.get_state().ballot_count + BALLOT_COUNT
        devices = self.add_devices(BALLOT_COUNT, rtt_ms=70)
        self.wait_until(lambda: all(item.has_receipt for item in devices), 60, "receipts")
        self.world.run_for(5)
        if self.get_state().ballot_count != expected_count:
            raise ViolationError("fork", f"expected {expected_count} ballots")

    def advance_term(self, min_term=0):
        """Elect a leader in a term that is far after `min_term` and the present one."""
        context = self.world.hosts[self.find_leader()].program.context.replica._context
        term = max(context.term, min_term) + TERM_STEP
        context.enter_term(term)
        self.wait_until(
            lambda: all(r.is_live and r.checkpoint.term >= term for r in self.list_replicas()),
            60,
            "later term",
        )
        self.world.run_for(2)

    def create_snapshots(self):
        """Return each server's data directory and key directory."""
        items = zip(self.world.hosts, self.key_stores, strict=True)
        return [(host.disk.create_snapshot(), s.record, copy(s.segments)) for host, s in items]

    def stop_servers(self):
        for host in self.world.hosts:
            self.crash_server(host.index)

    def empty_directories(self, indexes=None):
        self.stop_servers()
        for host in self.world.hosts:
            if indexes is None or host.index in indexes:
                host.wipe_disk()

    def roll_back(self, snapshots):
        """Start all servers on `snapshots`, which no server can detect."""
        self.stop_servers()
        for host, store in zip(self.world.hosts, self.key_stores, strict=True):
            disk, store.record, segments = snapshots[host.index]
            store.segments = copy(segments)
            host.restore_disk(disk)
        self.ledger.start_recovery()
        for host in self.world.hosts:
            host.start()
        self._wait_until_live(120)

    def try_recovery(self, consent=Consent(), servers_without_consent=()):  # noqa: B008
        """Restart the servers with `consent`. Return whether they recover, and then check that."""
        self.stop_servers()
        self.ledger.start_recovery()
        for host in self.world.hosts:
            if host.index not in servers_without_consent:
                record_recovery_consent(
                    host.disk,
                    self.manifest,
                    consent.may_discard_commits,
                    consent.are_trustees_waived,
                    consent.kept_root,
                )
            host.start()
        self.world.run_for(1)
        copies = [read_copy("server", item._context.log) for item in self.list_replicas()]
        for kind, holders in (("mirror", self.mirrors), ("trustee", self.trustees)):
            logs = (item.mirror.ledger.log for item in holders if item.host.runtime)
            copies += [read_copy(kind, log) for log in logs]
        end_s = self.world.now_s + RECOVERY_TIMEOUT_S
        self.world.run_until(lambda: self._find_ready_replica() or self.world.now_s > end_s, 60)
        if (replica := self._find_ready_replica()) is None:
            return False
        pairs = read_commits(replica._context.log)
        check_recovery(pairs[: list_entries(pairs, Recovered)[-1].index], copies, consent)
        self._wait_until_live(60)
        return True

    def list_branches(self, server=0):
        """Return the branches in the status of `server`, which must ask for a choice."""
        blocker = self.world.hosts[server].program.context.replica.describe_blocker()
        if not blocker.startswith(CHOICE_PREFIX):
            raise ViolationError("fork", f"the recovery waits without a choice: {blocker}")
        return parse_branches(blocker)

    def keep_branch(self, branch, branches):
        """Do what the blocker says to keep `branch` of `branches`, and return `try_recovery`."""
        servers = enumerate(self.manifest.servers)
        self.empty_directories([i for i, x in servers if f"server {x.name}" not in branch.holders])
        are_trustees_waived = not self.trustees or any(
            item.has_holder("trustee") for item in branches if item != branch
        )
        return self.try_recovery(Consent(branch.root, True, are_trustees_waived))

    def resume_voting(self):
        node = self.list_honest_nodes()[0]
        node.context.replica.submit(encode_entry(create_resumption(node.context.state)))
        self.world.run_for(2)

    def _find_ready_replica(self):
        return next((item for item in self.list_replicas() if item.is_ready), None)

    def _wait_until_live(self, timeout_s):
        def is_live():
            return all(host.is_running for host in self.world.hosts) and all(
                item.is_live and self.get_state().election_key for item in self.list_replicas()
            )

        self.wait_until(is_live, timeout_s, "live ledger")
        self.world.run_for(2)
        nodes = self.list_honest_nodes()
        self.ledger.finish_recovery(max(nodes, key=lambda node: node.context.state.size))
