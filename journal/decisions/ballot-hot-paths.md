# A ballot's hot paths

## Problem

A ballot costs 9.2 ms of server CPU on 8 servers, against a target of 7.0 and a roofline of 4.7. On 200 one-core machines at 320,000 a minute it costs
17.2 ms in the servers and 8.5 ms outside, so each millisecond is 4% of the capacity.

## Method

The host is a shared AMD EPYC virtual machine without performance counters, and five of its cores were available. So the rates are far below the peak, and fixed costs weigh more.

- **Profile.** A `SIGPROF` handler in each server adds the thread's CPU time to the current stack. py-spy's non-blocking mode gave time to threads that only waited.
- **Pairs.** Two builds run one trace at the same time on the same cores: four servers each, 5,500 casts a minute, a window of 17 to 19 s. Equal builds differed by 0.2% in one pair, but the pairs of one change spread over 3%.
  Every count was exact.
- **Cold calls.** Two builds alternate in one process, with a sweep of 60 to 80 MB before each call.

## Where the time goes

Eight servers at 11,000 a minute, on open connections, before the changes. The roofline is that of a [surge on 200 servers](../measurements/where-the-time-goes.md#the-limits), with warm caches.

| Part | ms a ballot | Roofline |
| --- | --- | --- |
| TLS handshake; accepting and the upgrade | 0.9; 0.7 | |
| Devices' frames: TLS, WebSocket and writes | 0.5 | 1.8 for the connection |
| The event loop, its wake-ups and all reads, with those of peers | 1.5 | |
| Ballots' proofs, 3.4 times each | 1.5 | 2.7 for all verification |
| Members' signatures, and the rest of drafts and completions | 0.7 | |
| Gateway, lobby, coordinator and holders, without signatures | 1.8 | 0 |
| Ledger rounds, with their signatures and staging | 1.9 | 0.2 |
| Other writes to peers | 0.3 | 0 |
| Deposits; mirrors and metrics; timers | 0.4; 0.4; 0.4 | 0 |
| Storage threads; the rest | 0.8; 0.4 | 0 |
| **Sum** | **12.2** | **4.7** |

A ballot makes about 3,000 Python calls. By `perf`, the interpreter has 46%, the kernel 13%, OpenSSL 11%, secp256k1 9% and Ed25519 6%.
**The largest single cost is that caches are cold.** A yes/no proof takes 308 µs in a loop, 480 in a gateway and 620 after a sweep. A handshake takes 370 and 900.

## Changes

| Change | Gain by itself |
| --- | --- |
| A busy server's heap is collapsed into huge pages | Pairs: 4.4% and 4.2% with the collapse before the window; 2.1, 3.1 and 4.1% with a timer, which also collapsed inside it. |
| Window tables are aligned and in huge pages, and one long integer yields their pointers; a fold of one point is only a multiplication | Cold: a yes/no proof from 602, 644 and 619 µs to 544, 579 and 566; a reference proof from 5.35, 5.57 and 5.44 ms to 4.80, 4.99 and 4.89. **The pairs do not show it:** 1.3% less, 0.2% more and 2.1% more. |
| A server verifies a join's signature once, whatever its roles; a voter without amendments needs no join ID to find the key | In virtual time on 8 servers at 40,000 a minute, 2.61 verifications of a header became 2.28. That is about 20 µs, and nothing for local clusters. We had expected 1.3 fewer. |

All three together (035f6a93 against 94a569f2), in pairs with a trace of 59 s and its last 26 s as the window: 9.48, 9.92 and 10.14 ms a ballot became 9.03, 9.44 and 9.41.
The windows' CPU time fell by **5.5, 6.1 and 5.9%**. We measured neither 8 servers at 40,000 a minute nor 200 servers.

**Huge pages.** `MADV_COLLAPSE` moved 36 of 60 MB. The rest lies in Python's early arenas of 1 MB, between libraries. The first collapse took 110 ms for 12 pages, so a process makes it only after 5 s of CPU time.
A heap of 350 MB took 4 s and grew by 2 MB, and the main thread's longest gaps were 15, 19 and 32 ms on a busy host.
An earlier trial on the fleet showed no gain, but it also replaced Python's allocator by `malloc`. A system that always uses huge pages gains nothing, and the kernel refused them for the libraries' code.

**The cache of signatures** has the whole header and the voter's key as its key, and holds only successes. Each caller still reads the key from its ledger, so neither an amendment nor a recovery can outdate an item.

| Sum of two table look-ups, two runs | Warm, µs | Cold |
| --- | --- | --- |
| A cffi object for each entry | 31, 30 | 74, 67 |
| Pointers from one integer, aligned entries | 28, 27 | 53, 48 |
| **And huge pages** | 27, 26 | 42, 41 |
| The 64 additions alone | 16, 16 | 25, 25 |

## Built and dropped

| Idea | Result |
| --- | --- |
| Copy a table's entries into one buffer first, so that their cache misses overlap | **Wrong guess.** Cold, 65 and 76 µs from lists and 73 and 83 from slices, against 67 and 77. |
| aiofastnet's direct OpenSSL engine on the public port | 1.9% in one pair. It still crashes in the callback that selects a browser certificate. |

## Workers

One server at 11,000 a minute took 3.82 ms a ballot alone, and 2.23 ms in its main process with `--workers 3`: one run each, which allows 1.7 times the load. Of that process's 2.1 ms,
the gateway has 0.65, the coordinator and lobby 0.5, the messages to workers and accepting 0.35, and the event loop 0.2. Signatures are 0.19 in all, and passing one job costs 0.12,
so a job for each would gain nothing.

`worker_scaling.sh 18000` on 32 idle cores, before these changes (23366ee8), gave 248, 229 and 246 ballots a second on one core, 380, 299 and 309 on two, and 362 and 376 on four; one run had no window.
The devices' processes were saturated too, and one one-core run exited with 1 although all promises held; its log was not kept.
**That is 1.5 times, and misses the target of 2.3.** The main process took 2.6 to 2.75 ms against 4.0 to 4.3 alone, and would have to take 1.8. We concluded that only sessions and coordinators in the workers could do that; [a later profile](sessions-in-workers.md) found a smaller change.

## What stands in the way

**The target of 7.0 ms is missed.** It needs a quarter less, and no function of ours has over 3% of the profile outside the libraries. The libraries' work at its warm speed is the roofline, and the rest is thousands of cold calls.

On 200 machines, the windows of one run at 58,000 and 154,000 receipts a minute give a further ballot 13.3 ms in the servers, 4.8 ms outside and 38 packets. About 29 of those are the device's.
At 500,000 a minute the fixed costs add 4.3 ms. That is 22.4 of the 24 ms that 200 cores have, before any imbalance or steal time.

| Not built | Computed gain | Objection |
| --- | --- | --- |
| Relay load reports, with signatures. A busy server now sends 30 a second, each in its own packet. | Up to 4.5 packets, or 1 ms, at 320,000 a minute | A lost relay would make busy servers look idle, and a majority's reports pause the grace. |
| Our own TLS transport and WebSocket parser | Under 1 ms; see [the floor](connection-cost.md#the-servers-side-in-060) | Two security-critical parsers to maintain. |
| Fold both halves of a pad by bit planes, with `secp256k1_musig_nonce_agg` | A quarter of a reference proof | It needs forged opaque structures, which cannot hold the identity. |
