# Load reports, and the feedback loops of an overload

**Problem.** Without spare CPU time the system collapsed. On 200 machines, goodput fell from 268,000 to 88,000 a minute as the load rose, at three times
the cost for a ballot. The slowest tenth of the machines had no idle time while the median had 20%, and 17,558 queued voters were told "closed" after a grace of 15 s.

## Method

`benchmarks/virtual_overload.py` runs the production servers and client in virtual time. Each server has one core, fixed costs for packets, fsyncs and
cryptography, and a speed within a factor of two of the others'. Devices take no time. A run is deterministic, and each figure is one seed.

Most runs used an uncommitted driver that replaces Ed25519 and X25519 by hashes at the same modelled cost, and stops before the count. The *scaled* runs have 20 servers,
20,000 casts a minute, rounds of 0.1 s, and the surge's thresholds lowered to match. Other work made attesters cheaper meanwhile, so only adjacent rows are comparable.

## The loops

28 servers, slowed 20 times, at 100 casts a second, had 26 receipts a second. A receipt took 6 handshakes, 115 messages and three times its unloaded CPU time.

| Loop | Change |
| --- | --- |
| Roles ignored speed. One saturated holder or coordinator delays a whole cluster, until the leader evicts it and all its devices reconnect. | Weights by reported CPU share and lag. |
| A gateway's devices depend on its region, not on its speed. | A busy gateway refers pages that open, which costs no latency. |
| Fixed timeouts repeated attestations, uploads, attaches and pings to servers that were only slow. | Each grows by ten times the common lag. |
| A barrier was repeated to, and probed, all late servers after it had confirmed the branch. | It is not repeated then. |
| Queued casts moved between equally saturated gateways: 1.3 handshakes for a receipt. | Above a mean load of 0.85, only for a lead of 10 s. |
| A gateway without lag kept admitting while its clusters waited for the others. | A common signal lowers every limit. |
| 5% of the casts had their fallback recorded, nearly each in an entry of its own. | None while busy, and at most 35 a second. |
| Each server copied up to 400 waiting deposits a second. 42,000 of them kept 200 machines 85% busy for 90 s. | 50 a second, or 10 while busy. |
| Near a short grace, each queued device changed its gateway every 12 s. | The timeout triples with each gateway that states a queue. |
| A lost region's open pages reconnected within the 2 s of its casts' failover. | After a busy gateway, they wait 3 to 20 s. |

The last three, and the barrier, have tests but no measurement of their own.

| Scaled, slowed 5.3 times | p99 of 5 s windows, s | CPU for a receipt, ms | Evictions |
| --- | --- | --- | --- |
| Before | 23 to 42 | 74 | 20 |
| Weights by CPU share, referrals, timeouts, deposit limits | 3.2 to 4.1 | 45 | 0 |

Slowed 4 times, weights and referrals by themselves took the busiest server's peak from 0.92 to 0.78 of a core.

| 28 servers, slowed 20 times | Receipts a second | CPU for a receipt, ms |
| --- | --- | --- |
| Before | 26 | 1,006 |
| Weights by CPU share, and referrals to any less loaded server | 20 | 1,318 |
| And timeouts | 24 | 1,090 |
| And referrals only above the mean, and fewer moves | 31 | 829 |
| And the common signal; a trace of 15 s instead of 30 s from here on | 50 | 535 |
| And weights that fall with the lag, with reports every second instead of every 3 s (now 1.5 s) | 63 | 370 |

The first four rates are over 50 s, and the last two from 3 s to the end of the run. The last run served everyone, and so includes the drain.
The common signal by itself gains little: at 1.6 times the capacity, 152 clusters committed with it and 148 without.

| 8 servers, a region killed at a mean load of about 0.6: p50 / p99 of the next 10 s, s | Deposits on | Off |
| --- | --- | --- |
| Before | 4.3 / 7.1 | 2.9 / 5.9 |
| After | 1.8 / 3.4 | 1.8 / 4.6 |
| After, at about 0.8, seeds 1 and 2 | 8.7 / 12.1; 6.4 / 11.0 | 6.9 / 12.1; 5.1 / 7.3 |

