"""The fault scripts. Voters cast from 0 s until the close, by default at 60 s."""

import asyncio
import shutil
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from ruvera.client.amendments import AmendmentRejectedError, AmendmentSubmission
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import generate_credential
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.question import Question
from tests.support.amendments import sign_next_amendment

SUPERSEDED_EXIT_STATUS = 3
AMENDMENT_TIMEOUT_S = 60
OFFICER_DELAY_S = 10
# Until every server has committed the last cluster or set, and stores its evidence.
SUBTOTAL_TIMEOUT_S = 8
SEVERAL_QUESTIONS = (
    Question(text="Chair", options=("A", "B", "None"), rules=Rules(none_option=2)),
    Question(
        text="Board",
        options=("C", "D", "E", "F", "Blank"),
        max_choices=3,
        exclusive_options=(4,),
        rules=Rules(seats=2, abstention_options=(4,), quorum_fraction=(1, 100)),
    ),
    Question(
        text="Motion",
        options=("Yes", "No"),
        rules=Rules(motion_option=0, required_fraction=(1, 2), base=VoteBase.BALLOTS),
    ),
)


@dataclass(frozen=True)
class Scenario:
    inject_faults: Callable
    server_count: int = 6
    casts_per_s: float = 12
    startup_s: int = 30
    close_s: int = 60
    grace_s: int = 60
    load_s: int | None = None
    attacker_index: int | None = None
    questions: tuple = ()
    has_mirror: bool = False
    has_trustee_key: bool = False
    is_cancelled: bool = False
    timeout_s: int = 330
    server_settings: dict = field(default_factory=dict)


SCENARIOS = {}


def register_scenario(**fields):
    def register(inject_faults):
        SCENARIOS[inject_faults.__name__] = Scenario(inject_faults, **fields)
        return inject_faults

    return register


async def expect_progress(election, start_s, end_s, is_expected=True):
    """Require that receipts arrive between the two times, or that none does."""
    await election.sleep_until(start_s)
    initial_count = election.count_receipts()
    await asyncio.sleep(end_s - start_s)
    count = election.count_receipts() - initial_count
    failure = f"{count} receipts from {start_s} s to {end_s} s"
    election.expect_condition(bool(count) == is_expected, failure)


async def find_leader_at(election, time_s):
    await election.sleep_until(time_s)
    return await election.find_leader()


@register_scenario(
    server_count=3, casts_per_s=8, startup_s=12, close_s=22, grace_s=25, questions=SEVERAL_QUESTIONS
)
async def wipe_leader_and_kill_all(election):
    while not election.count_receipts():
        await asyncio.sleep(0.1)
    leader, _ = await election.find_leader()
    await leader.wipe_disk()
    await leader.start()
    await election.wait_for_json(leader, "/readyz")
    await election.kill_all_servers()
    await election.start_servers(election.servers)


@register_scenario()
async def kill_and_pause_leaders(election):
    for start_s in range(5, 125, 20):
        leader, _ = await find_leader_at(election, start_s)
        await leader.kill()
        await asyncio.sleep(3)
        await leader.start()
        leader, followers = await find_leader_at(election, start_s + 11)
        await asyncio.gather(leader.pause(5), election.rng.choice(followers).pause(3))


@register_scenario(server_count=8)
async def lose_disks(election):
    leader, followers = await find_leader_at(election, 5)
    await asyncio.gather(leader.back_up_disk(), followers[0].back_up_disk())
    for time_s, is_cold_start in ((18, False), (40, True), (122, False)):
        await election.sleep_until(time_s)
        if is_cold_start:
            await election.kill_all_servers()
        await asyncio.gather(
            leader.restore_backup(), followers[0].restore_backup(), followers[1].wipe_disk()
        )
        await election.start_servers([item for item in election.servers if not item.is_running])


@register_scenario()
async def restore_old_disk_beside_stale_servers(election):
    """Two restored servers and two stale ones are a quorum that lacks receipted entries."""
    leader, (witness, *others) = await find_leader_at(election, 8)
    restored, stale = others[:2], others[2:]
    await asyncio.gather(*(server.back_up_disk() for server in restored))
    election.partition_servers(stale, [leader, witness, *restored])
    await expect_progress(election, 12, 25)
    await asyncio.gather(*(server.restore_backup() for server in restored))
    election.heal_network()
    election.partition_servers([leader, witness], others)
    await election.start_servers(restored)
    await expect_progress(election, 30, 44, is_expected=False)
    await election.sleep_until(45)
    election.heal_network()


