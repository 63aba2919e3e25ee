"""A deposit outlasts its holders' disks, and is not proven while no server has it."""

import pytest
from msgspec.structs import replace

from ruvera.api.officer_responses import VotedFlag
from ruvera.api.voted_flags import compute_voted_flags
from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.errors import VerificationError
from ruvera.ledger.deposits import UncountedReason
from ruvera.node.deposits.copier import COPY_DELAY_S
from ruvera.node.lobby.exclusive_requests import ExclusiveRequests
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.gateways import RawDevice, create_open, restrict_gateways
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.recovery_steps import create_snapshots, recover_from_snapshots
from tests.simulation.harness.uncounted_voters import compute_promised_stay_s


@pytest.fixture
def election(standing_election):
    for trustee in standing_election.trustees:
        trustee.crash()
    return standing_election


def add_depositors(election, count, **columns):
    devices = election.add_leaving_devices(count, spread_s=1, rtt_ms=70.0, **columns)
    election.wait_until(lambda: all(device.deposit_s for device in devices), 10, "deposits")
    return devices


def assert_all_counted(election):
    for trustee in election.trustees:
        trustee.start()
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(10))


def fetch_welcome(election, voter_index):
    device = RawDevice(election, 1, create_open(election, voter_index))
    election.world.run_for(1)
    return next(frame for frame in device.received if isinstance(frame, frames.Welcome))


@pytest.mark.parametrize("server_count", [12])
def test_every_server_copies_a_deposit_at_once_in_light_traffic(election):
    add_depositors(election, 10)
    election.world.run_for(1)
    assert all(len(entry.holders) < 12 for entry in list_entries(election, DepositsRecorded))
    for node in election.list_honest_nodes():
        assert all(map(node.deposits.table.has_deposit, election.deposits.deposits))


def test_deposit_that_no_server_has_is_not_proven_until_its_device_sends_it_again(election):
    devices = add_depositors(election, 10, return_after_s=COPY_DELAY_S + 40)
    assert fetch_welcome(election, 0).deposit_entry is not None
    for node in election.list_honest_nodes():
        node.deposits.table.erase_all()
    election.world.run_for(COPY_DELAY_S + 20)
    assert fetch_welcome(election, 0).deposit_entry is None
    election.world.run_for(30)
    assert all(device.return_s for device in devices)
    assert fetch_welcome(election, 0).deposit_entry is not None
    assert_all_counted(election)


def lose_deposits_on_servers(election):
    """Erase every copy, and restart each server, as after the replacement of all data disks."""
    for node in election.list_honest_nodes():
        node.deposits.table.erase_all()
    election.world.run_for(1)
    for host in election.world.hosts:
        election.crash_server(host.index)
        host.start()
    election.wait_until_open()


def run_only_trustees(election, indexes):
    for trustee in election.trustees:
        trustee.crash()
        if trustee.index in indexes:
            trustee.start()


@pytest.mark.parametrize("fetching_indexes", [(0, 2), (0,)])
def test_trustee_supplies_the_shares_that_the_servers_and_other_trustees_lack(
    election, fetching_indexes
):
    """K533: trustee 1 lacks three deposits, and trustee 3 is faulty, so no last set opened."""
    election.schedule_close(600)
    run_only_trustees(election, range(4))
    add_depositors(election, 12)
    election.world.run_for(3)
    run_only_trustees(election, fetching_indexes)
    add_depositors(election, 3)
    election.world.run_for(10)
    run_only_trustees(election, ())
    lose_deposits_on_servers(election)
    run_only_trustees(election, (0, 1, 2))
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(15))


def test_deposits_that_no_trustee_has_do_not_starve_the_upload(election, monkeypatch):
    monkeypatch.setattr("ruvera.node.deposits.trustee_service.MAX_DEPOSIT_BATCH_COUNT", 2)
    add_depositors(election, 6)
    lost_digests = set(election.deposits.deposits)
    lose_deposits_on_servers(election)
    run_only_trustees(election, (0,))
    add_depositors(election, 2)
    election.world.run_for(10)
    run_only_trustees(election, ())
    lose_deposits_on_servers(election)
    run_only_trustees(election, (0,))
    election.world.run_for(90)
    for node in election.list_honest_nodes():
        missing_deposits = node.deposits.copier.list_missing_deposits()
        assert {deposit.digest for deposit in missing_deposits} == lost_digests


def recover_without_deposits(election):
    """Keep the whole ledger, but no share, like a recovery from old backups and a mirror."""
    for node in election.list_honest_nodes():
        node.deposits.table.erase_all()
    election.world.run_for(1)
    recover_from_snapshots(election, create_snapshots(election))


