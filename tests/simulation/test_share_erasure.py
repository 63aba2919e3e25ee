"""A server erases its deposits as soon as its ledger has the result."""


def test_server_that_cannot_rejoin_erases_its_deposits(election):
    host = election.world.hosts[0]
    host.program.deposits.table.erase_all = lambda: None
    election.schedule_close()
    election.wait_until(lambda: host.program.context.state.counts, 700, "result")
    election.world.run_for(30)
    for other_host in election.world.hosts:
        election.crash_server(other_host.index)
    assert election.deposits.has_stored_shares()
    host.start()
    election.world.run_for(30)
    assert host.program.context.state.counts and not host.program.context.replica.is_ready
    assert not election.deposits.has_stored_shares()


def test_erasure_starts_at_the_commit_of_the_result(election):
    node, is_erased_at_commit = election.world.hosts[0].program, []
    erasures = []
    erase_all = node.deposits.table.erase_all
    node.deposits.table.erase_all = lambda: erasures.append(erase_all())

    def record_commit():
        if node.context.state.is_finished:
            is_erased_at_commit.append(bool(erasures))

    node.context.machine.subscribe_commits(record_commit)
    election.schedule_close()
    election.wait_until(lambda: is_erased_at_commit, 700, "result")
    assert is_erased_at_commit[0]
