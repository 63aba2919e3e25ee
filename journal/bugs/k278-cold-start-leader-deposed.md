# K278: a healthy leader is deposed after a cold start on slow disks

- **Found by** a model tester. Five servers, killed and restarted with an fsync of 2 to 3 s. About 14 s after the election all followers suspected the leader, and the ledger
  was unavailable for 60 to 93 s. No ballot was lost.
- **Cause.** `OutageMonitor` allowed a leader 14 s with outage reports. After a cold start the first rounds take six fsyncs, up to 18 s, and the reports outlast the outage.
- **Fix.** While a server's own disk is slow, it allows 18 s more. The limit is a constant, and no message of the leader selects it. In 40 simulated cold starts with an fsync
  of 1.4 to 3 s, no leader was suspected, and the highest count was 24 of 32. On real processes the first leader stayed: ready after 41 s at 3 s, and after 33 s at 2.5 s (one run each).
- **Rejected.** Not counting while entries commit. A malicious leader can commit and still keep servers from being live, so it would never be deposed.
- **Tests.** `test_first_leader_after_a_cold_start_on_slow_disks_is_not_deposed` and, for the bound, `test_leader_that_lets_too_few_servers_be_live_is_deposed_on_slow_disks`
  in `tests/simulation/test_outage_monitor.py`.
- **Cost.** A server whose writes take over 1.5 s suspects a malicious leader 18 s later.
- **Lead, not fixed.** After the needless deposal, a later leader often stepped down within 0.2 s of its election, because an acknowledgement had a later term. In 50 simulated cold
  starts this occurred 21 times, both with and without K266's fix, and never with this fix. Other elections on such disks were not examined.
