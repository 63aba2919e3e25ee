"""The ticks record the outages that happened and no others, and pause the grace for them."""

from copy import deepcopy
from math import inf

import pytest

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.entries import (
    ClusterOpened,
    GraceTicked,
    VotingTicked,
    compute_opening_digest,
    encode_entry,
)
from ruvera.ledger import ticks
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.clock import EXTENSION_WINDOW_S
from ruvera.node.lifecycle.statements import StatementBatch
from ruvera.node.submission import sign_entry
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.simulation.harness.world import START_WALL_TIME_S
from tests.support.ledgers import add_statements, sign_as_servers

TOLERANCE_S = 4


@pytest.fixture(params=[2, ticks.VOTING_TICK_INTERVAL_S])
def resolution_s(request, monkeypatch):
    """With short intervals, the ledger also shows the outages that last only seconds."""
    monkeypatch.setattr(ticks, "VOTING_TICK_INTERVAL_S", request.param)
    monkeypatch.setattr("ruvera.node.lifecycle.clock.VOTING_TICK_INTERVAL_S", request.param)


def convert_ranges(ranges):
    return [[time_s - START_WALL_TIME_S for time_s in item] for item in ranges]


def list_outages(deployment):
    return convert_ranges(deployment.wait_for_leader().state.voting_ticks.list_outages())


def check_outages(deployment, *true_outages, until_s=inf):
    """Require no false gap before `until_s`, and each true outage to within the resolution.

    An outage that is no gap has an uncertain tick, and the certificate says so.
    """
    outages = list_outages(deployment)
    gaps = convert_ranges(deployment.wait_for_leader().state.voting_ticks.list_gaps())
    margin_s = ticks.VOTING_TICK_INTERVAL_S + 2
    for start_s, end_s in (item for item in gaps if item[0] < until_s):
        assert any(a - TOLERANCE_S <= start_s and end_s <= b + TOLERANCE_S for a, b in true_outages)
    for start_s, end_s in true_outages:
        max_start_s, min_end_s = start_s + margin_s, end_s - margin_s
        if max_start_s < min_end_s:
            assert any(a <= max_start_s and min_end_s <= b for a, b in outages)


def get_pause_s(deployment):
    return deployment.wait_for_leader().state.grace_ticks.pause_totals[-1].pause_s


def measure_live_time_s(deployment, duration_s):
    """Run for `duration_s`, and return how much of it a majority was live."""
    live_s = 0
    for _ in range(10 * duration_s):
        deployment.world.run_for(0.1)
        live_count = sum(server.replica.is_live for server in deployment.world.list_programs())
        live_s += 0.1 * (live_count >= deployment.election.manifest.clock_majority)
    return live_s


def deny_downtime(host):
    """Let the server state every tick whose time has passed, without a pause."""
    ticker = host.program.clock._ticker
    state, time = host.program.state, host.program.clock._time

    def get_used_grace_s():
        index = state.voting_ticks.get_interval_index(time.get_time_s())
        ticker._intervals.last_index = index
        ticker._intervals.indexes_by_certainty[True].extend(range(max(index - 31, 0), index + 1))
        return max(time.get_time_s() - state.closes_at_s, 0.0)

    ticker.get_used_grace_s = get_used_grace_s


def drop_statements(deployment, hosts):
    """Drop the statements of `hosts` until the returned function is called."""
    indexes = {host.index for host in hosts}

    def filter_message(sender, _receiver, message):
        return sender not in indexes or not isinstance(message, StatementBatch)

    deployment.world.message_filters.append(filter_message)
    return lambda: deployment.world.message_filters.remove(filter_message)


def recover_hosts(deployment, hosts):
    for host in hosts:
        record_recovery_consent(host.disk, deployment.election.manifest, are_trustees_waived=True)
        host.start()
    deployment.wait_until_ready()
    deployment.resume_voting()
    deployment.world.run_for(10)


