# Device CPU in the simulator

**Problem.** A ballot cost a simulated device about 17.4 ms at 40,000 a minute. The target is 12 ms,
and **we missed it**. The protocol alone, with hot caches and no network, takes 6.8 to 7.9 ms on the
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

With all kept changes (ec5962f), one run at 12,000 a minute on the shared machine took 14.4 ms. We
have not timed the combination at 40,000 a minute on the dedicated machine.

## What devices in one worker share

They share only precomputation that depends on the election alone: the window tables of the
generators, Lagrange weights and TLS contexts. Each verifies every signature and proof itself. Without
the tables a ballot takes 0.9 to 1.2 ms more, and a process that casts one ballot pays for building
them.
