"""A mirror follows the ledger through its own faults and the servers'. Times are virtual."""

import pytest
from msgspec.structs import replace

from ruvera.errors import InputError
from ruvera.runtime import DeleteRange, Table
from ruvera.trustee.ledger_copy import LedgerCopy
from tests.trustee.support import (
    BALLOT_COUNT,
    Snapshot,
    cast_ballots,
    recover_servers,
    roll_back_silently,
)


def measure_delays_s(election, mirror):
    """Return how long after its commit each entry of two clusters reached the listener."""
    first_index = len(election.ledger.entries)
    cast_ballots(election)
    cast_ballots(election)
    mirror.wait_until_current()
    times_s = [time_s for time_s, _, _ in election.ledger.entries]
    items = mirror.entry_times_s.items()
    delays_s = [time_s - times_s[index] for index, time_s in items if index >= first_index]
    assert len(delays_s) >= 4
    return delays_s


def test_each_entry_reaches_the_listener_within_a_second(election, mirror):
    assert max(measure_delays_s(election, mirror)) < 1
    status = mirror.mirror.get_status()
    assert (status.ballot_count, status.subtotal_count) == (2 * BALLOT_COUNT, 2)
    assert status.problem is None and status.reachable_server_count == 5


def forge_records(name, response):
    if name == "fetch_slice":
        return replace(response, records=tuple(replace(r, payload=b"x") for r in response.records))
    return response


def forge_evidence(name, response):
    is_evidence = name == "fetch_evidence"
    return tuple(replace(item, completion=b"x") for item in response) if is_evidence else response


def forge_checkpoint(name, response):
    if name != "fetch_slice":
        return response
    checkpoint = replace(response.commit.checkpoint, term=response.commit.checkpoint.term + 1)
    return replace(response, commit=replace(response.commit, checkpoint=checkpoint))


def demand_everything(name, response):
    is_demand = name in ("fetch_demand", "send_upload")
    return replace(response, needs_checkpoint=True, first_index=0) if is_demand else response


def create_replay():
    first_responses = {}
    return lambda name, item: (
        first_responses.setdefault(name, item) if name == "fetch_slice" else item
    )


@pytest.mark.parametrize("lie", [forge_records, forge_checkpoint, demand_everything, "replay"])
def test_one_honest_server_suffices(election, mirror, lie):
    for index in range(1, 5):
        mirror.network.rewrites[index] = create_replay() if lie == "replay" else lie
    assert max(measure_delays_s(election, mirror)) < 2.5
    assert not mirror.mirror.get_status().is_stopped


def test_forged_evidence_is_not_stored(election, mirror):
    mirror.network.rewrites = dict.fromkeys(range(5), forge_evidence)
    cast_ballots(election)
    assert mirror.mirror.get_status().missing_evidence_count == 1
    assert not mirror.host.disk.list_values(Table.EVIDENCE)
    del mirror.network.rewrites[election.ledger.subtotals[0].holders[-1]]
    mirror.wait_until_current()


def test_silent_server_delays_an_entry_by_one_hedge(election, mirror):
    mirror.network.unreachable_servers = {0}
    assert max(measure_delays_s(election, mirror)) < 1.5


@pytest.mark.parametrize("disk", ["kept", "old", "wiped", "without evidence"])
@pytest.mark.usefixtures("short_slices")
def test_mirror_catches_up_after_crashes(election, mirror, disk):
    old_disk = mirror.host.disk.create_snapshot()
    election.add_devices(3 * BALLOT_COUNT, spread_s=4, rtt_ms=70)
    mirror.host.extra_fsync_s = 0.1
    for _ in range(12):
        election.world.run_for(election.rng.uniform(0, 1))
        mirror.crash()
        if disk == "old":
            mirror.host.restore_disk(old_disk)
        elif disk == "wiped":
            mirror.host.wipe_disk()
        elif disk == "without evidence":
            mirror.host.disk.write([DeleteRange(Table.EVIDENCE, b"", b"\xff" * 80)])
        mirror.start()
    election.world.run_for(2)
    mirror.wait_until_current()
    subtotal_count = len(election.ledger.subtotals)
    assert len(mirror.host.disk.list_values(Table.EVIDENCE)) == 2 * subtotal_count > 0


