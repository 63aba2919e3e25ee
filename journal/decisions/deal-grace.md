# Fixed against adaptive grace

## Problem

The coordinator cannot tell a slow dealer from a dropout. A short wait excludes slow devices, which
then repeat their attempt. A long wait delays the one cluster in six that lost a member before its deal.

## Options

The adaptive grace is per member: 0.4 s plus 1.5 times the response time in its Hello. All variants
grow with the attempt number. Measured in [virtual time](../measurements/virtual-latency.md), which excludes CPU time.

| Grace | Commit | p50, s | p90, s | p99, s | Retries of 16,596 |
| --- | --- | --- | --- | --- | --- |
| Adaptive | `f1126d4` | 1.32 / 1.33 / 1.32 | 2.02 / 2.04 / 1.97 | 3.29 / 3.80 / 3.18 | 0 |
| Adaptive, base 0.2 s | `c332a92` | 1.30 / 1.30 / 1.27 | 1.98 / 2.02 / 1.94 | 3.22 / 3.80 / 3.18 | 0 |
| Fixed 0.5 s | `4fd846f` | 1.33 / 1.33 / 1.31 | 2.00 / 2.00 / 1.95 | 3.36 / 3.82 / 3.18 | 138 |
| Fixed 1 s | `57885bd` | 1.38 / 1.41 / 1.37 | 2.14 / 2.19 / 2.15 | 3.42 / 3.49 / 3.27 | 15 |
| Fixed 2 s | `b69c420` | 1.36 / 1.40 / 1.37 | 2.87 / 2.91 / 2.94 | 3.94 / 4.01 / 3.91 | 1 |

A short fixed grace did better than expected: it ties on p99, because the devices that it excludes are
beyond p99 anyway. It doubles the maximum, though (25 s against 13 s on seed 1), and on seed 2 one
device retried past the end of the trace and got no receipt.

A fixed value also fits only one population. With 20% browsers that need 0.3 to 2 s for a deal, fixed
1 s caused 636 retries and a p90 of 4.00 / 4.09 / 3.83 s; the adaptive grace caused none, with a p90 of
3.41 / 3.54 / 3.20 s.

## Choice

Adaptive, with the base at 0.4 s. A base of 0.2 s gains 30 ms, but the benchmark's devices have
constant round trips and no CPU time, so it cannot show the cost: on a fast link, one TCP
retransmission (at least 200 ms on Linux) would use up nearly the whole grace.

Heavy traffic later got a base of 0.25 s; see [critical-path.md](critical-path.md).
