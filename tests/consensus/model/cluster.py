"""The model's state and transitions: honest processes, and everything that they have signed.

All leaders are one adversary, which keeps every vote and signature for ever. A step is its message
to some processes, or a fault. A step that the scenario or the signatures forbid has no effect, so
every list of steps is a valid schedule.
"""

from collections import Counter
from typing import NamedTuple

from ruvera.consensus.messages import Lock, View, Vote
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from tests.consensus.model.log import (
    EMPTY_LOG,
    FIRST_NONCE,
    encode_rejoin,
    get_root,
    get_size,
    get_text,
    parse_log,
)
from tests.consensus.model.process import Disk, Process, copy_object
from tests.consensus.model.scenario import MEMBERS, VOTE_KINDS

NONE = "-"


class ViolationError(Exception):
    """A schedule has broken finality, or has made a server's only process exit."""


class Step(NamedTuple):
    """Calls `Cluster.apply_<action>(process, *arguments)` for each of `process_names`."""

    action: str
    arguments: tuple[str, ...]
    process_names: tuple[str, ...]

    def __str__(self):
        return " ".join((self.action, *self.arguments, "@", *self.process_names))


def parse_step(line):
    (action, *arguments), process_names = (part.split() for part in line.split("@"))
    return Step(action, tuple(arguments), tuple(process_names))


def encode_view(term, kind, base):
    return f"{term}:{kind.name}:{base[0]}:{base[1]}"


def encode_certificate(certificate):
    log = get_text(certificate.next_root)
    return f"{certificate.term}:{certificate.kind.name}:{certificate.size}:{log}"


