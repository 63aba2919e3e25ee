# The cost of a cast above the socket

## Problem

A ballot costs 9.2 ms of server CPU on 8 servers, against a target of 7.0. On 200 one-core machines it costs 18.7 ms in the process and 9.9 ms in the tunnels,
and 500,000 a minute allow 19 in all. The gateway had not been profiled since its [rewrite](cast-state-machine.md).

## Profile

py-spy on one pinned gateway with local clusters and 83 casts a second, at about 5 ms a ballot:

| Part | Share |
| --- | --- |
| Signatures, proofs and hashes | 27% |
| The event loop and the kernel; TLS; the device socket | 22%; 9%; 5% |
| `node/gateway` | 7.3% |
| `node/lobby` | 1.7% |
| The runtime's dispatch, and decoding | 2.5% |
| Proofs from the roll, with their hashes | 1.7% |

**Wrong guess.** We expected a roster, a certificate or a receipt to be copied or parsed for each member. Each is already built once, and a gateway's members share one peer write.
The profile is flat: no line of the gateway or lobby has over 0.12%. Deleting both would save 0.45 ms, so the 8-server target cannot come from them.

## Changes

| Change | Commit | Gain by itself |
| --- | --- | --- |
| A message to the own server is not encoded | 386ae490 | Seven encodings and decodings for a local ballot. At most 1.5% by the profile. |
| A seated cast ignores its cluster's opening; fewer clock and placement reads | 386ae490, 8f7b96b9 | 812 calls of the gateway, the lobby and their helpers for a ballot became 680, in virtual time on 8 servers. |
| A proof reads each block of the roll once, and slices the levels | 26520a54 | For a key of 10,000,000: 74, 133 and 106 µs became 66, 71 and 52 in a Welcome; 52, 90 and 82 µs became 49, 30 and 35 in a roster. |
| [Local clusters](local-clusters.md#in-small-regions-again) in small regions | ea06ab55 | About 0.6 ms on 8 servers, for 0.04 s of p50 |
| [A surge lasts while the servers are busy](local-clusters.md#under-overload) | ea06ab55 | From 2% less to 11% more goodput in a model |
| The frames of one loop iteration share a packet, and a nearly due deposit request goes with a Proposal or Certificate | 8f7fe753 | 18 to 23% of the requests shared a packet in that model at a p50 of 5 s. Each saves a write and two or three packets (computed). |

We could not measure the first three together on real processes. The host's speed varied by a third between runs: the gateway took 5.8, 7.3 and 7.0 ms a ballot before,
and 6.5 and 7.0 ms after, with a third run disturbed. We estimate 0.15 to 0.2 ms.

**Failure.** Binding the wall clock's method once broke the tests that replace it, and the new proofs broke the rolls of earlier releases. Both were fixed before a release.

## Not built

| Idea | Gain | Objection |
| --- | --- | --- |
| Verify joins in batches | Yes/no: 513, 515 and 532 µs for batches of 1, 8 and 24 | Only large ballots gain, and a gateway sees under two of those a second. |
| A lobby skips the tickets that it has verified as a gateway | Under 0.1 ms on 8 servers, estimated | Local clusters already skip them. A recovery can drop the key behind a cached join. |
| A busy gateway requests every deposit with the roster | About 1% at a p50 of 3 s, computed | Every device would make a deposit, also those that need none. |
| A member who has released gets the request after 2.6 s | About 2% at a p50 of 2 s, computed | It spends the margin of the promise that 3 s suffice. |
| A deposit request does not restart a queued cast's heartbeats | Three or four heartbeats | Those find the members who have left before they get a seat. |
| Heartbeats from 0.5 s instead of 0.4 s | About 0.6 frames at peak, estimated | A paused gateway costs 0.125 s more. |
| Certificates only for the confirmed members | 0.8 packets in a surge, computed | Another timeout, and fewer spare releases. |

## The wait

In virtual time on 40 servers at 40,000 a minute, p50 is 0.91 to 0.92 s and p99 1.73 to 1.87 s (three seeds). The lobby's step takes 48 ms. On 200 machines p50 is 1.17 s,
and the commit step, with 446 against 272 ms, has 174 ms of the difference. We tried these policies in a copy of `benchmarks/roster_model.py`, with 300,000 casts and no device over 1 s in a roster:

| Policy | Mean, s | p50 | p99 |
| --- | --- | --- | --- |
| **Rosters of 20 in order of arrival** | 1.159 | 1.112 | 1.89 |
| Rosters of 16, with a quarter more ledger entries | 1.134 | 1.083 | 1.90 |
| Devices from 0.5 s wait up to 0.5 s for three others of any region | 1.135 | 1.082 | 2.19 |
| The same from 0.7 s | 1.151 | 1.108 | 1.89 |
| From 0.6 s for 1 s, and from 0.3 s for 0.3 s in their region | 1.130 | 1.049 | 2.08 |

None improves both figures, so the lobby is unchanged.

## What stands in the way

A local ballot relays nothing, and what remains is its device's connection: about 29 packets at 0.14 ms, and the handshake. When a cast takes over 2 s, it also costs a deposit request,
the deposit and about 1.6 heartbeats. Those fall only with the ledger's latency. At peak a ballot still has seven peer messages, whose removal would add about 0.1 s to the wait.
