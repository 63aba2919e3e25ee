# Shortening the commit step

## Problem

From certificate to receipt takes a median of 0.30 s in [virtual time](../measurements/virtual-latency.md), which
excludes CPU time: the releases, a round trip to the farthest evidence holder, the way to the leader,
the wait for its next round, a majority's round trip and the way back.

## Options

| | Commit | Commit step, s | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| Holders in every region, a round every 50 ms | `f1126d4` | 0.299 | 1.32 / 1.33 / 1.32 | 3.29 / 3.80 / 3.18 |
| Holders in the own and the nearest region | `4da50fa` | 0.251 | 1.29 / 1.28 / 1.26 | 3.23 / 3.77 / 3.13 |
| A round every 20 ms | `223a7bf` | 0.282 | 1.31 / 1.31 / 1.29 | 3.28 / 3.90 / 3.17 |

Moving only the attesters closer cannot save network time, because the entry waits for all five holders.

## Choice

Neither. Near holders gain 48 ms, 1.5% of p99, but put three of five copies of irreplaceable evidence
in one region instead of two. Faster rounds gain 17 ms for up to 2.5 times the fsyncs on every server
and signature checks on the leader.

Large regions later got near holders, with a backup in a third region; see [critical-path.md](critical-path.md).
