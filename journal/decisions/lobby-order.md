# Shortening the wait in the lobby

## Problem

A lobby seals 25 voters only while 12 more stay behind, so that the last voters always have a cluster.
In arrival order, every voter passes through that reserve, which doubles the wait.

## Options

In [virtual time](../measurements/virtual-latency.md), which excludes CPU time.

| | Commit | Lobby step, s | p50, s | p90, s | p99, s |
| --- | --- | --- | --- | --- | --- |
| Arrival order | `f1126d4` | 0.112 | 1.32 / 1.33 / 1.32 | 2.02 / 2.04 / 1.97 | 3.29 / 3.80 / 3.18 |
| No reserve (strands voters) | `ebf3a2c` | 0.054 | 1.26 / 1.26 / 1.23 | 1.96 / 1.96 / 1.88 | 3.20 / 3.76 / 3.13 |
| Linger of 0.25 s, not 0.7 s | `1199e45` | 0.102 | 1.34 / 1.35 / 1.31 | 2.04 / 2.04 / 1.95 | 3.25 / 3.87 / 3.17 |
| Slow devices first | `cbb5ac2` | 0.096 | 1.33 / 1.33 / 1.31 | 1.99 / 2.00 / 1.92 | 3.17 / 3.80 / 3.16 |
| Later base, arrival order | `a426da3` | 0.112 | 1.26 / 1.25 / 1.24 | 1.85 / 1.88 / 1.79 | 2.81 / 3.21 / 2.74 |
| Later base, slow devices first | `04b59fc` | 0.096 | 1.26 / 1.26 / 1.25 | 1.83 / 1.83 / 1.73 | 2.71 / 3.13 / 2.74 |

The whole reserve costs about 70 ms, which bounds any safe scheme that shares one reserve between
regions. A shorter linger loses its gain again, because more rosters then span regions.

## Choice

Slow devices first (`ccf2353`). The reserve keeps its size but consists of fast devices. That gains
about 40 ms at p90 on every seed and 0 to 120 ms at p99, for at most 10 ms at p50. The gain is too
small to resolve with real processes. A device reports its own response time, so its priority is
capped at 1 s.

## Not changed: the last roster

In the last 20 s before close, the final 12 to 36 voters wait for close, and then up to 8 s for a silent
member. That is usually the maximum latency of a run, and p99 below about 3,000 voters. A shorter hold
would strand up to nine later voters, and a shorter grace a member who is failing over. Both trade
receipts for latency, so neither was built.