@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.usefixtures("resolution_s")
def test_lost_disks_do_not_turn_one_servers_downtime_into_an_outage(disk, has_returned):
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(20)
    _, _, absent_host, *hosts = deployment.list_hosts_from_leader()
    snapshots = [host.disk.create_snapshot() for host in hosts]
    absent_host.pause()
    deployment.run_until_time(60)
    if has_returned:
        absent_host.resume()
    deployment.run_until_time(80)
    for host, snapshot in zip(hosts, snapshots, strict=True):
        host.wipe_disk() if disk == "empty" else host.restore_disk(snapshot)
    deployment.run_until_time(100)
    absent_host.resume()
    for host in hosts:
        host.start()
    deployment.run_until_time(130)
    check_outages(deployment, (80, 102))


@pytest.mark.parametrize(("data_count", "liar_count"), [(1, 0), (2, 0), (2, 1)])
@pytest.mark.usefixtures("resolution_s")
def test_outage_of_a_recovery_with_empty_disks_starts_at_the_failure(data_count, liar_count):
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(100)
    for host in deployment.hosts:
        host.crash() if host.index < data_count else host.wipe_disk()
    deployment.run_until_time(200)

    for host in deployment.hosts[:liar_count]:
        deployment.world.schedule(1, lambda host=host: deny_downtime(host))
    recover_hosts(deployment, deployment.hosts[:4])
    check_outages(deployment, (100, deployment.world.now_s - 10))


@pytest.mark.parametrize(
    ("old_disk_count", "are_keys_restored"), [(1, False), (0, True), (1, True)]
)
@pytest.mark.usefixtures("resolution_s")
def test_outage_starts_at_the_failure_with_one_current_disk(old_disk_count, are_keys_restored):
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(50)
    hosts = deployment.list_hosts_from_leader()
    lost_hosts = hosts[1 + old_disk_count :]
    records = [store.record for store in deployment.key_stores]
    for host in hosts[1 : 1 + old_disk_count]:
        host.crash()
    deployment.run_until_time(100)
    for host in hosts:
        host.wipe_disk() if host in lost_hosts else host.crash()
    for host in lost_hosts if are_keys_restored else ():
        deployment.key_stores[host.index].record = records[host.index]
    recover_hosts(deployment, hosts)
    check_outages(deployment, (100, deployment.world.now_s - 10))


@pytest.mark.usefixtures("resolution_s")
def test_recovery_from_backups_records_the_dropped_time_as_an_outage():
    deployment = LifecycleDeployment(5, open_s=10, close_s=1000)
    deployment.run_until_time(20)
    snapshots = [host.disk.create_snapshot() for host in deployment.hosts]
    deployment.run_until_time(40)
    deployment.world.isolate_servers([0, 1])
    deployment.run_until_time(60)
    deployment.world.heal_partitions()
    deployment.run_until_time(100)
    for host, snapshot in zip(deployment.hosts, snapshots, strict=True):
        host.restore_disk(snapshot)
    recover_hosts(deployment, deployment.hosts)
    check_outages(deployment, (20, deployment.world.now_s - 10))


@pytest.mark.parametrize(("server_count", "running_count"), [(8, 4), (4, 2), (5, 2), (5, 1)])
@pytest.mark.parametrize("clock_offset_s", [-5, 5])
def test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks(
    server_count, running_count, clock_offset_s
):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=60)
    deployment.run_until_time(50)
    for host in deployment.hosts[running_count:]:
        host.crash()
    deployment.run_until_time(125)
    for host in deployment.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index < running_count + 2)
        host.start()
    deployment.wait_until_ready()
    end_s = deployment.world.now_s + 60
    for remaining_s in (50, 30, 10):
        deployment.run_until_time(end_s - remaining_s)
        for server in deployment.world.list_programs():
            assert server.clock.get_remaining_grace_s() == pytest.approx(remaining_s, abs=6)
    deployment.run_until_time(end_s + 7)
    assert all(server.clock.has_grace_expired() for server in deployment.world.list_programs())
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=90)


