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
