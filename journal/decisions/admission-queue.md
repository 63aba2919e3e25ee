# The admission queue

## Problem

An overloaded 0.2.0 gateway reset connections. Clients backed off longer with each reset, so the earliest
voters lost most, and pages did not load.

## Decision

The concurrency limit stays, and casts beyond it wait in a queue that is ordered by the time of the cast. The
device states its wait, so it keeps its position after an eviction or a failover. A signed position would
stop a modified client from skipping the queue, but is the arrival token again. A queued session takes about
38 KB, so 5,000 take 190 MB.

## Five times capacity

`python -m benchmarks.overload`: four servers and six busy loops share one core, so each server has a tenth
of it. Three other cores run cold devices for 60 s. Other jobs shared the machine, and each row is one run.

| Version | Casts a second | Receipts a second | Without a receipt |
| --- | --- | --- | --- |
| Limit also falls when the voters' coordinators lag | 240 | 40.3 | 503 of 13,973 |
| No fast increase of a limit that is in use; the root lobby rotates | 225 | 43.2 | 0 of 13,086 |
| Its capacity | 55 | 38.8 | 0 |
| Final, on a busier machine | 225 | 33.4 | 2,148 of 13,125 |
| Its capacity, on that machine | 55 | 26.4 | 0 |

In the second row, the six sixths of the casts had their median receipt after 64, 114, 152, 199, 244 and
280 s. A server peaked at 213 MB. In the other rows, only the latest casts timed out.

**Two misses.** Goodput is over the whole queue. During the surge itself it was about 18 a second, because
accepting a device took about 2 ms of a ballot's 9, and five times that is the whole core. For the same
reason, 38 of 770 status requests and 38 of 770 page loads failed or took over 10 s.

## What failed

- **Accepting every connection collapsed.** With 8 servers on one core and 600 casts a second, the kernel's
  accept queue filled. Every handshake then went to a connection that its client had replaced, and one server
  gained no session for 45 s. A connection that has waited 0.6 s is now closed before TLS. The load generator
  was saturated too, and we did not repeat that run.
- **Scanning every session five times a second, and heartbeats every 20 s,** took about 15% each of a profile
  with 3,200 queued casts. Queued sessions are now checked every 2 s and get a heartbeat up to every 45 s.
- **Idle gateways flooded one busy coordinator.** Their limits swung between 100 and 390. They now count
  their coordinators' lag as their own.
- **Four options on such slow servers** gave 11 receipts a second. Servers kept dropping off the live list,
  and the first 314 clusters had 183 reassignments. The floor of 120 voters (below) then applied everywhere. We
  limited it to surges, and did not repeat the run.

## Order across gateways

Regions have 40, 30, 20 and 10% of the voters. Virtual time, 400 voters, five gateways that admit 2.5 a second
together, so the ideal is 160 s:

| Moves | Last admission, s | Connections |
| --- | --- | --- |
| To the device's next server, as casts leave the queue | 189 | 461 |
| To a named peer, as casts leave the queue | under 178 | 461 |
| To a named peer, on each reply of that peer | 161 | 566 |

The third at first passed the oldest cast from queue to queue, and served it 35 s late. A cast now stays for
15% of its wait before it may move again.

## 200 servers at 400,000 a minute

The second variant had a p99 of 20 s on the fleet, where 0.2.0 had 5.5 s on another trace. This trace had
18,312 casts in one second. Afterwards the median gateway of the busiest region had 296 queued casts and the
other regions' had none. Up to 143 servers lagged in the ledger, while the median event loop lagged 40 to
60 ms. We see two causes:

- Moves began after 5 s and were tied to the gateway's own service rate, whereas 0.2.0 sent a refused voter on
  at once. Hence the third variant, which begins after 0.5 s.
- Ledger lag cut limits toward 60, whereas 0.2.0 admitted connected devices up to twice the limit. In a surge,
  that lag now counts only above 120 voters.

Eight one-core servers do not reproduce this. With a burst to 180,000 a minute, p99 was 4.6, 6.3 and 7.5 s
before both changes and 4.7, 7.3 and 9.3 s after, on a host whose contention varied more than that.

**Not built.** Moving open pages to idle regions costs a handshake and a Welcome for each, before it is known
whether the cast would wait. Longer heartbeats in a surge could save at most their 5% of a server's CPU, and
would delay every failover.
