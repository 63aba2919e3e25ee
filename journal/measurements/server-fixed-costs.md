# A server's costs for each round, idle second and connection

## Problem

On 200 one-core servers at 40,000 a minute, a ballot cost 37 ms of server CPU and 43 packets. The
targets are 18 ms and 25. About 8% of each core did not depend on the server's own voters: ten ledger
rounds a second, evidence writes and timers. A wake-up costs 0.1 to 0.5 ms on those machines, and an
event a second on every server adds 0.3 times its cost to a ballot.

All measurements here are from one shared 32-core host with a load of 25 to 50. CPU times varied by a
factor of two, so we decided by counts. None of these changes was measured alone on the fleet.

**The transport has little left to give.** The kept changes remove about 2.3 wake-ups from a ballot.
At the price above that is 0.2 to 1.2 ms, which is computed, not measured.

## Timers

Firings of the runtime's timers on each of 8 servers, from `ruvera trace --step 2400:15 --returns 0
--seed 6`, counted by callback. Five ballots a second reach each server.

| Cause | Before, a second | After |
| --- | --- | --- |
| The shared tick of 0.1 s | 10.0 | 10.0 |
| Statements and downtime, every 0.25 s | 2.0 | 0 |
| Sessions' deadlines | 1.5 to 3.4 | 0 |
| Others | 0.6 | 0.6 |

The two services now tick every 0.2 s. The deadlines were meant to share the tick, but their origin
came from two readings of the clock and fell microseconds before it. Ticks are on whole milliseconds,
so `ceil` gave the two groups different timers. Rounding to the nearest millisecond joins them.

Not built: running a tick early on another event's wake-up. With ten rounds a second it could save
about five wake-ups, but every timeout would get 50 ms of jitter.

## Connections

`strace` showed that the TCP handshake and the ClientHello woke the server separately.
`TCP_DEFER_ACCEPT` joins them, for browsers too. One server, 400 connections that complete TLS and
close, both builds at the same time:

| Build | Wake-ups a connection | CPU, ms |
| --- | --- | --- |
| Before | 4.12, 4.19, 4.22 | 2.92, 2.35, 2.55 |
| Deferred | 3.16, 3.18, 3.18 | 2.24, 2.29, 2.52 |

A connection that sends nothing now reaches the server after 1 s, in the order of the kernel's timers.

**Wrong guess.** The fleet's profile gave the TLS handshake 14%, and we looked for a slow group or
repeated work. The server's side takes 0.21 to 0.42 ms in a loop with X25519. The profile of a sparse
connection is flat: 30% interpreter, 31% OpenSSL, 18% kernel, no page faults, and no function above 2%
but the interpreter's loop and the task switch. Cold caches are the likely rest. P-256 is slower (0.27
against 0.21 ms), and dropping the middlebox compatibility messages changes nothing.

## Commits: built and dropped

300 commits of six log rows of 600 bytes and a lock of 7 KB, 10 ms apart, pinned to one core, three
runs each. Each row adds one change.

| Build | Context switches | Write calls | KB written | CPU, ms |
| --- | --- | --- | --- | --- |
| Base | 5.1 to 5.2 | 17.0 | 35.0 | 1.08, 1.21, 0.74 |
| An upsert instead of `REPLACE` | 5.1 to 5.3 | 16.1 | 33.2 | 0.98, 1.03, 1.07 |
| A socket pair instead of the executor | 7.0 to 7.1 | 15.1 | 33.2 | 0.92, 0.98, 1.01 |

The upsert saves half a page of 8.5, which is within the noise.

**Wrong guess.** `submit` had 4% of the fleet's profile, so we expected the worker to wake up while the
event loop held the GIL, and to block again. A socket's `send` releases the GIL, and should have avoided
that. But the executor causes only 0.1 involuntary switches a commit, and the socket pair 1.3.

## Packets

An open connection took 33 packets on average in `tcpdump`, and 13 to 15 were bare acknowledgements.
Most acknowledge a frame whose reply takes longer than the kernel's delay of 40 ms, which no socket
option lengthens. We saved none. Two could go, and neither was built:

- picows sets `TCP_QUICKACK` at the upgrade, which forces an acknowledgement just before the response.
  Preventing it needs a wrapper around the transport.
- The Python client could carry its last TCP handshake packet on the ClientHello. No browser would gain.

Each server also asks one peer for the time every second. With their acknowledgements, such polls are
up to 1.2 packets a ballot on the network. They guard the close, so we left them.

25 packets therefore need fewer frames, or fewer receivers of each round.