@pytest.mark.parametrize("restarted_count", [4, 6])
def test_restart_keeps_the_pause_of_an_outage_while_the_clocks_disagree(restarted_count):
    deployment = LifecycleDeployment(8, open_s=20, close_s=60, grace_s=60)
    deployment.run_until_time(50)
    for host in deployment.hosts[4:]:
        host.crash()
    deployment.run_until_time(125)
    for host in deployment.hosts[4:6]:
        host.clock_offset_s = 5
        host.start()
    deployment.wait_until_ready()
    deployment.world.run_for(5)
    for host in deployment.hosts[:restarted_count]:
        host.crash()
        host.start()
    deployment.wait_until_ready()
    end_s = deployment.world.now_s + 55
    for remaining_s in (50, 10):
        deployment.run_until_time(end_s - remaining_s)
        for server in deployment.world.list_programs():
            assert server.clock.get_remaining_grace_s() == pytest.approx(remaining_s, abs=6)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=120)


@pytest.mark.parametrize(
    ("server_count", "running_count", "clock_offset_s"),
    [
        (8, 4, 5),
        (8, 4, -3600),
        (5, 2, -3600),
        (5, 2, 3600),
        (5, 0, 3600),
        (8, 0, 5),
        (5, 0, -3600),
    ],
)
@pytest.mark.usefixtures("resolution_s")
def test_outage_is_recorded_before_the_clocks_agree(server_count, running_count, clock_offset_s):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=60)
    deployment.run_until_time(50)
    for host in deployment.hosts[running_count:]:
        host.crash()
    deployment.run_until_time(125)
    skewed_servers = [running_count, running_count + 1]
    for host in deployment.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index in skewed_servers)
        host.start()
    deployment.wait_until_ready()
    expected_outage = (50, deployment.world.now_s)
    deployment.world.run_for(5)
    check_outages(deployment, expected_outage)
    for _ in range(5):
        deployment.world.isolate_servers(skewed_servers)
        deployment.world.run_for(4)
        deployment.world.heal_partitions()
        deployment.world.run_for(5)
    check_outages(deployment, expected_outage, until_s=expected_outage[1])
    host = deployment.hosts[0 if running_count else 2]
    assert not running_count or host.program.clock.get_remaining_grace_s() > 15


@pytest.mark.parametrize(
    ("server_count", "running_count", "clock_offset_s"), [(8, 0, -3600), (8, 1, -60), (5, 1, -60)]
)
@pytest.mark.usefixtures("resolution_s")
def test_short_outages_before_the_clocks_agree_do_not_evict_the_long_one(
    server_count, running_count, clock_offset_s
):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=60)
    deployment.run_until_time(50)
    for host in deployment.hosts[running_count:]:
        host.crash()
    deployment.run_until_time(125)
    skewed_servers = [running_count, running_count + 1]
    for host in deployment.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index in skewed_servers)
        host.start()
    deployment.wait_until_ready()
    expected_outage = (50, deployment.world.now_s)
    live_s = 0
    for _ in range(5):
        live_s += measure_live_time_s(deployment, 5)
        deployment.world.isolate_servers(skewed_servers)
        deployment.world.run_for(4)
        deployment.world.heal_partitions()
    live_s += measure_live_time_s(deployment, 5)
    for host in deployment.hosts:
        host.clock_offset_s = 0
    live_s += measure_live_time_s(deployment, 10)
    check_outages(deployment, expected_outage, until_s=expected_outage[1])
    for server in deployment.world.list_programs():
        assert server.clock.get_remaining_grace_s() == pytest.approx(60 - live_s, abs=4)
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=120)


