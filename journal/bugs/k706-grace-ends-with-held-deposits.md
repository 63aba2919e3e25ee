# K706: the grace ended while gateways held deposits

A model tester found it on real processes without a fault. Thirteen starved servers had a grace of 30 s, and 639 of 3,527 members who had sent a deposit stayed uncounted.

**Causes.**

- Congested gateways kept their deposits until the last 10 s, and then all filled their recorders at once. The holders' verification stalled the event loops, and sometimes the ledger.
- A server's backlog flag came from one timer and expired by another, its reports advanced per tick instead of per second, and they expired after 5 s. Late ticks thus ended the pause that they needed.

**Fix.**

- A gateway defers no deposit after the closing time. It releases none during an outage or to a saturated recorder, and has at most 20 in progress while servers lag.
- Each sample reads the queue and the backlog directly. Reports advance by elapsed time. A reported backlog counts until its sender withdraws it, or is silent for 30 s of live time.
- The pause's limits are unchanged: a majority of all servers, the last 20 s, and about five minutes.

| Rejected by reading the code | Why |
| --- | --- |
| Start the release by an estimate of its duration | Starved servers are where the estimate is wrong. |
| Holders report the deposits that they verify as a backlog | One server could then make a majority report. |
| Keep a backlog report until it is withdrawn, without a limit | A server that crashed hours earlier would count towards the majority. |

**Tests.** In `tests/simulation/test_deposit_ownership.py`: one gateway's backlog, ticks that are 1 and 10 s apart, the withdrawal, and lagging servers.

**Cost.** A cast that is still queued at the closing time has its fallback recorded even if peers then count it. A server that stops with a backlog counts towards the pause for 30 s instead of 5.

**What remains.** A minority cannot pause the grace, so it has the grace and the majority's pause to record its deposits. A gateway that fails loses them (L13).
