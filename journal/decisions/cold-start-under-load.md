# A cold start on a full ledger

## Problem

Every cold start so far had a small ledger or no load. We then ran the whole roll at peak on 8 servers
(`191fde6`), and killed them all at 181,000 entries. The count was exact, but **receipts resumed 31 s after
the restart**, against a target of 30 s.

A single server replayed 78,000 entries in 5.5 s, so this ledger should have taken 13 s. It took 27. Some
20,000 waiting devices were retrying, and each got a TLS handshake and a redirect between the replay's slices.
A comment claimed that the port opens after the replay, which was no longer true.

## Options

To compare them quickly, we padded the replay of a small ledger to 700 slices of 16 ms. All servers were killed
for 5 s, 8 s into a 90 s trace at peak. One run each on the shared machine, seed 7105:

| | Receipts resume, s | p50, s | p99, s |
| --- | --- | --- | --- |
| Unchanged | 24 | 7.6 | 43 |
| Slices eight times as long (emulated, not committed) | 18 | 10.3 | 39 |
| 100 handshakes a second during the replay (`65f7eb6`) | 16 | 1.4 | 32 |

Alternating on a dedicated machine, seed 7106:

| | 100th receipt, s | p50, s | p99, s |
| --- | --- | --- | --- |
| Unchanged | 26.3, 23.5, 25.7 | 12.7, 8.9, 10.9 | 50, 44, 48 |
| Handshake limit | 18.3, 20.2, 19.0 | 1.6, 1.6, 2.0 | 53, 59, 52 |

The first run's gain in p99 did not repeat. Devices that were reset several times back off for up to 40 s, so
the tail is a little longer. The same backoff keeps the servers out of overload for everyone else.

## Choice

The handshake limit. Keeping the port closed would hide the replay's progress from `ruvera status`.
The limit is off in the last 5 minutes, where a refused handshake could cost a voter the
[arrival token](arrival-tokens.md). A cold start there remains as slow as before.

We repeated the whole roll at `4244407`, with the kill moved from 2,850 to 2,680 s to be outside those minutes.
Receipts resumed after 11 s, and the run's p99 fell from 28 to 3.4 s. That overstates the gain: the ledger was
6% smaller, and the machine was quieter. The wiped server's unchanged catch-up took 9.7 s instead of 13.6.

Not tried: applying each replayed entry to one state instead of two, and snapshots.