At 0.8 the remaining servers are beyond their capacity. The median is then 1.25 times that with deposits off, and one seed misses the target for p99.
Few deposits are recorded there, so the likely cost is the request and its answer, for every cast.

## Real processes

16 servers on one core, 60 casts a second for 25 s, 30% leavers and a grace of 15 s (`benchmarks/overload.py --servers 16 --busy-loops 0`), on a machine that other
work overloaded. The runs were stopped before their counts.

| Version | Receipts after 50 s |
| --- | --- |
| Before | 11, and 17 after 68 s |
| After, three runs | 0, 1,197 and 826 |

The run without a receipt probably requested deposits early before the reserve's proof, which makes all of them exclusive. It had no trace, and early requests now need that proof.
In the third run, the first receipts took 25 s: commits took seconds and the leader changed twice. That is not traced.

## 200 machines

One later run had these changes among many others, and a mean of 9 to 14% steal time. Six of its 36 device hosts sent no report, so its count was not checked.

| | Casts a minute | Receipts a minute | p99, s | CPU for a ballot with the tunnels, ms |
| --- | --- | --- | --- | --- |
| Before | 412,000; 503,000 | 268,000; 88,000 | 100; 300 | 32; 102 |
| After | 418,000; 479,000 | 303,000; 368,000 | 22; 42 | 30; 24 |

The second row is scaled from the 30 hosts that reported to all 36. The machines were 90% busy, so **500,000 a minute is beyond their capacity**, but the cost no longer rose with the load.

## Members who leave during pauses

In virtual time, with each server paused 17% of the time, 5 of 8,400 members who stayed 3 s were lost. Each one's gateway was paused at 2 s, and the next one too,
so no request arrived in time. Once, the deposit crossed an Excluded and was dropped. After a stall, gateways now request at the Hello: none of 8,400 was lost, against 4 on the same ten seeds without that change.

**The real starvation case still misses.** It counted 828 of 832 both before and after, with peer shares of 0.75 and 0.62, at a machine load of 54.
With the wait for the reserve's proof (below), and beside a test run, it counted 823. We matched only the times of those losses.
Casts of the first seconds precede any stall and the reserve's proof, and a paused device can answer no request.

## The end of the grace

A queued cast's deposit is in its gateway's memory, and the last 10 s of a grace cannot record an arbitrary number. The grace now stops in its last 20 s while a majority of the servers report a backlog.

| Option | Assessment |
| --- | --- |
| Each server pauses for its own queue | The others' grace would end, and they would refuse to hold its deposits. |
| Admit queued casts after the grace | The ledger cannot tell them from late ones. |
| **Pause by the common reports** | The ticks record it like an outage, so the result waits a further 60 s. |

The first rule needed only a quarter of the servers, and so let a minority move the deadline. [The majority's rule](backlog-pause.md) replaced it.

## Other options, and what failed

| Option | Result |
| --- | --- |
| Loads in acknowledgements and rounds | Not built. It needs no packets, but a leader could direct every role to its accomplices. |
| Gossip of all loads | Not built, for the same reason. Direct reports cost a busy server at most 30 messages a second each way. |
| Referrals to any less loaded server | A loop of its own: 2,340 referrals for 3,000 pages. |
| A lower minimum of admitted casts: 120 instead of 240 | Worse: 52 clusters against 79. |
| No request beyond the reserve until its proof, while busy | Removed. It withholds the request from members who leave after 3 s. |
| A deposit without a request, with a failover's Hello | Not built. An undealt device lacks the reserve's proof. |

## What stands in the way

At 1.6 times the capacity, goodput is about 130 a second, or 65% of our estimate of that capacity, and a receipt costs 20 ms instead of 8.6. Every arrival costs a handshake,
and the slowest servers still lag by 0.5 s, mostly in verification jobs that delay their acknowledgements. Jobs have no lower priority than the ledger's messages.
These runs' CPU share omitted the time that a hypervisor steals from the running thread, which reached 39% on the busiest tenth of 200 machines.
It now adds the thread's run time, multiplied by the machine's ratio of steal time to active time. The machine's whole steal time would include other processes' share. The gain is not measured.
