"""The fault scripts for damaged files, full disks, workers, trustees and members who leave."""

import asyncio
import os
import resource
import shutil
import signal
import struct
import time
from functools import partial
from pathlib import Path

from ruvera.election.amendments import AmendmentKind
from tests.independent.public_record import PublicRecord
from tests.independent.scenarios import (
    expect_progress,
    find_leader_at,
    lose_majority_and_recover,
    recover_servers,
    register_scenario,
    resume_voting,
    submit_amendment,
)
from tests.support.questions import REFERENCE

STAY_S = 3
EXIT_TIMEOUT_S = 30
SECOND_SEAL_OFFSET = 4096
FIRST_FRAME_OFFSET = 8192
SNAPSHOT_SETTINGS = {"snapshot_interval": 16}

register_short_scenario = partial(register_scenario, server_count=5, casts_per_s=5, grace_s=30)


def schedule_leaving_members(election, end_s, casts_per_s, is_entitled):
    """Schedule members who read for 2 s, cast, and leave `STAY_S` later."""
    time_s = 0
    while (time_s := time_s + election.rng.expovariate(casts_per_s)) < end_s:
        election.schedule_voter(time_s - 2, reading_s=2, stay_s=STAY_S, is_entitled=is_entitled)


async def restart_when_ready(election, server):
    await server.start()
    await election.wait_for_json(server, "/readyz")


async def expect_exit(election, server, expected_text):
    """Require that the process fails by itself, and that its log then has `expected_text`."""
    process, server.process = server.process, None
    async with asyncio.timeout(EXIT_TIMEOUT_S):
        status = await process.wait()
    text = (server.directory / "server.log").read_text()[-1000:]
    failure = f"server {server.index} exited with status {status}: {text}"
    election.expect_condition(status > 0 and expected_text in text, failure)


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def has_sealed_frame(log_bytes):
    seals = (struct.unpack_from(">QQ", log_bytes, offset) for offset in (0, SECOND_SEAL_OFFSET))
    return max(seals)[1] > FIRST_FRAME_OFFSET


async def inject_trustee_faults(election):
    """Keep one trustee at a time faulty, until after the close."""
    first, second, third, fourth = election.trustees
    await election.sleep_until(5)
    await first.back_up_disk()
    await second.pause(8)
    await third.wipe_disk()
    await third.start()
    await election.sleep_until(28)
    await first.restore_backup()
    await first.start()
    await election.sleep_until(42)
    await fourth.kill()
    await election.sleep_until(55)
    await fourth.start()
    await election.sleep_until(88)
    await second.wipe_disk()
    await second.start()


@register_short_scenario(load_s=0.01)
async def leave_beside_faulty_trustees(election):
    """The servers have no fault, so every member who stays `STAY_S` is counted."""
    schedule_leaving_members(election, 59.5, 2, is_entitled=True)
    election.schedule_voter(30)  # The checks need one receipt.
    await inject_trustee_faults(election)


@register_short_scenario(load_s=0.01, server_settings=SNAPSHOT_SETTINGS)
async def leave_beside_faulty_servers_and_trustees(election):
    """Every member with a receipt or the proof of a deposit is counted."""
    schedule_leaving_members(election, 59.5, 4, is_entitled=False)
    trustee_faults = asyncio.create_task(inject_trustee_faults(election))
    leader, followers = await find_leader_at(election, 4)
    await followers[0].back_up_disk()
    await leader.kill()
    await restart_when_ready(election, leader)
    leader, _ = await find_leader_at(election, 18)
    await leader.pause(5)
    await election.sleep_until(30)
    await followers[0].restore_backup()
    await restart_when_ready(election, followers[0])
    leader, _ = await find_leader_at(election, 44)
    await leader.wipe_disk()
    await restart_when_ready(election, leader)
    await election.sleep_until(59)
    await election.kill_all_servers()
    await election.start_servers(election.servers)
    await trustee_faults


