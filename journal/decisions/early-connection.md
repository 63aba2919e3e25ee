# Connecting before the cast

## Problem

A device opened its connection only after the cast, and noticed a silent gateway only after 2.75 s and
two round trips. A connection that idles for minutes is more likely to be dead when the cast comes.

## Failure detection

A shorter timeout alone would make devices leave gateways that are merely slow. So an overdue frame only
starts a second connection, and the device changes if the frame is still missing once that is up. This
allows 1.25 s plus 0.25 s, and 0.25 s alone for the first `Hello` on an open connection, which the
gateway acknowledges at once. It also replaced `_FrameTimer` and its two-phase expiry. The hand-written
key caches went too.

Seeded simulation, three seeds pooled: 12 servers, 6,000 casts a minute, no dropouts, one region loses
power. The p99 in seconds, on open connections:

| Lost region | Casts | Timeouts of 0.2.0 | New timeouts |
| --- | --- | --- | --- |
| A follower's | in the 3 s before | 6.4 | 5.2 |
| A follower's | in the 2 s after | 6.8 | 3.8 |
| The leader's | in the 3 s before | 6.1 | 5.5 |
| The leader's | in the 2 s after | 6.7 | 3.5 |

Without a fault, no device opened a second connection. The target of 4 s is missed for casts before the
loss. In one traced run, most of the slowest devices had a new gateway 1.6 to 2.2 s after it, but their
receipts came at 3.5 s, even where every member had released by 0.3 s. The rest is the servers' recovery.

## Gain and cost

Real processes on a busy machine: 3 servers, 1,500 voters at 6,000 a minute, the casts of the first 12 s.

| | p50, s | p99, s | Device CPU, ms | Frames |
| --- | --- | --- | --- | --- |
| 0.2.0, cold | 1.41, 1.36, 1.40 | 3.34, 3.05, 3.33 | 10.6, 10.5, 10.4 | 8.4 |
| New, cold | 1.66, 1.63, 1.59 | 3.67, 3.38, 3.47 | 11.5, 11.5, 11.0 | 9.9 |
| New, open (one run, a similar trace) | 1.44 | 2.75 | 13.9 | 13.9 |

The median time to connect is 0.18 s in both cold rows, and the whole loss is in the lobby: 0.52 became
0.76 s. These runs lie within the last minute before close, in which the new lobby keeps a reserve. We did
not confirm that this is the cause.

An open connection costs the device more CPU, partly because it verifies the election key, which
simulated devices used to be given. At 200 servers that is 101 signatures, like a receipt's 6 to 9 ms.
The Python client prepares its keys and sealed share in advance. Unlike the page it does not prepare the
deal's coefficients, whose number depends on the roster.

## When a device says "closed"

A majority-signed `GraceStarted` does not show when the voter began. The device's clock may be wrong and
the gateway may lie, so both must say "late". A device whose own clock says "in time" can therefore send
`Hello` first, and a cold cast needs no extra round trip.

Wrong guesses:

- We took one server's proven `GraceStarted` as final. The independent check showed 132 of about 400
  voters refused by servers that had missed an extension. It now needs `f + 1` servers.
- We counted refusals, not servers. Once a retry-after could name the next server, one server could have
  supplied all of them.

A full gateway's retry-after is obeyed beyond `MAX_RECONNECT_DELAY_S`, up to 60 s, since every early
return costs an overloaded server a handshake. We did not make devices leave a gateway that keeps sending
heartbeats: honest lobbies hold voters for 240 s, and a move can miss the last roster. A repeated cast
starts at another server instead.
