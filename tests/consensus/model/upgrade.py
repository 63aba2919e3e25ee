"""The model of an upgraded election: single-phase terms first, and then honest leaders."""

from ruvera.election.checkpoint import Checkpoint, QuorumKind
from tests.consensus.model.cluster import Cluster, encode_certificate, encode_view
from tests.consensus.model.log import get_size, get_text


class UpgradedCluster(Cluster):
    """Messages are still lost, delayed and reordered, but each term has one view and one log."""

    def __init__(self, rules, scenario):
        super().__init__(rules, scenario)
        self.view_names = {}  # By term.
        self.leader_logs = {}  # By term.
        self._holders = {}  # By term and log: the servers that stored it in that term.

    def apply_old_election(self, process, term, *voter_names):
        """Elect `process` by the rules of Raft, as release 0.3.0 did."""
        term, rank = int(term), process.log.get_end().rank
        voters = [self.processes[name].clone() for name in voter_names if name in self.processes]
        voters = [process, *(voter for voter in voters if voter.name != process.name)]
        if (
            self.votes
            or len(self.used_names) > self.scenario.server_count
            or len(voters) < self.manifest.disk_majority
            or any(item.safety.term >= term or item.log.get_end().rank > rank for item in voters)
        ):
            return False
        for voter in voters:
            voter.safety.term = term
            self._sync_disk(voter)
            self._store_process(voter)
        self.leader_logs[term] = f"{process.log.text}T{term}/"
        return True

    def apply_old_append(self, process, term, text):
        """Replicate `text`, and commit it once a majority has stored it in its own term."""
        term = int(term)
        if self.votes or process.safety.term > term or not self._extend_leader_log(term, text):
            return False
        process.safety.term = term
        process.merge_log(self.get_log(text))
        self._sync_disk(process)
        holders = self._holders.setdefault((term, text), set())
        holders.add(process.server)
        if len(holders) >= self.manifest.disk_majority and f"/T{term}/" in text:
            checkpoint = Checkpoint(term, get_size(text), text, b"")
            self.certificates[encode_certificate(checkpoint)] = checkpoint
            self._record_commit(term, text)
        return True

    def apply_lead(self, process, term, kind):
        """Vote as the only candidate of `term`, with this process's own base."""
        if int(term) in self.leader_logs or not self.apply_vote(process, term, kind):
            return False
        base = process.safety.get_base(process.log.get_end())
        text = get_text(base.root)
        self.view_names[int(term)] = encode_view(term, QuorumKind[kind], (base.term, text))
        self.leader_logs[int(term)] = f"{text}T{term}/"
        return True

    def apply_view(self, process, view_name):
        return view_name in self.view_names.values() and super().apply_view(process, view_name)

    def apply_append(self, process, text):
        view = process.safety.view
        is_from_leader = view is not None and self._extend_leader_log(view.term, text)
        return is_from_leader and super().apply_append(process, text)

    def _extend_leader_log(self, term, text):
        if term in self.leader_logs and text.startswith(self.leader_logs[term]):
            self.leader_logs[term] = text
        return self.leader_logs.get(term, "").startswith(text)


def create_cluster(rules, scenario):
    return (UpgradedCluster if scenario.fault_model == "upgrade" else Cluster)(rules, scenario)