def test_recovered_gateway_proves_no_deposit_before_it_has_found_the_shares(election):
    """K535: it proved them during its first search, so connected members left too early."""
    devices = add_depositors(election, 10, leave_after_s=None)
    election.world.run_for(10)
    recover_without_deposits(election)
    for node in election.list_honest_nodes():
        assert not node.deposits.copier.is_restored
        assert node.deposits.recorder.get_proof_index(devices[0].row.voter_index) is None
    tables = [node.deposits.table for node in election.list_honest_nodes()]
    are_shares_stored = []

    def record_proof(socket, frame):
        if isinstance(frame, frames.Deposited):
            deposit = election.get_state().deposits.get_deposit(
                socket.hello.join.header.voter_index
            )
            are_shares_stored.append(any(table.has_deposit(deposit.digest) for table in tables))

    election.frame_observers.append(record_proof)
    # After the outage, a device reconnects only at the end of its backoff.
    election.world.run_for(frames.MAX_BACKOFF_S + 1)
    assert are_shares_stored and all(are_shares_stored)
    for digest in election.deposits.deposits:
        assert any(table.has_deposit(digest) for table in tables)


@pytest.mark.parametrize(
    ("delay_s", "member_count", "spread_s"), [(0, 25, 0.5), (30, 25, 0.5), (30, 12, 60)]
)
def test_later_members_replace_a_reserve_whose_shares_are_lost(
    election, delay_s, member_count, spread_s
):
    """K534: they made fallbacks, and the trustees deleted the reserve only after the close."""
    election.schedule_close(600)
    add_depositors(election, 12)
    election.world.run_for(10)
    recover_without_deposits(election)
    election.world.run_for(delay_s)
    devices = election.add_leaving_devices(member_count, spread_s, rtt_ms=70.0)
    election.wait_for_devices(devices)
    election.schedule_close()
    election.wait_until(lambda: election.get_state().grace_ended_index, 150, "end of the grace")
    run_only_trustees(election, range(4))
    election.wait_until(lambda: election.get_state().counts, 400, "result")
    state = election.get_state()
    assert state.ballot_count == member_count
    assert state.deposits.list_uncounted() == [(x, UncountedReason.UNUSABLE) for x in range(12)]


def test_device_deposits_exclusively_for_a_lost_reserve_in_heavy_traffic(election, monkeypatch):
    add_depositors(election, 12)
    election.world.run_for(10)
    recover_without_deposits(election)
    election.world.run_for(10)
    monkeypatch.setattr(TrafficMeter, "is_heavy", lambda _: True)
    monkeypatch.setattr(ExclusiveRequests, "request_if_needed", lambda *_: False)
    sent_frames = []
    election.frame_observers.append(lambda _, frame: sent_frames.append(frame))
    add_depositors(election, 1)
    deposits = [frame for frame in sent_frames if isinstance(frame, frames.Deposit)]
    assert [deposit.public.is_exclusive for deposit in deposits] == [True]


def test_server_refuses_an_uploaded_deposit_with_a_false_share(election):
    add_depositors(election, 1)
    ((digest, deposit),) = election.deposits.deposits.items()
    lose_deposits_on_servers(election)
    election.world.run_for(20)
    services = election.list_honest_nodes()[0].deposits
    false_deposit = replace(deposit.frame, shares=deposit.frame.shares[::-1])
    with pytest.raises(VerificationError, match="differs from its digest"):
        services.trustee_service.exchange_missing_deposits([false_deposit])
    assert services.trustee_service.exchange_missing_deposits([]) == (digest,)
    assert services.trustee_service.exchange_missing_deposits([deposit.frame]) == ()


@pytest.mark.parametrize("server_count", [8])
def test_limit_loss_of_the_leaders_region_delays_proofs_but_costs_no_deposit(election):
    """The failure falls between the requests and the commits of some of these deposits."""
    world = election.world
    election.schedule_close(600)
    add_depositors(election, 12)  # With a full reserve, each later request comes after 2 s.
    devices = election.add_leaving_devices(
        9, spread_s=1, reading_s=2.0, rtt_ms=70.0, leave_after_s=compute_promised_stay_s(70)
    )
    world.run_for(4.6)
    region = world.hosts[election.find_leader()].region
    for host in [host for host in world.hosts if host.region == region]:
        election.crash_server(host.index, is_power_loss=True)
    world.run_for(10)
    assert all(election.get_state().has_deposit(device.row.voter_index) for device in devices)


