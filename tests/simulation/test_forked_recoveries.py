"""A recovery drops a running holder's commit only for a named root. Times are virtual.

Set RUVERA_FORK_SEEDS=FIRST-LAST for other seeds.
"""

import os
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.api.mirror_messages import MirrorUpload
from ruvera.consensus.messages import CopySummary
from ruvera.consensus.mirror_slices import get_history
from ruvera.consensus.startup.branch_choice import BranchChoice
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.consensus.startup.shown_copies import ShownCopies
from ruvera.errors import VerificationError
from tests.simulation.harness.fork_monitor import Consent
from tests.simulation.harness.forked_election import BALLOT_COUNT, ForkedElection
from tests.simulation.harness.violations import ViolationError
from tests.support.branch_choice import CHOICE_PREFIX

pytestmark = pytest.mark.usefixtures("full_rosters")

FIRST_SEED, LAST_SEED = map(int, os.environ.get("RUVERA_FORK_SEEDS", "0-3").split("-"))
MAX_CHOICE_COUNT = 3
WAIVER = Consent(are_trustees_waived=True)
DISCARD = Consent(may_discard_commits=True)
DISCARD_AND_WAIVER = Consent(may_discard_commits=True, are_trustees_waived=True)


@pytest.fixture
def election():
    with ForkedElection() as election:
        election.wait_until_open()
        election.world.run_for(6)
        yield election


def fork_ledger(election, holders, later_branch="rolled back"):
    """Leave ballots only with `holders`, which have reported that. Return the newer directories."""
    snapshots = election.create_snapshots()
    election.cast_ballots()
    if later_branch == "lost":
        election.advance_term()
    lost_term, newer_snapshots = election.list_replicas()[0].term, election.create_snapshots()
    for holder in holders:
        holder.crash()
    election.roll_back(snapshots)
    if later_branch == "rolled back":
        election.advance_term(lost_term)
    assert (election.list_replicas()[0].term > lost_term) == (later_branch == "rolled back")
    for holder in holders:
        holder.start()
    if holders:
        election.wait_until(lambda: election.get_state().is_awaiting_recovery, 30, "report")
    election.world.run_for(2)
    return [disk for disk, _, _ in newer_snapshots]


def find_branch(branches, ballot_count):
    return next(item for item in branches if item.ballot_count == ballot_count)


def describe_blocker(election):
    return election.list_replicas()[0].describe_blocker()


@pytest.mark.parametrize("later_branch", ["lost", "rolled back"])
@pytest.mark.parametrize("kept_count", [BALLOT_COUNT, 0])
def test_mirror_and_trustees_on_two_branches_wait_for_a_root(election, later_branch, kept_count):
    """K716."""
    fork_ledger(election, election.mirrors, later_branch)
    election.start_trustees()
    election.world.run_for(5)
    election.empty_directories()
    assert not election.try_recovery(DISCARD)
    branches = election.list_branches()
    assert "a mirror" in find_branch(branches, BALLOT_COUNT).holders
    names = {f"trustee {item.name}" for item in election.manifest.trustees}
    assert names <= set(find_branch(branches, 0).holders)
    assert election.keep_branch(find_branch(branches, kept_count), branches)
    assert election.get_state().ballot_count == kept_count
    for holder in (*election.mirrors, *election.trustees):
        holder.wait_until_current(requires_evidence=False)


@pytest.mark.parametrize("later_branch", ["lost", "rolled back"])
def test_servers_on_two_branches_wait_for_a_root(election, later_branch):
    election.mirrors[0].crash()
    newer_disks = fork_ledger(election, [], later_branch)
    election.stop_servers()
    election.world.hosts[3].restore_disk(newer_disks[3])
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    for server in range(5):
        branches = election.list_branches(server)
        branch = find_branch(branches, BALLOT_COUNT)
        assert branch.holders == [f"server {election.manifest.servers[3].name}"]
    assert election.keep_branch(branch, branches)
    assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("consent", [WAIVER, DISCARD_AND_WAIVER])