@register_scenario(server_count=5)
async def leave_majority_without_quorum(election):
    """Four of five servers commit, and three do not."""
    _, followers = await find_leader_at(election, 5)
    await followers[0].kill()
    await expect_progress(election, 8, 18)
    await followers[1].kill()
    await expect_progress(election, 22, 35, is_expected=False)
    await election.start_servers(followers[:2])
    await expect_progress(election, 36, 60)


@register_scenario()
async def cut_links_between_followers(election):
    _, followers = await find_leader_at(election, 5)
    election.partition_servers(followers[:1], followers[1:2])
    await expect_progress(election, 10, 20)
    election.partition_servers(followers, followers)


@register_scenario()
async def cut_links_of_leader(election):
    leader, followers = await find_leader_at(election, 5)
    election.partition_servers([leader], followers[:2])
    await expect_progress(election, 12, 25)
    election.heal_network()
    leader, (_hub, *others) = await find_leader_at(election, 30)
    election.partition_servers([leader, *others], [leader, *others])


@register_scenario()
async def drop_frames_one_way(election):
    leader, followers = await find_leader_at(election, 5)
    election.drop_frames(followers, [leader])
    await expect_progress(election, 12, 25)
    election.heal_network()
    leader, followers = await find_leader_at(election, 28)
    election.drop_frames([leader], followers)
    await expect_progress(election, 35, 48)
    election.heal_network()
    await election.sleep_until(52)
    for server in election.servers:
        election.drop_frames([server], [election.servers[server.index - 1]])
    # The result needs no healing. Only the server that cannot hear the leader waits for that.
    leader, _ = await find_leader_at(election, 120)
    await election.wait_for_json(leader, "/v1/result")
    election.heal_network()


@register_scenario()
async def run_forging_follower(election):
    leader, followers = await find_leader_at(election, 8)
    followers[0].update_settings(behaviors=["forge", "usurp", "corrupt", "replay"])
    await expect_progress(election, 12, 25)
    await followers[1].wipe_disk()
    await followers[1].start()
    await election.sleep_until(40)
    await leader.pause(6)


@register_scenario(server_count=5)
async def run_withholding_follower(election):
    _, followers = await find_leader_at(election, 8)
    followers[0].update_settings(behaviors=["withhold"])
    await expect_progress(election, 20, 110)


@register_scenario(server_count=5)
async def run_equivocating_leader(election):
    leader, _ = await find_leader_at(election, 8)
    leader.update_settings(behaviors=["forge", "replay"])
    await election.sleep_until(20)
    leader.update_settings(behaviors=["forge", "equivocate", "usurp"])
    await expect_progress(election, 25, 110)


@register_scenario(server_count=8)
async def run_censoring_leader(election):
    leader, _ = await find_leader_at(election, 8)
    leader.update_settings(behaviors=["censor"])
    await expect_progress(election, 15, 50)


@register_scenario(server_count=17, startup_s=50)
async def run_four_malicious_servers(election):
    """At this size f is 4, and regions have relays."""
    leader, followers = await find_leader_at(election, 8)
    for server in (leader, *election.rng.sample(followers, 3)):
        server.update_settings(behaviors=["forge", "usurp", "corrupt", "replay"])
    await expect_progress(election, 15, 50)


@register_scenario(
    server_count=5, casts_per_s=20, startup_s=15, load_s=45, close_s=3600, attacker_index=0
)
async def run_leader_with_every_attack(election):
    """While others keep voting, every connected voter of the first 45 s must get a receipt."""
    attacker, tasks = election.servers[0], election.list_voter_tasks()
    while (leader := (await election.find_leader())[0]) is not attacker:
        await leader.pause(2)
    await election.sleep_until(8)
    attacker.update_settings(behaviors=["every_attack"])
    await election.sleep_until(45)
    while not all(task.done() for task in tasks):
        election.schedule_voter(0, is_entitled=False)
        await asyncio.sleep(0.2)
    casts = election.history.casts
    unserved = {c.voter_index for c in casts if c.is_entitled} - {
        c.voter_index for c in casts if c.receipt
    }
    election.expect_condition(not unserved, f"voters {sorted(unserved)} have no receipt")
    election.advance_clocks(3 * 3600)  # After the grace and its longest pause.


