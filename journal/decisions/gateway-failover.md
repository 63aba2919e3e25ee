# An event-driven gateway, and the device's failover

## Problem

A session's state was implied by six collections, and a tick visited every admitted cast five times a second.
A cut-off gateway kept its devices for 3 s, through two timeouts in series. A device on a paused gateway waited
1.5 s and four round trips.

## Sessions

A session now has one state, and `SessionTable` derives the indexes from its transitions. Ledger entries advance
the casts that they name, and each session has one deadline on the server's shared ticks. Two timers remain
while there are sessions, since the ledger's liveness and the event loop's lag are functions of time. They
visit no session unless the live servers change or the gateway is unavailable.

Simulated, 8 servers, 500 open pages, counted with `cProfile` in `node/gateway/`:

| | 0.3.0 | Now |
| --- | --- | --- |
| Function calls a second on an idle server | 108 | 2.5 |
| Times that a cast is advanced | 7.8 | 3.7 |
| Function calls for a ballot | 197 | 259 |
| Heartbeats for a ballot | 1.17 | 1.93 |

**This saves no CPU time for a ballot.** The polling was a small part beside the join's proofs, and the explicit
state costs more small calls. The extra heartbeats are the price of the faster failover below. A gateway that
lags or is in a surge sends none for a cast whose steps take under 2 s, and omits the answer to the `Hello`.
We did not measure the packets on a real network. A gateway's members already shared one copy of the roster.

A deadline must be scheduled by every event that can shorten it. We missed one, the heartbeat that asks for a
reply, and the ticket became silent only at its next refresh. The test of the late heartbeat found it.

## A cut-off gateway

Virtual time, 40 servers, 40,000 casts a minute, verification stubbed, one seed, with and without the leader in
the region. Releasing devices once no other region answers, together with the events, took the p99 of casts
during the cut from about 6.0 s to 2.1 and 2.3 s, and of those before it from 7.9 s to 5.1 and 5.0 s. The devices
left after 0.6 s; the rest was the coordinators' takeover. A busy gateway ignores the probes, since releasing
all devices on a false suspicion would add to the overload. We did not measure that case.

## A paused gateway

The device's slack had two round trips, and the next connection's handshakes take two more, during which a late
frame still cancels the change. So the first two were redundant. Same setup, two seeds, with the leader's
1.5 s detection. False failovers are without a fault, but with 1% loss and 50 ms of jitter between servers,
and a stall of 100 ms on average once a second on each server. The devices' own links lost nothing.

| Slack | Heartbeat | p99 during the pause, s | Casts that retried | False failovers | p99 with them, s |
| --- | --- | --- | --- | --- | --- |
| 0.25 s and two round trips | 0.4 s | 3.22, 3.10 | 120, 138 | 0.5%, 1.0% | 3.11, 2.94 |
| The same, but at most 0.4 s | 0.4 s | 2.71, 2.70 | 120, 138 | 1.4%, 1.0% | 2.80, 3.03 |
| The same | 0.92 s | 2.74, 2.76 | 148, 153 | not run | |
| **0.15 s** | **0.4 s** | 2.51, 2.53 | 120, 140 | 1.8%, 2.3% | 3.07, 3.05 |

A false failover costs a handshake and shows in no percentile. Under overload it would feed itself, so a busy
gateway announces 2.6 s instead. A device with a round trip over 0.15 s starts a connection at each cast, and
abandons it before TLS. What remains of the p99 is 0.15 s and three round trips of a slow device, before a
normal cast; only a second open connection would remove two of them.

Devices over 0.25 s later lost that slack too; see [latency-floors.md](../measurements/latency-floors.md#a-paused-region).

Abandoned connections advance the order of servers too. In one run that led a device with a round trip of
1.3 s from a cut-off gateway to another of the same region, so the Python client now skips that region. The
page's order had the same fault with an odd number of regions, and skips it too.
