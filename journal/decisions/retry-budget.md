# A retry budget on the device (K600)

**Problem.** A device that no server accepted retried every 2.5 to 5 s, about 75 times in a cast, and timeouts and hedges bypassed the backoff. The resets grew with the backlog until they took every core.
The two devices also differed: the page hedged after 2 s instead of 1 s, retried a reset at once, and alone counted a delay from the attempt's start.

**Choice.** One [policy](../../docs/client.md#failover) in both devices, with the vectors of `tests/page/retry_vectors.json`. Only unanswered attempts use the budget.
A gateway that answers can state any delay itself, so the 5 s after an answer or a refusal stay.

## The gain alone

Both sides have the servers of ee0100fa. Five server processes share one core with eight busy loops, and carry 23 casts a second. They get 46 for 150 s. The runs alternate, on a machine with other load.

| Pair | Before: goodput a second in the last 50 s; refused connections a second | With the budget |
| --- | --- | --- |
| 1 | 28.2; 67 | 27.8; 23 |
| 2 | 6.1; 646 | 1.6; 360 |
| 3 | 3.8; 496 | 4.3; 285 |

**These runs show fewer refusals, and no gain in goodput.** The core's speed varied with the other load, so the overload differed between runs.
An earlier pair had 1.8 against 13.8, but its second side also stored held deposits on disk.
With every change of this release, two further pairs had 8.3 against 34.3 and 3.6 against 26.6, and 450 to 526 refusals against 2 to 9. The capacity was not measured again for them.

`benchmarks/cpu_model.py` with five servers, a slowdown of 9 and 0.3 ms for a reset. Each row is one seed, stopped before its count. The variants are named by their delays after a reset.

| Casts a second | Device | Receipts a second, in windows of 20 s |
| --- | --- | --- |
| 112 for 110 s | Before | 30, 38, 35, 13, 1, 3, 0, 0, 0 |
| | **0, 4, 12, 36, 60 s** | 32, 45, 46, 44, 47, 80, 102, 92, 86 |
| 100 for 110 s | Before | 31, 36, 30, 36, 40, 78, 86, 85, 78 |
| | 0, 4, 12, 36, 60 s | 30, 41, 37, 40, 44, 70, 80, 87, 73 |
| 125 for 110 s | Before | 2, then 0; 29,000 resets in each window to the end |
| | 0, 0, 0, 1.5, 4, 12 s and so on | 2, then 0; 13,700 resets in the last window |
| | 0, 1.5, 4, 12 s and so on | 2, 2, then under 1; 6,400 |
| | 0, 4, 12 s and so on | 5, 6, then under 1, and 5 in the last; 5,000 |
| 80 for 280 s | Before | 36 to 71 until second 260 |
| | 0, 0, 0, 1.5 s and so on | 31 to 71 |
| | The same, without the queue's timeout | 31 to 68 |
| | The same, without 0.25 connections for each refusal | 19 to 41, then 0 from second 220 |

The budget alone does not stop a collapse at 125 a second: lagging gateways then redirect their whole queues.

## What failed

- **Three immediate retries after a reset,** since a browser cannot tell a reset from a failed region. A cast's first attempts are the ones that matter, and one failover already leaves the region.
- **A count that nothing lowers.** With half of the regions down, each poll of an outage meets dead servers, and the delay would reach a minute. A connection refunds three attempts, and an admission all. Not built.
- **Counting every pending attempt.** A device behind a firewall then never tried the one server that it reaches, and two fault tests failed. Each silent server, up to 20, is now tried once before the budget applies.
  That weakens the bound on 200 servers that are silent: about 35 attempts instead of 15.
- **The rotation after an unanswered referral.** It took a second sweep to return to the only reachable gateway, whose proof was then too old for one server to confirm. The device now returns at its third attempt.

## The queue's timeout

A queued device left its gateway after a third of the grace. An honest queue and [a false one](../bugs/k465-false-queue-and-slow-clock.md) send it the same frames, and its clock may be slow, so a second gateway must get its deposit in time.
Once queues are 87 s long, those moves double the handshakes and the deposits. The row above without the timeout had shorter waits, and misled us into keeping it at first.

**Choice: an overload proof.** A server signs a batch of 50 join keys only before the closing time, and while a majority has a backlog. With `f + 1` signatures on its own join, a device knows that a whole grace follows its cast.
It then stays until the cast is two thirds of the grace old. The proof reuses the collection of the reserve's. It counts only for a join that the running cast has made, since a gateway could replay an older one.

`benchmarks/virtual_overload.py --servers 5 --slowdown 15`, with 66 arrivals a second for 300 s, of which 30% leave. The capacity is 33. Both rows have every other change of this release, and one seed, stopped before its count.

| | Counted a second, in windows of 30 s | Resets a second at the end |
| --- | --- | --- |
| Without the proof | 13, 20, 16, 25, 18, 11, 9, 2, 2, 0 | 498 |
| With it | 13, 20, 18, 14, 16, 19, 20, 20, 18, 14 | 2 |

| Option | Why not |
| --- | --- |
| No timeout, or two thirds without a proof | One malicious gateway could then lose more members with a slow clock. |
| Ask a second server, and stay if it is busy too | It still costs the handshake, and proves nothing about the time. Not built. |

A move obeys the budget, and the device keeps its queue until another gateway accepts it. A device that waits for a set follows the queue's timeouts, which makes one move instead of six.

**What remains.** A cast that begins after the closing time, or is resumed, gets no longer wait. A wait of over two thirds of the grace still causes a move, which with a grace of 30 s is after 20 s.
The expected failure for a short grace therefore stays. In a real overload, a malicious gateway can now stall a cast for two thirds of the grace instead of one.

## Costs

- **A region's failover is unchanged.** `benchmarks/virtual_latency.py` gives the same percentiles before and after, with 12 servers and one seed: a p99 of 2.07, 2.36 and 2.26 s around a kill, a pause and a cut.
- **A device that is reset twice waits 2 to 6 s,** instead of at most 1 s.
- **After an outage in which no server answered,** a device returns up to 87 s late, but within a third of the remaining grace and of its cast's time. A member who leaves meanwhile is lost.
  That includes a browser whose connections were refused. The Python device still polls those every 5 s.
- **The remaining grace** is the least that the device's clock or a Welcome implies. By the clock alone, [slow devices were lost](../bugs/k870-slow-clock-and-retry-budget.md).
- **Once the grace has ended by the device's clock,** the delay is 5 s again, since an outage may have paused the grace. That also holds in an extension that the device has not learned of.
- **A browser that reaches few servers,** behind a firewall that refuses or resets the others, tries only about 15.

## The servers' constants

| Constant | Why it holds |
| --- | --- |
| `ROOT_TURN_S`, a gateway's hold in an outage, and its count of arrivals | They concern devices that a gateway has answered. Those return within 5 s, or after 4 to 18 s if two or three regions reset them. A later device only meets another root lobby. |
| The waits for mirrors | Mirrors do not use this policy. |
| The grace's pause | It only adds to the time that the device's clock shows. |
| The five minutes to an outcome | The cast's deadline is a separate timer. |