class Cluster:
    """`rules` is the module `ruvera.consensus.safety`, or a mutant of it.

    The values in its dictionaries are never modified, so that `clone` can be shallow.
    """

    def __init__(self, rules, scenario):
        self.rules, self.scenario, self.manifest = rules, scenario, scenario.build_manifest()
        self.stale_limit = scenario.compute_stale_limit()
        self.malicious_servers = range(scenario.honest_count, scenario.server_count)
        self.first_disk = disk = Disk(0, rules.FIRST_LOCK, True, False, self.get_log(EMPTY_LOG))
        names = [f"{server}.{FIRST_NONCE}" for server in range(scenario.honest_count)]
        self.processes = {name: Process(rules, self.manifest, name, disk) for name in names}
        self.used_names = frozenset(names)
        self.stale_servers = frozenset()
        # By server and term: its disk when it first synced in that term.
        self.backups = {(server, 0): disk for server in range(scenario.honest_count)}
        self.votes = {}  # By term and kind.
        self.signers = {}  # By statement that has no certificate yet.
        self.certificates = {}  # By encoding.
        self.signed_rejoins = frozenset()
        self.committed_log = EMPTY_LOG
        # The log with the close, the servers that stored it, and the last term before Q had.
        self.closed_log, self.closed_servers, self.closed_term = None, frozenset(), None
        self.recorded_logs = {}  # By server: the commit in its key directory.
        self._views = {}

    def clone(self):
        cluster = copy_object(self)
        for name in ("processes", "backups", "votes", "signers", "certificates", "_views"):
            setattr(cluster, name, getattr(self, name).copy())
        return cluster

    def get_log(self, text):
        return parse_log(self.rules, self.scenario.server_count, text)

    def count_honest_signers(self, kind):
        return count_required_signers(self.manifest, kind) - len(self.malicious_servers)

    def count_events(self):
        """Return how much a schedule has exercised."""
        commits = [item for item in self.certificates.values() if item.size]
        kinds = [encode_certificate(item).split(":")[1] for item in commits]
        restart_count = len(self.used_names) - self.scenario.honest_count
        return Counter(f"{kind} commits" for kind in kinds) + Counter(restarts=restart_count)

    def apply_step(self, step):
        """Return the number of processes on which `step` had an effect."""
        handler, count = getattr(self, f"apply_{step.action}"), 0
        for name in step.process_names:
            if name in self.processes:
                process = self.processes[name].clone()
                if handler(process, *step.arguments):
                    self._store_process(process)
                    count += 1
        return count

    def apply_vote(self, process, term, kind, candidate="intact"):
        term, kind = int(term), QuorumKind[kind]
        is_first_start = term == 1 and process.safety.nonce.decode() == FIRST_NONCE
        if kind not in VOTE_KINDS[self.scenario.fault_model] and not is_first_start:
            return False
        vote = process.safety.cast_vote(term, kind, candidate == "intact")
        if vote is None:
            return False
        self._sync_disk(process)
        self.votes[term, kind] = (*self.votes.get((term, kind), ()), vote)
        self._views = {}
        return True

    def apply_rejoin(self, process, previous_nonce):
        if previous_nonce != NONE and f"{process.server}.{previous_nonce}" not in self.used_names:
            return False  # A nonce is unpredictable.
        previous_nonce = previous_nonce.replace(NONE, "").encode()
        if not process.safety.may_rejoin(previous_nonce):
            return False
        self.signed_rejoins |= {encode_rejoin(process.name, previous_nonce)}
        return True

    def apply_view(self, process, view_name):
        return process.safety.accept_view(self.find_view(view_name, process))

    def apply_append(self, process, text):
        log = self.get_log(text)
        if not self._has_signed_rejoins(log) or not process.merge_log(log):
            return False
        if process.is_exclusive and log.is_superseded(process.server, process.safety.nonce):
            raise ViolationError(f"{text} replaces {process.name}, which has no duplicate")
        return True

    def apply_adopt(self, process, certificate_name):
        if certificate_name not in self.certificates:
            return False
        process.adopt_certificate(self.certificates[certificate_name])
        return True

    def apply_offer(self, process, certificate_name):
        """Show a commit's certificate without its entries."""
        if certificate_name not in self.certificates:
            return False
        process.record_offer(get_text(self.certificates[certificate_name].root))
        self._sync_disk(process)
        return True

    def apply_record(self, process):
        """Store the latest commit in the key directory."""
        self._sync_disk(process)
        self.recorded_logs = self.recorded_logs | {process.server: process.committed_log}
        return True

    def apply_catch_up(self, process, certificate_name, text):
        return self.apply_append(process, text) and self.apply_adopt(process, certificate_name)

    def apply_round(self, process, view_name, text, prepared_name, omitted_part=NONE):
        """Send a view, entries and a certificate. Without a signature nothing changes."""
        if prepared_name != NONE and prepared_name not in self.certificates:
            return False
        if omitted_part != "view" and not self.apply_view(process, view_name):
            return False
        if omitted_part != "append" and not self.apply_append(process, text):
            return False
        if omitted_part != "adopt":
            self.apply_adopt(process, prepared_name)
        statement = process.safety.sign_round(
            self.rules.Prefix(get_size(text), get_root(text)),
            self.certificates.get(prepared_name),
            process.log,
        )
        if statement is None:
            return False
        self._sync_disk(process)
        self._add_signature(statement, process.server)
        return True

    def apply_restart(self, process, nonce, disk_name, mode=NONE):
        """Start another process. `mode` may be "duplicate", "consent" or "discard".

        `disk_name` is "synced", "current", "empty", "initialized", the term of a backup, or
        "copy" for the disk of server 0.
        """
        server, fault_model = process.server, self.scenario.fault_model
        name, is_duplicate = f"{server}.{nonce}", mode == "duplicate"
        disk = self._find_disk(process, disk_name)
        is_stale = is_duplicate or disk_name not in ("synced", "current")
        stale_servers = self.stale_servers | {server} if is_stale else self.stale_servers
        if (
            disk is None
            or name in self.used_names
            or len(stale_servers) > self.stale_limit
            or (mode in ("consent", "discard") and not self.scenario.allows_consent)
            or (is_duplicate and fault_model in ("empty", "close"))
            or (disk_name.isdigit() and fault_model == "empty")
        ):
            return False
        if mode in ("consent", "discard"):
            disk = disk._replace(has_recovery_consent=True, may_discard_commits=mode == "discard")
        required_prefix = None
        if server in self.closed_servers:
            required_prefix = self.rules.Prefix(get_size(self.closed_log), self.closed_log)
        successor = Process(self.rules, self.manifest, name, disk, required_prefix)
        text, owner = (
            self.recorded_logs.get(server, EMPTY_LOG),
            0 if disk_name == "copy" else server,
        )
        recorded_commit = self.rules.Prefix(get_size(text), get_root(text))
        successor.safety.detect_rollback(recorded_commit, owner, successor.log)
        successor.synced_disk = disk._replace(has_data=successor.safety.has_data)
        if not is_duplicate:
            del self.processes[process.name]
        successor.is_exclusive = all(item.server != server for item in self.processes.values())
        process.is_exclusive = False
        self.processes[name] = successor
        self.stale_servers, self.used_names = stale_servers, self.used_names | {name}
        return True

    def apply_stop(self, process):
        """End one of a server's duplicate processes."""
        if sum(item.server == process.server for item in self.processes.values()) == 1:
            return False
        del self.processes[process.name]
        return True

    def apply_close(self, process, text):
        """Store in the key directory that the last entry of the log `text` is the close."""
        if self.closed_log not in (None, text) or not process.committed_log.startswith(text):
            return False
        self.closed_log, self.closed_servers = text, self.closed_servers | {process.server}
        if len(self.closed_servers) >= self.count_honest_signers(MEMBERS) and not self.closed_term:
            self.closed_term = max(term for term, _ in self.votes)
        return True

    def find_view(self, view_name, receiver):
        """Return a view, if possible a valid one that has the vote of `receiver`."""
        term, kind, base_term, text = view_name.split(":")
        term, kind = int(term), QuorumKind[kind]
        votes = self.votes.get((term, kind), ())
        key = view_name, receiver.safety.nonce
        if key not in self._views:
            base_log = self.get_log(text)
            views = [
                View(term, kind, base, selection)
                for base in self._list_bases(int(base_term), base_log)
                for selection in self._list_vote_selections(votes, kind, base, receiver)
            ]
            valid_views = (view for view in views if self.rules.is_valid_view(self.manifest, view))
            self._views[key] = next(valid_views, views[0])
        return self._views[key]

    def _list_bases(self, term, log):
        """Return the base with a certificate that names it, or else with forged proofs."""
        root, certificates = get_root(log.text), list(self.certificates.values())
        proofs = [c for c in certificates if c.term == term and root in (c.root, c.next_root)]
        return [Lock(term, log.size, root, c) for c in proofs[:1] or [None, *certificates[:1]]]

    def _list_vote_selections(self, votes, kind, base, receiver):
        """Yield the votes that should count, and then also those with each kind of defect."""
        log = self.get_log(get_text(base.root))
        forged_votes = {}
        for server in self.malicious_servers:
            nonce = log.get_nonce(server, base.size) if kind is MEMBERS else receiver.safety.nonce
            forged_votes[server] = Vote(server, nonce, 0, 0, True)
        # Of a server's votes the last one is selected.
        votes = sorted(votes, key=lambda vote: (vote.nonce == receiver.safety.nonce, vote.has_data))
        low_votes = [vote for vote in votes if vote.rank <= base.rank]
        valid_votes = [
            vote
            for vote in low_votes
            if kind is not MEMBERS or vote.nonce == log.get_nonce(vote.server, base.size)
        ]
        for selection in (valid_votes, low_votes + valid_votes, votes + valid_votes):
            yield tuple(({vote.server: vote for vote in selection} | forged_votes).values())

    def _has_signed_rejoins(self, log):
        return all(entry in self.signed_rejoins for entry in log.entries if "<" in entry)

    def _find_disk(self, process, disk_name):
        if disk_name.isdigit():
            return self.backups.get((process.server, int(disk_name)))
        if disk_name == "copy":
            return next(item for item in self.processes.values() if item.server == 0).synced_disk
        return {
            "initialized": self.first_disk._replace(is_initialized_late=True),
            "synced": process.synced_disk,
            "current": process.get_disk(),
            "empty": self.first_disk._replace(has_data=False),
        }[disk_name]

    def _sync_disk(self, process):
        process.synced_disk = disk = process.get_disk()
        self.backups.setdefault((process.server, disk.term), disk)

    def _store_process(self, process):
        previous = self.processes.get(process.name)
        if previous is None:
            return
        self.processes[process.name] = process
        if process.safety.is_member and not previous.safety.is_member:
            self._sync_disk(process)
            if process.is_exclusive:
                self.stale_servers -= {process.server}
        if process.committed_log != previous.committed_log:
            self._record_commit(process.safety.checkpoint.term, process.committed_log)

    def _add_signature(self, statement, server):
        name = encode_certificate(statement)
        if name in self.certificates:
            return
        self.signers[statement] = signers = self.signers.get(statement, frozenset()) | {server}
        if len(signers) >= self.count_honest_signers(statement.kind):
            del self.signers[statement]
            self.certificates[name], self._views = statement, {}
            if statement.size:
                self._record_commit(statement.term, statement.root)
                self._verify_commit_order(statement)

    def _verify_commit_order(self, commit):
        """Require that a later term's commit is longer, as the read barrier assumes."""
        for other in self.certificates.values() if self.scenario.fault_model != "close" else ():
            earlier, later = sorted((other, commit), key=lambda item: item.term)
            if earlier.term < later.term and 0 < later.size < earlier.size:
                raise ViolationError(f"term {later.term} commits less than term {earlier.term}")

    def _record_commit(self, term, text):
        if self.scenario.fault_model == "close":
            if (
                self.closed_term
                and term > self.closed_term
                and not text.startswith(self.closed_log)
            ):
                raise ViolationError(f"term {term} commits {text}, without {self.closed_log}")
        elif text.startswith(self.committed_log):
            self.committed_log = text
        elif not self.committed_log.startswith(text):
            raise ViolationError(f"both {self.committed_log} and {text} are committed")
