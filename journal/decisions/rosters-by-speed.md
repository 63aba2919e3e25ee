# Mixed rosters or slow devices together

## Problem

A cluster waits for its slowest dealer. With 0.3% of devices at 1 to 3 s, 6% of the rosters have one,
and they set p99. [Earlier batches](slow-devices.md) hid tickets in the gateways and stranded voters.

## Options

Mixed rosters are commit `2aa6418`. In the other design, lobbies hand a slow device's ticket to the
root, which holds such tickets until the oldest has waited 5 s and fills their roster with ordinary
voters. Virtual time, 40,000 a minute, open connections, seeds 1 / 2; the method is in
[four lobby rules](four-lobby-rules.md).

| Traffic | Rosters | p50, s | p99, s | p99.9, s |
| --- | --- | --- | --- | --- |
| Standard | Mixed (seed 1) | 0.98 | 1.82 | 2.5 |
| | Together from 1 s | 0.96 / 0.94 | 1.88 / 1.89 | 6.7 / 6.3 |
| | From 1.3 s | 0.98 / 0.95 | 1.88 / 2.04 | 2.6 / 2.9 |
| | From 1.5 s | 0.98 / 0.94 | 1.91 / 1.89 | 2.6 / 2.9 |
| 0.3% slow | Mixed | 0.99 / 0.94 | 3.66 / 3.45 | 6.2 / 5.7 |
| | From 1 s | 0.97 / 0.93 | 2.44 / 2.00 | 13.8 / 11.4 |
| | From 1.3 s | 0.97 / 0.94 | 2.45 / 2.07 | 11.6 / 11.1 |
| | From 1.5 s | 0.98 / 0.94 | 2.48 / 2.02 | 11.5 / 10.9 |
| 0.2% claim 60 s and never deal | Mixed (seed 1) | 0.99 | 10.7 | 11.2 |
| | From 1 s (seed 1) | 0.98 | 1.80 | 31.1 |

## Choice

Together from 1.5 s. The design's 1 s catches 0.1% of ordinary devices and so more than doubles p99.9.
The slow devices pay: their maximum rises from 9 to 12.5 s, and to 32 s when liars dissolve their
roster. A device that understates its response time is left out of the set after 0.4 s, like any
dropout; we did not measure that case.

At 1,400 a minute two slow devices rarely meet within 5 s, and holding them raised p99.9 from 3.4 to
8.2 s. The rule therefore applies from 80 voters a second.

A model with more casts later moved the limit to 1 s; see [critical-path.md](critical-path.md).

## Roster size in a surge

Bytes for each ballot, counted in virtual time on 12 servers at 12,000 a minute (one seed). "Entries"
is their size times 199 receivers.

| Size | Device frames, KB | Peer messages, KB | Entries, KB | Total, KB | p50, s |
| --- | --- | --- | --- | --- | --- |
| 20 | 19.6 | 12.0 | 14.3 | 45.9 | 1.12 |
| 24 | 22.5 | 13.3 | 13.3 | 49.1 | 1.19 |
| 32 | 27.6 | 15.6 | 12.1 | 55.3 | 1.25 |

We expected larger rosters to save bytes, but most of an entry grows with its members. They only save
the signature checks for each entry. A surge uses 24, which has a sixth fewer of those for 7% more
bytes. CPU time was not compared.
