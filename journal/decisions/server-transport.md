# TLS and WebSocket cost of a ballot

## Problem

The target is 10 ms of server CPU per ballot, with about 2 ms for TLS and framing. The first whole
run (8 servers, 1,000 voters) cost 18.8 ms. It used aiohttp's WebSockets on uvloop's TLS, which is
what the tag `baseline` (9ac84a4) contains.

All figures are from a 32-core AMD EPYC virtual machine with CPython 3.11 and OpenSSL 3.0. Other
work kept its load average between 20 and 88, which inflates CPU times and adds about 5% of noise.

## The handshake

One TLS 1.3 handshake over memory buffers, mean of 500, in ms:

| Key exchange | Server, `ssl` module | Server, pyOpenSSL (OpenSSL 4.1) | Client, `ssl` module |
| --- | --- | --- | --- |
| P-384 | 3.00 | 1.35 | 3.58 |
| P-256 | 0.40 | 0.42 | 0.72 |
| X25519 | 0.29 | 0.40 | 0.61 |

Wrong guess: like the design, we blamed OpenSSL 3.0, and pyOpenSSL's 1.3 ms seemed to confirm it.
`perf` then showed P-384 arithmetic. The test machine's OpenSSL configuration orders the groups
P-384, P-521, P-256, X25519, so our client offered a P-384 key share. The Python client and the peer
client now offer X25519. **This gain depends on the machine**: stock OpenSSL already offers X25519,
so there `baseline` would be about 3 ms cheaper. The cost is that these two clients never negotiate
a hybrid post-quantum group. The listening side keeps the system's list, so browsers still can.

## The libraries

An echo server per variant, all running at once, 500 connections each with 4 messages each way,
three runs:

| WebSocket | TLS transport | CPU per connection, ms | Memory growth, MB |
| --- | --- | --- | --- |
| aiohttp | uvloop | 3.06, 3.20, 3.20 | 16 |
| aiohttp | aiofastnet | 3.02, 3.05, 3.05 | 19 |
| aiohttp | aiofastnet, 17 KB buffers | 2.89, 3.01, 2.95 | 18 |
| picows | uvloop | 2.51, 2.41, 2.35 | 28 |
| picows | aiofastnet | 2.03, 2.14, 2.06 | 5 |
| **picows** | **aiofastnet, 17 KB buffers** | 1.99, 2.15, 2.02 | 5 |
| picows | the same on asyncio's own loop | 2.37, 2.58, 2.40 | 5 |

The whole system, one change at a time, run in rotation. The commands were
`ruvera trace --voters 4000 --rate 20000 --returns 0` and `ruvera simulate --servers 8 --workers 6`.
Every run passed the promise checks.

| Variant | Server CPU per ballot, ms | Gain in the median |
| --- | --- | --- |
| Transport of `baseline` | 14.6, 15.2, 14.6 | |
| + X25519 from devices | 11.6, 11.2, 12.1 | 3.0 |
| + aiofastnet on both ports | 11.6, 12.1, 11.3 | none |
| + picows | 10.7, 10.9, 10.5 | 0.9 |
| The same with the TLS engine that a browser certificate needs | 10.1, 11.7, 11.0 | -0.3, within the noise |

aiofastnet gains nothing by itself. It stays because picows needs it for its speed and memory.
At 40,000 ballots a minute fixed costs matter less: one run of 16,000 voters at 847cb37 took 8.3 ms.

The two libraries are young, and we use two of their private names, so both are pinned exactly.
Tests or logs found each of these:

- picows refuses `Connection: keep-alive, Upgrade`, the form that Firefox sends. We normalize it.
- picows does not join fragments, so `DeviceConnection` does, under the same size limit.
- aiofastnet's direct OpenSSL engine crashes the process if the context has an `sni_callback`,
  which a browser certificate needs. It also writes each peer certificate to a temporary file, so
  peers could not connect without a writable temporary directory.
- aiofastnet reports a disconnect during the handshake with an exception class instead of an
  instance, which breaks asyncio's default exception handler.

Every context therefore selects aiofastnet's other engine, which uses the `ssl` module, and
benchmarks run the same engine as a deployment with browsers. Alternating runs at a load average of
5 to 9 gave 9.7, 8.9 and 10.3 ms per ballot before and 9.9, 10.4 and 10.4 after: 0.7 ms in the
median, which may be most of the gain from picows. One run at 40,000 a minute took 8.2 ms.

## What did not help, and what is left

- `gc.freeze()` after start-up: the collector took 0.12 ms per ballot with and without it. Removed.
- Session tickets: the difference was below the noise. They are off because nothing resumes.
- Timer coalescing was not built. A server runs about 80 timers a second, an estimated 0.06 ms per
  ballot at peak.

In a CPU-time profile, about 45% is verification (secp256k1, Ed25519 and their wrappers), of which
6 points are the gateway's check of a join that three servers then verify again. Writing and reading
peer messages takes about 3% each, and commits 3 to 4%. A ballot causes about 8 peer messages.

## Overload

A refusal after the handshake costs a large part of a served connection, and refused devices come
back. So the server has its own accept loop: at most 16 handshakes per loop iteration, and under
overload 50 a second, with the rest closed before TLS. Leaving connections in the kernel's backlog
would be free, but the server would later spend handshakes on devices that have already left.

Three servers pinned to one core, receipts a second from second 10 to 35:

| Offered | Receipts | Server CPU per ballot, ms | Connections per device |
| --- | --- | --- | --- |
| 134 | 131 | 6.6 | 1.01 |
| 165 (the core is full) | 164 | 6.1 | 1.02 |
| 338 | 158, 146 | 6.9, 6.9 | 1.59, 1.53 |

Goodput at twice the sustainable rate is 96% and 89%. Under overload receipts come in waves (49 to
263 a second over 5 s windows), probably because admission reacts to loop lag and most of a ballot's
cost arrives seconds after its admission. In these two runs the load generator was up to 2 s late
(p99). The gain of refusing before TLS was not measured apart from the gateway's own retry-after.