async def expect_one_member(election, servers):
    """Require that one process answers. The other has exited, or has not rejoined and is killed."""
    members = [server for server in servers if await election.fetch_json(server, "/v1/checkpoint")]
    election.expect_condition(len(members) == 1, f"{len(members)} processes of one identity answer")
    for server in set(servers) - set(members):
        if server.process.returncode == SUPERSEDED_EXIT_STATUS:
            server.process = None
        await server.kill()


@register_scenario(server_count=3)
async def duplicate_identity_with_two_quorums(election):
    """With three servers, each process of the identity would complete a quorum."""
    await duplicate_identity(election, witness_count=0)


@register_scenario()
async def duplicate_identity(election, witness_count=2):
    """The replaced process would complete the leader's quorum. Later, the leader is duplicated."""
    leader, (original, *followers) = await find_leader_at(election, 5)
    first_side, others = [leader, *followers[:witness_count]], followers[witness_count:]
    original.update_settings(refused_peers=[server.index for server in election.servers])
    duplicate = await election.start_duplicate(original)
    await election.wait_for_json(duplicate, "/v1/checkpoint")
    election.partition_servers(first_side, others)
    duplicate.update_settings(refused_peers=[server.index for server in first_side])
    original.update_settings(refused_peers=[server.index for server in others])
    await asyncio.sleep(15)
    election.heal_network()
    await asyncio.sleep(10)
    status = original.process.returncode
    failure = f"the replaced process has the exit status {status}"
    election.expect_condition(status == SUPERSEDED_EXIT_STATUS, failure)
    await expect_one_member(election, [original, duplicate])
    leader, _ = await election.find_leader()
    original = followers[0] if leader.index == original.index else leader
    duplicate = await election.start_duplicate(original)
    await asyncio.sleep(40)
    await expect_one_member(election, [original, duplicate])


@register_scenario(server_count=5, grace_s=40)
async def skew_clocks(election):
    """Newcomers keep arriving after the close, with true clocks and with slow ones."""
    for time_s in range(72 * 4, 125 * 4):
        election.schedule_voter(time_s / 4, is_entitled=False, clock_offset_s=-80 * (time_s % 2))
    leader, (slow_server, *others) = await find_leader_at(election, 5)
    leader.update_settings(clock_offset_s=86_400)
    slow_server.update_settings(clock_offset_s=-90)
    await election.sleep_until(40)
    leader.update_settings(clock_offset_s=-86_400)
    await election.sleep_until(55)
    election.partition_servers([slow_server], [leader, *others])
    await election.sleep_until(115)
    election.heal_network()


@register_scenario()
async def kill_all_across_close(election):
    """The outage outlasts the nominal grace, and a minority restarts during it."""
    await election.sleep_until(50)
    await election.kill_all_servers()
    await election.start_servers(election.servers[:2])
    await election.sleep_until(125)
    await election.start_servers(election.servers[2:])


@register_scenario(server_count=5, casts_per_s=5, close_s=150, grace_s=30, load_s=15)
async def restart_with_two_slow_clocks(election):
    """One server stays down until the result, so the two right clocks are no majority."""
    await election.sleep_until(25)
    await election.kill_all_servers()
    for server in election.servers[:2]:
        server.update_settings(clock_offset_s=-25)
    await election.sleep_until(110)
    await election.start_servers(election.servers[:4])
    await election.wait_for_json(election.servers[3], "/v1/result")
    await election.start_servers(election.servers[4:])


@register_scenario(server_count=5, casts_per_s=5, grace_s=30)
async def pause_all_across_close(election):
    """Every process stops for longer than the grace, and two clocks are wrong afterwards."""
    leader, followers = await find_leader_at(election, 45)
    leader.update_settings(clock_offset_s=3600)
    followers[0].update_settings(clock_offset_s=-45)
    await asyncio.gather(*(server.pause(85) for server in election.servers))


