# The slowest 1% of casts around a failure

## Problem

Two runs on 200 one-core machines at `99b79f23` missed their targets. Each killed region 0, which has 50 servers and 40% of the voters, for 25 s.

| Run | Casts | p99, s | Target, s |
| --- | --- | --- | --- |
| G: 150,000 a minute | In the 3 s before the region's kill; after it; while it catches up; around the leader's kill | **8.4**; 3.8; 5.0; **5.3** | 5 |
| H: 20,000 reference ballots a minute | Without a fault; in the 3 s before the kill; after it | **3.4**; **5.6**; 3.5 | 3; 5; 5 |

## Method

We read the runs' timelines second by second, and traced single casts in virtual time with two uncommitted drivers.

- **The election's model** is `benchmarks/cpu_model.py` with 48 servers, 36,000 casts a minute and a slowdown of 4.5. The thresholds of a surge are divided by 4.2. The servers are 40 to 65% busy before region 0
  is killed, within 0.1 s, and about 75% afterwards. It skips the close, so it checks no count. Any change reshuffles a run, so one seed proves little.
- **The ledger's model** is `benchmarks/loaded_rounds.py` with 200 servers, 220 entries a second, a killed leader, and submitters that retry as the servers do.
  It is slower than run G, which elected after 1.3 s and committed after 2.6 s, against the model's 1.7 and 3.6 s.

Two columns of `benchmarks.fleet_breakdown` misled us. "Repeated its cluster" also counts a fallback deposit, and "moved to another gateway" also counts the look-ups that confirm a receipt.
In run H, pages that connected while the key arrived seem to have measured a slow handshake: devices with round trips from 0.1 s waited 5 s for a roster, as slow ones do.

## The least possible times

Computed, with 0.45 s for a commit under this load and 70 ms for a device's round trip. A cast takes 1.6 s without a fault, and its p99 is 2.8 s.

| What dies | Steps | Added to a cast, s |
| --- | --- | --- |
| A gateway | Three round trips of the device | 0.2; 1.0 for the slowest 3% |
| A holder or a relay | The detection, and one exchange with a substitute | 0.2 |
| A coordinator with an opening | The detection, the reassignment's commit, and the interrupted step again | 0.8 to 1.3 |
| A coordinator without one | The adoption's timeout and commit, a dissolve and its commit, and a second cluster | 3.2 |
| The leader | The detection, two round trips to a quorum, and three rounds | 0.9 |
| Nothing, while a region catches up | None, if the leader serves no slice | 0 |

A machine that loses power closes no connection. That adds 0.2 s for a region, 0.7 s for the leader and 1.4 s for one other server.

## Causes and changes

| Wait | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| **Every gateway filled the reserve's whole shortfall (K510).** A stall raises the reserve by ten. Each gateway then made up to ten casts exclusive, and those waited for a set. | Run G: about 80 casts before the kill waited 47 s, and about 220 during the catch-up 11 to 29 s. The waiting deposits of both kinds rose from 103 to 478. The model's traces show the mechanism. | In heavy traffic a gateway draws its share. Not under ten pending deposits, and not from 10 s before the close. | Its test, with eight gateways and a shortfall of 10: 80 exclusive requests became at most 30. |
| **A restarted region fetched from the leader (K511).** A slice timed out after 0.4 s, probably in TCP's slow start. Without a live peer in the region the leader was the second source, and a source that answers is kept. | Run G: the leader's traffic rose from 4 to 35 MB/s, it had no idle time, and p50 was 4.1 s. | Far behind, the timeout is at least 1 s, and the leader is the fourth source. | Its test: three of three servers asked the leader, and now none. |
| A new leader started without the surge's endorsers, and checked 450 repeated entries before they did. | The ledger's model | It continues the surge. | Entries at the kill commit after 3.73 / 3.64 / 3.60 s, and now after 3.21 / 3.07 / 3.11 s. |
| A killed process was detected by timeouts, although its connections close. A region counted as alive until its last server died, which took 0.6 s in run G. | The servers' logs | A closed connection shortens the lease to 0.1 s, or evicts the follower. | Further to **2.13 / 2.18 / 2.15 s**. In the election's model, the eviction came after 0.2 to 0.3 s instead of about 0.5 s. |
| **An adoption deposed a coordinator whose opening was about to commit (K512).** The adopter has no roster, so it dissolved the cluster. | Most aborts in the election's model | The leader reads its uncommitted entries, and the adoption's timeout grows with the servers' lag. | See below. |
| Each holder verified the draft again for a successor, which also polled the members although it had the complete evidence. | 0.5 to 1.3 s for the permits in that model | Holders reuse the verified draft. A successor with the completion asks only for attestations. | Not measured alone. |
| **Each slow device delayed another cluster (K513),** by up to 2 s, after its 5 s apart. So 0.1% of the devices delayed up to 2% of the casts. | Run H: groups of about 19 casts at 3.2 to 3.6 s, beside one with a round trip of 1.3 to 1.9 s | They enter one roster together, which delays at most one cluster in 5 s. | Its test: four such devices share one roster. Not measured on traffic. |

