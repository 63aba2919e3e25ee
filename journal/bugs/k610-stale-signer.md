# K610: a leader kept a signer of the reserve's proof stale

A model's review found it. By repeating an old heartbeat to an idle follower, a leader got signatures of a reserve that had ended.

**Cause.** A signer relied on its contact with a leader, which that leader controls.

**Fix.** A server signs only once `Replica.confirm_commits` shows that it lacks no commit older than 10 s. While voting lasts it renews that every 8 s, and a request that finds it expired waits for a new one.

**Test.** `test_follower_that_gets_only_an_old_heartbeat_does_not_sign`, formerly an expected failure.

## Cost

These are single seeds in virtual time. Light traffic is three groups of 13 casts, 10 s apart. The overload is 160 casts in 10 s on 8 servers that admit 8 a second, with slow jobs, disks and links.

| Confirmation | Light, 8 servers: median receipt | Light, 25 servers | Idle messages a second, 8 servers | Overload: median, slowest | Receipts after 50 s | Messages in the overload |
| --- | --- | --- | --- | --- | --- | --- |
| None, as before | 2.02 s | 2.06 s | 0 | 11.9 s, 20.0 s | 160 | 14,470 |
| On demand, at most 5 s old | 2.11 s | 2.18 s | 0 | 12.6 s, 22.7 s | 160 | 15,564 |
| Renewed every 3 s, at most 5 s old | 2.01 s | 2.08 s | 46 | 12.4 s, 19.0 s | 160 | 16,553 |
| **Renewed every 8 s, at most 10 s old** | 2.05 s | 2.06 s | 21 | 11.9 s, 18.7 s | 151 | 14,620 |

With 25 servers, the renewal takes 108 messages a second in all. No variant caused a further exclusive deposit, or moved a lone voter's proof from about 2.5 s.
The nine without a receipt are too few for a roster. That run's script was not kept, so a similar overload ran with six seeds.
It left 1, 10, 0, 3, 2 and 7 casts without a receipt after 50 s. Each had a proven deposit in the ledger, and those five elections counted all 160.

The confirmation on demand was built first. It delayed a roster of twelve past the deposit request, and two existing tests failed.

**What remains.** A leader can still keep a signer 10 s behind. While read barriers fail, no roster forms, and members deposit exclusively. It has not run with 200 servers.
