# K198: slow clocks blocked the close, and status named no blocker

- **Found by** a model tester, also in 0.4.0. One region was down, another's clocks were an hour slow, and the rest restarted. There was no result until the clocks were corrected.
- **Cause.** The grace ends only once a majority of all clocks is past its end. The blocker had the same condition, so it was silent exactly then.
- **Fix.** The blocker also appears once the median is past the end.
- **No fix** for the wait: the two correct regions may as well be fast, and the end is final.
- **Tests.** `test_close_that_waits_for_a_slow_clock_names_the_clocks` in `tests/node/test_election_clock.py`. The next one is expected to fail.
- **Cost.** Status can exit with 3 in more cases. The rule that ends the grace is unchanged.
- **Rerun at 3c110ef**, on four real servers. All three that ran named the clocks, and status exited with 3. The script still fails for the wait: there was no result 240 s after the grace.
  It came 15 s after the clocks were corrected.
