"""A server's status names a trustee only once its step is overdue."""


def list_awaited_trustees(election):
    return election.list_honest_nodes()[0].deposits.monitor.list_awaited_trustees()


def test_running_trustees_are_never_awaited(standing_election):
    election = standing_election
    election.add_leaving_devices(12, spread_s=10)
    for index in range(400):
        if index == 150:
            election.add_leaving_devices(10, spread_s=10, is_exclusive=True)
        election.world.run_for(0.1)
        assert not list_awaited_trustees(election)
    assert election.get_state().deposits.set_count


def test_stopped_trustees_are_awaited_after_ten_seconds(standing_election):
    election = standing_election
    for trustee in election.trustees[:2]:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(1, rtt_ms=70.0))
    assert election.get_state().deposits.pending and not list_awaited_trustees(election)
    election.world.run_for(11)
    assert list_awaited_trustees(election) == ["trustee-0", "trustee-1"]
    election.trustees[0].start()
    election.wait_until(lambda: not list_awaited_trustees(election), 10, "check")
