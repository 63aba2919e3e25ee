# The plain scheme against dropout repair

## Problem

With plain additive shares (`t = n`), a subtotal needs every member's partial sum. 3% of devices
vanish silently.

## Options

`aca03be` sets the threshold to `n` and keeps the timeouts and retries. Measured in
[virtual time](../measurements/virtual-latency.md), which excludes CPU time; counts are sums over the three seeds.

| | Plain, `aca03be` | Repaired, `t = ceil(2n/3)`, `f1126d4` |
| --- | --- | --- |
| Clusters that stalled until an abort | 279 of 1,074 (26%) | 0 of 849 |
| Connected voters who needed another attempt | 5,185 of 16,596 (31%) | 0 |
| Connected voters without a receipt | 960 (5.8%) | 0 |
| p50, s | 2.70 / 2.68 / 2.92 | 1.32 / 1.33 / 1.32 |
| p90, s | 18.6 / 20.8 / 19.9 | 2.02 / 2.04 / 1.97 |
| p99, s | no receipt | 3.29 / 3.80 / 3.18 |

The estimate was `1 - 0.97^25 = 53%`, which is too high. A quarter of the dropouts leave before their
join or after their release, 30% return within 10 s and can complete their cluster late, and a retry
consists of devices that did not vanish. Late completions are not counted as stalls here.

The share without a receipt depends on the trace's length: many retries came after its end, when no
fresh voters arrive.

Even without a dropout, `t = n` waits for the slowest of 25 devices three times instead of once. The
median confirm step takes 0.39 s against 0.13 s, and the commit step 0.56 s against 0.30 s.

## Choice

The repaired scheme. Its cost is that `t` colluding clustermates, not all `n - 1`, can reconstruct the
shared part of a ballot; the sealed share still hides the choice from them.