def test_opening_of_a_rolled_back_key_directory_does_not_override_a_mirror(consent):
    """K717. The mirror's copy lacks the key directories' commit, so it needs both consents."""
    with ForkedElection() as election:
        snapshots, (mirror,) = election.create_snapshots(), election.mirrors
        election.wait_until_open()
        election.cast_ballots()
        mirror.crash()
        election.roll_back(snapshots)
        election.empty_directories()
        mirror.start()
        assert not election.try_recovery(consent)
        (branch,) = election.list_branches()
        assert branch.ballot_count == BALLOT_COUNT
        assert not election.try_recovery(WAIVER._replace(kept_root=branch.root))
        assert election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=branch.root))
        assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("has_backups", [False, True])
def test_mirror_that_missed_a_harmless_recovery_is_named_and_kept(election, has_backups):
    """K718."""
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    election.cast_ballots()
    mirror.crash()
    assert election.try_recovery(WAIVER)
    election.empty_directories()
    for host in election.world.hosts if has_backups else ():
        host.restore_disk(snapshots[host.index][0])
    mirror.start()
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    branch = find_branch(election.list_branches(), BALLOT_COUNT)
    assert "lacks a recovery" in branch.notes
    assert election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=branch.root))
    assert election.get_state().ballot_count == BALLOT_COUNT


def test_copies_of_trustees_are_dropped_only_with_a_root_and_the_waiver(election):
    """K719."""
    election.mirrors[0].crash()
    election.start_trustees()
    fork_ledger(election, election.trustees)
    assert not election.try_recovery()
    assert not election.try_recovery(WAIVER)
    root = find_branch(election.list_branches(), 0).root
    assert not election.try_recovery(Consent(root, may_discard_commits=True))
    assert "lacks entries of a trustee" in describe_blocker(election)
    assert election.try_recovery(WAIVER._replace(kept_root=root))
    assert election.get_state().ballot_count == 0


@pytest.mark.parametrize("empty_count", [0, 4])
def test_retired_branch_neither_wins_nor_blocks(election, empty_count):
    (mirror,) = election.mirrors
    fork_ledger(election, [mirror], "lost")
    mirror.crash()
    assert election.try_recovery(WAIVER)
    election.empty_directories(range(empty_count))
    mirror.start()
    assert election.try_recovery(WAIVER)
    assert election.get_state().ballot_count == 0


def test_branch_whose_lost_recovery_was_reported_and_retired_does_not_block(election):
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    assert election.try_recovery(WAIVER)
    mirror.wait_until_current()
    mirror.crash()
    election.roll_back(snapshots)
    mirror.start()
    election.wait_until(lambda: election.get_state().is_awaiting_recovery, 30, "report")
    mirror.crash()
    assert election.try_recovery(WAIVER)
    election.stop_servers()
    mirror.start()
    assert election.try_recovery(WAIVER)


def restore_disks(election, snapshots):
    election.stop_servers()
    for host, (disk, _, _) in zip(election.world.hosts, snapshots, strict=True):
        host.restore_disk(disk)


@pytest.mark.parametrize("empty_count", [0, 4])
def test_retired_directories_win_only_with_their_root(election, empty_count):
    election.mirrors[0].crash()
    snapshots = election.create_snapshots()
    election.cast_ballots()
    newer_snapshots = election.create_snapshots()
    restore_disks(election, snapshots)
    assert election.try_recovery(WAIVER)
    restore_disks(election, newer_snapshots)
    election.empty_directories(range(empty_count))
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    branches = election.list_branches()
    assert election.keep_branch(find_branch(branches, BALLOT_COUNT), branches)
    assert election.get_state().ballot_count == BALLOT_COUNT


def close_election(election):
    election.schedule_close()
    election.wait_until(lambda: election.get_state().counts, 200, "result")
    election.world.run_for(2)
    return election.get_state().counts


