"""A lobby distrusts an age that it has not measured, so a repeated vote must not inherit one."""

from tests.support.clusters import create_open_ledger, start_voters


def test_repeated_choice_starts_a_new_wait():
    [voter] = start_voters(create_open_ledger(), range(1))
    voter.cast_ballot(0)
    voter.wall_time_s += 240
    voter.cast_ballot(0)
    assert voter.traffic[-1].earlier_wait_ms == 0
