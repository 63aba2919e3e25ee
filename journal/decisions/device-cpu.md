# Device CPU in the simulator

**Problem.** A ballot cost a simulated device about 17.4 ms at 40,000 a minute. The target is 12 ms.
Release 0.1.0 missed it; the [fourth profile](#fourth-profile) has the current state.
The protocol alone, with hot caches and no network, takes 6.8 to 7.9 ms on the
same machine (`benchmarks/device_cpu.py`; one run of six took 11.0).

By `perf`, at 5628804: libsodium 26% (about 47 Ed25519 verifications), the interpreter 25%, OpenSSL
for TLS 11%, X25519 and AES 10%, secp256k1 8%, the kernel 8%, libc 7%.

## Code changes

Separate runs differ by more than these changes gain. So each variant ran as one of seven workers in
the same simulation: 8 servers, 12,000 ballots a minute, three runs on a shared machine. Each row
differs from the first by one change.

| Variant | ms for a ballot | Mean change | Kept |
| --- | --- | --- | --- |
| picows on the event loop's TLS | 14.63, 14.23, 14.70 | | yes |
| aiofastnet for TLS (5628804) | 15.59, 15.25, 15.71 | +1.0 | no |
| aiofastnet, comparing the certificate's bytes ourselves | 14.54, 14.68, 15.09 | +0.25 | no |
| libsodium for X25519 | 14.19, 14.00, 14.52 | -0.3 | yes |
| Expand each of the device's keys once | 14.51, 13.98, 14.31 | -0.25 | yes |
| No flush after each of the worker's records | 14.50, 14.33, 14.22 | -0.2, mixed signs | no |
| ed25519-zebra for verification | 13.23, 12.42, 13.39 | -1.5 | no |

**Wrong guess.** We expected aiofastnet to win, as on the server. With a context that verifies the
peer, it writes the certificate to a temporary file on every handshake in order to decode it. picows
uses aiofastnet when it is installed, which probably explains the loss of d8804ed in
[client-transport.md](client-transport.md).

**Misleading microbenchmark.** With hot caches, libsodium's X25519 and the cached keys each gained
0.1 ms or less, and we nearly dropped both.

**Ed25519.** ed25519-zebra follows ZIP 215, which accepts signatures and small-order keys that
libsodium rejects. Servers, devices and auditors share the verification code, and a join that servers
admit but a browser rejects would stall a whole roster. That is not worth 1.5 ms. `solders` verified
in 62 us against 92 for libsodium and 52 for zebra, but it is a 35 MB blockchain toolkit. OpenSSL
took 159 us.

Timers, state encoding and `getrandom` were each about 1% or less in the profile, so we left them.

## Worker count

A dedicated 32-core machine, `ruvera trace --voters 12000 --seed 11 --return-delay-s 3`, alternating:

| Workers | Device CPU, ms | Busiest worker | Driver lateness p99, s | Latency p99, s |
| --- | --- | --- | --- | --- |
| 32 | 17.3, 17.3, 16.7 | 40 to 44% | 0.04 | 4.70, 4.85, 5.58 |
| 16 | 15.2, 15.4, 15.1 | 74 to 78% | 0.09 | 3.57, 4.13, 3.26 |

The host was contended during these runs, which inflates the latencies. The default is now 20 ms of
worker time for each arrival of the busiest second, plus a term for the receipt's signatures, instead
of 35 ms. This reduces a cost of the simulator; it does not make a phone faster.

With all kept changes (ec5962f), one run at 12,000 a minute on the shared machine took 14.4 ms. At
40,000 a minute on the dedicated machine, c9a84ed takes 14.9, 14.8 and 14.3 ms
([one-machine-figures.md](../measurements/one-machine-figures.md)).

## Second profile: no change kept

By `py-spy` on one worker at f47e414 (2,360 samples): Ed25519 verification 29%, the TLS handshake 11%,
the event loop with its reads 11%, X25519 9%, commitments 9%, sending 5%. No other function of ours
exceeds 2% by itself. The repeated computation of each join ID costs 0.6%. The target needs 18% less,
which removing Python overhead cannot give.

| Experiment, at 40,000 a minute | Result | Default |
| --- | --- | --- |
| 12 workers instead of 18, dedicated machine | 14.0, 14.2, 14.3 ms | 15.3, 14.9, 15.1 ms |
| Pin each worker to a core | 5.57, 5.69, 5.72 CPU s | 5.53, 5.72, 5.66 CPU s |
| `SCHED_BATCH` | 5.55, 5.71, 5.65 CPU s | The same |

The trace is `ruvera trace --voters 9000 --seed 21 --return-delay-s 1`. The last two rows are means
over a third of the workers of the same runs, for 11 s.

With 12 workers the busiest reaches 89 to 93% of a core, driver lateness p99 rises from 0.05 to
0.12-0.16 s, and p50 from 1.37 to 1.49 s. That leaves no headroom for bursts, so the default stays.

**Wrong guess.** We suspected that migrations and preemption evict the workers' caches. Neither
scheduler setting changed anything.

By the separate measurements, 12 ms would take both ZIP 215 verification and
[clusters of 20](cluster-size.md), and only barely. We did not build that combination.

## Third profile

After the [protocol changes](device-frames.md) a ballot took 14.2, 13.6 and 13.6 ms, against 16.4, 15.5
and 15.0 for 0.1.0. What remained: Ed25519 verification 17%, the event loop 15%, the TLS handshake 11%,
X25519 11%, commitments 9%.

Each variant ran on a seventh of the workers of the same three simulations, at 40,000 a minute on the
dedicated machine. The base took 13.96, 13.67 and 13.25 ms for each device.

| Change | Gain, ms | Kept |
| --- | --- | --- |
| Confirmation MACs | 1.44, 1.46, 1.21 | yes |
| No signature check or key exchange with itself (0f8a13a) | 0.22, 0.28, 0.02 | yes |
| Hash domains encoded once (28f207e) | 0.04, 0.25, -0.02 | yes |
| ed25519-zebra for the clustermates' headers only | 0.85, 0.70, 0.79 | no |
| Commitments evaluated by repeated addition | 0.04, -0.11, 0.21 | no |
| Together: comparing the certificate's bytes instead of verifying its chain, link timers without tasks, a lighter key cache | 0.23, 0.14, 0.37 | no |

- **Zebra, again.** Restricted to headers, it could not stall a roster. But its binding's last release is
  from September 2025, we found no wheel for Python 3.14 on ARM, and it accepts the zero signature for
  the zero key. It is the next step if 5% ever justifies that dependency.
- **The last row** would move the TLS pin into our own code, for a part of 0.25 ms.
- **Allocator and collector.** Higher `malloc` thresholds with garbage collection off gained 0.06 ms in
  one run on the shared machine.
- **Other libraries**, with cold caches: a handshake took 1.14 ms in pyOpenSSL, 1.49 in `ssl` and 1.15
  in `ssl` without the chain check. That last gap was 0.07 ms in a simulation, so we distrust the first.
  AWS-LC's X25519 takes 28 us against 54, but the binding that we found (qh3) is a private module.

The simulator's default is now 16.6 ms of worker time for each arrival at 8 servers instead of 20.5, which
keeps the former headroom. We did not measure that step by itself; see [Worker count](#worker-count).

The total, with [clusters of 21](cluster-size.md#21-under-steady-traffic), alternating with 0.1.0 on
`ruvera trace --voters 20000 --seed 46`:

| | Device CPU, ms | KB | Server CPU, ms | p50, s | p99, s |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 16.1, 15.2, 15.9 | 28.2 | 7.7, 7.3, 7.7 | 1.35, 1.30, 1.34 | 3.14, 2.98, 3.18 |
| Now | 12.5, 11.6, 13.5 | 20.7 | 7.6, 7.1, 8.2 | 1.24, 1.21, 1.34 | 3.06, 3.05, 3.00 |

Only one of these runs meets the target. The machine's cores waited 4, 1 and 85 s for their host in them.
They predate the lower bound on the rate for clusters of 21.

## Fourth profile

We looked for 1 ms and found 0.6. Each variant ran on two workers of the same six simulations, at 40,000
a minute on the dedicated machine. The first four rows come from one series and the others from a second.

| Change | Mean gain (range), ms | Kept |
| --- | --- | --- |
| Break the reference cycle that retained a closed connection's TLS buffers | 0.07 (-0.07 to 0.35) | yes |
| One frame timer for each connection | 0.08 (0.01 to 0.17) | yes |
| Structs instead of frozen dataclasses, and no `lru_cache` for each device | 0.05 (-0.02 to 0.14) | yes |
| One `getrandom` for each polynomial, and tighter scalar decoding | 0.07 (-0.04 to 0.17) | yes |
| Those four together | 0.28 (-0.05 to 0.52) | |
| Hash each join ID once | 0.19 (0.06 to 0.38) | yes |
| Simulator: one delivery task for each connection | 0.08 (-0.05 to 0.12) | yes |
| Simulator: buffer the worker's records | 0.06 (-0.05 to 0.14) | yes |
| **All kept changes** | **0.60 (0.50 to 0.78)** | |
| Our own transport on `ssl.SSLSocket` | -0.16 (-0.31 to -0.02) | no |
| Our own transport on pyOpenSSL, with P-256 and AES-128 | 0.14 (0.01 to 0.23) | no |

In the first series the two simulator changes gained 0.02 and -0.01 ms, which is noise. They do not make
a real device faster. pyOpenSSL's gain does not justify a transport of our own.

- **Allocator.** Huge pages and a larger thread cache in glibc gained 0.09 ms, for the simulator only.
  Not kept.
- **aiofastnet** on its `ssl` engine lost 0.4 ms in one run on the shared machine.
- **Certificate key.** A handshake with cold caches took 0.92 ms with P-256, 0.83 with RSA-2048 and 0.81
  with Ed25519. RSA moves the cost to the server, and browsers do not accept Ed25519 certificates.
- **Wrong guess.** A commitment takes 42 to 54 us with cold tables and 22 to 29 with cached entries. We
  expected gathering, prefetching, alignment or huge pages to close that gap. None gained over 5 us.

The total, alternating with 191fde6 on `ruvera trace --voters 20000`:

| Seed | Before, ms | After, ms |
| --- | --- | --- |
| 63 | 13.28, 12.62, 12.71 | 11.83, 11.91, 11.77 |
| 64 | 13.21, 11.83, 11.65 | 11.44, 11.41, 12.66 |

Five of six runs meet the target. In the sixth the machine's cores waited 243 s for their host, against
at most 5 s in any other. The margin is smaller than the variation between runs.

## What devices in one worker share

They share only precomputation that depends on the election alone: the window tables of the
generators, Lagrange weights and TLS contexts. Each verifies every signature and proof itself. Without
the tables a ballot takes 0.9 to 1.2 ms more, and a process that casts one ballot pays for building
them.

## Fifth profile: 200 servers

Against 200 one-core servers a device took 27 to 30 ms. By `cProfile` of the protocol, with clusters of 24, it verifies 136 signatures,
none twice: 103 in the receipt, 23 headers, 5 for the reserve and 5 permits. Those and the 23 key exchanges are half of the profile, inside
the libraries. The manifest, the servers' keys and the TLS contexts were already parsed once, and no deposit is computed unless it is sent.
With 8 servers `benchmarks.ballot_cost` took 11.1 ms, and with 200 it took 18.6 ms and 6.6 KB more for the receipt.

We kept two changes, and measured them only together:

- The polynomial was evaluated for 20 members before the cast, and again for any other size. It is now evaluated once, with each vector
  packed into one integer.
- The attempt's signing key was expanded five times, and now once.

The machine's speed varied by 70% between runs, so old and new ran at the same time on one core, with 200 servers and a roll of 2,000.

| Protocol CPU, ms | Old | New |
| --- | --- | --- |
| Yes/no | 12.9, 12.1, 17.7, 11.1 | 12.1, 11.1, 14.8, 11.1 |
| Reference; a third pair timed out | 85.5, 88.0 | 80.0, 78.5 |

OpenSSL's X25519 took 73 us against libsodium's 75, and its Ed25519 verification 119 against 79, so no library changed.

**Seven connections after a deposit.** Its receipt names no cluster in which the device has dealt, so the device asked six more servers
whether a recovery had dropped it. A receipt with a commitment that the running device sealed within 15 s cannot be that old, and now needs
one gateway. A deposit that waits longer still needs `f + 1`, and the device verifies each of their receipts.

**What stands in the way.** The receipt's quorum. Statements of `f + 1` servers that they have seen the commit would save 98
verifications, but need another round, and could not prove a rollback. We did not build that.

Frames for one ballot, in KB, with the Welcome and without heartbeats. The targets are 16 and 110 with 8 servers.

| Ballot | Servers | Roll | Cluster of 20 | Of 24 | Roster, at 20 |
| --- | --- | --- | --- | --- | --- |
| Yes/no | 8 | 20,000 | 16.7 | 19.2 | 7.4 |
| Yes/no | 8 | 2,000,000 | 18.9 | 21.9 | 9.5 |
| Yes/no | 200 | 10,000,000 | 26.8 | 29.9 | 10.5 |
| Reference | 8 | 2,000,000 | 106.7 | 123.5 | 9.5 |

More than half of a roster is the roll's multiproof when the roll is large. The reserve's proof has 132 bytes with 8 servers, and 330 with 200.
