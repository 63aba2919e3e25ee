"""The ledger records the outages that happened, and no others."""

from copy import deepcopy

import pytest

from ruvera.consensus.recovery import record_recovery_consent
from ruvera.election.entries import ClusterOpened, DowntimeReported, encode_entry
from ruvera.ledger.outages import RETAINED_REPORT_COUNT, Outage
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.witnesses import find_downtime_start_s
from ruvera.node.submission import sign_entry
from tests.node.ceremony import Ceremony
from tests.simulation.world import START_WALL_TIME_S


def list_outages(ceremony):
    outages = ceremony.wait_for_leader().state.outages
    return [[time_s - START_WALL_TIME_S for time_s in outage] for outage in outages]


def recover_hosts(ceremony, hosts):
    for host in hosts:
        record_recovery_consent(host.disk, ceremony.election.manifest)
        host.start()
    ceremony.wait_until_ready()
    ceremony.resume_voting()
    ceremony.world.run_for(10)


@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_lost_disks_do_not_turn_one_servers_downtime_into_an_outage(disk, has_returned):
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(20)
    _, _, absent_host, *hosts = ceremony.list_hosts_from_leader()
    snapshots = [host.disk.create_snapshot() for host in hosts]
    absent_host.pause()
    ceremony.run_until_time(60)
    if has_returned:
        absent_host.resume()
    ceremony.run_until_time(80)
    for host, snapshot in zip(hosts, snapshots, strict=True):
        host.wipe_disk() if disk == "empty" else host.restore_disk(snapshot)
    ceremony.run_until_time(100)
    absent_host.resume()
    for host in hosts:
        host.start()
    ceremony.run_until_time(130)
    assert list_outages(ceremony) == [pytest.approx([80, 102], abs=4)]


@pytest.mark.parametrize(("data_count", "liar_count"), [(1, 0), (2, 0), (2, 1)])
def test_outage_of_a_recovery_with_empty_disks_starts_at_the_failure(data_count, liar_count):
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(100)
    for host in ceremony.hosts:
        host.crash() if host.index < data_count else host.wipe_disk()
    ceremony.run_until_time(200)

    def deny_downtime():
        for host in ceremony.hosts[:liar_count]:
            host.program.clock._downtime.get_recent_downtime = lambda: None

    ceremony.world.schedule(1, deny_downtime)
    recover_hosts(ceremony, ceremony.hosts[:4])
    assert list_outages(ceremony) == [pytest.approx([100, ceremony.world.now_s - 10], abs=4)]


@pytest.mark.parametrize(
    ("old_disk_count", "are_keys_restored"),
    [
        (1, False),
        (0, True),
        pytest.param(
            1,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K98: the only witness may be lying"
            ),
        ),
    ],
)
def test_outage_starts_at_the_failure_with_one_current_disk(old_disk_count, are_keys_restored):
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(50)
    hosts = ceremony.list_hosts_from_leader()
    lost_hosts = hosts[1 + old_disk_count :]
    records = [store.record for store in ceremony.closing_stores]
    for host in hosts[1 : 1 + old_disk_count]:
        host.crash()
    ceremony.run_until_time(100)
    for host in hosts:
        host.wipe_disk() if host in lost_hosts else host.crash()
    for host in lost_hosts if are_keys_restored else ():
        ceremony.closing_stores[host.index].record = records[host.index]
    recover_hosts(ceremony, hosts)
    assert list_outages(ceremony)[0][0] == pytest.approx(100, abs=4)


def test_recovery_from_backups_records_the_dropped_outage_and_no_time_between_outages():
    ceremony = Ceremony(5, open_s=10, close_s=1000)
    ceremony.run_until_time(20)
    snapshots = [host.disk.create_snapshot() for host in ceremony.hosts]
    ceremony.run_until_time(40)
    ceremony.world.isolate_servers([0, 1])
    ceremony.run_until_time(60)
    ceremony.world.heal_partitions()
    ceremony.run_until_time(100)
    for host, snapshot in zip(ceremony.hosts, snapshots, strict=True):
        host.restore_disk(snapshot)
    recover_hosts(ceremony, ceremony.hosts)
    expected_outages = [[40, 60], [100, ceremony.world.now_s - 10]]
    assert list_outages(ceremony) == [pytest.approx(item, abs=4) for item in expected_outages]


