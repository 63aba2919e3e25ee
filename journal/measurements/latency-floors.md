# Three missed latency targets: levers and floors

## Problem

On 200 machines, p50 / p99 at peak was 1.10 / 1.97 s (target 1.0 / 1.9). Casts during a pause or a cut had a p99 of up to
2.75 s (2.5), and with 0.3% slow phones p99.9 was 12.1 s (10).

## Method

[Virtual runs](virtual-latency.md) have 40 servers and seeds 1 / 2 / 3. Those in the tables of floors had every check on, an exact
count and no exposure. Their ledger rounds are shorter than those of 200 machines.

    ruvera trace --step 40000:12 --step 10000:5 --seed 1 --output trace-1.csv
    python -m benchmarks.virtual_latency trace-{1,2,3}.csv --servers 40 [--region-delay-factor 0]
    python -m benchmarks.virtual_latency trace-{1,2,3}.csv --servers 40 --fault pause --fault cut --leader-region 0
    python -m benchmarks.roster_model [--slow-share 0.003]

## A paused region

Near p99 are the paused region's devices with round trips of 0.35 to 0.45 s. Each waited for 0.15 s of slack, two round trips to
connect, one to join and one to deal, and about 0.65 s for the lobby and the rest of the cluster. The batch of slow devices with
its clustermates takes up to half of the slowest 1%.

Such a device already began a spare connection at every cast, so the slack only delayed it. Above 0.25 s it now has none.

| p99 of the casts in the 5 s after the fault, s | With the slack | Without |
| --- | --- | --- |
| Pause | 2.49 / 2.45 / 2.54 | 2.48 / 2.38 / 2.34 |
| Pause, p97 | 2.11 / 1.95 / 1.92 | 2.03 / 1.90 / 1.84 |
| Cut | 2.77 / 2.28 / 2.23 | 2.77 / 2.28 / 2.23 |

These pairs come from an uncommitted driver that skipped signature checks and the close, and forked at the fault. Seed 1 lost the
leader. Nobody was exposed, and as many of these casts retried in both. The casts before the pause went from 3.36 / 3.87 / 3.33 to
3.43 / 3.69 / 3.33 s.

The spare connection may now reach TLS before it is abandoned. That is at most one more handshake for 7% of the casts, and none on
a busy gateway; we did not measure its CPU time. The device changes its gateway only if the answer is a whole round trip late.

| Floor of that p99 with the leader lost, s | Pause | Cut |
| --- | --- | --- |
| No CPU time | 2.39 / 2.21 / 2.08 | 2.40 / 2.07 / 2.05 |
| And no delay between regions | 2.23 / 1.97 / 1.91 | 2.07 / 1.77 / 1.73 |

In the last row, seed 1's casts before the cut had a p99 of 5.58 s. We did not trace that.

**Wrong guess.** Seed 1's 2.77 s is one dissolved cluster, and we suspected stale tickets that had passed a claim. Five of its 20
members were dropouts, by chance.

## Slow phones

Where the time of a device at 1 to 3 s goes, as means in the model:

| Own join | Batch | Slowest deal | 16th confirmation | 12th release | Servers |
| --- | --- | --- | --- | --- | --- |
| 1.84 s | 2.65 s | 2.95 s | 2.18 s | 1.55 s | 0.37 s |

In a mixed roster, the fast members confirm and release for a slow one. A batch has too few of them, which costs more than its hold.
But at peak the slowest 1% is only one roster every 3 s, so more frequent batches move p99.

| Policy | p50, s | p99 | p99.9 | With 0.3% slow: p99 | p99.9 | Slow devices' p50 |
| --- | --- | --- | --- | --- | --- | --- |
| **From 1 s, held for 5 s (kept)** | 1.11 | 1.98 | 4.3 | 2.06 | 12.8 | 11.6 |
| The same without server time: the floor | 0.74 | 1.61 | 3.9 | 1.69 | 12.4 | 11.2 |
| No batches | 1.12 | 2.10 | 3.0 | 3.55 | 5.4 | 4.3 |
| A batch leaves with 8, so fast members release | 1.11 | 1.98 | 4.4 | 2.50 | 9.5 | 8.5 |
| The hold counts from the cast | 1.11 | 2.00 | 4.0 | 2.43 | 10.3 | 9.3 |
| The same, from 0.7 s | 1.10 | 1.91 | 7.6 | 2.06 | 10.5 | 9.5 |

The last row nearly meets the targets for p99 and p99.9. We rejected it, because it puts another 0.3% of ordinary devices into
batches that take about 7 s. None of about 40 policies in an uncommitted variant of the model met both 2.1 and 10 s.

Seed 2 has slow devices that wait 31 s. They changed their gateway, were still held when the trace ended, and left with the reserve.

## The peak

| | p50, s | p99, s |
| --- | --- | --- |
| No CPU time | 0.95 / 0.95 / 0.93 | 1.78 / 1.77 / 1.74 |
| And no delay between regions | 0.80 / 0.79 / 0.76 | 1.66 / 1.63 / 1.64 |

The target for p50 thus leaves about 0.06 s for all CPU time and queueing on the path, where the machines need about 0.15 s.
We built none of these levers, which the variant of the model compared with 1.111 / 1.976 s:

| Lever | p50 / p99, s | Objection |
| --- | --- | --- |
| Rosters of 16 | 1.080 / 1.958 | Smaller sums, and a quarter more entries. |
| Slow devices' rosters of 12 | 1.111 / 1.931 | Smaller sums, and only two members may vanish. |
| A deal's timeout of 1.2 response times, not 1.5 | 1.107 / 1.963 | Real round trips vary, so more members would be left out. |
| Devices from 0.5 s go to the busiest lobby | 1.108 / 1.978 | No gain. |
| The same from 0.25 s | 1.061 / 2.085 | p99 rises. |
| Only devices of 0.25 to 0.45 s wait for each other | 1.096 / 2.051 | p99 rises. |

**Wrong guess.** We expected the last row to leave p99 alone, since those devices are far below it.
