# K218: restarted servers with slow clocks shortened the grace's pause

- **Found by** us, in random simulated histories for [K199](k199-live-time-as-outage.md). One of five servers was down, and two had restarted with clocks 20 s slow. Each outage then cost the other two 20 s of the grace.
- **Cause.** Two against two, each pair trusts its own clocks. A pause needs three servers, and their periods overlapped only in part.
- **Fix.** A server also reads a peer's downtimes as times of that peer's clock. The pause still never exceeds its own downtime.
- **Open** if at most `f` servers kept running; otherwise [the pair adopts their time](k226-rebooted-fast-clocks.md). The ledger has no clock readings, so the certificate shows only the overlap. If the clocks are slower than the outage is long, it shows none, and those servers admit voters for longer.
- **Tests.** `test_restarted_servers_that_trust_their_slow_clocks_do_not_shorten_the_pause` in `tests/node/test_downtime.py`. The next one is expected to fail.
- **Cost.** None measured.

**Later,** with [both bounds of the time](../decisions/time-bounds.md): an outage now covers the true one, and the end of the grace has an upper bound.
