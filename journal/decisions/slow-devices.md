# Slow devices: separate queues, batches, or nothing

## Problem

A cluster waits for its slowest dealer, so one slow device delays 24 others. The first version
(`f1126d4`) therefore held tickets with a response time of 1.5 s or more on their gateway, and released
them together every 8 s. All figures are from [virtual time](../measurements/virtual-latency.md), which excludes CPU time.

## Queues by device speed

`c1dc669` fills each roster from one of two queues, split at a response time of 160 ms.

| | p50, s | p90, s | p99, s |
| --- | --- | --- | --- |
| Mixed | 1.32 / 1.33 / 1.32 | 2.02 / 2.04 / 1.97 | 3.29 / 3.80 / 3.18 |
| By speed | 0.97 / 0.98 / 1.00 | 2.69 / 2.69 / 2.62 | 4.08 / 4.56 / 3.97 |

It is the largest gain in p50 that we found, and it costs 0.8 s at p99. In a mixed cluster, the fast
two thirds confirm and release for a slow member. Among slow members only, it waits for two more slow
round trips, after a longer wait in the lobby.

## Batches

| Traffic | Batches | p50, s | p90, s | p99, s |
| --- | --- | --- | --- | --- |
| Standard | from 1.5 s, every 8 s (`f1126d4`) | 1.32 / 1.33 / 1.32 | 2.02 / 2.04 / 1.97 | 3.29 / 3.80 / 3.18 |
| | from 2.5 s, every 8 s (`b2dac09`) | 1.33 / 1.33 / 1.32 | 2.02 / 2.06 / 1.97 | 3.29 / 3.80 / 3.18 |
| | none (`365d7c1`) | 1.33 / 1.33 / 1.32 | 2.02 / 2.06 / 1.97 | 3.29 / 3.83 / 3.18 |
| `--browser-share 0.2` | from 1.5 s, every 8 s | 2.14 / 2.16 / 2.14 | 3.41 / 3.54 / 3.20 | 10.5 / 10.3 / 10.1 |
| | from 2.5 s, every 8 s | 2.75 / 2.71 / 2.68 | 3.41 / 3.42 / 3.38 | 4.70 / 4.66 / 4.74 |
| `--pareto-shape 1.3` | from 1.5 s, every 8 s | 1.50 / 1.55 / 1.49 | 2.43 / 2.42 / 2.44 | 9.45 / 17.1 / 10.0 |
| | from 2.5 s, every 8 s | 1.54 / 1.61 / 1.53 | 2.78 / 2.86 / 2.85 | 7.65 / 9.04 / 8.22 |
| | from 2.5 s, every 2 s (`7d88d25`) | 1.58 / 1.62 / 1.57 | 3.03 / 2.92 / 2.96 | 7.30 / 9.29 / 11.8 |
| | none | 1.61 / 1.70 / 1.63 | 4.26 / 4.06 / 4.93 | 7.79 / 8.25 / 7.62 |
| `--slow-share 0.01` | from 1.5 s, every 8 s | 1.34 / 1.33 / 1.31 | 2.10 / 2.07 / 2.02 | 9.56 / 21.7 / 12.6 |
| | from 2.5 s, every 2 s | 1.35 / 1.34 / 1.32 | 2.27 / 2.21 / 2.22 | 12.8 / 16.3 / 10.1 |
| | none | 1.47 / 1.49 / 1.42 | 3.90 / 3.98 / 3.93 | 6.41 / 15.4 / 6.83 |
| `--slow-share 0.002` | from 2.5 s, every 8 s | 1.33 / 1.34 / 1.31 | 2.07 / 2.06 / 2.00 | 3.94 / 4.28 / 3.88 |
| | from 2.5 s, every 2 s | 1.33 / 1.33 / 1.31 | 2.11 / 2.13 / 2.04 | 4.07 / 4.55 / 4.22 |
| | none | 1.34 / 1.35 / 1.33 | 2.17 / 2.35 / 2.10 | 4.10 / 4.48 / 4.13 |

Browsers are modelled with 0.3 to 2 s to compute a deal; slow devices have a 3 s round trip. With 1%
slow devices, p99 lies on the boundary between the two groups, so they are clearer apart:

| | Slow devices' p50, s | Other devices' p99, s |
| --- | --- | --- |
| Batches from 1.5 s, every 8 s | 24.4 / 27.5 / 25.9 | 4.04 / 4.14 / 3.72 |
| None | 15.6 / 15.5 / 15.6 | 4.89 / 5.20 / 5.69 |

## Choice

Mixed rosters and no batches (`a111ad4`). Batches were a wrong guess:

- They stranded voters in real runs. The root lobby could not see a held ticket, and sealed the last
  roster without it.
- The 1.5 s threshold caught ordinary browsers, and doubled p99.
- They improve p99 in one of the five workloads, by 0.2 s.

The cost is real: with a heavy tail, p90 is nearly twice as high, and with 20% browsers p50 is 0.55 s
higher. If the median ever matters more than p99, start from `c1dc669`, which keeps tickets visible.
With 20% browsers, `04b59fc` has p50 2.68 / 2.65 / 2.62 and p99 4.32 / 4.18 / 4.48.
