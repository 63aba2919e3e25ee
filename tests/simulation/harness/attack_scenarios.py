"""Elections and steps that several tests with malicious servers share."""

from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.messages import Append, PreVoteRequest
from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.election import entries
from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.node.submission import sign_entry
from ruvera.protocol.roster import derive_cluster
from tests.simulation.harness.final_checks import RESULT_TIMEOUT_S, finish_election
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.support.ledgers import add_signature
from tests.support.malicious_branches import MALFORMED_VERDICT

FIRST_LEADER = 1
FOLLOWER = 0
GRACE_S = 30


def create_election(server, *attacks, server_count=5):
    """Return an election with the malicious `server`. Only FIRST_LEADER campaigns at first."""
    election = MaliciousElection(0, server_count, [server], attacks, GRACE_S)
    world = election.world

    def filter_message(sender, _receiver, message):
        is_campaign = message.__struct_config__.tag == "ledger.pre_vote"
        return not is_campaign or sender == FIRST_LEADER or bool(election.ledger.entries)

    world.message_filters.append(filter_message)
    world.run_until(lambda: election.ledger.entries, 10, poll_interval_s=0.001)
    assert election.find_leader() == FIRST_LEADER
    return election


def start_steady_traffic(election, duration_s):
    """Return the devices of the first 20 s, after which one arrives a second for `duration_s`."""
    election.wait_until_open()
    devices = election.add_devices(40, 20)
    election.world.run_for(20)
    election.add_devices(duration_s, duration_s)
    return devices


class ScriptedElection(MaliciousElection):
    """FIRST_LEADER leads first. The malicious servers follow the protocol until a test acts."""

    def __init__(self, server_count=5, malicious_servers=(FIRST_LEADER,)):
        super().__init__(0, server_count, malicious_servers, (), GRACE_S)

        def filter_campaign(sender, _receiver, message):
            is_campaign = message.__struct_config__.tag == "ledger.pre_vote"
            return not is_campaign or sender == FIRST_LEADER or bool(self.ledger.entries)

        self.world.message_filters.append(filter_campaign)
        self.world.run_until(lambda: self.ledger.entries, 10, poll_interval_s=0.001)
        self.attacker = self.attackers[FIRST_LEADER]
        self.leader, self.context = self.attacker.leader, self.attacker.node.context
        self.peers = [index for index in range(server_count) if index != FIRST_LEADER]
        self.branches = self.coalition.archive.branches

    def withhold_entries(self, *entry_types):
        """Let the production leader ignore `entry_types`. Return their first payloads, by type."""
        leader, payloads = self.context.replica._leader, {}
        enqueue_payload = leader.enqueue_payload

        def filter_payload(sender, payload):
            entry = entries.try_decode_entry(payload)
            if isinstance(entry, entry_types):
                payloads.setdefault(type(entry), payload)
            else:
                enqueue_payload(sender, payload)

        leader.enqueue_payload = filter_payload
        return payloads

    def withhold_subtotal(self, **columns):
        """Return the first cluster's subtotal, which the leader has kept out of the ledger."""
        payloads = self.withhold_entries(entries.SubtotalCommitted)
        self.add_devices(22, region=3, **columns)
        self.world.run_until(lambda: payloads, 60)
        return payloads[entries.SubtotalCommitted]

    def run_steps(self, steps):
        """Run one step of the malicious leader, and return its result."""
        while True:
            try:
                self.world.run_for(next(steps))
            except StopIteration as stop:
                return stop.value

    def run_round(self, proposer, payloads=(), receivers=None):
        proposer.branch.append_payloads(self.manifest, payloads)
        return self.run_steps(self.leader.run_round(proposer, receivers or self.peers))

    def splice_pairs(self, proposer, pairs, receivers=None):
        """Append `pairs` so that followers must fetch them. Return whether a quorum signs."""
        proposer.branch.append_pairs(pairs)
        proposer.sent_size = proposer.branch.size
        proposer.branch.append_pairs([(b"after the splice", MALFORMED_VERDICT)])
        return self.run_steps(self.leader.run_round(proposer, receivers or self.peers))

    def sign_reassignment(self, subtotal):
        cluster_id = entries.decode_entry(subtotal).subtotal.cluster_id
        entry = entries.ClusterReassigned(cluster_id, FIRST_LEADER, 1)
        return entries.encode_entry(sign_entry(self.context, entry))

    def consent_to_recovery(self, operators):
        """Wait until the honest servers would vote in a recovery, and let none of them lead it."""

        def filter_campaign(_sender, _receiver, message):
            return not isinstance(message, PreVoteRequest)

        operators.recover_ledger()
        self.world.message_filters.append(filter_campaign)
        self.world.run_for(COLD_START_DELAY_S + 0.1)
        self.world.message_filters.remove(filter_campaign)

    def finish_voting(self):
        """Let more voters cast, and require one exact result of the devices' own choices."""
        self.leader.hand_back()
        self.add_devices(30, region=2, choice=0, vote_again_after_s=5)
        self.world.run_for(60)
        finish_election(self, RESULT_TIMEOUT_S)
        self.ledger.check_certificates(self.branches)
        assert self.get_state().ballot_count >= 30


def falsify_rounds(election, list_live_servers):
    """Send each follower `list_live_servers(follower)` in every round, or no round for None."""
    attacker, key = election.attacker, election.context.identity.signing_key
    broadcast = attacker.broadcast

    def broadcast_false_round(receivers, message):
        if not isinstance(message, Append):
            broadcast(receivers, message)
            return
        for receiver in receivers:
            if (servers := list_live_servers(receiver)) is not None:
                append = replace(message, live_servers=tuple(servers))
                broadcast([receiver], sign_append(election.manifest, key, append))

    attacker.broadcast = broadcast_false_round
    election.context.replica._leader.has_quorum = lambda: True


def encode_signed_entry(election, entry):
    return entries.encode_entry(add_signature(election.configuration, entry, FIRST_LEADER))


def create_adoption(cluster_id):
    return entries.ClusterReassigned(cluster_id, FIRST_LEADER, 1)


def create_empty_opening(cluster_id):
    return entries.ClusterOpened(cluster_id, FIRST_LEADER, (), ())


def reserve_joins(election, headers):
    """Let FOLLOWER open a cluster of the joins `headers`, but send them no roster."""
    context = election.world.hosts[FOLLOWER].program.context
    voters = tuple(header.voter_index for header in headers)
    cluster_id = derive_cluster(election.manifest, bytes(32), headers).cluster_id
    opening = ClusterOpened(cluster_id, FOLLOWER, voters, ())
    context.replica.submit(encode_entry(add_signature(election.configuration, opening, FOLLOWER)))
    election.world.message_filters.append(
        lambda sender, _, item: sender != FOLLOWER or getattr(item, "cluster_id", b"") != cluster_id
    )
