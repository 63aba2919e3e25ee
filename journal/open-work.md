# Open work

Issues 9, 10, 12 and 15 to 18 are open. [docs/performance.md](../docs/performance.md) has each figure with its method.
About 105 of this round's 1,400 core-hours on many machines are left. A run at peak costs 35 to 45, and so do 10,000 seeds.

## The ledger (issues 9 and 15)

| Criterion | State |
| --- | --- |
| 1. No dropped receipt or wrong outcome, short of a recovery | No receipt was dropped. The [ninth review](ninth-review.md) found wrong denials, now fixed, and item 2 below. All eight attacks reproduce on 0.3.0. |
| 2. One pure module, model-checked | Met. The exhaustive search reaches 6 servers, two terms and one restart. |
| 3. A stronger adversary, and 10,000 seeds | **Missed.** Seeds 24621 and 25903 of 6,000 failed at 8310d69, and 33385 of 4,000 at fc0fed4, all in liveness. Later commits have had no large run. |
| 4. A review that finds nothing | **Missed.** Each [review](reviews-0.4.md) found faults, though no fork, wrong count, second total or leak. |
| 5. Availability under crashes at 4, 6 and 8 servers | Met. |
| 6. Old files, the upgrade, the demo and the cost | Met. |

Next, in this order:

1. Invented clusters mark voters as exposed who never dealt; all three failing seeds have them. Commit 42d1130 fixed two seeds, but not 33385.
   We reverted it: by a review's reading, one malicious server could have a released sum aborted without marks. Commit e5a040b has its reasoning.
2. One gateway's refusal ends a cast from 265 s, though seats are given until 275 s. Commit 3fc0df8 fixed that, but its extra ticket prolonged the
   next cast's wait, so we reverted it. Untried: `TicketPool` forgets a first arrival only for a new cast.
3. A twelfth review. The ninth, [tenth](tenth-review.md) and [eleventh](eleventh-review.md) each broke a claim, and list further suspicions.
4. Claims of later terms can force an election every 3 to 10 s among 40 servers.
5. A leader can omit one voter's gateway from the live servers. A malicious holder of a later commit can block a recovery.
6. In 141 of 6,000 seeds, all attacked, 3,108 timely voters stayed uncounted without a classified cause.

## Voters (issues 10 and 16)

| Target | State |
| --- | --- |
| Nobody stranded in steady traffic from 20 a minute | Met: 0 of 363 runs. At 12 and 6 a minute, 0 of 121 each (model: 0 and 4.9%). |
| Under 1% of runs with bursty traffic or vanishing voters | Met: 4 and 1 of 600 at 20 a minute. |
| Each burst of 10 to 130 within 11 s | Met: 9.7 s. These sweeps used seeds from 7,000, and included the reverted 3fc0df8. |
| Goodput over 80% at five times capacity, and status answers | 87 to 98%, but **71%** of the best run at capacity. No status request fails, which cost over a quarter of the receipts. Only accepted devices are served in order. |
| Readers do not hurt voters | Met: p99 1.0 to 1.1 s with 16,000 status pages. Firefox's priority was not timed, and Safari's not tested. |
| Nobody lost when a region is killed at 400,000 a minute | Met in the one final run. |
| The listed cases, the five lines, `leader-faults`, the driver's lateness | Met. `leader-faults` lost nobody in 500 seeds. |

- The lobby has grown again: claims, presence proofs, barred and failing coordinators, and several cases of the reserve.
- The longer hold doubles the last voters' wait in slow traffic.
- The last minute after a fault was slow on 200 machines. The gain of its fix is not measured.
- For five minutes after an outage, one overstated wait can seat the reserve early.
- A gateway that dies while it sends its own roster can expose the members, if its standby or the leader fails too.

## Speed (issue 17)

