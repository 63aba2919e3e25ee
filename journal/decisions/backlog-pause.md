# Who may pause the grace for a backlog

**Problem.** On 200 overloaded machines, 17,558 queued voters were told "closed" after a grace of 15 s. Commit 97053678 [paused the grace](load-shedding.md#the-end-of-the-grace) while
`max(f + 1, n // 4)` servers reported a backlog. So `f` malicious servers and one busy honest one could move the legal deadline by 300 s (K362). The time monitor reported that,
one test stopped calling it, and the threat model was weakened to match.

## Options

Only the chosen option was built. The others were rejected by reading the code.

| Option | Assessment |
| --- | --- |
| Remove the pause | Safe, but a grace that is shorter than the backlog refuses timely voters. |
| A server does not count the time of its own backlog, and the ticks' majority decides | It needs no reports, but a minority still suffices. One busy honest server stays open, and with `f` malicious ones it is the `f + 1` that attest a late cast until the end commits. A tick needs a majority's statements, so with one of five servers down, a silent one and a busy one stop it. And the servers without a queue expire, and then neither seat the others' casts nor hold their deposits. |
| A backlog makes a server not live at all | The certificate would list outages in which ballots were counted. A backlog early in the default grace would move the deadline needlessly, by up to an hour. |
| Refuse casts that began after the planned end | The beginning is the device's claim, and honest clients already refuse after the closing time. |
| Refuse connections after the planned end | Timely casts reconnect when they move, are evicted or were throttled. A malicious gateway would ignore the rule. |
| **Each server pauses while a majority of all servers report a backlog** | A minority stops no count, not even that of a busy server. All servers pause together, so all still seat casts and hold deposits. |

The majority is that of the clocks, and a stopped server counts against the pause. Both limits stay, since each narrows the rule: only the last 20 s pause, and only until 300 s after the planned end.
A server whose count is used up redirects its casts, and says "closed" only once the end is committed.

## A minority's queues

Queue balancing must bring them to a majority. A cast keeps its wait when it moves, so its new gateway reports a backlog as soon as it has to queue it.
In virtual time, all devices connected to one region of 3 of 12 servers, in the last 10 s before a grace of 15 s. Each row is one seed.

| Reported CPU share | Capacity, casts a second | Receipts | Pause, s |
| --- | --- | --- | --- |
| 1.0 | 4 | 300 of 300 | 73 |
| 0.5 | 4 | 300 of 300 | 69 |
| 1.0 | 20 | 600 of 600 | 30 |

Every server had a queue 4 s after the closing time. The rule has not run on 200 machines, where a report takes up to 7 s to reach everyone.

## The time monitor

It reads the honest gateways' queues and deposits, never their reports, and assumes that every malicious server lies. It omits a sample from the live time only if those servers are a majority
within the last 8 s, and only within both limits. `tests/simulation/test_backlog_at_close.py` forces a pause with 0, 2 and 3 queues on 5 servers, and the monitor accepts only the last.
Its four cases of a minority's reports fail with the former threshold.

## Starved servers and devices

In [three real runs](../reviews/outside-check-speed-0.6.md#runs-that-failed-on-overloaded-cores) under the former threshold, a grace of 30 or 60 s did not pause. Their frames show how far the timely casts that
ended with "closed" had come by its end. The devices shared one starved process, so these are its times, and the servers' queues were not recorded.

| Run | No Hello sent | Hello, but no deposit | Deposit without a proof |
| --- | --- | --- | --- |
| Forging follower | 32 | 32 | 22 |
| Equivocating leader | 0 | 0 | 6 |
| Workers | 109 | 124 | 0 |

So 141 of 325 casts had reached no gateway, and no server could know of them. In two traces that we read, a device had no proof over 24 s after its deposit.
An admitted cast is no backlog, and neither are 20 held deposits or fewer. None of these wider definitions was built, since each lets fewer parties move the deadline:

| A backlog would also be | Who could then pause the grace |
| --- | --- |
| A refused or unaccepted connection | Anyone, without a voting code. |
| A deposit or an admitted cast that is slow | The leader, with one member's casts. |
| The same, on a server without spare CPU time | One member, with anyone who floods the servers. |

**The certificate does not name a pause's cause.** Each statement of a grace tick would need a second duration, which changes that entry's format and its verifiers.

## What remains

- Unlike an outage, this pause admits casts. Members who overload a majority of the gateways can move the deadline by five minutes, as they can by an hour if they stop those servers.
- Malicious servers count towards the majority, as their clocks do. A leader that slows the ledger can lengthen a real backlog, and no pause is held against it meanwhile.
- Casts that cannot leave a minority's queues, or do not leave them in time, can outlast a short grace.
- No random scenario has load reports.
