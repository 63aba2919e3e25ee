# The independent check after the last fixes

A model that wrote none of the product repeated the [independent check](../decisions/independent-check-harness.md)
and reviewed the fault tests that had changed since. It is no expert audit. Each figure is from one run
on a shared 32-core machine.

## Result at `ad748f8`

```sh
python -m tests.independent.run --output DIRECTORY --seed 1424   # 3 min 43 s on 12 cores
```

All 19 scenarios passed on the first run. The 14 without a malicious server counted every timely voter.

| Malicious scenario | Timely voters uncounted, of about 760 | Longest cast, s |
| --- | --- | --- |
| Forging follower | 0 | 60 |
| Withholding follower | 65 | 114 |
| Equivocating leader | 0 | 26 |
| Censoring leader | 0 | 21 |
| 4 of 17 servers | 6 | 108 |

The 65 come close to the check's own limit of 10%. The withholding server stalled 8 clusters as their
coordinator, and all 65 were in one of them. They got `too_few_voters`, and `closed` on their next cast.

## Fault scenarios at `909fa9b`

53 of 55 passed, at a load average of up to 70. No promise was broken. Both 6-minute outages failed.
Their one driver process ran up to 8 s late, so we also ran them at `58f46a4` with six, as a diagnosis.

| Scenario | Driver processes | Required receipts missing | Longest gap, s (limit) |
| --- | --- | --- | --- |
| `no-majority-6-minutes` | 1 | 10 | 10.9 (30) |
| | 6 | 0 | 11.0 (30) |
| `no-majority-6-minutes-partition` | 1 | 13 | 17.9 (10) |
| | 6 | 0 | 13.1 (10) |

The remaining failure is the product's, and it is open. The members of a cluster that the outage
interrupted have timed out long ago, yet the closing reserve keeps 4 companions for each, 80 voters in
all. In virtual time at `ad748f8`, two of three seeds had such a cluster. They gave no receipt for 17
and 19 s, and one told a voter who had waited 270 s to vote again.

Without these companions the gaps were about 8 and 10 s and no required receipt was missing, but the
members of an ordinary stall need them. Ignoring clusters that the lobby had watched for 300 s changed
nothing.

## Review of the changed tests

Weaker without need, and now restored or tightened:

| Change | Finding | Now |
| --- | --- | --- |
| `compute_resume_s` ended gaps at the last arrival | The old measure counted the reserve's wait, but the new one missed any stall that began in the last 10 s | A gap is cut only if at most 69 receipts follow it. No verdict of the 55 changes |
| Four seeds for each planted bug | One bug depended on a race between disks | One seed. With slow disks, 12 of 12 seeds show that bug |
| A fork waived all of P1 | It explains only dropped receipts | Waived for those devices alone |
| No disk check with malicious servers | They can put shares into the log | Honest servers' other tables are checked. With both changes, 800 of 800 seeds pass |
| Two lobby workloads and one of key generation | The old ones pass | Restored |
| Ring of one-way cuts healed before the result | The close has since been fixed | The leader must have the result before the ring heals |
| A duplicate process need not exit | True only if it never rejoins | A replaced process must exit with status 3 |
| Any 5 of 8 servers may close after a recovery | Only those that consented may | Checked |
| A deal timeout of 10 s in browser tests | No failure needed it | The production value |
| 20 browser-test voters instead of 21; heavy instead of steady traffic before a stop | The old tests were right: up to nine voters lost their vote | Product fixed in `a2cb987`, both restored. A latency limit at 1,400 a minute rose from 2 to 2.43 s |

We first left the ring cut for good, and that run failed. Four servers had the result, and the one that
cannot hear the leader had none, which is a permitted delay.

Approved:

- The browser election of 160 s leaves its clusters the same 100 s. Its result may now take 120 s from
  the closing time, 30 s of which are the grace.
- A release by a member outside the certified set adds no sum with that member's ballot.
- The amendment race needs a burst of 40. With 32, the ballot never wins.
- The pipelining test follows the new round interval, and the budget test has tighter bounds.
- A malicious root lobby may delay for 30 s, so a grace of 15 s was too short for that test.
- The simulation allows one more cast after a refusal that the exposure rules require. It exempts a
  reported voter whose other device dealt invalid shares, and starts P4's time with the client.
- Results are read twice and must agree, since a fork can restart a server after the result.
- The privacy monitor omits a sum only if it is another device's and on another branch of a fork. No
  participant can know of it, but the exposure bound therefore holds only for voters with one device.

Two tests still avoid a limit of the product. The election day test has a deal timeout of 10 s. The
malicious server on real processes invents no clusters, and only half of its voters need a receipt.
No second model has reviewed our own changes to the tests.