| Target | Measured | State |
| --- | --- | --- |
| Peak, p50 / p99: 1.0 / 1.9 s | 1.10 / 1.97 s; 1.08 / 1.97 s with 800 device hosts | **Missed** |
| Slow phones, p99 / p99.9: 2.1 / 10 s | 1.96 / 12.1 s | Met; **missed** |
| Before a kill, pause, cut: 3.5, 3.5, 4 s | 2.97, 3.11, 3.56 s | Met |
| The same with the leader: 4.5, 4.5, 5 s | 4.22 and 4.15; 4.18; 3.93 s | Met |
| During those faults: 2.5 s | 2.09 to 2.75 s | **Missed** in four of seven |
| Server CPU: 18 ms at peak, 11 in a surge | 31.6; 14.5 ms | **Missed**; [floor](round-cost.md) |
| 25 packets and 60 KB in a surge | 41 and 81 KB, sent plus received | **Missed**; [inventory](connection-cost.md) |
| 600,000 a minute over the roll at p99 5 s | 270,000 at 3.70 s | **Missed**; [floor](round-cost.md#a-surge) |
| A region killed at 400,000: nobody lost, 6 s | Nobody lost; 25 to 29 s | Met; **missed** |
| Device CPU: 22 ms | 25 to 33 ms | **Missed** |
| Ready after a restart, 10 s; with an empty disk, 60 s | 6.5; 15 s | Met |
| p99 at 1,400 and 200 a minute: 3.2 and 15 s | 3.13 to 3.47; 13.4 to 14.6 s, in virtual time | **Missed** in three of four seeds; met |
| Cold connections no worse than 3.11 s; 500 MB | 3.05 s; 375 MB | Met |
| Chromium: 1.8 and 3.5 s | 1.34 and 3.13 s | Met |
| CPU on 8 servers no worse | 7.5 to 8.6 ms | Met, within the noise |
| The three trade-offs, with their losers | [Roles](roles-on-few-servers.md), [slow devices](critical-path.md), [detection](failure-detection.md) | Met, but primaries were not tried in a surge on machines |
| 200 servers with 800 device hosts | Exact count, nobody lost | Met, before the last two reviews' fixes and the overload's |
| The independent check, repeated | 23 of 23 at f37f356; 22 of 23 at e5009a7 | **One failure**, below |

- That scenario is replaced, but the check has not been repeated. It does not know `officer_waived` entries.
- The runs on machines predate the earlier failover of slow devices, and the file write of each vote. See also the [floors](latency-floors.md).
- Batching devices from 1 s lowered p99, but raised p99.9 on 8 servers from 2.9 s to between 5.5 and 6.4 s.
- The peak figures have the leader in its best region, which the order of the inventory decides.
- In the last minute after a fault, the reserve's companions delay a fifth of the casts beyond 1.9 s.
- Evidence is in two regions at the commit, and in a third only after it.
- In a surge the leader's machine saturates first. It sends each batch to eight endorsers.

## The officer (issues 12 and 18)

The listed cases are built, and these issues end last. Among 2,000,000 members a search takes 0.66 to 0.81 s, once 1.17 s (target 1 s).
The manual is back under its 17,300 words.

- Issue 12 needs the independent check on the final commit.
- `recover --without-officer` is tested, but not modelled.
- While a recovery elects its leader, status names too many required servers. `result.json` can say "1 votes".

## Simplifications not made

- Every server computes the holders of every subtotal.
- A coordinator sends a `StandbyRoster` for every cluster, and its receiver scans all that it keeps.
- The coordinator and the lobby each get the gateway's `is_overloaded` as a callback, for a special case each.

## Noticed and left

- With five servers, one down and one with a 2.5 s fsync, nothing commits. Status now names the disk.
- With three servers, one that lies and one that is down block a receipt's look-up.
- A step of the clocks takes up to four seconds for each server to be noticed.
- `test_leader_that_spoils_clusters_is_deposed` and two other tests are [weaker than before](changed-tests-0.4.md).
- Changed tests up to 4e9fda1 were reviewed only by reading. The monitor of c0afb9b also excuses an outage that began after the cast ended,
  and the scenario of f94fa74 should require copies in three regions before its rollback. Later changes, those of the recovery's tests included, are not reviewed.
- Safari and phones are untested. All reviews were made by models, and are no expert audit.
