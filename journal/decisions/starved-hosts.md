# Starved hosts, and the last misses of the standing cluster

## Problem

Four results had no known cause: a [collapsed run](../measurements/release-0.6.md#200-servers-20000-ballots-a-minute) of 200 processes on a contended host, the p99 after a region's loss near the capacity,
the uncounted members of `benchmarks.standing_targets starvation`, and a `stay_p99_s` over 3 s in light traffic.

## Method

Uncommitted patches logged each device's frames, each deposit's states on the servers, each server's load and each pause. All real runs shared their cores with other work, so small differences mean nothing.

A *contended run* is `ruvera simulate --servers 12 --workers 1` on two cores, with 1,800 casts a minute for 30 s. Eight busy loops, each in its own session, share those cores from 6 to 16 s.
Its p99 is the reserve's wait, so the tables give medians. Seeds 31 to 34 stand for 50,000,031 to 50,000,034.

## The collapse

It needs servers and simulated devices on the same cores. With 16 servers on two cores and the devices on two others, twelve busy loops on either pair raised the median of their worst 3 s
to 4 or 14 s, and it was under 2 s again within 8 s of their end. On shared cores it stayed near 20 s, with the signs of the 200-process run: a driver that was 25 s late, and 60% more bytes for a ballot.

| Loop | Evidence | Result |
| --- | --- | --- |
| **A cluster whose deals were all late was dissolved (K570).** The timeout followed the deals only once a threshold had arrived. Otherwise the coordinator gave up at 1.5 s, even before the first deal. | Half of all deals were followed by a dissolve. | Fixed. It waits for a first deal, and for twice the age of each deal up to the threshold, at most 10 s. |
| **Nearly every cast's fallback is recorded (K573).** 35 a second is all of this traffic. A server that runs 10% of the time and waits 57% for a core is just below congestion. | The mean load stayed at 0.6 to 0.7 in every slow run, and was 0.44 without timed requests. | Open. See the options below. |
| A receipt that comes 15 s after the deal needs `f + 1` servers. | 28 servers: 2.5 Opens for a cast, instead of one. | Kept, since a recovery may have dropped it. Release 0.5.0 has that rule too. |

| Contended run | Seeds | p50, s | p50 of the last 6 s | Deals followed by a dissolve | Server CPU, ms |
| --- | --- | --- | --- | --- | --- |
| Release 0.5.0 | 31; 32; 33 | 2.5; 2.1; 2.2 | 1.6; 1.8; 1.6 | Not logged | 28; 29; 33 |
| Before | 31; 32; 33 | 20.8; 12.0; 17.9 | 23.5; 9.8; 19.0 | 50%; 28%; 45% | 71; 58; 68 |
| **With K570's fix** | 31; 32; 33 | 12.3; 7.5; 11.6 | 11.7; 3.6; 10.0 | 7%; 2%; 4% | 59; 50; 57 |
| Before, without timed requests | 31 | 3.9 | 1.2 | 15% | 36 |
| Before, with 3 fallbacks a second | 31 | 18.4 | 19.1 | 44% | 64 |
| K570's fix, with 3 fallbacks a second | 31 | 4.5 | 2.7 | 3% | 44 |

In seeds 32 and 33, the third row also has the fixes of K571 and K572. The last two rows limit the fallbacks to a tenth of the traffic, as 35 a second does at 20,000 a minute.
They suggest that K570's fix ends the collapse at that rate, but **200 processes were not run again**.

With 28 servers on four cores at 4,000 a minute, the median fell from 22.9 to 14.1 s, and the dissolves from 53% to 2% of the deals. Release 0.5.0 had 4.6 s.
The connected devices without a receipt fell from 294 to 12, which the late driver started within 2 s of the end of the grace. Release 0.5.0 had none.

### Options for K573

The later fix is in [held-deposits.md](held-deposits.md#the-budget).

| Option | Result |
| --- | --- |
| Above a load of 0.4, record fallbacks for 5% of the traffic (`2dbcc466`) | Reverted. The rush of `standing_targets` counted 1,880 of 1,885 on three busy cores, against all without it: the five deposits were in the memory of the killed region, as in [K520](deposit-feedback.md#one-rate-for-all-traffic). Contended runs had medians of 8.4, 14.0 and 9.9 s against 7.5, 11.6 and 10.8. |
| Count twice the wait for a core that exceeds the run time | Seed 31 had a median of 4.7 s with K570's fix, and 11.3 s without. Not kept: it also nearly doubled the load of a healthy shared host, and it holds deposits in memory as the first option does. |
| Store a held deposit on a second server, unverified | Not built. It would make a deferral safe, and so permit either option. |

A recorded fallback counts a member who leaves, and a deferred one may not. So the latency on a shared host stays worse than that of 0.5.0.
The strict expected failure in `test_deposit_backlog.py` has 60 slow casts: all their fallbacks are recorded at a load of 0.65, and at most half may be.

## A region's loss near the capacity

`benchmarks.virtual_overload --servers 8 --slowdown 7.5 --kill-region-s 10`, on `ruvera trace --step 6000:22 --return-delay-s 3` with the seeds 50,000,041 to 50,000,046. The servers are about 75% busy and already queue
before the kill, and are beyond their capacity after it. Each cell is the p99 of the casts of the next 5 s. A dash means that over 1% still waited for a set when the run ended.

| Version | p99 for seeds 1 to 6, s | CPU for a receipt, ms |
| --- | --- | --- |
| Without timed requests | –; 7.1; 7.9; 9.0; 5.5; 5.2 | 60 |
| **`311de9dd`** | –; 16.3; –; 16.8; 14.6; 12.8 | 68 |
| Without [K469's exclusive deposits](../bugs/k469-held-fallbacks-and-the-reserve.md) | 11.4; 14.1; 9.7; 13.3; 8.8; 9.8 | 66 |
| And with `2dbcc466` | 7.0; 8.1; 10.1; 12.1; 5.8; 9.1 | 64 |

**The target is missed, by more than was known.** We guessed that the cause was K570, but its fix changed nothing in seed 1. Deposits add 13% to the CPU time, and without spare capacity that lengthens the queue.
In a long queue, 5% of the casts also deposit exclusively, and so wait for a set. Both remedies leave members uncounted.

## Members who leave during pauses

The starvation case pauses the devices' processes too, and counts that time as part of a member's stay. We traced 6 losses among 3,391 members before the changes. Of those members, 1,746 left within 1 s of the least stay.

| What the device lacked | Change |
| --- | --- |
| In at least two of the six, nothing: it had sent its deposit, which crossed an Excluded or a RetryAfter and was dropped (K571). | The gateway holds it like that of any departed device. A redirected connection stays open for it for at most 10 s. |
| A request, while it was running itself. It was paused until its departure, or met two or three paused gateways in turn. | None |

Afterwards, three runs counted 821 of 825, 820 of 820 and 829 of 829. The first two seeds had 822 and 820 before, so **the gain is within the noise**. None of the four had received a request before it left,
and three were themselves paused for so long that they ran for less than the least stay.

The 60% on one core were the simulated devices' own overload. Their process read a request up to 10 s after it was sent. The same seed gave:

| One core has | Counted of 799 |
| --- | --- |
| The servers, the trustees and all devices | 347 |
| Only the eight servers, before the changes | 791 |
| Only the eight servers, after them | 793. Five of the six others were paused as above. |

| Option | Assessment |
| --- | --- |
| A deposit in the Hello of a failover | Not built. An undealt device needs the reserve's proof for a fallback, and a region's loss would make thousands exclusive. |
| A request with the redirect of a gateway that has lost the ledger | Not built. It would have saved one of the six, but every outage would then create fallbacks, which a recovery can leave without a reserve. |

## The stay in light traffic (K572)

Every stay over 2.6 s was that of a round trip from 0.23 s. A proof takes the request's 2.1 s, two round trips and the commit, so 3 s needed a round trip under about 0.4 s, which 2% of the devices exceed.
In light traffic the request is now earlier by twice the response time less 0.5 s, and by at most 1 s. In heavy traffic such a device's cluster is faster than its deposit.

| `stay_p99_s`, two seeds each | Before | After |
| --- | --- | --- |
| 20 casts a minute | 3.22; 3.02 | 2.66; 2.65 |
| 35 casts a minute | 2.87; 2.82 | 2.60; 2.60 |

All 497 members were counted both times. A round trip over about 0.9 s still needs more than 3 s.
