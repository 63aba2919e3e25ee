"""The fault scripts for postal votes, a cancellation and the trustees' part of the key."""

import asyncio
import csv
import json
import time
from functools import partial

from ruvera.election.credentials import format_code
from tests.independent.scenarios import (
    SEVERAL_QUESTIONS,
    find_leader_at,
    recover_servers,
    register_scenario,
    resume_voting,
)
from tests.independent.storage_scenarios import (
    inject_trustee_faults,
    restart_when_ready,
    schedule_leaving_members,
)
from tests.independent.voters import draw_answer
from tests.support.questions import REFERENCE

ELECTION_OPTIONS = ("--election", "election")
OFFICER_OPTIONS = (*ELECTION_OPTIONS, "--codes", "codes.csv")
CANCELLATION_REASON = 'The ballot names the "wrong" motion, <b>№ 2</b>.'

register_decision_scenario = partial(
    register_scenario, server_count=5, casts_per_s=4, close_s=45, grace_s=30
)


def write_member_list(election, name, voter_indexes):
    (election.directory / name).write_text("\n".join(["member_id", *map(str, voter_indexes), ""]))


def write_codes_file(election):
    """Write the officer's codes, with each voter's index as the member's ID."""
    with (election.directory / "codes.csv").open("w") as file:
        rows = [(item.voter_index, "", "", format_code(item), "") for item in election.credentials]
        csv.writer(file).writerows([("member_id", "name", "email", "code", "link"), *rows])


async def mark_voting_members(election, start_s, batch_index):
    """Mark 20 members while they cast, and have each of them cast again afterwards."""
    await election.sleep_until(start_s)
    credentials = [election.unused_credentials.pop() for _ in range(20)]
    for credential in credentials[:14]:
        cast_s = time.time() - election.load_start_s + election.rng.uniform(0, 3)
        election.schedule_voter(cast_s, credential, is_entitled=False)
    voters = {credential.voter_index for credential in credentials}
    write_member_list(election, "postal.csv", voters)
    output = f"voted-online-{batch_index}.csv"
    await election.run_command("postal", "mark", "postal.csv", "--output", output, *OFFICER_OPTIONS)
    with (election.directory / output).open(encoding="utf-8-sig") as file:
        online_voters = {int(row["member_id"]) for row in csv.DictReader(file)}
    election.history.postal_voters |= voters - online_voters
    for credential in credentials:
        is_online = credential.voter_index in online_voters
        election.schedule_voter(0, credential, is_entitled=is_online)


async def wait_for_online_count(election):
    while True:
        bodies = [await election.fetch_json(item, "/v1/decisions") for item in election.servers]
        if all(body and body["online_ballot_count"] is not None for body in bodies):
            return
        await asyncio.sleep(0.5)


async def count_paper_ballots(election, ballot_count):
    questions, history = election.manifest.questions, election.history
    history.paper_choices = [
        [draw_answer(question, election.rng) for question in questions] for _ in range(ballot_count)
    ]
    lines = [f"ballots = {ballot_count}"]
    for index, question in enumerate(questions):
        lines.append(f"[question.{index + 1}]")
        for option, label in enumerate(question.options):
            count = sum(option in choice[index] for choice in history.paper_choices)
            lines.append(f'"{label}" = {count}')
    (election.directory / "totals.toml").write_text("\n".join(lines))
    write_member_list(election, "returned.csv", sorted(history.postal_voters)[:ballot_count])
    arguments = ("returned.csv", "--totals", "totals.toml", "--yes", *OFFICER_OPTIONS)
    await election.run_command("postal", "count", *arguments)


async def confirm_turnout(election, trustee):
    path = trustee.data_directory / "status.json"
    while not path.exists() or not (json.loads(path.read_bytes())["key"] or {}).get("turnout"):
        await asyncio.sleep(0.2)
    directories = ("--keys", trustee.key_directory, "--data", trustee.data_directory)
    arguments = ("trustee", "confirm-turnout", *ELECTION_OPTIONS, *directories)
    await election.run_command(*arguments, input_text="y\n")


