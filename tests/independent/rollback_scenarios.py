"""The fault scripts that return all servers to snapshots, and those with a mirror or reports."""

import asyncio
import json
import time
from base64 import b64decode
from collections import Counter
from functools import partial

from msgspec import msgpack

from tests.independent.malicious_server import mutate_value
from tests.independent.public_record import list_bodies
from tests.independent.scenarios import (
    SEVERAL_QUESTIONS,
    expect_progress,
    recover_servers,
    register_scenario,
    resume_voting,
    wait_for_casts,
)

FLOOD_CONNECTION_COUNT = 2

register_mirror_scenario = partial(
    register_scenario, server_count=5, casts_per_s=5, grace_s=30, has_mirror=True
)


async def back_up_servers(election, time_s):
    await election.sleep_until(time_s)
    await asyncio.gather(*(server.back_up_disk() for server in election.servers))


async def restore_servers(election):
    await asyncio.gather(*(server.restore_backup() for server in election.servers))
    await election.start_servers(election.servers)


async def kill_servers_once_mirrored(election):
    """End all commits in mid-vote, and kill the servers once the mirror has each of them."""
    election.partition_servers(election.servers, election.servers)
    await asyncio.sleep(2)
    statuses = [await election.wait_for_json(item, "/v1/status") for item in election.servers]
    size = max(status["ledger_size"] for status in statuses)
    await election.mirror.wait_for_status(size, missing_evidence_count=0)
    await election.kill_all_servers()
    election.heal_network()


async def wait_for_receipt(election):
    count = election.count_receipts()
    while election.count_receipts() == count:
        await asyncio.sleep(0.1)


async def report_seen_checkpoints(election, expected_statuses):
    """Report each checkpoint that a server has returned so far."""
    bodies = {json.dumps(body) for _, body in list_bodies(election.history, "/v1/checkpoint")}
    statuses = set()
    for body in sorted(bodies):
        status = None
        while status != 200:
            server = election.rng.choice(election.servers)
            status, data = await election.send_request(server, "/v1/checkpoints", body)
        statuses.add(json.loads(data)["status"])
    election.expect_condition(statuses == expected_statuses, f"the reports were {statuses}")


async def recover_and_resume(election, *options):
    election.history.faults.append((time.time(), "recover"))
    await election.kill_all_servers()
    await recover_servers(election, election.servers, *options)
    await resume_voting(election, election.servers[0])


async def wait_for_rollback_condition(election):
    for server in election.servers:
        while not (await election.wait_for_json(server, "/v1/status"))["rollback_count"]:
            await asyncio.sleep(0.1)


@register_mirror_scenario(questions=SEVERAL_QUESTIONS)
async def restore_all_beside_faulty_mirror(election):
    """The snapshots return in mid-vote with two wrong clocks, and again after the result."""
    mirror, servers = election.mirror, election.servers
    await back_up_servers(election, 5)
    await mirror.back_up_disk()
    await mirror.pause(6)
    await mirror.restore_backup()
    await mirror.start()
    await election.sleep_until(25)
    await kill_servers_once_mirrored(election)
    await mirror.kill()
    servers[0].update_settings(clock_offset_s=86_400)
    servers[1].update_settings(clock_offset_s=-600)
    await mirror.start()
    await restore_servers(election)
    await wait_for_receipt(election)
    # This succeeds once the servers have the evidence of which the mirror had the only copy.
    await election.run_command(
        "export", "--election", "election", "--output", "early", "--without-result"
    )
    await mirror.wipe_disk()
    await mirror.start()
    await election.wait_for_json(servers[2], "/v1/result")
    await mirror.wait_for_status(has_result=True)
    await kill_servers_once_mirrored(election)
    await restore_servers(election)
    await report_seen_checkpoints(election, {"included"})


@register_mirror_scenario(close_s=100)
async def restore_all_across_recovery(election):
    """Every data directory is lost. After that recovery, snapshots from before it return."""
    await back_up_servers(election, 5)
    await election.sleep_until(15)
    await kill_servers_once_mirrored(election)
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
    await resume_voting(election, election.servers[0])
    await wait_for_receipt(election)
    await kill_servers_once_mirrored(election)
    await restore_servers(election)
    await report_seen_checkpoints(election, {"included"})


@register_mirror_scenario(load_s=0.01, close_s=45)
async def restore_deposits_without_shares(election):
    """The mirror restores the entries of deposits whose shares only the connected devices have."""
    await asyncio.gather(*(trustee.wipe_disk() for trustee in election.trustees))
    for time_s in (*range(16), *range(20, 44, 4)):
        election.schedule_voter(time_s)
    await election.sleep_until(18)
    await kill_servers_once_mirrored(election)
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers, "--without-trustees")
    await election.wait_for_json(election.servers[0], "/readyz")
    await election.start_servers(election.trustees)
    await resume_voting(election, election.servers[0])


async def roll_back_without_mirror(election):
    """Lose 30 casts that the stopped mirror has, and return all that have a receipt or are lost."""
    history, (leader, _) = election.history, await election.find_leader()
    await wait_for_casts(election)
    await back_up_servers(election, 0)
    history.restored_logs = [server.read_log_rows() for server in election.servers]
    kept_count = len(history.casts)
    for _ in range(30):
        election.schedule_voter(0)
    await wait_for_casts(election)
    await election.record_ledger(leader)
    history.dropped_ledger = history.ledgers.pop(leader.index)
    await kill_servers_once_mirrored(election)
    await election.mirror.kill()
    history.faults.append((time.time(), "roll back"))
    await election.wipe_trustees()
    await restore_servers(election)
    await election.find_leader()
    return [cast for index, cast in enumerate(history.casts) if cast.receipt or index >= kept_count]


