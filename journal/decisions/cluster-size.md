# Cluster sizes 20, 25, 32 and 50

## Problem

A larger cluster hides a ballot among more others and needs fewer ledger entries. It fills more slowly,
has a slower slowest dealer, and costs each device more.

## Options

In [virtual time](../measurements/virtual-latency.md), which excludes CPU time. No size had an abort or a retry.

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

## First choice

25. Size 20 has the same p99 and gains 30 ms at p50, for a quarter more ledger entries and a smaller
anonymity set. Larger sizes lose on p50, p99 and device CPU.

## 21 under steady traffic

The device target of 12 ms needed more than [cheaper frames](device-frames.md) gave. Size 21 tolerates
7 dropouts where 20 tolerates 6. On 8 servers at 40,000 a minute
(`ruvera trace --voters 12000 --seed 43 --roll-size 20000 --return-delay-s 1`), in turn:

| Size | Server CPU for a ballot, ms | Device CPU, ms | Device traffic, KB | p50, s | p99, s |
| --- | --- | --- | --- | --- | --- |
| 25 | 8.1 / 8.1 / 7.6 | 14.6 / 14.5 / 13.8 | 24.1 | 1.32 / 1.33 / 1.30 | 3.38 / 3.50 / 3.52 |
| 21 | 7.1 / 8.0 / 7.3 | 11.8 / 13.1 / 12.1 | 20.8 | 1.20 / 1.23 / 1.21 | 3.29 / 3.23 / 3.29 |

Both rows average the same mix of [device variants](device-cpu.md#third-profile).

**Failure.** With 21 at low rates too, three fault tests timed out. Their 60 voters left a remainder of
18, which waits a minute. Such a remainder follows 8 of every 21 voter counts instead of 8 of 25, and
matters only when arrivals stop.

A region therefore uses 21 while it opens 1 to 20 clusters a second, and 25 otherwise. The upper bound
leaves a surge as it was, since a fifth more ledger entries would cost all 200 servers. We did not
compare the sizes there.

The price is a smaller anonymity set against a colluding majority of servers. In a 90/10 vote, 11% of
clusters of 21 are unanimous, against 7% of clusters of 25. The promised minimum of 10 is unchanged.
