# Accept once, and keep (K600)

**Problem.** Beyond its capacity a cluster collapsed. [Admission at the limit](admission-at-the-limit.md) had traced that to the retries of refused devices, and had raised the accepted rate with the refusals.
A model's review then named five feedback loops on the servers:

| Loop | Now |
| --- | --- |
| A gateway that lags leaves the live list, and redirects every session. | A busy gateway keeps its sessions for 120 s, unless it is cut off. The trials below used 30 s, unless they say otherwise. |
| A connection that had waited 0.6 s was reset, so a lagging loop reset all of them. | No connection expires. Each iteration starts eight handshakes, the newest first, and skips closed connections. |
| The accepted rate followed the goodput and the refusals, and a full gateway evicted after the handshake. | The rate is the number of free sessions, of 10,000 instead of 5,000. |
| Readers had a quarter of that rate, down to 1.25 connections a second. | They have no rate. Browsers and other clients have a queue each, and take turns. |
| The concurrency limit starts at 3,000. | Unchanged: a start at 70 gained nothing. |

**The invariant:** a gateway accepts every device that it can keep, and keeps every device that it has accepted. Nothing on that path reads the goodput.

## Why refusing loses

With a virtual machine's packets, a reset costs about a quarter of a handshake, and a refused device makes seven to ten attempts. So refusing a device costs about twice as much as accepting it.
If accepting takes a share `a` of a ballot's CPU time, the goodput at `L` times the capacity is `(1 - aL) / (1 - a)`. That falls slowly, and has no feedback. An accepted member who leaves is also counted, by the deposit.

## Virtual time

`benchmarks/virtual_overload.py --servers 5 --slowdown 15`, with open pages, the default grace and the devices' first retry budget. A reset costs 0.3 ms and a handshake 1.2, before the slowdown.
The capacity is 32 a second, and 35 with the deposit timer. Cells are ballots counted a second in each 30 s. **Each row is one seed,** stopped before its count.

| 70 casts a second; each row without the longer outage tolerance and the device's deposit timer | |
| --- | --- |
| The retry budget alone | 16, 14, 3, 3 |
| Without the rate for refusals | 14, 6, 1, 0 |
| The same, with resets of 0.05 ms as on loopback | 20, 29, 26, 29 |
| **No rate limit** | 20, 20, 22, 28 |
| The same, and no deadline: first in, first out | 21, 23, 21, 28 |
| The same, with 4 handshakes in an iteration | 18, 25, 19, 18; a quarter of the handshakes were for closed connections |

| 96 a second for 60 s, without a rate limit and the deposit timer | The load, and the time after it |
| --- | --- |
| The deadline of 0.6 s | 9, 1; 0, and two elections |
| The deadline, and **a busy gateway keeps its sessions** | 9, 5; 4 |
| First in, first out without a deadline, and no such tolerance (105 a second) | 10, 5; 10 |
| **The tolerance, and the newest first** | 9, 24; 44, 49 |
| The same, but only 64 connections may wait | 9, 9; 15 |
| 64 may wait, and 3 handshakes in an iteration | 10, 1; 0 |
| 512 may wait, and 32 handshakes in an iteration | 6, 2; 1, 1 |
| A lower minimum of the concurrency limit, 100 on all gateways | 10, 23; 40, 48 |

With the newest first and the deposit timer, the same load gave 15, 32; 48, 40 without the tolerance. So it only matters once a gateway stays off the live list.