@register_mirror_scenario(load_s=5, close_s=140)
async def report_rollback_by_mirror(election):
    """Voting continues on the snapshots until the mirror returns. The lost voters cast again."""
    dropped_casts = await roll_back_without_mirror(election)
    start_s = time.time() - election.load_start_s
    election.schedule_load(start_s, start_s + 30)
    await wait_for_receipt(election)
    await election.mirror.start()
    await wait_for_rollback_condition(election)
    reported_s = time.time() - election.load_start_s
    await expect_progress(election, reported_s + 3, reported_s + 10, is_expected=False)
    await election.run_command("status", "--election", "election", expected_status=3)
    await report_seen_checkpoints(election, {"included", "reported"})
    checkpoint = await election.wait_for_json(election.servers[0], "/v1/checkpoint")
    await recover_and_resume(election, "--keep", b64decode(checkpoint["root"]).hex())
    await report_seen_checkpoints(election, {"included", "retired"})
    status = await election.mirror.wait_for_status(problem=None)
    election.expect_condition(status["dropped_entry_count"], "the mirror keeps no dropped entry")
    for cast in dropped_casts:
        election.schedule_voter(0, election.credentials[cast.voter_index])


@register_mirror_scenario(load_s=0.01, startup_s=15, close_s=30)
async def report_rollback_in_grace(election):
    """Only `ruvera status` has a lost checkpoint. The pause outlasts the nominal grace."""
    history, (leader, _) = election.history, await election.find_leader()
    for _ in range(30):
        election.schedule_voter(0)
    await wait_for_casts(election)
    await back_up_servers(election, 0)
    history.restored_logs = [server.read_log_rows() for server in election.servers]
    await asyncio.sleep(6)  # The reserve waits for the close, so only ticks follow.
    await election.run_command("status", "--election", "election")
    await election.record_ledger(leader)
    history.dropped_ledger = history.ledgers.pop(leader.index)
    await election.mirror.kill()
    await election.kill_all_servers()
    history.faults.append((time.time(), "roll back"))
    await election.wipe_trustees()
    await restore_servers(election)
    await election.find_leader()
    await election.run_command("status", "--election", "election", expected_status=3)
    await asyncio.sleep(90)
    status = await election.wait_for_json(leader, "/v1/status")
    election.expect_condition(status["period"] == "grace", f"the period is {status['period']}")
    await recover_and_resume(election)
    await election.mirror.start()


@register_mirror_scenario(load_s=5, close_s=140)
async def return_to_stopped_mirror(election):
    """After the report, the operators give up their ledger for the mirror's."""
    await roll_back_without_mirror(election)
    await election.mirror.start()
    await wait_for_rollback_condition(election)
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    await election.wipe_trustees()
    history = election.history
    rollback_s = next(time_s for time_s, fault in history.faults if fault == "roll back")
    history.responses = [item for item in history.responses if item.time_s < rollback_s]
    history.dropped_ledger = []
    history.faults.append((time.time(), "recover"))
    root = (await election.mirror.wait_for_status())["ledger_root"]
    for server in election.servers:
        options = ("--yes", "--discard-unavailable-commits", "--keep", root)
        await election.run_operator_command(server, "recover", *options)
    await election.start_servers(election.servers)
    await resume_voting(election, election.servers[0])
    await report_seen_checkpoints(election, {"included"})


async def flood_server(election, server, end_s, statuses):
    """Send true and mutated checkpoints and uploads, and count the HTTP statuses."""
    rng, slices = election.rng, []
    while time.time() < election.load_start_s + end_s:
        path = f"/v1/mirror/ledger?start={rng.choice([rng.randrange(100), 2**32, -1])}"
        status, data = await election.send_request(server, path)
        slices += [msgpack.decode(data)] if status == 200 else []
        checkpoint = rng.choice(list_bodies(election.history, "/v1/checkpoint")[-20:])[1]
        other_root = checkpoint | {"size": checkpoint["next_size"], "root": checkpoint["next_root"]}
        report = rng.choice([checkpoint, other_root, mutate_value(checkpoint, rng)])
        upload = [rng.randbytes(32), rng.choice(slices or [None]), []]
        requests = {
            "/v1/checkpoints": json.dumps(report),
            "/v1/mirror/upload": msgpack.encode(rng.choice([upload, mutate_value(upload, rng)])),
            f"/v1/mirror/demand?token={rng.randbytes(32).hex()}": None,
            f"/v1/mirror/evidence?indexes={rng.randrange(200)},{2 ** rng.randrange(70)}": None,
        }
        for path, body in requests.items():
            status, _ = await election.send_request(server, path, body)
            statuses[path.partition("?")[0], status] += 1
        await asyncio.sleep(0.2 if status is None else 0.01)


@register_mirror_scenario(close_s=80)
async def flood_reports_and_uploads(election):
    """No report pauses the election, and no upload keeps the mirror from repairing a restore."""
    await back_up_servers(election, 3)
    statuses = Counter()
    flood = asyncio.gather(
        *(
            flood_server(election, server, 80, statuses)
            for server in election.servers * FLOOD_CONNECTION_COUNT
        )
    )
    await wait_for_receipt(election)
    leader, _ = await election.find_leader()
    await leader.pause(5)
    await wait_for_receipt(election)
    await kill_servers_once_mirrored(election)
    await restore_servers(election)
    await wait_for_receipt(election)
    await flood
    await report_seen_checkpoints(election, {"included"})
    election.history.faults.append((time.time(), f"flood: {dict(statuses)}"))
    codes = {status for _, status in statuses}
    election.expect_condition({200, 400, 403} <= codes and 500 not in codes, f"got {statuses}")
