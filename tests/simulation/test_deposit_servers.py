"""The servers' side of deposits and sets: gateways, holders, copies and the assembly of sets."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.deposit_entries import (
    DepositsAbandoned,
    DepositsChecked,
    DepositsRecorded,
    SetOpened,
    compute_abandonment_digest,
    sign_trustee_entry,
)
from ruvera.election.entries import encode_entry
from ruvera.election.limits import compute_holder_count
from ruvera.ledger.pending_deposits import Check
from ruvera.node.deposits import abandonment, holder
from ruvera.node.deposits.copier import COPY_DELAY_S, SCAN_INTERVAL_S
from ruvera.node.deposits.messages import (
    DepositCopies,
    StoreDeposits,
    StoreSetEvidence,
    UploadAttested,
)
from ruvera.node.deposits.monitor import TRUSTEE_TIMEOUT_S
from ruvera.node.deposits.verification import summarize_deposit
from ruvera.node.evidence.messages import StoreEvidence
from ruvera.protocol import frames
from ruvera.protocol.deposit import compute_deposit_digest
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.gateways import RawDevice, create_open
from tests.simulation.harness.observers import list_entries, record_messages
from tests.support.deposit_ballots import create_test_deposit
from tests.support.elections import OFFICER_KEY
from tests.support.ledgers import create_resumption

RESERVE_SIZE = 12


@pytest.fixture
def election(standing_election):
    return standing_election


@pytest.fixture
def grace_s():
    return 10


def add_depositors(election, count):
    devices = election.add_leaving_devices(count, spread_s=1, rtt_ms=70.0)
    election.wait_for_devices(devices)
    assert all(device.deposit_s is not None for device in devices)


def create_deposit(election, voter_index, **options):
    key = election.fetch_election_key()
    return create_test_deposit(election.configuration, key, voter_index, **options)


def stop_trustees(election, count=4):
    for trustee in election.trustees[:count]:
        trustee.crash()


def list_warnings(election):
    return [item.code for item in election.list_honest_nodes()[0].deposits.monitor.find_warnings()]


def list_frames(device, frame_type):
    return [frame for frame in device.received if isinstance(frame, frame_type)]


@pytest.mark.parametrize("server_count", [8])
@pytest.mark.parametrize("lost_region", [None, 1, 2])
def test_an_unnoticed_loss_of_a_region_costs_a_deposit_no_timeout(election, lost_region):
    world, gateway = election.world, election.world.hosts[0]
    device = RawDevice(election, 0, election.create_hello(0, gateway=0))
    world.run_for(0.3)
    lost_servers = [host.index for host in world.hosts if host.region == lost_region]
    assert gateway.index not in lost_servers
    world.message_filters.append(
        lambda _, receiver, message: (
            receiver not in lost_servers or not isinstance(message, StoreDeposits)
        )
    )
    device.send_frame(deposit := create_deposit(election, 0))
    world.run_until(lambda: list_frames(device, frames.Deposited), 0.35, 0.01)
    (entry,) = list_entries(election, DepositsRecorded)
    digest = compute_deposit_digest(election.manifest.digest, deposit.public)
    assert len(entry.holders) == compute_holder_count(election.manifest)
    assert len({world.hosts[index].region for index in entry.holders}) > 1
    assert all(world.hosts[i].program.deposits.table.has_deposit(digest) for i in entry.holders)


def test_a_holder_attests_only_after_its_fsync(election):
    conditions, replies = election.world.conditions, record_messages(election, UploadAttested)
    conditions.min_fsync_s = conditions.max_fsync_s = 0.5
    election.world.hosts[0].runtime.send(1, StoreDeposits((create_deposit(election, 0),)))
    election.world.run_for(0.45)
    assert not replies
    election.world.run_until(lambda: replies, 1)


def test_a_holder_refuses_a_changed_share_and_too_many_unrecorded_deposits(election, monkeypatch):
    monkeypatch.setattr(holder, "MAX_UNRECORDED_BATCH_COUNT", 1)
    world, replies = election.world, record_messages(election, UploadAttested)
    batch_size = holder.compute_max_batch_size(election.manifest)
    *deposits, last = [create_deposit(election, 0, seed=seed) for seed in range(batch_size + 1)]
    changed = replace(last, shares=last.shares[::-1])
    for sender, batch, reply_count in [
        (0, [changed], 0),
        (0, [*deposits, last], 0),
        (0, deposits, 1),
        (0, [last], 1),
        (2, [last], 2),
    ]:
        world.hosts[sender].runtime.send(1, StoreDeposits(tuple(batch)))
        world.run_for(0.2)
        assert len(replies) == reply_count


def test_a_gateway_refuses_the_deposit_of_another_voter(election):
    device = RawDevice(election, 1, election.create_hello(0))
    device.send_frame(create_deposit(election, 1))
    election.world.run_for(1)
    assert device.received[-1].reason is frames.RefusalReason.INVALID_BALLOT
    assert not list_entries(election, DepositsRecorded)


def test_a_depositor_occupies_no_admission_slot_and_gets_its_proof_again(election):
    stop_trustees(election)
    add_depositors(election, 3)
    gateway = election.world.hosts[1].program.gateway
    gateway.load.limit.admits_voter = lambda _: False
    device = RawDevice(election, 1, create_open(election, 0), election.create_hello(0))
    election.world.run_for(10)
    (deposited,) = list_frames(device, frames.Deposited)
    assert device.received[0].deposit_entry.payload == deposited.entry.payload
    assert device.received[-1].reason is frames.WaitReason.SET
    assert not gateway.queued_count
    assert not list_frames(device, frames.DepositRequest)


def test_a_deposit_that_the_close_left_uncounted_is_not_proven_again(election):
    add_depositors(election, 1)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().tally, 120, "result")
    device = RawDevice(election, 1, create_open(election, 0), election.create_hello(0))
    election.world.run_for(5)
    assert device.received[0].deposit_entry is None
    assert not list_frames(device, frames.Deposited)
    assert device.received[-1].reason is frames.RefusalReason.CLOSED


def test_old_deposits_survive_the_disks_of_all_their_holders(election):
    stop_trustees(election)
    add_depositors(election, 10)
    election.world.run_for(COPY_DELAY_S + 3 * SCAN_INTERVAL_S)
    for node in election.list_honest_nodes()[1:]:
        node.deposits.table.erase_all()
    for host in election.world.hosts[1:3]:
        election.crash_server(host.index)
        host.wipe_disk()
        host.start()
        election.wait_until(lambda host=host: host.program.deposits.copier.is_restored, 60, "copy")
        digests = election.deposits.deposits
        assert all(map(host.program.deposits.table.has_deposit, digests))
    for trustee in election.trustees:
        trustee.start()
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(10))


def test_trustees_supply_the_deposits_that_every_server_has_lost(election):
    add_depositors(election, 10)
    election.world.run_for(10)
    for node in election.list_honest_nodes():
        node.deposits.table.erase_all()
    assert not finish_election(election, timeout_s=120)
    assert election.list_set_voters() == list(range(10))


@pytest.mark.parametrize("part", ["signature", "proof", "shares"])
def test_a_copy_with_an_invalid_part_is_not_stored(election, part):
    for trustee in election.trustees:
        trustee.crash()  # It would supply the valid deposit.
    add_depositors(election, 1)
    ((digest, observed),) = election.deposits.deposits.items()
    node = election.world.hosts[1].program
    node.deposits.table.erase_all()
    record_messages(election, DepositCopies, lambda item: item.deposits == (observed.frame,))
    node.deposits.copier.fetch_deposits([node.context.state.deposits.get_deposit(0)])
    frame, public = observed.frame, observed.frame.public
    ballot = replace(public.join.ballot, pad_proof=public.join.ballot.pad_proof[::-1])
    forged = {
        "signature": replace(frame, public=replace(public, signature=bytes(64))),
        "proof": replace(frame, public=replace(public, join=replace(public.join, ballot=ballot))),
        "shares": replace(frame, shares=frame.shares[::-1]),
    }[part]
    election.world.hosts[0].runtime.send(1, DepositCopies((forged,)))
    election.world.run_for(15)
    assert not node.deposits.table.has_deposit(digest)
    assert list(node.deposits.monitor.find_warnings())[-1].code == "deposits_missing"


def test_other_servers_take_over_from_an_idle_leader_and_an_idle_assembler(election):
    add_depositors(election, 10)
    opener = election.world.hosts[election.find_leader()].program.deposits.set_opener
    opener._submit_if_due = lambda *_: None
    uploads = record_messages(election, StoreSetEvidence)
    election.world.message_filters.append(
        lambda sender, _, item: not isinstance(item, StoreSetEvidence) or sender != uploads[0][0]
    )
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(10))
    assert len({sender for sender, _, _ in uploads}) == 2


@pytest.mark.parametrize("window_s", [None, 40_000])
def test_reserve_stays_pending_for_the_last_members_however_many_are_expected(election, window_s):
    """K704: a set took the idle reserve, and fewer than ten later members stayed uncounted."""
    if window_s:
        election.schedule_close(window_s)
    add_depositors(election, RESERVE_SIZE)
    election.world.run_for(30)
    assert not list_entries(election, SetOpened)
    add_depositors(election, 9)
    assert not finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + 9


def test_status_warns_of_late_trustees_and_of_too_few_deposits(election):
    stop_trustees(election, 1)
    add_depositors(election, 2)
    assert not list_warnings(election)
    election.world.run_for(TRUSTEE_TIMEOUT_S + 2)
    assert list_warnings(election) == ["late_trustees"]
    [warning] = election.list_honest_nodes()[0].deposits.monitor.find_warnings()
    assert "deposits wait" not in warning.message
    election.trustees[1].crash()
    add_depositors(election, 1)
    election.schedule_close(3600)
    election.world.run_for(TRUSTEE_TIMEOUT_S + 2)
    assert list_warnings(election) == ["too_few_trustees", "too_few_deposits"]


def test_status_does_not_rely_on_a_trustee_who_cannot_use_a_deposit(election):
    stop_trustees(election, 2)
    add_depositors(election, 1)
    signing_key = election.configuration.trustee_identities[0].signing_key
    checks = DepositsChecked(0, b"", unusable=(0,))
    entry = sign_trustee_entry(election.manifest, signing_key, checks)
    election.world.hosts[0].program.context.replica.submit(encode_entry(entry))
    election.world.run_for(TRUSTEE_TIMEOUT_S + 4)
    assert election.get_state().deposits.pending.get_check(0, 0) is Check.UNUSABLE
    assert list_warnings(election) == ["too_few_trustees"]


@pytest.mark.parametrize("has_officer", [True, False])
def test_deposits_are_abandoned_only_with_consent_and_after_a_stall(
    election, monkeypatch, has_officer
):
    monkeypatch.setattr(abandonment, "MIN_STALL_S", 30.0)
    stop_trustees(election)
    add_depositors(election, 10)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().grace_ended_index, 120, "end of the grace")
    nodes, manifest = election.list_honest_nodes(), election.manifest
    for node in nodes[: manifest.quorum - 1]:
        node.deposits.abandonment.has_consent = True
    if has_officer:
        digest = compute_abandonment_digest(manifest.digest, b"")
        signature = OFFICER_KEY.sign(digest)
        for node in nodes:
            node.deposits.abandonment.accept_officer_signature(signature)
    election.world.run_for(25 if has_officer else 60)
    assert not list_entries(election, DepositsAbandoned)
    assert "3 trustees must run `ruvera trustee run`" in nodes[0].describe_blockers()[0]
    nodes[-1].deposits.abandonment.has_consent = not has_officer
    election.wait_until(lambda: election.get_state().tally, 30, "result")
    assert election.get_state().deposits.is_abandoned


def test_skipped_deposits_free_the_senders_quota(election, monkeypatch):
    batch_size = holder.compute_max_batch_size(election.manifest)
    monkeypatch.setattr(holder, "MAX_UNRECORDED_BATCH_COUNT", 2 / batch_size)
    node = election.world.hosts[0].program
    for seed in range(5):
        deposit = create_deposit(election, 0, seed=seed)
        node.deposits.recorder.add_deposit(deposit, summarize_deposit(node.context, deposit))
        election.world.run_for(0.5)
    assert len(list_entries(election, DepositsRecorded)) == 5


def test_deposits_and_the_members_of_an_open_cluster_are_counted_after_a_recovery(election):
    world = election.world
    election.schedule_close(600)
    add_depositors(election, RESERVE_SIZE)
    stalled_uploads = record_messages(election, StoreEvidence, lambda _: True)
    members = election.add_devices(20, rtt_ms=70.0)
    election.wait_until(lambda: stalled_uploads, 5, "open cluster")
    world.run_for(0.3)
    assert election.get_state().open_clusters
    for host in world.hosts:
        election.crash_server(host.index)
    world.message_filters.pop()
    for host in world.hosts:
        record_recovery_consent(host.disk, election.manifest, are_trustees_waived=True)
        host.start()
    election.wait_until(lambda: election.get_state().recoveries, 60, "recovery")
    entry_count = len(election.ledger.entries)
    world.run_for(20)
    new_entries = (entry for _, entry, _ in election.ledger.entries[entry_count:])
    assert not any(isinstance(entry, DepositsRecorded) for entry in new_entries)
    resumption = encode_entry(create_resumption(election.get_state()))
    world.hosts[0].program.context.replica.submit(resumption)
    election.wait_until(lambda: all(item.deposit_s for item in members), 30, "deposits")
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(RESERVE_SIZE + 20))
