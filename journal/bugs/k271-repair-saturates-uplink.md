# K271: repair by many servers saturates one slow uplink (open)

- **Found by** a model tester, as the remainder of [K151](k151-repair-on-slow-links.md). A bare quorum of 17 servers recovered 1,000 ballots. Nine were empty, and the two with data
  shared 1 Mbit/s. The ledger stopped for 6 to 42 s of 130 s in four trials, and for 2 s at 4 Mbit/s. No ballot was lost. With two more servers it stayed live even at 300 kbit/s.
- **Cause.** Each server limits its own fetches, and the source limits nothing. Its answers queue ahead of the ledger's messages, time out, and are requested again.
- **Attempts**, in the simulator: nine servers, a bare quorum, five of them without the evidence of 30 subtotals, and 200 s. One run each.

  | Variant | Outage at 50 kB/s | Last copy at 125 kB/s, with no outage |
  | --- | --- | --- |
  | Unchanged | 74 s | after 54 s |
  | A minimum of one fetch instead of two | 93 s | after 59 s |
  | That, and after a slow fetch a random pause of four times its duration on average | 38 s | after 89 s |

  The scan begins after about 40 s. Neither variant removes the cause, since the load still grows with the number of fetching servers. The pause would also let one holder that withholds
  its answers slow every repair.
- **What a fix needs.** The source must pace its answers by what its uplink has delivered, or send them with a lower priority than the ledger's messages. Both need a new transport
  interface or a new message, so neither was built for 0.5.0.
- **Test.** `test_repair_from_one_source_leaves_a_bare_quorum_live` in `tests/node/test_evidence_repair.py` is expected to fail at 50 kB/s.
  At 125 kB/s, 2 of 18 seeds still fail after [K551](k551-repair-concurrency-grows.md). Seed 3 of `test_repair_backs_off_from_a_congested_source_of_a_bare_quorum` is one.
