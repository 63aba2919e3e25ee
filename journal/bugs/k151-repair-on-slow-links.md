# K151: restoring evidence over slow links stopped the ledger

- **Found by** a model tester, by reading; reproduced in the simulator. Five servers had uplinks of 50 kB/s, and one restored 133 copies. That took 150 s and 1,101
  requests, and for 54 s no quorum was live.
- **Cause.** It always ran 64 fetches. Their answers queued ahead of the heartbeats, timed out, and were requested again.
- **Fix.** The limit starts at 2, rises by one for each fetch within 0.5 s, and falls by one otherwise. The same repair took 29 s and 266 requests, with 1 s
  without a quorum. At 1 MB/s it takes 2 s, as before.
- **Rejected.** Halving the limit: one holder that withholds its answers would keep it at the minimum.
- **Test.** `test_repair_over_slow_links_fetches_each_copy_once` in `tests/node/test_evidence_repair.py`.
- **Cost.** An overloaded server, or one with round trips over 0.5 s, restores two copies at a time.