def test_servers_rely_on_no_deposit_of_a_cold_start_before_they_have_found_it(election):
    """K708: a mirror restores entries without a recovery, and later members made fallbacks."""
    election.schedule_close(600)
    add_depositors(election, 12)
    election.world.run_for(10)
    lose_deposits_on_servers(election)
    for node in election.list_honest_nodes():
        assert node.deposits.recorder.get_proof_index(0) is None
        assert node.context.count_usable_reserve() == 0
    election.wait_for_devices(election.add_leaving_devices(15, spread_s=0.5, rtt_ms=70.0))
    election.schedule_close()
    election.wait_until(lambda: election.get_state().grace_ended_index, 150, "end of the grace")
    run_only_trustees(election, range(4))
    election.wait_until(lambda: election.get_state().counts, 400, "result")
    assert election.get_state().ballot_count == 15


def test_running_server_relies_on_no_deposit_that_it_learns_from_a_later_term(election):
    leader = election.find_leader()
    follower = (leader + 1) % 5
    node = election.world.hosts[follower].program
    election.world.isolate_servers([follower])
    with restrict_gateways(election, set(range(5)) - {follower}):
        election.world.run_for(5)
        add_depositors(election, 12)
    for host in election.world.hosts:
        host.program.deposits.table.erase_all()
    election.world.run_for(1)
    election.crash_server(leader)
    election.world.hosts[leader].start()
    election.world.heal_partitions()
    election.wait_until(lambda: node.context.state.deposits.waiting_count == 12, 60, "entries")
    assert all(node.deposits.recorder.get_proof_index(voter) is None for voter in range(12))
    assert node.context.count_usable_reserve() == 0


def test_server_with_an_empty_disk_proves_a_deposit_once_it_has_its_copy(election):
    add_depositors(election, 12)
    host = election.world.hosts[(election.find_leader() + 1) % 5]
    host.wipe_disk()
    host.start()
    election.wait_until_open()
    election.world.run_for(2)
    assert host.program.deposits.recorder.get_proof_index(0) is not None
    assert host.program.context.count_usable_reserve() == 12


def test_returning_members_who_choose_again_restore_their_deposits(election):
    """K709: the new cast erased the last copy."""
    election.schedule_close(900)
    devices = add_depositors(election, 10, leave_after_s=None)
    election.wait_for_devices(devices)
    lose_deposits_on_servers(election)
    election.cast_again(devices)
    election.world.run_for(10)
    assert_all_counted(election)


@pytest.mark.parametrize("bottleneck", ["search", "upload"])
def test_one_trustee_supplies_a_backlog_that_outlasts_the_denials(
    election, monkeypatch, bottleneck
):
    """K710: the other trustees reported the deposits that had not arrived yet as unusable."""
    election.schedule_close(900)
    run_only_trustees(election, (0,))
    add_depositors(election, 10)
    for _ in range(5):
        add_depositors(election, 8)
    election.world.run_for(10)
    run_only_trustees(election, ())
    monkeypatch.setattr("ruvera.trustee.deposit_copy.MAX_DENIAL_COUNT", 4)
    if bottleneck == "search":
        monkeypatch.setattr("ruvera.node.deposits.copier.compute_max_batch_size", lambda _: 1)
    else:
        monkeypatch.setattr("ruvera.trustee.deposit_upload.DEPOSIT_BATCH_BYTES", 1)
    lose_deposits_on_servers(election)
    run_only_trustees(election, range(4))
    election.world.run_for(120)
    assert not finish_election(election)
    assert election.list_set_voters() == list(range(50))


def test_deposits_that_no_server_has_do_not_starve_the_search(election, monkeypatch):
    add_depositors(election, 12)
    lose_deposits_on_servers(election)
    add_depositors(election, 1)
    monkeypatch.setattr("ruvera.node.deposits.copier.compute_max_batch_size", lambda _: 1)
    monkeypatch.setattr("ruvera.node.deposits.copier.SEARCH_INTERVAL_S", 0.5)
    host = election.world.hosts[(election.find_leader() + 1) % 5]
    host.wipe_disk()
    host.start()
    election.wait_until_open()
    election.world.run_for(20)
    digest = election.get_state().deposits.get_deposit(12).digest
    assert host.program.deposits.table.has_deposit(digest)


def test_helpdesk_is_not_told_of_a_deposit_whose_shares_are_lost(election):
    """L4: the flags showed only the ledger."""

    def list_flags():
        node = election.list_honest_nodes()[0]
        may_be_lost = node.deposits.copier.may_be_lost
        return list(compute_voted_flags(node.context.state, range(2), may_be_lost))

    add_depositors(election, 1)
    assert list_flags() == [VotedFlag.DEPOSITED, VotedFlag.NONE]
    lose_deposits_on_servers(election)
    assert list_flags() == [VotedFlag.MISSING, VotedFlag.NONE]