@pytest.mark.usefixtures("resolution_s")
def test_second_outage_during_the_wait_for_clocks_is_recorded_separately():
    deployment = LifecycleDeployment(4, open_s=20, close_s=30, grace_s=300)
    deployment.run_until_time(50)
    for host in deployment.hosts:
        host.crash()
    deployment.hosts[2].clock_offset_s = 3
    for host in deployment.hosts[:3]:
        host.start()
    deployment.run_until_time(150)
    deployment.world.isolate_servers([0])
    deployment.run_until_time(160)
    deployment.world.heal_partitions()
    deployment.run_until_time(200)
    check_outages(deployment, (50, 62), (151, 161))
    pauses = deployment.wait_for_leader().state.grace_ticks.list_pauses(30)
    # The leader may be deposed for the second one, which takes a third.
    assert pauses[:2] == [pytest.approx(item, abs=4) for item in ((50, 62), (151, 161))]


def test_restarted_server_does_not_blame_the_leader_for_an_earlier_outage(caplog):
    deployment = LifecycleDeployment(5, open_s=10, close_s=20, grace_s=300)
    for start_s in (30, 130):
        deployment.run_until_time(start_s)
        stall_disks(deployment, deployment.list_hosts_from_leader()[2:], 10)
        deployment.run_until_time(start_s + 50)
        assert "further outages" not in caplog.text
        deployment.list_hosts_from_leader()[0].crash()
        deployment.world.run_for(5)
        for host in deployment.hosts:
            host.start()


@pytest.mark.parametrize("server_count", [6, 8, 9])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_servers_of_a_bare_quorum_that_deny_an_outage_do_not_cancel_its_pause(
    server_count, is_restarted
):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=90)
    manifest = deployment.election.manifest
    deployment.run_until_time(50)
    for host in deployment.hosts[: manifest.fault_limit]:
        deny_downtime(host)
    for host in deployment.hosts[manifest.quorum :]:
        host.crash()
    deployment.world.isolate_servers([manifest.quorum - 1])
    deployment.run_until_time(160)
    deployment.world.heal_partitions()
    if is_restarted:  # A cold start needs the other servers too, whose statements are withheld.
        deployment.world.run_for(5)
        for host in deployment.hosts[manifest.fault_limit :]:
            host.crash()
            host.start()
        drop_statements(deployment, deployment.hosts[manifest.quorum :])
    for remaining_s in (80, 10):
        deployment.run_until_time(250 - remaining_s)
        for host in deployment.hosts[manifest.fault_limit : manifest.quorum]:
            assert host.program.clock.get_remaining_grace_s() >= remaining_s
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=400)


def test_denied_outage_keeps_its_pause_during_the_next_one():
    deployment = LifecycleDeployment(6, open_s=20, close_s=60, grace_s=60)
    deployment.run_until_time(50)
    deny_downtime(deployment.hosts[0])
    for host in deployment.hosts[4:]:
        host.crash()
    for duration_s in (90, 200):
        deployment.world.isolate_servers([3])
        deployment.world.run_for(duration_s)
        deployment.world.heal_partitions()
        deployment.world.run_for(10)
    for host in deployment.hosts[1:4]:
        assert host.program.clock.get_remaining_grace_s() == pytest.approx(40, abs=6)


def test_downtime_of_a_minority_does_not_lengthen_its_grace():
    deployment = LifecycleDeployment(8, open_s=20, close_s=30, grace_s=90)
    deployment.run_until_time(35)
    deployment.world.isolate_servers(
        [host.index for host in deployment.list_hosts_from_leader()[5:]]
    )
    deployment.run_until_time(70)
    deployment.world.heal_partitions()
    deployment.run_until_time(75)
    for server in deployment.world.list_programs():
        assert server.clock.get_remaining_grace_s() == pytest.approx(45, abs=1)


@pytest.mark.parametrize("open_s", [0, 1000])
def test_outage_during_key_generation_adds_no_rejected_tick(open_s, monkeypatch):
    monkeypatch.setattr(
        "ruvera.node.lifecycle.statements.StatementExchange.send_statements", lambda _: None
    )
    deployment = LifecycleDeployment(5, open_s=open_s, close_s=2000)
    deployment.run_until_time(10)
    deployment.world.isolate_servers([0, 1])
    deployment.run_until_time(20)
    deployment.world.heal_partitions()
    deployment.run_until_time(60)
    assert deployment.wait_for_leader().state.phase is Phase.KEY_GENERATION
    assert not deployment.list_entries(VotingTicked | GraceTicked)


