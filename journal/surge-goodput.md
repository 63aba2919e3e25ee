# Goodput at five times capacity

## Problem

The [admission queue](admission-queue.md) accepts every device in order to keep its position. Accepting costs
about a fifth of a ballot, so at five times capacity the handshakes take the whole core. In
`benchmarks/overload.py` the event loops lagged 0.2 to 0.4 s, the ledger had three leader elections in 10 s, and
the servers reset 2,000 stale connections a second, which took CPU time too.

With a share `a` of a ballot's cost for accepting, goodput at five times capacity is at most
`(1 - 5a) / (1 - a)`. For 80%, `a` must be under 0.05, which is about the TLS handshake alone. So a server cannot
both accept everyone and keep its goodput.

## Options

| Option | Assessment |
| --- | --- |
| Accept everyone (0.3.0, `d4c5509`) | Exact order while the handshakes keep up, and pages load. Goodput halves. |
| Park connections before TLS, in order | Not built. It needs clients that wait minutes for a handshake, and browsers give up much sooner. |
| Reset the surplus | Thousands of waiting devices retry every 5 s, and each retry costs an accept. |
| **Accept 1.5 connections for each admission, with a small listen backlog** | Chosen. The kernel ignores the other SYNs. |

## Measurements

Four servers and six busy loops share one core, and cold devices cast for 60 s. A steady queue drains at 40 to
50 a second. Three alternating runs on a dedicated 32-core AMD EPYC virtual machine, each beside two to four
others. Its host was contended, so the ranges are wide. These runs were stopped after the surge, and so their
counts were not checked.

| Receipts in the first 60 s | 55 casts a second | 250 casts a second | Longest gap at 250, s |
| --- | --- | --- | --- |
| 0.3.0 | 1,254, 1,498, 1,770 | 287 to 1,055 in six runs | 10 to 18 |
| Limited, 16 handshakes for each loop iteration | 1,464, 2,099, 2,223 | 1,687, 1,881, 2,804 | 12 to 14 |
| **Limited, 8 for each iteration** | not run | 2,039, 2,092, 2,867 | 10 to 12 |

The median at five times capacity rose from 51% of that at capacity to 100%. Against the steady rate of the
last 40 s at capacity, it is 82%. **The first receipt still takes 10 to 12 s**: the limit needs a queue, and the
concurrency limit starts at its maximum.

| Receipts in the first 50 s, at 300 casts a second | Runs |
| --- | --- |
| No limit, 4 handshakes for each iteration | 1,070, 1,105, 1,117 |
| Limit from a queue of twice the admitted casts, 16 | 1,390, 1,562, 1,620 |
| Limit from a queue as long as the admitted casts, 4 | 1,533, 1,612, 1,776 |

We did not keep 4, since a gateway with iterations of 60 ms could then accept only 67 devices a second.

## What it costs

**Order is exact only among accepted devices**, and acceptance is random. One whole run on a shared machine, at
200 casts a second for 30 s and with 16 handshakes for each iteration, gave every connected voter a receipt:

| Sixth of the casts | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Median answer, s | 19 | 55 | 64 | 73 | 118 | 147 |
| p95, s | 87 | 112 | 115 | 115 | 137 | 151 |

**Readers and pages wait like devices**, since nothing tells them apart before TLS. In that run 143 status
requests and 169 page loads of 574 each failed or took over 10 s, where 0.3.0 lost about 5%. That is most of
those during the backlog. A seated member who must reconnect competes in the same way.

## What failed

At first the backlog returned to 4,096 whenever the accept queue was empty, and the limit ended at once. The
waiting devices then flooded in within one iteration: 226,000 connections were reset as stale in a run of
12,000 casts. The backlog now follows the rate, which at most doubles each second. That left 2,800 in the first
minute, against about 50,000.

## A reserve that starved the gateways

A later measurement at five times capacity gave only 56 to 73% of the goodput, and then 1 to 2 receipts a second for over a minute.
The reserve for the close had grown from 200 companions to [1,000](ticket-claims.md#companions). In an overload every cluster is slow
enough to count as stalled, so the root kept all 1,000, while four gateways admitted as few as 240 voters.

Each row is one run of the same trace, on a shared machine, stopped before its count.

| Variant | Devices finished after 56 s |
| --- | --- |
| 1,000 companions | Under 1,180 |
| The same without claims | 455 |
| 200 companions | 1,317 |
| 12 companions | 1,863 |
| **10 for each live server while the root's gateway is overloaded**, three runs | 1,871, 2,056, 2,400 |

With 200 servers that limit is above 1,000, so it changes nothing there. **No test had combined an overload with the last minute**; one now does.

### Whole runs before and after that change

The traces are `ruvera trace --cold --step 3300:60` and `--step 15000:60`, with seeds 9511 / 9512 / 9513, and each cell has one
run of each. A dedicated 32-core AMD EPYC virtual machine ran three or six at once, on separate cores. **Every count was exact.**

| Commit | Casts a second | Device workers | Receipts in the first 60 s | Share of those at 55 | Receipts a second, whole queue | Without a receipt |
| --- | --- | --- | --- | --- | --- | --- |
| 979aa7e | 55 | 3 | 2,035 / 1,894 / 2,222 | | 31 / 24 / 42 | 0 |
| 979aa7e | 250 | 3 | 1,142 / 1,335 / 1,621 | 56 / 70 / 73% | 16 / 16 / 25 | 9,270 / 9,432 / 6,247 |
| 979aa7e | 250 | 9 | 1,820 / 2,524 / 753 | 89 / 133 / 34% | 22 / 49 / 21 | 7,380 / 0 / 7,937 |
| e5009a7, with the change | 55 | 2 | 1,897 / 2,021 / 2,000 | | 36 / 39 / 40 | 0 |
| e5009a7 | 250 | 6 | 1,961 / 2,184 / 2,236 | 103 / 108 / 112% | 52 / 53 / 52 | 0 / 1 / 0 |

We first suspected the three device workers, which reached a full core each. With nine, two of three runs still collapsed.

The target of 80% is met. Against the steady rate of seconds 20 to 60 at 55 a second, the last row is 83 / 86 / 93%. Against its own
rate over the whole queue it is only 63 / 69 / 72%, since **the first receipt takes 9 to 13 s**. In those runs **50 to 53% of the status requests** and
53 to 56% of the page loads failed or took over 10 s. Their device workers also peaked at a full core, and started casts up to 0.8 s late at p99.
