# K203: a returning voter made the next voters wait 150 s

- **Found by** CI: "a page that is suspended while its cluster runs votes in the next one" timed out after 180 s. It usually takes 52 s.
- **Reproduction.** 96 repetitions in a browser passed, most of them under load. The same steps in the simulation took 216 s in 1 of 200 seeds, and at most
  81 s otherwise. CI's log has no trace, so only the duration ties its failure to this cause.
- **Cause.** The root keeps a departed voter's first arrival, and forgot it on the tick after the next subtotal. A voter who returned before
  that tick seemed to have waited through the whole cluster that it had missed. Line 2 took that wait for slow traffic, and held the next voters four times as long.
- **Fix.** The root forgets those arrivals when it seats everyone, which precedes every receipt of that roster. Forgetting them when the
  subtotal is applied would leave the race with a root whose ledger lags. The 200 seeds now take at most 81 s. The browser test is unchanged.
- **Test.** `tests/simulation/test_slow_traffic_scenarios.py::test_voter_who_returns_during_the_cluster_that_it_missed_shows_no_slow_traffic`.
- **Cost.** If that roster dissolves, a voter who was away when it formed starts a new measured wait, as after any subtotal.
- **Elsewhere.** "An extension in the grace" in `schedule.test.ts` passed in 150 to 174 s of its 180 s. There the page really waits, so the hold of up to 150 s is
  the documented one. Its total timeout is now 300 s, and each step keeps its own.