@pytest.mark.parametrize(("server_count", "running_count"), [(8, 4), (4, 2), (5, 2), (5, 1)])
@pytest.mark.parametrize("clock_offset_s", [-5, 5])
def test_grace_stays_paused_while_restarted_servers_wait_for_their_clocks(
    server_count, running_count, clock_offset_s
):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=60)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[running_count:]:
        host.crash()
    ceremony.run_until_time(125)
    for host in ceremony.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index < running_count + 2)
        host.start()
    ceremony.wait_until_ready()
    end_s = ceremony.world.now_s + 60
    for remaining_s in (50, 30, 10):
        ceremony.run_until_time(end_s - remaining_s)
        for server in ceremony.world.list_programs():
            assert server.clock.get_remaining_grace_s() == pytest.approx(remaining_s, abs=6)
    ceremony.run_until_time(end_s + 7)
    assert all(server.clock.has_grace_expired() for server in ceremony.world.list_programs())
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=90)


@pytest.mark.parametrize("restarted_count", [4, 6])
def test_restart_keeps_the_pause_of_an_outage_that_lacks_reports(restarted_count):
    ceremony = Ceremony(8, open_s=20, close_s=60, grace_s=60)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[4:]:
        host.crash()
    ceremony.run_until_time(125)
    for host in ceremony.hosts[4:6]:
        host.clock_offset_s = 5
        host.start()
    ceremony.wait_until_ready()
    ceremony.world.run_for(5)
    for host in ceremony.hosts[:restarted_count]:
        host.crash()
        host.start()
    ceremony.wait_until_ready()
    end_s = ceremony.world.now_s + 55
    for remaining_s in (50, 10):
        ceremony.run_until_time(end_s - remaining_s)
        for server in ceremony.world.list_programs():
            assert server.clock.get_remaining_grace_s() == pytest.approx(remaining_s, abs=6)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=120)


@pytest.mark.parametrize(
    ("server_count", "running_count", "clock_offset_s"),
    [
        (8, 4, 5),
        (8, 4, -3600),
        (5, 2, -3600),
        (5, 2, 3600),
        (5, 0, 3600),
        (8, 0, 5),
        pytest.param(
            5,
            0,
            -3600,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="K192: no server can tell which two clocks are wrong",
            ),
        ),
    ],
)
def test_outage_is_recorded_before_the_clocks_agree(server_count, running_count, clock_offset_s):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=60)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[running_count:]:
        host.crash()
    ceremony.run_until_time(125)
    skewed_servers = [running_count, running_count + 1]
    for host in ceremony.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index in skewed_servers)
        host.start()
    ceremony.wait_until_ready()
    expected_outage = pytest.approx([50, ceremony.world.now_s], abs=4)
    ceremony.world.run_for(5)
    assert list_outages(ceremony) == [expected_outage]
    for _ in range(RETAINED_REPORT_COUNT + 1):
        ceremony.world.isolate_servers(skewed_servers)
        ceremony.world.run_for(4)
        ceremony.world.heal_partitions()
        ceremony.world.run_for(5)
    assert list_outages(ceremony)[0] == expected_outage
    host = ceremony.hosts[0 if running_count else 2]
    assert not running_count or host.program.clock.get_remaining_grace_s() > 15


@pytest.mark.parametrize(
    ("server_count", "running_count", "clock_offset_s"), [(8, 0, -3600), (8, 1, -60), (5, 1, -60)]
)
def test_short_outages_before_the_clocks_agree_do_not_evict_the_long_one(
    server_count, running_count, clock_offset_s
):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=60)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[running_count:]:
        host.crash()
    ceremony.run_until_time(125)
    skewed_servers = [running_count, running_count + 1]
    for host in ceremony.hosts[running_count : server_count - server_count // 4]:
        host.clock_offset_s = clock_offset_s * (host.index in skewed_servers)
        host.start()
    ceremony.wait_until_ready()
    expected_outage = pytest.approx([50, ceremony.world.now_s], abs=4)
    for _ in range(RETAINED_REPORT_COUNT + 1):
        ceremony.world.run_for(5)
        ceremony.world.isolate_servers(skewed_servers)
        ceremony.world.run_for(4)
        ceremony.world.heal_partitions()
    ceremony.world.run_for(5)
    for host in ceremony.hosts:
        host.clock_offset_s = 0
    ceremony.world.run_for(10)
    assert list_outages(ceremony)[0] == expected_outage
    for server in ceremony.world.list_programs():
        assert server.clock.get_remaining_grace_s() == pytest.approx(16, abs=4)
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=120)


