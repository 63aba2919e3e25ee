"""Whole servers restart from snapshots."""

from ruvera.consensus.log import Log
from ruvera.consensus.replica import CHECKPOINT_SAVE_INTERVAL_S


def test_servers_restart_from_a_snapshot_and_count_further_ballots(election, monkeypatch):
    restore_snapshot, restored_sizes = Log._restore_snapshot, []

    def record_size(log):
        restored_sizes.append(restore_snapshot(log))
        return restored_sizes[-1]

    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 1)
    monkeypatch.setattr(Log, "_restore_snapshot", record_size)
    election.wait_for_devices(election.add_devices(12))
    size = election.get_state().size
    election.world.run_for(2 * CHECKPOINT_SAVE_INTERVAL_S)
    for host in election.world.hosts:
        election.crash_server(host.index, is_power_loss=True)
    for host in election.world.hosts:
        host.start()
    election.wait_until_open()
    assert len(restored_sizes) == len(election.world.hosts) and min(restored_sizes) >= size
    election.wait_for_devices(election.add_devices(12))
    assert election.get_state().ballot_count == 24
