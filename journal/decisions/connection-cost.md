# What a connection costs a device and its gateway

## Problem

On 200 servers a device took 31 ms for a ballot and a gateway 11 ms, far more than one machine predicted. Those
machines run Debian 12's Python 3.11.2, which rejects the name `X25519`. We suppressed that error, so every client
silently used the first group of the system's OpenSSL configuration, which is P-384 there. The development
environment's Python 3.11.7 accepts the name, so no local profile showed it.

## The TLS group

CPU time of one handshake over memory buffers, as the mean of 300, with hot caches on a shared machine:

| Python, OpenSSL | Group | Client, us | Server, us |
| --- | --- | --- | --- |
| Debian's 3.11.2, 3.0 | P-384, by the fallback | 3,427 | 3,067 |
| Debian's 3.11.2, 3.0 | P-256 | 852, 882 | 446, 471 |
| 3.11.7, 3.0 | X25519 | 748, 750 | 366, 368 |
| 3.11.7, 3.0 | P-256 | 675, 827 | 368, 444 |
| conda-forge's 3.13, 3.6 | X25519 | 413, 419 | 288, 295 |
| conda-forge's 3.13, 3.6 | P-256 | 347, 458 | 249, 333 |

Python clients and peers always offer P-256, which TLS 1.3 makes mandatory. It is within the noise of X25519, costs 66
more bytes, and needs no fallback. On Debian's Python it saves 2.6 ms on each side of a connection. A browser offers
X25519 by itself, so this corrects the fleet's figures and gains a browser nothing.

## The rest of a device's time

With 200 servers, a roll of 2,000,000 and a cluster of 20, the protocol takes 9.0 ms with hot caches
(`benchmarks.ballot_cost`): the receipt 4.9, the roster 2.8, and no other frame over 0.35. A real worker against four
servers takes 12.6 ms. By `perf` its cryptography is 34%, TLS 12% and the interpreter 32%, and no function of ours has over 2%
by itself. The protocol after the click is under 1% of the wait, so moving more of it before the click would not show.

**The target of 22 ms is still missed.** With P-256, seven device hosts of a run with 200 servers took 17.8 to 32.5 ms, with a mean
of 25.8. Seven hosts of an earlier run with another trace took 24.0 to 36.9, with a mean of 28.0. Hosts differ by more than the
change gains. By `perf` on the fastest one, Ed25519 verification is 39%, the other cryptography and TLS 19%, and the interpreter
24%. So the libraries alone take about 15 ms of the mean.

We found no cheaper check of the receipt, and built none of these:

| Idea | Objection |
| --- | --- |
| A batch or half-aggregate of Ed25519 signatures | Both need a multi-scalar multiplication. No library of ours exports one, and neither does WebCrypto. |
| Schnorr on secp256k1, with buckets summed by libsecp256k1 | An estimated 8,000 additions, or 3 ms before Python's overhead. A browser would lose its native verification. |
| One equation without random weights | Unsound: one signer can choose a nonce that cancels the others' terms. |
| A MuSig or FROST signature | The signers must be fixed before they sign, so one slow server would fail the round. |
| BLS | A browser needs over 100 ms; see [checkpoint-signatures.md](checkpoint-signatures.md). |
| Another library | With key decoding, AWS-LC through qh3's private module takes 47 us, vodozemac 58 and OpenSSL 136. |

## Packets

Means of about 300 open connections in `tcpdump` on loopback, with four servers at 2,400 casts a minute:

| Devices' round trip | Packets | Bare acknowledgements of the server | Of the device |
| --- | --- | --- | --- |
| As in the trace | 31.7 | 4.6 | 8.4 |
| 1 ms | 26.3 | 1.6 | 6.3 |

The other 18 are two SYNs, three TLS flights (1.1 KB, with no ticket), the upgrade with `Open` and its response with `Welcome`,
eight protocol frames, the answer to `Hello`, the reset, and about one heartbeat or repeated `Welcome`.

The driver delays a reply inside the device, so its kernel acknowledges frames separately that a real device would acknowledge with
the reply. Socket options in the Python client could hide some of that, but no browser would gain. We removed no packet.

## Interpreters

Side by side on a shared machine, with P-256: five servers, `ruvera trace --step 2400:25 --returns 0 --seed 6`.

| Python | Servers, ms a ballot | Device, ms | Largest server, MB |
| --- | --- | --- | --- |
| Debian's 3.11.2 | 15.8, 14.9 | 12.6, 12.6 | 79 |
| conda-forge's 3.12 | 15.1, 14.4 | 12.0, 11.5 | 86 |
| conda-forge's 3.13 | 15.3, 14.3 | 11.9, 11.7 | 86 |

That is 4% on a server and 6% on a device, with a newer OpenSSL included. The 8% of [ballot-cpu.md](ballot-cpu.md) was against
the development environment's build, which the fleet never ran.