def test_second_outage_during_the_wait_for_clocks_is_recorded_separately():
    ceremony = Ceremony(4, open_s=20, close_s=30, grace_s=300)
    ceremony.run_until_time(50)
    for host in ceremony.hosts:
        host.crash()
    ceremony.hosts[2].clock_offset_s = 3
    for host in ceremony.hosts[:3]:
        host.start()
    ceremony.run_until_time(150)
    ceremony.world.isolate_servers([0])
    ceremony.run_until_time(160)
    ceremony.world.heal_partitions()
    ceremony.run_until_time(200)
    assert list_outages(ceremony) == [pytest.approx(item, abs=4) for item in ([50, 62], [151, 161])]


def test_restarted_server_does_not_blame_the_leader_for_an_earlier_outage(caplog):
    ceremony = Ceremony(5, open_s=10, close_s=20, grace_s=300)
    for start_s in (30, 130):
        ceremony.run_until_time(start_s)
        stall_disks(ceremony, ceremony.list_hosts_from_leader()[2:], 10)
        ceremony.run_until_time(start_s + 50)
        assert "further outages" not in caplog.text
        ceremony.list_hosts_from_leader()[0].crash()
        ceremony.world.run_for(5)
        for host in ceremony.hosts:
            host.start()


@pytest.mark.parametrize("server_count", [6, 8, 9])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_servers_of_a_bare_quorum_that_deny_an_outage_do_not_cancel_its_pause(
    server_count, is_restarted
):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=90)
    manifest = ceremony.election.manifest
    ceremony.run_until_time(50)
    for host in ceremony.hosts[: manifest.fault_limit]:
        host.program.clock._downtime.get_recent_downtime = lambda: None
    for host in ceremony.hosts[manifest.quorum :]:
        host.crash()
    ceremony.world.isolate_servers([manifest.quorum - 1])
    ceremony.run_until_time(160)
    ceremony.world.heal_partitions()
    if is_restarted:  # A cold start needs the other servers too, whose reports are withheld.
        ceremony.world.run_for(5)
        for host in ceremony.hosts[manifest.fault_limit :]:
            host.crash()
            host.start()
        for host in ceremony.hosts[manifest.quorum :]:
            host.program.clock._downtime._submitter.submit_if_due = lambda _: None
    for remaining_s in (80, 10):
        ceremony.run_until_time(250 - remaining_s)
        for host in ceremony.hosts[manifest.fault_limit : manifest.quorum]:
            assert host.program.clock.get_remaining_grace_s() >= remaining_s
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=400)


def test_unrecorded_outage_does_not_expire_during_the_next_one():
    ceremony = Ceremony(6, open_s=20, close_s=60, grace_s=60)
    ceremony.run_until_time(50)
    ceremony.hosts[0].program.clock._downtime.get_recent_downtime = lambda: None
    for host in ceremony.hosts[4:]:
        host.crash()
    for duration_s in (90, 200):
        ceremony.world.isolate_servers([3])
        ceremony.world.run_for(duration_s)
        ceremony.world.heal_partitions()
        ceremony.world.run_for(10)
    for host in ceremony.hosts[1:4]:
        assert host.program.clock.get_remaining_grace_s() == pytest.approx(40, abs=6)


def test_downtime_of_a_minority_does_not_lengthen_its_grace():
    ceremony = Ceremony(8, open_s=20, close_s=30, grace_s=90)
    ceremony.run_until_time(35)
    ceremony.world.isolate_servers([host.index for host in ceremony.list_hosts_from_leader()[5:]])
    ceremony.run_until_time(70)
    ceremony.world.heal_partitions()
    ceremony.run_until_time(75)
    for server in ceremony.world.list_programs():
        assert server.clock.get_remaining_grace_s() == pytest.approx(45, abs=1)


def test_witnesses_hide_no_earlier_outage_that_lacks_this_servers_report():
    witnesses = 3 * [[Outage(100, 200), Outage(240, 260)]]
    assert find_downtime_start_s(Outage(99, 250), witnesses, [], 1) == 100
    assert find_downtime_start_s(Outage(99, 250), witnesses, [Outage(100, 200)], 1) == 240


@pytest.mark.parametrize("open_s", [0, 1000])
def test_outage_during_key_generation_adds_no_rejected_report(open_s, monkeypatch):
    monkeypatch.setattr(
        "ruvera.node.lifecycle.statements.StatementExchange.send_statements", lambda _: None
    )
    ceremony = Ceremony(5, open_s=open_s, close_s=2000)
    ceremony.run_until_time(10)
    ceremony.world.isolate_servers([0, 1])
    ceremony.run_until_time(20)
    ceremony.world.heal_partitions()
    ceremony.run_until_time(60)
    assert ceremony.wait_for_leader().state.phase is Phase.KEY_GENERATION
    assert not ceremony.list_entries(DowntimeReported)