@register_scenario(server_count=8)
async def partition_across_close_and_grace(election):
    await election.sleep_until(52)
    election.partition_servers(election.servers[:4], election.servers[4:])
    await election.sleep_until(80)
    election.heal_network()
    leader, followers = await find_leader_at(election, 100)
    await asyncio.gather(*(server.pause(8) for server in followers[:5]))
    while (await election.wait_for_json(leader, "/v1/status"))["period"] != "closed":
        await asyncio.sleep(0.05)
    await election.kill_all_servers()
    await election.start_servers(followers[:6])


async def recover_servers(election, servers, *options):
    await asyncio.gather(*(server.kill() for server in servers))
    await asyncio.gather(
        *(election.run_operator_command(item, "recover", "--yes", *options) for item in servers)
    )
    await election.start_servers(servers)


async def lose_majority_and_recover(election, time_s, returning_count):
    """Lose 3 of 8 disks and restart a fourth server. Some of the three return empty."""
    leader, followers = await find_leader_at(election, time_s)
    lost_servers, survivors = [leader, *followers[:2]], followers[2:]
    await asyncio.gather(survivors[0].kill(), *(server.wipe_disk() for server in lost_servers))
    await election.start_servers([survivors[0], *lost_servers[:returning_count]])
    await expect_progress(election, time_s + 18, time_s + 26, is_expected=False)
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, survivors)
    await resume_voting(election, survivors[0])


async def resume_voting(election, server):
    while not (await election.wait_for_json(server, "/v1/recovery"))["digest"]:
        await asyncio.sleep(0.1)
    await asyncio.sleep(OFFICER_DELAY_S)
    await election.run_command("amend", "resume", "--election", "election", "--yes")


@register_scenario(server_count=8)
async def recover_while_open(election):
    await lose_majority_and_recover(election, 8, returning_count=2)


@register_scenario(server_count=8)
async def recover_bare_majority_after_close(election):
    await lose_majority_and_recover(election, 50, returning_count=0)


async def wait_for_casts(election):
    """Wait until every scheduled cast has ended, or awaits a set with the proof of its deposit."""
    while True:
        waiting_count = sum(
            cast.has_deposit_proof and not cast.ended_s for cast in election.history.casts
        )
        if waiting_count == sum(not task.done() for task in election.list_voter_tasks()):
            break
        await asyncio.sleep(0.1)
    await asyncio.sleep(SUBTOTAL_TIMEOUT_S)


@register_scenario(server_count=5, load_s=3, startup_s=15, close_s=150, grace_s=30)
async def recover_and_drop_receipts(election):
    """Every disk returns to a backup. Each voter then casts again, on a new device."""
    leader, _ = await election.find_leader()
    await wait_for_casts(election)
    await asyncio.gather(*(server.back_up_disk() for server in election.servers))
    kept_voters = {cast.voter_index for cast in election.history.casts if cast.receipt}
    for _ in range(40):
        election.schedule_voter(0)
    await wait_for_casts(election)
    history = election.history
    voters = {cast.voter_index for cast in history.casts if cast.receipt}
    await election.record_ledger(leader)
    history.dropped_ledger = history.ledgers.pop(leader.index)
    await election.kill_all_servers()
    await election.wipe_trustees()
    for server in election.servers:
        shutil.rmtree(server.data_directory)
        server.data_directory.with_suffix(".backup").rename(server.data_directory)
    history.restored_logs = [server.read_log_rows() for server in election.servers]
    history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
    await election.wait_for_json(leader, "/v1/checkpoint")
    for index in voters:
        receipt = await election.fetch_json(leader, f"/v1/receipts/{index}")
        failure = f"the receipt of voter {index} is served: {bool(receipt)}"
        election.expect_condition(bool(receipt) == (index in kept_voters), failure)
    election.expect_condition(voters - kept_voters, "the recovery dropped no receipt")
    await resume_voting(election, leader)
    for index in voters:
        election.schedule_voter(0, election.credentials[index])


def list_stored_evidence(election):
    return set().union(*(server.list_evidence_clusters() for server in election.servers))


