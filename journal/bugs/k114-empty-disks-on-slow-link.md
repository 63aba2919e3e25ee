# K114: empty servers on a slow link thrashed

A model tester started four of nine servers empty, behind 350 kbit/s. The start took 277 s and 12 elections, and status pointed to `ruvera recover`.

The cause and the fix are those of [K52](k52-slow-cold-start.md). The same script now takes 96 s and one election (one run), and status says `fetching the ledger`.

**Test.** `test_empty_servers_on_slow_links_report_their_transfer_before_any_election`.

**Not reproduced: a leader with a saturated uplink stays leader.** That test ran bare replicas, which lack the servers' `OutageMonitor`. Whole simulated servers depose such a leader after at most 20 s without a live quorum (28 runs).
Eight real processes replaced a leader behind 40 kbit/s after 11 s (one run). `test_leader_whose_link_cannot_carry_its_heartbeats_is_replaced` now runs whole servers, with the same link and limit.
`test_saturated_leader.py` has the old bare replicas with only that monitor added, and fails without it.

We also tried a leader that steps down after 5 s of late acknowledgements. It cut those 20 s to between 5 and 15. But with slow links everywhere, a cold start then took up to seven elections instead of one, so we removed it.

**Cost.** That of [K52](k52-slow-cold-start.md). The slow leader's replacement needed no change.
