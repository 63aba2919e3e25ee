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
