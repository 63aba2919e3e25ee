"""The fault scripts for 200 server processes. Each needs about 16 cores and 20 GB."""

import asyncio
import time
from functools import partial

from tests.independent.scenarios import (
    expect_progress,
    recover_servers,
    register_scenario,
    resume_voting,
)
from tests.independent.storage_scenarios import inject_trustee_faults, schedule_leaving_members

register_large_scenario = partial(
    register_scenario, server_count=200, casts_per_s=10, startup_s=140, timeout_s=450
)


async def find_leader_at(election, time_s):
    """Return the leader and the other servers, by the status of one random server."""
    await election.sleep_until(time_s)
    while True:
        status = await election.fetch_json(election.rng.choice(election.servers), "/v1/status")
        if status and status["has_quorum"]:
            leader = election.servers[status["leader_index"]]
            return leader, [server for server in election.servers if server is not leader]


def list_region_servers(election, server):
    regions = [item.region for item in election.manifest.servers]
    return [item for item in election.servers if regions[item.index] == regions[server.index]]


@register_large_scenario(close_s=110, grace_s=60)
async def fail_regions_of_200_servers(election):
    """The leader's region is killed, and returns with empty and old disks. Another is cut off."""
    schedule_leaving_members(election, 109.5, 3, is_entitled=False)
    trustee_faults = asyncio.create_task(inject_trustee_faults(election))
    leader, _ = await find_leader_at(election, 2)
    region = list_region_servers(election, leader)
    await asyncio.gather(*(server.back_up_disk() for server in region[:10]))
    await election.sleep_until(15)
    await asyncio.gather(*(server.kill() for server in region))
    await expect_progress(election, 20, 32)
    await asyncio.gather(*(server.restore_backup() for server in region[:10]))
    await asyncio.gather(*(server.wipe_disk() for server in region[10:25]))
    await election.start_servers(region)
    leader, _ = await find_leader_at(election, 70)
    region = list_region_servers(election, leader)
    election.partition_servers(region, [item for item in election.servers if item not in region])
    await expect_progress(election, 76, 88)
    election.heal_network()
    leader, followers = await find_leader_at(election, 95)
    paused = [leader, *election.rng.sample(followers, 40)]
    await asyncio.gather(*(server.pause(6) for server in paused))
    leader, _ = await find_leader_at(election, 109)
    await leader.wipe_disk()
    await leader.start()
    await trustee_faults


@register_large_scenario(close_s=40, grace_s=60)
async def recover_200_servers_across_close(election):
    """Eighty servers never return, and a wiped trustee helps to recover the others."""
    schedule_leaving_members(election, 39.5, 3, is_entitled=False)
    _, followers = await find_leader_at(election, 20)
    await election.trustees[0].wipe_disk()
    await election.trustees[0].start()
    await election.sleep_until(32)
    await election.kill_all_servers()
    survivors = election.rng.sample(followers, 120)
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, survivors)
    await resume_voting(election, survivors[0])