def test_named_root_does_not_override_a_close_that_only_a_mirror_holds(election):
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    election.cast_ballots()
    counts = close_election(election)
    for holder in (mirror, *election.trustees):
        holder.crash()
    election.roll_back(snapshots)
    election.stop_servers()
    mirror.start()
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    branches = election.list_branches()
    assert not election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=branches[0].root))
    assert "lacks a signed close" in describe_blocker(election)
    election.empty_directories()
    root = next(item.root for item in branches if "closed" in item.notes)
    assert election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
    assert election.get_state().counts == counts


def test_named_root_does_not_override_the_close_in_the_key_directories(election):
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    election.cast_ballots()
    mirror.crash()
    root = mirror.mirror.ledger.log.checkpoint.root
    election.roll_back(snapshots)
    close_election(election)
    for trustee in election.trustees:
        trustee.crash()
    election.empty_directories()
    mirror.start()
    assert not election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
    assert CHOICE_PREFIX in describe_blocker(election)


def test_root_of_the_common_prefix_chooses_no_branch():
    with ForkedElection(mirror_count=3) as election:
        first, second, prefix_holder = election.mirrors
        election.wait_until_open()
        election.world.run_for(6)
        second.crash()
        prefix_holder.crash()
        election.world.run_for(2)
        snapshots, root = (
            election.create_snapshots(),
            prefix_holder.mirror.ledger.log.checkpoint.root,
        )
        election.cast_ballots()
        first.crash()
        election.roll_back(snapshots)
        second.start()
        election.world.run_for(5)
        election.empty_directories()
        first.start()
        prefix_holder.start()
        assert not election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
        assert "several branches may extend" in describe_blocker(election)


def test_unknown_root_recovers_nothing(election):
    assert not election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=bytes(32)))
    assert "lacks the root that --keep names" in describe_blocker(election)
    assert election.try_recovery(WAIVER)


def test_uploads_can_neither_claim_a_close_nor_fill_the_memory(election, monkeypatch):
    monkeypatch.setattr("ruvera.consensus.startup.shown_copies.MAX_ANONYMOUS_COPY_COUNT", 2)
    replica, slices = election.list_replicas()[0], {}
    for _ in range(3):
        election.advance_term()
        slices[replica.committed_size] = replica.mirror_transfer.build_slice(0)
    last_slice, entry = slices[replica.committed_size], replica.prove_entry(0)
    election.stop_servers()
    (host := election.world.hosts[0]).start()
    election.world.run_for(1)
    service = host.program.mirror_service
    for close in (entry, replace(entry, index=1)):
        with pytest.raises(VerificationError):
            service.handle_upload(
                MirrorUpload(bytes(32), last_slice, summary=CopySummary(0, close))
            )
    for item in slices.values():
        service.handle_upload(MirrorUpload(bytes(32), item))
    copies = host.program.context.replica._lock_transfer.branch_choice.copies
    assert len(copies.list_copies()) == 2


def run_random_fork(election):
    """Each holder runs on the lost branch, on the rolled-back one, or on neither."""
    rng, world = election.rng, election.world
    groups = [[], [], []]
    for holder in (*election.mirrors, *election.trustees):
        rng.choice(groups).append(holder)
    for holder in (*groups[1], *groups[2]):
        holder.crash()
    world.run_for(2)
    snapshots = election.create_snapshots()
    for holders in groups[:2]:
        if holders is groups[1]:
            newer_snapshots = election.create_snapshots()
            election.roll_back(snapshots)
            for holder in holders:
                holder.start()
        devices = election.add_devices(rng.choice([0, BALLOT_COUNT]), rtt_ms=70)
        world.run_for(8)
        election.silence_devices(devices)
        if rng.random() < 0.5:
            election.advance_term()
        for holder in holders:
            holder.crash()
    if rng.random() < 0.5:
        election.stop_servers()
    for holder in (*election.mirrors, *election.trustees):
        holder.start()
    world.run_for(5)
    election.stop_servers()
    empty_rate, newer_rate = rng.choice([0, 0.5, 1]), rng.choice([0, 0, 0.3])
    for host in world.hosts:
        if rng.random() < newer_rate:
            host.restore_disk(newer_snapshots[host.index][0])
        elif rng.random() < empty_rate:
            host.wipe_disk()