@register_scenario(server_count=8, load_s=0.01, grace_s=30)
async def recover_with_pending_deposits(election):
    """The depositors have left, and the recovery comes after the closing time."""
    schedule_leaving_members(election, 45, 1, is_entitled=False)
    election.schedule_voter(30)  # The checks need one receipt.
    await lose_majority_and_recover(election, 40, returning_count=2)


@register_short_scenario(load_s=0.01, close_s=35)
async def lose_all_disks_with_pending_deposits(election):
    """Only the trustees keep the ledger and the deposits, whose members have left."""
    schedule_leaving_members(election, 20, 2, is_entitled=True)
    election.schedule_voter(30)  # The checks need one receipt.
    await election.sleep_until(28)
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
    await resume_voting(election, election.servers[0])


@register_short_scenario(load_s=0.01, close_s=35, questions=REFERENCE)
async def supply_deposits_from_one_trustee(election):
    """One trustee has the only copies of the deposits, and two empty ones join the recovery."""
    await asyncio.gather(*(trustee.wipe_disk() for trustee in election.trustees[1:]))
    schedule_leaving_members(election, 28, 1.2, is_entitled=False)
    election.schedule_voter(30)  # The checks need one receipt.
    await election.sleep_until(38)
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    await election.trustees[0].kill()
    await election.start_servers(election.trustees[:3])
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
    await resume_voting(election, election.servers[0])


@register_short_scenario(load_s=0.01, close_s=35)
async def restore_all_after_members_left(election):
    """The snapshots precede most deposits, and return after the closing time."""
    schedule_leaving_members(election, 30, 2, is_entitled=True)
    election.schedule_voter(30)  # The checks need one receipt.
    await election.sleep_until(3)
    for server in election.servers:
        await server.back_up_disk()
    await election.sleep_until(40)
    await asyncio.gather(*(server.restore_backup() for server in election.servers))
    await election.start_servers(election.servers)


@register_short_scenario(load_s=0.01)
async def restore_sets_after_recovery(election):
    """A recovery without the trustees drops sets and deposits whose members have left."""
    # Sets open every 15 s only in the last minute, so the officer extends voting afterwards.
    schedule_leaving_members(election, 36, 1.5, is_entitled=False)
    leader, _ = await find_leader_at(election, 7)
    for server in election.servers:
        await server.back_up_disk()
    await election.sleep_until(42)
    history = election.history
    await election.record_ledger(leader)
    set_ids = {entry.fields[0][0] for entry in PublicRecord(history).list_subtotals()[1]}
    history.dropped_ledger = history.ledgers.pop(leader.index)
    await asyncio.gather(election.kill_all_servers(), *(item.kill() for item in election.trustees))
    for server in election.servers:
        shutil.rmtree(server.data_directory)
        server.data_directory.with_suffix(".backup").rename(server.data_directory)
    history.restored_logs = [server.read_log_rows() for server in election.servers]
    history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers, "--without-trustees")
    await election.wait_for_json(leader, "/readyz")
    await election.start_servers(election.trustees)
    await resume_voting(election, leader)
    await submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=election.load_start_s + 110)
    election.schedule_load(time.time() - election.load_start_s + 5, 110)
    await election.wait_for_json(leader, "/v1/result")
    await election.record_ledger(leader)
    record = PublicRecord(history)
    lost_ids = set_ids - {entry.fields[0][0] for entry in record.list_subtotals()[1]}
    election.expect_condition(record.list_accepted("set_restored"), "no set was restored")
    election.expect_condition(not lost_ids, f"{len(lost_ids)} dropped sets are not counted")


def list_worker_ids(server):
    paths = Path(f"/proc/{server.process.pid}/task").glob("*/children")
    return [int(process_id) for path in paths for process_id in path.read_text().split()]


@register_short_scenario(
    casts_per_s=2, questions=REFERENCE, grace_s=60, server_settings={"worker_count": 2}
)
async def kill_and_pause_workers(election):
    """A worker is killed or stopped every second, while members cast the reference ballot."""
    signal_count = 0
    for time_s in range(2, 60):
        await election.sleep_until(time_s)
        if worker_ids := list_worker_ids(election.rng.choice(election.servers)):
            signal_number = signal.SIGKILL if time_s % 5 else signal.SIGSTOP
            os.kill(election.rng.choice(worker_ids), signal_number)
            signal_count += 1
    election.history.faults.append((time.time(), f"{signal_count} signals to workers"))
    election.expect_condition(signal_count > 30, f"only {signal_count} signals found a worker")


