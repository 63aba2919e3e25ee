# K226: servers that rebooted with fast clocks seated nobody

- **Found by** a model tester. One of five servers was down, and two rebooted with clocks two hours ahead. In 2 of 8 runs, 30 timely voters stayed uncounted.
- **Cause.** An unread clock counted as the server's own. The pair thus saw three fast clocks of five, took the grace for over, and kept their roles.
- **Fix.** A server's time reply says whether a majority of all clocks agrees with it. An unread clock counts as the time that `f + 1` peers confirm in this way, so that one of them is honest.
  That time outlasts their restart. The start and the end of the grace still need real readings.
- **Open.** If at most `f` servers kept running, two clocks face two, and only a server that may be malicious knows the fifth. The pair cannot tell this from two slow peers, which must not [prolong the grace](k91-slow-clock-deadline.md).
- **Test.** `test_servers_that_boot_with_fast_clocks_adopt_the_time_that_peers_confirm` in `tests/node/test_downtime.py`. Its second case is expected to fail.
- **Cost.** One byte in each time reply.

**Later,** with [both bounds of the time](../decisions/time-bounds.md): the servers now use the time that has certainly passed, and warn that the time is unknown.
