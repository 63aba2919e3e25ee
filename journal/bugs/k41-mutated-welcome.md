# K41: the page accepted a `Welcome` that Python refused

**Found.** A model's fuzzer, in a review of 0.4.0. The frame was not kept.

**Trace.** We replaced each field of five `Welcome` frames with about 20 values, 3,576 frames in all. The page accepted two kinds that
Python refused: an integer that is encoded as a float of the same value, which JavaScript cannot tell apart, and a root of the wrong length
in an `opening_entry` that the device does not read, because it has the key. Neither changes anything that the device uses, so we changed no
code.

## The p99 of 5.58 s in latency-floors.md

We repeated that run at 4e9fda1 (seed 1, 40 servers, `--fault cut --leader-region 0 --region-delay-factor 0`), got 5.58 s again, and logged the
tickets. The 19 slowest casts all belong to one roster:

| Seconds after the cut | Event |
| --- | --- |
| -0.05 | The root lobby forms the roster. Its `ClusterOpened` is never accepted, since the leader is cut off. |
| 0.8 | The members have dissolved the cluster, and join again. The lobby drops their tickets, and again at 1.8 s. |
| 2.45 | `ROSTER_TIMEOUT_S` ends the seats that the lobby still held for them. |
| 4.9 to 5.2 | The gateways refresh the tickets, and the lobby seats them. Receipts follow by 5.7 s. |

Nobody was exposed or uncounted. The delay is at most one roster timeout and one refresh interval, so we changed no code.

**Cost.** None, since the product is unchanged.
