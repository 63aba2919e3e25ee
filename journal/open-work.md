# Open work

Issues 9, 10, 12 and 15 to 18 are open. [docs/performance.md](../docs/performance.md) has each figure with its method.

## The ledger (issues 9 and 15)

| Criterion | State |
| --- | --- |
| 1. No dropped receipt or wrong outcome, short of a recovery | Met in every test, seed and review. Not every scripted attack was also run on 0.3.0. |
| 2. One pure module, model-checked | Met. The exhaustive search reaches 6 servers, two terms and one restart. |
| 3. A stronger adversary, and 10,000 seeds | **Missed.** 11 of 10,016 failed: three in the monitor, and the others in liveness ([seeds](stronger-adversary.md)). The adversary found 0.3.0's double count only after we tuned it. |
| 4. A review that finds nothing | **Missed.** Each of [three reviews](reviews-0.4.md) found faults, though no fork, wrong count or leak. |
| 5. Availability under crashes at 4, 6 and 8 servers | Met. |
| 6. Old files, the upgrade, the demo and the cost | Met. |

Next, in this order:

1. After a recovery, a dropped receipt still verifies, so a gateway can tell its member that the ballot counts.
2. The failing seeds: a recovery with a malicious server can fail to finish.
3. Malicious relays can delay each round by 2.7 s, and force changes of leader. Rotate the relays.
4. A [replayed join](replayed-joins.md) can win draws, and a malicious coordinator can reserve any voter.
5. A fourth review. None has read the proofs, the page's share arithmetic, or the latest lobby and gateway changes.

## Voters (issues 10 and 16)

| Target | State |
| --- | --- |
| Nobody stranded in steady traffic from 20 a minute | Met: 0 of 105 runs. At 12 and 6 a minute, 0 and 1 of 30 (model: 0 and 4.9%). |
| Under 1% of runs with bursty traffic or vanishing voters | **Missed** in bursts at 20 a minute: 2 of 60 (model: 1.5%). The other rates had none. |
| Each burst of 10 to 130 within 11 s | Met: 10.0 s. |
| Goodput over 80% at five times capacity | Met narrowly: 82%, in noisy runs. The first receipt takes 10 to 12 s, and a quarter of status requests fail. |
| 200 pollers do not depose the leader | Met: p99 1.14 s. With 16,000 status pages on one server, p99 is still 11 to 21 s. |
| The listed cases, the five lines, `leader-faults`, the driver's lateness | Met. |

- **896 timely voters were not counted** after a region was killed at 400,000 a minute. 0.3.0 lost none. The cause is
  [not traced](surge-at-the-leader.md); we suspect exposed voters without companions.
- In the attack seeds, 1,339 voters stayed uncounted although ten or more unexposed ones were left. Not traced.
- A roster with nine or more members on killed gateways can expose the others.
- A voter's second device counts as unexposed, which 0.3.0 prevented.
- A lying gateway can report `too_few_voters` before the deal.

## Speed (issue 17)

| Target | Measured | State |
| --- | --- | --- |
| Peak, p50 / p99: 1.0 / 1.9 s | 1.24 / 2.23 s | **Missed**, and slower than 0.3.0's 1.14 / 2.07 |
| Slow phones, p99 / p99.9: 2.1 / 10 s | 2.64 / 12.2 s | **Missed** |
| Before a kill, pause, cut: 3.5, 3.5, 4 s | 4.28; 3.85; 3.87 and 4.04 s | **Missed**, except one cut |
| The same with the leader: 4.5, 4.5, 5 s | 3.90; 4.41 s; cut not run on machines | Met for both measured |
| During those faults: 2.5 s | Kill 2.32 and 2.503; pause 2.73 and 3.31; cut 2.21 and 2.94 s | **Missed** in four of six |
| Server CPU: 18 ms at peak, 11 in a surge | 34.7; 17.3 ms | **Missed** |
| 25 packets and 60 KB in a surge | 42 and 90 KB, sent plus received | **Missed** |
| 600,000 a minute over the roll at p99 5 s | 6.08 s at 300,000; no lower rate was run over the roll | **Missed** |
| A region killed at 400,000: nobody lost, 6 s | 896 lost, 45 s | **Missed**, and worse than 0.3.0 |
| Device CPU: 22 ms | 31 ms at peak | **Missed** |
| Ready after a restart, 10 s; with an empty disk, 60 s | 17; 55 s | **Missed**; met |
| p99 at 1,400 and 200 a minute: 3.2 and 15 s | 3.1 to 3.3; 13.4 to 14.6 s, in virtual time | **Missed** in two of three seeds; met |
| Cold connections no worse than 3.11 s; 500 MB | 3.06 s; 318 MB | Met |
| Chromium: 1.8 and 3.5 s | 1.33 and 3.18 s | Met |
| CPU on 8 servers no worse | 7.4 to 8.1 ms against 7.2 to 7.9 | Met, within the noise |
| The three trade-offs, with their losers | [Roles](roles-on-few-servers.md), [slow devices](slow-devices.md), [detection](failure-detection.md) | Met, but primaries were not tried in a surge on machines |
| 200 servers with 800 device hosts | | **Not run** |
| The independent check, repeated | All 23 scenarios pass on the final protocol | Met |

Levers that remain:

- A fixed 8% of each core is 24 ms a ballot at peak. Only fewer servers in each round can remove it.
- Each round waits for its endorsers. Endorsing the next batch during the current round would shorten both commits.
- Nothing keeps the leader out of the busiest region.
- Pings and region probes are 14% of the messages at 250,000 a minute.
- A snapshot of the state would shorten a restart.

## The officer (issues 12 and 18)

The listed cases are built. Among 2,000,000 members a look-up takes 0.65 to 1.25 s and a reissue 0.76 to 0.90 s (target 1 s).
**The docs grew** from 16,700 to about 21,500 words, where they should shrink. These issues also end last.

- In a plurality vote, an option such as "Abstain" can win.
- After a recovery, a lost officer's key blocks voting.
- An ID such as `1,001` is kept as written.

## Noticed and left

- With five servers, one down and one with a 2.5 s fsync, nothing commits, and status blames the network.
- When only a recovery helps, a malicious server can make status say "no leader is reachable".
- One server can shorten an export `--without-result`.
- A step of the clocks takes up to four seconds for each server to be noticed.
- A server reads its signed close only at start.
- By reading: only followers update `batch_entry_count`. A server that is elected after a batch of 250 entries keeps
  `is_leader_congested` for its term, which in a region of under five servers holds its gateway at 60 voters.
- Failover after a paused coordinator can exceed 10 s.
- Safari and phones are untested. All reviews were made by models, and are no expert audit.
