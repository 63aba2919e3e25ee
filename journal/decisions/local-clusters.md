# Gateway-local clusters

## Problem

With one lobby for a region, the 25 members of a cluster sit on about 20 gateways. Each ballot then costs
seven peer messages, one of them the 22 KB roster, and at 400,000 a minute packets were the limit.

## Options

| | Peer messages for a ballot | Cost |
| --- | --- | --- |
| Regional lobby | 7 | Shortest wait for a roster |
| [Redirect to the coordinator](gateway-forwarding.md) | Fewer | p99 5.8 s against 3.3 s |
| A gateway fills and coordinates its own clusters | 0 | A mean wait of 12 arrivals at that gateway: 0.2 s at 53 a second, 2.4 s at 5 |

## Choice

Both, by rate (`4a3b4b6`). A gateway goes local from 70 tickets a second, or from 19 when its region is
above twice its share of the peak. In that surge it keeps no reserve, since many part-filled lobbies
together leave enough for a last cluster.

At 400,000 a minute a gateway of the busiest region (53 voters a second) received 0 to 6 forwarded
frames a second, and one of the quietest region (13 voters a second, not local) received 38 to 58.
The effect on latency was not measured by itself: the first run with it was
[limited by the leader](overload-control.md).

## Not in regions of one or two servers

With 8 servers, the busier gateways were local at peak, although half of their frames stay on one server
anyway. Alternating runs on a dedicated machine; the starred ones had a contended host.

| Casts a minute; seed | Rule | p99, s | Server CPU, ms |
| --- | --- | --- | --- |
| 40,000; 7102 | From 70 tickets a second | 3.32*, 3.02*, 2.93 | 8.6*, 7.0*, 6.7 |
| | From 220 (`c51d049`) | 2.86, 2.77, 2.80 | 7.9, 7.2, 7.6 |
| 66,000; 7103 | From 70 | 3.83*, 3.27, 3.53 | 7.5*, 7.0, 7.2 |
| | From 220 | 3.47, 3.58, 3.12 | 7.3, 7.3, 7.1 |

That is about 0.15 s of p99 for up to 0.9 ms of CPU. A higher threshold would also have changed large
regions, which we could no longer measure. So they keep 70, and small regions are never local (`910778f`).

We expected to lose capacity, and did not. At 125,000 casts a minute (seed 7104), the old rule gave 69,700,
69,100 and 54,200* receipts a minute, and the new one 69,500, 73,200 and 60,200*. The second set also has
the cheaper device. These runs closed during the overload. Every count was exact, the result took 15 to
19 s, and 28 to 44% of the voters were refused as `closed`.

## In small regions again

The [machines](../measurements/where-the-time-goes.md) showed that a packet costs 0.14 ms on each server that sends or receives it, and the standing cluster's lobbies hold no reserve.
So the limit of three servers is gone, and any gateway is local from 70 tickets a second.

On real processes, 8 servers shared four cores with their devices, and 110 casts a second went to the two gateways of one region, with the threshold lowered to 25.
The host's speed varied, so the unit is the mean CPU time of the six other servers in the same run, about 1.0 ms a ballot. Each column has three alternating runs.

| | Regional lobby | Local |
| --- | --- | --- |
| CPU of both gateways for a ballot | 7.08, 6.92, 7.01 | 6.48, 6.26, 6.50 |
| The same in ms | 6.82, 7.28, 6.86 | 7.12, 6.70, 7.10 |
| p50 at those 55 casts a second on each gateway, s | 0.99, 1.09, 0.96 | 1.14, 1.18, 1.14 |
| p50 / p99 at 40,000 a minute in virtual time, two seeds, s | 0.964 / 1.83; 0.974 / 2.10 | 1.007 / 1.87; 1.013 / 1.87 |
| The same with the busiest region killed, three seeds: p99 of the casts in the 3 s before, s | 3.02, 3.20, 3.18 | 4.22, 3.25, 2.74 |
| p99 of those in the 5 s after, s | 2.00, 2.45, 2.38 | 2.21, 2.58, 2.29 |

Nobody was exposed or uncounted. The gain is about 0.6 ms, as in the earlier runs, for 0.04 s at peak. The plain times do not show the gain, and loopback hides the cost of packets.

## Under overload

On 200 machines at 500,000 casts a minute, goodput fell to 88,000. That is under the cluster rate that defines a surge in three of the regions, and below it gateways relay,
deal timeouts are short, and a region has one lobby. A surge therefore no longer ends while the servers are busy. We also tried a threshold of 10 tickets a second on busy servers (ea06ab55).

`benchmarks/virtual_overload.py` on 12 servers, with the regional thresholds scaled by 12/200, a doubled cost of a message, and `--step 7000:5 --step 22000:16`.
Each cell is one run: receipts a second in the first 21 s, p90 in seconds, and modelled CPU for a ballot in ms.

| Slowdown; seed | Before | **The surge lasts** | And local from 10 a second |
| --- | --- | --- | --- |
| 5.5; 5 | 258, 4.2, 34.5 | 252, 4.2, 35.3 | 261, 4.1, 34.6 |
| 6.5; 2 | 199, 8.6, 45.0 | 194, 9.3, 45.2 | 174, 9.7, 45.9 |
| 8; 3 | 99, 21.8, 68.7 | 108, 18.7, 64.6 | 95, 18.4, 64.7 |
| 9.5; 4 | 62, 28.2, 83.0 | 69, 28.0, 82.3 | 63, 28.7, 82.3 |

The lasting surge gains about 10% in deep overload, and loses 2% otherwise, which is within the variation between seeds. Twelve servers cannot show the flooding of a region's only lobby.

**Wrong guess.** The lower threshold saved relayed frames, but lowered the goodput in three of four runs, so it is gone. A slow gateway then coordinates its own clusters,
instead of a server with spare time, and its admitted casts wait in the lobby.

## Fewer gateways: not built

| Design | Objection, computed |
| --- | --- |
| At peak, refer pages to four gateways of a region | A second connection costs about 14 packets and a handshake, and relaying 28 packets. The wait for a roster grows by 0.1 s, and p50 already misses its target. |
| Devices prefer a region's first servers | The same wait, and a sudden surge finds every open page on four servers. |
| One lobby and coordinator for two to four gateways | It halves the peer packets, but only between 10 and 19 casts a second on each gateway. Below that range servers are mostly idle, and above it clusters are local. |