@pytest.mark.parametrize(("server_count", "late_count"), [(5, 2), (9, 3)])
@pytest.mark.usefixtures("resolution_s")
def test_late_key_generation_is_an_outage_that_pauses_the_grace(server_count, late_count):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=60)
    for host in deployment.hosts[-late_count:]:
        host.crash()
    deployment.run_until_time(200)
    for host in deployment.hosts:
        host.start()
    deployment.run_until_time(230)
    check_outages(deployment, (20, 203))
    assert deployment.wait_for_leader().clock.get_remaining_grace_s() == pytest.approx(33, abs=3)


@pytest.mark.parametrize(("server_count", "frozen_count"), [(4, 2), (5, 3), (5, 5)])
@pytest.mark.usefixtures("resolution_s")
def test_outage_of_machines_whose_clocks_stop_pauses_the_grace(server_count, frozen_count):
    deployment = LifecycleDeployment(server_count, open_s=20, close_s=60, grace_s=90)
    deployment.run_until_time(50)
    for host in deployment.hosts[:frozen_count]:
        host.pause()
    deployment.run_until_time(200)
    for host in deployment.hosts[:frozen_count]:
        host.runtime._monotonic_origin_s -= 150
        host.resume()
    deployment.run_until_time(230)
    check_outages(deployment, (50, 201))
    assert deployment.wait_for_leader().clock.get_remaining_grace_s() == pytest.approx(61, abs=4)


@pytest.mark.parametrize("clock_offset_s", [-30, 3600])
@pytest.mark.usefixtures("resolution_s")
def test_servers_that_boot_with_wrong_clocks_record_the_true_outage(clock_offset_s):
    deployment = LifecycleDeployment(5, open_s=20, close_s=60, grace_s=300)
    deployment.run_until_time(50)
    _, _, lost_host, *hosts = deployment.list_hosts_from_leader()
    for host in (lost_host, *hosts):
        host.crash()
    deployment.run_until_time(80)
    for host in hosts:
        host.clock_offset_s = clock_offset_s
        host.start()
    deployment.run_until_time(140)
    for host in hosts:
        host.clock_offset_s = 0
    deployment.run_until_time(160)
    check_outages(deployment, (50, 92))
    assert get_pause_s(deployment) == pytest.approx(32, abs=4)


def run_with_submissions(deployment, duration_s):
    """Submit an opening without voters every 0.2 s, so that the ledger writes."""
    context = deployment.hosts[0].program.context
    for _ in range(round(duration_s / 0.2)):
        cluster_id = deployment.rng.randbytes(32)
        digest = compute_opening_digest(context.manifest.digest, cluster_id, (), ())
        attesters = range(context.manifest.fault_limit + 1)
        attestations = sign_as_servers(deployment.election, digest, attesters)
        opening = ClusterOpened(cluster_id, 0, (), (), attestations=attestations)
        payload = encode_entry(sign_entry(context, opening))
        assert context.machine.is_admissible(payload)
        context.replica.submit(payload)
        deployment.world.run_for(0.2)


def stall_disks(deployment, hosts, duration_s):
    end_s = deployment.world.now_s + duration_s
    for _ in range(round(duration_s / 0.2)):
        for host in hosts:
            host.extra_fsync_s = end_s - deployment.world.now_s
        run_with_submissions(deployment, 0.2)
    for host in hosts:
        host.extra_fsync_s = 0.0


