"""A seeded adversary. It prefers minimal quorums, low bases and withheld commits."""

from random import Random

from ruvera.election.checkpoint import QuorumKind
from tests.consensus.model.cluster import NONE, Cluster, Step, ViolationError, encode_view
from tests.consensus.model.log import EMPTY_LOG, encode_rejoin, get_size, get_text
from tests.consensus.model.scenario import COLD_START, MEMBERS, RECOVERY, VOTE_KINDS

MOVE_COUNT = 50
SCENARIOS = (
    *("cold:3:0", "cold:4:0", "cold:5:1", "cold:6:1", "cold:7:1", "cold:8:1", "cold:9:2"),
    *("members:3:0", "members:6:1", "full:5:1", "consent:4:0", "consent:5:1", "empty:3:0"),
    *("empty:6:1", "close:3:0", "close:6:1"),
    *("cold:25:4", "members:25:4", "cold:200:4", "members:200:4"),
)


class Adversary:
    """Each seed draws its own probabilities, so that some schedules specialize in each attack."""

    def __init__(self, rules, scenario, seed):
        self.cluster = Cluster(rules, scenario)
        self.steps = []
        self.rng = rng = Random(seed)
        self._view_names = []
        self._logs = {}  # By term.
        self._max_term = self._last_id = 0
        self._forgery_rate = rng.choice((0, 0, 0.1, 0.3))
        self._partial_rate = rng.choice((0.05, 0.2, 0.4))
        self._duplicate_rate = rng.choice((0, 0, 0.3, 0.9))
        self._data_loss_rate = rng.choice((0.3, 0.9))
        self._rejoin_rate = rng.choice((0.5, 0.9, 1))
        self._delivery_rate = rng.choice((0, 0.5, 1))
        self._cold_rate = rng.choice((0.1, 0.5, 0.9))
        # Faults strike a whole block of servers, so that large clusters reach their limits too.
        self._block_size = max(1, scenario.server_count // rng.choice((4, 8, 8)))

    def find_violation(self):
        """Run one schedule, and return its ViolationError or None."""
        moves = {
            self._run_election: 4,
            self._run_rounds: 5,
            self._restart_servers: 3,
            self._roll_back_signers: 1.5,
            self._withhold_votes: 2,
            self._replay_votes: 1.5,
            self._deliver_certificate: 1,
            self._sign_rejoin: 0.5,
        }
        if self.cluster.scenario.fault_model == "close":
            moves[self._close_election] = 3
        weights = [weight * self.rng.uniform(0.15, 1) ** 2 for weight in moves.values()]
        try:
            self._start_cluster()
            for move in self.rng.choices(list(moves), weights, k=MOVE_COUNT):
                move()
        except ViolationError as error:
            return error
        return None

    def _send(self, action, arguments, names, limit=None):
        """Apply a step to `names` in order, until it has had an effect on `limit` of them."""
        arguments, affected_names = tuple(map(str, arguments)), []
        try:
            for name in names:
                if len(affected_names) == limit:
                    break
                affected_names.append(name)
                if not self.cluster.apply_step(Step(action, arguments, (name,))):
                    affected_names.pop()
        finally:
            if affected_names:
                self.steps.append(Step(action, arguments, tuple(affected_names)))
        return affected_names

    def _is_drawn(self, probability):
        return self.rng.random() < probability

    def _choose_recent(self, items):
        return items[-1 - int(self.rng.expovariate(0.9)) % len(items)]

    def _allocate_id(self):
        self._last_id += 1
        return self._last_id

    def _order_processes(self):
        processes = list(self.cluster.processes.values())
        self.rng.shuffle(processes)
        strategy = self.rng.randrange(4)
        if strategy < 2:
            processes.sort(key=lambda item: item.safety.lock.rank, reverse=bool(strategy))
        elif strategy == 2:
            processes.sort(key=lambda item: item.server not in self.cluster.stale_servers)
        return [process.name for process in processes]

    def _choose_count(self, required_count):
        if self._is_drawn(self._partial_rate):
            return self.rng.randint(1, len(self.cluster.processes))
        return max(1, required_count)

    def _choose_kind(self):
        kinds = VOTE_KINDS[self.cluster.scenario.fault_model]
        member_count = sum(item.safety.is_member for item in self.cluster.processes.values())
        has_members = member_count >= self.cluster.count_honest_signers(MEMBERS)
        if len(kinds) == 1 or (has_members and not self._is_drawn(self._cold_rate)):
            return MEMBERS
        return self.rng.choice([*kinds[1:], kinds[1]] if self._is_drawn(0.9) else kinds)

    def _start_cluster(self):
        if self.cluster.scenario.fault_model != "members" and self._is_drawn(0.25):
            return  # The moves then attack the first start.
        names, log = list(self.cluster.processes), "/T1/*/"
        view_name = encode_view(1, COLD_START, (0, EMPTY_LOG))
        self._send("vote", (1, COLD_START.name), names)
        self._send("round", (view_name, log, NONE), names)
        self._send("round", (view_name, log, f"1:COLD_START:0:{log}"), names)
        self._send("adopt", (f"1:COLD_START:2:{log}",), names)
        self._max_term, self._view_names, self._logs[1] = 1, [view_name], [log]

    def _collect_votes(self, term, kind, count, processes=()):
        self._max_term = max(self._max_term, term)
        names = [process.name for process in processes] or self._order_processes()
        return self._send("vote", (term, kind.name), names, count)

    def _run_election(self):
        term, kind = (
            max(1, self._max_term + self.rng.choice((1, 1, 1, 2, 0, -1))),
            self._choose_kind(),
        )
        self._collect_votes(term, kind, self._choose_count(self.cluster.count_honest_signers(kind)))
        if self._is_drawn(0.85):
            self._start_view(term, kind)

    def _withhold_votes(self):
        """Collect votes for a later term, restart their voters, and continue an earlier term."""
        if not self._view_names:
            return
        view_name, kind = self._view_names[-1], self._choose_kind()
        term = int(view_name.split(":")[0]) + 1
        if terms := [key for key in self.cluster.votes if key[0] >= term]:
            term, kind = terms[-1]
        voter_names = self._collect_votes(term, kind, self._block_size)
        if self._is_drawn(0.8):
            self._restart_servers(voter_names)
        self._run_rounds(view_name)

    def _replay_votes(self):
        if self.cluster.votes:
            term, kind = self._choose_recent(list(self.cluster.votes))
            voter_count = len({vote.server for vote in self.cluster.votes[term, kind]})
            missing_count = self.cluster.count_honest_signers(kind) - voter_count
            self._collect_votes(term, kind, max(missing_count, self.rng.randrange(2)))
            self._start_view(term, kind)

    def _start_view(self, term, kind):
        bases = {(0, EMPTY_LOG)}
        for item in self.cluster.certificates.values():
            bases |= {(item.term, get_text(item.next_root)), (item.term, get_text(item.root))}
        if self._is_drawn(self._forgery_rate):
            bases.add((term - 1, self._choose_log() + "y/" * self.rng.randrange(4)))
        bases = sorted(bases, key=lambda base: (base[0], get_size(base[1]), base[1]))
        if self._is_drawn(0.25):
            self.rng.shuffle(bases)
        receiver = next(iter(self.cluster.processes.values()))
        for base in bases:
            view_name = encode_view(term, kind, base)
            view = self.cluster.find_view(view_name, receiver)
            is_valid = self.cluster.rules.is_valid_view(self.cluster.manifest, view)
            if (is_valid or self._is_drawn(self._forgery_rate)) and self._run_rounds(view_name):
                self._view_names.append(view_name)
                return

    def _choose_log(self):
        """Return a prefix of any log that has been proposed."""
        logs = [log for logs in self._logs.values() for log in logs]
        log = self.cluster.get_log(self.rng.choice(logs or [EMPTY_LOG]))
        return log.get_prefix(log.size - int(self.rng.expovariate(1)) % (log.size + 1))

    def _build_log(self, view_name):
        term, kind, _, base = view_name.split(":")
        first_entries = f"T{term}/" + f"R{term}/" * (QuorumKind[kind] is RECOVERY)
        logs = self._logs.setdefault(int(term), [])
        if self._is_drawn(self._forgery_rate):
            text = self._choose_log()
            if self._is_drawn(0.5):
                return text
            text += "y/" * (get_size(base) - get_size(text)) + first_entries
        else:
            text = self._choose_recent([base + first_entries, *logs])
            if logs and self._is_drawn(0.25):
                return text
        text += f"x{self._allocate_id()}/"
        log = self.cluster.get_log(text)
        # Of a server's duplicate processes, a random one rejoins.
        processes = [self.cluster.processes[name] for name in self._order_processes()]
        for process in {item.server: item for item in processes}.values():
            previous_nonce = log.get_nonce(process.server, log.size)
            if previous_nonce != process.safety.nonce and self._is_drawn(self._rejoin_rate):
                self._send("rejoin", (previous_nonce.decode() or NONE,), [process.name])
                entry = encode_rejoin(process.name, previous_nonce)
                text += f"{entry}/" * (entry in self.cluster.signed_rejoins)
        if self.cluster.signed_rejoins and self._is_drawn(self._forgery_rate):
            text += self.rng.choice(sorted(self.cluster.signed_rejoins)) + "/"
        return text

    def _choose_prepared(self, term, text):
        certificates = self.cluster.certificates
        if certificates and self._is_drawn(self._forgery_rate / 2):
            return self._choose_recent(list(certificates))
        names = [
            name
            for name, item in certificates.items()
            if item.term == term and item.kind is not None and text.startswith(item.next_root)
        ]
        if not names or self._is_drawn(0.15):
            return NONE
        return max(names, key=lambda name: certificates[name].next_size)

    def _run_rounds(self, view_name=None):
        """Run up to three rounds, and return whether any process has signed."""
        if view_name is None and not self._view_names:
            return False
        view_name = view_name or self._choose_recent(self._view_names)
        term, text, has_signature = int(view_name.split(":")[0]), self._build_log(view_name), False
        names = self._order_processes()
        for round_index in range(self.rng.choice((1, 2, 2, 2, 2, 3))):
            # A certificate that commits nothing keeps the signers ignorant of earlier commits.
            is_first = round_index == 0 and self._is_drawn(0.6)
            arguments = [view_name, text, NONE if is_first else self._choose_prepared(term, text)]
            if self._is_drawn(self._forgery_rate):
                arguments.append(self.rng.choice(("view", "append", "adopt")))
            certificate_count = len(self.cluster.certificates)
            limit = self._choose_count(len(names)) if self._is_drawn(0.7) else len(names)
            signer_names = []
            for name in names:
                signer_names += self._send("round", arguments, [name])
                is_certified = len(self.cluster.certificates) > certificate_count
                if is_certified or len(signer_names) == limit:
                    break
            if not signer_names:
                break
            has_signature = True
            if text not in self._logs[term]:
                self._logs[term].append(text)
            if is_certified and self._is_drawn(self._delivery_rate):
                self._deliver_to_non_members(list(self.cluster.certificates)[-1])
            if self._is_drawn(0.25):
                names = self._order_processes()
            if self._is_drawn(0.15):
                text += f"x{self._allocate_id()}/"
        return has_signature

    def _deliver_to_non_members(self, name):
        text, processes = name.split(":")[-1], self.cluster.processes
        names = [key for key, item in processes.items() if not item.safety.is_member]
        self._send("catch_up", (name, text), [key for key in names if f"/{key}<" in text])

    def _deliver_certificate(self):
        if self.cluster.certificates:
            name = self._choose_recent(list(self.cluster.certificates))
            text = self._choose_log() if self._is_drawn(0.3) else name.split(":")[-1]
            names = self._order_processes()[: self.rng.randint(1, len(self.cluster.processes))]
            if self._view_names and self._is_drawn(0.3):
                self._send("view", (self._choose_recent(self._view_names),), names)
            self._send("append", (text,), names)
            self._send("adopt", (name,), names)

    def _sign_rejoin(self):
        """Have a process sign that it replaces any process of its server, itself included."""
        server, nonce = self.rng.choice(sorted(self.cluster.used_names)).split(".")
        names = [name for name in self.cluster.processes if name.startswith(f"{server}.")]
        self._send("rejoin", (nonce,), names)

    def _restart_servers(self, names=None):
        cluster, rng = self.cluster, self.rng
        if names is None:
            count = len(cluster.processes) if self._is_drawn(0.15) else self._block_size
            names = self._order_processes()[:count]
        nonce = self._allocate_id()
        for name in names:
            if self._is_drawn(0.2) and self._send("stop", (), [name]):
                continue
            mode = "consent" if cluster.scenario.allows_consent and self._is_drawn(0.8) else NONE
            if self._is_drawn(self._data_loss_rate):
                server = cluster.processes[name].server
                terms = [term for owner, term in cluster.backups if owner == server]
                is_empty = cluster.scenario.fault_model == "empty" or self._is_drawn(0.2)
                disk_name = "empty" if is_empty else rng.choice(terms)
                stale_mode = "duplicate" if self._is_drawn(self._duplicate_rate) else mode
                if self._send("restart", (nonce, disk_name, stale_mode), [name]):
                    continue
            self._send("restart", (nonce, rng.choice(("synced", "current")), mode), [name])

    def _roll_back_signers(self):
        """Roll back as many of the highest locks as the scenario allows, and elect the lowest."""
        self._run_rounds(self._view_names[-1] if self._view_names else None)
        processes = sorted(self.cluster.processes.values(), key=lambda item: item.safety.lock.rank)
        names = [process.name for process in reversed(processes)]
        count = min(self.cluster.stale_limit, self.cluster.manifest.quorum)
        arguments = self._allocate_id(), self.rng.choice((0, 1))
        self._send("restart", arguments, names, count)
        processes = sorted(self.cluster.processes.values(), key=lambda item: item.safety.lock.rank)
        term, kind = self._max_term + 1, self._choose_kind()
        self._collect_votes(term, kind, self.cluster.count_honest_signers(kind), processes)
        self._start_view(term, kind)

    def _close_election(self):
        names = [name for name, item in self.cluster.certificates.items() if item.size]
        if names and not self.cluster.closed_term:
            text = self.cluster.closed_log or self.cluster.certificates[names[-1]].root
            self._send("catch_up", (names[-1], text), self._order_processes())
            count = self.cluster.count_honest_signers(MEMBERS)
            self._send("close", (text,), self._order_processes(), count)
