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
| **Accept 1.5 connections for each admission, with a small listen backlog** | Chosen, [until readers needed a way in](#readers-and-pages). The kernel ignores the other SYNs. |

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

## Readers and pages

The small backlog caused those failures: the kernel dropped a reader's SYN among those of thousands of waiting devices. The driver did not.
Its probes have their own process, and with the same driver and only the server changed, no status request fails.

| Option | Assessment |
| --- | --- |
| A second port for readers | Not built. It would cost no goodput, but changes manifests, firewalls and both clients. |
| **Accept every connection, classify its ClientHello, and reset the surplus of its kind** | Chosen. Browsers' requests and other readers each get a quarter of the devices' rate. |
| The same with 1.15 connections for each admission, instead of 1.5 | 2,613 and 2,633 receipts against 2,500 and 2,667: no clear gain. |
| A longer backoff after a reset | Not built. The last lobby's hold assumes 5 s. |

A page's WebSocket looks like a cast's, and a handshake for each is what the limit prevents. So **the page shows the ballot after 4 s
without a Welcome**, if its clock is in the voting period. A later Welcome, or the cast, still reports a refusal or an earlier receipt.

Seeds 9521 / 9522 / 9523, with three device workers, two runs at a time on a 32-core AMD EPYC virtual machine at a load of 13 to 31.
The old build is 8310d69. Every connected voter got a receipt.

| At 250 casts a second | Small backlog | Limit for each kind |
| --- | --- | --- |
| Status requests that failed or took over 10 s | 308 of 739 / 266 of 754 / 287 of 748 | **0** of 741 / 740 / 750; slowest 3.5 s |
| Welcomes that did | 332 / 285 / 320 | 332 / 305 / 271 |
| Receipts in the first 60 s | 3,120 / 3,527 / 3,294 | 2,217 / 2,500 / 2,667 |
| Share of those at 55 a second (2,556 / 2,560 / 2,712) | 122 / 138 / 121% | 87 / 98 / 98% |
| Receipts a second, whole queue | 60 / 59 / 61 | 52 / 55 / 57 |
| First sixth of the casts: p50 and p95 of the answer, s | 30, 181 / 26, 146 / 32, 174 | 39, 207 / 33, 191 / 32, 182 |
| Last sixth: p50, s | 231 / 218 / 223 | 264 / 247 / 237 |

**The change costs 19 to 29% of the receipts during the surge.** A server reset about 500 connections a second, which took a tenth of its
profile; the rest is not attributed. The first figure at 55 a second is the old build's. A later run of the new one had 3,122, against which
the first share is 71%. Order is still exact only among accepted devices.

Beside 16,000 status pages (`benchmarks/api_readers.py`), voters' p99 was 0.92 / 0.94 / 0.89 s before and 0.99 / 0.94 / 0.93 s after.

We also opened the built pages in Chromium during the first trace's surge, once for each row:

| Build | Ballots not shown within 10 s | Status pages |
| --- | --- | --- |
| Old | 13 of 15 | 7 of 15 |
| New | 1 of 15, opened around the closing time | 0 of 15 |
| New, more pages a second | 8 of 20 | 4 of 20 |
| The same, but Chromium does not share the device workers' three cores | 0 of 20; slowest 4.9 s | 0 of 20; slowest 3.6 s |

Firefox's requests count as devices, so its status page still competes with them.
