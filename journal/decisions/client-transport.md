# The client's transport and failover

All runs shared a 32-core machine with other work, at a load average of 30 to 65. Compare figures
within a table only.

## Device CPU

**Problem.** The budget is 12 ms a ballot, and a bare connection with eight frames took 5 ms.

**Wrong guess.** The handshake was 2.9 to 3.6 ms of that. We blamed OpenSSL 3.0, and pyOpenSSL on
OpenSSL 4.1 seemed to confirm it with 1.5 to 1.7 ms. The real cause was the machine's OpenSSL
configuration, which lists P-384 first and X25519 last. The client now offers X25519, and the
handshake takes 0.5 ms. In one pair of simulations on `baseline`, that change alone took a device
from 16.9 to 12.6 ms and the servers from 15.8 to 11.9 ms. The cost: the client ignores the system's
order of groups, and gets no post-quantum hybrid from a newer OpenSSL. Shares depend on X25519
regardless.

| CPU for each ballot, three runs | aiohttp (chosen) | picows (d8804ed) |
| --- | --- | --- |
| Connection and frames, P-384 | 5.08, 4.79, 5.00 ms | 5.32, 5.67, 6.08 ms |
| Connection and frames, X25519 | 1.95, 1.32, 1.12 ms | 1.71, 1.89, 1.72 ms |
| Whole device, 8 servers, 3,000 ballots a minute | 13.86, 14.34, 14.28 ms | 14.42, 15.67, 14.87 ms |

We expected picows to win, as it does on the server. It lost by about 0.6 ms, and we did not find out
why. The client later moved to picows after all; [device-cpu.md](device-cpu.md) has the likely cause.

What remains, by profile: 46 Ed25519 verifications 25%, the event loop and sockets 12%, commitments
11%, 25 X25519 exchanges 10%, the TLS handshake 8%. At 200 servers the receipt's 101 signatures add 7
to 10 ms under the same load (`benchmarks/device_cpu.py`).

## Failover

**Problem.** A silent region must cost a voter little, while a device with a 3 s round trip needs
9 s to connect. No single connect timeout serves both. The client therefore hedges: after 1 s it also
tries another region, and keeps the first attempt.

On a virtual clock with a 70 ms round trip, `tests/client/test_failover.py` fixes the cost of one
failed server: refused 0 s, not live 0.28 s, silent 1 s, silent after the handshake 3.15 s.

| Region 0 of 8 servers, for 20 s, at 3,000 ballots a minute | p99 of the 921 casts during the fault |
| --- | --- |
| killed | 4.7 s, 4.6 s |
| paused | 5.2 s, 5.3 s |
| partitioned | 5.3 s, 5.4 s |

**Failure.** The first version amplified overload. A reset before TLS counted as a dead server and
caused up to 32 immediate connections, and a process whose own event loop lagged hedged against
itself. Now a reset counts as a retry-after of 2 s, a late timer extends the hedge delay, and the delay
grows by 2.5 instead of 1.5. Virtual-clock tests cover the first two. We have no end-to-end figure for
the gain: our overloaded simulation made 1.02 connections for each device before and 1.01 after,
so it did not reproduce the storm.

Devices in one process do not share which servers are down. It would improve a simulation, and real
devices cannot do it.