def test_certified_verdict_that_violates_the_rules_is_not_copied(election, mirror, monkeypatch):
    size = mirror.mirror.get_status().ledger_size
    machine = mirror.mirror.ledger._machine
    append = machine.append
    monkeypatch.setattr(machine, "append", lambda *arguments: append(*arguments) + b"other")
    cast_ballots(election)
    status = mirror.mirror.get_status()
    assert "violates the rules" in status.problem
    assert status.ballot_count == 0 and mirror.mirror.ledger.log.size <= size + 1


@pytest.mark.parametrize("has_lying_server", [False, True])
@pytest.mark.usefixtures("short_slices")
def test_recovery_is_followed_and_its_dropped_entries_are_kept(election, mirror, has_lying_server):
    snapshot = Snapshot(election)
    cast_ballots(election)
    mirror.wait_until_current()
    mirror.crash()
    old_log = mirror.mirror.ledger.log
    old_records = old_log.read_records(0, old_log.committed_size)
    old_transfer = election.world.hosts[0].program.context.replica.mirror_transfer
    old_slices = {}

    def send_dropped_branch(name, response):
        if name != "fetch_slice":
            return response
        return old_slices[min(response.first_index, len(old_slices) - 1)]

    old_slices |= {index: old_transfer.build_slice(index) for index in range(len(old_records))}
    if has_lying_server:
        mirror.network.rewrites[0] = send_dropped_branch
    snapshot.restore_servers(with_keys=False)
    recover_servers(election)
    mirror.start()
    mirror.wait_until_current()
    election.world.run_for(30)
    mirror.crash()
    mirror.start()
    mirror.wait_until_current()
    ledger, status = mirror.mirror.ledger, mirror.mirror.get_status()
    assert status.ballot_count == 0 and not status.is_stopped
    branch = ledger.metadata.dropped_branches[0]
    kept_records = ledger.log.read_records(0, branch.first_index)
    assert kept_records + ledger.read_dropped_records(branch) == old_records
    assert ledger.log.read_records(branch.first_index, ledger.log.size)[0] not in old_records
    assert len(mirror.host.disk.list_values(Table.EVIDENCE)) == 2
    assert not election.get_state().reported_digests


@pytest.mark.parametrize("loses_recovery", [False, True])
def test_contradiction_is_reported_and_ends_with_a_recovery(election, mirror, loses_recovery):
    snapshot = Snapshot(election)
    cast_ballots(election)
    if loses_recovery:
        recover_servers(election)
    mirror.wait_until_current()
    mirror.crash()
    root = mirror.mirror.get_status().ledger_root
    roll_back_silently(election, snapshot)
    assert election.get_state().ballot_count == 0
    for _ in range(2):
        mirror.start()
        election.wait_until(lambda: election.get_state().reported_digests, 20, "report")
        election.world.run_for(3)
        status = mirror.mirror.get_status()
        assert "contradicts" in status.problem and status.is_stopped != loses_recovery
        assert (status.ledger_root, status.ballot_count) == (root, BALLOT_COUNT)
        mirror.crash()
    mirror.start()
    recover_servers(
        election, kept_root=election.list_honest_nodes()[0].context.replica.checkpoint.root
    )
    mirror.wait_until_current()
    status = mirror.mirror.get_status()
    assert status.dropped_entry_count and not status.is_stopped
    cast_ballots(election)


def test_directory_of_a_server_is_refused(election):
    with pytest.raises(InputError, match="is a server's"):
        LedgerCopy(election.manifest, election.world.hosts[0].disk, election.rng)
