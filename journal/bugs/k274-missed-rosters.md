# K274: a device that misses five rosters is told that too few members were voting

A model tester suspected it from [K244](k244-slow-device-storage.md), and a model showed it in simulation at 120 ballots a minute.
A device that was offline for 12 s at four rosters in a row was counted after 179 s. After five, its cast expired. With 4 s offline, six misses were counted and eight were not.

**Cause.** Each miss after the second lengthens the voter's backoff, to at most 120 s. A gateway refuses every expired cast as `too_few_voters`.

**Fix.** The command and the page name both causes. A model review found that the page's text in the grace still named one, which is fixed too. A device cannot tell them apart, since it may never have seen the rosters. The reason code is unchanged.

**Test.** `tests/simulation/test_missed_rosters.py`, in which the next cast is counted. **Cost.** None.

**Remainder.** The cast itself still expires, which is an expected failure there. Servers see the same frames from a voter who never deals in order to delay clusters.

## A capped backoff, tried and not landed

A prototype capped `WaitingVoter.backoff_s` for voters without a report. All runs are simulated, with five servers and seed 0.
The device is that of the test: offline for 12 s at each missed roster, at 60 ballots a minute.

| Cap | 5 misses | 6 misses | 8 misses | 12 misses |
| --- | --- | --- | --- | --- |
| None, or 40 s | Expired | Expired | Expired | Expired |
| 10 s | Receipt after 190 s | 230 s | `no_receipt` | `no_receipt` |
| 0 s | Receipt after 130 s | 150 s | 190 s | 270 s |

For the cost, 1 or 10 voters missed every roster and kept voting again, among 180 ballots a minute for 300 s. All 720 measured voters were counted in every run.
Without such voters, they took 8.3 s on average and at most 11.6 s.

| Cap | Clusters of 44 with the one | Others' mean, maximum | Clusters with any of the ten | Others' mean, maximum |
| --- | --- | --- | --- | --- |
| None | 5 | 8.3 s, 11.8 s | 19 | 11.2 s, 64 s |
| 10 s | 11 | 8.4 s, 11.8 s | 32 | 11.3 s, 64 s |
| 0 s | 17 | 8.4 s, 11.9 s | 37 | 11.3 s, 64 s |

With a cap of 10 s the expected failure passes, and the test of the refusal needs more misses. Six other simulation files, of the lobby's and the coordinator's rules and of deadlines, gave their usual results.
We had expected a larger cost: such a voter enters two or three times as many clusters, but hardly delays them.
No cap removes the limit, since each miss takes a roster's interval. The cap of 10 s is the next fix to try. It was not landed because the lobby sweeps,
the seeds and the close were not run with it, nor voters who state a slow response time.