@pytest.mark.parametrize("stalled_ranks", [(0, 1), (1, 2), (0, 1, 2, 3, 4)])
@pytest.mark.parametrize("stall_s", [5, 7, 10])
def test_disk_stalls_that_prevent_commits_pause_the_grace(stall_s, stalled_ranks):
    deployment = LifecycleDeployment(5, open_s=10, close_s=20, grace_s=45)
    deployment.run_until_time(21)
    hosts = deployment.list_hosts_from_leader()
    for _ in range(3):
        stall_disks(deployment, [hosts[rank] for rank in stalled_ranks], stall_s)
        run_with_submissions(deployment, 2)
    deployment.world.run_for(10)
    pause_s = get_pause_s(deployment)
    # As after a crash, the first 1.5 s of each stall pass before a server counts as failed.
    assert 3 * (stall_s - 2) <= pause_s <= 3 * (stall_s + 1)


@pytest.mark.parametrize("stalled_rank", [0, 1])
def test_stall_of_a_disk_that_the_quorum_does_not_need_is_no_outage(stalled_rank):
    deployment = LifecycleDeployment(5, open_s=10, close_s=20, grace_s=45)
    deployment.run_until_time(21)
    stall_disks(deployment, [deployment.list_hosts_from_leader()[stalled_rank]], 10)
    deployment.world.run_for(10)
    assert (list_outages(deployment), get_pause_s(deployment)) == ([], 0)


@pytest.mark.parametrize("slow_ranks", [(0, 1), (1, 2), (0, 1, 2, 3, 4)])
@pytest.mark.parametrize("fsync_s", [1.7, 2.5, 3.0])
def test_slow_disks_that_complete_their_writes_are_no_outage(fsync_s, slow_ranks):
    deployment = LifecycleDeployment(5, open_s=10, close_s=20, grace_s=300)
    deployment.run_until_time(21)
    hosts = deployment.list_hosts_from_leader()
    for rank in slow_ranks:
        hosts[rank].extra_fsync_s = fsync_s
    run_with_submissions(deployment, 60)
    deployment.world.run_for(20)
    assert (list_outages(deployment), get_pause_s(deployment)) == ([], 0)


@pytest.mark.parametrize("slow_ranks", [(0, 1), (0, 1, 2, 3, 4)])
def test_disks_that_become_slow_on_an_idle_ledger_do_not_pause_the_grace(slow_ranks):
    deployment = LifecycleDeployment(5, open_s=10, close_s=20, grace_s=300)
    deployment.run_until_time(21)
    hosts = deployment.list_hosts_from_leader()
    for rank in slow_ranks:
        hosts[rank].extra_fsync_s = 2.5
    deployment.world.run_for(80)
    assert get_pause_s(deployment) == 0


def restart_hosts(deployment, hosts, down_s):
    for host in hosts:
        host.crash()
    deployment.world.run_for(down_s)
    for host in hosts:
        host.start()
    deployment.wait_until_ready()


@pytest.mark.parametrize("clock_offset_s", [5, -5, 3600])
def test_restart_during_the_wait_for_clocks_does_not_return_the_used_grace(clock_offset_s):
    deployment = LifecycleDeployment(8, open_s=20, close_s=60, grace_s=120)
    deployment.run_until_time(50)
    for host in deployment.hosts:
        host.crash()
        host.clock_offset_s = clock_offset_s * (host.index in (4, 5))
    restart_hosts(deployment, deployment.hosts[:6], 20)
    deployment.world.run_for(60)
    restart_hosts(deployment, deployment.hosts[:6], 5)
    deployment.world.run_for(10)
    for server in deployment.world.list_programs():
        assert 48 < server.clock.get_remaining_grace_s() < 65


def run_outages_with_two_slow_clocks(clock_offset_s):
    deployment = LifecycleDeployment(5, open_s=20, close_s=60, grace_s=300)
    deployment.run_until_time(50)
    for host in deployment.hosts[2:]:
        host.crash()
        host.clock_offset_s = clock_offset_s
    restart_hosts(deployment, deployment.hosts[1:4], 60)
    deployment.world.run_for(140)
    restart_hosts(deployment, deployment.hosts[:1], 30)
    deployment.world.run_for(10)
    return deployment


