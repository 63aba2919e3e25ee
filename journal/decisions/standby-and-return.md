# A region's return, and a successor that resumes

## Problem

On 200 machines, p99 was up to 4.28 s for the casts before a [region's loss](region-loss.md) and up to 3.31 s during it, far
above virtual time. We guessed that the cause was the herd at the loss. The reports keep latencies by the second of the cast,
and showed something else.

| Second | Event | Receipts in that second; usually about 650 | p50 of the slowest second's casts, s |
| --- | --- | --- | --- |
| 57 | 50 killed servers start again | 341 | 2.15 |
| 85 | A paused region resumes | 274 | 1.71 |
| 115 | A cut heals | 238 | 2.62 |
| 135 | A paused region resumes, with the former leader | 86 | 2.63 |

The worst casts "during" a fault were those that met its **end**. The kills were also spread over 0.25 s, which delays a
detector that needs a whole region to be silent.

## Method

An uncommitted driver of `benchmarks/virtual_replay.py` stubbed the proofs, skipped the close and forked at the fault. It can
keep a server busy for 2.2 times a handler's measured CPU time, plus 0.25 ms for each message. That matches the fleet's
leader only roughly, and such runs are not repeatable. Figures without CPU time are from 40 servers, for seeds 1 / 2 / 3.

`python -m benchmarks.virtual_latency`, with 40 servers and every check, then gave an exact count and no exposure for a kill, a
pause and a cut.

## The return

A pause of 6 s showed nothing. After one of 10 s, the leader was saturated with acknowledgements for at least 0.5 s. It had kept
sending each round to the paused relays, and four heartbeats a second with a certificate to each server.

| Change | Commit | Effect |
| --- | --- | --- |
| A failed relay group gets only bare heartbeats, and a follower buffers two | `a13efb1` | Each server acknowledges at most two queued messages. |
| A returning server gets no role for 3 s | `3bddfe4` | None in virtual time, which has no peer handshakes. |

We measured only both together on machines, in a run that had other changes and another leader. The slowest seconds at the four
returns had a p50 of 1.35, 1.29, 1.62 and 1.47 s, where the last is that of the whole pause.

Our first attempt skipped only the replies. A server then still fetched up to each buffered heartbeat in turn, and was not
live after 2 s.

## The standby

One run had a p99 of 14.4 s. A coordinator had submitted `ClusterOpened` as its region paused, and no device had the roster.
Its voters were reserved, but could not even sign a dissolve. This is why a failover after a paused coordinator could exceed 10 s.

The coordinator now sends its `StartCluster` to the holder that will succeed it: one more message of about 13 KB for each cluster.
With the ballots at hand, the successor can also collect the deals again instead of dissolving. It waits for its reassignment
as before, and proposes a set only if no answer has a confirmation.

| p99 of the 3 s before, s | Kill | Pause | Casts that needed a second cluster, in the kill |
| --- | --- | --- | --- |
| Dissolve | 2.78 / 2.63 / 2.58 | 3.08 / 3.34 / 2.91 | 117 / 39 / 40 |
| Resume; response times count up to 70 ms | 2.48 / 2.50 / 2.35 | 3.42 / 3.37 / 2.68 | 10 / 2 / 1 |
| **Up to 200 ms** | 2.64 / 2.57 / 2.50 | 3.10 / 3.35 / 2.89 | 7 / 1 / 1 |
| Up to 330 ms | 2.79 / 2.77 / 2.71 | 3.30 / 3.34 / 3.09 | 5 / 1 / 1 |

We had expected a gain of 0.9 s. But a slow member needs four round trips to deal again, so the cluster either waits for it or
leaves it to a second cluster. With no limit at all, the kill took 3.26 / 3.14 s. A cut gains little: its coordinators keep
proposing for 0.5 s, and those clusters must dissolve.

## The device

A device doubles its slack whenever it starts a failover. With a round trip over 0.15 s it starts one at every cast, so exactly the
slow devices noticed a pause 0.15 s late, and missed their resumed cluster.

| Pause | p99 before, s | During, s | False failovers of 15,550 casts |
| --- | --- | --- | --- |
| Doubled slack | 3.68 / 3.33 / 2.74 | 2.32 / 2.26 / 2.44 | 255 |
| **That timeout does not count** | 2.89 / 3.07 / 2.74 | 2.32 / 2.22 / 2.35 | 260 |
| And slow links deduct 0.1 s, `131fc3b` | 2.89 / 3.09 / 2.74 | 2.21 / 2.14 / 2.23 | 274 |

False failovers are from four seeds with 1% loss, 50 ms of jitter and stalls of 100 ms. Among devices over 0.15 s they were
20, 20 and 31, so the deduction was removed.

An open page now waits up to 2 s before it reconnects, so that casts come first. This is by arithmetic: a lost region has about
5,000 open pages and 300 casts. We did not measure its gain, since the driver models no device host.

## Overload

An overloaded gateway limits new connections, and cannot tell a seated member from a new voter before TLS. A successor's poll
then timed out after 8 s, and its cluster was aborted without a proof while the members were connecting. No stall timeout now runs
while the coordinator's own gateway is overloaded. The round's 60 s still apply.

We killed the busiest region of 20 servers at 40,000 a minute, with a model of that limit. Each cell is one run.

| CPU factor | Exposed devices | Aborts without a proof | p99 during the fault, s |
| --- | --- | --- | --- |
| 3.5 | 59 became 0 | 6 became 0 | 21 became 22 |
| 4.5 | 24 became 0 | 2 became 0 | 41 became 47 or more |

In the last run, 74 devices were still casting when it stopped. The wait itself is the queue: 150 servers cannot serve
400,000 a minute.

On machines at `3de0289`, before this change, the leader's region was killed at 400,000 a minute. Six sampled machines were 55 to
90% busy before the kill. The successor was elected after 1.8 s, and then had no idle time for about 6 s, of which the hypervisor
took 16 to 20%. Receipts stopped for 4 s, and came in bursts after that. Ordinary gateways were 70 to 100% busy too. We did not
profile the new leader's first seconds. It is the first server of its region, and so had also been a lobby.

## Left

- Repeated casts are 1% of a trace, in bursts of 20. Each needs `f + 1` gateways in series, one of them in the lost region. With
  those rows, p99 before a fault is 3.6 to 3.7 s in virtual time, and 3.0 s during a pause. The tables above omit them.
- A new leader evicts its predecessor's region 0.4 s after its election.
- A member's new gateway adopts a cluster that is not open after 0.5 s, even if its coordinator works.
- A standby that dissolves before its reassignment would save 0.3 s, but would race a coordinator that is falsely suspected.
