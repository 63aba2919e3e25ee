"""No combination of what all servers together can decrypt isolates a ballot."""

from itertools import combinations

import pytest

from ruvera.crypto.group import VALUE_GENERATOR
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol import frames
from ruvera.protocol.member import Member
from tests.privacy.adversary import Adversary, solve_ballots
from tests.simulation.harness.election import SimulatedElection
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters


def derive_scripted_sums(voters):
    adversary = Adversary(voters[0].ledger.state, voters[0].ledger.election.identities)
    for voter in voters:
        for frame in voter.traffic:
            if isinstance(frame, frames.Hello):
                join = frame.join
            adversary.record_frame(join, frame)
    return adversary.derive_ballot_sums()


def is_not_release(_sender, _receiver, message):
    return not isinstance(message, ForwardReply) or not isinstance(
        frames.decode_device_frame(message.frame), frames.Release
    )


def run_faulty_election(election):
    """Abort clusters after their release, then crash servers while others vote, and close."""
    world = election.world
    world.message_filters.append(is_not_release)
    election.add_devices(45, spread_s=2)
    world.run_for(75)
    election.wait_until(lambda: not election.get_state().open_clusters, 100, "aborts")
    world.message_filters.remove(is_not_release)
    for _ in range(4):
        election.add_devices(24, spread_s=2)
        election.add_devices(3, spread_s=2, vanish_at=election.rng.random(), return_after_s=9)
        world.run_for(election.rng.uniform(2.5, 4.5))
        host = election.rng.choice(world.hosts)
        election.crash_server(host.index)
        world.run_for(6)
        host.start()
    election.wait_for_devices(election.devices)
    election.schedule_close()
    election.wait_until(lambda: election.ledger.is_closed, 400, "close")


@pytest.mark.parametrize("seed", range(3))
def test_traffic_of_a_faulty_election_isolates_no_ballot(seed):
    with SimulatedElection(seed, server_count=5) as election:
        election.wait_until_open()
        adversary = Adversary(election.get_state(), election.configuration.identities)
        election.frame_observers.append(
            lambda socket, frame: socket.hello and adversary.record_frame(socket.hello.join, frame)
        )
        run_faulty_election(election)
        stored_count = len(election.get_state().subtotal_indexes)
    for entry in election.ledger.subtotals:
        adversary.record_subtotal(entry.subtotal)
    sums, devices = adversary.derive_ballot_sums(), election.devices + election.reserve_devices
    choices = {device.row.voter_index: device.row.choice for device in devices}
    for equation in sums:
        assert len(equation.weights) >= 10
        assert equation.value == VALUE_GENERATOR * sum(choices[voter] for voter in equation.weights)
    assert len(sums) > stored_count > 0, "the adversary assembled no aborted sum"
    assert any(left.weights.keys() & right.weights.keys() for left, right in combinations(sums, 2))
    assert solve_ballots(sums) == {}


@pytest.mark.parametrize(("release_count", "sum_count"), [(7, 0), (8, 1), (12, 1)])
def test_releases_reveal_one_sum_at_the_threshold_and_nothing_else(release_count, sum_count):
    voters = start_voters(create_open_ledger(), range(12))
    cluster = ScriptedCluster(voters)
    cluster.collect_deals()
    cluster.certify_set(cluster.members)
    cluster.broadcast_frame(cluster.certificate, range(1, release_count + 1))
    assert len(derive_scripted_sums(voters)) == sum_count


def test_adversary_reads_a_ballot_if_devices_ignore_their_exposure(monkeypatch):
    monkeypatch.setattr("ruvera.protocol.device.is_exposed_by", lambda *_: False)
    voters = start_voters(create_open_ledger(), range(12))
    for members in (voters, voters[:11]):
        cluster = ScriptedCluster(members)
        cluster.assemble_subtotal()
        cluster.abort_cluster()
    assert solve_ballots(derive_scripted_sums(voters)) == {11: VALUE_GENERATOR}


def test_adversary_reads_a_ballot_if_devices_confirm_two_sets(monkeypatch):
    def confirm_any_set(member, proposal, confirm_set=Member.confirm_set):
        member.seat.confirmed_positions = member.seat.certified_positions = None
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", confirm_any_set)
    voters = start_voters(create_open_ledger(), range(12))
    cluster = ScriptedCluster(voters)
    cluster.assemble_subtotal()
    cluster.certify_set(range(1, 12))
    cluster.collect_releases(range(1, 12))
    assert solve_ballots(derive_scripted_sums(voters)) == {11: VALUE_GENERATOR}
