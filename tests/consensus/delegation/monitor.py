"""Checks that an honest server skips only checks that another honest server has made.

`ReplicaCluster` already requires equal entries and verdicts at each committed index. The other
properties are checked at the first step toward a violation, before any commit or receipt.
"""

from collections import Counter
from enum import StrEnum

from msgspec.structs import replace

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.consensus.messages import Append, RelayRequest
from ruvera.election.checkpoint import is_valid_checkpoint
from tests.support.replicas import ReplicaCluster, Server

# The smallest cluster with witnesses. It has f = 4, and uses endorsers.
SERVER_COUNT = 25


class Violation(StrEnum):
    INADMISSIBLE_ENTRY = "skipped the checks of an inadmissible entry"
    INVALID_CERTIFICATE = "adopted a certificate that does not verify"
    FORGED_ROUND = "accepted a round that its honest leader did not send"
    STALE_CONFIRMATION = "confirmed its branch although a quorum may have consented to a recovery"


class ViolationError(AssertionError):
    def __init__(self, server_index, violation):
        super().__init__(f"honest server {server_index} {violation}")


class MonitoredServer(Server):
    def __init__(self, cluster, runtime, storage):
        super().__init__(cluster, runtime, storage)
        self.context = context = self.replica._context
        self.last_running_s = cluster.world.now_s
        cluster.processes[context.nonce] = self
        adopt_certificate, follow_leader = context.adopt_certificate, self.replica._follow_leader

        def check_certificate(certificate):
            self.require(cluster.is_valid_certificate(certificate), Violation.INVALID_CERTIFICATE)
            adopt_certificate(certificate)

        def check_round(sender, append, content):
            is_authentic = cluster.is_authentic_round(append)
            self.require(is_authentic, Violation.FORGED_ROUND)
            cluster.event_counts["rounds with a valid MAC"] += content.has_valid_mac
            follow_leader(sender, append, content)

        context.adopt_certificate, self.replica._follow_leader = check_certificate, check_round

    def require(self, condition, violation):
        if not condition and self.index not in self.cluster.attacks:
            raise ViolationError(self.index, violation)

    def append(self, payload, known_verdict=None, is_prevalidated=False, get_root=None):
        is_judged = not is_prevalidated or self.is_admissible(payload)
        self.require(is_judged, Violation.INADMISSIBLE_ENTRY)
        return super().append(payload, known_verdict, is_prevalidated, get_root)


class MonitoredCluster(ReplicaCluster):
    """The keys of `attacks` are the malicious servers."""

    def __init__(self, seed):
        super().__init__(SERVER_COUNT, seed)
        self.processes = {}  # by nonce
        self.event_counts = Counter()
        self._sent_rounds = set()
        self._certificate_results = {}
        self.world.boot = lambda runtime, storage: MonitoredServer(self, runtime, storage)
        self.world.message_filters.append(self._record_round)

    def is_valid_certificate(self, certificate):
        results = self._certificate_results
        if certificate not in results:
            results[certificate] = is_valid_checkpoint(self.manifest, certificate)
        return results[certificate]

    def is_authentic_round(self, append):
        is_leader_malicious = append.term % SERVER_COUNT in self.attacks
        return is_leader_malicious or _remove_authenticators(append) in self._sent_rounds

    def check_confirmations(self):
        """Require that no recovery can have dropped a branch that a server considers confirmed.

        This ignores `Replica.is_live`, which a malicious leader controls. `last_running_s` is
        rounded down to the last call, so the caller must crash servers only just after one.
        """
        for host in self.hosts:
            if host.program is not None:
                host.program.last_running_s = self.world.now_s
        for server in self.list_honest_servers():
            if server.replica._barrier.is_branch_confirmed:
                self.event_counts["confirmations"] += 1
                may_recover = self._count_possible_consents(server) >= self.manifest.quorum
                server.require(not may_recover, Violation.STALE_CONFIRMATION)

    def _count_possible_consents(self, server):
        """Count the malicious servers, and those whose committed process ended too long ago."""
        log, oldest_s = server.context.log, self.world.now_s - MAX_CONTACT_GAP_S
        processes = [self.processes.get(log.get_nonce(i, log.committed_size)) for i in self.indexes]
        return sum(
            index in self.attacks or process is None or process.last_running_s < oldest_s
            for index, process in enumerate(processes)
        )

    def _record_round(self, sender, _receiver, message):
        append = message.message if isinstance(message, RelayRequest) else message
        if isinstance(append, Append) and sender == append.term % SERVER_COUNT:
            self._sent_rounds.add(_remove_authenticators(append))
        return True


def _remove_authenticators(append):
    return replace(append, signature=b"", macs=b"")
