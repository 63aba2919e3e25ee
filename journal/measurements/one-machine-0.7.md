# 0.6.0 against its bug fixes, on one machine

Each comparison ran on a fresh 32-core AMD EPYC virtual machine, alternately, three times, without a warm-up. "Wait" is the time that all cores together waited for their host.
**The fixes had one severe regression, [K901](../bugs/k901-one-device-delays-the-reserve.md). No change made a ballot cheaper, so the targets of 40 ms and of a p99.9 of 5 s are missed.**

## The documented commands

[Performance](../../docs/performance.md#one-machine) has them. In these 18 runs P1 to P8 held, and every connected honest device had a receipt.

| Servers | Commit | p50, s | p99, s | p99.9, s | CPU for a ballot, ms | Wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | 0f64f395 (0.6.0) | 1.19; 1.14; 1.13 | 2.34; 1.98; 2.05 | 41; 39; 41 | 51.8; 47.4; 47.3 | 31; 14; 8 |
| | c09226ae, with K901 | 1.15; 1.15; **13.6** | 2.03; 2.13; **40.6** | 41; 41; 47 | 48.5; 46.1; **82.9** | 21; 78; 17 |
| 200 | 0f64f395 | 1.17; 1.14; 1.13 | 2.01; 2.05; 2.03 | 41; 41; 41 | 49.3; 46.9; 47.0 | 20; 11; 11 |
| | bb88baca, with its fix | 1.18; 1.15; 1.22 | 2.10; 2.05; 2.20 | 39; 41; 41 | 51.1; 48.4; 49.6 | 29; 4; 72 |
| 8 | 0f64f395 | 0.93; 0.95; 0.92 | 1.87; 2.02; 1.86 | 22; 20; 17 | 7.85; 8.36; 7.69 | 0; 3; 1 |
| | 977f5c52 | 0.93; 0.93; 0.97 | 1.95; 1.89; 1.92 | 14; 15; 18 | 7.96; 7.91; 8.57 | 1; 1; 6 |

The last comparison on 200 servers has 3 to 6% more CPU time in each pair, while the two good pairs of the first have 3 and 6% less. We did not trace the difference.
A profile of 8 servers (430095f3, `40000:22`, seed 97002) had 8.40, 8.01 and 8.46 ms against 7.93, 8.32 and 8.23. Only the storage thread, 32 to 36 ms a second against 28 to 33, and the deposits' proofs, 2.8 to 3.3 against 2.2 to 2.4, stood out.
The other suspects were not measured alone: the check for a reset before each write to a device, and the canonical encoding of entries.

## A regression between the releases

`benchmarks.server_profile` on 200 servers, `20000:22`, seed 97001, a close at 30 s. Every finished run had an exact count.

| Commit | p50, s | p99, s | CPU, ms | Wait, s |
| --- | --- | --- | --- | --- |
| 0f64f395 | 1.15; 1.12; 1.11 | 2.21; 2.09; 2.04 | 61; 55; 53 | 38; 11; 7 |
| ee0100fa | 3.2; 8.0; 2.2 | 10.2; 24.5; 8.6 | 69; 101; 70 | 42; 77; 3 |
| 0f64f395 | Timed out; 1.15; 1.12 | 2.10; 2.25 | 58; 55 | 1,462; 29; 6 |
| a5e95259, with [K900's fix](../bugs/k900-renewals-and-barriers.md) | 8.9; 5.2; 5.7 | 24.2; 14.5; 13.8 | 115; 88; 88 | 321; 10; 73 |

**Cause.** The root lobby requested exactly twelve deposits, and rosters had begun to need all twelve instead of ten. One device that vanished after its request stopped every cluster for 2 s. The waiting casts then deposited, which overloaded the shared cores.
Whether that device is among the first twelve depends on the trace and on the order of the tickets.

| Virtual time, 8 servers, 20,000 a minute; the first device vanishes after its join | Clusters after 1 s | After 2 s | Deposits after 3 s |
| --- | --- | --- | --- |
| 0.6.0 | 20 | 35 | 20 |
| Without the fix | 0 | 0 | 268 |
| Two spare requests once 24 tickets wait | 20 | 36 | 13 |

The first 8 s of the trace above then ran on 200 processes, with a close at 12 s and a grace of 5 s. P1 to P8 held in all six runs.

| Commit | p50, s | p99, s | CPU, ms | Ballots in sets | Wait, s |
| --- | --- | --- | --- | --- | --- |
| 977f5c52, without the fix | 5.6; 5.0; 6.2 | 24.5; 11.2; 24.6 | 110; 106; 139 | 4.4 to 5.2% | 55; 18; 7 |
| bb88baca, with it | 1.15; 1.18; 1.12 | 2.48; 2.66; 2.31 | 71; 69; 65 | 0.7% | 15; 15; 2 |

Three silent devices among the first fourteen would still cause the stall, as three of twelve did in 0.6.0.

**Wrong guesses.**

- We first blamed the renewals of the read barrier. That storm existed, but its fix changed nothing here.
- b86904d7 then matched 0.6.0 in three runs of `20000:10`, and we credited the new load control. That trace differs, and did not trigger the stall.
  Those six runs reported P6, on both commits, and do not count as checked. The measuring script had no guard for the processes that `verify` spawns, which is the probable cause.
- `benchmarks.event_counts` showed equal costs, 34.4 and 34.2 ms a second, because it fills the reserve before the trace.

## Fewer bare acknowledgements between servers: rejected

After a delayed acknowledgement has expired, Linux sends the next one in its own packet. 25a577b8 clears `TCP_QUICKACK` again 0.2 s after a read, so that a reply carries it.
26 servers at 1,500 a minute, both builds at the same time on a busy machine, three runs:

| For a server | Without | With |
| --- | --- | --- |
| Packets to peers a second | 112; 111; 115 | 104; 105; 107 |
| Those without data | 45; 45; 46 | 37; 37; 37 |
| CPU for a ballot, ms | 80.5; 79.8; 73.9 | 80.7; 82.8; 76.5 |

At 0.14 ms for each end, the packets save 2 ms a second, and the process pays up to 2. On a network without tunnels it is a loss. The remaining acknowledgements presumably follow the last message of an exchange.

## The p99.9

The constant reserve did not remove it. Its twelve members always wait, each turnover adds ten, and slow devices deposit. `benchmarks.virtual_latency`, 8 servers, `39000:60`, trace seed 97010, a close at 200 s, at d593f15d; one run each:

| Rule | Ballots in sets | p99, s | p99.9, s | Longest, s |
| --- | --- | --- | --- | --- |
| As released | 0.24% | 1.90 | 15.4 | 188 |
| `VOTERS_PER_TURNOVER_DEPOSIT` of 2,500 instead of 250 | 0.12% | 1.89 | 5.7 | 198 |
| The same, and slow devices join rosters | 0.09% | 1.99 | 7.9 | 185 |

The longest wait is the last reserve's, until the close. A rarer turnover nearly meets the target, but the slow devices' median receipt rises from 14 s to 30 s, and their p90 from 27 s to 193 s. It was not adopted, and did not run on real processes.

## What stands in the way of 40 ms

A follower of 0.6.0 takes 58 ms a second while voting, on 200 processes. Rounds are 8.5 of them, the ballots' proofs 10, the two storage threads 5, and no other handler has 2.
It takes 13 ms a second when idle, which is 7 ms a ballot in the documented run's 36 s without casts. [The follower's second](follower-second.md#what-stands-in-the-way) still applies. Nothing was done for the capacity of 200 machines.
