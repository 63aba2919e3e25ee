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

## The server's side in 0.6.0

On 200 one-core servers every packet cost 0.14 ms in a tunnel, writes to devices had 10% of the samples, and handshakes 4.5%.
`benchmarks.connection_cost` runs a cast's connection without its logic. Both variants of a row shared one core at the same time, with 130
connections a second each, on a busy machine. Caches are cold at that rate, so only figures within a row compare.

| Variant | Without it, us | With it, us | Packets | Decision |
| --- | --- | --- | --- | --- |
| picows gets no socket or logger, and the upgrade's response shares the first frame's TLS record | 2,449, 2,509, 2,812 | 2,372, 2,456, 2,614 | 23 to 21 | Kept: 4%, and nine system calls. |
| aiofastnet's direct OpenSSL engine | 2,624, 2,689, 2,710 | 2,398, 2,450, 2,684 | The same | Dropped: 7%, but it crashes with a browser certificate. |
| No timer for the request or the close | 2,687, 2,695, 3,384 | 2,736, 2,745, 3,357 | The same | Dropped: no gain. |
| The floor: a bare `ssl` socket that parses no frame, and has no limit or admission | 2,630, 2,724, 2,883 | 1,549, 1,625, 1,733 | The same | A prototype only. |

**Wrong guess.** We expected 20% from the socket options, timers and Python objects. By `perf`, OpenSSL has 34%, the interpreter 34%, the kernel 11% and
libc 10%, and no function of ours has over 4%. The connection is at 1.6 times its floor. Closing that gap means our own TLS transport and WebSocket
parser, for less than 1 ms of a ballot's 28 on the fleet. Session tickets were already off, and the servers' own certificates use P-256.

picows sets `TCP_QUICKACK` at each upgrade, on both ends, which undid our delayed acknowledgements.

### Packets again

Means of about 1,180 open connections in `tcpdump` on loopback, with one server at 6,000 casts a minute:

| | Packets | With data | SYN and reset | Bare acknowledgements of the server | Of the device |
| --- | --- | --- | --- | --- | --- |
| After the first row above | 30.7 | 15.2 | 3 | 4.7 | 7.9 |
| The Python device delays acknowledgements before it connects, and again after each frame | 28.6 | 15.2 | 3 | 4.7 | 5.8 |

The second row gains a browser nothing. **What stands in the way:** Linux holds an acknowledgement for about 40 ms, no socket option lengthens that, and most steps of a
cluster take longer. The simulator adds the device's share by delaying replies inside the device. It also separates the TLS Finished from the upgrade
request, which costs the server two acknowledgements that a real device does not cause. So each further frame costs two packets, and only fewer frames save more.
