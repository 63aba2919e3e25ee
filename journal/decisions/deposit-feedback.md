# Deposits under overload

[held-deposits.md](held-deposits.md) has since replaced the rate, and the storage in memory.

**Problem.** 28 servers and their devices on 4 saturated cores, at 6,000 casts a minute, gave 18 receipts in the first 50 s. Once casts took 2 s,
each one deposited, and the deposits kept the servers slow. In another run on saturated cores, 31 of 832 members who stayed 3 s were not counted.

## Causes

These come from reading the code and from profiles. They were changed together, so the gain of each alone is not measured.

| Cause | Change |
| --- | --- |
| The limit of 300 deposits a second ignored the capacity. "Overload" meant a queue, which needed 60 admitted casts on one gateway: 1,680 on 28 servers. | A fallback waits in memory while its gateway is congested. Otherwise those of connected devices are limited to 8 a second or 5% of the traffic. |
| A queued cast got no request, and an admitted one none while there was a queue. Its member left, and the ballot was lost. | Every cast gets the request after 2 s. It costs the gateway two frames. |
| An upload was repeated after 0.4, 1.2 and 2.8 s, to up to 15 holders, and each verified it each time. A new batch started every 250 ms, however many were open. | The timeout is twice the last upload's duration. At most four batches are open. |
| Every server copied the first 360 deposits at once, and then 6 a second: 72,000 copies on 200 servers. | The limit is on the copies of all servers together: 2,880, and then 48 a second. It is unchanged for 8 servers. On 200, it covers 14 deposits a minute. |
| With deposits off, the 28 servers also stalled. The concurrency limit never fell below 60 on a gateway, which lets clusters time out. | The minimum is 240 on all gateways together, and 6 to 60 on each. A surge keeps 60. |

A gateway is congested while it queues casts, its event loop lags 40 ms, or one of its batches is 1 s old. A wrong signal costs only the proof's delay: the
deposit is already on the gateway, and is recorded later even if its device has left. The device is told nothing before the ledger has it.

**The cost.** A deferred deposit is in one gateway's memory, and is lost with that gateway if its member has left without a proof. Under congestion, or when
more than 80 casts, or half a second's traffic, pass 2 s together, the page says "you may leave" later than 3 s.

## Options

| Option | Result |
| --- | --- |
| Request no deposit under congestion | The design's rule. It loses exactly the members who stay briefly. |
| A window of open deposits on each gateway that follows their latency | Not built. Its minimum of one is 100 deposits a second on 200 slow servers. |
| Only the congestion signal, without a share of the traffic | Not built. The load would settle just below the signal, with every cast depositing. |
| Record a deposit 1 s after its device has left, even under congestion | Built first. A failover or a move to another queue looks like a departure, and nobody waits for that proof. |

## Measurements

One run each, on a machine that other work shared, so small differences mean nothing. "Off" is a patch that delays the gateway's request forever.

8 servers on one core (`benchmarks/overload.py --servers 8 --busy-loops 0`), 9,000 casts a minute for 25 s, which is about twice their capacity.
30% of the members leave after 3 to 60 s.

| Receipts at | Before | After | Off |
| --- | --- | --- | --- |
| 32 s | 591 | 910 | 1,474 |
| 50 s | 1,920 | 1,917 | 2,930 |
| 70 s | 2,165, with 663 devices waiting | 2,727, with 125 waiting | – |

The 28 servers on 4 cores still stall, with the change (673 receipts in 30 s, and 301 with the lower minimum) and with deposits off (435).
Other processes used those cores in some of these runs, and the devices share them, so that setup cannot separate the servers' overload from the devices'.

The figures above are from a first version, with 12 fallbacks a second plus 5% and a burst of 20 s. That burst was over 4 s of these servers' capacity, so it is now 10 s of 8 a second.
With it, a region was killed for 25 s, 12 s into 28 s of casts (8 servers on one core, `--faults`). Test suites shared that core, so the capacity varied around 40 a second.

| Casts a minute | Receipt p50 / p99, s: after | Off | Uncounted: after / off |
| --- | --- | --- | --- |
| 2,400 | 2.9 / 23.1 | 1.6 / 23.3 | 0 / 0 |
| 2,700 | 6.7 / 24.7 | 2.4 / 28.9 | 0 / 9 |
| 3,600 | 8.2 / 30.7 | 5.8 / 26.0 | 0 / 0 |

At 2,400 a minute, the code before the change had 269 receipts after 30 s, against 1,081 after 32 s. The p99 includes the reserve's wait for the end of the grace, so it
says little. The median is still worse than with deposits off, at 4 to 17% more CPU time for a ballot. Servers that share a core also lose no capacity with a region.

The starvation case of `benchmarks/standing_targets.py` counted 828 of 832, against 829 and 801 in two earlier runs. The other four were not traced.

## One rate for all traffic

**Problem (K520).** Nobody had repeated the rush of `benchmarks/standing_targets.py` since the limit of 8 a second. In it, half of 50 devices a second vanish, and then a region is killed.
Far more than 8 casts a second stalled, so their fallbacks waited for up to 23 s on idle gateways. Those of the killed region were lost, if their members had left.

The limit is now 35 a second at any traffic, which it already was from 42,000 casts a minute on. That deletes the share of the traffic, and leaves a slow system to the congestion signal.

| | 8 a second, or 5% | 35 a second |
| --- | --- | --- |
| The rush: counted, seeds 82 and 83 | 1,834 of 1,841, and 1,840 in a run on a busy machine; 1,824 of 1,835 | 1,841; 1,835; and 1,816 of 1,816 with seed 84 |
| Its `stay_p99_s` | Over 1% left without a proof. | 2.79; 2.69; 2.68 |
| 8 servers on one core at 9,000 a minute, 30% leavers: receipts at 32 s, seeds 91 to 93 | 2,084; 2,430; 2,924 | 3,215; 3,045; 3,124 |

We expected the overload to get worse, and it did not. Its six runs were simultaneous, on different cores, so they do not establish a gain either.
A region's loss near the capacity was not measured again, and neither were the 200 machines. Those runs had a lower limit wherever they had under 42,000 casts a minute.