def expect_evidence_in_three_regions(election):
    copies = {
        (cluster_id, election.manifest.servers[server.index].region)
        for server in election.servers
        for cluster_id in server.list_evidence_clusters()
    }
    for cluster_id, region_count in Counter(cluster_id for cluster_id, _ in copies).items():
        failure = f"the evidence of cluster {cluster_id.hex()} is in {region_count} regions"
        election.expect_condition(region_count >= 3, failure)


@register_scenario(server_count=8, close_s=30, grace_s=30)
async def recover_old_disks_after_result(election):
    """A quorum that has kept its keys consents to a log from the middle of the vote."""
    leader, followers = await find_leader_at(election, 15)
    restored = followers[:5]
    await asyncio.gather(*(server.back_up_disk() for server in restored))
    for server in election.servers:
        result = await election.wait_for_json(server, "/v1/result")
    size = (await election.wait_for_json(leader, "/v1/checkpoint"))["size"]
    await election.kill_all_servers()
    await election.wipe_trustees()
    stored_evidence = list_stored_evidence(election)
    expect_evidence_in_three_regions(election)
    for server in restored:
        shutil.rmtree(server.data_directory)
        server.data_directory.with_suffix(".backup").rename(server.data_directory)
    election.history.destroyed_evidence = {
        cluster_id: [server.index for server in restored]
        for cluster_id in stored_evidence - list_stored_evidence(election)
    }
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, restored)
    await asyncio.sleep(30)
    for server in restored:
        checkpoint = await election.wait_for_json(server, "/v1/checkpoint")
        counts = (await election.wait_for_json(server, "/v1/result"))["counts"]
        is_complete = checkpoint["size"] > size and counts == result["counts"]
        election.expect_condition(is_complete, f"server {server.index} serves an old log")
    await election.start_servers([leader, *followers[5:]])


async def submit_amendment(election, kind, **fields):
    """Return whether the ledger accepted the amendment."""
    manifest = election.manifest
    submission = AmendmentSubmission(
        AmendmentLog(manifest),
        lambda log: sign_next_amendment(log, kind, **fields),
    )
    with suppress(AmendmentRejectedError):
        amendment = await submission.wait_for_commit(AMENDMENT_TIMEOUT_S, lambda _cause: None)
        election.history.amendment_signatures.append(amendment.signature)
        return True
    return False


async def amend_members(election):
    """Amend members while they vote with the old code, and then try both codes."""
    rng, next_index = election.rng, election.manifest.roll_size
    while (time_s := time.time() - election.load_start_s) < 50:
        kind = AmendmentKind(rng.choice(["revoke", "reissue", "add", "remove"]))
        old_credential = election.unused_credentials.pop()
        election.schedule_voter(time_s + rng.uniform(0, 2), old_credential, is_entitled=False)
        await asyncio.sleep(1)
        voter_index = next_index if kind == "add" else old_credential.voter_index
        credential = generate_credential(voter_index, rng)
        key = (
            credential.derive_signing_key(election.manifest.election_id).public_key
            if kind in ("add", "reissue")
            else b""
        )
        if await submit_amendment(election, kind, voter_index=voter_index, public_key=key):
            next_index += kind == "add"
            election.schedule_voter(time_s, old_credential, is_entitled=False)
            election.schedule_voter(time_s, credential, is_entitled=bool(key))


@register_scenario()
async def amend_under_faults(election):
    leader, followers = await find_leader_at(election, 2)
    await followers[0].back_up_disk()
    amending = asyncio.create_task(amend_members(election))
    await election.sleep_until(10)
    election.partition_servers([leader], followers)
    await election.sleep_until(22)
    election.heal_network()
    await election.sleep_until(32)
    await election.kill_all_servers()
    await followers[0].restore_backup()
    await election.start_servers(election.servers)
    await amending
    # A minority that has seen the grace start misses the extension.
    leader, followers = await find_leader_at(election, 66)
    election.partition_servers([leader, followers[0]], followers[1:])
    closes_at_s = election.load_start_s + 100
    is_extended = await submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
    election.expect_condition(is_extended, "the extension was rejected during the grace")
    election.schedule_load(time.time() - election.load_start_s, 100)
    await election.sleep_until(130)
    election.heal_network()
