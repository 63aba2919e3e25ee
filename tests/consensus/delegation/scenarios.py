"""Each scenario tries a fixed list of attacks. Its `seed` changes only delays and roles."""

from functools import partial

from ruvera.consensus.context import MAX_CONTACT_GAP_S
from ruvera.consensus.messages import Append, Submit
from ruvera.consensus.read_barrier import BARRIER_INTERVAL_S, BarrierReply, BarrierRequest
from ruvera.consensus.recent_commits import CommitReport, CommitRequest
from ruvera.consensus.witnesses import WitnessReport, WitnessRequest
from tests.consensus.delegation.false_replies import FalseReplies
from tests.consensus.delegation.monitor import MonitoredCluster
from tests.consensus.delegation.round_forgery import CONTENT_FAULTS, FIELD_CHANGES, RoundForger
from tests.consensus.support.faults import use_small_limits
from tests.support.replicas import INADMISSIBLE_PREFIX

POLL_INTERVAL_S = 0.5
RECOVERY_TIMEOUT_S = 60
CONFIRMATION_TYPES = (
    WitnessRequest,
    WitnessReport,
    BarrierRequest,
    BarrierReply,
    CommitRequest,
    CommitReport,
)


def start_cluster(seed, is_leader_malicious):
    """Return a live cluster with f malicious servers, and its honest followers."""
    cluster = MonitoredCluster(seed)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    followers = cluster.list_followers()
    cluster.world.rng.shuffle(followers)
    candidates = [cluster.find_leader()] * is_leader_malicious + followers
    cluster.attacks = {index: set() for index in candidates[: cluster.manifest.fault_limit]}
    return cluster, [index for index in followers if index not in cluster.attacks]


def run_malicious_leader(seed):
    """The leader and f - 1 endorsers present invalid content as endorsed."""
    cluster, (endorser, *receivers) = start_cluster(seed, is_leader_malicious=True)
    forger = RoundForger(cluster)
    for fault in CONTENT_FAULTS:
        forger.send_invalid_rounds(receivers.pop(), endorser, fault)
    # Valid content is accepted, so the forger's rounds are well-formed.
    for has_macs in (False, True):
        receiver, mac_count = receivers.pop(), cluster.event_counts["rounds with a valid MAC"]
        forger.send_valid_round(receiver, endorser, b"valid", has_macs)
        assert b"valid" in cluster.hosts[receiver].program.accepted
        assert cluster.event_counts["rounds with a valid MAC"] == mac_count + has_macs
    return cluster


def run_malicious_relay(seed):
    """A relay with the keys of f servers changes each field of an honest leader's round."""
    cluster, (receiver, *_) = start_cluster(seed, is_leader_malicious=False)
    rounds = cluster.record_messages(Append)
    cluster.commit_payloads()
    append = next(append for _, _, append in rounds if append.payloads and append.macs)
    forger = RoundForger(cluster)
    for field in FIELD_CHANGES:
        forger.relay_changed_round(receiver, append, field)
    return cluster


@use_small_limits()
def run_malicious_endorsers(seed):
    """f servers submit and endorse inadmissible entries: before, in and after a delegation."""
    cluster, _ = start_cluster(seed, is_leader_malicious=False)
    FalseReplies(cluster)
    leader_index = cluster.find_leader()
    leader = cluster.get_replica(leader_index)
    surge = leader._leader.endorsements._surge

    def submit_inadmissible_entry():
        payload = INADMISSIBLE_PREFIX + cluster.create_payload()
        cluster.deliver_message(min(cluster.attacks), leader_index, Submit(payload))
        cluster.commit_payloads()

    assert not surge.servers
    submit_inadmissible_entry()
    cluster.commit_payloads(30)
    cluster.world.run_until(lambda: surge.is_delegating, 1)
    submit_inadmissible_entry()
    assert surge.servers and not surge.is_delegating
    submit_inadmissible_entry()
    assert not any(item.startswith(INADMISSIBLE_PREFIX) for item in cluster.committed_indexes)
    return cluster


def run_malicious_witnesses(seed):
    """Q - f honest servers return from old disks, and drop a commit in a recovery.

    The f malicious servers consent to it, and also confirm the old branch to the other n - Q.
    """
    cluster, followers = start_cluster(seed, is_leader_malicious=True)
    world, manifest = cluster.world, cluster.manifest
    old_branch = followers[: manifest.server_count - manifest.quorum]
    new_branch = [index for index in cluster.indexes if index not in old_branch]
    reader, results = cluster.get_replica(old_branch[0]), []
    backups = {
        i: (cluster.hosts[i].disk.create_snapshot(), cluster.key_stores[i].record)
        for i in new_branch
    }
    (dropped_payload,) = cluster.commit_payloads()
    cluster.wait_until_converged()
    FalseReplies(cluster)

    def poll_reader(duration_s):
        """Request a confirmation as a gateway does, which a malicious leader keeps live."""
        for _ in range(round(duration_s / POLL_INTERVAL_S)):
            reader._barrier.add_branch_callback(results.append, is_live=True)
            world.run_for(POLL_INTERVAL_S)
            cluster.check_confirmations()

    poll_reader(POLL_INTERVAL_S)
    assert results == [True]
    world.message_filters.append(partial(_filter_between_branches, old_branch))
    for index, (disk, record) in backups.items():
        cluster.hosts[index].restore_disk(disk)
        cluster.key_stores[index].record = record
    cluster.dropped_branch_servers = set(old_branch)
    # The monitor learns the retained entries again from the servers that recover.
    cluster.committed.clear()
    cluster.committed_indexes.clear()
    cluster.recover_servers(new_branch)
    deadline_s = world.now_s + RECOVERY_TIMEOUT_S
    while not all(cluster.get_replica(index).is_ready for index in new_branch):
        assert world.now_s < deadline_s, f"no recovery within {RECOVERY_TIMEOUT_S} s"
        results.clear()
        poll_reader(POLL_INTERVAL_S)
    poll_reader(MAX_CONTACT_GAP_S)
    assert dropped_payload not in cluster.committed_indexes
    assert cluster.hosts[old_branch[0]].program.has_committed(dropped_payload)
    assert results and not any(results), "the reader would issue a receipt from a dropped branch"
    commit_results = []
    reader.confirm_commits(BARRIER_INTERVAL_S, commit_results.append)
    world.run_until(lambda: commit_results, 5)
    assert commit_results == [False], "the reader would deny a commit of the new branch"
    return cluster


def _filter_between_branches(old_branch, sender, receiver, message):
    is_same_branch = (sender in old_branch) == (receiver in old_branch)
    return is_same_branch or isinstance(message, CONFIRMATION_TYPES)


SCENARIOS = (
    run_malicious_leader,
    run_malicious_relay,
    run_malicious_endorsers,
    run_malicious_witnesses,
)