The election's model, for casts in the 3 s before the kill. Seeds 1 / 2 / 3 have 1,155 / 2,176 / 1,891 of them.

| | p99, s | Casts over 5 s | Aborted clusters | p99 of the 2 s after, s |
| --- | --- | --- | --- | --- |
| Before | 4.62 / 7.53 / 7.14 | 7 / 165 / 99 | 0 / 8 / 2 | 3.77 / 4.09 / 4.45 |
| The reserve, adoptions and evidence | 4.05 / 5.65 / 7.58 | 2 / 43 / 183 | 0 / 2 / 1 | 3.61 / 3.61 / 5.63 |
| All changes, `d6bc4492` | 3.90 / 5.92 / 7.32 | 1 / 43 / 117 | 0 / 2 / 1 | 3.34 / 3.43 / 5.02 |
| The same, without timed deposit requests from the kill on | 3.96 / 5.76 / 6.54 | 1 / 35 / 84 | 0 / 2 / 1 | 3.21 / 3.38 / 4.23 |

**Seed 3 gained nothing.** Its gateways already queue before the kill, and its p90 is 4.8 s then.

The simulation's crashes report no closed connection, so its tests still cover the timeouts. Seeds 910,000 to 910,053 passed with a patch that reports one for each crash, and ten false ones.

## Not kept, and wrong guesses

- **A last turnover that follows the grace.** With a grace under 125 s, the reserve need not be replaced every 15 s in the last minute. We built that and removed it: it gains nothing with the default grace,
  so it would mainly have improved the benchmarks.
- **A longer wait for a round's certificate.** After the kill, every second round of the election's model left just before the certificate. That model had a quarter of the real entries, and the wait grows with
  their number, so we scaled the constant instead. Whether this happens with the reference ballot's few entries is not measured.
- **Mass aborts at the leader's kill.** 97% of those casts seemed to have a second attempt. They had only built a fallback deposit.

## What stands in the way

- **Members with round trips over 0.35 s whose gateway dies.** They reconnect after their resumed cluster has proposed its set. The exclusion makes them change the gateway again, and join a second cluster: 6.5 to 8.6 s
  in seed 2. They are 3% of the members, and up to 1% of the casts before a region's kill. Waiting for them [delays all their clustermates](standby-and-return.md#the-standby).
- **Clusters whose coordinator dies before it submits the opening.** In seed 2, two of them took 5.7 to 6.6 s, which is 1 to 2% of the window. The longer timeout of an adoption makes those slower under load.
  A standby that could submit the opening would save the dissolve and the second cluster.
- **A region's loss near the capacity is still slower with deposits:** by 0.8 s at p99 in seed 3, and by at most 0.2 s in the others. Seed 3 had 427 entries with deposits, against 230.
- **Members who leave early, without spare CPU.** `python -m benchmarks.standing_targets starvation` counted 832 of 832 and 843 of 843 on three cores, so the four that an [earlier run](deposit-feedback.md) lost are
  still untraced. With servers, trustees and devices on one core it counted 518 of 832, 477 of 843 and 516 of 831; the code before these changes counted 566 of the first 832. In the two runs that we read,
  the uncounted members had left without a deposit's proof, most after 11 to 25 s. No promise was broken. Those runs cannot separate the servers' overload from the devices'. [Later ones](starved-hosts.md#members-who-leave-during-pauses) do.
- **The last minute** still replaces the reserve every 15 s. By [computation](reserve-hysteresis.md#causes), that alone is 1% of 20,000 reference ballots a minute.