def recover_with_random_choices(election):
    rng = election.rng
    is_recovered = election.try_recovery(Consent(None, True, rng.random() < 0.5))
    for _ in range(MAX_CHOICE_COUNT):
        if not is_recovered:
            branches = election.list_branches(rng.randrange(len(election.world.hosts)))
            branch = rng.choice(branches)
            if rng.random() < 0.3:  # Neither the waiver, nor empty directories.
                is_recovered = election.try_recovery(Consent(branch.root, True))
            is_recovered = is_recovered or election.keep_branch(branch, branches)
    if not is_recovered:
        raise ViolationError("fork", f"no recovery: {describe_blocker(election)}")


def run_forked_election(seed):
    with ForkedElection(seed, (5, 3)[seed % 2], mirror_count=2) as election:
        election.wait_until_open()
        election.start_trustees()
        for _ in range(2):
            election.world.run_for(6)
            run_random_fork(election)
            recover_with_random_choices(election)
            election.resume_voting()


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_two_recoveries_after_forks_drop_only_what_the_operators_chose(seed):
    run_forked_election(seed)


def test_monitor_detects_a_recovery_that_chooses_by_itself():
    with (
        patch.object(BranchChoice, "is_pending", False),
        pytest.raises(ViolationError, match="dropped without a named root"),
    ):
        for seed in range(4):
            run_forked_election(seed)


def test_server_that_starts_after_the_recovery_joins_it_with_the_named_root(election):
    fork_ledger(election, election.mirrors)
    election.empty_directories()
    root = election.mirrors[0].mirror.ledger.log.checkpoint.root
    *hosts, late_host = election.world.hosts
    election.ledger.start_recovery()
    for host in election.world.hosts:
        record_recovery_consent(host.disk, election.manifest, True, True, root)
    for host in hosts:
        host.start()
    election.wait_until(lambda: all(r.is_live for r in election.list_replicas()), 40, "recovery")
    election.world.run_for(5)
    late_host.start()
    election.wait_until(lambda: late_host.program.context.replica.is_live, 20, "rejoin")
    assert late_host.program.context.state.ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("empty_count", [0, 4])
def test_branch_that_began_after_a_recovery_is_not_retired_by_it(election, empty_count):
    """K810."""
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    mirror.crash()
    assert election.try_recovery(WAIVER)
    election.world.run_for(5)  # A server stores its checkpoint every 4 s.
    recovered_snapshots = election.create_snapshots()
    election.roll_back(snapshots)
    mirror.host.wipe_disk()
    mirror.start()
    election.cast_ballots()
    restore_disks(election, recovered_snapshots)
    election.empty_directories(range(empty_count))
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    branches = election.list_branches()
    assert election.keep_branch(find_branch(branches, BALLOT_COUNT), branches)
    assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("names_root", [True, False])
def test_recovery_drops_no_close_that_only_one_key_directory_proves(election, names_root):
    """K811."""
    election.mirrors[0].crash()
    snapshots = election.create_snapshots()
    election.cast_ballots()
    counts = close_election(election)
    closed_disk, *key_directory = election.create_snapshots()[0]
    for trustee in election.trustees:
        trustee.crash()
    election.roll_back(snapshots)
    root = election.list_replicas()[1].checkpoint.root
    election.empty_directories([0])
    election.key_stores[0].record, election.key_stores[0].segments = key_directory
    consent = DISCARD_AND_WAIVER._replace(kept_root=root if names_root else None)
    assert not election.try_recovery(consent)
    assert "lacks a signed close" in election.list_replicas()[1].describe_blocker()
    election.stop_servers()
    election.world.hosts[0].restore_disk(closed_disk)
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    root = next(item.root for item in election.list_branches(1) if "closed" in item.notes)
    election.empty_directories(range(1, 5))
    is_recovered = election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
    assert is_recovered, describe_blocker(election)
    assert election.get_state().counts == counts


