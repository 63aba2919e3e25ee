# Cluster sizes 20, 25, 32 and 50

## Problem

A larger cluster hides a ballot among more others and needs fewer ledger entries. It fills more slowly,
has a slower slowest dealer, and costs each device more.

## Options

In [virtual time](virtual-latency.md), which excludes CPU time. No size had an abort or a retry.

| Size | Commit | p50, s | p99, s | Lobby step, s | Deal step, s | Clusters |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | `655832f` | 1.30 / 1.31 / 1.27 | 3.27 / 3.80 / 3.19 | 0.10 | 0.37 | 1,060 |
| 25 | `f1126d4` | 1.32 / 1.33 / 1.32 | 3.29 / 3.80 / 3.18 | 0.11 | 0.42 | 849 |
| 32 | `6b8a506` | 1.39 / 1.40 / 1.35 | 3.34 / 4.09 / 3.25 | 0.13 | 0.47 | 666 |
| 50 | `7be286b` | 1.50 / 1.50 / 1.46 | 3.42 / 4.24 / 3.28 | 0.17 | 0.54 | 427 |

Real processes: `ruvera simulate --servers 8` on an otherwise idle 32-core AMD EPYC, with the sizes in
turn. The traces (seeds 21 to 23) have 4,000 voters at 30,000 a minute, because this base nearly
saturates one of 8 servers at 40,000, and no dropouts, to keep the runs short.

| Size | Server CPU for a ballot, ms | Device CPU, ms | Device traffic, KB | p50, s | p99, s |
| --- | --- | --- | --- | --- | --- |
| 20 | 9.0 / 8.0 / 8.9 | 16.1 / 13.9 / 15.4 | 21.1 | 1.21 / 1.15 / 1.22 | 3.83 / 3.52 / 3.86 |
| 25 | 8.3 / 8.5 / - | 16.3 / 16.2 / - | 25.6 | 1.24 / 1.23 / - | 3.87 / 3.50 / - |
| 32 | 8.0 / 8.1 / 8.8 | 18.1 / 18.2 / 19.9 | 32.1 | 1.35 / 1.30 / 1.34 | 4.31 / 3.79 / 4.51 |
| 50 | 8.0 / 8.0 / 8.7 | 24.6 / 24.0 / 26.5 | 48.8 | 1.61 / 1.61 / 1.67 | 8.27 / 10.0 / 17.0 |

Every completed run had an exact count. The third run of size 25 was cut off by our 75 s timeout for a
pair of sizes, which the other pair on that trace only just met. At size 50 the last roster alone is
over 1% of this short trace, so p99 there is the wait for close.

We expected server CPU to fall with the size. On 8 servers the difference is within the noise. On 200
servers each ledger entry costs 25 times as much in total; sizes were not compared there.

## Choice

25. Size 20 has the same p99 and gains 30 ms at p50, for a quarter more ledger entries and a smaller
anonymity set. Larger sizes lose on p50, p99 and device CPU.
