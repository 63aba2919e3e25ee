# Each capacity change of 0.6.0, and its gain by itself

The first table has the changes that were measured when they were made. The others were measured afterwards, on an idle 32-core machine whose cores several runs shared.
The gains come from different loads and models, so they do not add up. [The release's measurements](release-0.6.md) have their sum.

## Measured with their decisions

Each link has the method and every run. Most ran on a busy machine. "Model" is virtual time with fixed CPU costs.

| Change | Gain by itself | Where |
| --- | --- | --- |
| Erasure-coded evidence | 74 KB a ballot to 6; handlers from 3.1 ms to 1.0 | [Evidence](../decisions/erasure-coding.md) |
| An appended log | A round of 6 entries from 1.20 ms to 0.85 | [Log](../decisions/append-only-log.md) |
| Paced rounds | A follower from 8.2% of a core to 2.9%, for 0.19 s of a commit's p99 | [Rounds](../decisions/round-pacing.md) |
| Aggregate MACs | A follower from 3.3% to 2.9% | The same |
| A surge's endorsers | The leader from 24% to 14% | The same |
| Less work in the statements' timer | 1.7 ms a second to 1.1, in two profiles | The same |
| One set of the voters with deposits | A cluster from 215 µs to 158 | [Batches](../decisions/batch-application.md) |
| Batch listeners; the snapshot's own file; absent voters found once; batches in the repair | Each within the noise; together 158 µs to 135 | The same |
| One array of voters; fewer calls | 2 to 3%; 1 to 2% of a cluster | The same |
| Dissolve proofs on endorsers; running deposit counts; a StrEnum; a cached hash state; half the snapshots | At most 0.8, 0.7, 0.5, 0.4 and 1.0% of the servers' CPU | The same |
| Urgent writes; idle relays; a longer wait; near endorsers | Model, a commit's p50: about 50, 35, 360 and 50 ms, each at its own load | [Loaded rounds](../decisions/loaded-rounds.md) |
| `f + 1` endorsers first; larger previews | 80 checks a second to 50; 606 messages to 462 | The same |
| Batchers; later deferral; rounds of 0.09 s | Model: 110, 27 and 29 ms, each at its own load | [Waits](../decisions/commit-waits.md) |
| No flush for a round; timers that skip work | 0.8 and 0.9 ms a second | [Follower](follower-second.md) |
| Staggered compactions | A compaction's p99 from 73 to 296 ms, to 25 to 89; none shown for commits | The same |
| Shared read barriers; load reports in other packets | 5 ms a second after the close; half of those packets | [Redesigns](../decisions/follower-redesigns.md) |
| Batched openings; each signature once; gateways attest first | Reference proofs 44%; 47 to 100 µs an attester; 0.19 verifications | [Openings](../decisions/batched-openings.md) |
| Huge pages; aligned tables; a cache of joins | 2 to 4%; 9% of a cold proof; 0.33 verifications | [Hot paths](../decisions/ballot-hot-paths.md) |
| A cheaper upgrade; delayed acknowledgements | 4% of a connection and 2 packets; 2 packets of a Python device | [Connections](../decisions/connection-cost.md) |
| Proofs read each block once; local clusters in small regions; a surge that lasts; early deposit requests | About half of a proof; 0.6 ms; up to 11% of the goodput; 18 to 23% of the requests' packets | [Gateway](../decisions/gateway-cost.md) |
| Jobs in workers | The main process takes 1.45 times less, and 3.7 for the reference ballot | [Workers](../decisions/worker-processes.md) |
| TLS in workers | With the jobs, 1.9 times the load, against at most 1.4 | [TLS](../decisions/tls-workers.md) |
| Jobs for deals; Hellos in workers; batches of jobs | The main process from 2.1 ms to 1.7, then 1.1; none shown | [Sessions](../decisions/sessions-in-workers.md) |
| Weights, timeouts, referrals and the common signal | Model, in steps: 26 receipts a second to 63 | [Load](../decisions/load-shedding.md) |
| A continued surge; closed connections; no fetch from the leader; a shared shortfall | Model: 0.5 s and 1.0 s of a failover; the last two in their tests | [Failover](../decisions/failover-waits.md) |
| A cluster waits for late deals | The p50 on a starved host from 17.9 s to 11.6 | [Starved hosts](../decisions/starved-hosts.md) |
| A cached roll digest; the readiness cursor | A restart from 36 s to 6; readiness from 10 s to 4 | [Large roll](../decisions/large-roll.md) |
| A mirror's grouped requests; its workers | A cluster from 2.3 ms to 2.0; then 1.2 in the main process | [Trustees](../decisions/trustees-in-a-surge.md) |

## Measured afterwards

"Without" is 456cdb45 with the one change disabled or reverted. A row marked * instead compares the commit with its parent. Each figure is one seed.

### Whole elections

Both builds ran one trace at the same time on the same eight cores. Every count was exact. The figure is server CPU for a ballot, in ms.

| Change | Without | With | Gain |
| --- | --- | --- | --- |
| **8 servers, `9000:20`** | | | |
| None: two equal builds | 12.77, 13.05, 13.21 | 12.69, 12.86, 13.02 | The noise is 1.5%. |
| No encoding for the own server (386ae490) | 12.59, 12.75, 13.00 | 12.56, 12.69, 13.37 | None shown |
| Fewer calls in a cast's events (8f7b96b9)* | 13.75, 13.63, 13.55 | 13.76, 13.65, 13.32 | None shown |
| An iteration's frames share a packet (36827ee5) | 11.74, 12.63, 12.95 | 11.85, 12.62, 13.05 | None shown; loopback packets are cheap |
| The log's frame starts its sync at once (92e07d40) | 12.23, 12.30, 13.00 | 12.38, 12.45, 12.94 | None shown, nor in p50 |
| **40 servers, `2400:15`, only two seeds** | | | |
| MACs and a surge's endorsers (25a9c084)* | 85.5, 81.5 | 79.6, 77.4 | 5 to 7% |
| Erasure coding (f7292fd9)* | 82.6, 84.9 | 79.4, 82.3 | 3 to 4% |
| The appended log (531f4b23)* | 85.1, 85.7 | 84.6, 86.0 | None shown |
| Pacing (23cbf4c0)* | 85.3, 75.9 | 86.0, 76.7 | None; the interval is only 20 ms there |

### Components

| Change | Figure | Without | With |
| --- | --- | --- | --- |
| **`benchmarks.event_counts`, 200 servers** | | | |
| Endorsers check grace ticks (a65370f9) | A follower's rounds in the grace, ms a second | 4.7, 4.5, 5.3 | 1.6, 1.9, 1.7 |
| A deposit's copy skips the proofs (97e298be) | A follower's copies of 12 deposits, ms | 11.5, 11.8, 11.7 | 1.5, 1.6, 1.7 |
| The reserve's statements go to a few servers first (5d56a48b) | Those that a follower receives | 254 in each | 19 in each |
| Witnesses confirm a branch (fe4fca29) | A follower's messages a second, at 6,000 casts a minute | 32.2, 36.4, 43.6 | 31.2, 32.1, 33.5 |
| Pings replace link probes (435f05e2) | The leader's messages a second, at that rate | 358, 359, 360 | 300, 300, 302 |
| **Other benchmarks** | | | |
| Endorsers have no other role (97e298be, 9e5f00f0) | `loaded_rounds` with their background load: p50 in ms, at 220 entries a second | 406, 412, 420 | 402, 413, 410 |
| | At 450 | 579, 636, 610 | 552, 574, 582 |
| Both states share their sums after a snapshot (ff6fa055) | `entry_cost --clusters 70000`, both on one core, µs | 134.1, 127.8, 116.1 | 131.4, 126.0, 113.3 |
| The snapshot's thread copies the voter table (39218613)* | `snapshot_cost --clusters 70000`: longest stall, ms | 45, 44, 44 | 22, 27, **49** |
| The log's cache is a list (b3f39ef6) | The look-up of a recent record alone, on a busy machine, µs | 6.2, 5.0, 4.5 | 0.08, 0.07, 0.06 |

### Overload

`benchmarks.virtual_overload` ran 20 servers at 3,000 casts a minute, with three seeds and exact counts. Any change that takes effect reshuffles a run, so differences of 20% mean little.

| Disabled, at a slowdown of 20 | Receipts during the 25 s of casts | Gain |
| --- | --- | --- |
| Nothing | 931, 673, 857 | |
| **Fallbacks wait while the gateway is congested** | 40, 62, 75 | **11 to 23 times** |
| At most 35 fallbacks a second, instead of 300 | 931, 673, 857 | None at this rate |
| An upload's timeout follows the last upload | 931, 673, 857 | None |
| At most 4 open batches, instead of 40 | 964, 673, 856 | None |
| One limit on all servers' immediate copies; the limit of a scan | 931, 673, 857 for both | Neither limit was reached. |
| A minimum of 240 admitted casts on all gateways, instead of 60 on each | 973, 483, 857 | In one seed |
| A confirmed barrier is not repeated | 864, 761, 870 | None shown |

| Disabled, at a slowdown of 12, with a region killed after 10 of 20 s | p50, s | p99, s | Gain |
| --- | --- | --- | --- |
| Nothing | 3.3, 3.0, 3.6 | 5.9, 6.0, 7.5 | |
| Fallbacks wait while the gateway is congested | 7.7, 24.0, 8.8 | 18.8, no receipt, 17.2 | Over half of the p50 |
| A successor reuses its predecessor's evidence (d6bc4492) | 3.4, 3.5, 3.8 | 7.0, 6.8, 6.6 | 0.1 to 0.6 s of the p50 |
| A busy gateway's open pages reconnect later (c4f224ea) | 3.4, 3.4, 3.4 | 7.8, 6.4, 5.8 | None shown |

A queued cast's tripled timeout was measured with 5 servers at a slowdown of 9, `2000:10 4800:70` and a grace of 15 s, without a count. In three seeds, 100 s had 2,160, 5,860 and 4,300 receipts without it, and 2,100, 5,860 and 4,820 with it.

Slow devices in one roster (fbd0e154) changed neither p50 nor p99 on 8 idle servers with `20000:20`, in three seeds.

**Wrong guess.** The five changes for [deposits under overload](../decisions/deposit-feedback.md) were made together. At this size, the congestion signal has nearly all of their gain.

## Not separated

| Change | Reason |
| --- | --- |
| Steal time in a server's load (4458b13b) | It acts only when servers lose different shares to their hosts, which takes many machines. |
| Staggered snapshots (5e84d12a) | Not run. A snapshot follows 65,536 entries, and on one machine all servers share a disk. |
| Each kind of job in a worker | Not run. Only their sum was measured, and the deals' jobs by themselves. |
| Queued casts get a deposit request | It saves ballots and costs CPU time, so it has a test and no gain. |