def test_status_names_each_option_that_the_loss_of_all_disks_needs(election):
    """K813. The servers fetch the mirror's copy, and are then listed as its holders."""
    (mirror,) = election.mirrors
    election.cast_ballots()
    mirror.crash()
    election.advance_term()
    election.empty_directories()
    mirror.start()
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    (branch,) = election.list_branches()
    assert branch.has_holder("server")
    assert "Add --discard-unavailable-commits in any case" in describe_blocker(election)
    assert election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=branch.root))
    assert election.get_state().ballot_count == BALLOT_COUNT


def start_branch_after_recovery(election):
    """Roll back to before a recovery, and cast ballots. Return the recovered snapshots."""
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    mirror.crash()
    assert election.try_recovery(WAIVER)
    election.world.run_for(5)  # A server stores its checkpoint every 4 s.
    recovered_snapshots = election.create_snapshots()
    election.roll_back(snapshots)
    mirror.host.wipe_disk()
    mirror.start()
    election.cast_ballots()
    return recovered_snapshots


def restore_both_directories(election, snapshots):
    restore_disks(election, snapshots)
    for store, (_, record, segments) in zip(election.key_stores, snapshots, strict=True):
        store.record, store.segments = record, segments


def test_recovery_retires_no_closed_branch(election):
    """K810."""
    recovered_snapshots = start_branch_after_recovery(election)
    counts = close_election(election)
    for trustee in election.trustees:
        trustee.crash()
    restore_both_directories(election, recovered_snapshots)
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    root = next(item.root for item in election.list_branches() if "closed" in item.notes)
    election.empty_directories()
    is_recovered = election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
    assert is_recovered, describe_blocker(election)
    assert election.get_state().counts == counts


@pytest.mark.parametrize("kept_count", [BALLOT_COUNT, 0])
def test_recovered_key_directories_retire_no_branch_that_began_later(election, kept_count):
    """K810."""
    restore_both_directories(election, start_branch_after_recovery(election))
    assert not election.try_recovery(DISCARD_AND_WAIVER)
    branches = election.list_branches()
    assert election.keep_branch(find_branch(branches, kept_count), branches)
    assert election.get_state().ballot_count == kept_count
    election.mirrors[0].wait_until_current(requires_evidence=False)


@pytest.mark.parametrize("servers_without_consent", [(), (3,)])
def test_only_server_with_a_later_branch_keeps_running_until_the_choice(
    election, servers_without_consent
):
    """K810, K925. Its peers prove a recovery that it lacks."""
    recovered_snapshots = start_branch_after_recovery(election)
    recovered_snapshots[3] = election.create_snapshots()[3]
    election.mirrors[0].crash()
    restore_both_directories(election, recovered_snapshots)
    assert not election.try_recovery(DISCARD_AND_WAIVER, servers_without_consent)
    assert election.world.hosts[3].is_running
    for server in sorted(set(range(5)).difference(servers_without_consent)):
        branches = election.list_branches(server)
        branch = find_branch(branches, BALLOT_COUNT)
        assert branch.holders == [f"server {election.manifest.servers[3].name}"]
    assert election.keep_branch(branch, branches)
    assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.parametrize("empty_count", [0, 4, 5])
def test_dropped_branch_that_no_recovery_names_only_asks_for_a_root(election, empty_count):
    """A mirror that slept through the recovery cannot be told from one on a later branch."""
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    election.cast_ballots()
    mirror.crash()
    restore_both_directories(election, snapshots)
    assert election.try_recovery(WAIVER)
    election.start_trustees()
    election.world.run_for(5)
    election.empty_directories(range(empty_count))
    mirror.start()
    assert not election.try_recovery(DISCARD)
    assert all(item.context.state.ballot_count == 0 for item in election.list_honest_nodes())
    branches = election.list_branches()
    assert election.keep_branch(find_branch(branches, 0), branches)
    assert len(election.get_state().recoveries) == 2


