# Admission at the limit (K600)

[Accept once, and keep](overload-admission.md) has replaced this rule.

**The question for many machines.** At 480,000 casts a minute, [run L](../measurements/where-the-time-goes.md#the-release) had up to 24,000 queued devices while the median server was 16% idle.
Which of the concurrency limit's signals holds them back, and what does a server carry without it? The signals depend on 200 separate cores and on the network between them, so one machine cannot tell.

## Run M

614ceea9 with a counter for each signal, on 200 machines with a median loop of 92 ms that lost 13 to 20% of their time to their hosts. The trace was run L's, with its last 45 s repeated, and the grace 15 s.
Each repetition was to switch off other signals. We stopped the run after 280 s, so it has no latencies and no count.

| Seconds | Signals | Stored a minute | Devices' packets a second, for a server | Network's share of a core | Idle |
| --- | --- | --- | --- | --- | --- |
| 36 to 72 | All | 350,000 to 387,000 | 1,500 to 1,700 | 26% | 9 to 15% |
| 72 to 96 | All, until 90 | 225,000 to 232,000 | 2,100 to 2,500 | 31% | 6 to 9% |
| 96 to 120 | Without the leader's batch size | 140,000 to 159,000 | 3,100 | 35% | 2 to 12% |
| 120 to 156 | The same; from 135 only without the common saturation | 26,000 to 92,000 | 3,800 to 4,200 | 38% | 1 to 8% |
| 156 to 264 | Ever fewer | About 0; the leader changed every few seconds | 4,200 to 5,300 | Over 40% | |

- **The size of the leader's batch is the signal that holds devices back.** It was set in 12 to 58% of the samples, in cycles of about 9 s, and each other signal in under 10% until second 72.
- **Wrong guess:** that it merely wastes the idle 15%. Without it the admitted casts doubled, the median server had no idle time, and the goodput fell further. It stays.
- **The goodput had already fallen by 40% with all signals.** The devices' packets grew with the number of devices that no gateway had accepted.

## The retry storm

Behind a long queue, a gateway [accepted 1.5 connections for each admission](surge-goodput.md), and reset the others. A refused device retries every 2.5 to 5 s, so the resets grow with the backlog.
They lower the goodput, which lowers the accepted rate, and the backlog grows faster. A device in the queue costs almost nothing, and each must be accepted once in any case.

`benchmarks/virtual_overload.py` reproduces this with 5 servers, `--slowdown 9`, and other values of `RESET_COST_S` and of the grace. They carry about 57 casts a second. A handshake costs 1.2 ms there.
We estimate a reset at 0.05 ms on loopback, and at a quarter of a handshake with the machines' tunnels. Each row is one seed, stopped before its count, with the default grace.

| 125 casts a second for 110 s; a reset costs 0.2 ms | Receipts a second, in windows of 20 s |
| --- | --- |
| Before, two seeds | 16, 43, 18, 14, then 0 for good; 16, 49, 33, 18, 2, then 0 |
| 3 connections for each admission | 16, 39, 18, 1, then 0 |
| 4.5 | 16, 39, 34, 38, 14, 13, 38, 37 |
| A device's backoff grows to 30 s | 16, 36, 16, 17, 1, 0, 0, 0, 0, 31 |
| 0.08 further connections for each refusal | 16, 38, 17, 8, 2, then 0 |
| **0.25 for each refusal,** two seeds | 24, 37, 30, 31, 26, 44, 71, 44; 16, 50, 41, 34, 39, 51, 88, 70 |
| The same, and the longer backoff | 16, 40, 27, 17, 15, 6, 35, 31 |
| 0.5 for each refusal | 20, 34, 31, 33, 33, 48, 64, 35 |

| Other loads | Before | 0.25 for each refusal |
| --- | --- | --- |
| 80 casts a second for 110 s, 0.3 ms: resets; the worst p50 of 15 s | 7,500; 35.5 s | 2,000; 32.2 s |
| 125 a second, 0.1 ms: receipts in 220 s; evictions | 5,800; 6 | 8,600; 1 |
| **250 a second for 45 s, 0.05 ms:** receipts in the first 80 s; in 160 s; evictions | 2,700; 7,300; 1 | **760; 4,800; 14,** and one election |
| The same at 0.2 ms | Collapses | Collapses |
| 80 a second for 110 s, 0.3 ms, **a grace of 30 s** | Collapses | Collapses |

Some rows of 0.25 and those of 0.08 and 0.5 credited a token for each refusal, which gives the same steady rate.

**The choice** doubles the overload that a cluster outlasts for minutes. It costs goodput in a surge of over four times the capacity with cheap resets, since those devices are accepted earlier.
An overload of up to twice the capacity is the likelier one, and a collapse loses more than a delay. The leader and the endorsers of a surge keep their fixed rate.

## What remains

- **On 200 machines** with this change and the default grace, 1.35 times the capacity [still collapsed](../measurements/where-the-time-goes.md#with-a-proof-for-each-join), after three minutes. No run had the default grace without it.
- **With a short grace,** a queued device changes its gateway after 12 s and again after 36, since a false queue may only use a third of the grace. Those handshakes alone start the storm at 1.4 times the capacity.
  A longer timeout before the closing time would have to trust the device's clock (K465). The default grace allows 87 s.
- **No rate bounds the resets themselves.** A small listen backlog would, but it [shuts out the readers](surge-goodput.md#readers-and-pages).

Each has a [strict expected failure](../bugs/README.md). Ten queued devices open 30 connections in 60 s with a grace of 30 s, and ten with the default.
