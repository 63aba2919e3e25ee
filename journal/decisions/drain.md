# The drain after close

## Problem

The [independent check](../reviews/independent-check.md) and the [fault scenarios](../measurements/fault-scenarios.md) showed honest,
connected voters who cast in time and were refused. Every cause was a timer that guessed what some server
knew: the 20 s drain, the 8 s grace for any voter after a fault, and the lobby's 3 s for returning members.

## Choice (`38daa80`)

| Change | Gain |
| --- | --- |
| Servers store and exchange the voters whom they saw before close (`arrival_log.py`). | The majority rows below |
| Gateways report the voters whom they expect back, each with its own deadline (`expected_voters.py`). | Members with a 3 s round trip join a replacement cluster; so do devices in a 20 to 40 s backoff. |
| The drain lasts while a cluster is open or can form, up to 150 s. | `slow-with-bad-shares` gives all 17 honest voters a receipt, the last after 47 s. |
| A stalled cluster is aborted 30 s after it opened, while the last lobby waits. | Its 12 survivors are counted with 10 unexposed voters. |
| A device that fails over is no new arrival, and the hold after a lost server is 5 s instead of 7 s. | See "Thirty voters". |
| The first two remainders after close include voters with one report. | A falsely reported voter is counted. |
| Admission also uses the majority's clock. | A server with a slow clock admitted late voters for the whole drain; now it admits none. |

Each has a simulation test that fails on the parent commit. The changes were not timed separately.

A ledger entry for arrivals was rejected without building it: the list matters most when no majority exists.

## Faults around close

Deterministic simulation, 5 servers, 24 seeds for each row. 100 voters cast from 10 s before close to 10 s
after it. The fault starts between 5 s before close and 4 s after it, and lasts 2, 5 or 15 s. Each cell
gives the voters **refused although in time** (of about 1,180) / **counted although late**.

| Fault | `fcf931c` | Grace 5 s (chosen) | Grace 3 s | No grace |
| --- | --- | --- | --- | --- |
| One killed | 3 / 597 | 0 / 277 | 0 / 135 | 3 / 0 |
| One paused | 1 / 624 | 0 / 274 | 0 / 125 | 7 / 0 |
| One partitioned | 0 / 593 | 0 / 283 | 1 / 133 | 6 / 0 |
| Three killed | 234 / 246 | 0 / 257 | 0 / 112 | 2 / 0 |
| Three paused | 180 / 291 | 3 / 203 | 4 / 88 | 10 / 0 |
| Three partitioned | 189 / 309 | 0 / 263 | 0 / 130 | 0 / 0 |
| All killed | 318 / 0 | 23 / 0 | 23 / 0 | 23 / 0 |

The variants differ only in `FAILOVER_GRACE_S`, and predate the first two corrections below. The arrival log
cannot replace the grace: a Hello that goes to a paused server is in no log. A lost vote is worse than one
that is 5 s late, so the grace stays.

## Wrong guesses

- **A 5 s hold after a fault is enough.** On real processes, `close-region-partition` then refused a voter
  with a 1.2 s round trip. A partitioned gateway cannot report whom it expects. The arrival log now carries
  response times, and after close the lobby waits for the slowest missing device.
- **A reservation shows that a voter is back.** After an outage, a roster from before it reserved a voter
  whose device was still in its backoff, and the lobby stopped waiting. That inference now applies only to
  voters who never had a ticket.
- **Ending the backoff of reported voters at close is harmless.** With exactly 36 fresh voters waiting, each
  reported one completed a full cluster and dissolved it: up to 11 attempts, and the 20.5 s under "Cost".
  After close, only the remainder now takes reported voters.
- **A server that has the leader's whole log may refuse a voter.** The leader may still be receiving another
  server's. Its reply now says so, and undecided voters are expected back.
- **Every server knows an arrival 2 s after close.** That takes two exchanges, whose interval grows with the
  server count. With the interval of 1,000 servers, gateways refused voters who were in time.
- **A 7 s hold after an outage covers every client.** The page waited up to 20 s between failed connections,
  which no simulated device does. From the closing time on it now waits at most 6 s.
- **A restart should open the grace, like any fault.** With every server killed, that counted 123 late
  voters and saved none who were in time.
- **An earlier roster broadcast speeds up an adopted cluster.** Moving it from 2 s to 1 s gained nothing,
  because the second broadcast restarted the gateways' attach timer. They are now sent at 1, 3 and 7 s.

## Thirty voters

`python -m benchmarks.fault_scenarios 'thirty-*'`, one run each. Seconds from the fault to the first
receipt, for a kill / a pause; the limit is 10 s. From the proposal on, it is at most 2.9 s.

| Coordinator fails at | `0bd3b16` | 5 s hold, no restart of the idle timer | Also without the detection delay in the heartbeat estimate |
| --- | --- | --- | --- |
| `roster-sealed` | 10.3 / 11.8 | 8.6 / 8.5 | 7.9 / 8.0 |
| `roster-sent` | 9.4 to 9.8 | 7.5 / 8.4 | 7.4 / 7.3 |
| `deals-collected` | 9.4 to 9.8 | 7.5 / 7.5 | 7.5 / 7.6 |

The lobby could stop its hold once every voter whom it knows is back. That was not built: the failed server
often hosted the lobby too, so its successor knows nobody.

## Cost

At `38daa80`: `ruvera simulate`, 8 servers and 8,000 voters at 40,000 a minute, on 12 saturated cores of a shared machine.
Old and new ran alternately, with one trace seed for each pair. No honest voter was refused.

| Traffic | | Close to result (s) | p99 (s) | Server CPU (ms a ballot) |
| --- | --- | --- | --- | --- |
| 3% dropouts | Before | 8.2 / 9.5 / 9.3 | 5.0 / 4.7 / 4.7 | 8.2 / 8.5 / 8.6 |
| | After | 8.4 / 9.3 / 8.9 | 4.6 / 5.0 / 5.0 | 8.4 / 8.7 / 8.7 |
| 10% dropouts, 1% malicious | Before | 11.8 / 8.0 | 9.0 / 8.6 | 9.7 / 9.7 |
| | After | 11.1 / 20.5 | 11.2 / 10.2 | 10.5 / 10.9 |

`hostile-devices` took 29.1 s to its result while any two remainders could seat reported voters. With only the
first two, three runs took 15.2, 17.5 and 24.3 s. That is the price of serving a falsely reported voter.

At 200 servers the exchange through the leader collapsed, and [arrival tokens](arrival-tokens.md) replaced it.

## Not fixable

**8 of 20 members vanish after the certificate, and nobody else votes.** The threshold is 14, and 12 have
released. They cannot tell a vanished member from a coordinator that withholds its release, so the sum of
all 20 may exist. A second sum of the 12 would isolate 8 ballots, which P3 forbids. A further round only
moves the last step. Two clusters of 10 need 7 releases each, and would have 6 on average. A threshold of
12 would let 4 malicious members certify two sets, instead of 8.

**The 20 s hold before close.** Whenever the lobby seals its last voters, one to nine more may arrive. So
at least 10 voters must wait for close, and a shorter hold only trades receipts for latency. Sealing the
surplus above a reserve of 12 would be safe for later voters, but leaves two small clusters with few spare
members, and the same maximum latency.