@pytest.mark.parametrize("clock_offset_s", [-20, -3600])
def test_restarted_servers_that_trust_their_slow_clocks_do_not_shorten_the_pause(clock_offset_s):
    for host in run_outages_with_two_slow_clocks(clock_offset_s).hosts[:2]:
        assert host.program.clock.get_remaining_grace_s() == pytest.approx(150, abs=6)


@pytest.mark.usefixtures("resolution_s")
def test_restarted_servers_that_trust_their_slow_clocks_do_not_shorten_the_outage():
    check_outages(run_outages_with_two_slow_clocks(-20), (50, 122), until_s=200)


@pytest.mark.parametrize("late_server_count", [0, 3])
@pytest.mark.usefixtures("resolution_s")
def test_recovery_from_backups_covers_every_dropped_outage(late_server_count):
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in deployment.hosts]
    for _ in range(12):
        deployment.world.isolate_servers([0, 1])
        deployment.world.run_for(7)
        deployment.world.heal_partitions()
        deployment.world.run_for(7)
    check_outages(deployment, *((start_s, start_s + 8) for start_s in range(20, 188, 14)))
    for host, backup in zip(deployment.hosts, backups, strict=True):
        host.restore_disk(backup)
    restore_statements = drop_statements(deployment, deployment.hosts[:late_server_count])
    recover_hosts(deployment, deployment.hosts)
    returned_s = deployment.world.now_s - 10
    restore_statements()
    deployment.world.run_for(20)
    check_outages(deployment, (20, returned_s))


@pytest.mark.parametrize("second_offset_s", [0, 7200])
@pytest.mark.usefixtures("resolution_s")
def test_fast_clocks_of_successive_minorities_record_no_future_outage(second_offset_s):
    deployment = LifecycleDeployment(5, close_s=400)
    deployment.run_until_time(20)
    deployment.hosts[4].crash()
    true_outages = []
    for hosts, offset_s in ((deployment.hosts[:2], 7200), (deployment.hosts[2:4], second_offset_s)):
        for host in hosts:
            host.crash()
            host.clock_offset_s = offset_s
        start_s = deployment.world.now_s
        restart_hosts(deployment, hosts, 5)
        true_outages.append((start_s, start_s + 17))
        deployment.world.run_for(130)
        for host in hosts if second_offset_s else ():
            host.clock_offset_s = 0
        deployment.world.run_for(20)
    for host in deployment.hosts:
        host.clock_offset_s = 0
    deployment.world.run_for(20)
    check_outages(deployment, *true_outages)
    deployment.wait_for_phase(Phase.DECRYPTED)


def test_tick_in_the_future_does_not_delay_the_close():
    deployment = LifecycleDeployment(3, close_s=40)
    deployment.run_until_time(20)
    deployment.commit_entries(add_statements(deployment.election, VotingTicked(b"", 240)))
    assert list_outages(deployment) == [[30, 7200]]
    deployment.wait_for_phase(Phase.DECRYPTED)


def restart_with_two_fast_clocks(restarted_count):
    deployment = LifecycleDeployment(5, close_s=400)
    deployment.run_until_time(20)
    deployment.hosts[4].crash()
    for host in deployment.hosts[:2]:
        host.clock_offset_s = 7200
    restart_hosts(deployment, deployment.hosts[:restarted_count], 5)
    deployment.run_until_time(50)
    return deployment


@pytest.mark.parametrize("restarted_count", [2, 4])
@pytest.mark.usefixtures("resolution_s")
def test_servers_that_boot_with_fast_clocks_use_none_of_the_grace(restarted_count):
    deployment = restart_with_two_fast_clocks(restarted_count)
    for server in deployment.world.list_programs():
        assert server.clock.get_remaining_grace_s() == 6
    check_outages(deployment, (20, 37))


@pytest.mark.parametrize("restarted_count", [2, 4])
def test_servers_that_boot_with_fast_clocks_use_the_time_that_has_certainly_passed(restarted_count):
    for server in restart_with_two_fast_clocks(restarted_count).world.list_programs():
        assert server.clock.get_time_until_close_s() == pytest.approx(350, abs=1)
        # Two clocks against two leave the time unknown, and the servers say so.
        assert server.clock.get_uncertainty_s() == pytest.approx(7200, abs=1)