@pytest.mark.parametrize(("server_count", "late_count"), [(5, 2), (9, 3)])
def test_late_key_generation_is_an_outage_that_pauses_the_grace(server_count, late_count):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=60)
    for host in ceremony.hosts[-late_count:]:
        host.crash()
    ceremony.run_until_time(200)
    for host in ceremony.hosts:
        host.start()
    ceremony.run_until_time(230)
    assert list_outages(ceremony) == [pytest.approx([20, 203], abs=3)]
    assert ceremony.wait_for_leader().clock.get_remaining_grace_s() == pytest.approx(33, abs=3)


@pytest.mark.parametrize(
    ("server_count", "frozen_count"),
    [
        (4, 2),
        (5, 3),
        pytest.param(
            5,
            5,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K90: it equals a step of all clocks"
            ),
        ),
    ],
)
def test_outage_of_machines_whose_clocks_stop_pauses_the_grace(server_count, frozen_count):
    ceremony = Ceremony(server_count, open_s=20, close_s=60, grace_s=90)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[:frozen_count]:
        host.pause()
    ceremony.run_until_time(200)
    for host in ceremony.hosts[:frozen_count]:
        host.runtime._monotonic_origin_s -= 150
        host.resume()
    ceremony.run_until_time(230)
    assert list_outages(ceremony) == [pytest.approx([50, 201], abs=4)]
    assert ceremony.wait_for_leader().clock.get_remaining_grace_s() == pytest.approx(61, abs=4)


@pytest.mark.parametrize("clock_offset_s", [-30, 3600])
def test_servers_that_boot_with_wrong_clocks_report_the_true_downtime(clock_offset_s):
    ceremony = Ceremony(5, open_s=20, close_s=60, grace_s=300)
    ceremony.run_until_time(50)
    _, _, lost_host, *hosts = ceremony.list_hosts_from_leader()
    for host in (lost_host, *hosts):
        host.crash()
    ceremony.run_until_time(80)
    for host in hosts:
        host.clock_offset_s = clock_offset_s
        host.start()
    ceremony.run_until_time(140)
    for host in hosts:
        host.clock_offset_s = 0
    ceremony.run_until_time(160)
    assert list_outages(ceremony) == [pytest.approx([50, 92], abs=4)]
    reports = ceremony.list_entries(DowntimeReported)
    assert all(report.ended_at_ms / 1000 < START_WALL_TIME_S + 96 for report in reports)


def run_with_submissions(ceremony, duration_s):
    """Submit an opening without voters every 0.2 s, so that the ledger writes."""
    context = ceremony.hosts[0].program.context
    for _ in range(round(duration_s / 0.2)):
        opening = ClusterOpened(ceremony.rng.randbytes(32), 0, (), ())
        context.replica.submit(encode_entry(sign_entry(context, opening)))
        ceremony.world.run_for(0.2)


def stall_disks(ceremony, hosts, duration_s):
    end_s = ceremony.world.now_s + duration_s
    for _ in range(round(duration_s / 0.2)):
        for host in hosts:
            host.extra_fsync_s = end_s - ceremony.world.now_s
        run_with_submissions(ceremony, 0.2)
    for host in hosts:
        host.extra_fsync_s = 0.0


@pytest.mark.parametrize("stalled_ranks", [(0, 1), (1, 2), (0, 1, 2, 3, 4)])
@pytest.mark.parametrize("stall_s", [5, 7, 10])
def test_disk_stalls_that_prevent_commits_pause_the_grace(stall_s, stalled_ranks):
    ceremony = Ceremony(5, open_s=10, close_s=20, grace_s=45)
    ceremony.run_until_time(21)
    hosts = ceremony.list_hosts_from_leader()
    for _ in range(3):
        stall_disks(ceremony, [hosts[rank] for rank in stalled_ranks], stall_s)
        run_with_submissions(ceremony, 2)
    ceremony.world.run_for(10)
    state = ceremony.wait_for_leader().state
    pause_s = state.compute_grace_end_s() - state.closes_at_s - 45
    # As after a crash, the first 1.5 s of each stall pass before a server counts as failed.
    assert 3 * (stall_s - 2) <= pause_s <= 3 * (stall_s + 1)