async def confirm_turnout_under_faults(election):
    """Two confirmations yield no result. A wiped trustee then adds the third, and one is lost."""
    first, second, third, fourth = election.trustees
    await asyncio.gather(confirm_turnout(election, first), confirm_turnout(election, second))
    await asyncio.gather(third.wipe_disk(), fourth.kill(), election.kill_all_servers())
    await election.start_servers([*election.servers, third])
    for server in election.servers:
        await election.wait_for_json(server, "/readyz")
        result = await election.fetch_json(server, "/v1/result")
        election.expect_condition(result is None, "two trustees' confirmations yielded a result")
    await first.kill()
    await confirm_turnout(election, third)
    await first.start()


async def mark_members_under_faults(election):
    write_codes_file(election)
    schedule_leaving_members(election, 44.5, 1, is_entitled=False)
    leader, _ = await find_leader_at(election, 3)
    await asyncio.gather(mark_voting_members(election, 3, 0), leader.pause(4))
    leader, _ = await find_leader_at(election, 20)
    marking = asyncio.create_task(mark_voting_members(election, 20, 1))
    await asyncio.sleep(1)
    await leader.wipe_disk()
    await restart_when_ready(election, leader)
    await marking


@register_decision_scenario(
    questions=REFERENCE,
    casts_per_s=2,
    has_trustee_key=True,
    startup_s=40,
    server_settings={"worker_count": 1},
)
async def encrypt_paper_with_trustee_key(election):
    """Seven paper ballots are added to the encrypted total, which the trustees endorse."""
    trustee_faults = asyncio.create_task(inject_trustee_faults(election))
    await mark_members_under_faults(election)
    await wait_for_online_count(election)
    await count_paper_ballots(election, 7)
    await trustee_faults
    await confirm_turnout_under_faults(election)


@register_decision_scenario(questions=SEVERAL_QUESTIONS)
async def publish_paper_after_recovery(election):
    """Every server loses its disk after the marks, and only the trustees have the ledger."""
    await mark_members_under_faults(election)
    await election.sleep_until(40)
    election.partition_servers(election.servers, election.servers)
    await asyncio.sleep(4)  # The trustees copy the last commit.
    await asyncio.gather(*(server.wipe_disk() for server in election.servers))
    election.heal_network()
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
    await resume_voting(election, election.servers[0])
    await wait_for_online_count(election)
    await count_paper_ballots(election, 12)


async def run_approval(election, servers, *command):
    keys = [item for server in servers for item in ("--keys", server.key_directory)]
    await election.run_command(*command, *ELECTION_OPTIONS, "--yes", *keys)


@register_decision_scenario()
async def waive_paper_across_restart(election):
    await mark_members_under_faults(election)
    await wait_for_online_count(election)
    await run_approval(election, election.servers[:3], "postal", "waive")
    await election.kill_all_servers()
    await election.start_servers(election.servers)
    await election.wait_for_json(election.servers[0], "/readyz")
    await run_approval(election, election.servers[3:4], "postal", "waive")


@register_decision_scenario(
    is_cancelled=True, has_trustee_key=True, startup_s=40, close_s=90, load_s=60
)
async def cancel_and_recover_older_disks(election):
    """Approvals of a replaced request are void, and a recovery from older disks reopens nothing."""
    schedule_leaving_members(election, 55, 1, is_entitled=False)
    leader, _ = await find_leader_at(election, 8)
    for server in election.servers:
        await server.back_up_disk()
    await election.run_command("cancel", "request", *ELECTION_OPTIONS, "--reason", "Replaced.")
    await run_approval(election, election.servers[2:], "cancel", "approve")
    await leader.wipe_disk()
    await leader.start()
    reason = ("--reason", CANCELLATION_REASON)
    await election.run_command("cancel", "request", *ELECTION_OPTIONS, *reason)
    await run_approval(election, election.servers[:3], "cancel", "approve")
    await election.kill_all_servers()
    await election.start_servers(election.servers)
    await election.sleep_until(40)
    status = await election.wait_for_json(election.servers[0], "/v1/status")
    election.expect_condition(status["phase"] == "open", "three approvals cancelled the election")
    await run_approval(election, election.servers[3:4], "cancel", "approve")
    election.history.cancellation_reason = CANCELLATION_REASON
    await asyncio.gather(*election.list_voter_tasks())
    await election.kill_all_servers()
    for server in election.servers:
        server.data_directory.rename(server.directory / "data.lost")
        server.data_directory.with_suffix(".backup").rename(server.data_directory)
    election.history.faults.append((time.time(), "recover"))
    await recover_servers(election, election.servers)