def test_close_of_a_dropped_branch_admits_no_recovery_but_its_own(election):
    """The open branch would decrypt a second total."""
    snapshots, (mirror,) = election.create_snapshots(), election.mirrors
    election.cast_ballots()
    counts = close_election(election)
    for holder in (mirror, *election.trustees):
        holder.crash()
    restore_both_directories(election, snapshots)
    assert election.try_recovery(WAIVER)
    election.stop_servers()
    mirror.start()
    assert not election.try_recovery(WAIVER)
    branches = election.list_branches()
    assert not election.try_recovery(WAIVER._replace(kept_root=find_branch(branches, 0).root))
    assert "lacks a signed close" in describe_blocker(election)
    root = next(item.root for item in branches if "closed" in item.notes)
    election.empty_directories()
    assert election.try_recovery(DISCARD_AND_WAIVER._replace(kept_root=root))
    assert election.get_state().counts == counts


def test_branch_is_listed_with_the_ballots_after_its_stored_certificate(election):
    """K921. The servers crash just after the receipts."""
    election.mirrors[0].crash()
    snapshots = election.create_snapshots()
    devices = election.add_devices(BALLOT_COUNT, rtt_ms=70)
    election.wait_until(lambda: all(item.has_receipt for item in devices), 60, "receipts")
    election.stop_servers()
    newer_disk, _, _ = election.create_snapshots()[3]
    election.roll_back(snapshots)
    election.advance_term()
    election.stop_servers()
    election.world.hosts[3].restore_disk(newer_disk)
    assert not election.try_recovery(WAIVER)
    assert election.world.hosts[3].program.context.state.ballot_count == 0
    branches = election.list_branches()
    assert election.keep_branch(find_branch(branches, BALLOT_COUNT), branches)
    assert election.get_state().ballot_count == BALLOT_COUNT


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K920")
def test_cold_start_on_recovered_snapshots_is_reported_by_a_later_branch(election):
    election.roll_back(start_branch_after_recovery(election))
    election.world.run_for(30)
    if not election.get_state().is_awaiting_recovery:
        pytest.fail(f"the loss of {BALLOT_COUNT} ballots that a mirror holds is not reported")


def run_later_branch(seed):
    """Each server and holder is on the recovered ledger, or on one that began after it."""
    with ForkedElection(seed, (5, 3)[seed % 2], mirror_count=2) as election:
        rng, world = election.rng, election.world
        election.wait_until_open()
        election.start_trustees()
        world.run_for(6)
        holders = [*election.mirrors, *election.trustees]
        later_holders = rng.sample(holders, rng.randint(1, len(holders)))
        for holder in later_holders:
            holder.crash()
        world.run_for(2)
        snapshots = election.create_snapshots()
        if not election.try_recovery(WAIVER):
            raise ViolationError("fork", f"no first recovery: {describe_blocker(election)}")
        world.run_for(5)
        recovered_snapshots = election.create_snapshots()
        for holder in holders:
            holder.crash()
        election.roll_back(snapshots)
        for holder in later_holders:
            holder.start()
        election.cast_ballots()
        later_snapshots, later_rate = election.create_snapshots(), rng.choice([0, 0, 0.3])
        pairs = zip(recovered_snapshots, later_snapshots, strict=True)
        restore_both_directories(election, [pair[rng.random() < later_rate] for pair in pairs])
        empty_rate = rng.choice([0, 0.5, 1])
        election.empty_directories([x.index for x in world.hosts if rng.random() < empty_rate])
        for holder in holders:
            if holder not in later_holders:
                holder.start()
        recover_with_random_choices(election)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_recovery_drops_a_later_branch_only_if_the_operators_chose(seed):
    run_later_branch(seed)


def test_monitor_detects_that_a_missing_recovery_retires_a_branch(election):
    def would_drop(copies, copy):
        own_history = get_history(copies.get_own_commit())
        return not (copies.is_committed(copy.commit) or copy.commit.history < own_history)

    restore_both_directories(election, start_branch_after_recovery(election))
    with (
        patch.object(ShownCopies, "would_drop", would_drop),
        pytest.raises(ViolationError, match="dropped without a named root"),
    ):
        election.try_recovery(DISCARD_AND_WAIVER)