@pytest.mark.parametrize("stalled_rank", [0, 1])
def test_stall_of_a_disk_that_the_quorum_does_not_need_is_no_outage(stalled_rank):
    ceremony = Ceremony(5, open_s=10, close_s=20, grace_s=45)
    ceremony.run_until_time(21)
    stall_disks(ceremony, [ceremony.list_hosts_from_leader()[stalled_rank]], 10)
    ceremony.world.run_for(10)
    assert list_outages(ceremony) == []


@pytest.mark.parametrize("slow_ranks", [(0, 1), (1, 2), (0, 1, 2, 3, 4)])
@pytest.mark.parametrize("fsync_s", [1.7, 2.5, 3.0])
def test_slow_disks_that_complete_their_writes_are_no_outage(fsync_s, slow_ranks):
    ceremony = Ceremony(5, open_s=10, close_s=20, grace_s=300)
    ceremony.run_until_time(21)
    hosts = ceremony.list_hosts_from_leader()
    for rank in slow_ranks:
        hosts[rank].extra_fsync_s = fsync_s
    run_with_submissions(ceremony, 60)
    ceremony.world.run_for(20)
    assert list_outages(ceremony) == []


def restart_hosts(ceremony, hosts, down_s):
    for host in hosts:
        host.crash()
    ceremony.world.run_for(down_s)
    for host in hosts:
        host.start()
    ceremony.wait_until_ready()


def mark_open_case(value, reason):
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    )


@pytest.mark.parametrize(
    "clock_offset_s", [5, -5, mark_open_case(3600, "K199: no time was live by both clocks")]
)
def test_restart_during_the_wait_for_clocks_does_not_return_the_used_grace(clock_offset_s):
    ceremony = Ceremony(8, open_s=20, close_s=60, grace_s=120)
    ceremony.run_until_time(50)
    for host in ceremony.hosts:
        host.crash()
        host.clock_offset_s = clock_offset_s * (host.index in (4, 5))
    restart_hosts(ceremony, ceremony.hosts[:6], 20)
    ceremony.world.run_for(60)
    restart_hosts(ceremony, ceremony.hosts[:6], 5)
    ceremony.world.run_for(10)
    for server in ceremony.world.list_programs():
        assert 48 < server.clock.get_remaining_grace_s() < 65


def run_outages_with_two_slow_clocks(clock_offset_s):
    ceremony = Ceremony(5, open_s=20, close_s=60, grace_s=300)
    ceremony.run_until_time(50)
    for host in ceremony.hosts[2:]:
        host.crash()
        host.clock_offset_s = clock_offset_s
    restart_hosts(ceremony, ceremony.hosts[1:4], 60)
    ceremony.world.run_for(140)
    restart_hosts(ceremony, ceremony.hosts[:1], 30)
    ceremony.world.run_for(10)
    return ceremony


@pytest.mark.parametrize("clock_offset_s", [-20, -3600])
def test_restarted_servers_that_trust_their_slow_clocks_do_not_shorten_the_pause(clock_offset_s):
    for host in run_outages_with_two_slow_clocks(clock_offset_s).hosts[:2]:
        assert host.program.clock.get_remaining_grace_s() == pytest.approx(150, abs=6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K218: the reports overlap in part")
def test_restarted_servers_that_trust_their_slow_clocks_do_not_shorten_the_recorded_outage():
    assert list_outages(run_outages_with_two_slow_clocks(-20))[0] == pytest.approx([50, 122], abs=4)


@pytest.mark.parametrize("late_server_count", [0, 3])
def test_recovery_from_backups_keeps_every_outage(late_server_count, monkeypatch):
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in ceremony.hosts]
    for _ in range(3 * RETAINED_REPORT_COUNT):
        ceremony.world.isolate_servers([0, 1])
        ceremony.world.run_for(7)
        ceremony.world.heal_partitions()
        ceremony.world.run_for(7)
    expected_outages = list_outages(ceremony)
    assert len(expected_outages) == 3 * RETAINED_REPORT_COUNT
    for host, backup in zip(ceremony.hosts, backups, strict=True):
        host.restore_disk(backup)

    def delay_reports():
        for host in ceremony.hosts[:late_server_count]:
            submitter = host.program.clock._downtime._submitter
            monkeypatch.setattr(submitter, "submit_if_due", lambda _: None)

    ceremony.world.schedule(1, delay_reports)
    recover_hosts(ceremony, ceremony.hosts)
    monkeypatch.undo()
    ceremony.world.run_for(20)
    assert list_outages(ceremony)[:-1] == [pytest.approx(item, abs=1) for item in expected_outages]


