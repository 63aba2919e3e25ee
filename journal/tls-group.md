# The TLS key exchange group

## Problem

On 200 servers a device took 31 ms for a ballot and a gateway 11 ms, far more than one machine predicted. Those
machines run Debian 12's Python 3.11.2, which rejects the name `X25519`. We suppressed that error, so every client
silently used the first group of the system's OpenSSL configuration, which is P-384 there. The development
environment's Python 3.11.7 accepts the name, so no local profile showed it.

## Options

CPU time of one handshake over memory buffers, as the mean of 300, with hot caches on a shared machine:

| Python, OpenSSL | Group | Client, us | Server, us |
| --- | --- | --- | --- |
| Debian's 3.11.2, 3.0 | P-384, by the fallback | 3,427 | 3,067 |
| Debian's 3.11.2, 3.0 | P-256 | 852, 882 | 446, 471 |
| 3.11.7, 3.0 | X25519 | 748, 750 | 366, 368 |
| 3.11.7, 3.0 | P-256 | 675, 827 | 368, 444 |
| conda-forge's 3.13, 3.6 | X25519 | 413, 419 | 288, 295 |
| conda-forge's 3.13, 3.6 | P-256 | 347, 458 | 249, 333 |

## Choice

Python clients and peers always offer P-256, which TLS 1.3 makes mandatory. It is within the noise of X25519, costs 66
more bytes, and needs no fallback. On Debian's Python it saves 2.6 ms on each side of a connection. A browser offers
X25519 by itself, so this corrects the fleet's figures and gains a browser nothing.