| With the deposit timer | |
| --- | --- |
| 200 a second for 6 s, in windows of 10 s: the limit starts at 3,000; at 70 | 2, 57, 37, 47; 2, 36, 43, 43 |
| 64 a second, and 400 sessions for each gateway: **reset while full**; evict after the handshake | 22, 21, 19, 14, 17; 20, 14, 11, 6, 1 |
| 50 a second for 300 s, the overload of the run on 200 machines | 30, 30, 31, 33, 33, 30, then 20, 19, 16, 27 once queued devices move |
| The same with the signed proof of the overload, which keeps them in their queues | 30, 31, 31, 27, 32, 29, 29, 26, 30, 34 |
| 16 servers with `--slowdown 20`, at about twice their capacity for 180 s into the close; four are cut off from second 60 to 105 | 35, 39, 10, 8, 26, 33; all 17,200 counted |
| `--slowdown 20`, 46 a second, as in the regression test: **now**; 1.5 connections for each admission | 13, 17, 17, 20; 14, 11, 8, 8, which fails it |
| 8 servers at 67 a second; two are cut off from second 30 to 75 | 40, 21, 33, 52 |
| The same, and a busy unavailable gateway resets new connections | 40, 20, 30, 55 |
| 96 a second for 60 s into the close, a quarter leaving, with the [held deposits' rules](held-deposits.md) | 15, 22; 36, 44, 35; all 6,260 counted |

## Real processes

Five servers with about a tenth of a core each, on a virtual machine whose speed varied by 40%. Each row is one run.

| 75 casts a second | Stored or received a second, in each 30 s |
| --- | --- |
| Cold devices, the old listener, no deposit timer | 18, 28, 27, 10 |
| The new listener, no deposit timer | 15, 20, 9, 6: late reserve proofs made the deposits exclusive |
| **The new listener and the timer** | 25, 46, 43, 49 |
| The same, but 1.5 connections for each admission | 26, 40, 38 |
| Open pages, a quarter leave (`benchmarks.overload twice`) | 42, 35, 33, 37; all 9,750 counted |
| The same later, on a slower core | 15, 30, 28, 43; all 9,500 counted |

## What stands in the way

- **80% at twice the capacity needs `a` of at most a sixth.** It is about a fifth in the model, and a third in a profile of those servers: TLS and the system calls take about 2 ms, the Hello 0.6, and the rest of a ballot 5.3.
- **Without a proof of the overload, queued devices change their gateway after a third of the grace,** which doubles the handshakes. At 64 a second for 300 s, with a quarter leaving:

  | Variant | Model | Real processes, 76 a second |
  | --- | --- | --- |
  | A third | 22, 21, 22, 21, 15, 14, 13, 9, 4, 5 | 27, 30, 22, 28, 27, 22, 20, 15, 14, 16 |
  | Two thirds, which widens the limit of [K465](../bugs/k465-false-queue-and-slow-clock.md) | 22, 21, 22, 22, 28, 21, 27, 19, 20, 30 | 19, 30, 19, 25, 32, 28, 38, 35, 32, 41 |
  | Once a cast has waited 80 s, accept only at the service rate | 22, 21, 22, 21, 15, 13, 2, 1, 0, 0 | 17, 19, 19, 31, 27, 36, 31, 46, 43 |
  | **Two thirds only with [that proof](retry-budget.md)** | 25, 24, 19, 19, 17, 19, 23, 23, 20, 18 | Not run here |

  The third row shows that loopback hides the cost of a refusal. Casts that start after the closing time get no proof.
- **A lost quorum during an overload (K860).** After 30 s without one at 1.3 times the capacity, the slow model does not recover while the load lasts. Servers five times as fast recovered at once from 10 s at twice their capacity.

  | Variant | The 90 s after the outage |
  | --- | --- |
  | A tolerance of 30 s, whose end redirects every queue | 0, 4, 2 |
  | The same, and pages retry after 10 s | 0, 0, 0 |
  | **A tolerance of 120 s** | 3, 5, 8 |
  | The same, and pages retry after 10 s; after 30 s | 3, 7, 10; 9, 9, 5 |
  | An unbounded tolerance, and connections are reset during the outage | 3, 7, 10 |

  The remaining loop: lag delays the reserve's certificate, so 10 to 17 devices a second deposit exclusively. Each such deposit is recorded at once, its late proof causes look-ups, and both keep the lag.
  Not tried: a longer wait for the certificate, or a budget for the exclusive deposits beyond the reserve.
- **A late proof costs handshakes.** A device asks `1.5 f` other servers if a deposit's proof takes over 15 s, so recording a queued cast's deposit costs more than serving it.
- **A short grace (L15).** With 30 s, queued devices move after 12 s. Twice the capacity for 80 s into the close gave 17, 7, 9, 11, 7 a second. All 5,620 were counted, but only since the grace paused for about 220 s of its 300.
  A gateway now refuses connections only behind a long queue, which pauses the grace on a majority, or with 512 waiting. Slow admitted casts still do not pause it, for the reasons of [K362](backlog-pause.md).
- **Nothing here has run on 200 machines.**

## Costs

- A busy gateway that the leader omits for another reason, such as a slow disk, delays its devices until their own timeout, 45 s for an admitted cast, instead of 1.5 s. So does one in a minority that spans two regions. One that is cut off still releases them within 3 s.
- A full gateway has about 190 MB more, computed from 38 KB for a session. It asks for 20,480 descriptors; macOS allows half of that, and so 7,680 connections.
- On loopback, a rate limit would keep more goodput far above the capacity, as the third row shows.