@pytest.mark.usefixtures("resolution_s")
def test_restored_key_directories_do_not_change_the_outage_of_a_recovery():
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in deployment.hosts]
    key_backups = deepcopy(deployment.key_stores[:3])
    deployment.run_until_time(30)
    deployment.world.isolate_servers([0, 1])
    deployment.run_until_time(40)
    deployment.world.heal_partitions()
    deployment.run_until_time(100)
    for host, backup in zip(deployment.hosts, backups, strict=True):
        host.restore_disk(backup)
    deployment.key_stores[:3] = key_backups
    recover_hosts(deployment, deployment.hosts)
    check_outages(deployment, (20, deployment.world.now_s - 10))


@pytest.mark.parametrize("restored_count", [0, 3])
@pytest.mark.usefixtures("resolution_s")
def test_recovery_with_restored_key_directories_covers_six_outages(restored_count):
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in deployment.hosts]
    key_backups = deepcopy(deployment.key_stores[:restored_count])
    for start_s in range(30, 210, 30):
        deployment.run_until_time(start_s)
        deployment.world.isolate_servers([0, 1])
        deployment.run_until_time(start_s + 10)
        deployment.world.heal_partitions()
    deployment.run_until_time(220)
    for host, backup in zip(deployment.hosts, backups, strict=True):
        host.restore_disk(backup)
    deployment.key_stores[:restored_count] = key_backups
    recover_hosts(deployment, deployment.hosts)
    check_outages(deployment, (20, deployment.world.now_s - 10))


def test_statements_that_wait_for_minutes_leave_no_outage():
    deployment = LifecycleDeployment(5, close_s=1000)
    deployment.run_until_time(20)
    restore_statements = drop_statements(deployment, deployment.hosts)
    deployment.run_until_time(200)
    restore_statements()
    deployment.run_until_time(215)
    assert deployment.wait_for_leader().state.voting_ticks.live_ranges == (range(8),)


@pytest.mark.parametrize("start_s", [10, 25])
def test_withheld_statements_do_not_lengthen_the_admission(start_s):
    deployment = LifecycleDeployment(5, close_s=20, grace_s=60)
    deployment.run_until_time(start_s)
    restore_statements = drop_statements(deployment, deployment.hosts)
    for time_s in (79, 81):
        deployment.run_until_time(time_s)
        for server in deployment.world.list_programs():
            assert server.clock.has_grace_expired() == (time_s > 80)
    restore_statements()
    deployment.wait_for_phase(Phase.DECRYPTED, timeout_s=EXTENSION_WINDOW_S / 2)
    assert deployment.wait_for_leader().state.grace_ended_at_s == START_WALL_TIME_S + 80


@pytest.mark.parametrize("server_count", [1, 2, 3, 8])
@pytest.mark.parametrize("grace_s", [0.5, 2, 7, 15])
def test_short_grace_ends_on_time_with_a_bare_quorum(server_count, grace_s):
    deployment = LifecycleDeployment(server_count, close_s=70, grace_s=grace_s)
    deployment.run_until_time(10)
    for host in deployment.list_hosts_from_leader()[deployment.election.manifest.quorum :]:
        host.crash()
    deployment.run_until_time(70 + grace_s + 1.5)
    state = deployment.wait_for_leader().state
    assert state.grace_ended_at_s == START_WALL_TIME_S + 70 + grace_s
    assert state.voting_ticks.live_ranges == (range(3),)


def test_slow_disks_delay_the_end_of_a_long_grace_by_a_few_commits_only():
    deployment = LifecycleDeployment(5, close_s=20, grace_s=120)
    deployment.run_until_time(21)
    for host in deployment.hosts:
        host.extra_fsync_s = 3
    deployment.run_until_time(140 + 40)
    assert deployment.wait_for_leader().state.grace_ended_at_s == START_WALL_TIME_S + 140