@register_short_scenario(server_count=8, close_s=40, server_settings=SNAPSHOT_SETTINGS)
async def replace_every_disk(election):
    """Each disk is replaced once its predecessor is ready: while open, and after the result."""
    await election.sleep_until(15)
    for is_after_result in (False, True):
        if is_after_result:
            await election.wait_for_json(election.servers[-1], "/v1/result")
        for server in election.servers:
            await server.wipe_disk()
            await restart_when_ready(election, server)


@register_short_scenario(server_settings=SNAPSHOT_SETTINGS)
async def damage_stored_files(election):
    """A damaged snapshot is ignored, and a damaged log stops the start."""
    server, _ = await find_leader_at(election, 10)
    snapshot, log = (server.data_directory / name for name in ("state.snapshot", "tally.log"))
    for damage_snapshot in (
        lambda: flip_bit(snapshot, snapshot.stat().st_size // 2),
        lambda: os.truncate(snapshot, snapshot.stat().st_size // 2),
        lambda: None,
    ):
        while not snapshot.exists():
            await asyncio.sleep(0.1)
        await server.kill()
        damage_snapshot()
        await restart_when_ready(election, server)
    await server.kill()
    while not has_sealed_frame(intact_log := log.read_bytes()):
        await restart_when_ready(election, server)
        await asyncio.sleep(election.rng.random())
        await server.kill()
    for damage_log in (
        lambda: os.truncate(log, len(intact_log) // 2),
        lambda: (flip_bit(log, 0), flip_bit(log, SECOND_SEAL_OFFSET)),
        lambda: flip_bit(log, FIRST_FRAME_OFFSET + 30),
        log.unlink,
    ):
        damage_log()
        await server.start()
        await expect_exit(election, server, "corrupt")
        log.write_bytes(intact_log)
    flip_bit(log, 0)  # The other seal suffices.
    await restart_when_ready(election, server)


@register_short_scenario(server_settings=SNAPSHOT_SETTINGS)
async def fail_writes(election):
    """A file size limit fails the writes of the leader, and later those of a follower."""

    async def fail_server_writes(server, limit_bytes):
        resource.prlimit(server.process.pid, resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
        await expect_exit(election, server, "")

    leader, _ = await find_leader_at(election, 10)
    await fail_server_writes(leader, 30_000)
    await expect_progress(election, 14, 28)
    await restart_when_ready(election, leader)
    _, followers = await find_leader_at(election, 38)
    await fail_server_writes(followers[0], 13_000)
    await election.kill_all_servers()
    await election.start_servers(election.servers)


@register_short_scenario(load_s=0.01, close_s=50)
async def replace_every_disk_with_pending_deposits(election):
    """The depositors have left, and no trustee runs until every disk has been replaced."""
    await asyncio.gather(*(trustee.wipe_disk() for trustee in election.trustees))
    schedule_leaving_members(election, 15, 2, is_entitled=True)
    await election.sleep_until(19)
    for server in election.servers:
        await server.wipe_disk()
        await restart_when_ready(election, server)
    await election.start_servers(election.trustees)
    election.schedule_voter(0)  # The checks need one receipt.


@register_short_scenario(server_count=8, server_settings=SNAPSHOT_SETTINGS)
async def kill_random_processes(election):
    """Servers and trustees restart from their snapshots, until after the nominal grace."""
    schedule_leaving_members(election, 59.5, 2, is_entitled=False)
    await election.sleep_until(2)
    while time.time() < election.load_start_s + 105:
        for process in election.rng.sample([*election.servers, *election.trustees], 2):
            await process.kill()
            await process.start()
        await asyncio.sleep(election.rng.uniform(1, 5))
