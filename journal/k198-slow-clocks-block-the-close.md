# K198: slow clocks blocked the close, and status named no blocker

- **Found by** a model tester, also in 0.4.0. One region was down, another's clocks were an hour slow, and the rest restarted. There was no result until the clocks were corrected.
- **Cause.** The grace ends only once a majority of all clocks is past its end. The blocker had the same condition, so it was silent exactly then.
- **Fix.** The blocker also appears once the median is past the end.
- **No fix** for the wait: the two correct regions may as well be fast, and the end is final.
- **Tests.** `test_close_that_waits_for_a_slow_clock_names_the_clocks` in `tests/node/test_election_clock.py`. The next one is expected to fail.
