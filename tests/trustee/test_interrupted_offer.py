"""A mirror shows a commit at a cold start, and then stops."""

from ruvera.api.mirror_messages import MirrorUpload
from tests.trustee.support import crash_servers, measure_start_s, start_servers

TOKEN = bytes(32)


def crash_with_a_commit_that_only_the_leader_knows(election):
    """Return the leader's index and its last slice, whose entries the followers have locked."""
    replicas = [node.context.replica for node in election.list_honest_nodes()]
    leader_index = election.find_leader()
    leader = replicas.pop(leader_index)
    election.world.run_until(
        lambda: all(item.committed_size < leader.committed_size for item in replicas), 60, 0.0005
    )
    ledger_slice = leader.mirror_transfer.build_slice(leader.committed_size)
    crash_servers(election)
    return leader_index, ledger_slice


def test_offered_commit_is_adopted_without_the_mirror_if_the_log_has_its_entries(election):
    for node in election.list_honest_nodes():
        node.mirror_service.handle_contact(TOKEN)
    election.world.run_for(1)
    leader_index, ledger_slice = crash_with_a_commit_that_only_the_leader_knows(election)
    start_servers(election, set(range(5)) - {leader_index})
    start_s, checkpoint = election.world.now_s, ledger_slice.commit.checkpoint
    election.world.run_for(0.1)
    for node in election.list_honest_nodes():
        node.mirror_service.handle_upload(MirrorUpload(TOKEN, ledger_slice))
        assert node.context.replica.committed_size < checkpoint.size
    election.wait_until_open(120)
    assert election.world.now_s - start_s < 15
    measure_start_s(election)
    for node in election.list_honest_nodes():
        assert node.context.replica.committed_size > checkpoint.size
        assert not node.context.state.recoveries