@pytest.mark.parametrize("second_offset_s", [0, 7200])
def test_fast_clocks_of_successive_minorities_record_no_future_outage(second_offset_s):
    ceremony = Ceremony(5, close_s=400)
    ceremony.run_until_time(20)
    ceremony.hosts[4].crash()
    for hosts, offset_s in ((ceremony.hosts[:2], 7200), (ceremony.hosts[2:4], second_offset_s)):
        for host in hosts:
            host.crash()
            host.clock_offset_s = offset_s
        restart_hosts(ceremony, hosts, 5)
        ceremony.world.run_for(130)
        for host in hosts if second_offset_s else ():
            host.clock_offset_s = 0
        ceremony.world.run_for(20)
    for host in ceremony.hosts:
        host.clock_offset_s = 0
    ceremony.world.run_for(20)
    assert [end_s - start_s for start_s, end_s in list_outages(ceremony)] == pytest.approx(
        [17, 17], abs=4
    )
    ceremony.wait_for_phase(Phase.DECRYPTED)


def test_recorded_outage_in_the_future_does_not_delay_the_close():
    ceremony = Ceremony(3, close_s=40)
    ceremony.run_until_time(20)
    start_ms = 1000 * int(START_WALL_TIME_S + 7200)
    for index, server in enumerate(ceremony.world.list_programs()):
        sequence = server.state.outage_log.get_report_count(index)
        report = DowntimeReported(index, sequence, start_ms, start_ms + 10_000)
        ceremony.commit_entries(sign_entry(server.context, report))
    assert list_outages(ceremony) == [[7200, 7210]]
    ceremony.wait_for_phase(Phase.DECRYPTED)


@pytest.mark.parametrize(
    "restarted_count", [2, mark_open_case(4, "K226: two clocks face two, and none knows the fifth")]
)
def test_servers_that_boot_with_fast_clocks_adopt_the_time_that_peers_confirm(restarted_count):
    ceremony = Ceremony(5, close_s=400)
    ceremony.run_until_time(20)
    ceremony.hosts[4].crash()
    for host in ceremony.hosts[:2]:
        host.clock_offset_s = 7200
    restart_hosts(ceremony, ceremony.hosts[:restarted_count], 5)
    ceremony.run_until_time(50)
    for server in ceremony.world.list_programs():
        assert server.clock.get_time_until_close_s() == pytest.approx(350, abs=1)


def test_restored_key_directories_do_not_report_the_time_between_two_outages():
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in ceremony.hosts]
    key_backups = deepcopy(ceremony.closing_stores[:3])
    ceremony.run_until_time(30)
    ceremony.world.isolate_servers([0, 1])
    ceremony.run_until_time(40)
    ceremony.world.heal_partitions()
    ceremony.run_until_time(100)
    for host, backup in zip(ceremony.hosts, backups, strict=True):
        host.restore_disk(backup)
    ceremony.closing_stores[:3] = key_backups
    recover_hosts(ceremony, ceremony.hosts)
    expected_outages = [30, 41], [100, ceremony.world.now_s - 10]
    assert list_outages(ceremony) == [pytest.approx(item, abs=4) for item in expected_outages]


@pytest.mark.parametrize("restored_count", [0, 3])
def test_recovery_with_restored_key_directories_keeps_six_outages(restored_count):
    ceremony = Ceremony(5, close_s=1000)
    ceremony.run_until_time(20)
    backups = [host.disk.create_snapshot() for host in ceremony.hosts]
    key_backups = deepcopy(ceremony.closing_stores[:restored_count])
    for start_s in range(30, 210, 30):
        ceremony.run_until_time(start_s)
        ceremony.world.isolate_servers([0, 1])
        ceremony.run_until_time(start_s + 10)
        ceremony.world.heal_partitions()
    ceremony.run_until_time(220)
    for host, backup in zip(ceremony.hosts, backups, strict=True):
        host.restore_disk(backup)
    ceremony.closing_stores[:restored_count] = key_backups
    recover_hosts(ceremony, ceremony.hosts)
    expected_outages = [(start_s, start_s + 11) for start_s in range(30, 210, 30)]
    expected_outages.append((220, ceremony.world.now_s - 10))
    assert list_outages(ceremony) == [pytest.approx(item, abs=4) for item in expected_outages]
